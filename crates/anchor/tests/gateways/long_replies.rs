//! Replies of thousands of tokens.

use std::time::Duration;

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
