//! How long a stream's text stays in the model's cache, on anchors that have nothing else to do.

use std::time::Duration;

use protocol::StreamId;
use protocol::serving::{FromGateway, StreamAction};
use tokio::time::sleep;

use crate::cluster::{Cluster, RETENTION, act, opening};

/// In simulated time.
pub(crate) const PROMPTLY: Duration = Duration::from_millis(500);

#[test]
fn an_erased_stream_leaves_the_cache_promptly_whether_or_not_it_had_finished() {
    let mut cluster = Cluster::start();
    let caches = cluster.caches.clone();
    cluster.with_gateway(0, async move |gateway| {
        for (stream, tokens) in [(1, 10), (2, 200)] {
            gateway.open(opening(stream)).await.unwrap();
            gateway.follow(stream).await;
            gateway.until(|gateway| gateway.replies[&stream].tokens.len() >= tokens).await;
            assert!(caches.held() > 0);
            let (stream, action) = (StreamId(stream), StreamAction::Erase);
            gateway.send(FromGateway::Unfollow(stream)).await;
            gateway.send(act(stream, action)).await;
            gateway.answer().await.unwrap_err();
            sleep(PROMPTLY).await;
            assert_eq!(caches.held(), 0, "after {tokens} tokens");
        }
    });
}

#[test]
fn a_finished_stream_waits_in_the_cache_for_its_next_turn_but_not_beyond_the_retention() {
    let mut cluster = Cluster::start();
    let caches = cluster.caches.clone();
    cluster.with_gateway(0, async move |gateway| {
        gateway.open(opening(1)).await.unwrap();
        gateway.follow(1).await;
        gateway.until_all_end().await;
        sleep(RETENTION - PROMPTLY).await;
        assert!(caches.held() > 0);
        sleep(2 * PROMPTLY).await;
        assert_eq!(caches.held(), 0);
    });
}
