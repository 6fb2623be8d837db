//! Checks that each attempt got the right response, given what earlier attempts of its chat had
//! been told.

use std::cmp::Reverse;

use super::{LONGEST_PAUSE, Report, Rule, cells, real_model};
use crate::history::{Attempt, Behaviour, Chat, Ending, Fault, Harm, History, Load, Millis};

/// How late a cluster may be in finishing a stream that no one reads, or in erasing a finished one.
const LATENESS: Millis = 4_000;
/// The cluster refuses new requests rather than let replies get slower than this.
const LEAST_TOKENS_PER_S: u64 = 15;
/// After an outage or the loss of a gateway, the streams that lost their clients run on beside those
/// clients' new ones. For this long, that may really fill the cluster.
const CROWDED_BY_ORPHANS: Millis = 10_000;

/// A resume gets the tokens that are already stored in one burst. So if tokens keep arriving for
/// longer than this, the stream is still being generated.
pub(super) const GENERATING: Millis = 1_000;

/// The time within which a reply of so many `tokens` must end, whether or not anyone reads it.
pub(crate) fn time_to_run_unread(tokens: u64) -> Millis {
    1_000 * tokens / LEAST_TOKENS_PER_S + LATENESS
}

pub(super) fn check(history: &History, chat: &Chat, report: &mut Report) {
    for (index, attempt) in chat.attempts.iter().enumerate() {
        let case = Case { history, chat, before: &chat.attempts[..index], attempt };
        let broken = match attempt.other_body {
            Some(_) => case.other_body(report),
            None if chat.erased().is_some_and(|at| at <= attempt.sent) => {
                case.after_erasure(report)
            }
            None => case.own_body(report),
        };
        if let Some((rule, why)) = broken.or_else(|| case.unclear_refusal()) {
            let Attempt { gateway, after, ending, .. } = attempt;
            let seen = format!(
                "chat {} ({:?}) on gateway {gateway}, after {after:?}: {why}; \
                 status {:?}, {} events, {ending:?}",
                chat.number,
                chat.behaviour,
                attempt.status(),
                attempt.events.len(),
            );
            report.broken(rule, attempt.ended, seen);
        }
    }
    let accepted = chat.accepted().next().is_some();
    let persistent =
        !matches!(chat.behaviour, Behaviour::Stock | Behaviour::Abandoning | Behaviour::Erasing);
    // A stream need not finish if overlapping faults kept its client away until it expired. Whether
    // that 410 came too early is checked with the attempt itself, above.
    let expired = chat
        .attempts
        .last()
        .is_some_and(|last| last.status() == Some(410) && was_kept_away(history, chat, last));
    if accepted && persistent && chat.finished().is_none() && !expired {
        let seen = format!("chat {} ({:?}) was resumed in vain", chat.number, chat.behaviour);
        report.broken(Rule::Finishes, chat.sent(), seen);
    }
    // The directory may be away for longer than a client goes on trying.
    let gave_up = chat.erasures.last().is_some_and(|last| {
        history.harmed(&cells::needs_of(history, chat, last.sent), last.sent..=last.ended)
    });
    if chat.behaviour == Behaviour::Erasing && chat.erased().is_none() && !gave_up {
        let seen = format!("chat {}: its erasure was never acknowledged", chat.number);
        report.broken(Rule::Erased, chat.sent(), seen);
    }
    for erasure in chat.erasures.iter().filter(|it| !matches!(it.status(), None | Some(204 | 503)))
    {
        let seen = format!("chat {}: its erasure got {:?}", chat.number, erasure.status());
        report.broken(Rule::Erased, erasure.ended, seen);
    }
    report.count("streams accepted", accepted.into());
    report.count("streams finished", chat.finished().is_some().into());
}

/// Whether the client may have been unable to reach a stream whose retention was running out. A cell that
/// is cut off as a whole keeps its quorum, so its replies expire.
fn was_kept_away(history: &History, chat: &Chat, attempt: &Attempt) -> bool {
    let mut harms = cells::needs_of(history, chat, attempt.sent);
    harms.push(Harm::Unbounded);
    history.harmed(&harms, chat.sent()..=attempt.ended)
}

const LOST: &str = "the ledger lacks what a client was given";

type Broken = Option<(Rule, &'static str)>;

struct Case<'a> {
    history: &'a History,
    chat: &'a Chat,
    before: &'a [Attempt],
    attempt: &'a Attempt,
}

