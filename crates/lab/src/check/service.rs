//! The rules about the service as a whole: gaps in streams, outages, balance and admission.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use super::responses::GENERATING;
use super::{AFTERMATH, LONGEST_PAUSE, Report, Rule, real_model};
use crate::history::{
    Attempt, Behaviour, Chat, Ending, FIRST_PROBE, Fault, Harm, History, Load, Millis,
};

/// Tokens committed before the quorum was lost may still be on their way for this long.
const IN_FLIGHT: Millis = 1_500;

/// How long a request may wait for its 503.
const REFUSAL: Millis = 5_000;

/// The longest gap that one crash may cause.
const FAILOVER: Millis = 1_000;
/// The longest gap that short stalls may cause.
const STALLED: Millis = 2_500;
/// The longest gap that the loss of a site may cause.
const SITE_FAILOVER: Millis = 8_000;
/// The others wait for a silent anchor until its lease runs out, which takes at most this long.
const LONGEST_LEASE: Millis = 2_000;
/// After a fault, most streams have a copy of their KV cache on a standby again within this time.
const MIRRORING: Millis = 2_000;
/// After a fault, the streams are spread evenly over the anchors again within this time.
const SETTLING: Millis = 10_000;

/// A first token takes at least this many round trips when nothing fails, and they are no pause.
const ROUND_TRIPS_TO_BEGIN: Millis = 5;

/// A client gives up after this long without a token.
const PATIENCE: Millis = 90_000;

/// Under overload, at least this many streams must have run at once.
const LEAST_ADMITTED: i64 = 600;

/// With fewer requests than this, no conclusion is drawn about how they were shared.
pub(crate) const SAMPLE: usize = 20;

pub(super) fn check_chat(history: &History, chat: &Chat, report: &mut Report) {
    if chat.behaviour != Behaviour::Slow {
        gaps(history, chat, report);
    }
    for outage in history.faults.iter().filter(|fault| fault.harm == Harm::Quorum) {
        no_progress(outage, chat, report);
        no_admission(outage, chat, report);
        no_erasure(outage, chat, report);
    }
}

pub(super) fn check_run(history: &History, report: &mut Report) {
    shares(history, report);
    if history.setup.load == Load::Overload {
        capacity(history, report);
        fairness(history, report);
    }
}

fn gaps(history: &History, chat: &Chat, report: &mut Report) {
    let mut long = Vec::new();
    for gap in first_wait(history, chat).into_iter().chain(silences(chat)) {
        let length = gap.end().saturating_sub(*gap.start());
        for (_, longest) in report.faults.iter_mut().filter(|(f, _)| f.touches(&gap)) {
            *longest = length.max(*longest);
        }
        let limit =
            gap_limit(history, chat, &gap).max(real_model::gap_limit(history, &gap).unwrap_or(0));
        if length > report.longest_gap && !has_other_excuse(history, chat, &gap, limit) {
            report.longest_gap = length;
        }
        if length > limit && !is_excused(history, chat, &gap, limit) {
            let seen = format!("chat {}: a gap of {length} ms", chat.number);
            report.broken(Rule::ShortGaps, *gap.end(), seen);
        } else if length > limit && !has_other_excuse(history, chat, &gap, limit) {
            long.push(gap);
        }
    }
    long.sort_unstable_by_key(|gap| *gap.start());
    for fault in history.faults.iter().filter(|fault| fault.harm == Harm::Partial) {
        let paused = time_covered(long.iter().filter(|gap| fault.touches(gap)));
        if paused > LONGEST_PAUSE {
            let seen = format!("chat {}: gaps of {paused} ms in all", chat.number);
            report.broken(Rule::ShortGaps, fault.until, seen);
        }
    }
}

