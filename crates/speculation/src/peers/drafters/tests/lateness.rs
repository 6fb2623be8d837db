//! When a peer is blamed for being late or silent, and when it is not.

use super::*;

#[test]
fn a_peer_is_not_blamed_for_passes_that_were_too_short_for_a_second_step() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    for _ in 0..100 {
        scene.now -= (USUAL.pass - FAST.step).duration();
        draft_too_late(&mut scene, peer, "a");
    }
    assert!(!scene.peer(peer).conduct.is_suspect());
    assert!(scene.model(peer).reputation.delivery() < 0.3);
}

#[test]
fn a_silent_peer_is_given_a_few_passes_and_never_less_than_a_brief_stall_of_the_network() {
    let Some((PeerState::Unresponsive, short)) = fails(&[], "a", ms(10.0)) else { panic!() };
    assert!((1.0..1.2).contains(&(ms(10.0) * short as f32 / MIN_TIMEOUT)), "{short}");
    assert!(matches!(fails(&[], "a", Seconds(1.0)), Some((PeerState::Unresponsive, 5..=6))));
}

#[test]
fn a_peer_is_not_silent_while_it_prefills_unless_that_takes_far_longer_than_it_should() {
    let mut scene = Scene::new(0);
    scene.add_stream(owned(0, 2_600));
    scene.hire(0);
    let ready_in =
        |scene: &mut Scene| scene.peers.drafters[&StreamId(0)].ready_in(scene.now).unwrap();
    assert_near(ready_in(&mut scene).0, 2.0);
    (0..25).for_each(|_| scene.pass(0, "a"));
    assert_near(ready_in(&mut scene).0, 1.0);
    (0..50).for_each(|_| scene.pass(0, "a"));
    assert_near(ready_in(&mut scene).0, 1.0);
    (0..10).for_each(|_| scene.pass(0, "a"));
    assert!(drafters(&mut scene).jobs.is_empty());
}

#[test]
fn a_long_prefill_corrects_what_the_anchor_believes_of_a_peers_speed_and_a_short_one_does_not() {
    let slowdown = |prompt_tokens| {
        let mut scene = Scene::new(0);
        scene.add_stream(owned(0, prompt_tokens));
        let peer = scene.hire(0);
        scene.now += FAST.latency(5 * prompt_tokens);
        scene.draft(peer, &[("", "a")]);
        scene.model(peer).speed.prefill / FAST.prefill
    };
    assert_near(slowdown(500), 3.0);
    assert_near(slowdown(20), 1.0);
}

#[test]
fn a_job_that_ends_while_its_first_draft_is_late_shows_that_its_peer_is_slower() {
    let slowdown = |passes| {
        let mut scene = Scene::new(0);
        // This should take the peer 50 passes to prefill.
        scene.add_stream(owned(0, 2_600));
        let peer = scene.hire(0);
        (0..passes).for_each(|_| scene.pass(0, "a"));
        scene.end_stream(0);
        scene.model(peer).speed.prefill / FAST.prefill
    };
    assert_near(slowdown(25), 1.0);
    assert_near(slowdown(70), 1.4);
}

#[test]
fn a_peer_is_not_judged_by_the_time_that_a_callers_grammar_takes_to_compile() {
    let mut scene = Scene::new(0);
    let mut owned = owned(0, 200);
    std::sync::Arc::make_mut(&mut owned.request).processors.grammar = Some("start: /a+/".into());
    scene.add_stream(owned);
    let [slow, silent] = [scene.hire(0), scene.hire(0)];
    (0..25).for_each(|_| scene.pass(0, "a"));
    assert_eq!(scene.drafters(0), [slow, silent]);
    scene.draft(slow, &[("", "a")]);
    assert_near(scene.model(slow).speed.prefill.0, FAST.prefill.0);
    (0..25).for_each(|_| scene.pass(0, "a"));
    assert!(!scene.drafters(0).contains(&silent));
}

