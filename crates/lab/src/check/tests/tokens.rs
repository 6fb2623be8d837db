//! Replies that are wrong, out of order, lost, or kept after an erasure.

use super::*;

fn altered(change: impl FnOnce(&mut Vec<Event>)) -> Vec<Rule> {
    let mut attempt = whole(0);
    change(&mut attempt.events);
    broken(Behaviour::Stock, [attempt], &[])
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
