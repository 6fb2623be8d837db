//! A server's files: how they are written, and who can read them.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use super::rig::{Server, cluster, until};

/// A file that is written in place is empty on the disk for a while. A second name for the old file
/// shows whether it was.
#[tokio::test]
async fn settings_are_replaced_whole_and_never_written_in_place() {
    let server = Server::bare();
    let init = format!("init {} mesh1 --stand-in", server.name);
    server.begin(&init).await.0.kill().await.unwrap();
    let (before, second_name) = (server.read("draftmesh.toml"), server.path("/old.toml"));
    fs::hard_link(server.path("/etc/draftmesh/draftmesh.toml"), &second_name).unwrap();

    server.begin(&format!("{init} --no-patrons")).await.0.kill().await.unwrap();
    assert_ne!(server.read("draftmesh.toml"), before);
    assert_eq!(fs::read_to_string(second_name).unwrap(), before);
}

#[tokio::test]
async fn a_pilots_init_that_was_cut_short_can_be_run_again() {
    let mut pilot = Server::bare();
    let init = format!("init {} --stand-in --no-standby", pilot.name);
    pilot.invite(&init, &mut []).await;
    pilot.stop().await;
    fs::remove_dir_all(pilot.path("/var/lib/draftmesh")).unwrap();
    for unwritten in ["draftmesh.toml", "operator-key"] {
        fs::remove_file(pilot.path("/etc/draftmesh").join(unwritten)).unwrap();
    }

    let root = pilot.root.path().display();
    let mut again = pilot.command(&format!("{init} --root {root}"));
    let mut again = again.stdout(Stdio::null()).spawn().unwrap();
    let settings = pilot.path("/etc/draftmesh/draftmesh.toml");
    until(async || settings.exists() || again.try_wait().unwrap().is_some()).await;
    pilot.start();
    assert!(again.wait().await.unwrap().success());
    let operator = pilot.read("operator-key");
    until(async || pilot.http("GET /operator/keys", &operator, "").await.0 == 200).await;
}

#[tokio::test]
async fn only_their_owner_can_read_the_ledgers_files_even_those_of_an_earlier_release() {
    let mut pilot = Server::bare();
    pilot.invite(&format!("init {} --stand-in --no-standby", pilot.name), &mut []).await;
    let data = pilot.path("/var/lib/draftmesh");
    let paths = || {
        let files = data.read_dir().unwrap().map(|file| file.unwrap().path());
        Vec::from_iter(files.chain([data.clone()]))
    };
    let assert_private = || {
        assert!(paths().len() > 1);
        for path in paths() {
            assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{}", path.display());
        }
    };
    pilot.stop().await;
    assert_private();

    for path in paths() {
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    }
    pilot.start();
    until(async || pilot.metric("draftmesh_serving").await == 1.0).await;
    pilot.stop().await;
    assert_private();
}

/// Whether a user who is in the secrets folder's group, and is not its owner, passes `test FLAG` on
/// a file there. Only root can become such a user, so anyone else judges by the permissions.
fn gateway_may(flag: &str, server: &Server, name: &str) -> bool {
    let secrets = server.path("/etc/draftmesh/secrets");
    let (folder, file) = (secrets.metadata().unwrap(), secrets.join(name).metadata().unwrap());
    if folder.uid() != 0 {
        let bit = if flag == "-r" { 0o040 } else { 0o020 };
        return file.gid() == folder.gid() && file.mode() & bit != 0;
    }
    as_gateway(server, &format!("test {flag} /dev/stdin/{name}"))
}

/// Whether a shell command succeeds for such a user. The secrets folder is its standard input, since
/// the folders above that are the test's own.
fn as_gateway(server: &Server, command: &str) -> bool {
    let folder = fs::File::open(server.path("/etc/draftmesh/secrets")).unwrap();
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).uid(65532).gid(folder.metadata().unwrap().gid()).stdin(folder);
    shell.status().unwrap().success()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_can_read_its_own_key_and_not_the_anchors_before_and_after_a_rotation() {
    let setting = |file: &'static str, key| file.lines().find_map(|it| it.trim().strip_prefix(key));
    let anchor = include_str!("../../../../../deploy/debian/draftmesh-anchor.service");
    let gateway = include_str!("../../../../../deploy/debian/draftmesh-gateway.service");
    assert_ne!(setting(gateway, "User=").unwrap(), setting(anchor, "User=").unwrap());
    assert_eq!(setting(gateway, "Group="), setting(anchor, "User="));
    let compose = include_str!("../../../../../deploy/container/compose.yml");
    let (anchor, gateway) = compose.split_once("\n  gateway:").unwrap();
    assert_eq!(
        (setting(anchor, "user: "), setting(gateway, "user: ")),
        (None, Some("\"65532:0\""))
    );

    let servers = cluster("--stand-in").await;
    for _ in 0..2 {
        for server in &servers {
            assert!(!gateway_may("-r", server, "anchor.pem"));
            for needed in ["gateway.pem", "authority.pem", "keys.json", "anchors", "cluster-id"] {
                assert!(gateway_may("-r", server, needed), "{needed}");
            }
            assert!(gateway_may("-w", server, "."));
        }
        servers[0].run("secrets rotate DIR").await;
    }
}

#[test]
fn the_anchors_container_does_not_share_the_copies_of_kv_blocks_with_the_gateway() {
    let compose = include_str!("../../../../../deploy/container/compose.yml");
    let (anchor, rest) = compose.split_once("\n  gateway:").unwrap();
    let (gateway, _) = rest.split_once("\n  permissions:").unwrap();
    assert!(anchor.contains("--shared-memory, /kv-copies]"));
    assert!(anchor.contains("- /dev/shm/draftmesh:/kv-copies\n"));
    assert!(!gateway.contains("/dev/shm/draftmesh"));
}

/// Otherwise it could put an authority of its own in the place of `authority.pem`, or give the anchor's
/// key the name of a file that others may read.
#[tokio::test]
async fn a_gateway_cannot_replace_the_anchors_files() {
    let server = Server::bare();
    let (mut init, _) = server.begin(&format!("init {} mesh1 --stand-in", server.name)).await;
    init.kill().await.unwrap();
    let secrets = server.path("/etc/draftmesh/secrets");
    let folder = secrets.metadata().unwrap();
    assert_ne!(folder.mode() & 0o1000, 0, "the folder is not sticky");
    if folder.uid() == 0 {
        for name in ["anchor.pem", "authority.pem", "gateway.pem", "anchors"] {
            let attack = format!("mv /dev/stdin/{name} /dev/stdin/taken");
            assert!(!as_gateway(&server, &attack), "{name}");
        }
        // It can make a file that is missing, but no new server may be sent what that leads to.
        assert!(as_gateway(&server, "ln -s anchor.pem /dev/stdin/cluster-id"));
        assert!(server.secrets().files().is_err());
    }
}
