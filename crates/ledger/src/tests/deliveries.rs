//! A change to another vocabulary waits for finished replies to reach their clients (bugs 527, 563 and 564).

use super::exits::{report_exit, run_linked};
use super::operator::{NEW, OLD, loaded};
use super::*;
use crate::command::{LoadedModel, ModelRefusal};

const ALL: &[u32] = &[0, 1, 2];

/// Stream 1 is running, and its gateway has followed it until now.
fn serving() -> Cluster {
    serving_with(3 * RETENTION)
}

fn serving_with(retention: Duration) -> Cluster {
    let mut cluster = Cluster::with(|cluster| cluster.settings.retention = retention);
    (0..3).for_each(|anchor| _ = cluster.join_with(anchor, OLD));
    cluster.open_with(1, OLD).unwrap();
    run_linked(&mut cluster, 3 * SECOND, &[StreamId(1)]);
    cluster
}

/// Stream 1 has just finished, and a change to another vocabulary was ordered before that.
fn changing() -> Cluster {
    let mut cluster = serving();
    cluster.order(OLD, NEW, false);
    cluster.finish(1);
    cluster
}

fn restart_with_another_vocabulary(cluster: &mut Cluster) -> Outcome {
    cluster.restart_with(0, LoadedModel { vocabulary: NEW, ..loaded(NEW) }, None)
}

fn assert_kept(cluster: &Cluster) {
    assert_eq!(cluster.progress(1), Some((1, finished(Finish::Stop))), "the reply was erased");
}

fn assert_changed(cluster: &Cluster) {
    assert_eq!(cluster.state.target.model, Some(NEW));
}

#[test]
fn a_change_waits_until_a_silent_gateway_has_fetched_its_finished_reply() {
    for silence in [5 * SECOND, 2 * RETENTION] {
        let mut cluster = changing();
        // Its link is reported until that times out.
        run_linked(&mut cluster, SECOND, &[]);
        cluster.run(silence, ALL);
        run_linked(&mut cluster, 2 * SECOND, &[]);
        assert_kept(&cluster);
        run_linked(&mut cluster, GRACE, &[]);
        assert_kept(&cluster);
        run_linked(&mut cluster, 3 * SECOND, &[]);
        assert_changed(&cluster);
    }
}

/// Bug 563.
#[test]
fn a_change_waits_for_as_long_as_a_gateway_is_fetching_a_finished_reply() {
    let mut cluster = changing();
    cluster.run(10 * SECOND, ALL);
    run_linked(&mut cluster, 2 * GRACE, &[StreamId(1)]);
    // The last tokens have left the anchor, and are still on their way.
    run_linked(&mut cluster, GRACE - SECOND, &[]);
    assert_kept(&cluster);
    run_linked(&mut cluster, 2 * SECOND, &[]);
    assert_changed(&cluster);
}

/// Bug 564. The ledger cannot tell whether the client has the end, or has lost its connection.
#[test]
fn a_client_has_its_grace_to_resume_although_its_gateway_is_heard() {
    for ordered_after in [Duration::ZERO, 10 * SECOND] {
        let mut cluster = serving();
        cluster.finish(1);
        run_linked(&mut cluster, ordered_after, &[]);
        cluster.order(OLD, NEW, false);
        run_linked(&mut cluster, GRACE - ordered_after, &[]);
        assert_kept(&cluster);
        run_linked(&mut cluster, 3 * SECOND, &[]);
        assert_changed(&cluster);
    }
}

#[test]
fn an_outage_does_not_use_up_the_grace_before_a_change() {
    let mut cluster = changing();
    run_linked(&mut cluster, 5 * SECOND, &[]);
    (0..GRACE.as_millis() / TICK.as_millis()).for_each(|_| cluster.decide(TICK));
    assert_eq!(cluster.alive(), [0; 0]);
    (0..3).for_each(|anchor| _ = cluster.join_with(anchor, OLD));
    run_linked(&mut cluster, GRACE - SECOND, &[]);
    assert_kept(&cluster);
    run_linked(&mut cluster, 3 * SECOND, &[]);
    assert_changed(&cluster);
}

#[test]
fn a_change_does_not_wait_for_a_reply_that_has_had_its_grace_or_has_been_deleted() {
    let let_it_age = |cluster: &mut Cluster| run_linked(cluster, GRACE + 3 * SECOND, &[]);
    let delete_it = |cluster: &mut Cluster| _ = cluster.act(1, StreamAction::Erase);
    for settle in [let_it_age, delete_it] {
        let mut cluster = serving();
        cluster.finish(1);
        settle(&mut cluster);
        cluster.order(OLD, NEW, false);
        run_linked(&mut cluster, 3 * SECOND, &[]);
        assert_changed(&cluster);
    }
}