impl Case<'_> {
    fn other_body(&self, report: &mut Report) -> Broken {
        report.count("other bodies refused", (self.attempt.status() == Some(422)).into());
        let fine = matches!(self.attempt.status(), None | Some(422 | 503));
        (!fine && self.is_kept()).then_some((Rule::KeyBindsBody, "another body was not refused"))
    }

    fn after_erasure(&self, report: &mut Report) -> Broken {
        report
            .count("requests refused after a DELETE", (self.attempt.status() == Some(410)).into());
        match self.attempt.status() {
            Some(410) => None,
            Some(503) | None => self.unserved(),
            Some(_) => Some((Rule::Erased, "its client had erased it")),
        }
    }

    fn own_body(&self, report: &mut Report) -> Broken {
        let after = self.attempt.after.unwrap_or(0);
        let delivered = self.earlier().flat_map(|earlier| &earlier.events).any(|e| e.id >= after);
        match self.attempt.status() {
            Some(200) => self.accepted(report),
            Some(400) if after > 0 && !delivered => {
                report.count("resumes refused for being beyond the ledger", 1);
                None
            }
            Some(410) if self.is_being_erased() => None,
            Some(400 | 410 | 429) if self.is_kept() => Some((Rule::Durable, LOST)),
            Some(400 | 429) if self.earlier().next().is_some() => Some((Rule::Durable, LOST)),
            Some(410) if self.earlier().next().is_some() || self.outlasted_retention() => {
                report.count("resumes refused after erasure", 1);
                None
            }
            Some(429) => self.turned_away(report),
            Some(503) | None => self.unserved(),
            Some(_) => Some((Rule::ClearRefusal, "a good request was refused")),
        }
    }

    fn accepted(&self, report: &mut Report) -> Broken {
        let Self { history, chat, attempt, .. } = self;
        if attempt.after > Some(chat.body["max_tokens"].as_u64().unwrap_or(u64::MAX)) {
            return Some((Rule::NoOverreach, "a resume beyond the reply was accepted"));
        }
        let overdue = |finished| attempt.sent > finished + history.setup.retention + LATENESS;
        if attempt.after.is_some() && chat.finished().is_some_and(overdue) {
            return Some((Rule::Erased, "it should have been erased"));
        }
        if self.has_had_time_to_end() {
            report.count("returns to a reply that had run with no reader", 1);
            let times = attempt.events.first().zip(attempt.events.last());
            if times.is_some_and(|(first, last)| last.at - first.at > GENERATING) {
                return Some((Rule::RunsOn, "it had not run to its end with no reader"));
            }
        }
        let failed = match &attempt.ending {
            // A slow reader has no excuse of its own, since none stalls for the minute after which a
            // gateway may drop it. A timeout is not a failure for a client that can resume, provided
            // that one of its resumes finishes.
            Ending::Error(code) => {
                code != "stream_erased" || !(self.is_being_erased() || self.outlasted_retention())
            }
            Ending::Broken(_) => !self.lost_its_gateway(),
            Ending::TimedOut => chat.behaviour == Behaviour::Stock && !self.lost_its_gateway(),
            _ => false,
        };
        let broke = matches!(attempt.ending, Ending::Broken(_) | Ending::Error(_));
        report.count("replies seen to break", broke.into());
        failed.then_some((Rule::Finishes, "the stream broke though its gateway was well"))
    }

    fn turned_away(&self, report: &mut Report) -> Broken {
        let Self { history, attempt, .. } = self;
        report.count("requests turned away with 429", 1);
        let lately = attempt.sent.saturating_sub(CROWDED_BY_ORPHANS)..=attempt.ended;
        let orphans = history.faults.iter().any(|fault| {
            fault.touches(&lately)
                && match fault.harm {
                    Harm::Quorum | Harm::Restart => true,
                    Harm::Gateway(lost) | Harm::GatewayStall(lost) => {
                        let mut attempts = history.chats.iter().flat_map(|chat| &chat.attempts);
                        attempts.any(|it| {
                            let is_unfinished =
                                !matches!(it.ending, Ending::Done | Ending::Refused(_));
                            // A gateway that was paused may pass a request on long after its client has left.
                            let may_run = fault.harm == Harm::GatewayStall(lost)
                                || it.ended >= *lately.start();
                            it.gateway == lost
                                && it.sent <= attempt.ended
                                && is_unfinished
                                && may_run
                                && fault.touches(&(it.sent..=it.ended))
                        })
                    }
                    _ => false,
                }
        });
        let is_excused =
            || orphans || real_model::had_a_backlog(history, self.chat.caller, attempt);
        (matches!(history.setup.load, Load::Quiet | Load::Peak) && !is_excused())
            .then_some((Rule::Available, "turned away though there was room"))
    }

    /// Checks an attempt that got a 503 or no answer, which needs a fault to excuse it. The
    /// exception is the timeout of a client that can resume: it waits only a few seconds, and the
    /// rule on gaps already judges its whole wait.
    fn unserved(&self) -> Broken {
        let impatient =
            self.attempt.ending == Ending::TimedOut && self.chat.behaviour != Behaviour::Stock;
        let Attempt { sent, ended, .. } = *self.attempt;
        let outages = self.history.outages_of(self.chat, self.attempt, sent);
        let outage = self.history.harmed(&outages, sent..=ended)
            || self.history.harmed(&[Harm::Restart], sent..=ended)
            || cells::is_sent_elsewhere(self.history, self.chat, self.attempt);
        (!impatient && !outage && !self.is_early_in_partial_failure())
            .then_some((Rule::Available, "not served though there was a quorum"))
    }

    /// Whether this is a 503 within 5 s of the first that a partial failure caused. The time counts
    /// from that first 503 and not from the fault, because a fault that drops only large packets
    /// does no harm until one is sent.
    fn is_early_in_partial_failure(&self) -> bool {
        let Self { history, attempt, .. } = self;
        let touches = |fault: &Fault, it: &Attempt| fault.touches(&(it.sent..=it.ended));
        let mut partial = history.faults.iter().filter(|fault| fault.harm == Harm::Partial);
        partial.rfind(|fault| touches(fault, attempt)).is_some_and(|fault| {
            let mut attempts = history.chats.iter().flat_map(|chat| &chat.attempts);
            let long_before = |it: &Attempt| it.sent.max(fault.from) + LONGEST_PAUSE < attempt.sent;
            attempt.status() == Some(503)
                && !attempts
                    .any(|it| it.status() == Some(503) && touches(fault, it) && long_before(it))
        })
    }

    fn unclear_refusal(&self) -> Broken {
        let head = self.attempt.head?;
        (matches!(head.status, 429 | 503) && head.retry_after.is_none())
            .then_some((Rule::ClearRefusal, "no Retry-After"))
    }

    /// The accepted attempts that were over before this one began.
    fn earlier(&self) -> impl Iterator<Item = &Attempt> {
        self.before.iter().filter(|one| one.status() == Some(200) && one.ended <= self.attempt.sent)
    }

    /// Whether the client stayed away for as long as its whole reply may take, with no fault meanwhile.
    fn has_had_time_to_end(&self) -> bool {
        let Self { history, chat, attempt, .. } = self;
        let left = self.earlier().map(|one| one.ended).max();
        left.zip(chat.body["max_tokens"].as_u64()).is_some_and(|(left, tokens)| {
            attempt.sent > left + time_to_run_unread(tokens)
                && !history.faults.iter().any(|fault| fault.touches(&(left..=attempt.ended)))
        })
    }

    /// Whether the stream was accepted, and cannot have been erased yet.
    ///
    /// A stream is kept for the retention time after it ends, but a client cannot see exactly when
    /// that was. It was certainly after the request was sent. It was also not long before the
    /// newest token arrived, for which half of the retention time is allowed. That second bound is
    /// not used if overlapping faults may have delayed the client.
    fn is_kept(&self) -> bool {
        let newest =
            self.earlier().flat_map(|one| &one.events).min_by_key(|e| (Reverse(e.id), e.at));
        let retention = self.history.setup.retention;
        let newest = newest.filter(|_| !self.outlasted_retention());
        let kept_until = newest.map_or(0, |event| event.at + retention / 2);
        self.earlier().next().is_some()
            && self.attempt.ended < kept_until.max(self.chat.sent() + retention)
    }

    /// Whether unbounded faults may have held the client up for the whole retention time.
    fn outlasted_retention(&self) -> bool {
        let Self { history, chat, attempt, .. } = self;
        attempt.ended >= chat.sent() + history.setup.retention
            && was_kept_away(history, chat, attempt)
    }

    fn is_being_erased(&self) -> bool {
        self.chat.erasures.first().is_some_and(|erasure| erasure.sent <= self.attempt.ended)
    }

    /// Whether its gateway went down while its connection was open.
    fn lost_its_gateway(&self) -> bool {
        let Attempt { gateway, sent, ended, .. } = *self.attempt;
        let mut losses = self.history.faults.iter().filter(|it| it.harm == Harm::Gateway(gateway));
        losses.any(|loss| sent <= loss.from + loss.onset && loss.from <= ended)
    }
}
