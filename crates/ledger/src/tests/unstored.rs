//! A stream that is not to be stored lasts for as long as one of its readers could want it.

use protocol::serving::Sent;
use protocol::{GatewayId, ReaderId};

use super::exits::{report_exit, run_linked};
use super::holders::{OPENER, OTHER};
use super::*;

fn ask(cluster: &mut Cluster, gateway: GatewayId, reader: u64) {
    let opening = OpenStream { reader: Some(ReaderId(reader)), ..opening(1) };
    cluster.submit(request(&opening).sent_by(gateway)).unwrap();
}

fn attach(cluster: &mut Cluster, reader: u64) {
    ask(cluster, OPENER, reader);
    cluster.act(1, StreamAction::Attach(ReaderId(reader))).unwrap();
}

fn attach_elsewhere(cluster: &mut Cluster, reader: u64) {
    ask(cluster, OTHER, reader);
    cluster.act(1, StreamAction::Attach(ReaderId(reader))).unwrap();
}

fn detach(cluster: &mut Cluster, reader: u64, sent: Sent) {
    _ = cluster.act(1, StreamAction::Detach { reader: ReaderId(reader), sent });
}

/// That reader's gateway is first paused for twice the grace.
fn assert_kept_until_the_second_reader_has_sent_it(cluster: &mut Cluster) {
    cluster.run(2 * GRACE, &[0, 1, 2]);
    assert!(cluster.progress(1).is_some());
    detach(cluster, 2, Sent::Everything);
    assert_eq!(cluster.progress(1), None);
}

#[test]
fn an_unstored_stream_is_erased_a_grace_period_after_its_reader_has_left() {
    for finishes in [false, true] {
        let mut cluster = Cluster::new();
        attach(&mut cluster, 1);
        detach(&mut cluster, 1, Sent::Part);
        cluster.act(1, StreamAction::Attach(ReaderId(1))).unwrap();
        if finishes {
            cluster.finish(1);
        }
        cluster.run(GRACE, &[0, 1, 2]);
        assert!(cluster.progress(1).is_some());
        cluster.run(TICK, &[0, 1, 2]);
        assert_eq!(cluster.open(&opening(1)), Err(Refusal::Erased));
        assert_eq!(cluster.state.unwanted().count(), 0);
    }
}

#[test]
fn only_the_latest_reader_of_an_unstored_stream_can_have_it_erased() {
    for sent in [Sent::Nothing, Sent::Part, Sent::Everything] {
        let mut cluster = Cluster::new();
        (1..=2).for_each(|reader| attach(&mut cluster, reader));
        detach(&mut cluster, 1, sent);
        assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
    }
}

#[test]
fn a_repeat_voids_the_erasure_that_it_overtakes() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 1);
    cluster.finish(1);
    detach(&mut cluster, 1, Sent::Part);
    cluster.run(GRACE, &[0, 1, 2]);
    let (erasure, before) = (cluster.plan(TICK), cluster.state.clone());
    let repeats: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.open(&opening(1)).unwrap(),
        |cluster| ask(cluster, OPENER, 2),
        |cluster| _ = cluster.act(1, StreamAction::Hold(OPENER, Some(ReaderId(2)))),
    ];
    for repeat in repeats {
        cluster.state = before.clone();
        repeat(&mut cluster);
        cluster.apply(erasure.clone());
        assert!(cluster.progress(1).is_some());
    }
}

/// Bug 374. The first reader's gateway asked two anchors, and one of them was slow.
#[test]
fn a_late_word_of_an_earlier_reader_does_not_keep_a_stream_that_has_been_sent() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 1);
    detach(&mut cluster, 1, Sent::Part);
    attach(&mut cluster, 2);
    cluster.act(1, StreamAction::Attach(ReaderId(1))).unwrap();
    cluster.finish(1);
    detach(&mut cluster, 2, Sent::Everything);
    assert!(cluster.progress(1).is_none(), "the response was not erased");
}

/// Bug 374. The first client was never answered, since its gateway's word was held up.
#[test]
fn a_reader_that_is_attached_late_does_not_displace_its_repeat_in_either_order() {
    for has_left_first in [false, true] {
        let mut cluster = Cluster::new();
        attach(&mut cluster, 2);
        if has_left_first {
            detach(&mut cluster, 1, Sent::Nothing);
        }
        attach(&mut cluster, 1);
        detach(&mut cluster, 1, Sent::Nothing);
        assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
    }
}

