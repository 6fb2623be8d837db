//! Whether each attempt got the answer that was due, given what its chat had been told before.

use std::cmp::Reverse;

use super::{Rule, Verdict};
use crate::chaos::history::{Attempt, Chat, Ending, Habit, Harm, History, Load, Millis};

/// How late a cluster may be in ending an abandoned stream, or in erasing a finished one.
const LATENESS: Millis = 4_000;

/// Stored tokens come in a burst. Those that keep coming for this long are being generated.
pub(super) const GENERATING: Millis = 1_000;

pub(super) fn check(history: &History, chat: &Chat, verdict: &mut Verdict) {
    for (index, attempt) in chat.attempts.iter().enumerate() {
        let case = Case { history, chat, before: &chat.attempts[..index], attempt };
        let broken = match attempt.other_body {
            Some(_) => case.other_body(verdict),
            None if chat.erased.is_some_and(|at| at <= attempt.sent) && index > 0 => {
                case.after_erasure(verdict)
            }
            None => case.own_body(verdict),
        };
        if let Some((rule, why)) = broken.or_else(|| case.unclear_refusal()) {
            let Attempt { gateway, after, ending, .. } = attempt;
            let seen = format!(
                "chat {} ({:?}) on gateway {gateway}, after {after:?}: {why}; \
                 status {:?}, {} events, {ending:?}",
                chat.number,
                chat.habit,
                attempt.status(),
                attempt.events.len(),
            );
            verdict.broken(rule, attempt.ended, seen);
        }
    }
    let accepted = chat.accepted().next().is_some();
    let persistent = !matches!(chat.habit, Habit::Stock | Habit::Abandoner | Habit::Eraser);
    if accepted && persistent && chat.finished().is_none() {
        let seen = format!("chat {} ({:?}) was resumed in vain", chat.number, chat.habit);
        verdict.broken(Rule::Finishes, chat.sent(), seen);
    }
    if chat.habit == Habit::Eraser && chat.erased.is_none() {
        let seen = format!("chat {}: its erasure was never acknowledged", chat.number);
        verdict.broken(Rule::Erased, chat.sent(), seen);
    }
    verdict.count("streams accepted", accepted.into());
    verdict.count("streams finished", chat.finished().is_some().into());
}

type Broken = Option<(Rule, &'static str)>;

struct Case<'a> {
    history: &'a History,
    chat: &'a Chat,
    before: &'a [Attempt],
    attempt: &'a Attempt,
}