/// The time within any of these spans, which are in the order of their starts. A racing client's may
/// overlap.
fn time_covered<'a>(spans: impl Iterator<Item = &'a RangeInclusive<Millis>>) -> Millis {
    let add = |(sum, reached): (Millis, Millis), span: &RangeInclusive<Millis>| {
        (sum + span.end().saturating_sub(reached.max(*span.start())), reached.max(*span.end()))
    };
    spans.fold((0, 0), add).0
}

/// The longest that this gap may be, given the load and the faults just before it.
///
/// At the peak, the limit of one second holds only if the other anchors learn of the loss at once
/// and already have copies of the streams' KV caches. A silent anchor, or a fault within the last
/// 10 s, adds a lease. An outage, or two faults within 2 s, allows the longest pause. Overload allows
/// that too, and near a fault any gap that a client will wait out. Stalls and the loss of a site have
/// limits of their own. A fault of the directory or of another cell raises no limit.
fn gap_limit(history: &History, chat: &Chat, gap: &RangeInclusive<Millis>) -> Millis {
    let mut present = history.faults.iter().filter(|it| it.touches(gap)).peekable();
    let only_stalls = present.peek().is_some() && present.all(|it| it.harm == Harm::Stalls);
    let lost_a_site = history.harmed(&[Harm::Site], gap.clone());
    match history.setup.load {
        Load::Tiny | Load::Quiet if lost_a_site => return FAILOVER + LONGEST_LEASE,
        Load::Peak if lost_a_site => return SITE_FAILOVER,
        Load::Tiny | Load::Quiet | Load::Peak if only_stalls => return STALLED,
        Load::Tiny | Load::Quiet => return FAILOVER,
        _ if gap.end().saturating_sub(*gap.start()) <= FAILOVER => return FAILOVER,
        Load::Peak | Load::Overload => {}
    }
    let span = gap.start().saturating_sub(SETTLING - AFTERMATH)..=*gap.end();
    let concerns_it = |fault: &&Fault| match fault.harm {
        Harm::Cell(cell) => chat.cell().is_some_and(|own| history.numbers_of(own).contains(&cell)),
        Harm::Directory | Harm::Layout => false,
        _ => true,
    };
    let recent =
        Vec::from_iter(history.faults.iter().filter(|it| it.touches(&span)).filter(concerns_it));
    let is_outage = |it: &&Fault| {
        matches!(it.harm, Harm::Quorum | Harm::Restart | Harm::Unbounded | Harm::Cell(_))
    };
    let are_close = |[one, next]: &[&Fault; 2]| next.from < one.over() - AFTERMATH + MIRRORING;
    match recent[..] {
        [] if history.setup.load == Load::Overload => LONGEST_PAUSE,
        _ if history.setup.load == Load::Overload => PATIENCE,
        _ if recent.iter().any(is_outage) || recent.array_windows().any(are_close) => LONGEST_PAUSE,
        [] | [Fault { is_noticed: true, .. }] => FAILOVER,
        _ => FAILOVER + LONGEST_LEASE,
    }
}

/// A stock client's wait for its first token, or for its refusal. Under more than a light load
/// its prefill may wait its turn, so only the wait for the response's head counts.
fn first_wait(history: &History, chat: &Chat) -> Option<RangeInclusive<Millis>> {
    let streams = chat.behaviour == Behaviour::Stock && chat.body["stream"] == true;
    let attempt = chat.attempts.first().filter(|_| streams)?;
    let (prefill, end) = match history.setup.load {
        Load::Tiny | Load::Quiet => {
            let first = attempt.events.first().map(|event| event.at);
            (first.map_or(0, |_| real_model::prefill_time(history, chat)), first)
        }
        Load::Peak | Load::Overload => (0, attempt.head.map(|head| head.at)),
    };
    let end = end.unwrap_or(attempt.ended);
    let travel = |fault: &Fault| match fault.harm {
        Harm::RoundTrip(time) if (fault.from..fault.until).contains(&attempt.sent) => {
            ROUND_TRIPS_TO_BEGIN * time
        }
        _ => 0,
    };
    let travel: Millis = history.faults.iter().map(travel).sum();
    Some((attempt.sent + prefill + travel).min(end)..=end)
}

