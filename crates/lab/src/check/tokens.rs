//! The rules about the tokens that a client was given, which are promises 1 and 3.

use std::collections::BTreeMap;

use super::{Report, Rule};
use crate::history::{Attempt, Chat, Ending, Event, Millis, Reply};

/// The first event that any attempt got at each position.
type Merged<'a> = BTreeMap<u64, &'a Event>;

/// When something wrong was seen, and what.
type Flaw = Option<(Millis, String)>;

pub(super) fn check(chat: &Chat, expected: Option<&Reply>, report: &mut Report) {
    let mut merged = Merged::new();
    for event in chat.events() {
        merged.entry(event.id).or_insert(event);
    }
    let mut flaws = vec![(Rule::OneStream, disagreement(chat, &merged))];
    flaws.push((Rule::Exact, expected.and_then(|expected| mismatch(&merged, expected))));
    if chat.accepted().next().is_some() && expected.is_none() {
        flaws.push((Rule::Exact, Some((chat.sent(), "its seed is unknown".into()))));
    }
    for attempt in chat.own_attempts() {
        flaws.push((Rule::InOrder, disorder(attempt)));
        flaws.push((Rule::HonestEnd, false_end(attempt, &merged)));
        if let (Some(whole), Some(expected)) = (&attempt.whole, expected) {
            let flaw =
                (whole != expected).then(|| (attempt.ended, "the whole reply differs".into()));
            flaws.push((Rule::Exact, flaw));
            report.count("replies that were not streamed", 1);
        }
    }
    for (rule, (at, seen)) in flaws.into_iter().filter_map(|(rule, flaw)| Some((rule, flaw?))) {
        report.broken(rule, at, format!("chat {}: {seen}", chat.number));
    }
    tally(chat, expected, &merged, report);
}

/// Finds an event that differed between two attempts. Even the way that the text is divided among
/// events must be the same, since a client may resume after any event.
fn disagreement(chat: &Chat, merged: &Merged) -> Flaw {
    let mut streams = chat.own_attempts().filter(|attempt| attempt.stream.is_some());
    let first = streams.next().map(|attempt| &attempt.stream);
    if let Some(other) = streams.find(|attempt| Some(&attempt.stream) != first) {
        return Some((other.sent, format!("was {first:?}, and then {:?}", other.stream)));
    }
    chat.events().find_map(|event| {
        let first = merged[&event.id];
        let same = (first.token, &first.text, &first.finish)
            == (event.token, &event.text, &event.finish)
            && first.extras == event.extras;
        (!same).then(|| (event.at, format!("got {first:?}, and then {event:?}")))
    })
}

fn mismatch(merged: &Merged, expected: &Reply) -> Flaw {
    let mut unread = expected.text.as_str();
    let (mut thoughts, mut calls) =
        (expected.extras.reasoning_content.as_str(), &expected.extras.tool_calls[..]);
    for (event, count) in merged.values().zip(1..) {
        let last = event.id == expected.token_ids.len() as u64;
        // Text is compared only up to the first event that no attempt received. A client that
        // skipped ahead has such a hole, and beyond it only the tokens can be compared.
        let text_fits = event.id != count
            || unread.strip_prefix(&event.text).is_some_and(|rest| {
                unread = rest;
                !last || rest.is_empty()
            });
        let rest = thoughts
            .strip_prefix(&event.extras.reasoning_content)
            .zip(calls.strip_prefix(&event.extras.tool_calls[..]));
        let extras_fit = event.id != count
            || rest.is_some_and(|rest| {
                (thoughts, calls) = rest;
                !last || thoughts.is_empty() && calls.is_empty()
            });
        let logprob = &expected.extras.logprobs["content"][event.id.wrapping_sub(1) as usize];
        let wrong =
            if expected.token_ids.get(event.id.wrapping_sub(1) as usize) != Some(&event.token) {
                "token"
            } else if event.finish.as_ref() != last.then_some(&expected.finish_reason) {
                "finish reason"
            } else if !text_fits {
                "text"
            } else if !extras_fit {
                "reasoning or tool call"
            } else if event.extras.logprobs["content"][0] != *logprob {
                "log probability"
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

fn false_end(attempt: &Attempt, merged: &Merged) -> Flaw {
    let ends_at = |id| merged.get(&id).is_some_and(|event| event.finish.is_some());
    if let Some(event) = attempt.events.iter().find(|event| ends_at(event.id.wrapping_sub(1))) {
        return Some((event.at, format!("event {} followed the finish reason", event.id)));
    }
    if attempt.ending == Ending::Truncated {
        return Some((attempt.ended, "a clean end with no [DONE]".into()));
    }
    let done = attempt.ending == Ending::Done && attempt.whole.is_none();
    (done && !ends_at(attempt.reached()))
        .then(|| (attempt.ended, format!("[DONE] after {} of its tokens", attempt.reached())))
}

fn tally(chat: &Chat, expected: Option<&Reply>, merged: &Merged, report: &mut Report) {
    let resumed_after = || chat.accepted().filter_map(|attempt| merged.get(&attempt.after?));
    let inside_text = resumed_after().filter(|event| event.text.is_empty()).count();
    let stopped = merged.values().any(|event| event.finish.as_deref() == Some("stop"));
    let foreign = merged.values().any(|event| !event.text.is_ascii());
    let read_twice = chat.events().count() > merged.len();
    report.count("tokens compared with the oracle's", expected.map_or(0, |_| merged.len()));
    report.count("resumes", resumed_after().count());
    report.count("resumes inside a character or a possible stop string", inside_text);
    let with = |has: fn(&Event) -> bool| usize::from(merged.values().any(|event| has(event)));
    report.count("replies with tool calls", with(|event| !event.extras.tool_calls.is_empty()));
    report.count("replies with log probabilities", with(|event| !event.extras.logprobs.is_null()));
    report.count("replies that stopped early", stopped.into());
    report.count("replies with multi-byte characters", foreign.into());
    report.count("seedless replies read twice", (read_twice && chat.body["seed"].is_null()).into());
}
