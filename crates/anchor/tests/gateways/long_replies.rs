//! Replies of thousands of tokens.

use std::time::Duration;

use cost::Cost;
use tokio::time::timeout;

use crate::cluster::{Cluster, opening};

/// Bug 253. A client that does not stream gets nothing until its gateway has the whole reply.
#[test]
#[should_panic(expected = "an unstreamed reply would take over 90 s")]
fn the_longest_replies_end_within_90_s() {
    let (has_ended, tokens) = Cluster::start().with_gateway(0, async |gateway| {
        let mut long = opening(0);
        (long.chat.max_tokens, long.chat.ignore_eos) = (Some(8_000), true);
        gateway.open(long).await.unwrap();
        gateway.follow(0).await;
        let has_ended = timeout(Duration::from_secs(90), gateway.until_all_end()).await.is_ok();
        (has_ended, gateway.replies[&0].tokens.len())
    });
    assert!(tokens > 3_000, "the reply stalled after {tokens} tokens");
    assert!(has_ended, "an unstreamed reply would take over 90 s: it had {tokens} tokens by then");
}

/// Three anchors admit 600 streams however slow a crowded machine has made their passes.
#[test]
#[should_panic(expected = "an unstreamed reply would take over 90 s")]
fn on_slowed_anchors_an_ordinary_reply_that_is_admitted_in_an_overload_ends_within_90_s() {
    const WATCHED: Duration = Duration::from_secs(5);
    let mut cluster = Cluster::start_charging(|_| Cost::reference().times(3.0));
    let tokens = cluster.with_gateway(0, async |gateway| {
        for stream in 0..600 {
            let mut ordinary = opening(stream);
            ordinary.chat.max_tokens = Some(1_000);
            _ = gateway.open(ordinary).await;
        }
        gateway.follow(0).await;
        _ = timeout(Duration::from_secs(1), gateway.until_all_end()).await;
        let before = gateway.replies[&0].tokens.len();
        _ = timeout(WATCHED, gateway.until_all_end()).await;
        gateway.replies[&0].tokens.len() - before
    });
    assert!(tokens > 25, "the reply stalled, with only {tokens} more tokens");
    let whole = WATCHED * 1_000 / tokens as u32;
    assert!(whole.as_secs() < 90, "an unstreamed reply would take over 90 s: {whole:?}");
}