#[test]
fn a_stream_that_has_been_sent_is_erased_as_soon_as_a_later_reader_has_given_up() {
    let mut cluster = Cluster::new();
    (1..=2).for_each(|reader| attach(&mut cluster, reader));
    detach(&mut cluster, 1, Sent::Everything);
    detach(&mut cluster, 2, Sent::Nothing);
    assert_eq!(cluster.progress(1), None);
}

/// The first reader's gateway has died, and so says nothing more. Unless its exit is seen, it takes the whole
/// reply to supersede that reader.
#[test]
fn a_reader_that_was_answered_supersedes_a_silent_one() {
    for (sent, is_given_a_grace) in [(Sent::Part, true), (Sent::Everything, false)] {
        let mut cluster = Cluster::new();
        attach(&mut cluster, 1);
        if sent == Sent::Part {
            report_exit(&mut cluster);
        }
        attach_elsewhere(&mut cluster, 2);
        detach(&mut cluster, 2, sent);
        cluster.run(GRACE, &[0, 1, 2]);
        assert_eq!(cluster.progress(1).is_some(), is_given_a_grace);
        cluster.run(TICK, &[0, 1, 2]);
        assert_eq!(cluster.progress(1), None);
    }
}

#[test]
fn repeats_that_are_given_up_neither_grow_the_state_nor_crowd_out_a_reader() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 2);
    let sizes = [1_000..1_100, 1_100..1_200].map(|readers| {
        readers.for_each(|reader| give_up(&mut cluster, reader));
        protocol::encoded_len(&cluster.state)
    });
    assert_eq!(sizes[0], sizes[1]);
    assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
}

/// Bug 393. The first reader's gateway dies with its word still on the way.
#[test]
#[should_panic(expected = "the response was not erased")]
fn a_stream_that_has_been_sent_is_erased_although_a_dead_gateways_reader_was_attached_late() {
    let mut cluster = Cluster::new();
    [2, 1].into_iter().for_each(|reader| attach(&mut cluster, reader));
    cluster.finish(1);
    detach(&mut cluster, 2, Sent::Everything);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert!(cluster.progress(1).is_none(), "the response was not erased");
}

/// Bug 393. The dead gateway's request was logged late, but its reader was attached first.
#[test]
#[should_panic(expected = "the response was not erased")]
fn a_stream_that_has_been_sent_is_erased_although_a_dead_gateways_request_was_logged_late() {
    let mut cluster = Cluster::new();
    ask(&mut cluster, OTHER, 2);
    (1..=2).for_each(|reader| attach(&mut cluster, reader));
    cluster.finish(1);
    detach(&mut cluster, 2, Sent::Everything);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert!(cluster.progress(1).is_none(), "the response was not erased");
}

/// A client opens the stream and gives up before it is answered, so its gateway only says that it has left.
fn give_up(cluster: &mut Cluster, reader: u64) {
    ask(cluster, OPENER, reader);
    detach(cluster, reader, Sent::Nothing);
}

/// Bug 372.
#[test]
fn an_unstored_stream_is_erased_a_grace_period_after_its_client_has_given_up_unanswered() {
    for has_read_before in [false, true] {
        for finishes in [false, true] {
            let mut cluster = Cluster::new();
            if has_read_before {
                attach(&mut cluster, 1);
                detach(&mut cluster, 1, Sent::Part);
            }
            (2..=3).for_each(|reader| give_up(&mut cluster, reader));
            if finishes {
                cluster.finish(1);
            }
            cluster.run(GRACE, &[0, 1, 2]);
            assert!(cluster.progress(1).is_some());
            cluster.run(TICK, &[0, 1, 2]);
            assert_eq!(cluster.open(&opening(1)), Err(Refusal::Erased));
        }
    }
}

/// Bug 372.
#[test]
fn a_request_that_was_given_up_does_not_disturb_its_repeat_in_either_order() {
    for is_reported_late in [false, true] {
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        if !is_reported_late {
            detach(&mut cluster, 1, Sent::Nothing);
        }
        attach(&mut cluster, 2);
        detach(&mut cluster, 1, Sent::Nothing);
        assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
    }
}

/// Bug 389. The first reader's gateway has died, and so says nothing more.
#[test]
#[should_panic(expected = "the response was not erased")]
fn a_repeat_that_is_given_up_after_a_gateways_death_begins_the_grace() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 1);
    give_up(&mut cluster, 2);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert!(cluster.progress(1).is_none(), "the response was not erased");
}

