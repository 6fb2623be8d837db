//! Tests of the checker. Each has a hand-made history with one thing wrong, and a similar one with
//! nothing wrong.

mod cells;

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

fn altered(change: impl FnOnce(&mut Vec<Event>)) -> Vec<Rule> {
    let mut attempt = whole(0);
    change(&mut attempt.events);
    broken(Behaviour::Stock, [attempt], &[])
}

fn half() -> Attempt {
    read(0, 1..=2, Ending::HungUp)
}

#[test]
fn a_wrong_token_text_or_finish_reason_is_inexact() {
    assert_eq!(altered(|_| ()), []);
    assert_eq!(altered(|events| events[1].token = 9), [Rule::Exact]);
    assert_eq!(altered(|events| events[2].text = "\u{fffd}".into()), [Rule::Exact]);
    assert_eq!(altered(|events| events[3].text.clear()), [Rule::Exact]);
    assert_eq!(altered(|events| events[3].finish = Some("stop".into())), [Rule::Exact]);
    assert_eq!(altered(|events| events[1].extras.reasoning_content.push('?')), [Rule::Exact]);
    assert_eq!(altered(|events| events[1].extras.tool_calls.push(json!({}))), [Rule::Exact]);
    assert_eq!(
        altered(|events| events[1].extras.logprobs = json!({"content": [1]})),
        [Rule::Exact]
    );
}

#[test]
fn a_reply_that_is_not_streamed_is_compared_too() {
    let reply = Reply {
        token_ids: vec![1, 2],
        text: "a".into(),
        finish_reason: "length".into(),
        extras: Default::default(),
    };
    let attempt = Attempt { whole: Some(reply), events: Vec::new(), ..whole(0) };
    assert_eq!(broken(Behaviour::Stock, [attempt], &[]), [Rule::Exact]);
}

#[test]
fn a_missing_or_repeated_event_is_out_of_order() {
    assert_eq!(altered(|events| drop(events.remove(1))), [Rule::InOrder]);
    assert_eq!(altered(|events| events.insert(1, events[0].clone())), [Rule::InOrder]);
}

#[test]
fn a_resume_that_is_one_token_off_is_out_of_order() {
    let resume = |first| Attempt { after: Some(2), ..read(100, first..=4, Ending::Done) };
    assert_eq!(broken(Behaviour::Reconnecting, [half(), resume(3)], &[]), []);
    assert_eq!(broken(Behaviour::Reconnecting, [half(), resume(2)], &[]), [Rule::InOrder]);
    assert_eq!(broken(Behaviour::Reconnecting, [half(), resume(4)], &[]), [Rule::InOrder]);
}

#[test]
fn done_before_the_last_token_is_a_false_end() {
    assert_eq!(altered(|events| events.truncate(3)), [Rule::HonestEnd]);
    assert_eq!(
        broken(Behaviour::Stock, [read(0, 1..=2, Ending::Truncated)], &[]),
        [Rule::HonestEnd]
    );
}

#[test]
fn seedless_racers_must_get_the_same_text() {
    let mut racer = Chat { body: json!({}), ..chat(Behaviour::Racing, [whole(0), whole(0)]) };
    assert_eq!(broken_in(&history([racer.clone()], &[])), []);
    racer.attempts[1].events[0].token = 9;
    assert_eq!(broken_in(&history([racer], &[])), [Rule::OneStream]);
    let named = |name: &str| Attempt { stream: Some(name.into()), ..whole(0) };
    assert_eq!(broken(Behaviour::Racing, [named("a"), named("b")], &[]), [Rule::OneStream]);
}

#[test]
fn a_delivered_token_that_cannot_be_resumed_was_not_durable() {
    let resumed = |after, status| {
        let attempts = [half(), answered(100, Some(after), status), read(200, 3..=4, Ending::Done)];
        broken(Behaviour::SkippingAhead, attempts, &[])
    };
    assert_eq!(resumed(3, 400), []);
    for status in [400, 410, 429] {
        assert_eq!(resumed(2, status), [Rule::Durable]);
    }
    assert_eq!(resumed(5, 200), [Rule::NoOverreach]);
}