/// Bug 565. The gateway has the whole reply, and the ledger does not know that a client still reads it.
#[test]
#[should_panic(expected = "the reply was erased")]
fn a_change_spares_the_reply_of_a_slow_client_whose_gateway_crashes_late() {
    let mut cluster = changing();
    run_linked(&mut cluster, GRACE - SECOND, &[]);
    report_exit(&mut cluster);
    cluster.run(6 * SECOND, ALL);
    assert_kept(&cluster);
}

#[test]
fn a_change_waits_for_a_reply_that_had_finished_before_it_was_ordered() {
    let mut cluster = serving();
    cluster.finish(1);
    cluster.run(10 * SECOND, ALL);
    cluster.order(OLD, NEW, false);
    cluster.run(10 * SECOND, ALL);
    assert_kept(&cluster);
}

#[test]
fn the_old_model_serves_while_a_gateway_is_silent_and_goes_once_the_reply_has_expired() {
    let mut cluster = changing();
    assert!(cluster.open_with(2, OLD).is_err(), "the gateway may be about to answer");
    cluster.run(6 * SECOND, ALL);
    let gateway = holders::OTHER;
    cluster.submit(StreamRequest { model: Some(OLD), gateway, ..request(&opening(2)) }).unwrap();
    cluster.finish(2);
    for _ in 0..(3 * RETENTION - 2 * SECOND).as_millis() / TICK.as_millis() {
        cluster.run(TICK, ALL);
        cluster.send(2, |heartbeat| heartbeat.linked = vec![gateway]);
    }
    assert_changed(&cluster);
}

#[test]
fn the_client_of_a_gateway_that_has_crashed_has_its_grace_before_the_change() {
    for hung in [Duration::ZERO, 10 * SECOND] {
        let mut cluster = changing();
        cluster.run(hung, ALL);
        report_exit(&mut cluster);
        cluster.run(GRACE, ALL);
        assert_kept(&cluster);
        cluster.run(3 * SECOND, ALL);
        assert_changed(&cluster);
    }
}

#[test]
fn a_restart_with_another_vocabulary_is_refused_until_a_silent_gateway_has_fetched_its_reply() {
    let mut cluster = serving();
    cluster.finish(1);
    cluster.run(2 * SECOND, ALL);
    let refusal = Outcome::OtherModel(ModelRefusal::Unfinished { streams: 1, model: OLD });
    for _ in 0..2 {
        assert_eq!(restart_with_another_vocabulary(&mut cluster), refusal);
    }
    (0..3).for_each(|anchor| _ = cluster.restart_with(anchor, loaded(OLD), None));
    run_linked(&mut cluster, 3 * SECOND, &[]);
    cluster.run(2 * SECOND, ALL);
    assert_kept(&cluster);
    restart_with_another_vocabulary(&mut cluster);
    assert_changed(&cluster);
}

#[test]
fn a_restart_with_another_vocabulary_is_refused_within_the_grace_of_a_crashed_gateways_reply() {
    let mut cluster = serving();
    report_exit(&mut cluster);
    cluster.run(SECOND, ALL);
    cluster.finish(1);
    restart_with_another_vocabulary(&mut cluster);
    assert_kept(&cluster);
    (0..3).for_each(|anchor| _ = cluster.restart_with(anchor, loaded(OLD), None));
    cluster.run(GRACE + SECOND, ALL);
    restart_with_another_vocabulary(&mut cluster);
    assert_changed(&cluster);
}

/// Bug 535. The ledger sees the same as when an operator stops the gateway after the last reply.
#[test]
#[should_panic(expected = "the reply was erased")]
fn a_restart_with_another_vocabulary_spares_a_reply_whose_gateway_crashed_just_as_it_finished() {
    let mut cluster = serving();
    cluster.finish(1);
    run_linked(&mut cluster, TICK, &[]);
    report_exit(&mut cluster);
    cluster.run(5 * SECOND, ALL);
    restart_with_another_vocabulary(&mut cluster);
    assert_kept(&cluster);
}

