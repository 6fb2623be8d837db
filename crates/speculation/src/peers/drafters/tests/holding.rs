//! Teams whose members hold their steps, where messages interrupt passes.

use super::*;

/// A team of two on an anchor that messages interrupt. It has just been told to go on from a tree whose
/// leaves are "a", "b", "c" and "d".
fn holding_team() -> Scene {
    let mut scene = Scene::new(1);
    scene.peers.note_that_messages_interrupt();
    let peers = [(); 2].map(|()| scene.hire(0));
    peers.iter().for_each(|&peer| scene.draft(peer, &[("", "abcd")]));
    renewals(&mut scene);
    renew(&mut scene);
    scene
}

/// Another pass begins, with the same text.
fn renew(scene: &mut Scene) {
    scene.peers.renew_jobs(&scene.streams, None, USUAL.pass.duration(), USUAL, scene.now);
}

/// Empties the outbox. Returns whether each renewal has its steps held, and its branches.
fn renewals(scene: &mut Scene) -> Vec<(bool, Vec<String>)> {
    let messages = std::iter::from_fn(|| scene.peers.poll_job());
    let renewals = messages.filter_map(|(.., job)| {
        let Job::Renew { orders, breadth, .. } = job else { return None };
        assert!(breadth.branches.first().is_none_or(|first| first.path == orders.branch));
        let paths = breadth.branches.iter().map(|branch| spell(&branch.path));
        Some((!orders.due_in.is_zero(), paths.collect()))
    });
    renewals.collect()
}

#[test]
fn where_messages_interrupt_passes_every_likely_leaf_is_dealt_to_one_member_for_the_whole_pass() {
    let mut scene = holding_team();
    let hands = renewals(&mut scene);
    assert!(hands.len() == 2 && hands.iter().all(|&(is_held, _)| is_held), "{hands:?}");
    let mut dealt = Vec::from_iter(hands.into_iter().flat_map(|(_, paths)| paths));
    dealt.sort();
    assert_eq!(dealt, ["a", "b", "c", "d"]);

    let first = holder(&mut scene, "a");
    scene.draft(first, &[("a", "ef"), ("ae", "gh")]);
    assert_eq!(renewals(&mut scene), []);
}

#[test]
fn after_a_token_that_no_one_foresaw_the_first_step_comes_at_once_and_is_then_shared_out() {
    let mut scene = holding_team();
    renewals(&mut scene);
    scene.pass(0, "z");
    assert_eq!(renewals(&mut scene), [(false, vec![]), (false, vec![])]);
    let first = holder(&mut scene, "");
    scene.draft(first, &[("", "abc")]);
    let hands = renewals(&mut scene);
    assert!(hands.len() == 2 && hands.iter().all(|&(is_held, _)| is_held), "{hands:?}");
}

#[test]
fn a_member_that_holds_its_steps_is_overdue_only_if_it_never_sends_them() {
    let mut scene = holding_team();
    let (answers, silent) = (holder(&mut scene, "a"), holder(&mut scene, "b"));
    scene.draft(answers, &[("a", "e")]);
    let is_member = |scene: &mut Scene| {
        scene.wait(USUAL.pass);
        renew(scene);
        [answers, silent].map(|peer| scene.job(peer).is_ready())
    };
    assert_eq!([is_member(&mut scene), is_member(&mut scene)], [[true, true], [true, false]]);
}

#[test]
fn a_member_whose_draft_has_missed_a_pass_is_told_to_send_the_next_sooner() {
    let mut scene = holding_team();
    let (prompt, late) = (holder(&mut scene, "a"), holder(&mut scene, "b"));
    scene.draft(prompt, &[("a", "ef")]);
    scene.end_pass(0, "a");
    let [prompt, late] = [prompt, late].map(|peer| scene.job(peer).hold(USUAL.pass.duration()));
    assert!(late < prompt.mul_f32(0.97), "{late:?} {prompt:?}");
}