#[test]
fn a_key_must_be_refused_with_another_body() {
    let reused = |status| Attempt { other_body: Some(json!({})), ..answered(100, None, status) };
    assert_eq!(broken(Behaviour::ReusingKey, [whole(0), reused(422)], &[]), []);
    assert_eq!(broken(Behaviour::ReusingKey, [whole(0), reused(200)], &[]), [Rule::KeyBindsBody]);
}

#[test]
fn only_the_loss_of_its_own_gateway_may_break_a_stream() {
    let cut = |harm| {
        let attempt = read(0, 1..=2, Ending::Broken("reset".into()));
        broken(Behaviour::Stock, [attempt], &[fault(harm, 20, 900)])
    };
    assert_eq!(cut(Harm::Gateway(0)), []);
    for harm in [
        Harm::Gateway(1),
        Harm::GatewayStall(0),
        Harm::Unbounded,
        Harm::OneAnchor,
        Harm::Quorum,
        Harm::GatewayLink,
        Harm::Peers,
    ] {
        assert_eq!(cut(harm), [Rule::Finishes]);
    }
    assert_eq!(broken(Behaviour::Resuming, [half()], &[]), [Rule::Finishes]);
    let error = read(0, 1..=2, Ending::Error("stream_erased".into()));
    assert_eq!(
        broken(Behaviour::Stock, [error], &[fault(Harm::Gateway(0), 20, 900)]),
        [Rule::Finishes]
    );
}

#[test]
fn with_no_quorum_nothing_advances() {
    let outage = [fault(Harm::Quorum, 100, 8_000)];
    let during = |times| broken(Behaviour::Stock, [paced(times)], &outage);
    assert_eq!(during([10, 150, 8_100, 8_200]), []);
    assert_eq!(during([10, 3_000, 8_100, 8_200]), [Rule::PromptOutage]);
    assert_eq!(during([10, 3_000, 4_000, 5_000]), [Rule::NeedsQuorum]);
}

#[test]
fn with_no_quorum_a_request_gets_503_and_a_time_to_retry() {
    let outage = [fault(Harm::Quorum, 100, 8_000)];
    let mut refused = answered(200, None, 503);
    assert_eq!(broken(Behaviour::Stock, [refused.clone()], &outage), []);
    assert_eq!(broken(Behaviour::Stock, [whole(200)], &outage), [Rule::NeedsQuorum]);
    assert_eq!(
        broken(Behaviour::Stock, [answered(3_000, None, 429)], &outage),
        [Rule::PromptOutage]
    );
    let ignored = Attempt { sent: 200, ended: 7_000, ..Attempt::default() };
    assert_eq!(broken(Behaviour::Stock, [ignored], &outage), [Rule::PromptOutage]);
    refused.head.as_mut().unwrap().retry_after = None;
    assert_eq!(broken(Behaviour::Stock, [refused], &outage), [Rule::ClearRefusal]);
}

#[test]
fn a_lost_gateway_excuses_a_429_only_while_a_stream_that_it_left_may_still_run() {
    let refused_at = |sent| {
        let ending = Ending::Broken(String::new());
        let earlier = Attempt { gateway: 1, ending, sent: 50, ended: 150, ..Attempt::default() };
        let refused = Chat { number: 1, ..chat(Behaviour::Stock, [answered(sent, None, 429)]) };
        let faults = [fault(Harm::Gateway(1), 100, 30_000)];
        broken_in(&history([chat(Behaviour::Stock, [earlier]), refused], &faults))
    };
    assert_eq!(refused_at(5_000), []);
    assert_eq!(refused_at(35_000), [Rule::Available]);
    let unused = [fault(Harm::Gateway(1), 100, 1_000)];
    assert_eq!(broken(Behaviour::Stock, [answered(5_000, None, 429)], &unused), [Rule::Available]);
}

#[test]
fn the_loss_of_one_anchor_excuses_no_refusal() {
    let loss = [fault(Harm::OneAnchor, 100, 8_000)];
    assert_eq!(broken(Behaviour::Stock, [answered(200, None, 503)], &loss), [Rule::Available]);
    assert_eq!(broken(Behaviour::Stock, [answered(200, None, 429)], &loss), [Rule::Available]);
    assert_eq!(broken(Behaviour::Stock, [answered(200, None, 500)], &loss), [Rule::ClearRefusal]);
}

