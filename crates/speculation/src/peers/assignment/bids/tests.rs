//! Which drafter a job gets, and when a peer gets a second job.

use protocol::drafting::{Job, Slot};
use protocol::{AnchorId, CacheScope, OwnedStream, Privacy, StreamId};

use super::*;
use crate::fixtures::{ms, owned};
use crate::peers::Demand;
use crate::peers::scene::{FAST, Scene, speed};
use crate::seconds::Seconds;

/// A peer with a small drafter, and with a nearly perfect one that makes 25 steps a second.
fn add_terminal(scene: &mut Scene, jobs: u8) -> PeerId {
    scene.add_terminal(&[(FAST, 0.7), (speed(25.0), 1.0)], jobs, 200, Privacy::Open)
}

fn drafters_used(scene: &Scene) -> Vec<u64> {
    let mut used: Vec<_> = scene.jobs(0).iter().map(|job| job.author.slot.drafter.0).collect();
    used.sort_unstable();
    used
}

fn assign_long_reply(scene: &mut Scene) {
    scene.assign_for([Demand { weight: 1.0, starts_in: Seconds::ZERO, horizon: Seconds(60.0) }]);
}

/// Each of a stream's jobs drafts a right token for a pass.
fn deliver(scene: &mut Scene, stream: u128) {
    let jobs: Vec<_> = scene.jobs(stream).iter().map(|job| job.id).collect();
    jobs.into_iter().for_each(|job| scene.draft_for(stream, job, &[("", "a")]));
    scene.pass(stream, "ab");
}

/// A fast peer that takes so many jobs at once is drafting for stream 0.
fn with_working_peer(jobs: u8, served: u32) -> (Scene, PeerId) {
    let mut scene = Scene::new(1);
    scene.conditions.break_even = 0.3;
    let peer = scene.add_terminal(&[(FAST, 0.8)], jobs, served, Privacy::Open);
    scene.assign(&[0.01]);
    deliver(&mut scene, 0);
    (scene, peer)
}

/// The same peer drafts for stream 1 as well.
fn with_shared_peer() -> (Scene, PeerId) {
    let (mut scene, peer) = with_working_peer(2, 200);
    assert_eq!(second_stream(&mut scene, owned(1, 20)), [peer]);
    deliver(&mut scene, 1);
    (scene, peer)
}

/// Adds a stream, and returns the peers that it gets.
fn second_stream(scene: &mut Scene, stream: OwnedStream) -> Vec<PeerId> {
    scene.add_stream(stream);
    scene.assign(&[0.01; 2]);
    scene.drafters(1)
}

#[test]
fn the_longer_the_passes_the_larger_the_drafter() {
    let used = |pass| {
        let mut scene = Scene::new(1);
        scene.conditions.pass = pass;
        add_terminal(&mut scene, 1);
        assign_long_reply(&mut scene);
        drafters_used(&scene)
    };
    assert_eq!([ms(40.0), ms(400.0)].map(used), [[0], [1]]);
}

#[test]
fn a_stream_changes_to_a_smaller_drafter_when_its_passes_get_short() {
    let mut scene = Scene::new(1);
    scene.conditions.pass = ms(400.0);
    add_terminal(&mut scene, 1);
    assign_long_reply(&mut scene);
    deliver(&mut scene, 0);
    scene.conditions.pass = ms(80.0);
    assign_long_reply(&mut scene);
    assert_eq!(drafters_used(&scene), [0]);
}

#[test]
fn a_peers_small_drafter_covers_until_its_large_one_has_read_the_prompt() {
    let mut scene = Scene::new(0);
    scene.conditions.pass = ms(400.0);
    scene.add_stream(owned(0, 400));
    add_terminal(&mut scene, 2);
    assign_long_reply(&mut scene);
    assert_eq!(drafters_used(&scene), [0, 1]);
    deliver(&mut scene, 0);
    assign_long_reply(&mut scene);
    assert_eq!(drafters_used(&scene), [1]);
}

