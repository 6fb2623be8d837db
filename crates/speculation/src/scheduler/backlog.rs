//! Whether so many requests are waiting for prefill that peers' drafts must be paced.
//!
//! Drafts end replies sooner, and their clients then send their next prompts sooner. Once prefill fills
//! the passes, further drafts only move those clients from decoding into the queue. The wait there is the
//! same for a short reply as for a long one, so a short reply cannot make up for it.

use std::collections::BTreeSet;

use crate::constants::passes::{BACKLOG_REPLY_TOKENS, BACKLOG_REQUESTS, BACKLOG_SHARE};
use crate::seconds::Seconds;
use crate::stream::{Phase, Streams};

/// `token` is what prefilling one token takes, and `baseline` is the present TPOT with no drafts.
///
/// By Little's law, waiting requests are to decoding streams as the mean TTFT is to the rest of a reply.
/// Deferred prompts wait for their own account's share, so they do not count. The patrons at one address
/// count as one request, so that they cannot take the peers' drafts from everyone else.
pub(super) fn is_long(streams: &Streams, token: Seconds, baseline: Seconds) -> bool {
    let mut addresses = BTreeSet::new();
    let waiting = streams
        .values()
        .filter(|it| matches!(it.phase, Phase::Prefilling(..)) && !it.is_recovering())
        .filter(|it| !it.account.is_address() || addresses.insert(it.account));
    let (requests, tokens) =
        waiting.fold((0, 0), |(requests, tokens), it| (requests + 1, tokens + it.unread().len()));
    let decoding = streams.values().filter(|it| it.is_decoding()).count();
    requests > BACKLOG_REQUESTS
        && requests as f32 > BACKLOG_SHARE * decoding as f32
        && token * tokens as f32 > baseline * BACKLOG_REPLY_TOKENS
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use protocol::{AccountId, OwnedStream};

    use super::*;
    use crate::fixtures::{cache, decoding, ms, owned, queued};
    use crate::stream::Turn;

    /// Each of `accounts` has a prompt of `tokens` waiting, of which 100 take as long as a token of a reply.
    fn is_long_with(accounts: &[AccountId], tokens: usize, replies: u128) -> bool {
        let now = Instant::now();
        let turn = Turn { is_new: true, deadline: now, paced_until: now, pace: Duration::ZERO };
        let waiting = (replies..).zip(accounts).map(|(id, &account)| {
            let mut stream =
                queued(OwnedStream { account, ..owned(id, tokens) }, &mut cache(), now);
            stream.phase = Phase::Prefilling(stream.table().unwrap(), turn);
            stream
        });
        let all = (0..replies).map(|id| decoding(owned(id, 10), now)).chain(waiting);
        is_long(&all.map(|stream| (stream.id, stream)).collect(), ms(0.1), ms(10.0))
    }

    #[test]
    fn a_backlog_is_long_only_with_many_requests_and_much_prefill() {
        let key = AccountId(1);
        assert!(is_long_with(&[key; 4], 160, 28));
        assert!(!is_long_with(&[key; 4], 140, 28));
        assert!(!is_long_with(&[key; 4], 160, 29));
        assert!(!is_long_with(&[key; BACKLOG_REQUESTS], 2_000, 1));
    }

    #[test]
    fn the_patrons_at_one_address_cannot_make_a_backlog_long() {
        assert!(!is_long_with(&[AccountId::of_address(2); 16], 500, 1));
        assert!(is_long_with(&[2, 4, 6, 8].map(AccountId::of_address), 500, 1));
    }
}