#[test]
fn a_gap_may_last_one_second_and_at_peak_longer_if_a_fault_is_silent_or_follows_another() {
    let silence =
        |from, until| Fault { recovered: Some(until), ..fault(Harm::OneAnchor, from, until) };
    let crash = |from, until| Fault { is_noticed: true, ..silence(from, until) };
    let outage = Fault { harm: Harm::Quorum, ..silence(10_000, 15_000) };
    let limits = [
        (Load::Quiet, vec![silence(20_000, 29_000)], 1_000),
        (Load::Peak, vec![], 1_000),
        (Load::Peak, vec![crash(0, 9_000), crash(20_000, 29_000)], 1_000),
        (Load::Peak, vec![silence(20_000, 29_000)], 3_000),
        (Load::Peak, vec![crash(0, 17_000), crash(20_000, 29_000)], 3_000),
        (Load::Peak, vec![crash(0, 19_000), crash(20_000, 29_000)], 5_000),
        (Load::Peak, vec![outage, crash(20_000, 29_000)], 5_000),
        (Load::Overload, vec![], 5_000),
        (Load::Overload, vec![crash(20_000, 29_000)], 90_000),
    ];
    for (load, faults, limit) in limits {
        for (gap, expected) in [(limit, &[][..]), (limit + 1, &[Rule::ShortGaps])] {
            let times = [0, 0, gap, gap].map(|after| 20_000 + after);
            let stock = chat(Behaviour::Stock, [Attempt { sent: 20_000, ..paced(times) }]);
            let mut history = history([stock], &faults);
            history.setup.load = load;
            let mut rules = broken_in(&history);
            // One chat is too few for the rule on admission under overload.
            rules.retain(|rule| *rule != Rule::Admission);
            assert_eq!(rules, expected, "{faults:?}");
        }
    }
}

#[test]
fn the_wait_for_a_first_token_is_a_gap_and_a_later_outage_does_not_excuse_it() {
    let body = json!({"stream": true});
    let late = Chat { body, ..chat(Behaviour::Stock, [paced([1_200; 4])]) };
    let judged = |from| broken_in(&history([late.clone()], &[fault(Harm::Unbounded, from, 1_100)]));
    assert_eq!(judged(1_000), []);
    assert_eq!(judged(1_001), [Rule::ShortGaps]);
}

/// What is broken by a real model that prefills 400 tokens a second, and so 100 for each caller.
fn broken_by_real_model(chats: impl Into<Vec<Chat>>, faults: &[Fault]) -> Vec<Rule> {
    let mut history = history(chats, faults);
    history.setup.prefill_tokens_per_s = 400.try_into().ok();
    broken_in(&history)
}

/// A stock client whose prompt is taken for `tokens`, and who has its whole reply at this time.
fn served_at(tokens: usize, at: Millis) -> Chat {
    let mut chat = chat(Behaviour::Stock, [Attempt { sent: 0, ..paced([at; 4]) }]);
    chat.body = serde_json::json!({"stream": true, "messages": "a".repeat(3 * tokens - 2)});
    chat
}

#[test]
fn a_real_model_may_pause_for_two_seconds_when_an_anchor_fails_and_for_one_otherwise() {
    let during = |harm| vec![fault(harm, 0, 9_000)];
    for (faults, limit) in
        [(vec![], 1_000), (during(Harm::Peers), 1_000), (during(Harm::OneAnchor), 2_000)]
    {
        for (gap, expected) in [(limit, &[][..]), (limit + 1, &[Rule::ShortGaps])] {
            let stock = chat(Behaviour::Stock, [Attempt { sent: 0, ..paced([0, 0, gap, gap]) }]);
            assert_eq!(broken_by_real_model([stock], &faults), expected);
        }
    }
}

