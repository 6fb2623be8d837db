//! How long a reply may pause, under each kind of fault.

use super::*;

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