/// Each span in which a client waited for its next event, or for the end of its reply.
///
/// A racing client opens two connections at once. Its later resumes continue the wait of only one
/// of them: the one that timed out, or else the one that got further. The other connection's spans
/// are measured separately.
fn silences(chat: &Chat) -> Vec<RangeInclusive<Millis>> {
    let mut attempts: Vec<&Attempt> = chat.attempts.iter().collect();
    let mut outrun = Vec::new();
    if let (Behaviour::Racing, [one, other, ..]) = (chat.behaviour, &attempts[..]) {
        let progress = |it: &Attempt| {
            (
                it.ending == Ending::TimedOut,
                it.events.last().map(|last| (last.id, Reverse(last.at))),
            )
        };
        outrun.push(attempts.remove(usize::from(progress(other) <= progress(one))));
    }
    [attempts, outrun]
        .iter()
        .flat_map(|attempts| silences_along(attempts, chat.behaviour))
        .collect()
}

/// The waits along a series of attempts. When an attempt times out and the client resumes, the wait
/// does not end: it runs on until an event arrives on the next connection.
fn silences_along(attempts: &[&Attempt], behaviour: Behaviour) -> Vec<RangeInclusive<Millis>> {
    let (mut silences, mut waiting_since) = (Vec::new(), None);
    for attempt in attempts.iter().filter(|attempt| attempt.other_body.is_none()) {
        for event in &attempt.events {
            silences.extend(waiting_since.replace(event.at).map(|since| since..=event.at));
        }
        if attempt.ending != Ending::TimedOut
            || matches!(behaviour, Behaviour::Abandoning | Behaviour::Erasing)
        {
            silences.extend(waiting_since.take().map(|since| since..=attempt.ended));
        }
    }
    let last = attempts.last();
    silences.extend(waiting_since.zip(last).map(|(since, last)| since..=last.ended));
    silences
}

/// Whether a gap that is over its `limit` is allowed after all.
///
/// Any gap is excused by an outage, or by a fault of the gateway on which the client was waiting,
/// if that began before the gap passed its limit. A partial failure raises the limit to 5 s, for
/// all of a reply's long gaps together. A restart beside a dead anchor allows a gap that ends
/// within 5 s of the restart.
fn is_excused(history: &History, chat: &Chat, gap: &RangeInclusive<Millis>, limit: Millis) -> bool {
    let is_partial = history.harmed(&[Harm::Partial], *gap.start()..=gap.start() + limit);
    let limit = if is_partial { limit.max(LONGEST_PAUSE) } else { limit };
    *gap.end() <= gap.start() + limit || has_other_excuse(history, chat, gap, limit)
}

/// Whether an outage, a gateway's fault or a restart began before the gap had passed its `limit`.
fn has_other_excuse(
    history: &History,
    chat: &Chat,
    gap: &RangeInclusive<Millis>,
    limit: Millis,
) -> bool {
    let (start, end) = (*gap.start(), *gap.end());
    let allowed = start..=start + limit;
    let waited = chat.attempts.iter().filter(|it| it.sent < start + limit && start < it.ended);
    let harms: Vec<Harm> =
        waited.flat_map(|attempt| history.outages_of(chat, attempt, start)).collect();
    let ends_in_time =
        |it: &Fault| it.harm == Harm::Restart && it.touches(&allowed) && end <= it.over();
    history.faults.iter().any(ends_in_time) || history.harmed(&harms, allowed)
}

