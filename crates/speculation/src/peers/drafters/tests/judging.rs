//! How a stream's peers are judged by their tokens.

use super::*;

#[test]
fn a_peer_that_is_right_keeps_its_job_and_one_that_is_wrong_soon_loses_it() {
    assert_eq!(fails(&[("", "a"), ("a", "b")], "abc", USUAL.pass), None);
    assert!(matches!(fails(&[("", "x")], "a", USUAL.pass), Some((_, 5..=25))));
}

#[test]
fn a_peer_that_has_given_its_stream_nothing_is_quarantined_on_less_evidence() {
    let passes_until_quarantine = |has_delivered| {
        let mut scene = Scene::new(1);
        let peer = scene.hire(0);
        drafters(&mut scene).jobs[0].has_delivered = has_delivered;
        let has_failed = |_: &usize| {
            draft_too_late(&mut scene, peer, "a");
            scene.peer(peer).failure.is_some()
        };
        (1..200).find(has_failed).expect("it never delivers")
    };
    assert!(passes_until_quarantine(false) < passes_until_quarantine(true));
}

#[test]
fn doubts_from_an_earlier_job_do_not_count_against_one_that_has_only_begun() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    let doubts = Evidence::Shortfall { nats: DOUBTFUL_EVIDENCE };
    scene.peers.pool.peer_mut(peer).conduct.add(0, doubts);
    (0..3).for_each(|_| draft_too_late(&mut scene, peer, "a"));
    assert!(scene.peer(peer).failure.is_none());
    (0..20).for_each(|_| scene.pass(0, "a"));
    assert!(scene.peer(peer).failure.is_some());
}

#[test]
fn an_error_excuses_only_the_empty_pass_that_follows_it() {
    let passes_until_quarantine = |drafts: [&str; 2]| {
        let mut scene = Scene::new(1);
        let peer = scene.hire(0);
        let has_failed = |pass: &usize| {
            draft_too_late(&mut scene, peer, drafts[pass % 2]);
            scene.peer(peer).failure.is_some()
        };
        (1..200).find(has_failed).expect("it never delivers")
    };
    let [right, half_right] = [["a", "a"], ["a", "x"]].map(passes_until_quarantine);
    assert!((2 * right..4 * right).contains(&half_right), "{right} {half_right}");
}

#[test]
fn a_peer_is_not_blamed_when_passes_verify_less_than_it_drafted() {
    let mut scene = Scene::new(1);
    scene.conditions.pass = ms(400.0);
    let peer = scene.hire(0);
    for _ in 0..100 {
        scene.draft(peer, &[("", "a")]);
        scene.pass(0, "a");
        assert!(scene.peer(peer).conduct.soundness() > 0.99);
    }
}

#[test]
fn a_caller_cannot_help_or_harm_a_peers_reputation_with_tokens_that_a_grammar_forces() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    scene.draft(peer, &[("", "a"), ("a", "b")]);
    let mut tree = scene.job(peer).own.clone().unwrap();
    tree.mark_planned();
    assert_eq!(
        score_tree(&mut tree, &tokens("ab"), &[true, false], USUAL, &mut scene.peers.pool)
            .delivered,
        1
    );

    for _ in 0..3 {
        drafters(&mut scene).was_forced = true;
        scene.pass(0, "x");
    }
    assert_eq!(scene.model(peer).reputation.delivery(), 1.0);
}

#[test]
fn a_peer_that_drafted_every_token_of_a_pass_is_not_blamed_however_few_they_were() {
    let mut scene = Scene::new(1);
    // In passes this long, a very accurate peer is expected to deliver many tokens.
    scene.conditions.pass = Seconds(1.0);
    let peer = scene.hire(0);
    (0..500).for_each(|_| scene.score(peer, 0.8, true));
    for _ in 0..8 {
        scene.draft(peer, &[("", "a")]);
        scene.pass(0, "a");
    }
    assert!(scene.peer(peer).conduct.soundness() > 0.99);
}
