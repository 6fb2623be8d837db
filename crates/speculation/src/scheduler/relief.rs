//! The work that an anchor is spared because peers' drafts have ended some replies early.
//!
//! Promise 4 compares a reply with the same requests at the same times, and no peers. A reply that peers
//! have finished five seconds early would then run for five more seconds, and lengthen every pass in that
//! time. Spending that part of a pass on drafts makes no stream slower than it would have been. So unlike a
//! loan of [slack](super::slack), it is safe for a stream that has only just begun, however soon that ends.

use std::time::Instant;

use super::cost::CostModel;
use crate::seconds::Seconds;
use crate::stream::Stream;

#[derive(Debug, Default)]
pub(super) struct Relief {
    early: Vec<EarlyReply>,
    /// How late other replies have ended. They ran in passes that would not have had them, so this time is
    /// taken off that of the next early ones.
    lateness: Seconds,
}

/// A reply that has ended, but would still be running with no peers.
#[derive(Debug)]
struct EarlyReply {
    would_end: Instant,
    /// The length that its text would have had when it really ended.
    context: usize,
}

impl Relief {
    /// Notes that a stream has had the last token of its reply.
    pub(super) fn reply_ended(&mut self, stream: &Stream, now: Instant) {
        self.early.retain(|reply| reply.would_end > now);
        let timing = stream.timing;
        let saved = timing.baseline - timing.taken.max(timing.without_own_drafts().taken);
        let net = saved - self.lateness;
        self.lateness = (Seconds::ZERO - net).max(Seconds::ZERO).min(timing.taken);
        if net > Seconds::ZERO {
            let tokens_ahead =
                (timing.tokens as f32 * (saved / timing.baseline.nonzero())) as usize;
            let context = stream.text.len().saturating_sub(tokens_ahead);
            self.early.push(EarlyReply { would_end: now + net.duration(), context });
        }
    }

    /// What the early replies would add to a pass of `streams` other streams.
    pub(super) fn time(&self, streams: usize, cost: &CostModel, now: Instant) -> Seconds {
        let running = self.early.iter().filter(|reply| reply.would_end > now);
        (streams..).zip(running).fold(Seconds::ZERO, |time, (tokens, reply)| {
            time + cost.further_token(tokens) + cost.context_token() * reply.context as f32
        })
    }
}