fn no_progress(outage: &Fault, chat: &Chat, report: &mut Report) {
    let began = outage.from + outage.onset;
    let silent = began + IN_FLIGHT..outage.until;
    if chat.behaviour == Behaviour::Slow || silent.is_empty() {
        return;
    }
    let mut firsts = BTreeMap::new();
    for event in chat.events() {
        firsts.entry(event.id).and_modify(|at| *at = event.at.min(*at)).or_insert(event.at);
    }
    let late: Vec<Millis> = firsts.into_values().filter(|at| silent.contains(at)).collect();
    let watching = chat.accepted().any(|one| one.sent < began && one.ended > silent.start);
    report.count("streams watched with no quorum", watching.into());
    let (Some(&first), Some(&last)) = (late.iter().min(), late.iter().max()) else { return };
    let seen = format!("chat {}: {} new tokens with no quorum", chat.number, late.len());
    if last - first > GENERATING {
        report.broken(Rule::NeedsQuorum, last, seen);
    } else if chat.accepted().any(|one| one.sent < began && one.events.iter().any(|e| e.at == last))
    {
        report.broken(Rule::PromptOutage, last, seen);
    }
}

fn no_admission(outage: &Fault, chat: &Chat, report: &mut Report) {
    if !(outage.from + outage.onset < chat.sent() && chat.sent() < outage.until) {
        return;
    }
    for attempt in chat.own_attempts().filter(|attempt| attempt.sent < outage.until) {
        let head = attempt.head.filter(|head| head.at < outage.until);
        let (rule, seen) = match head.map(|head| head.status) {
            Some(503) => {
                report.count("requests refused with no quorum", 1);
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
        report.broken(rule, attempt.sent, format!("chat {} {seen}", chat.number));
    }
}

fn no_erasure(outage: &Fault, chat: &Chat, report: &mut Report) {
    let silent = outage.from + outage.onset + IN_FLIGHT..outage.until;
    if let Some(at) = chat.erased().filter(|at| silent.contains(at)) {
        let seen = format!("chat {} was erased with no quorum", chat.number);
        report.broken(Rule::NeedsQuorum, at, seen);
    }
}

/// Checks how new streams were placed in each calm: the time between two faults, or after the last.
fn shares(history: &History, report: &mut Report) {
    let mut over = 0;
    for (index, fault) in history.faults.iter().enumerate() {
        over = fault.over().max(over);
        let next = history.faults.get(index + 1).map_or(Millis::MAX, |next| next.from);
        shares_during(history, fault, over..next, report);
    }
}

/// Checks that the least busy anchor gets new streams during one calm.
///
/// A client cannot see an anchor's load, but each response names the anchor that runs its stream.
/// So the resumes of streams that began before the calm show how many of those each anchor has. The
/// anchor with fewest must get at least half of an even share of the new streams. If there are too
/// few resumes to be sure which anchor has fewest, each candidate must get just one. Earlier responses
/// are then counted too. They can add a candidate, and they clear an anchor that has over half of all
/// the streams that are accounted for.
///
/// A calm between two faults is short and has few resumes. It is checked only if some anchor seems
/// to have no older stream at all, as one that has just returned does.
///
/// An anchor that restarted and kept its streams could be mistaken for such an anchor. It answers
/// all their resumes as soon as the fault is undone, before the calm begins, and then sends nothing
/// while it prefills them. So those early answers count as its streams too, if it gave at least
/// [`SAMPLE`] of them.
fn shares_during(history: &History, fault: &Fault, calm: Range<Millis>, report: &mut Report) {
    let undone = fault.until;
    let (mut new, mut old, mut prefilling) = (Vec::new(), Vec::new(), Vec::new());
    for chat in history.chats.iter().filter(|chat| chat.behaviour != Behaviour::Abandoning) {
        let running = calm.start..chat.finished().unwrap_or(Millis::MAX).min(calm.end);
        let attempt = chat.accepted().find(|attempt| running.contains(&attempt.sent));
        let owners = if chat.sent() < calm.start { &mut old } else { &mut new };
        owners.extend(attempt.and_then(|attempt| attempt.head?.anchor));
        if attempt.is_none() && chat.sent() < undone && !running.is_empty() {
            let answers = chat.accepted().filter_map(|attempt| attempt.head);
            let last = answers.filter(|answer| (undone..calm.start).contains(&answer.at)).last();
            prefilling.extend(last.and_then(|answer| answer.anchor));
        }
    }
    let anchors = fault.anchors.clone().unwrap_or((0..history.setup.anchors).collect());
    if history.setup.cells > 0 {
        // The rule is about the anchors of one cell, which are those that the fault lists.
        [&mut new, &mut old, &mut prefilling]
            .into_iter()
            .for_each(|it| it.retain(|id| anchors.contains(id)));
    }
    let count = |owners: &[u32], anchor| owners.iter().filter(|&&owner| owner == anchor).count();
    old.extend(prefilling.iter().filter(|&&anchor| count(&prefilling, anchor) >= SAMPLE));
    let fewest = anchors.iter().map(|&anchor| count(&old, anchor)).min().unwrap_or(0);
    let unsure = calm.end < Millis::MAX && (fewest > 0 || old.len() < SAMPLE);
    if new.len() < SAMPLE || unsure || anchors.is_empty() {
        return;
    }
    report.count("calms in which streams were shared out", 1);
    let due = if old.len() < SAMPLE { 1 } else { new.len().div_ceil(2 * anchors.len()) };
    let mut known = old.clone();
    if old.len() < SAMPLE {
        known.extend(last_named_owners(history, undone, calm.start));
    }
    let fewest_known = anchors.iter().map(|&anchor| count(&known, anchor)).min().unwrap_or(0);
    let runs_most =
        |anchor| known.len() >= anchors.len() && 2 * count(&known, anchor) > known.len();
    let is_candidate = |&&anchor: &&u32| {
        count(&known, anchor) == fewest_known || count(&old, anchor) == fewest && !runs_most(anchor)
    };
    for &anchor in anchors.iter().filter(is_candidate) {
        let got = count(&new, anchor);
        if got < due {
            let seen =
                format!("anchor {anchor} ran fewest streams, yet got {got} of {}", new.len());
            report.broken(Rule::Shares, calm.start, seen);
        }
    }
}

/// For each stream that was running when a calm began and was not resumed before its end, the anchor
/// that its last response named. Responses from before the fault was `undone` are too old to count.
fn last_named_owners(history: &History, undone: Millis, calm: Millis) -> impl Iterator<Item = u32> {
    history.chats.iter().filter_map(move |chat| {
        let finished = chat.finished().filter(|&finished| finished > calm)?;
        let last = chat.accepted().filter(|attempt| attempt.sent < finished).last()?;
        last.head.filter(|head| (undone..calm).contains(&head.at))?.anchor
    })
}

fn capacity(history: &History, report: &mut Report) {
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
    report.count("streams running at once", most as usize);
    if most < LEAST_ADMITTED {
        report.broken(Rule::Admission, at, format!("at most {most} streams ran at once"));
    }
    let mut attempts = history.chats.iter().flat_map(|chat| &chat.attempts);
    if !attempts.any(|attempt| attempt.status() == Some(429)) {
        report.broken(Rule::Admission, at, "nothing was turned away".into());
    }
}

/// Checks that one greedy caller does not crowd out the others, who together ask for far less than
/// the anchors can do. If all were treated alike, two in three of their requests would be refused,
/// so at least half must be admitted. Probes are left out, since they are small enough to fit where
/// no real request would.
fn fairness(history: &History, report: &mut Report) {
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
    report.count("modest callers' requests admitted", admitted);
    report.count("modest callers' requests turned away", modest.len() - admitted);
    if modest.len() >= SAMPLE && admitted * 2 < modest.len() {
        let seen = format!("only {admitted} of the other callers' {} got in", modest.len());
        report.broken(Rule::Admission, 0, seen);
    }
}
