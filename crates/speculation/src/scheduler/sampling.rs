//! Limits the time that costly sampling settings can take from other streams.
//!
//! Sampling runs on the model's threads, so every stream waits for it. With a large vocabulary, `top_p`
//! at a high temperature and log probabilities make a token ten times as costly to sample as usual.
//! So each stream's sampling is timed, and what it takes beyond an ordinary stream's is its *excess*.
//! All streams' excess together may take a fixed share of a pass. If they need more, costly streams
//! first go without drafts, and then take turns, by start-time fair queueing over their accounts.
//!
//! An ordinary stream has no excess, and so is in every pass. The same is true of all streams if all
//! are equally costly, since then none is slowed by another's settings.
//!
//! A new stream has not been timed yet, and may end with its first token. So each account gets only
//! as many first tokens in a pass as would fit in the share if all had the costliest settings.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{AccountId, LoadReport};

use crate::constants::passes::{COSTLIEST_SAMPLING, LONGEST_PREFILL, ORDINARY_SAMPLING, SMOOTHING};
use crate::seconds::Seconds;
use crate::stream::{Stream, Streams};

/// The share of a pass that the excess may take. It is the same as one account's prompts may.
const SHARE: f32 = LoadReport::PREFILL_SHARE;

#[derive(Debug, Default)]
pub(crate) struct SamplingQueue {
    /// The excess that each account has lately been allowed. Older passes count for less.
    recent: BTreeMap<AccountId, Seconds>,
    /// The least that any stream's token has ever taken. No caller can make this larger.
    cheapest_ever: Option<Seconds>,
    /// What all streams' sampling has lately taken together, and how long the passes waited for it.
    work: Seconds,
    wait: Seconds,
}

impl SamplingQueue {
    /// Notes that the streams of a pass sampled for `work` in all, which lengthened it by `wait`.
    pub(crate) fn record(&mut self, work: Seconds, wait: Seconds) {
        self.work += (work - self.work) * SMOOTHING;
        self.wait += (wait - self.wait) * SMOOTHING;
    }

    /// How much sampling fits in `time`. A real model samples several streams at once.
    fn work_in(&self, time: Seconds) -> Seconds {
        time * (self.work / self.wait.nonzero()).max(1.0)
    }

    /// Decides how many tokens each stream may sample in the next pass, if a pass usually takes `pass`.
    pub(super) fn allot(&mut self, streams: &mut Streams, pass: Seconds) {
        let mut left = self.work_in(pass * SHARE);
        let mut queue = self.in_turn(streams);
        let token_each = queue.iter().fold(Seconds::ZERO, |sum, &(excess, _)| sum + excess);
        let even_share = left / token_each.nonzero();
        // The stream that overruns the share still runs, so that even the costliest makes progress.
        for (excess, stream) in &mut queue {
            let has_turn = left > Seconds::ZERO;
            // One stream's tokens are sampled one after another, however many threads there are.
            let tokens = (even_share.min(pass * SHARE / *excess) as usize).max(1);
            stream.sampling.allowed_tokens = Some(if has_turn { tokens } else { 0 });
            if has_turn {
                left -= *excess;
                *self.recent.entry(stream.account).or_default() += *excess;
            }
        }
        let costly: BTreeSet<_> = queue.iter().map(|(_, stream)| stream.account).collect();
        self.recent.retain(|account, _| costly.contains(account));
        self.recent.values_mut().for_each(|recent| *recent = *recent * (1.0 - SMOOTHING));
    }

    /// Keeps the first few of each account's new prompts in `waiting`, which is in the order of service.
    pub(super) fn limit_first_tokens(
        &self,
        waiting: &mut Vec<(&Stream, usize)>,
        streams: &Streams,
        pass: Seconds,
    ) {
        let Some(cheapest) = self.cheapest_ever else { return };
        let costliest = (cheapest * COSTLIEST_SAMPLING).nonzero();
        let limit = |account| {
            // An account that slows no other's reply needs only to keep its passes short for newcomers.
            let slows_others = streams.values().any(|it| it.is_decoding() && it.account != account);
            let time = if slows_others { pass * SHARE } else { LONGEST_PREFILL };
            (self.work_in(time) / costliest).ceil().max(1.0)
        };
        let mut left = BTreeMap::new();
        waiting.retain(|(stream, _)| {
            stream.is_recovering() || {
                let left = left.entry(stream.account).or_insert_with(|| limit(stream.account));
                *left -= 1.0;
                *left >= 0.0
            }
        });
    }

    /// Lifts every stream's limit, and lists those that have an excess, in the order of their turns.
    fn in_turn<'a>(&mut self, streams: &'a mut Streams) -> Vec<(Seconds, &'a mut Stream)> {
        streams.values_mut().for_each(|stream| stream.sampling.allowed_tokens = None);
        let timed = streams.values_mut().filter_map(|it| Some((it.sampling.token_time()?, it)));
        let timed: Vec<_> = timed.filter(|(_, stream)| stream.is_ready()).collect();
        let cheapest = timed.iter().map(|&(time, _)| time).reduce(Seconds::min);
        self.cheapest_ever = self.cheapest_ever.into_iter().chain(cheapest).reduce(Seconds::min);
        let ordinary = cheapest.unwrap_or_default() * ORDINARY_SAMPLING;
        let excesses = timed.into_iter().map(|(time, it)| (time - ordinary, it));
        let mut costly: Vec<_> = excesses.filter(|&(excess, _)| excess > Seconds::ZERO).collect();
        costly.sort_by_key(|(_, stream)| stream.sampling.last_at);

        let mut clocks = self.recent.clone();
        let started = costly.into_iter().map(|(excess, stream)| {
            let clock = clocks.entry(stream.account).or_default();
            (std::mem::replace(clock, *clock + excess), excess, stream)
        });
        let mut queue: Vec<_> = started.collect();
        queue.sort_by(|left, right| left.0.0.total_cmp(&right.0.0));
        queue.into_iter().map(|(_, excess, stream)| (excess, stream)).collect()
    }
}

#[cfg(test)]
mod tests;
