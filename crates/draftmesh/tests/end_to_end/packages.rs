//! What an operator meets who installs the server's Debian package over an earlier one.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

#[test]
fn the_version_is_later_than_every_release_so_that_package_managers_install_it() {
    let numbers =
        |version: &str| Vec::from_iter(version.split('.').map(|it| it.parse::<u32>().unwrap()));
    let headings = include_str!("../../../../CHANGELOG.md").lines();
    let mut versions = headings.filter_map(|it| it.strip_prefix("## ")?.split(' ').next());
    let ours = env!("CARGO_PKG_VERSION");
    assert_eq!(versions.next(), Some(ours), "the changelog's latest changes have another version");
    assert!(versions.all(|earlier| numbers(earlier) < numbers(ours)));
}

/// What the package says when it is installed on a server that has been set up.
fn advice(are_services_enabled: bool) -> String {
    let config = tempfile::tempdir().unwrap();
    fs::write(config.path().join("draftmesh.toml"), "").unwrap();
    let mocks = format!(
        "getent() {{ true; }}\nsystemctl() {{ [ $1 != is-enabled ] || {are_services_enabled}; }}\n"
    );
    let script = include_str!("../../../../deploy/debian/draftmesh.postinst")
        .replace("/etc/draftmesh", config.path().to_str().unwrap());
    let output =
        Command::new("sh").args(["-c", &(mocks + &script), "postinst", "configure"]).output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

#[test]
fn a_package_that_is_installed_after_its_removal_says_how_to_start_the_services_at_boot() {
    assert!(advice(false).contains("systemctl enable --now draftmesh-anchor draftmesh-gateway"));
    assert!(advice(true).contains("systemctl restart draftmesh-anchor draftmesh-gateway"));
}

#[test]
fn the_package_deletes_the_kv_blocks_of_an_anchor_that_crashed_and_did_not_come_back() {
    let folder = tempfile::tempdir().unwrap();
    let leave = |name: &str, minutes: u64| {
        let file = fs::File::create(folder.path().join(name)).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(60 * minutes)).unwrap();
        file
    };
    let names = ["crashed.draftmesh-kv", "restarting.draftmesh-kv", "idle.draftmesh-kv", "other"];
    let files = Vec::from_iter(names.iter().zip([7, 0, 7, 7]).map(|(name, age)| leave(name, age)));
    files[2].lock().unwrap();

    let unit = include_str!("../../../../deploy/debian/draftmesh-kv-cleanup.service");
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    // systemd expands no wildcard, and so neither may the shell.
    let status =
        Command::new("sh").args(["-fc", command]).env("SHARED_MEMORY", folder.path()).status();
    assert!(status.unwrap().success());
    assert_eq!(names.map(|name| folder.path().join(name).exists()), [false, true, true, true]);
}