/// Bug 389. The first gateway has died before attaching its reader. The repeat is given up unanswered, or is
/// logged before the first request and given up later.
#[test]
#[should_panic(expected = "the response was not erased: [true, true]")]
fn a_repeat_that_is_given_up_begins_the_grace_although_a_dead_gateways_reader_is_expected() {
    let kept = [false, true].map(|is_logged_first| {
        let mut cluster = Cluster::new();
        if is_logged_first {
            attach(&mut cluster, 2);
            ask(&mut cluster, OTHER, 1);
            detach(&mut cluster, 2, Sent::Part);
        } else {
            ask(&mut cluster, OTHER, 1);
            give_up(&mut cluster, 2);
        }
        cluster.run(GRACE + SECOND, &[0, 1, 2]);
        cluster.progress(1).is_some()
    });
    assert!(kept == [false; 2], "the response was not erased: {kept:?}");
}

/// A client has read a part of a finished stream and has asked for it again. The ledger has heard that it left
/// either before or after that.
fn with_a_repeat_that_is_not_attached(has_left_first: bool) -> Cluster {
    let mut cluster = Cluster::with(|it| it.settings.retention = 10 * GRACE);
    attach(&mut cluster, 1);
    cluster.finish(1);
    if has_left_first {
        detach(&mut cluster, 1, Sent::Part);
    }
    ask(&mut cluster, OPENER, 2);
    detach(&mut cluster, 1, Sent::Part);
    cluster
}

/// Bug 470. The pause is also longer than the ledger remembers an idle gateway.
#[test]
fn a_repeat_keeps_its_stream_while_its_gateway_is_paused_before_attaching_it() {
    for has_left_first in [false, true] {
        let mut cluster = with_a_repeat_that_is_not_attached(has_left_first);
        cluster.run(3 * GRACE, &[0, 1, 2]);
        run_linked(&mut cluster, SECOND, &[]);
        assert!(cluster.progress(1).is_some(), "the response was erased");
        attach(&mut cluster, 2);
        assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
    }
}

/// Bug 470. The gateway may have refused its client, as when that was over its quota.
#[test]
fn a_repeat_that_is_never_attached_keeps_its_stream_only_while_its_gateway_may_be_paused() {
    let runs_on: fn(&mut Cluster) = |cluster| {
        run_linked(cluster, 3 * SECOND, &[]);
        cluster.run(GRACE - 3 * SECOND, &[0, 1, 2]);
    };
    let returns = |cluster: &mut Cluster| {
        cluster.run(2 * GRACE, &[0, 1, 2]);
        run_linked(cluster, 2 * SECOND, &[]);
    };
    let exits = |cluster: &mut Cluster| {
        cluster.run(2 * GRACE, &[0, 1, 2]);
        report_exit(cluster);
        cluster.run(GRACE, &[0, 1, 2]);
    };
    for (case, fate) in [runs_on, returns, exits].into_iter().enumerate() {
        let mut cluster = with_a_repeat_that_is_not_attached(true);
        fate(&mut cluster);
        assert!(cluster.progress(1).is_some(), "case {case}");
        run_linked(&mut cluster, SECOND, &[]);
        assert_eq!(cluster.progress(1), None, "case {case}");
    }
}

/// Bug 470.
#[test]
fn a_dead_gateway_that_attached_no_reader_does_not_keep_a_stream_after_the_next_repeat() {
    let mut cluster = with_a_repeat_that_is_not_attached(true);
    report_exit(&mut cluster);
    attach_elsewhere(&mut cluster, 3);
    detach(&mut cluster, 3, Sent::Part);
    cluster.run(GRACE + TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), None);
}

#[test]
fn repeats_that_are_refused_neither_grow_the_state_nor_crowd_out_another_gateways_reader() {
    let mut cluster = with_a_repeat_that_is_not_attached(true);
    let sizes = [1_000..1_200, 1_200..1_400].map(|readers| {
        readers.for_each(|reader| ask(&mut cluster, OTHER, reader));
        protocol::encoded_len(&cluster.state)
    });
    assert_eq!(sizes[0], sizes[1]);
    for _ in 0..(2 * GRACE).as_secs() {
        cluster.run(SECOND, &[0, 1, 2]);
        cluster.send(2, |it| it.linked = vec![OTHER]);
    }
    assert!(cluster.progress(1).is_some());
    run_linked(&mut cluster, 3 * SECOND, &[]);
    assert_eq!(cluster.progress(1), None);
}

