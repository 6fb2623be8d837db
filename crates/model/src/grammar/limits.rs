//! What grammars may cost. All times are CPU time, so a busy machine makes no grammar fail.
//!
//! The limits are far above what ordinary schemas take, which journal/grammar-sandbox.md lists. A
//! larger vocabulary makes each mask take longer and visit more lexer states, so they grow with it.

use std::time::Duration;

use sandbox::Limits;

/// How many masks a trial computes.
pub(super) const TRIAL_MASKS: u32 = 192;

/// The limits for building the token trie. They are generous, since the vocabulary comes from the
/// operator's model file, whose size bounds it.
pub(super) const SETUP: Limits = Limits::new(Duration::from_secs(60), 1 << 30);

#[derive(Clone, Copy)]
pub(super) struct GrammarLimits {
    /// Several times what an ordinary mask takes.
    mask_time: Duration,
    /// The most that one reply may hold in its worker.
    pub(super) reply_bytes: usize,
}

/// A token bucket of CPU time, to which each of a reply's masks and tokens adds a little.
pub(super) struct Credit {
    left: Duration,
    most: Duration,
    per_step: Duration,
}

impl GrammarLimits {
    pub(super) fn new(vocabulary_size: u32) -> Self {
        Self {
            mask_time: Duration::from_micros(100) + Duration::from_nanos(10) * vocabulary_size,
            reply_bytes: (16 << 20) + 128 * vocabulary_size as usize,
        }
    }

    /// The most that all workers may hold together: about 740 MiB with a small vocabulary. Beside
    /// a full ledger and KV cache, that keeps an anchor with the stand-in under 1.5 GiB.
    pub(super) fn total_bytes(self) -> usize {
        45 * self.reply_bytes
    }

    /// Enough time to compile and try nearly every real schema. A worker that needs more goes on at
    /// a lower priority.
    fn ordinary_time(self) -> Duration {
        Duration::from_millis(10) + self.mask_time * TRIAL_MASKS
    }

    /// A schema that needs more than this is refused.
    pub(super) fn trial(self) -> Limits {
        let cpu_time = Duration::from_millis(500) + 3 * self.mask_time * TRIAL_MASKS;
        Limits::new(cpu_time, self.reply_bytes)
    }

    /// For a trial that must give way to other work if it proves costly. Its caller has stopped
    /// waiting by the time that it times out.
    pub(super) fn background_trial(self) -> Limits {
        let (priority_time, timeout) = (self.ordinary_time(), Some(Duration::from_secs(2)));
        Limits { priority_time, timeout, ..self.trial() }
    }

    /// For compiling a grammar that has passed its trial, perhaps on a faster machine.
    pub(super) fn compile(self) -> Limits {
        let (cpu_time, priority_time) = (2 * self.trial().cpu_time, self.ordinary_time());
        Limits { cpu_time, priority_time, ..self.trial() }
    }

    /// What a running reply may spend before its worker's priority is lowered.
    pub(super) fn ordinary_credit(self) -> Credit {
        Credit::full(self.ordinary_time() / 4, self.mask_time)
    }

    /// What a running reply may spend before it is stopped.
    pub(super) fn total_credit(self) -> Credit {
        Credit::full(Duration::from_millis(100) + 64 * self.mask_time, 10 * self.mask_time)
    }
}

impl Credit {
    fn full(most: Duration, per_step: Duration) -> Self {
        Self { left: most, most, per_step }
    }

    /// Adds the time for this many masks or tokens, and returns what may now be spent.
    pub(super) fn earn(&mut self, steps: usize) -> Duration {
        self.left = self.most.min(self.left + self.per_step * steps as u32);
        self.left
    }

    pub(super) fn spend(&mut self, time: Duration) {
        self.left = self.left.saturating_sub(time);
    }
}