impl Case<'_> {
    fn other_body(&self, verdict: &mut Verdict) -> Broken {
        verdict.count("other bodies refused", (self.attempt.status() == Some(422)).into());
        let fine = matches!(self.attempt.status(), None | Some(422 | 503));
        (!fine && self.is_kept()).then_some((Rule::KeyBindsBody, "another body was not refused"))
    }

    fn after_erasure(&self, verdict: &mut Verdict) -> Broken {
        verdict
            .count("requests refused after a DELETE", (self.attempt.status() == Some(410)).into());
        match self.attempt.status() {
            Some(410) => None,
            Some(503) | None => self.unserved(),
            Some(_) => Some((Rule::Erased, "its client had erased it")),
        }
    }

    fn own_body(&self, verdict: &mut Verdict) -> Broken {
        let after = self.attempt.after.unwrap_or(0);
        let delivered = self.earlier().flat_map(|earlier| &earlier.events).any(|e| e.id >= after);
        match self.attempt.status() {
            Some(200) => self.accepted(verdict),
            Some(400) if after > 0 && !delivered => {
                verdict.count("resumes refused for being beyond the ledger", 1);
                None
            }
            Some(400 | 410 | 429) if self.is_kept() => {
                Some((Rule::Durable, "the ledger lacks what a client was given"))
            }
            Some(410) if self.earlier().next().is_some() => {
                verdict.count("resumes refused after erasure", 1);
                None
            }
            Some(429) => self.turned_away(verdict),
            Some(503) | None => self.unserved(),
            Some(_) => Some((Rule::ClearRefusal, "a good request was refused")),
        }
    }

    fn accepted(&self, verdict: &mut Verdict) -> Broken {
        let Self { history, chat, attempt, .. } = self;
        if attempt.after > Some(chat.body["max_tokens"].as_u64().unwrap_or(u64::MAX)) {
            return Some((Rule::NoOverreach, "a resume beyond the reply was accepted"));
        }
        let overdue = |finished| attempt.sent > finished + history.terms.retention + LATENESS;
        if attempt.after.is_some() && chat.finished().is_some_and(overdue) {
            return Some((Rule::Erased, "it should have been erased"));
        }
        if self.absence() > history.terms.grace + LATENESS {
            verdict.count("returns after the grace period", 1);
            let times = attempt.events.first().zip(attempt.events.last());
            let running = times.is_some_and(|(first, last)| last.at - first.at > GENERATING);
            return running.then_some((Rule::Abandoned, "it still ran with no reader"));
        }
        let failed = match attempt.ending {
            // A slow reader may be dropped, and a silence is judged by whether a resume finishes.
            Ending::Broken(_) => chat.habit != Habit::Slow,
            Ending::Silent => chat.habit == Habit::Stock,
            _ => false,
        };
        (failed && !self.during(&[Harm::Gateway(attempt.gateway)]))
            .then_some((Rule::Finishes, "the stream broke though its gateway was well"))
    }

    fn turned_away(&self, verdict: &mut Verdict) -> Broken {
        let Self { history, attempt, .. } = self;
        verdict.count("requests turned away with 429", 1);
        // Streams whose clients were cut off keep their room for a grace period.
        let lately = attempt.sent.saturating_sub(history.terms.grace)..=attempt.ended;
        let orphans = history.faults.iter().any(|fault| {
            matches!(fault.harm, Harm::Quorum | Harm::Gateway(_)) && fault.touches(&lately)
        });
        (history.terms.load != Load::Overload && !orphans)
            .then_some((Rule::Available, "turned away though there was room"))
    }

    /// A client that resumes leaves after a few seconds, which is within the limit on gaps.
    fn unserved(&self) -> Broken {
        let impatient = self.attempt.ending == Ending::Silent && self.chat.habit != Habit::Stock;
        let excuses = [Harm::Quorum, Harm::Gateway(self.attempt.gateway)];
        (!impatient && !self.during(&excuses))
            .then_some((Rule::Available, "not served though there was a quorum"))
    }

    fn unclear_refusal(&self) -> Broken {
        let answer = self.attempt.answer?;
        (matches!(answer.status, 429 | 503) && answer.retry_after.is_none())
            .then_some((Rule::ClearRefusal, "no Retry-After"))
    }

    /// The accepted attempts that were over before this one began.
    fn earlier(&self) -> impl Iterator<Item = &Attempt> {
        self.before.iter().filter(|one| one.status() == Some(200) && one.ended <= self.attempt.sent)
    }

    /// How long the client had stayed away.
    fn absence(&self) -> Millis {
        self.before
            .iter()
            .map(|one| one.ended)
            .max()
            .map_or(0, |left| self.attempt.sent.saturating_sub(left))
    }

    /// Whether the stream was accepted, and cannot have been erased yet.
    ///
    /// It ended no earlier than it was asked for, nor much before a reader that keeps up was given
    /// its newest token.
    fn is_kept(&self) -> bool {
        let newest =
            self.earlier().flat_map(|one| &one.events).min_by_key(|e| (Reverse(e.id), e.at));
        let retention = self.history.terms.retention;
        let kept_until = newest.map_or(0, |event| event.at + retention / 2);
        self.earlier().next().is_some()
            && self.attempt.ended < kept_until.max(self.chat.sent() + retention)
            && self.absence() < self.history.terms.grace
    }

    fn during(&self, harms: &[Harm]) -> bool {
        self.history.harmed(harms, self.attempt.sent..=self.attempt.ended)
    }
}