/// Bug 471. The first gateway is slow, and answers a client that it does not know to have gone. Either its
/// request or its reader reaches the ledger before the repeat's.
#[test]
fn a_vanished_client_does_not_supersede_a_repeat_that_asked_or_was_attached_after_it() {
    for (asks_first, is_attached_first) in [(1, 2), (2, 1)] {
        for sent in [Sent::Part, Sent::Everything] {
            let mut cluster = Cluster::new();
            [asks_first, 3 - asks_first].into_iter().for_each(|it| ask(&mut cluster, OPENER, it));
            for reader in [is_attached_first, 3 - is_attached_first] {
                cluster.act(1, StreamAction::Attach(ReaderId(reader))).unwrap();
            }
            detach(&mut cluster, 1, sent);
            cluster.run(GRACE + SECOND, &[0, 1, 2]);
            assert!(cluster.progress(1).is_some(), "the response was erased");
            detach(&mut cluster, 2, Sent::Part);
            cluster.run(GRACE, &[0, 1, 2]);
            assert!(cluster.progress(1).is_some(), "the repeat was given no grace");
            cluster.run(TICK, &[0, 1, 2]);
            assert_eq!(cluster.progress(1), None);
        }
    }
}

/// The first request was held up before it was logged, and its gateway has written to a connection that it
/// does not know to be broken. The second reader's gateway is paused.
fn is_erased_under_an_attached_repeat(sent: Sent) -> bool {
    let mut cluster = Cluster::new();
    [2, 1].into_iter().for_each(|reader| attach(&mut cluster, reader));
    cluster.finish(1);
    detach(&mut cluster, 1, sent);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    cluster.progress(1).is_none()
}

/// Bug 471.
#[test]
#[should_panic(expected = "the response was erased")]
fn a_late_request_whose_client_has_vanished_does_not_erase_the_stream_under_its_repeat() {
    assert!(!is_erased_under_an_attached_repeat(Sent::Everything), "the response was erased");
}

/// The first gateway answers its vanished client, while the repeat's is paused before attaching its reader.
fn is_erased_under_an_unattached_repeat(is_logged_late: bool, sent: Sent) -> bool {
    let mut cluster = Cluster::new();
    if !is_logged_late {
        ask(&mut cluster, OPENER, 1);
    }
    ask(&mut cluster, OTHER, 2);
    attach(&mut cluster, 1);
    detach(&mut cluster, 1, sent);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    cluster.progress(1).is_none()
}

/// Bug 471.
#[test]
fn a_vanished_client_that_is_sent_a_part_does_not_supersede_its_repeat() {
    assert!(!is_erased_under_an_attached_repeat(Sent::Part));
    for is_logged_late in [false, true] {
        assert!(!is_erased_under_an_unattached_repeat(is_logged_late, Sent::Part));
    }
}

/// Bug 471.
#[test]
#[should_panic(expected = "the response was erased: [true, true]")]
fn a_vanished_client_never_erases_the_stream_under_a_repeat_that_is_not_attached() {
    let erased = [false, true].map(|is_logged_late| {
        is_erased_under_an_unattached_repeat(is_logged_late, Sent::Everything)
    });
    assert!(erased == [false; 2], "the response was erased: {erased:?}");
}

/// Bug 472. The repeat's gateway, which may also be the first one, is paused before it has attached its reader.
#[test]
fn a_repeat_that_is_not_attached_keeps_its_stream_although_the_first_reader_is_reported_late() {
    for gateway in [OPENER, OTHER] {
        for was_attached in [false, true] {
            let mut cluster = Cluster::with(|it| it.settings.retention = 10 * GRACE);
            ask(&mut cluster, OPENER, 1);
            ask(&mut cluster, gateway, 2);
            if was_attached {
                attach(&mut cluster, 1);
            }
            detach(&mut cluster, 1, Sent::Nothing);
            cluster.run(GRACE + SECOND, &[0, 1, 2]);
            assert!(cluster.progress(1).is_some(), "the response was erased");
            attach(&mut cluster, 2);
            assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
        }
    }
}

