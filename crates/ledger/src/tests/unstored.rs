//! A stream that is not to be stored lasts for as long as one of its readers could want it.

use protocol::ReaderId;
use protocol::serving::Sent;

use super::exits::{report_exit, run_linked};
use super::*;

fn attach(cluster: &mut Cluster, reader: u64) {
    cluster.open(&opening(1)).unwrap();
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
    let erasure = cluster.plan(TICK);
    cluster.open(&opening(1)).unwrap();
    cluster.apply(erasure);
    assert!(cluster.progress(1).is_some());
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

/// The first reader's gateway has died, and so says nothing more.
#[test]
fn a_reader_that_was_answered_supersedes_a_silent_one() {
    for (sent, is_given_a_grace) in [(Sent::Part, true), (Sent::Everything, false)] {
        let mut cluster = Cluster::new();
        (1..=2).for_each(|reader| attach(&mut cluster, reader));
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

/// A client opens the stream and gives up before it is answered, so its gateway only says that it has left.
fn give_up(cluster: &mut Cluster, reader: u64) {
    cluster.open(&opening(1)).unwrap();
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

/// A client has read a part of a finished stream and has asked for it again. The ledger has heard that it left
/// either before or after that.
fn with_a_repeat_that_is_not_attached(has_left_first: bool) -> Cluster {
    let mut cluster = Cluster::with(|it| it.settings.retention = 10 * GRACE);
    attach(&mut cluster, 1);
    cluster.finish(1);
    if has_left_first {
        detach(&mut cluster, 1, Sent::Part);
    }
    cluster.open(&opening(1)).unwrap();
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
    cluster.apply(Command::Resume(StreamId(1), opening(1).account, holders::OTHER));
    cluster.act(1, StreamAction::Attach(ReaderId(2))).unwrap();
    detach(&mut cluster, 2, Sent::Part);
    cluster.run(GRACE + TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), None);
}

/// Bug 471. The first request was held up, and its gateway has written the reply to a connection that it does
/// not know to be broken. The second reader's gateway is paused.
#[test]
#[should_panic(expected = "the response was erased")]
fn a_late_request_whose_client_has_vanished_does_not_erase_the_stream_under_its_repeat() {
    let mut cluster = Cluster::new();
    [2, 1].into_iter().for_each(|reader| attach(&mut cluster, reader));
    cluster.finish(1);
    detach(&mut cluster, 1, Sent::Everything);
    assert!(cluster.progress(1).is_some(), "the response was erased");
}

/// Bug 472. The repeat's gateway is paused before it has attached its reader.
#[test]
#[should_panic(expected = "the response was erased")]
fn a_repeat_that_is_not_attached_keeps_its_stream_although_the_first_reader_is_reported_late() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.apply(Command::Resume(StreamId(1), opening(1).account, holders::OTHER));
    detach(&mut cluster, 1, Sent::Nothing);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert!(cluster.progress(1).is_some(), "the response was erased");
}