#[test]
fn a_real_models_unstreamed_reply_gets_time_for_its_real_length_at_a_speed_that_the_run_bears_out()
{
    // The streamed reply takes 100 ms a token until a fault, and the other has 800 tokens or 100.
    let is_late = |given: u32, tokens, took| {
        let streamed = chat(Behaviour::Stock, [paced([0, 100, 200, 900])]);
        let (token_ids, (text, finish_reason, extras)) = (vec![1; tokens], Default::default());
        let whole = Some(Reply { token_ids, text, finish_reason, extras });
        let attempt =
            Attempt { whole, ending: Ending::Done, ended: took, ..answered(0, None, 200) };
        let faults = [fault(Harm::OneAnchor, 300, 400)];
        let mut history = history([streamed, chat(Behaviour::Stock, [attempt])], &faults);
        history.setup.prefill_tokens_per_s = 400.try_into().ok();
        history.setup.tpot_ms = given.try_into().ok();
        broken_in(&history).contains(&Rule::Finishes)
    };
    for (given, tokens, limit) in
        [(100, 800, 125_000), (600, 800, 125_000), (80, 800, 109_000), (100, 100, 90_000)]
    {
        assert!(!is_late(given, tokens, limit) && is_late(given, tokens, limit + 1));
    }
}

#[test]
fn a_real_models_first_token_may_be_late_only_by_its_own_prefill() {
    assert_eq!(broken_by_real_model([served_at(500, 6_000)], &[]), []);
    assert_eq!(broken_by_real_model([served_at(500, 6_001)], &[]), [Rule::ShortGaps]);
}

#[test]
fn a_real_model_may_refuse_only_a_caller_whose_own_prompts_fill_the_queues() {
    let refusal = |tokens, caller, at| {
        let refused = Chat { caller, ..chat(Behaviour::Stock, [answered(at, None, 429)]) };
        broken_by_real_model([served_at(tokens, 6_000), refused], &[])
    };
    assert_eq!(refusal(1_001, 0, 100), []);
    for broken in [refusal(1_000, 0, 100), refusal(1_001, 1, 100), refusal(1_001, 0, 6_001)] {
        assert_eq!(broken, [Rule::Available]);
    }
}

#[test]
fn a_gap_goes_on_when_a_client_tries_another_connection() {
    let back_at = |at| {
        let left = Attempt { ended: 600, ..read(0, 1..=2, Ending::TimedOut) };
        broken(Behaviour::Resuming, [left, read(at, 3..=4, Ending::Done)], &[])
    };
    assert_eq!(back_at(1_000), []);
    assert_eq!(back_at(1_100), [Rule::ShortGaps]);
}

#[test]
fn a_racers_gap_goes_on_from_the_connection_that_got_further() {
    let ahead = || Attempt { ended: 600, ..read(0, 1..=2, Ending::TimedOut) };
    let behind = |at| Attempt { sent: 0, ended: at + 600, ..read(at, 1..=1, Ending::TimedOut) };
    for behind_at in [0, 300] {
        for (back_at, expected) in [(1_000, &[][..]), (1_100, &[Rule::ShortGaps])] {
            let resume = || read(back_at, 3..=4, Ending::Done);
            assert_eq!(
                broken(Behaviour::Racing, [ahead(), behind(behind_at), resume()], &[]),
                expected
            );
            assert_eq!(
                broken(Behaviour::Racing, [behind(behind_at), ahead(), resume()], &[]),
                expected
            );
        }
    }
    let stuck = Attempt { ended: 1_100, ..behind(0) };
    assert_eq!(broken(Behaviour::Racing, [stuck, whole(0)], &[]), [Rule::ShortGaps]);
}

#[test]
fn a_racers_wait_goes_on_from_a_silent_connection_when_the_other_is_cut() {
    let cut = || read(0, 1..=2, Ending::Broken("reset".into()));
    let silent = || Attempt { ended: 600, ..read(0, 1..=1, Ending::TimedOut) };
    for [one, other] in [[cut(), silent()], [silent(), cut()]] {
        let attempts = [one, other, read(60_000, 3..=4, Ending::Done)];
        assert!(broken(Behaviour::Racing, attempts, &[]).contains(&Rule::ShortGaps));
    }
}

#[test]
fn short_stalls_may_pause_a_reply_for_two_and_a_half_seconds_and_excuse_no_refusal() {
    let stalls = [fault(Harm::Stalls, 0, 20_000)];
    let judged = |attempt| broken(Behaviour::Stock, [attempt], &stalls);
    assert_eq!(judged(paced([0, 0, 2_500, 2_500])), []);
    assert_eq!(judged(paced([0, 0, 2_501, 2_501])), [Rule::ShortGaps]);
    assert_eq!(judged(answered(100, None, 503)), [Rule::Available]);
}

