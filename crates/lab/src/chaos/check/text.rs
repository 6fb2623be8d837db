//! What a client was given: promises 1 and 3.

use std::collections::BTreeMap;

use super::{Rule, Verdict};
use crate::chaos::history::{Attempt, Chat, Ending, Event, Millis};
use crate::oracle::Reply;

/// The first event that any attempt got at each position.
type Pieced<'a> = BTreeMap<u64, &'a Event>;

/// When something wrong was seen, and what.
type Flaw = Option<(Millis, String)>;

pub(super) fn check(chat: &Chat, truth: Option<&Reply>, verdict: &mut Verdict) {
    let mut pieced = Pieced::new();
    for event in chat.events() {
        pieced.entry(event.id).or_insert(event);
    }
    let mut flaws = vec![(Rule::OneStream, disagreement(chat, &pieced))];
    flaws.push((Rule::Exact, truth.and_then(|truth| inexactness(&pieced, truth))));
    for attempt in chat.own_attempts() {
        flaws.push((Rule::InOrder, disorder(attempt)));
        flaws.push((Rule::HonestEnd, false_end(attempt, &pieced)));
        if let (Some(whole), Some(truth)) = (&attempt.whole, truth) {
            let flaw = (whole != truth).then(|| (attempt.ended, "the whole reply differs".into()));
            flaws.push((Rule::Exact, flaw));
            verdict.count("replies that were not streamed", 1);
        }
    }
    for (rule, (at, seen)) in flaws.into_iter().filter_map(|(rule, flaw)| Some((rule, flaw?))) {
        verdict.broken(rule, at, format!("chat {}: {seen}", chat.number));
    }
    tally(chat, truth, &pieced, verdict);
}

/// A resume may begin anywhere, so the text of each event must be the same for every attempt.
fn disagreement(chat: &Chat, pieced: &Pieced) -> Flaw {
    chat.events().find_map(|event| {
        let first = pieced[&event.id];
        let same =
            (first.token, &first.text, &first.finish) == (event.token, &event.text, &event.finish);
        (!same).then(|| (event.at, format!("got {first:?}, and then {event:?}")))
    })
}

fn inexactness(pieced: &Pieced, truth: &Reply) -> Flaw {
    let mut unread = truth.text.as_str();
    for (event, count) in pieced.values().zip(1..) {
        let last = event.id == truth.token_ids.len() as u64;
        // Past a hole, which an overreaching client may have asked for, only tokens compare.
        let text_fits = event.id != count
            || unread.strip_prefix(&event.text).is_some_and(|rest| {
                unread = rest;
                !last || rest.is_empty()
            });
        let wrong = if truth.token_ids.get(event.id.wrapping_sub(1) as usize) != Some(&event.token)
        {
            "token"
        } else if event.finish.as_ref() != last.then_some(&truth.finish_reason) {
            "finish reason"
        } else if !text_fits {
            "text"
        } else {
            continue;
        };
        return Some((event.at, format!("the {wrong} of {event:?} is not the oracle's")));
    }
    None
}

fn disorder(attempt: &Attempt) -> Flaw {
    if let Ending::Malformed(what) = &attempt.ending {
        return Some((attempt.ended, format!("malformed: {what}")));
    }
    let mut expected = attempt.events.iter().zip(attempt.after.unwrap_or(0) + 1..);
    let (event, due) = expected.find(|(event, due)| event.id != *due)?;
    Some((event.at, format!("got event {} where {due} was due", event.id)))
}

fn false_end(attempt: &Attempt, pieced: &Pieced) -> Flaw {
    let ends_at = |id| pieced.get(&id).is_some_and(|event| event.finish.is_some());
    if let Some(event) = attempt.events.iter().find(|event| ends_at(event.id.wrapping_sub(1))) {
        return Some((event.at, format!("event {} followed the finish reason", event.id)));
    }
    let done = attempt.ending == Ending::Done && attempt.whole.is_none();
    (done && !ends_at(attempt.reached()))
        .then(|| (attempt.ended, format!("[DONE] after {} of its tokens", attempt.reached())))
}

fn tally(chat: &Chat, truth: Option<&Reply>, pieced: &Pieced, verdict: &mut Verdict) {
    let resumed_after = || chat.accepted().filter_map(|attempt| pieced.get(&attempt.after?));
    let inside_text = resumed_after().filter(|event| event.text.is_empty()).count();
    let stopped = pieced.values().any(|event| event.finish.as_deref() == Some("stop"));
    let foreign = pieced.values().any(|event| !event.text.is_ascii());
    let read_twice = chat.events().count() > pieced.len();
    verdict.count("tokens compared with the oracle's", truth.map_or(0, |_| pieced.len()));
    verdict.count("resumes", resumed_after().count());
    verdict.count("resumes inside a character or a possible stop string", inside_text);
    verdict.count("replies that stopped early", stopped.into());
    verdict.count("replies with multi-byte characters", foreign.into());
    verdict.count("seedless replies read twice", (read_twice && !chat.is_seeded()).into());
}
