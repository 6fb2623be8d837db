//! The reason that a client is given when no anchor takes its request.

use super::rig::{cluster, until};
use super::service::ask;

#[tokio::test(flavor = "multi_thread")]
async fn drained_anchors_are_not_reported_as_a_lost_quorum() {
    let [first, _second, mut third] = cluster("--stand-in").await;
    let key = first.run("secrets add DIR api-key catalogue --per-minute 0").await;
    until(async || first.answers(&key).await == 200).await;
    for anchor in [0, 1] {
        first.run(&format!("anchors drain {anchor}")).await;
    }
    third.stop().await;
    // A key can be added only with a quorum.
    until(async || {
        let addition = format!("secrets add DIR api-key key-{}", rand::random::<u32>());
        first.try_run(&addition).await.status.success()
    })
    .await;
    let (status, _, said) = ask(&first, &key).await;
    assert_eq!(status, 503, "{said}");
    assert!(!said.contains("no quorum"), "a ledger that commits is said to have no quorum: {said}");
    assert!(said.contains("drained"), "{said}");
    until(async || {
        String::from_utf8(first.try_run("status").await.stdout).unwrap().contains("anchors resume")
    })
    .await;
}
