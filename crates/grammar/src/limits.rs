//! What grammars may cost. All times are CPU time, so a busy machine makes no grammar fail.
//!
//! Only counts can end a reply: those of its worker's memory and work, which are the same on every
//! machine. A limit on time refuses a schema at its trial. After that it only stops a worker, and the
//! next one gets longer.
//!
//! The limits are far above what ordinary schemas take, which journal/grammar-sandbox.md lists. A
//! larger vocabulary makes each mask take longer and visit more lexer states, so they grow with it.

use std::time::Duration;

use sandbox::{Limits, Usage};

/// The most memory that a worker's cache of compiled grammars takes.
pub(super) const CACHE_BYTES: isize = 512 << 10;

/// How many masks a trial computes.
pub(super) const TRIAL_MASKS: u32 = 192;

/// The limits for building the token trie. They are generous, since the vocabulary comes from the
/// operator's model file, whose size bounds it.
pub(super) const SETUP: Limits = Limits::new(Duration::from_secs(60), 1 << 30);

/// What a unit of the sandbox's count of work is taken to cost. In a costly mask it really takes longer,
/// so the count stops no worker that a fast machine's time would let finish.
const WORK_NANOS: u64 = 20;
/// A fresh worker gets this many times as long as the one before it, if that ran out of time.
const EXTENSION: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct GrammarLimits {
    /// Several times what an ordinary mask takes.
    mask_time: Duration,
    /// The most that one reply may hold in its worker.
    pub(super) reply_bytes: usize,
}

/// What one worker may still spend on its reply.
pub(super) struct Allowance {
    /// The heap that it may still take, and the heap that it could take at its start.
    heap_bytes: usize,
    most_heap_bytes: usize,
    /// What it may spend before its priority is lowered.
    ordinary: Credit,
    /// What it may spend before it is stopped, unless it is a fresh worker at its first mask.
    running: Credit,
    /// What it may spend in its whole life. Only replaying adds to this.
    lifetime: Credit,
    /// The same for its work, at [`WORK_NANOS`] a unit. A fresh worker has to do at once what an old one
    /// did bit by bit, and this limit ensures that it may.
    work: Credit,
}

/// A token bucket of CPU time, to which each of a reply's masks and tokens adds a little.
struct Credit {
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

    /// The most that all workers may hold together: about 670 MiB with a small vocabulary. That keeps
    /// an anchor with the stand-in under 1.5 GiB, even if its KV cache and its ledger are full.
    pub(super) fn total_bytes(self) -> usize {
        41 * self.reply_bytes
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

    /// For compiling a grammar that has passed its trial, after this many `extensions` of its time.
    pub(super) fn compile(self, extensions: u32) -> Limits {
        let cpu_time = extend(2 * self.trial().cpu_time, extensions);
        Limits { cpu_time, priority_time: self.ordinary_time(), ..self.trial() }
    }

    /// The allowance of a worker that has just compiled a reply's grammar.
    pub(super) fn allowance(self, is_fresh: bool, extensions: u32) -> Allowance {
        // A used worker's cache of grammars can make its heap seem to grow less than a fresh one's.
        let margin = if is_fresh { 0 } else { 2 * CACHE_BYTES.unsigned_abs() };
        let step_time = 10 * self.mask_time;
        Allowance {
            heap_bytes: self.reply_bytes - margin,
            most_heap_bytes: self.reply_bytes - margin,
            ordinary: Credit::full(self.ordinary_time() / 4, self.mask_time),
            running: Credit::full(Duration::from_millis(100) + 64 * self.mask_time, step_time),
            lifetime: Credit::full(
                self.compile(extensions).cpu_time,
                extend(step_time, extensions),
            ),
            work: Credit::full(self.compile(0).cpu_time, step_time),
        }
    }
}

fn extend(time: Duration, extensions: u32) -> Duration {
    time * EXTENSION.saturating_pow(extensions)
}

impl Allowance {
    /// The limits for a call of this many `steps`, of which some are `replayed` tokens.
    pub(super) fn for_call(&mut self, replayed: usize, steps: usize, is_fresh: bool) -> Limits {
        let (running, lifetime) = (self.running.earn(steps), self.lifetime.earn(replayed));
        // The order in which masks are computed changes their work a little, so an old worker stops early.
        let margin = if is_fresh { Duration::ZERO } else { self.work.most / 4 };
        let work = self.work.earn(replayed).saturating_sub(margin);
        Limits {
            cpu_time: if is_fresh { lifetime } else { lifetime.min(running) },
            priority_time: self.ordinary.earn(steps),
            timeout: None,
            silence: Limits::SILENCE,
            heap_bytes: self.heap_bytes,
            work: work.as_nanos() as u64 / WORK_NANOS,
        }
    }

    pub(super) fn spend_heap(&mut self, growth: isize) {
        self.heap_bytes = self.heap_bytes.saturating_add_signed(-growth);
    }

    pub(super) fn spend_time_and_work(&mut self, usage: Usage) {
        for credit in [&mut self.ordinary, &mut self.running, &mut self.lifetime] {
            credit.spend(usage.cpu_time);
        }
        self.work.spend(Duration::from_nanos(usage.work * WORK_NANOS));
    }

    /// Whether the worker had better be replaced before it overruns.
    pub(super) fn is_running_low(&self) -> bool {
        self.heap_bytes < self.most_heap_bytes / 2 || self.lifetime.left < self.running.most
    }
}

impl Credit {
    fn full(most: Duration, per_step: Duration) -> Self {
        Self { left: most, most, per_step }
    }

    /// Adds the time for this many masks or tokens, and returns what may now be spent.
    fn earn(&mut self, steps: usize) -> Duration {
        self.left = self.most.min(self.left + self.per_step * steps as u32);
        self.left
    }

    fn spend(&mut self, time: Duration) {
        self.left = self.left.saturating_sub(time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_grammars_leave_room_for_an_anchor_with_a_full_ledger() {
        // This is the most that such an anchor has been measured to hold. Runs differ by a few percent.
        let (measured, stand_ins_vocabulary) = (811 << 20, 4096);
        let grammars = GrammarLimits::new(stand_ins_vocabulary).total_bytes();
        assert!(grammars + measured + measured / 20 <= 1536 << 20);
    }
}
