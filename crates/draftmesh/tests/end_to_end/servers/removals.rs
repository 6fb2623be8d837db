//! What becomes of a removed server's disk, and what the operator is told of it.

use super::rig::{cluster, until};

#[tokio::test]
async fn remove_says_that_a_running_anchor_has_erased_its_ledger() {
    let [first, _second, third] = cluster("--stand-in").await;
    let said = String::from_utf8(first.try_run("anchors remove 2").await.stderr).unwrap();
    assert!(said.contains("anchor-2 has erased its ledger"), "{said}");
    assert!(!third.path("/var/lib/draftmesh/log").exists());
}

#[tokio::test]
async fn one_that_was_off_is_named_and_erases_its_ledger_when_it_starts_and_is_not_restarted() {
    let [first, _second, mut third] = cluster("--stand-in").await;
    until(async || third.secrets().membership().is_some()).await;
    third.stop().await;
    let said = String::from_utf8(first.try_run("anchors remove 2").await.stderr).unwrap();
    assert!(said.contains("anchor-2 has NOT confirmed"), "{said}");
    for _ in 0..2 {
        third.start();
        assert!(third.anchor.take().unwrap().wait().await.unwrap().success());
        assert!(!third.path("/var/lib/draftmesh/log").exists());
        third.stop().await;
    }
}
