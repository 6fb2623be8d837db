//! A stream that is not to be stored lasts for as long as its latest reader could want it.

use protocol::ReaderId;

use super::*;

fn attach(cluster: &mut Cluster, reader: u64) {
    cluster.open(&opening(1)).unwrap();
    cluster.act(1, StreamAction::Attach(ReaderId(reader))).unwrap();
}

fn detach(cluster: &mut Cluster, reader: u64, was_sent: bool) {
    _ = cluster.act(1, StreamAction::Detach { reader: ReaderId(reader), was_sent });
}

/// That reader's gateway is first paused for twice the grace.
fn assert_kept_until_the_second_reader_has_sent_it(cluster: &mut Cluster) {
    cluster.run(2 * GRACE, &[0, 1, 2]);
    assert!(cluster.progress(1).is_some());
    detach(cluster, 2, true);
    assert_eq!(cluster.progress(1), None);
}

#[test]
fn an_unstored_stream_is_erased_a_grace_period_after_its_reader_has_left() {
    for finishes in [false, true] {
        let mut cluster = Cluster::new();
        attach(&mut cluster, 1);
        detach(&mut cluster, 1, false);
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
    for was_sent in [false, true] {
        let mut cluster = Cluster::new();
        (1..=2).for_each(|reader| attach(&mut cluster, reader));
        detach(&mut cluster, 1, was_sent);
        assert_kept_until_the_second_reader_has_sent_it(&mut cluster);
    }
}

#[test]
fn a_repeat_voids_the_erasure_that_it_overtakes() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 1);
    cluster.finish(1);
    detach(&mut cluster, 1, false);
    cluster.run(GRACE, &[0, 1, 2]);
    let erasure = cluster.plan(TICK);
    cluster.open(&opening(1)).unwrap();
    cluster.apply(erasure);
    assert!(cluster.progress(1).is_some());
}

/// Bug 374. The first reader's gateway asked two anchors, and one of them was slow.
#[test]
#[should_panic(expected = "the response was not erased")]
fn a_late_word_of_an_earlier_reader_does_not_keep_a_stream_that_has_been_sent() {
    let mut cluster = Cluster::new();
    attach(&mut cluster, 1);
    detach(&mut cluster, 1, false);
    attach(&mut cluster, 2);
    cluster.act(1, StreamAction::Attach(ReaderId(1))).unwrap();
    cluster.finish(1);
    detach(&mut cluster, 2, true);
    assert!(cluster.progress(1).is_none(), "the response was not erased");
}

/// A client opens the stream and gives up before it is answered, so its gateway only says that it has left.
fn give_up(cluster: &mut Cluster, reader: u64) {
    cluster.open(&opening(1)).unwrap();
    detach(cluster, reader, false);
}

/// Bug 372.
#[test]
fn an_unstored_stream_is_erased_a_grace_period_after_its_client_has_given_up_unanswered() {
    for has_read_before in [false, true] {
        for finishes in [false, true] {
            let mut cluster = Cluster::new();
            if has_read_before {
                attach(&mut cluster, 1);
                detach(&mut cluster, 1, false);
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
            detach(&mut cluster, 1, false);
        }
        attach(&mut cluster, 2);
        detach(&mut cluster, 1, false);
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