#[test]
fn an_operator_may_stop_everything_as_soon_as_the_last_reply_has_come() {
    let stop_the_gateway_with_the_anchors = |_: &mut Cluster| {};
    let stop_it_first = |cluster: &mut Cluster| {
        report_exit(cluster);
        cluster.run(5 * SECOND, ALL);
    };
    let stop_it_on_a_machine_of_its_own = |cluster: &mut Cluster| {
        cluster.send(2, |it| it.unlinked = vec![(holders::OPENER, crate::LinkEnd::Closed)]);
        cluster.run(5 * SECOND, ALL);
    };
    for stop in [stop_the_gateway_with_the_anchors, stop_it_first, stop_it_on_a_machine_of_its_own]
    {
        let mut cluster = serving();
        cluster.finish(1);
        run_linked(&mut cluster, TICK, &[]);
        stop(&mut cluster);
        restart_with_another_vocabulary(&mut cluster);
        assert_changed(&cluster);
    }
}

#[test]
fn a_silent_gateway_does_not_hold_up_a_change_that_keeps_its_reply() {
    let (mut ordered, mut restarted) = (serving(), serving());
    ordered.order(OLD, NEW, true);
    for cluster in [&mut ordered, &mut restarted] {
        cluster.finish(1);
        cluster.run(3 * SECOND, ALL);
    }
    restarted.restart_with(0, loaded(NEW), None);
    for cluster in [ordered, restarted] {
        assert_changed(&cluster);
        assert_kept(&cluster);
    }
}

/// Bug 580.
#[test]
fn a_change_waits_for_a_gateway_that_falls_silent_while_it_is_fetching() {
    let mut cluster = changing();
    run_linked(&mut cluster, 5 * SECOND, &[StreamId(1)]);
    cluster.run(GRACE + 15 * SECOND, ALL);
    assert_kept(&cluster);
    run_linked(&mut cluster, GRACE + 5 * SECOND, &[]);
    assert_changed(&cluster);
}

/// Bug 581.
#[test]
fn a_client_that_keeps_reading_a_finished_reply_holds_a_change_up_only_for_a_time() {
    let mut cluster = serving_with(30 * RETENTION);
    cluster.order(OLD, NEW, false);
    cluster.finish(1);
    run_linked(&mut cluster, 65 * SECOND + 3 * GRACE, &[StreamId(1)]);
    assert_changed(&cluster);
}

/// Bug 581.
#[test]
fn a_voters_short_absence_does_not_begin_the_wait_for_the_grace_again() {
    let mut cluster = changing();
    run_linked(&mut cluster, 15 * SECOND, &[]);
    cluster.is_voter_away = true;
    run_linked(&mut cluster, 3 * SECOND, &[]);
    assert!(cluster.open_with(2, OLD).is_err(), "a new reply would need a grace of its own");
    cluster.is_voter_away = false;
    run_linked(&mut cluster, GRACE - 12 * SECOND, &[]);
    assert_changed(&cluster);
}

/// Bug 587.
#[test]
fn the_clients_of_a_gateway_that_hung_for_long_can_fetch_their_replies_after_its_exit() {
    let mut cluster = serving_with(30 * RETENTION);
    cluster.order(OLD, NEW, false);
    cluster.finish(1);
    cluster.run(3 * GRACE, ALL);
    report_exit(&mut cluster);
    cluster.run(GRACE - 5 * SECOND, ALL);
    cluster.send(2, |heartbeat| heartbeat.followed = vec![StreamId(1)]);
    cluster.run(GRACE - SECOND, ALL);
    assert_kept(&cluster);
    cluster.run(4 * SECOND, ALL);
    assert_changed(&cluster);
}

/// Bug 588. The first gateway has its reply at once, and stops while another is fetching its own.
#[test]
#[should_panic(expected = "the change waits for a gateway that is owed nothing")]
fn one_gateways_fetches_do_not_keep_another_awaited() {
    let mut cluster = serving();
    let gateway = holders::OTHER;
    cluster.submit(StreamRequest { model: Some(OLD), gateway, ..request(&opening(2)) }).unwrap();
    (1..=2).for_each(|stream| cluster.finish(stream));
    run_linked(&mut cluster, 5 * SECOND, &[StreamId(2)]);
    cluster.order(OLD, NEW, false);
    for _ in 0..2 * GRACE.as_millis() / TICK.as_millis() {
        cluster.run(TICK, ALL);
        cluster.send(2, |heartbeat| heartbeat.linked = vec![gateway]);
    }
    let model = cluster.state.target.model;
    assert!(model == Some(NEW), "the change waits for a gateway that is owed nothing");
}
