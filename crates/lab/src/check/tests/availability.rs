//! What excuses a refusal, or a broken stream.

use super::*;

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
fn a_slow_readers_stream_may_break_no_more_than_anothers() {
    for ending in [Ending::Broken("reset".into()), Ending::Error("stream_cancelled".into())] {
        let attempts = [read(0, 1..=2, ending), read(100, 3..=4, Ending::Done)];
        assert_eq!(broken(Behaviour::Slow, attempts, &[]), [Rule::Finishes]);
    }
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
