//! What all the clients saw together: pauses, outages, and who was let in.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use super::answers::GENERATING;
use super::{Rule, Verdict};
use crate::chaos::history::{
    Attempt, Chat, Ending, FIRST_PROBE, Fault, Habit, Harm, History, Load, Millis,
};

/// Tokens committed before the quorum was lost may still be on their way for this long.
const IN_FLIGHT: Millis = 1_500;

/// How long a request may wait for its 503.
const REFUSAL: Millis = 5_000;

const LEAST_ADMITTED: i64 = 600;

/// Fewer requests than this say nothing of how they are shared.
const SAMPLE: usize = 20;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    gaps(history, verdict);
    for outage in history.faults.iter().filter(|fault| fault.harm == Harm::Quorum) {
        for chat in &history.chats {
            no_progress(outage, chat, verdict);
            no_admission(outage, chat, verdict);
            no_erasure(outage, chat, verdict);
        }
    }
    shares(history, verdict);
    if history.terms.load == Load::Overload {
        capacity(history, verdict);
        fairness(history, verdict);
    }
}

fn gaps(history: &History, verdict: &mut Verdict) {
    let limit = match history.terms.load {
        Load::Quiet => 1_000,
        Load::Peak => 5_000,
        Load::Overload => Millis::MAX,
    };
    verdict.faults = history.faults.iter().map(|fault| (fault.clone(), 0)).collect();
    for chat in history.chats.iter().filter(|chat| chat.habit != Habit::Slow) {
        for gap in silences(chat) {
            let length = gap.end().saturating_sub(*gap.start());
            for (_, longest) in verdict.faults.iter_mut().filter(|(f, _)| f.touches(&gap)) {
                *longest = length.max(*longest);
            }
            if length > limit && !is_excused(history, chat, &gap) {
                let seen = format!("chat {}: a gap of {length} ms", chat.number);
                verdict.broken(Rule::ShortGaps, *gap.end(), seen);
            }
        }
    }
}

/// The spans between one event and the next, or the end. A racer's first two connections run side
/// by side, and its wait goes on from the one that fell silent furthest on. The other is measured
/// by itself.
fn silences(chat: &Chat) -> Vec<RangeInclusive<Millis>> {
    let mut attempts: Vec<&Attempt> = chat.attempts.iter().collect();
    let mut outrun = Vec::new();
    if let (Habit::Racer, [one, other, ..]) = (chat.habit, &attempts[..]) {
        let progress = |it: &Attempt| {
            (it.ending == Ending::Silent, it.events.last().map(|last| (last.id, Reverse(last.at))))
        };
        outrun.push(attempts.remove(usize::from(progress(other) <= progress(one))));
    }
    [attempts, outrun].iter().flat_map(|attempts| silences_along(attempts, chat.habit)).collect()
}

/// A client that can resume soon tries another connection, and its wait goes on there.
fn silences_along(attempts: &[&Attempt], habit: Habit) -> Vec<RangeInclusive<Millis>> {
    let (mut silences, mut waiting_since) = (Vec::new(), None);
    for attempt in attempts.iter().filter(|attempt| attempt.other_body.is_none()) {
        for event in &attempt.events {
            silences.extend(waiting_since.replace(event.at).map(|since| since..=event.at));
        }
        if attempt.ending != Ending::Silent || matches!(habit, Habit::Abandoner | Habit::Eraser) {
            silences.extend(waiting_since.take().map(|since| since..=attempt.ended));
        }
    }
    let last = attempts.last();
    silences.extend(waiting_since.zip(last).map(|(since, last)| since..=last.ended));
    silences
}

/// Only an outage excuses a gap, or a fault of a gateway on which the client was waiting.
fn is_excused(history: &History, chat: &Chat, gap: &RangeInclusive<Millis>) -> bool {
    let waited =
        chat.attempts.iter().filter(|one| one.sent < *gap.end() && *gap.start() < one.ended);
    let gateways = waited.map(|attempt| Harm::Gateway(attempt.gateway));
    history.harmed(&gateways.chain([Harm::Quorum]).collect::<Vec<_>>(), gap.clone())
}

