use std::time::Duration;

use protocol::report::PeerState;

use super::*;
use crate::fixtures::{assert_near, ms};
use crate::peers::constants::trust::{FIRST_QUARANTINE, TOKENS_TO_FORGIVE};
use crate::peers::draft_tree::Outcome;
use crate::peers::scene::{FAST, MIDDLING, Scene, TOO_SLOW, USUAL, author};
use crate::peers::yields::{Conditions, Speed};
use crate::reputation::{Claim, Failure};

/// Quarantines a peer, and returns how long it must wait for its next probe.
fn quarantine(scene: &mut Scene, peer: PeerId) -> Duration {
    scene.peers.pool.quarantine(peer, Failure::Inaccurate, Some(0.8), scene.now);
    let Stage::AwaitingProbe(from) = scene.peer(peer).stage else { panic!() };
    from - scene.now
}

fn token(right: bool, in_time: bool, depth: usize) -> Outcome {
    Outcome::Token { claim: Claim::new(0, 0.8), right, in_time, depth }
}

/// How far a peer that has just passed its trial is trusted, after twenty others have each done `deed`.
fn trust_after(deed: impl Fn(&mut Scene, PeerId)) -> f32 {
    let mut scene = Scene::new(1);
    for _ in 0..20 {
        let peer = scene.hire(0);
        deed(&mut scene, peer);
    }
    scene.peers.pool.newcomers.trust(8)
}

#[test]
fn each_quarantine_is_four_times_as_long_as_the_last_up_to_a_bound() {
    let mut scene = Scene::new(0);
    let peer = scene.add_proven(FAST);
    let waits = [(); 8].map(|()| quarantine(&mut scene, peer).div_duration_f32(FIRST_QUARANTINE));
    assert_eq!(waits, [1.0, 4.0, 16.0, 64.0, 256.0, 1024.0, 1024.0, 1024.0]);
}

#[test]
fn long_good_service_shortens_the_next_quarantine() {
    let mut scene = Scene::new(0);
    let peer = scene.add_proven(FAST);
    (0..3).for_each(|_| _ = quarantine(&mut scene, peer));
    scene.peers.pool.peer_mut(peer).conduct.served = 2 * TOKENS_TO_FORGIVE;
    assert_eq!(quarantine(&mut scene, peer), 4 * FIRST_QUARANTINE);
}

#[test]
fn a_quarantined_peer_is_stopped_and_starts_again_from_nothing() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    scene.last_message(peer);
    quarantine(&mut scene, peer);
    assert_eq!(scene.last_message(peer), Some(Job::Stop));
    // A token that it drafted before then may still turn out to be right.
    scene.peers.pool.score(author(peer), token(true, true, 0), USUAL);
    assert_eq!(scene.peer(peer).conduct.served, 0);
    assert_eq!(scene.peers.counts(), PeerCounts { quarantined: 1, ..PeerCounts::default() });
}

#[test]
#[should_panic = "only for peers cleared to see it"]
fn no_job_begins_on_a_stream_that_the_peer_may_not_see() {
    let mut scene = Scene::new(0);
    let peer = scene.add_proven(FAST);
    scene.peers.pool.begin_job(peer, Slot::default(), StreamId(0), Privacy::Trusted);
}

#[test]
fn a_right_token_serves_a_stream_unless_it_only_anticipated_the_running_pass() {
    let mut scene = Scene::new(0);
    let mut serves = |outcome| {
        let peer = scene.add_newcomer(FAST);
        scene.peers.pool.score(author(peer), outcome, USUAL);
        scene.peer(peer).conduct.served == 1
    };
    assert!(serves(token(true, true, 0)) && serves(token(true, false, 1)));
    assert!(!serves(token(true, false, 0)) && !serves(token(false, true, 1)));
}

#[test]
fn a_member_of_a_team_is_judged_by_the_time_that_it_takes_over_each_right_token() {
    let delivery = |time: Seconds, delivered| {
        let mut scene = Scene::new(0);
        let (peer, time) = (scene.add_proven(FAST), time.duration());
        (0..1_000).for_each(|_| {
            scene.peers.pool.score(author(peer), Outcome::Held { time, delivered }, USUAL)
        });
        scene.model(peer).reputation.delivery()
    };
    // Such a peer is predicted to take about 10 ms for each.
    assert!((0.9..1.1).contains(&delivery(ms(10.0), true)));
    assert!((0.45..0.6).contains(&delivery(ms(20.0), true)));
    assert!(delivery(ms(10.0), false) < 0.04);
    assert_eq!(delivery(ms(0.0), true), delivery(FAST.step, true), "no step is instant");
    assert_near(delivery(Seconds(9.0), true), delivery(USUAL.pass, true));
}

#[test]
fn leaving_in_the_middle_of_a_job_or_under_suspicion_is_held_against_other_newcomers() {
    let finish = |scene: &mut Scene, peer| {
        scene.peers.drafters.get_mut(&StreamId(0)).unwrap().remove(peer);
        scene.peers.pool.end_job(peer, Slot::default(), Prefixes::default());
    };
    assert!(trust_after(|scene, peer| scene.peers.leave(peer)) < 0.7);
    let after_errors = |errors| {
        trust_after(|scene, peer| {
            (0..errors)
                .for_each(|_| scene.peers.pool.score(author(peer), token(false, true, 0), USUAL));
            finish(scene, peer);
            scene.peers.leave(peer);
        })
    };
    assert!(after_errors(0) == 1.0 && after_errors(12) < 0.7);
}

