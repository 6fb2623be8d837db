//! Servers whose `keys.json` is corrupt.

use std::fs;

use crate::rig::{Server, cluster, pilot, until};

const KEYS: &str = "/etc/draftmesh/secrets/keys.json";
const CUT_SHORT: &str = r#"{"is_closed":tr"#;

async fn stop_and_corrupt(server: &mut Server) {
    server.stop().await;
    fs::write(server.path(KEYS), CUT_SHORT).unwrap();
}

async fn until_it_has_copied(server: &Server, key: &str) {
    until(async || server.secrets().export().is_ok_and(|it| it.keys.find(key).is_some())).await;
    until(async || server.answers(key).await == 200).await;
}

#[tokio::test]
async fn a_server_takes_the_ledgers_keys_in_place_of_corrupt_ones_and_backs_up_none_until_then() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let [first, others @ ..] = &mut servers;
    for other in &mut *others {
        other.stop().await;
    }
    stop_and_corrupt(first).await;
    first.start();
    until(async || first.is_accepted_by(first).await).await;
    assert!(first.refusal("backup -").await.contains("keys.json"));
    assert_eq!(first.read("secrets/keys.json"), CUT_SHORT);

    others.iter_mut().for_each(Server::start);
    until_it_has_copied(first, &key).await;
}

#[tokio::test]
async fn a_pilot_with_corrupt_keys_founds_no_ledger_and_serves_from_the_one_that_it_has() {
    let mut pilot = pilot().await;
    let key = pilot.run("secrets add DIR api-key catalogue").await;
    stop_and_corrupt(&mut pilot).await;
    let (data, aside) = (pilot.path("/var/lib/draftmesh"), pilot.path("/var/lib/aside"));
    fs::rename(&data, &aside).unwrap();
    // The second start would serve if the first had left a ledger or a usable file.
    for _ in 0..2 {
        let refusal = pilot.refusal("anchor").await;
        assert!(refusal.contains("the keys are unknown"), "{refusal}");
    }

    fs::remove_dir_all(&data).unwrap();
    fs::rename(&aside, &data).unwrap();
    pilot.start();
    until_it_has_copied(&pilot, &key).await;
}
