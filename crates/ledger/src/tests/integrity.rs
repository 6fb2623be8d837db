//! A replica stops before it acts on a request or a record that has gone bad in its memory.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use protocol::integrity::is_damage;

use super::checksums::is_taken;
use super::*;

const STREAM: StreamId = StreamId(1);

fn stops<T>(action: impl FnOnce() -> T) -> bool {
    catch_unwind(AssertUnwindSafe(action)).is_err_and(|payload| is_damage(&*payload))
}

/// Every snapshot is encoded, whether it is for a disk, for another replica or for a digest.
fn assert_makes_no_snapshot(cluster: &Cluster) {
    assert!(stops(|| protocol::encode(&cluster.state)), "the damage got into a snapshot");
}

fn private() -> OpenStream {
    OpenStream { privacy: Privacy::Private, ..opening(1) }
}

#[test]
fn no_owner_runs_a_prompt_a_setting_or_a_privacy_that_has_gone_bad() {
    let life: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.apply(submit(request(&private()))),
        |cluster| cluster.decide(Duration::ZERO),
        |cluster| cluster.crash(cluster.owner(1)),
    ];
    let harms: [fn(&mut StreamRequest); 5] = [
        |request| Arc::make_mut(&mut request.generation).prompt[100].0 ^= 2,
        |request| Arc::make_mut(&mut request.generation).stop.push("a".into()),
        |request| request.privacy = Privacy::Open,
        |request| request.cache_scope.id ^= 1,
        |request| request.seal = Some(SealKey([1; 32])),
    ];
    for (harm, lived) in harms.into_iter().flat_map(|it| (1..=life.len()).map(move |n| (it, n))) {
        let mut cluster = Cluster::new();
        life[..lived].iter().for_each(|live| live(&mut cluster));
        assert!(!cluster.state.streams().running().contains_key(&STREAM) || is_taken(&cluster));
        harm(cluster.state.damage_streams().damage_request(STREAM));
        assert_makes_no_snapshot(&cluster);
        let go_on = || {
            if !cluster.state.streams().running().contains_key(&STREAM) {
                life[lived](&mut cluster);
            }
            is_taken(&cluster)
        };
        assert!(stops(go_on), "it was run, after damage at step {lived}");
    }
}

#[test]
fn a_repeat_does_not_pass_for_a_new_request_when_damage_hides_its_stream_or_tombstone() {
    for action in [StreamAction::Find, StreamAction::Cancel, StreamAction::Erase] {
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        _ = cluster.act(1, action);
        cluster.state.damage_streams().damage_id(STREAM);
        assert_makes_no_snapshot(&cluster);
        assert!(stops(|| cluster.state.find(request(&opening(1)).lookup())), "{action:?}");
        assert!(stops(|| cluster.act(1, StreamAction::Erase)), "{action:?}");
    }
}

#[test]
fn a_private_chat_whose_record_has_gone_bad_gets_no_open_turn() {
    let mut cluster = Cluster::new();
    cluster.open(&private()).unwrap();
    cluster.state.damage_settings().damage_privacy(request(&private()).chat);
    assert_makes_no_snapshot(&cluster);
    assert!(stops(|| cluster.state.settings().privacy_of(&request(&next_turn(1, 2)))));
}

#[test]
fn damage_that_placement_finds_stops_the_node_although_its_other_panics_do_not() {
    let mut cluster = Cluster::new();
    cluster.open(&private()).unwrap();
    cluster.state.damage_settings().damage_privacy(request(&private()).chat);
    let turn = request(&next_turn(1, 2));
    assert!(stops(|| cluster.planner.check(&cluster.state, &turn)), "it only refused the request");
}

#[test]
fn a_system_prompt_that_has_gone_bad_is_copied_to_no_other_replica() {
    let mut cluster = Cluster::new();
    cluster.state.damage_settings().damage_page().system_prompt = "altered".into();
    assert_makes_no_snapshot(&cluster);
}

/// Has a leader with a damaged state plan a round, and returns a sound replica that has applied it.
fn led_by_a_damaged_replica(mut cluster: Cluster, harm: fn(&mut State)) -> Cluster {
    let sound = cluster.state.clone();
    harm(&mut cluster.state);
    let round = catch_unwind(AssertUnwindSafe(|| cluster.plan(TICK)));
    cluster.state = sound;
    round.into_iter().for_each(|round| _ = cluster.apply(round));
    cluster
}

#[test]
fn a_leader_whose_retention_clock_has_gone_bad_makes_no_replica_drop_a_reply() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    let cluster =
        led_by_a_damaged_replica(cluster, |state| *state.damage_clocks().1 += 128 * SECOND);
    assert_eq!(cluster.progress(1), Some((1, finished(Finish::Stop))));
}

/// Bug 380.
#[test]
fn a_leader_whose_own_count_of_the_time_has_gone_bad_makes_no_replica_drop_a_reply() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    cluster.run(3 * SECOND, &[0, 1, 2]);
    *cluster.planner.damage_watched_time() += 4096 * SECOND;
    let has_stopped = stops(|| cluster.run(SECOND, &[0, 1, 2]));
    assert_eq!(cluster.progress(1), Some((1, finished(Finish::Stop))));
    assert!(has_stopped);
}

#[test]
fn a_leader_that_misreads_a_clock_or_the_time_of_the_last_token_ends_no_stream_early() {
    let harms: [fn(&mut State); 3] = [
        |state| *state.damage_clocks().0 += 4096 * SECOND,
        |state| *state.damage_clocks().1 += 4096 * SECOND,
        |state| state.damage_streams().damage_running(STREAM).last_token = Duration::ZERO,
    ];
    for harm in harms {
        let mut cluster = Cluster::new();
        cluster.run(SHORTEST_TIME_OUT + SECOND, &[0, 1, 2]);
        cluster.open(&opening(1)).unwrap();
        assert_eq!(led_by_a_damaged_replica(cluster, harm).progress(1), Some((0, None)));
    }
}

#[test]
fn a_leader_whose_placement_has_gone_bad_makes_no_replica_move_the_stream() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.send(cluster.owner(1), |heartbeat| heartbeat.intent = Intent::Leave);
    cluster.state.damage_streams().damage_running(STREAM).placement.standby = None;
    assert!(stops(|| cluster.plan(TICK)), "it has planned a round");
}

#[test]
fn a_replica_whose_clock_anchors_or_placement_have_gone_bad_applies_no_token_and_stores_nothing() {
    let harms: [fn(&mut State); 5] = [
        |state| *state.damage_clocks().0 += SECOND,
        |state| state.damage_anchor(AnchorId(2)),
        |state| state.damage_streams().damage_running(STREAM).placement.owner.0 ^= 1,
        |state| state.damage_streams().damage_running(STREAM).epoch.0 ^= 1,
        |state| state.damage_streams().damage_running(STREAM).orphaned = true,
    ];
    for (harm, is_restored) in harms.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        if is_restored {
            cluster.state = protocol::decode(&protocol::encode(&cluster.state)).unwrap();
        }
        harm(&mut cluster.state);
        assert_makes_no_snapshot(&cluster);
        assert!(stops(|| cluster.append(append(1, 0, 0..1))));
    }
}

#[test]
fn a_leader_whose_charges_have_gone_bad_neither_refuses_a_request_nor_makes_room_for_it() {
    let mut cluster = Cluster::new();
    cluster.apply(submit(request(&opening(1))));
    cluster.state.damage_streams().damage_charges();
    assert!(stops(|| cluster.plan(TICK)));
}