#[test]
fn a_peer_drafts_for_two_streams_only_while_the_idle_peers_are_much_worse() {
    let is_shared = |idle_steps_per_s| {
        let (mut scene, peer) = with_working_peer(2, 200);
        scene.add_proven(speed(idle_steps_per_s));
        let is_shared = second_stream(&mut scene, owned(1, 20)).contains(&peer);
        assert!(scene.drafters(0).contains(&peer));
        is_shared
    };
    assert_eq!([40.0, 200.0].map(is_shared), [true, false]);
}

#[test]
fn no_second_stream_goes_to_a_peer_that_takes_one_job_or_has_served_little() {
    for (jobs, served) in [(1, 200), (2, 20)] {
        let (mut scene, _) = with_working_peer(jobs, served);
        assert_eq!(second_stream(&mut scene, owned(1, 20)), []);
    }
}

#[test]
fn no_stream_shares_a_peer_that_may_not_see_it_or_that_its_grammar_could_hold_up() {
    let mut constrained = owned(1, 20);
    let request = std::sync::Arc::make_mut(&mut constrained.request);
    request.processors.grammar = Some("start: /a+/".into());
    for stream in [OwnedStream { privacy: Privacy::Trusted, ..owned(1, 20) }, constrained] {
        assert_eq!(second_stream(&mut with_working_peer(2, 200).0, stream), []);
    }
}

#[test]
fn a_working_peer_reuses_what_its_other_lane_holds_only_in_the_same_privacy_scope() {
    let reuse = |scope| {
        let in_scope = |scope| OwnedStream { cache_scope: CacheScope::new(scope), ..owned(1, 65) };
        let (mut scene, peer) = with_working_peer(2, 200);
        second_stream(&mut scene, in_scope(1));
        deliver(&mut scene, 1);
        scene.end_stream(1);
        assert_eq!(second_stream(&mut scene, in_scope(scope)), [peer]);
        let Some(Job::Start { reuse, .. }) = scene.last_message(peer) else { panic!() };
        reuse
    };
    assert_eq!([1, 2].map(reuse), [64, 0]);
}

#[test]
fn a_peer_that_serves_one_stream_and_lies_to_the_other_loses_both() {
    let (mut scene, peer) = with_shared_peer();
    let is_caught = |_| {
        deliver(&mut scene, 0);
        scene.draft_for(1, scene.jobs(1)[0].id, &[("", "x")]);
        scene.pass(1, "a");
        scene.peer(peer).failure.is_some()
    };
    assert!((0..25).any(is_caught));
    assert_eq!([scene.drafters(0), scene.drafters(1)], [[]; 2]);
    let stops = std::iter::from_fn(|| scene.peers.poll_job()).filter(|it| it.2 == Job::Stop);
    assert_eq!(stops.map(|(_, Slot { lane, .. }, _)| lane).collect::<Vec<_>>(), [0, 1]);
}

#[test]
fn a_peer_that_leaves_is_lost_to_both_its_streams_and_one_whose_stream_ends_keeps_the_other() {
    let (mut scene, peer) = with_shared_peer();
    scene.peers.leave(peer);
    assert_eq!([scene.drafters(0), scene.drafters(1)], [[]; 2]);

    let (mut scene, peer) = with_shared_peer();
    scene.end_stream(0);
    assert_eq!((scene.drafters(1), scene.peers.counts().drafting), (vec![peer], 1));
}

#[test]
fn a_peer_with_two_streams_has_one_ticket_and_is_not_sent_away_from_either() {
    let (Scene { mut peers, streams, .. }, _) = with_shared_peer();
    let tickets = [0, 1].map(|id| peers.refer(&streams[&StreamId(id)], AnchorId(1)).len());
    assert_eq!(tickets, [1, 0]);
    assert!(streams.values().all(|stream| peers.send_drafters(stream, AnchorId(1)).is_empty()));
}
