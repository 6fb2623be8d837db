use model::Logprobs;
use protocol::serving::{DraftSource, Origin};

use super::*;
use crate::placement::expiry::TOMBSTONE_LIFE;

fn with_five_tokens() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.append(append(1, 0, 0..5));
    cluster
}

#[test]
fn a_repeated_or_overlapping_append_is_harmless() {
    let mut cluster = with_five_tokens();
    for positions in [0..5, 1..3, 3..8] {
        cluster.append(append(1, 0, positions));
    }
    assert_eq!(cluster.running(1).reply, (0..8).map(Token).collect::<Vec<_>>());
    assert_eq!(cluster.alarms(), []);
}

#[test]
fn an_append_that_cannot_be_right_raises_an_alarm_and_restarts_its_owner() {
    let different = Append { from: Position(4), ..append(1, 0, 7..10) };
    for (wrong, alarm) in [
        (different, Alarm::DifferentToken),
        (append(1, 0, 6..7), Alarm::Gap),
        (append(1, 0, 5..MAX_TOKENS), Alarm::WrongEnd),
        (ending(Finish::Length, append(1, 0, 5..6)), Alarm::WrongEnd),
        (ending(Finish::Stop, append(1, 0, 5..MAX_TOKENS + 1)), Alarm::WrongEnd),
        (ending(Finish::Stop, append(1, 0, 4..5)), Alarm::WrongEnd),
        (ending(Finish::GrammarLimit, append(1, 0, 5..MAX_TOKENS)), Alarm::WrongEnd),
    ] {
        let mut cluster = with_five_tokens();
        cluster.append(wrong);
        assert_eq!(cluster.alarms(), [alarm]);
        assert_eq!(cluster.progress(1), Some((5, None)));
        assert_eq!(cluster.running(1).epoch, Epoch(1));
    }
}

#[test]
fn only_the_current_epoch_may_append() {
    let mut cluster = with_five_tokens();
    cluster.run(Duration::from_secs(1), &[1, 2]);
    cluster.append(append(1, 0, 5..9));
    cluster.append(append(1, 2, 5..9));
    assert_eq!(cluster.progress(1), Some((5, None)));
    cluster.append(append(1, 1, 5..6));
    assert_eq!(cluster.progress(1), Some((6, None)));
    assert_eq!(cluster.alarms(), []);
}

#[test]
fn an_anchor_that_was_cut_off_cannot_append_to_or_cancel_a_later_stream_with_the_same_id() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    let held_back = Heartbeat {
        appends: vec![append(1, 0, 0..5)],
        cancelled: vec![StreamId(1)],
        ..cluster.heartbeat(0)
    };
    cluster.run(SHORTEST_TIME_OUT + RETENTION + TOMBSTONE_LIFE + 2 * SECOND, &[1, 2]);
    // The ledger has forgotten the first stream, so its idempotency key may be used again.
    cluster.open(&OpenStream { stream: StreamId(1), ..opening(2) }).unwrap();
    cluster.apply(Command::Heartbeat(held_back));
    assert_eq!(cluster.progress(1), Some((0, None)));
}

#[test]
fn a_finished_stream_never_changes() {
    let mut cluster = with_five_tokens();
    cluster.append(ending(Finish::Length, append(1, 0, 5..MAX_TOKENS)));
    cluster.append(append(1, 0, MAX_TOKENS..MAX_TOKENS + 1));
    cluster.apply(Command::Heartbeat(Heartbeat {
        cancelled: vec![StreamId(1)],
        ..cluster.heartbeat(0)
    }));
    assert_eq!(cluster.progress(1), Some((MAX_TOKENS as usize, finished(Finish::Length))));
}

#[test]
fn a_cancelled_or_unknown_stream_takes_no_tokens() {
    let mut cluster = with_five_tokens();
    cluster.apply(Command::Heartbeat(Heartbeat {
        cancelled: vec![StreamId(1)],
        ..cluster.heartbeat(2)
    }));
    cluster.append(append(1, 0, 5..6));
    cluster.append(append(2, 0, 0..1));
    assert_eq!(cluster.progress(1), Some((5, Some(End::Cancelled))));
    assert_eq!(cluster.progress(2), None);
}

#[test]
fn a_stream_whose_grammar_has_failed_ends_with_no_further_token() {
    let mut cluster = with_five_tokens();
    cluster.append(ending(Finish::GrammarLimit, append(1, 0, 5..5)));
    assert_eq!(cluster.progress(1), Some((5, finished(Finish::GrammarLimit))));
}

#[test]
fn each_token_has_one_log_probability_and_one_origin_even_if_appends_overlap() {
    let logprobs = |position: u32| Logprobs { logprob: -(position as f32), top: [].into() };
    let source = |position: u32| position.is_multiple_of(2).then_some(DraftSource::Peer);
    let detailed = |positions: Range<u32>| Append {
        logprobs: positions.clone().map(logprobs).collect(),
        drafted_by: positions.clone().map(source).collect(),
        ..append(1, 0, positions)
    };
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.append(detailed(0..5));
    for (next, length) in [(detailed(2..8), 8), (ending(Finish::Stop, detailed(7..9)), 9)] {
        cluster.append(next);
        let origin = |position| Origin { anchor: AnchorId(0), drafted_by: source(position) };
        let text = cluster
            .state
            .streams()
            .get(StreamId(1))
            .unwrap()
            .read(None, Position(0), usize::MAX)
            .unwrap();
        assert_eq!(text.origins, Vec::from_iter((0..length).map(origin)));
        assert_eq!(text.logprobs, Vec::from_iter((0..length).map(logprobs)));
    }
}

#[test]
fn a_hang_up_that_overtakes_its_request_still_cancels_it() {
    let mut cluster = Cluster::new();
    cluster.send(1, |heartbeat| heartbeat.cancelled = vec![StreamId(1)]);
    assert!(cluster.open(&opening(1)).is_err(), "the reply runs with no reader");
}

#[test]
fn a_request_never_runs_after_its_hang_up_in_whatever_order_its_attempts_arrive() {
    let attempt = || submit(request(&OpenStream { choices: 2, ..opening(1) }));
    for hang_up_at in 0..=4 {
        let mut cluster = Cluster::new();
        for step in 0..=4 {
            if step == hang_up_at {
                cluster.send(1, |it| it.cancelled = StreamId(1).choices().take(2).collect());
            }
            match step {
                0 | 2 => drop(cluster.apply(attempt())),
                _ => cluster.run(10 * SECOND, &[0, 1, 2]),
            }
        }
        assert_eq!(cluster.loads(), [0, 0, 0], "it hung up at step {hang_up_at}");
    }
}
