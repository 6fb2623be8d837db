//! The count of a prompt's tokens that were read from the KV cache.

use model::{Message, Role};
use protocol::CallerId;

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