#[test]
fn long_round_trips_may_delay_a_first_token_and_excuse_no_later_gap() {
    let far = [fault(Harm::RoundTrip(80), 0, 20_000)];
    let judged = |times| {
        let chat = Chat { body: json!({"stream": true}), ..chat(Behaviour::Stock, [paced(times)]) };
        broken_in(&history([chat], &far))
    };
    assert_eq!(judged([1_400; 4]), []);
    assert_eq!(judged([1_401; 4]), [Rule::ShortGaps]);
    assert_eq!(judged([0, 0, 1_001, 1_001]), [Rule::ShortGaps]);
}

#[test]
fn a_partial_failure_may_cost_five_seconds_and_no_more() {
    let partial = [fault(Harm::Partial, 0, 20_000)];
    assert_eq!(broken(Behaviour::Stock, [paced([0, 0, 5_000, 5_000])], &partial), []);
    assert_eq!(
        broken(Behaviour::Stock, [paced([0, 0, 5_001, 5_001])], &partial),
        [Rule::ShortGaps]
    );
    let refused = |times: [Millis; 2]| {
        broken_in(&history(
            times.map(|at| chat(Behaviour::Stock, [answered(at, None, 503)])),
            &partial,
        ))
    };
    assert_eq!(refused([2_000, 7_000]), []);
    assert_eq!(refused([2_000, 7_001]), [Rule::Available]);
}

#[test]
fn a_partial_failure_may_cost_five_seconds_for_all_of_a_replys_long_gaps_together() {
    let judged = |times, faults: &[Fault]| broken(Behaviour::Stock, [paced(times)], faults);
    let partial = |from, until| fault(Harm::Partial, from, until);
    assert_eq!(judged([0, 2_500, 3_000, 5_500], &[partial(0, 20_000)]), []);
    assert_eq!(judged([0, 2_500, 3_000, 5_501], &[partial(0, 20_000)]), [Rule::ShortGaps]);
    assert_eq!(judged([0, 4_000, 4_500, 8_500], &[partial(0, 100), partial(4_500, 9_000)]), []);
}

#[test]
fn a_slow_readers_stream_may_break_no_more_than_anothers() {
    for ending in [Ending::Broken("reset".into()), Ending::Error("stream_cancelled".into())] {
        let attempts = [read(0, 1..=2, ending), read(100, 3..=4, Ending::Done)];
        assert_eq!(broken(Behaviour::Slow, attempts, &[]), [Rule::Finishes]);
    }
}

#[test]
fn beside_a_dead_anchor_service_resumes_within_five_seconds_of_a_restart() {
    let restart = [Fault { recovered: Some(60_000), ..fault(Harm::Restart, 100, 2_000) }];
    let judged = |attempt| broken(Behaviour::Stock, [attempt], &restart);
    assert_eq!(judged(paced([0, 0, 7_000, 7_000])), []);
    assert_eq!(judged(paced([0, 0, 7_001, 7_001])), [Rule::ShortGaps]);
    assert_eq!(judged(answered(7_000, None, 503)), []);
    assert_eq!(judged(answered(7_001, None, 503)), [Rule::Available]);
}

#[test]
fn a_gateway_cut_off_from_one_anchor_is_excused_nothing() {
    let cut = [fault(Harm::GatewayLink, 0, 9_000)];
    assert_eq!(broken(Behaviour::Stock, [paced([0, 0, 1_001, 1_001])], &cut), [Rule::ShortGaps]);
    assert_eq!(broken(Behaviour::Stock, [answered(200, None, 503)], &cut), [Rule::Available]);
}

#[test]
fn an_acknowledged_erasure_needs_a_quorum_and_is_never_undone() {
    let judged = |erased: Option<Millis>, again, faults: &[Fault]| {
        let erasures = erased.map(|at| answered(at, None, 204)).into_iter().collect();
        broken_in(&history(
            [Chat { erasures, ..chat(Behaviour::Erasing, [half(), again]) }],
            faults,
        ))
    };
    let gone = || answered(9_000, Some(2), 410);
    assert_eq!(judged(Some(3_000), gone(), &[]), []);
    assert_eq!(judged(Some(3_000), whole(9_000), &[]), [Rule::Erased]);
    assert_eq!(judged(None, whole(9_000), &[]), [Rule::Erased]);
    assert_eq!(judged(Some(3_000), gone(), &[fault(Harm::Quorum, 99, 8_000)]), [Rule::NeedsQuorum]);
}

