//! Counters of use, which a node adds to for as long as it runs.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CallerId, JoinTokenId};

/// The upper edge of each bucket of the TTFT histogram is this many times that of the bucket
/// before.
const TTFT_BUCKET_RATIO: f64 = 1.1;

/// What is counted. All patrons count as one caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Count {
    /// Requests for a reply.
    Requests(CallerId),
    /// Those that were answered with 429.
    Refusals(CallerId),
    /// Those that were answered with a 5xx status, or whose reply was cut short.
    Errors(CallerId),
    /// Tokens in its prompts.
    PromptTokens(CallerId),
    /// Tokens that it was sent.
    ReplyTokens(CallerId),
    /// Replies whose TTFT fell in this bucket.
    Ttft(u8),
    /// Times that a terminal was sent a chat.
    ChatsRead(JoinTokenId),
    /// Its terminals' draft tokens that were accepted.
    AcceptedTokens(JoinTokenId),
}

impl Count {
    /// The bucket that `ttft` falls in.
    pub fn ttft(ttft: Duration) -> Self {
        Self::Ttft((1e3 * ttft.as_secs_f64()).log(TTFT_BUCKET_RATIO).ceil() as u8)
    }
}

/// A set of counters. One that is absent is zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(BTreeMap<Count, u64>);

impl Counts {
    /// Adds to one counter.
    pub fn add(&mut self, count: Count, amount: u64) {
        if amount > 0 {
            *self.0.entry(count).or_default() += amount;
        }
    }

    /// Adds how much each of `later` has grown since `earlier`.
    pub fn add_growth(&mut self, earlier: &Self, later: &Self) {
        for (&count, &amount) in &later.0 {
            self.add(count, amount.saturating_sub(earlier.get(count)));
        }
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.add_growth(&Self::default(), other);
    }

    /// One counter.
    pub fn get(&self, count: Count) -> u64 {
        self.0.get(&count).copied().unwrap_or(0)
    }

    /// The total of the counters that are `chosen`.
    pub fn sum(&self, chosen: impl Fn(&Count) -> bool) -> u64 {
        self.0.iter().filter(|(count, _)| chosen(count)).map(|(_, amount)| amount).sum()
    }

    /// Only the counters that are `chosen`.
    pub fn only(&self, chosen: impl Fn(&Count) -> bool) -> Self {
        Self(self.0.iter().filter(|(count, _)| chosen(count)).map(|(&it, &n)| (it, n)).collect())
    }

    /// A quantile of TTFT in milliseconds, rounded up by at most a tenth.
    pub fn ttft_ms(&self, quantile: f64) -> Option<f64> {
        let all = self.sum(|count| matches!(count, Count::Ttft(_)));
        let mut seen = 0;
        self.0.iter().find_map(|(count, amount)| {
            let &Count::Ttft(bucket) = count else { return None };
            seen += amount;
            (seen as f64 >= quantile * all as f64).then(|| TTFT_BUCKET_RATIO.powi(bucket.into()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_of_ttft_is_at_most_a_tenth_too_high() {
        let mut counts = Counts::default();
        assert_eq!(counts.ttft_ms(0.5), None);
        (1..=1_000).for_each(|ms| counts.add(Count::ttft(Duration::from_millis(ms)), 1));
        counts.add(Count::Requests(CallerId(1)), 5_000);
        assert!((500.0..550.0).contains(&counts.ttft_ms(0.5).unwrap()));
        assert!((990.0..1_089.0).contains(&counts.ttft_ms(0.99).unwrap()));
    }
}