fn no_progress(outage: &Fault, chat: &Chat, verdict: &mut Verdict) {
    let began = outage.from + outage.onset;
    let silent = began + IN_FLIGHT..outage.until;
    if chat.habit == Habit::Slow || silent.is_empty() {
        return;
    }
    let mut firsts = BTreeMap::new();
    for event in chat.events() {
        firsts.entry(event.id).and_modify(|at| *at = event.at.min(*at)).or_insert(event.at);
    }
    let late: Vec<Millis> = firsts.into_values().filter(|at| silent.contains(at)).collect();
    let watching = chat.accepted().any(|one| one.sent < began && one.ended > silent.start);
    verdict.count("streams watched with no quorum", watching.into());
    let (Some(&first), Some(&last)) = (late.iter().min(), late.iter().max()) else { return };
    let seen = format!("chat {}: {} new tokens with no quorum", chat.number, late.len());
    if last - first > GENERATING {
        verdict.broken(Rule::NeedsQuorum, last, seen);
    } else if chat.accepted().any(|one| one.sent < began && one.events.iter().any(|e| e.at == last))
    {
        verdict.broken(Rule::PromptOutage, last, seen);
    }
}

fn no_admission(outage: &Fault, chat: &Chat, verdict: &mut Verdict) {
    if !(outage.from + outage.onset < chat.sent() && chat.sent() < outage.until) {
        return;
    }
    for attempt in chat.own_attempts().filter(|attempt| attempt.sent < outage.until) {
        let answer = attempt.answer.filter(|answer| answer.at < outage.until);
        let (rule, seen) = match answer.map(|answer| answer.status) {
            Some(503) => {
                verdict.count("requests refused with no quorum", 1);
                continue;
            }
            Some(200) => (Rule::NeedsQuorum, "was accepted with no quorum"),
            Some(429) if attempt.sent < outage.from + outage.onset + IN_FLIGHT => continue,
            Some(_) => (Rule::PromptOutage, "was refused, but not with 503"),
            None if attempt.ended.min(outage.until) > attempt.sent + REFUSAL => {
                (Rule::PromptOutage, "was left waiting for its 503")
            }
            None => continue,
        };
        verdict.broken(rule, attempt.sent, format!("chat {} {seen}", chat.number));
    }
}

fn no_erasure(outage: &Fault, chat: &Chat, verdict: &mut Verdict) {
    let silent = outage.from + outage.onset + IN_FLIGHT..outage.until;
    if let Some(at) = chat.erased.filter(|at| silent.contains(at)) {
        let seen = format!("chat {} was erased with no quorum", chat.number);
        verdict.broken(Rule::NeedsQuorum, at, seen);
    }
}

/// Looks at every calm between two faults, and at the one after the last.
fn shares(history: &History, verdict: &mut Verdict) {
    let mut over = 0;
    for (index, fault) in history.faults.iter().enumerate() {
        over = fault.over().max(over);
        let next = history.faults.get(index + 1).map_or(Millis::MAX, |next| next.from);
        shares_during(history, fault.until, over..next, verdict);
    }
}

