//! A server's files: how they are written, and who can read them.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Stdio;

use crate::rig::{Server, until};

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