/// Bug 472. The repeat came in time, but its gateway was paused before it had told an anchor.
#[test]
#[should_panic(expected = "the response was erased")]
fn a_repeat_keeps_its_stream_although_its_gateway_is_paused_before_asking_for_it() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 1);
    cluster.finish(1);
    detach(&mut cluster, 1, Sent::Part);
    run_linked(&mut cluster, SECOND, &[]);
    cluster.run(GRACE, &[0, 1, 2]);
    assert!(cluster.open(&opening(1)).is_ok(), "the response was erased");
}

/// The first gateway is silent, before or after attaching its reader. A repeat at another is answered, and
/// leaves without the whole reply.
fn with_a_repeat_that_has_left(is_attached: bool, finishes: bool) -> Cluster {
    let mut cluster = Cluster::with(|it| it.settings.retention = 10 * GRACE);
    match is_attached {
        true => attach(&mut cluster, 1),
        false => ask(&mut cluster, OPENER, 1),
    }
    if finishes {
        cluster.finish(1);
    }
    attach_elsewhere(&mut cluster, 2);
    detach(&mut cluster, 2, Sent::Part);
    cluster
}

/// Bug 526.
#[test]
fn a_repeat_that_leaves_does_not_erase_the_stream_under_a_client_whose_gateway_is_silent() {
    for (is_attached, finishes) in [(true, false), (true, true), (false, false), (false, true)] {
        for sent in [Sent::Part, Sent::Everything] {
            let mut cluster = with_a_repeat_that_has_left(is_attached, finishes);
            cluster.run(3 * GRACE, &[0, 1, 2]);
            run_linked(&mut cluster, SECOND, &[]);
            assert!(cluster.progress(1).is_some(), "the response was erased");
            cluster.act(1, StreamAction::Attach(ReaderId(1))).unwrap();
            run_linked(&mut cluster, 2 * GRACE, &[]);
            assert!(cluster.progress(1).is_some(), "the response was erased");
            detach(&mut cluster, 1, sent);
            cluster.run(GRACE + TICK, &[0, 1, 2]);
            assert_eq!(cluster.progress(1), None);
        }
    }
}

/// Bug 526. The silence is longer than the ledger remembers an idle gateway.
#[test]
fn a_stream_whose_repeat_has_left_is_erased_once_its_first_gateway_is_seen_to_exit() {
    for is_attached in [false, true] {
        let mut cluster = with_a_repeat_that_has_left(is_attached, true);
        cluster.run(3 * GRACE, &[0, 1, 2]);
        report_exit(&mut cluster);
        cluster.run(GRACE, &[0, 1, 2]);
        assert!(cluster.progress(1).is_some(), "the first client was given no grace");
        cluster.run(SECOND, &[0, 1, 2]);
        assert_eq!(cluster.progress(1), None);
    }
}

/// Bug 526. The first gateway may have sent the reply to a proxy that had lost its client.
#[test]
fn a_reader_that_was_overtaken_does_not_end_the_grace_of_the_one_that_overtook_it() {
    let mut cluster = with_a_repeat_that_has_left(true, true);
    detach(&mut cluster, 1, Sent::Everything);
    cluster.run(GRACE, &[0, 1, 2]);
    assert!(cluster.progress(1).is_some());
}

/// Bug 526.
#[test]
fn a_reader_that_is_sent_everything_supersedes_one_that_was_overtaken() {
    let mut cluster = with_a_repeat_that_has_left(true, true);
    attach_elsewhere(&mut cluster, 3);
    detach(&mut cluster, 3, Sent::Everything);
    assert_eq!(cluster.progress(1), None);
}

/// Bug 389. The first gateway has died unseen, and the log is the same as if it were paused.
#[test]
#[should_panic(expected = "the response was not erased: [true, true]")]
fn a_repeat_that_leaves_with_a_part_begins_the_grace_although_a_gateway_has_died_unseen() {
    let kept = [false, true].map(|is_attached| {
        let mut cluster = with_a_repeat_that_has_left(is_attached, true);
        cluster.run(GRACE + TICK, &[0, 1, 2]);
        cluster.progress(1).is_some()
    });
    assert!(kept == [false; 2], "the response was not erased: {kept:?}");
}

/// The request is then refused as a conflict.
#[test]
fn a_request_that_names_a_reader_does_not_make_a_stored_stream_unstored() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    let before = cluster.state.clone();
    cluster.act(1, StreamAction::Hold(OPENER, Some(ReaderId(1)))).unwrap();
    assert_eq!(cluster.state, before);
}
