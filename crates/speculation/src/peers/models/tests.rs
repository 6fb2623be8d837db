//! How a peer's drafters are probed and judged, and what it gains by naming others: nothing.

use std::time::Duration;

use protocol::Privacy;
use protocol::drafting::{Job, Ready, Slot};
use stand_in::{StandInDraft, Weights};

use super::*;
use crate::Slots;
use crate::fixtures::{assert_near, ms};
use crate::peers::PeerId;
use crate::peers::constants::probes::{FIRST_RECHECK, QUICK_PASS};
use crate::peers::draft_tree::Outcome;
use crate::peers::id::Author;
use crate::peers::peer::Stage;
use crate::peers::scene::{FAST, MIDDLING, Scene, USUAL, author};
use crate::reputation::{Claim, Failure};

fn ready(drafters: &[u64]) -> Ready {
    Ready { drafters: drafters.iter().copied().map(DrafterId).collect(), jobs: 1 }
}

/// Joins a peer whose drafters have these agreements, and are numbered from 1.
fn join(scene: &mut Scene, agreements: &[f32]) -> (PeerId, Slots) {
    let (id, mut slots) = (scene.next_id(), Slots::default());
    for (name, &agreement) in (1..).map(DrafterId).zip(agreements) {
        slots.insert(name, Box::new(StandInDraft::new(Weights::built_in(), agreement)));
    }
    scene.peers.join(id, Default::default(), slots.ready(), None, scene.now);
    (id, slots)
}

/// Has that peer answer until it is asked no more. Each of its steps takes `step_ms`.
fn answer(scene: &mut Scene, slots: &mut Slots, step_ms: u64) {
    scene.peers.run_probes(QUICK_PASS, scene.now);
    while let Some((id, slot, job)) = scene.peers.poll_job() {
        slots.handle(slot, job, scene.now);
        while slots.begin_step(scene.now).is_some() {
            scene.now += Duration::from_millis(step_ms);
            slots.end_step(scene.now);
            while let Some(draft) = slots.poll_draft(scene.now) {
                scene.peers.hear(&scene.streams, id, &draft, u32::MAX, scene.now);
            }
        }
    }
}

fn usable(scene: &Scene, id: PeerId) -> Vec<u64> {
    scene.peer(id).models.usable().iter().map(|model| model.id.0).collect()
}

fn with_two_drafters() -> (Scene, PeerId, [Author; 2]) {
    let mut scene = Scene::new(0);
    let id = scene.add_terminal(&[(FAST, 0.6), (FAST, 0.7)], 2, 200, Privacy::Open);
    let slots = [0, 1].map(|name| Slot { drafter: DrafterId(name), lane: 0 });
    (scene, id, slots.map(|slot| Author { slot, ..author(id) }))
}

fn score(scene: &mut Scene, author: Author, right: bool) {
    let outcome = Outcome::Token { claim: Claim::new(0, 0.9), right, in_time: true, depth: 0 };
    scene.peers.pool.score(author, outcome, USUAL);
}

#[test]
fn each_drafter_is_probed_and_a_peer_is_quarantined_only_if_none_passes() {
    let mut scene = Scene::new(0);
    let (id, mut slots) = join(&mut scene, &[0.0, 0.7, 1.0]);
    answer(&mut scene, &mut slots, 5);
    assert_eq!((usable(&scene, id), scene.peer(id).strikes), (vec![2, 3], 0));
    assert!(scene.peer(id).has_passed_probe());

    let (id, mut slots) = join(&mut scene, &[0.0, 0.0]);
    answer(&mut scene, &mut slots, 5);
    assert_eq!((usable(&scene, id), scene.peer(id).strikes), (vec![], 1));
}

#[test]
fn a_drafter_that_was_timed_in_a_busy_moment_is_timed_again_less_and_less_often() {
    let mut scene = Scene::new(0);
    let (id, mut slots) = join(&mut scene, &[0.8]);
    for (wait, step_ms, believed_ms) in
        [(0, 40, 40), (2, 20, 20), (1, 5, 20), (2, 30, 20), (12, 5, 5)]
    {
        scene.now += FIRST_RECHECK * wait;
        answer(&mut scene, &mut slots, step_ms);
        assert_near(1e3 * scene.peer(id).models.usable()[0].speed.step.0, believed_ms as f32);
    }
}