#[test]
fn a_peer_is_worth_less_under_suspicion_and_while_others_as_new_as_it_keep_failing() {
    let mut scene = Scene::new(0);
    let [young, suspect] = [10, 10].map(|served| scene.add_peer(FAST, served, Privacy::Open));
    let pool = &mut scene.peers.pool;
    let worth = |pool: &Pool, peer| pool.worth(author(peer), None, USUAL).best();
    let before = worth(pool, young);
    (0..12).for_each(|_| pool.score(author(suspect), token(false, true, 0), USUAL));
    assert!(worth(pool, suspect) < 0.5 * pool.predict(author(suspect), None, USUAL).best());
    (0..20).for_each(|_| pool.newcomers.failed(0, 1));
    assert!(worth(pool, young) < 0.5 * before);
}

#[test]
fn idle_peers_rank_by_their_speed_and_by_how_soon_they_can_start() {
    let mut scene = Scene::new(0);
    let slow_to_start = Speed { prefill: FAST.prefill * 2.0, ..FAST };
    let peers = [TOO_SLOW, MIDDLING, slow_to_start, FAST].map(|speed| scene.add_proven(speed));
    let ranks = peers.map(|peer| scene.peers.pool.rank(peer));
    assert!(ranks[0] == 0 && ranks.is_sorted_by(|a, b| a < b) && ranks[3] < 200, "{ranks:?}");

    // With no delay at the start, a rank is the peer's worth in hundredths of a token.
    let peer = scene.add_proven(Speed { prefill: ms(0.0), ..MIDDLING });
    let worth = scene.peers.pool.worth(author(peer), None, USUAL).best();
    assert!((0.9..=1.0).contains(&(scene.peers.pool.rank(peer) as f32 / 100.0 / worth)));
}

#[test]
fn a_peer_that_is_too_slow_for_a_quick_model_counts_as_drafting_power_beside_a_slow_one() {
    let power = |small_batch: Seconds| {
        let mut scene = Scene::new(0);
        scene.peers.rank_for(small_batch.duration());
        scene.add_proven(TOO_SLOW);
        scene.peers.supply().drafting_power
    };
    assert!(power(ms(20.0)) == 0.0 && power(ms(240.0)) > 0.5, "{}", power(ms(240.0)));
}

#[test]
fn the_operator_sees_what_a_join_tokens_peers_have_read_and_delivered() {
    let mut scene = Scene::new(2);
    let (good, gone, second_reader) = (scene.hire(0), scene.hire(1), scene.hire(1));
    scene.peers.leave(second_reader);
    scene.draft(good, &[("", "a"), ("a", "b"), ("ab", "x")]);
    scene.pass(0, "abc");
    scene.peers.count_accepted([good, good]);
    scene.peers.leave(gone);
    let uses: Vec<_> = scene.peers.join_tokens().values().copied().collect();
    assert_eq!(uses, [JoinTokenUse { peers: 1, chats_read: 2, accepted_tokens: 2 }]);
    assert_eq!(scene.peers.take_step_counts().merged, 3);
}

#[test]
fn the_operator_sees_each_peers_state_and_speed() {
    let mut scene = Scene::new(1);
    scene.hire(0);
    scene.add_newcomer(FAST);
    scene.assign(&[1.0]);
    let [_, _, failed] = [FAST, TOO_SLOW, FAST].map(|speed| scene.add_proven(speed));
    quarantine(&mut scene, failed);
    let new = scene.next_id();
    scene.peers.join(new, Default::default(), Default::default(), None, scene.now);

    let stats: Vec<_> = scene.peers.stats(USUAL).map(|(_, stats)| stats).collect();
    let states: Vec<_> = stats.iter().map(|it| it.status).collect();
    use PeerState::*;
    assert_eq!(states, [Drafting, Shadow, Ready, TooSlow, Inaccurate, Probing]);
    assert_near(stats[0].steps_per_second.unwrap(), 200.0);
    assert_near(stats[0].round_trip_ms.unwrap(), 2.0);
    assert_eq!([4, 5].map(|at| stats[at].accuracy), [Some(0.8), None]);
    assert_eq!(
        scene.peers.counts(),
        PeerCounts { probing: 1, quarantined: 1, idle: 2, drafting: 2 }
    );
    assert_eq!(scene.peers.supply().connected, 6);
    // An anchor that has run no pass cannot tell who is too slow.
    assert!(scene.peers.stats(Conditions::default()).all(|(_, it)| it.status != TooSlow));
}

#[test]
fn a_token_that_is_accepted_after_its_peer_has_left_is_still_counted() {
    let mut scene = Scene::new(1);
    let peer = scene.add_proven(FAST);
    scene.peers.leave(peer);
    scene.peers.count_accepted([peer, peer]);
    assert_eq!(scene.peers.take_accepted_tokens(), [(peer, 2)].into());
    assert_eq!(scene.peers.join_tokens().values().map(|it| it.accepted_tokens).sum::<u64>(), 2);
}