#[test]
fn an_erased_stream_gets_410_and_no_sooner() {
    let resumed = |attempt| broken(Behaviour::Resuming, [whole(0), attempt], &[]);
    assert_eq!(resumed(answered(40_000, Some(1), 410)), []);
    assert_eq!(resumed(read(40_000, 2..=4, Ending::Done)), [Rule::Erased]);
    assert_eq!(resumed(answered(5_000, Some(1), 410)), [Rule::Durable]);
}

#[test]
fn a_stream_whose_client_has_left_must_run_to_its_end() {
    let on_return = |back| broken(Behaviour::Abandoning, [half(), back], &[]);
    let mut back = read(20_000, 2..=4, Ending::Done);
    assert_eq!(on_return(back.clone()), []);
    back.events[0].at -= 600;
    back.events[2].at += 600;
    assert_eq!(on_return(back), [Rule::RunsOn]);
    let cancelled = read(20_000, 2..=3, Ending::Error("stream_cancelled".into()));
    assert_eq!(on_return(cancelled), [Rule::Finishes]);
    assert_eq!(on_return(answered(20_000, Some(1), 410)), [Rule::Durable]);
}

#[test]
fn an_anchor_that_has_returned_must_get_streams() {
    let mut chats = vec![chat(Behaviour::Stock, [whole(5_000)]); 30];
    let loss = [fault(Harm::OneAnchor, 0, 100)];
    chats[1].attempts[0].head.as_mut().unwrap().anchor = Some(1);
    assert_eq!(broken_in(&history(chats.clone(), &loss)), [Rule::Shares]);
    chats[2].attempts[0].head.as_mut().unwrap().anchor = Some(2);
    assert_eq!(broken_in(&history(chats, &loss)), []);
}

#[test]
fn the_emptiest_anchor_must_get_half_an_even_share_of_new_streams() {
    let on = |anchor, mut attempt: Attempt| {
        attempt.head.as_mut().unwrap().anchor = Some(anchor);
        attempt
    };
    let owners = |counts: [usize; 3]| (0..3).flat_map(move |id| vec![id; counts[id as usize]]);
    let judged = |old, new, faults: &[Fault]| {
        let resume = |anchor| on(anchor, read(5_000, 3..=4, Ending::Done));
        let old = owners(old).map(|anchor| chat(Behaviour::Reconnecting, [half(), resume(anchor)]));
        let new = owners(new).map(|anchor| chat(Behaviour::Stock, [on(anchor, whole(5_000))]));
        broken_in(&history(new.chain(old).collect::<Vec<_>>(), faults))
    };
    let faults = [fault(Harm::OneAnchor, 0, 100), fault(Harm::Peers, 6_000, 7_000)];
    assert_eq!(judged([20, 8, 2], [0, 0, 30], &faults[..1]), []);
    assert_eq!(judged([20, 8, 2], [13, 12, 5], &faults[..1]), []);
    assert_eq!(judged([20, 8, 2], [13, 13, 4], &faults[..1]), [Rule::Shares]);
    assert_eq!(judged([20, 10, 0], [13, 12, 5], &faults), []);
    assert_eq!(judged([20, 10, 0], [13, 13, 4], &faults), [Rule::Shares]);
}

