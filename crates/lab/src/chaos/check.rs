//! Judges a history against the promises. Pure: it reads no clock, file or socket.

mod answers;
mod nodes;
mod service;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use super::history::{Fault, Harm, History, Millis};
use crate::oracle::Reply;

/// What `draftmesh generate` says, by chat number.
pub type Truths = BTreeMap<u64, Reply>;

/// A fault still explains what happens this soon after every node serves again.
const AFTERMATH: Millis = 1_000;
const ASSUMED_RECOVERY: Millis = 10_000;
const SHOWN_PER_RULE: usize = 5;

/// One thing that is promised. `docs/promises.md` gives the source of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Tokens, text and finish reason are the oracle's.
    Exact,
    /// Every attempt at one key gets the same reply.
    OneStream,
    /// Events count up from the Last-Event-ID, with none missed or repeated.
    InOrder,
    /// Only a whole reply looks finished.
    HonestEnd,
    /// What was delivered can be resumed.
    Durable,
    /// A resume beyond the reply is refused.
    NoOverreach,
    /// A key is refused with another body.
    KeyBindsBody,
    /// With no quorum no stream begins or advances.
    NeedsQuorum,
    /// An accepted stream finishes.
    Finishes,
    /// A refusal has the right status, and says when to try again.
    ClearRefusal,
    /// No node exits unasked, and each comes back by itself.
    Recovers,
    /// An anchor stays under 1 GiB.
    Memory,
    /// An erased stream gets 410, and leaves nothing on the disks.
    Erased,
    /// No log holds a patron's text.
    QuietLogs,
    /// No gap is longer than the load allows.
    ShortGaps,
    /// Requests are accepted while there is a quorum and room.
    Available,
    /// With no quorum, requests get 503 and tokens stop at once.
    PromptOutage,
    /// An abandoned stream ends.
    Abandoned,
    /// An anchor that has returned gets streams again.
    Shares,
    /// Overload fills the anchors, turns the excess away, and starves no caller.
    Admission,
}

impl Rule {
    /// Whether a correct cluster could break it merely by running on a slow machine.
    pub fn is_timed(self) -> bool {
        self >= Self::ShortGaps
    }
}

/// A promise that was broken.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which one.
    pub rule: Rule,
    /// When.
    pub at: Millis,
    /// What was seen.
    pub seen: String,
}

/// What a history shows.
#[derive(Debug, Default)]
pub struct Verdict {
    /// Empty if every promise held.
    pub violations: Vec<Violation>,
    /// How often each kind of evidence came up, since a rule that met none has shown nothing.
    pub evidence: BTreeMap<&'static str, u64>,
    /// Each fault, with the longest gap that a client saw meanwhile.
    pub faults: Vec<(Fault, Millis)>,
}

/// Applies every rule.
pub fn judge(history: &History, truths: &Truths) -> Verdict {
    let mut verdict = Verdict::default();
    for chat in &history.chats {
        text::check(chat, truths.get(&chat.number), &mut verdict);
        answers::check(history, chat, &mut verdict);
    }
    service::check(history, &mut verdict);
    nodes::check(history, &mut verdict);
    verdict.violations.sort_by_key(|violation| (violation.rule, violation.at));
    verdict
}

impl Verdict {
    fn broken(&mut self, rule: Rule, at: Millis, seen: String) {
        self.violations.push(Violation { rule, at, seen });
    }

    fn count(&mut self, evidence: &'static str, times: usize) {
        *self.evidence.entry(evidence).or_default() += times as u64;
    }

    fn context(&self, at: Millis) -> String {
        match self.faults.iter().rfind(|(fault, _)| fault.from <= at) {
            Some((fault, _)) => format!("{at}, {} ms after {}", at - fault.from, fault.what),
            None => format!("{at}, before any fault"),
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "longest gap  fault")?;
        for (fault, gap) in &self.faults {
            writeln!(out, "{gap:>8} ms  {}", fault.what)?;
        }
        writeln!(out, "\n   evidence")?;
        for (evidence, times) in &self.evidence {
            writeln!(out, "{times:>11}  {evidence}")?;
        }
        for alike in self.violations.chunk_by(|one, other| one.rule == other.rule) {
            writeln!(out, "\n{:?} was broken {} times", alike[0].rule, alike.len())?;
            for violation in alike.iter().step_by(alike.len().div_ceil(SHOWN_PER_RULE)) {
                writeln!(out, "  {} (at {})", violation.seen, self.context(violation.at))?;
            }
        }
        let timed = self.violations.iter().filter(|violation| violation.rule.is_timed()).count();
        write!(out, "\nviolations={} timed={timed}", self.violations.len())
    }
}

impl Fault {
    /// Whether it, or the recovery from it, overlaps a span of time.
    fn touches(&self, span: &RangeInclusive<Millis>) -> bool {
        self.from <= *span.end() && *span.start() <= self.over()
    }

    fn over(&self) -> Millis {
        self.recovered.unwrap_or(self.until + ASSUMED_RECOVERY) + AFTERMATH
    }
}

impl History {
    /// Whether a fault that does one of these harms touches a span of time.
    fn harmed(&self, harms: &[Harm], span: RangeInclusive<Millis>) -> bool {
        self.faults.iter().any(|fault| harms.contains(&fault.harm) && fault.touches(&span))
    }
}
