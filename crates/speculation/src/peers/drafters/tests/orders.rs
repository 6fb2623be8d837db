//! What a peer that drafts alone is told, and what is taken from it.

use protocol::drafting::{MAX_CHOICES, USUAL_CHOICES};

use super::*;

#[test]
fn a_peer_whose_steps_were_lost_is_told_once_to_start_its_tree_afresh() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    let mut shapes_after = |steps: &[(&str, &str)]| {
        scene.draft(peer, steps);
        while scene.peers.poll_job().is_some() {}
        scene.peers.renew_jobs(&scene.streams, None, Duration::ZERO, USUAL, scene.now);
        Vec::from_iter(std::iter::from_fn(|| match scene.peers.poll_job()? {
            (.., Job::Renew { orders, .. }) => Some(orders.shape),
            _ => None,
        }))
    };
    assert_eq!(shapes_after(&[("a", "b")]), [Shape::Chain, Shape::Tree]);
    assert_eq!(shapes_after(&[("", "a"), ("a", "b")]), [Shape::Tree]);
}

#[test]
fn a_near_peer_sends_its_tree_just_before_the_next_pass_and_a_far_one_just_before_a_later_pass() {
    let orders_at = |round_trip| {
        let mut scene = Scene::new(1);
        let peer = scene.hire(0);
        drafters(&mut scene).jobs[0].speed.round_trip = round_trip;
        scene.draft(peer, &[("", "a")]);
        scene.pass(0, "ab");
        orders(&mut scene, peer)
    };
    let (near, far) = (orders_at(ms(10.0)), orders_at(ms(100.0)));
    assert_near((near.due_in + JITTER).as_secs_f32(), 0.8 * 0.040 - 0.010);
    assert!(near.shape == Shape::Tree && near.interval.is_zero());
    assert_near((far.due_in + JITTER).as_secs_f32(), 2.8 * 0.040 - 0.100);
    assert_near(USUAL.pass / Seconds::from(far.interval), 2.0);
}

#[test]
fn a_peer_cannot_save_up_steps_to_flood_the_anchor_with() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    (0..5).for_each(|_| scene.pass(0, "a"));
    assert_eq!(scene.job(peer).allowance, 2 * usize::from(STEPS));
    scene.draft(peer, &[("", "a"); 200]);
    assert_eq!(scene.job(peer).allowance, 0);
    scene.pass(0, "a");
    assert_eq!(scene.job(peer).allowance, usize::from(STEPS));
}

#[test]
fn a_late_draft_shows_that_its_peer_is_alive_and_one_for_an_earlier_job_does_not() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    scene.pass(0, "a");
    let mut send = |job: Option<JobId>| {
        let choices = vec![model::DraftToken { token: model::Token(1), confidence: 0.5 }];
        let steps = ["", "a"].map(|path| Step { path: tokens(path), choices: choices.clone() });
        let draft = Draft {
            job: job.unwrap_or(scene.job(peer).id),
            version: Position(20),
            steps: steps.into(),
        };
        scene.peers.hear(&scene.streams, peer, &draft, 1_000, scene.now);
        (scene.peers.take_step_counts(), scene.job(peer).is_ready())
    };
    assert_eq!(send(Some(JobId(0))), (StepCounts { merged: 0, late: 0, unwanted: 2 }, false));
    assert_eq!(send(None), (StepCounts { merged: 1, late: 1, unwanted: 0 }, true));
}

#[test]
fn a_peer_is_told_its_window_and_is_not_taken_to_hold_more_than_it_has_read() {
    let mut scene = Scene::new(0);
    scene.add_stream(owned(0, 4_000));
    let narrow = scene.add_proven(FAST);
    scene.assign(&[1e-6]);
    let Some(Job::Start { window, .. }) = scene.last_message(narrow) else { panic!() };
    assert_eq!(window, scene.job(narrow).author.window.0);
    scene.now += FAST.latency(Window(window).tokens(4_000));
    scene.draft(narrow, &[("", "a")]);
    assert_near(scene.model(narrow).speed.prefill.0, FAST.prefill.0);

    let (unready, text) = (scene.hire(0), drafters(&mut scene).prefixes.clone());
    scene.end_stream(0);
    assert_eq!([narrow, unready].map(|it| scene.peer(it).cached.1.shared_with(&text)), [0, 0]);
}

#[test]
fn a_peer_is_told_of_a_requests_penalties_so_that_it_drafts_as_the_anchor_samples() {
    let penalty_sent = |presence_penalty| {
        let mut scene = Scene::new(1);
        let request = std::sync::Arc::make_mut(&mut scene.stream(0).request);
        request.processors.presence_penalty = presence_penalty;
        let peer = scene.hire(0);
        let Some(Job::Start { processing, .. }) = scene.last_message(peer) else { panic!() };
        processing.map(|it| it.processors.presence_penalty)
    };
    assert_eq!([0.0, 0.5].map(penalty_sent), [None, Some(0.5)]);
}

#[test]
fn a_pass_is_planned_from_the_tail_of_a_tree_that_has_not_been_scored_yet() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    scene.draft(peer, &[("", "ax"), ("a", "b"), ("x", "y")]);
    scene.peers.mark_planned();
    scene.stream(0).extend(tokens("a"), 0, &[]);
    scene.peers.verified(&scene.streams[&StreamId(0)], &tokens("a"), USUAL, scene.now);
    let (tree, end) = drafters(&mut scene).best_tree().unwrap();
    assert_eq!(Vec::from_iter(tree.children(end).map(|(_, token)| token)), tokens("b"));

    scene.peers.mark_planned();
    let served = scene.peer(peer).conduct.served;
    scene.draft(peer, &[("b", "c")]);
    assert_eq!(scene.peer(peer).conduct.served, served + 1, "a draft has it scored first");
    let own = scene.job(peer).own.as_ref().unwrap();
    assert_eq!(["b", "bc"].map(|path| own.was_planned(&tokens(path))), [true, false]);
}

#[test]
fn a_lone_peer_may_offer_unlikely_choices_once_it_has_delivered_a_right_token() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    let mut choices_after = |text| {
        scene.draft(peer, &[("", "a")]);
        scene.pass(0, text);
        let Some(Job::Renew { breadth, .. }) = scene.last_message(peer) else {
            panic!("no orders")
        };
        usize::from(breadth.choices)
    };
    assert_eq!(["x", "ab"].map(&mut choices_after), [USUAL_CHOICES, MAX_CHOICES]);
}