#[test]
fn a_peer_whose_large_drafter_cannot_keep_up_is_timed_again_and_stays_under_suspicion() {
    let mut scene = Scene::new(1);
    scene.conditions.pass = ms(80.0);
    let id = scene.add_terminal(&[(FAST, 0.7), (MIDDLING, 1.0)], 1, 200, Privacy::Open);
    scene.assign(&[1.0]);
    let has_ended = |_: &usize| {
        // The token is right, but it comes too late for the pass.
        scene.peers.mark_planned();
        scene.draft(id, &[("", "a")]);
        scene.end_pass(0, "a");
        scene.assign(&[1.0]);
        assert_eq!(scene.peer(id).failure, None);
        scene.drafters(0).is_empty()
    };
    assert!(matches!((1..20).find(has_ended), Some(2..)));
    assert_eq!(scene.peer(id).models.next_to_probe(), Some((DrafterId(1), false)));
    assert!(scene.peer(id).conduct.is_suspect());
}

#[test]
fn a_drafter_that_a_working_peer_adds_gets_no_job_until_it_has_been_probed() {
    let mut scene = Scene::new(1);
    let id = scene.hire(0);
    scene.peers.set_ready(id, ready(&[0, 7]), scene.now);
    assert_eq!((scene.drafters(0), usable(&scene, id)), (vec![id], vec![0]));
    scene.end_stream(0);
    scene.peers.run_probes(QUICK_PASS, scene.now);
    let (_, slot, job) = std::iter::from_fn(|| scene.peers.poll_job()).last().unwrap();
    assert!(slot.drafter == DrafterId(7) && matches!(job, Job::Start { .. }));
    assert_eq!(scene.peer(id).conduct.served, 200, "it keeps its standing");
}

#[test]
fn a_peer_that_takes_a_drafter_back_is_a_newcomer_again_and_shortens_no_quarantine() {
    let mut scene = Scene::new(1);
    let id = scene.hire(0);
    scene.peers.set_ready(id, ready(&[7]), scene.now);
    assert_eq!((scene.drafters(0), scene.last_message(id)), (vec![], Some(Job::Stop)));
    assert_eq!((usable(&scene, id), scene.peer(id).conduct.served), (vec![], 0));

    scene.peers.pool.quarantine(id, Failure::Inaccurate, None, scene.now);
    let stage = scene.peer(id).stage;
    scene.peers.set_ready(id, ready(&[8]), scene.now);
    assert!(stage == scene.peer(id).stage && stage != Stage::AwaitingProbe(scene.now));
}

#[test]
fn one_drafters_good_record_makes_no_other_drafters_confidence_believed() {
    let (mut scene, id, [good, other]) = with_two_drafters();
    let chance = |scene: &Scene, author: Author| {
        scene.peer(id).model(author.slot).reputation.chance(Claim::new(0, 0.9))
    };
    let before = chance(&scene, other);
    (0..500).for_each(|_| score(&mut scene, good, true));
    assert!(chance(&scene, good) > 0.95 && chance(&scene, other) == before);
}

#[test]
fn a_peer_that_spreads_its_lies_over_its_drafters_is_caught_no_later() {
    let lies = |drafters: usize| {
        let (mut scene, id, authors) = with_two_drafters();
        let is_caught = |lie: &usize| {
            score(&mut scene, authors[lie % drafters], false);
            scene.peer(id).conduct.failure().is_some()
        };
        (1..100).find(is_caught).unwrap()
    };
    assert!(lies(2) <= lies(1));
}

#[test]
fn an_untried_drafter_is_expected_to_surprise_as_the_most_used_one_did() {
    let (mut scene, id, [used, untried]) = with_two_drafters();
    for token in 0..2_000 {
        score(&mut scene, used, token % 4 != 0);
        scene.peers.pool.score_pass(
            used,
            None,
            (usize::from(token % 4 == 0), true),
            USUAL.pass,
            USUAL,
        );
    }
    let peer = scene.peer(id);
    let [used, untried] = [used, untried].map(|author| peer.model(author.slot));
    assert_near(peer.models.accuracy(untried), peer.models.accuracy(used) + 0.05);
    assert!(peer.models.delivery(untried) < 0.3);
}
