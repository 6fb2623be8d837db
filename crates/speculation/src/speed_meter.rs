//! Measures how fast this anchor is, so that the ledger can give a slow one less work.
//!
//! An anchor that is too slow to be given any stream runs no passes, and no one would notice if it
//! became fast again. So it times an empty pass now and then.

use std::time::{Duration, Instant};

use protocol::MeanPass;

use crate::TokenCounts;

/// The mean covers about this much time in passes. One stall of half a second then changes it by
/// an eighth, and a lasting change shows within a few seconds.
const MEMORY: Duration = Duration::from_secs(4);
/// It covers at least this many passes. The mean of fewer is mostly noise.
const LEAST_PASSES: f32 = 32.0;
/// How long a slow anchor stays idle before it times an empty pass, in seconds and in passes.
const IDLE_TIME: Duration = Duration::from_secs(1);
const IDLE_PASSES: f32 = 10.0;

/// The mean size and time of an anchor's recent passes.
#[derive(Debug)]
pub struct SpeedMeter {
    /// What the ledger last made of the reports. It is 1 for the fastest anchor.
    pub slowness: f64,
    mean: MeanPass,
    passes: u32,
    last_timed: Instant,
}

impl SpeedMeter {
    /// No pass has been timed yet.
    pub fn new(now: Instant) -> Self {
        Self { slowness: 1.0, mean: MeanPass::default(), passes: 0, last_timed: now }
    }

    /// What the ledger is told.
    pub fn mean(&self) -> MeanPass {
        self.mean
    }

    /// Adds a pass that ran for streams.
    pub fn record(&mut self, counts: &TokenCounts, time: Duration, now: Instant) {
        let tokens = counts.prompt + counts.decode + counts.draft_accepted + counts.draft_rejected;
        // A pass that was cancelled has no tokens.
        if tokens > 0 {
            let (tokens, context_tokens) = (tokens as f32, counts.context as f32);
            let pass = MeanPass { seconds: time.as_secs_f32(), tokens, context_tokens };
            let memory = MEMORY.as_secs_f32();
            self.add(pass, (self.mean.seconds / memory).min(LEAST_PASSES.recip()), now);
        }
    }

    /// Adds a pass that ran only to be timed.
    pub fn record_empty(&mut self, time: Duration, now: Instant) {
        let pass = MeanPass { seconds: time.as_secs_f32(), tokens: 1.0, context_tokens: 0.0 };
        self.add(pass, (now - self.last_timed).div_duration_f32(MEMORY), now);
    }

    /// Whether an anchor that has nothing to do should time an empty pass.
    pub fn is_stale(&self, now: Instant) -> bool {
        let wait = IDLE_TIME.max(Duration::from_secs_f32(IDLE_PASSES * self.mean.seconds));
        self.passes == 0 || (self.slowness > 1.0 && now >= self.last_timed + wait)
    }

    /// Adds a pass that makes up this `share` of the mean, or more if there have been few.
    fn add(&mut self, pass: MeanPass, share: f32, now: Instant) {
        (self.passes, self.last_timed) = (self.passes.saturating_add(1), now);
        let weight = share.clamp(1.0 / self.passes as f32, 1.0);
        let blend = |mean: f32, new: f32| mean + weight * (new - mean);
        self.mean = MeanPass {
            seconds: blend(self.mean.seconds, pass.seconds),
            tokens: blend(self.mean.tokens, pass.tokens),
            context_tokens: blend(self.mean.context_tokens, pass.context_tokens),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean in milliseconds, after passes of these lengths.
    fn mean_after(passes: impl IntoIterator<Item = u64>) -> f32 {
        let mut meter = SpeedMeter::new(Instant::now());
        let counts = TokenCounts { decode: 100, ..TokenCounts::default() };
        for time in passes.into_iter().map(Duration::from_millis) {
            meter.record(&counts, time, Instant::now());
        }
        meter.mean().seconds * 1e3
    }

    #[test]
    fn one_stall_hardly_shows_and_a_lasting_slowdown_shows_within_ten_seconds() {
        assert!(mean_after([50; 200].into_iter().chain([450])) < 56.0);
        assert!(mean_after([50; 200].into_iter().chain([250; 40])) > 175.0);
    }

    #[test]
    fn one_disturbed_pass_hardly_shows_where_a_few_passes_fill_seconds() {
        assert!(mean_after([500; 100].into_iter().chain([1_000])) < 520.0);
        assert!(mean_after([500; 100].into_iter().chain([2_500; 5])) > 750.0);
    }

    #[test]
    fn an_idle_anchor_times_a_pass_as_it_starts_and_later_only_if_it_is_slow() {
        let (start, time) = (Instant::now(), Duration::from_millis(20));
        let mut meter = SpeedMeter::new(start);
        assert!(meter.is_stale(start));
        meter.record_empty(time, start);
        assert!(!meter.is_stale(start + MEMORY));
        meter.slowness = 2.0;
        assert!(!meter.is_stale(start + time) && meter.is_stale(start + MEMORY));
    }
}
