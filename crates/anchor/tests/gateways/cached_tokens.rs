//! The count of a prompt's tokens that were read from the KV cache.

use std::time::Duration;

use model::{Message, Role};
use protocol::CallerId;
use tokio::time::sleep;

use crate::cluster::{Cluster, opening};

#[test]
fn only_a_prompt_that_its_own_scope_has_sent_before_is_reported_as_cached() {
    Cluster::start().with_gateway(0, async |gateway| {
        let scopes = [(1, None, false), (1, None, true), (2, None, false), (1, Some("a"), false)];
        for (stream, (caller, salt, is_known)) in (0..).zip(scopes) {
            let mut asking = opening(stream);
            asking.chat.messages = vec![Message::new(Role::User, "Borrow ten books. ".repeat(60))];
            (asking.caller, asking.cache_salt) = (CallerId(caller), salt.map(String::from));
            let prompt_tokens = gateway.open(asking).await.unwrap().prompt_tokens;
            gateway.follow(stream).await;
            gateway.until_all_end().await;
            let cached = gateway.replies[&stream].summary.unwrap().cached_tokens;
            let due = if is_known { prompt_tokens - 32..prompt_tokens } else { 0..1 };
            assert!(due.contains(&cached), "stream {stream}: {cached} of {prompt_tokens}");
        }
    });
}

/// Bug 1381.
#[test]
fn a_prompt_that_is_repeated_just_as_its_reply_ends_is_read_from_the_cache() {
    let missed = Cluster::start().with_gateway(0, async |gateway| {
        let mut missed = Vec::new();
        for (round, sentences) in (0..).zip([26, 38, 44]) {
            // The leader then forgets the earlier rounds' prefill.
            sleep(Duration::from_secs(6)).await;
            for stream in [2 * round, 2 * round + 1] {
                let mut asking = opening(stream);
                let question = format!("Borrow {round} books. ").repeat(sentences);
                asking.chat.messages = vec![Message::new(Role::User, question)];
                asking.chat.max_tokens = Some(1);
                gateway.open(asking).await.unwrap();
                gateway.follow(stream).await;
                gateway.until_all_end().await;
            }
            if gateway.replies[&(2 * round + 1)].summary.unwrap().cached_tokens == 0 {
                missed.push(round);
            }
        }
        missed
    });
    assert!(missed.is_empty(), "the prompt was computed again in rounds {missed:?}");
}
