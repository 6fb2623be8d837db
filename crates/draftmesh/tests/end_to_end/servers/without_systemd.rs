//! What `init`, `invite` and `join` tell an operator who starts the services by other means.

use super::rig::Server;
use super::setting_up::SettingUp;

#[tokio::test]
async fn the_commands_to_run_are_printed_and_terminals_get_a_pilots_public_name() {
    let (mut pilot, mut second) = (Server::bare(), Server::bare());
    let flags = "--stand-in --no-standby --no-systemd --host chat.library.test";
    let mut init = SettingUp::begin(&pilot, &format!("init {} {flags}", pilot.name));
    init.line_with("Waiting for").await.unwrap();
    pilot.start();
    let founded = init.outcome().await.unwrap();
    assert!(founded.contains("ADDRESS=chat.library.test:7401 "), "{founded}");

    let mut invite = SettingUp::begin(&pilot, &format!("invite {} --no-systemd", second.name));
    let (join, root) = (invite.next_join().await.unwrap(), second.root.path().display());
    let joined = second.run(&format!("{join} --no-systemd --root {root}")).await;
    second.start();
    for said in [&founded, &joined] {
        assert!(said.contains("draftmesh anchor --config"), "{said}");
        assert!(said.contains("draftmesh gateway --config"), "{said}");
    }
    for said in [founded, joined, invite.outcome().await.unwrap()] {
        assert!(!said.contains("have started") && !said.contains("journalctl"), "{said}");
    }
}
