//! Tests of the checker. Each has a hand-made history with one thing wrong, and a similar one with
//! nothing wrong.

mod availability;
mod cells;
mod gaps;
mod nodes;
mod real_model;
mod shares;
mod tokens;

use serde_json::json;

use super::*;
use crate::history::{
    Attempt, Behaviour, Chat, Ending, Event, FIRST_PROBE, Head, Load, Observation, Setup,
};

const WORDS: [&str; 4] = ["a", "", "é", "z"];
const SETUP: Setup = Setup {
    seed: 0,
    load: Load::Quiet,
    anchors: 3,
    cells: 0,
    retention: 30_000,
    prefill_tokens_per_s: None,
    tpot_ms: None,
};

/// Gets these events of the one true reply, 10 ms apart.
fn read(sent: Millis, ids: RangeInclusive<u64>, ending: Ending) -> Attempt {
    let event = |(id, step): (u64, Millis)| Event {
        at: sent + 10 * step,
        id,
        token: id as u32,
        text: WORDS[id as usize - 1].into(),
        extras: Default::default(),
        finish: (id == 4).then(|| "length".into()),
    };
    let after = Some(ids.start() - 1).filter(|&after| after > 0);
    let events = ids.zip(1..).map(event).collect();
    Attempt { events, ending, ended: sent + 50, ..answered(sent, after, 200) }
}

fn whole(sent: Millis) -> Attempt {
    read(sent, 1..=4, Ending::Done)
}

/// Its events come at these times.
fn paced(times: [Millis; 4]) -> Attempt {
    let mut attempt = Attempt { ended: times[3], ..whole(0) };
    attempt.events.iter_mut().zip(times).for_each(|(event, at)| event.at = at);
    attempt
}

fn answered(sent: Millis, after: Option<u64>, status: u16) -> Attempt {
    let head = Some(Head {
        at: sent + 1,
        status,
        retry_after: Some(1),
        anchor: Some(0),
        ..Head::default()
    });
    let ending = Ending::Refused(String::new());
    Attempt { sent, after, head, ending, ended: sent + 1, ..Attempt::default() }
}

fn chat(behaviour: Behaviour, attempts: impl Into<Vec<Attempt>>) -> Chat {
    let body = json!({"seed": 1, "max_tokens": 4});
    Chat { behaviour, body, attempts: attempts.into(), ..Chat::default() }
}

fn fault(harm: Harm, from: Millis, until: Millis) -> Fault {
    Fault {
        what: "a fault".into(),
        is_noticed: false,
        harm,
        from,
        onset: 0,
        until,
        recovered: Some(until),
        anchors: None,
    }
}

fn history(chats: impl Into<Vec<Chat>>, faults: &[Fault]) -> History {
    History { setup: SETUP, chats: chats.into(), faults: faults.into(), observations: Vec::new() }
}

fn broken_in(history: &History) -> Vec<Rule> {
    let truth = Reply {
        token_ids: vec![1, 2, 3, 4],
        text: WORDS.concat(),
        finish_reason: "length".into(),
        extras: Default::default(),
    };
    let report =
        check(history, &history.chats.iter().map(|it| (it.number, truth.clone())).collect());
    let mut rules: Vec<Rule> = report.violations.iter().map(|violation| violation.rule).collect();
    rules.dedup();
    rules
}

fn broken(behaviour: Behaviour, attempts: impl Into<Vec<Attempt>>, faults: &[Fault]) -> Vec<Rule> {
    broken_in(&history([chat(behaviour, attempts)], faults))
}

fn half() -> Attempt {
    read(0, 1..=2, Ending::HungUp)
}