#[test]
fn with_few_resumes_earlier_responses_show_which_anchors_must_get_a_new_stream() {
    let on = |anchor, mut attempt: Attempt| {
        attempt.head.as_mut().unwrap().anchor = Some(anchor);
        attempt
    };
    let owners = |counts: [usize; 3]| (0..3).flat_map(move |id| vec![id; counts[id as usize]]);
    let is_broken = |began_at, running, resumed, new| {
        let long = |anchor| on(anchor, Attempt { ended: 6_000, ..whole(began_at) });
        let resume = |anchor| on(anchor, read(5_000, 3..=4, Ending::Done));
        let chats = (owners(running).map(|anchor| chat(Behaviour::Stock, [long(anchor)])))
            .chain(
                owners(resumed)
                    .map(|anchor| chat(Behaviour::Reconnecting, [half(), resume(anchor)])),
            )
            .chain(owners(new).map(|anchor| chat(Behaviour::Stock, [on(anchor, whole(5_000))])));
        let history = history(chats.collect::<Vec<_>>(), &[fault(Harm::OneAnchor, 0, 100)]);
        broken_in(&history).contains(&Rule::Shares)
    };
    assert!(!is_broken(200, [4, 1, 0], [0; 3], [0, 20, 2]), "anchor 0 runs most");
    assert!(is_broken(50, [4, 1, 0], [0; 3], [0, 20, 2]), "those streams may have moved since");
    assert!(is_broken(200, [2, 2, 0], [0; 3], [0, 20, 2]), "no anchor clearly runs most");
    assert!(is_broken(200, [4, 1, 0], [0; 3], [2, 20, 0]), "the emptiest got none");
    assert!(is_broken(200, [4, 4, 0], [0, 0, 1], [2, 20, 0]), "one resume does not hide that");
}

#[test]
fn an_anchor_that_is_still_reading_its_own_streams_is_not_taken_for_empty() {
    let on = |anchor, mut attempt: Attempt| {
        attempt.head.as_mut().unwrap().anchor = Some(anchor);
        attempt
    };
    let judged = |resumed_on_1| {
        let old = |anchor, at| {
            let resume = Attempt { ended: 1_300, ..read(at, 3..=4, Ending::Done) };
            chat(Behaviour::Reconnecting, [half(), on(anchor, resume)])
        };
        let mut chats = vec![chat(Behaviour::Stock, [on(0, whole(5_000))]); 30];
        chats.extend([vec![old(2, 1_200); 20], vec![old(1, 400); resumed_on_1]].concat());
        broken_in(&history(chats, &[fault(Harm::OneAnchor, 0, 100)]))
    };
    assert_eq!(judged(20), []);
    assert_eq!(judged(1), [Rule::Shares], "one early answer excuses nothing");
    assert_eq!(judged(0), [Rule::Shares]);
}

#[test]
fn overload_must_admit_600_refuse_the_rest_and_starve_nobody() {
    let judged = |admitted, refused, modest: Attempt| {
        let mut chats = vec![chat(Behaviour::Stock, [whole(0)]); admitted];
        chats.extend(vec![chat(Behaviour::Stock, [answered(0, None, 429)]); refused]);
        chats.extend(vec![Chat { caller: 1, ..chat(Behaviour::Stock, [modest]) }; 30]);
        let probe = Attempt { events: Vec::new(), ending: Ending::HungUp, ..whole(9_000) };
        chats.extend(vec![
            Chat {
                number: FIRST_PROBE,
                caller: 1,
                ..chat(Behaviour::Stock, [probe])
            };
            60
        ]);
        let setup = Setup { load: Load::Overload, ..SETUP };
        broken_in(&History { setup, ..history(chats, &[]) })
    };
    assert_eq!(judged(570, 900, whole(0)), []);
    assert_eq!(judged(569, 900, whole(0)), [Rule::Admission]);
    assert_eq!(judged(900, 0, whole(0)), [Rule::Admission]);
    assert_eq!(judged(600, 900, answered(0, None, 429)), [Rule::Admission]);
}

#[test]
fn nodes_must_stay_up_stay_small_and_forget() {
    let seen =
        |observation| broken_in(&History { observations: vec![observation], ..history([], &[]) });
    let scan = |before, left: &[String]| {
        seen(Observation::Scanned { at: 0, before, left: left.into(), overdue: 900_000 })
    };
    let node = || "anchor-0".to_owned();
    let exit = Violation { rule: Rule::Recovers, at: 0, seen: node() };
    assert_eq!(seen(Observation::Violation(exit)), [Rule::Recovers]);
    assert_eq!(seen(Observation::Resident { at: 0, node: node(), bytes: 1 << 30 }), [Rule::Memory]);
    assert_eq!(scan(9, &[]), []);
    assert_eq!(scan(9, &[node()]), [Rule::Erased]);
    assert_eq!(scan(0, &[]), [Rule::Erased]);
}
