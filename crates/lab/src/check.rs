//! Checks a history against the promises, whichever driver recorded it.
//!
//! The rules come from `docs/promises.md`, and know nothing of how the cluster works. They read
//! no clock, file or socket.

mod cells;
mod nodes;
mod real_model;
mod responses;
mod service;
#[cfg(test)]
mod tests;
mod tokens;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

pub(crate) use self::real_model::longest_unstreamed_reply;
pub(crate) use self::responses::time_to_run_unread;
#[cfg(feature = "simulation")]
pub(crate) use self::service::SAMPLE;
use crate::history::{Attempt, Chat, Fault, Harm, History, Millis, Reply};
pub use crate::history::{Rule, Violation};

/// What `draftmesh generate` says, by chat number.
pub type Expected = BTreeMap<u64, Reply>;

/// How often each kind of event happened, such as a resume. A rule about resumes shows nothing in a
/// run that had none, so the report prints these counts.
pub type Evidence = BTreeMap<String, u64>;

/// A failure may still be blamed on a fault for this long after every node serves again.
const AFTERMATH: Millis = 1_000;
/// If no one recorded when every node served again, that is taken to be this long after the fault.
const ASSUMED_RECOVERY: Millis = 10_000;
/// The longest gap that a partial failure may cause. It is also the longest that may follow an
/// anchor's restart while another anchor is dead.
const LONGEST_PAUSE: Millis = 5_000;
const SHOWN_PER_RULE: usize = 5;

/// What a history shows.
#[derive(Debug, Default)]
pub struct Report {
    /// Empty if every promise held.
    pub violations: Vec<Violation>,
    /// What the rules were applied to.
    pub evidence: Evidence,
    /// Each fault, with the longest gap that a client saw meanwhile.
    pub faults: Vec<(Fault, Millis)>,
    /// The longest gap of a client whose gateway was well, and whose cell had a quorum.
    pub longest_gap: Millis,
}

/// Applies every rule to a history that is all in memory.
pub fn check(history: &History, expected: &Expected) -> Report {
    let chats = history.chats.iter().map(|chat| chat.outline(Some(&history.setup))).collect();
    let History { setup, faults, observations, .. } = history;
    let (setup, faults, observations) = (*setup, faults.clone(), observations.clone());
    let outline = History { setup, chats, faults, observations };
    let mut report = Report::of_outline(&outline);
    report.check_chats(&outline, &history.chats, expected);
    report
}

impl Report {
    /// Applies the rules about the run as a whole. They need only the [outline](Chat::outline) of
    /// each chat.
    pub fn of_outline(outline: &History) -> Self {
        let faults = outline.faults.iter().map(|fault| (fault.clone(), 0)).collect();
        let mut report = Self { faults, ..Self::default() };
        service::check_run(outline, &mut report);
        real_model::check_unstreamed_replies(outline, &mut report);
        nodes::check(outline, &mut report);
        report.sort();
        report
    }

    /// Applies the rules about single chats to some of the run's, which must be given in full.
    pub fn check_chats(&mut self, outline: &History, chats: &[Chat], expected: &Expected) {
        for chat in chats {
            tokens::check(chat, expected.get(&chat.number), self);
            responses::check(outline, chat, self);
            cells::check(outline, chat, self);
            service::check_chat(outline, chat, self);
        }
        self.sort();
    }

    fn sort(&mut self) {
        self.violations.sort_by_key(|violation| (violation.rule, violation.at));
    }

    fn broken(&mut self, rule: Rule, at: Millis, seen: String) {
        self.violations.push(Violation { rule, at, seen });
    }

    fn count(&mut self, evidence: &str, times: usize) {
        *self.evidence.entry(evidence.into()).or_default() += times as u64;
    }

    fn context(&self, at: Millis) -> String {
        match self.faults.iter().rfind(|(fault, _)| fault.from <= at) {
            Some((fault, _)) => format!("{at}, {} ms after {}", at - fault.from, fault.what),
            None => format!("{at}, before any fault"),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "longest gap  fault")?;
        for harms in self
            .faults
            .chunk_by(|(one, _), (other, _)| (&one.what, one.until) == (&other.what, other.until))
        {
            let (fault, gap) = &harms[0];
            writeln!(out, "{gap:>8} ms  {}", fault.what)?;
        }
        writeln!(
            out,
            "{:>8} ms  at any time, leaving out those that an outage excuses",
            self.longest_gap
        )?;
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

    /// The last moment at which a failure may be blamed on it.
    fn over(&self) -> Millis {
        match self.harm {
            Harm::Restart => self.until + LONGEST_PAUSE,
            _ => self.recovered.unwrap_or(self.until + ASSUMED_RECOVERY) + AFTERMATH,
        }
    }
}

impl History {
    /// Whether a fault that does one of these harms touches a span of time.
    fn harmed(&self, harms: &[Harm], span: RangeInclusive<Millis>) -> bool {
        self.faults.iter().any(|fault| harms.contains(&fault.harm) && fault.touches(&span))
    }

    /// The kinds of harm that excuse an attempt for having waited `since` some moment.
    fn outages_of(&self, chat: &Chat, attempt: &Attempt, since: Millis) -> Vec<Harm> {
        let gateway = attempt.gateway;
        let usual =
            [Harm::Quorum, Harm::Unbounded, Harm::Gateway(gateway), Harm::GatewayStall(gateway)];
        usual.into_iter().chain(cells::needs_of(self, chat, since)).collect()
    }
}
