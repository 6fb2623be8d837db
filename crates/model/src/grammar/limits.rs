//! What grammars may cost. All times are CPU time, so a busy machine makes no grammar fail.
//!
//! The limits are far above what ordinary schemas take, which journal/grammar-sandbox.md lists. A
//! larger vocabulary makes each mask take longer and visit more lexer states, so they grow with it.

use std::time::Duration;

use sandbox::Limits;

/// How many masks a trial computes.
pub(super) const TRIAL_MASKS: u32 = 192;
/// The worker processes that serve running replies.
pub(super) const WORKERS: usize = 8;

/// The limits for building a worker's token trie. They are generous, since the vocabulary comes
/// from the operator's model file, whose size bounds it.
pub(super) const SETUP: Limits = Limits { cpu_time: Duration::from_secs(60), heap_bytes: 1 << 30 };

#[derive(Clone, Copy)]
pub(super) struct GrammarLimits {
    /// Several times what an ordinary mask takes.
    mask_time: Duration,
    /// The most that one reply may hold in its worker.
    pub(super) reply_bytes: usize,
}

impl GrammarLimits {
    pub(super) fn new(vocabulary_size: u32) -> Self {
        Self {
            mask_time: Duration::from_micros(100) + Duration::from_nanos(10) * vocabulary_size,
            reply_bytes: (16 << 20) + 128 * vocabulary_size as usize,
        }
    }

    /// Enough time to compile and try nearly every real schema. A call for a running reply gets no
    /// more than this until its account has been moved away from other accounts' workers.
    pub(super) fn ordinary_time(self) -> Duration {
        Duration::from_millis(10) + self.mask_time * TRIAL_MASKS
    }

    pub(super) fn quick_trial(self) -> Limits {
        Limits { cpu_time: self.ordinary_time(), heap_bytes: self.reply_bytes }
    }

    /// A schema that needs more than this is refused.
    pub(super) fn full_trial(self) -> Limits {
        let cpu_time = Duration::from_millis(500) + 3 * self.mask_time * TRIAL_MASKS;
        Limits { cpu_time, heap_bytes: self.reply_bytes }
    }

    /// For compiling a grammar that has passed its trial, perhaps on a faster machine.
    pub(super) fn compile_time(self) -> Duration {
        2 * self.full_trial().cpu_time
    }

    /// A running reply's CPU time is limited by a token bucket. Each mask or token adds this much
    /// time to the bucket.
    pub(super) fn step_time(self) -> Duration {
        10 * self.mask_time
    }

    /// The size of that bucket, which is also the longest that one reply can occupy its worker at a
    /// time.
    pub(super) fn burst_time(self) -> Duration {
        Duration::from_millis(100) + 64 * self.mask_time
    }

    /// The most that one worker's replies may hold together between calls.
    pub(super) fn worker_bytes(self) -> usize {
        2 * self.reply_bytes
    }
}