/// The anchor that runs fewest of the older streams, as their resumes reveal, must get new ones:
/// at least half of an even share, if there were enough resumes to be sure which anchor that is.
///
/// A short calm shows few resumes, so it judges only an anchor that runs none, as one does that has
/// just returned. But one that has restarted with its streams answers them all once the fault is
/// `undone`, and is then silent while it reads. Those answers count too, if there are enough of them.
fn shares_during(history: &History, undone: Millis, calm: Range<Millis>, verdict: &mut Verdict) {
    let (mut new, mut old, mut rereading) = (Vec::new(), Vec::new(), Vec::new());
    for chat in history.chats.iter().filter(|chat| chat.habit != Habit::Abandoner) {
        let running = calm.start..chat.finished().unwrap_or(Millis::MAX).min(calm.end);
        let attempt = chat.accepted().find(|attempt| running.contains(&attempt.sent));
        let owners = if chat.sent() < calm.start { &mut old } else { &mut new };
        owners.extend(attempt.and_then(|attempt| attempt.answer?.anchor));
        if attempt.is_none() && chat.sent() < undone && !running.is_empty() {
            let answers = chat.accepted().filter_map(|attempt| attempt.answer);
            let last = answers.filter(|answer| (undone..calm.start).contains(&answer.at)).last();
            rereading.extend(last.and_then(|answer| answer.anchor));
        }
    }
    let anchors = history.terms.anchors;
    let count = |owners: &[u32], anchor| owners.iter().filter(|&&owner| owner == anchor).count();
    old.extend(rereading.iter().filter(|&&anchor| count(&rereading, anchor) >= SAMPLE));
    let fewest = (0..anchors).map(|anchor| count(&old, anchor)).min().unwrap_or(0);
    let unsure = calm.end < Millis::MAX && (fewest > 0 || old.len() < SAMPLE);
    if new.len() < SAMPLE || unsure {
        return;
    }
    verdict.count("calms in which streams were shared out", 1);
    let due = if old.len() < SAMPLE { 1 } else { new.len().div_ceil(2 * anchors as usize) };
    for anchor in (0..anchors).filter(|&anchor| count(&old, anchor) == fewest) {
        let got = count(&new, anchor);
        if got < due {
            let seen =
                format!("anchor {anchor} ran fewest streams, yet got {got} of {}", new.len());
            verdict.broken(Rule::Shares, calm.start, seen);
        }
    }
}

fn capacity(history: &History, verdict: &mut Verdict) {
    let mut changes = Vec::new();
    for chat in &history.chats {
        if let Some(first) = chat.accepted().next() {
            changes.extend([(first.sent, 1), (chat.finished().unwrap_or(first.ended), -1)]);
        }
    }
    changes.sort_unstable();
    let running = changes.iter().scan(0, |running, (at, change)| {
        *running += change;
        Some((*running, *at))
    });
    let (most, at) = running.max().unwrap_or_default();
    verdict.count("streams running at once", most as usize);
    if most < LEAST_ADMITTED {
        verdict.broken(Rule::Admission, at, format!("at most {most} streams ran at once"));
    }
    let mut attempts = history.chats.iter().flat_map(|chat| &chat.attempts);
    if !attempts.any(|attempt| attempt.status() == Some(429)) {
        verdict.broken(Rule::Admission, at, "nothing was turned away".into());
    }
}

/// The other callers together ask for far less than the anchors can do. Were they treated like
/// the greedy one, two in three of their requests would be turned away. Probes are left out, since
/// they are small enough to fit where no real request would.
fn fairness(history: &History, verdict: &mut Verdict) {
    let mut callers = BTreeMap::<usize, Vec<bool>>::new();
    for chat in history.chats.iter().filter(|chat| chat.number < FIRST_PROBE) {
        if let Some(status @ (200 | 429)) = chat.attempts.iter().find_map(Attempt::status) {
            callers.entry(chat.caller).or_default().push(status == 200);
        }
    }
    let mut callers: Vec<Vec<bool>> = callers.into_values().collect();
    callers.sort_by_key(|requests| Reverse(requests.len()));
    let modest: Vec<bool> = callers.into_iter().skip(1).flatten().collect();
    let admitted = modest.iter().filter(|&&admitted| admitted).count();
    verdict.count("modest callers' requests admitted", admitted);
    verdict.count("modest callers' requests turned away", modest.len() - admitted);
    if modest.len() >= SAMPLE && admitted * 2 < modest.len() {
        let seen = format!("only {admitted} of the other callers' {} got in", modest.len());
        verdict.broken(Rule::Admission, 0, seen);
    }
}