#[test]
fn a_peer_that_is_always_right_and_always_late_fails_if_the_stream_depends_on_it() {
    let mut scene = Scene::new(1);
    let [best, spare] = [(); 2].map(|()| scene.hire(0));
    drafters(&mut scene).jobs.iter_mut().for_each(|job| job.worth.team = 0.0);
    drafters(&mut scene).jobs[1].worth.alone /= 2.0;
    let mut deliveries = Vec::new();
    while scene.peer(best).failure.is_none() && deliveries.len() < 30 {
        scene.peers.mark_planned();
        [best, spare].iter().for_each(|&peer| scene.draft(peer, &[("", "a")]));
        scene.end_pass(0, "ab");
        deliveries.extend(scene.peer(best).models.most_used().map(|it| it.reputation.delivery()));
    }
    assert!(deliveries[0] == 1.0 && deliveries[1] < 1.0, "nothing is due in its first pass");
    assert!(matches!(scene.peer(best).failure, Some((PeerState::Unresponsive, _))));
    assert_eq!(scene.model(spare).reputation.delivery(), 1.0);
}

/// The passes are as long as a real model's on a CPU.
#[test]
fn a_peer_that_has_long_been_right_is_not_quarantined_for_a_short_spell_of_late_drafts() {
    let mut scene = Scene::new(1);
    scene.conditions.pass = ms(250.0);
    let peer = scene.hire(0);
    for _ in 0..50 {
        scene.draft(peer, &[("", "a")]);
        scene.pass(0, "ab");
    }
    assert!(scene.peer(peer).failure.is_none());
    for late in 1..=8 {
        scene.peers.mark_planned();
        scene.draft(peer, &[("", "a")]);
        scene.end_pass(0, "ab");
        let failure = scene.peer(peer).failure;
        assert!(failure.is_none(), "an honest peer was quarantined after {late} late drafts");
    }
}

#[test]
fn a_good_peer_may_be_late_or_silent_for_seconds_again_and_again_but_not_for_ever() {
    for (pass, is_silent) in
        [10.0, 40.0, 250.0].map(|it| [(ms(it), false), (ms(it), true)]).concat()
    {
        let mut scene = Scene::new(0);
        let mut owned = owned(0, 20);
        std::sync::Arc::make_mut(&mut owned.request).max_tokens = 20_000;
        scene.add_stream(owned);
        scene.conditions.pass = pass;
        let peer = scene.hire(0);
        let fails = [5.0, 5.0, 5.0, 20.0].map(|spell| {
            for _ in 0..100 {
                scene.draft(peer, &[("", "a"), ("a", "b")]);
                scene.pass(0, "abc");
            }
            assert!(!scene.peer(peer).conduct.is_suspect());
            (0..(Seconds(spell) / pass) as usize).any(|_| {
                if is_silent {
                    scene.pass(0, "a")
                } else {
                    draft_too_late(&mut scene, peer, "a")
                }
                scene.peer(peer).failure.is_some()
            })
        });
        assert_eq!(fails, [false, false, false, true], "{pass:?}, silent: {is_silent}");
    }
}

#[test]
fn a_good_peer_that_lost_its_job_for_being_late_is_soon_given_another() {
    let mut scene = Scene::new(2);
    let peer = scene.hire(0);
    for _ in 0..100 {
        scene.draft(peer, &[("", "a"), ("a", "b")]);
        scene.pass(0, "abc");
    }
    (0..30).for_each(|_| draft_too_late(&mut scene, peer, "a"));
    scene.end_stream(0);
    scene.assign(&[1.0]);
    assert_eq!(scene.drafters(1), []);
    (0..10).for_each(|_| scene.peers.run_probes(USUAL.pass.duration(), scene.now));
    scene.assign(&[1.0]);
    assert_eq!(scene.drafters(1), [peer]);
}

/// The anchor's own drafts give each pass as many tokens as the peer has steps, or more, so it can never be in time.
#[test]
fn a_peer_that_the_anchors_own_drafts_overtake_fails_only_if_it_drafts_nothing_ahead() {
    let chain = [("", "a"), ("a", "b"), ("ab", "c"), ("abc", "d")];
    for (text, steps) in ["abcdefgh", "abcdefghi", "abcdefghijkl"]
        .iter()
        .flat_map(|it| (1..=4).map(move |n| (it, n)))
    {
        let mut scene = Scene::new(0);
        let mut owned = owned(0, 20);
        std::sync::Arc::make_mut(&mut owned.request).max_tokens = 20_000;
        scene.add_stream(owned);
        let peer = scene.hire(0);
        let fails = (0..200).any(|_| {
            scene.peers.mark_planned();
            scene.draft(peer, &chain[..steps]);
            scene.end_pass(0, text);
            scene.peer(peer).failure.is_some()
        });
        assert_eq!(fails, steps == 1, "with {steps} steps in each pass of {text:?}");
    }
}
