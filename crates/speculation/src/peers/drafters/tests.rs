//! What a stream's peers are told to do, alone and in a team, and how they are judged.

use protocol::drafting::{Job, Orders, Shape, Step};
use protocol::report::PeerState;
use protocol::{JobId, Position, StreamId};

use super::scoring::score_tree;
use super::*;
use crate::fixtures::{assert_near, ms, owned, spell, tokens};
use crate::peers::constants::jobs::{JITTER, MIN_TIMEOUT, STEPS};
use crate::peers::constants::trust::DOUBTFUL_EVIDENCE;
use crate::peers::scene::{FAST, Scene, USUAL};
use crate::reputation::Evidence;

fn orders(scene: &mut Scene, peer: PeerId) -> Orders {
    let Some(Job::Renew { orders, .. }) = scene.last_message(peer) else { panic!("no orders") };
    orders
}

fn drafters(scene: &mut Scene) -> &mut Drafters {
    scene.peers.drafters.get_mut(&StreamId(0)).unwrap()
}

/// The leaf of the team's tree that each job holds.
fn leaves(scene: &mut Scene) -> Vec<Option<String>> {
    let Drafters { jobs, team, .. } = drafters(scene);
    let path = |leaf: Option<NodeId>| Some(spell(&team.tree().path(leaf?)));
    team::leaves(jobs, team).into_iter().map(path).collect()
}

fn holder(scene: &mut Scene, path: &str) -> PeerId {
    let index = leaves(scene).iter().position(|leaf| leaf.as_deref() == Some(path));
    drafters(scene).jobs[index.expect("no one holds it")].author.peer
}

/// A team of three, whose tree has "a" as its first choice and "b" as its second.
fn team() -> Scene {
    let mut scene = Scene::new(1);
    let peers = [(); 3].map(|()| scene.hire(0));
    peers.iter().for_each(|&peer| scene.draft(peer, &[("", "ab")]));
    scene
}

/// Runs passes, before each of which the peer sends `steps`, until it loses its job. Says how and when.
fn fails(steps: &[(&str, &str)], text: &str, pass: Seconds) -> Option<(PeerState, usize)> {
    let mut scene = Scene::new(1);
    scene.conditions.pass = pass;
    let peer = scene.hire(0);
    scene.draft(peer, &[("", &text[..1])]);
    (1..200).find_map(|passes| {
        scene.pass(0, text);
        let failure = scene.peer(peer).failure;
        assert_eq!(failure.is_some(), scene.drafters(0).is_empty());
        if failure.is_none() {
            scene.draft(peer, steps);
        }
        Some((failure?.0, passes))
    })
}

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

/// Runs a pass that yields "a". The peer drafts `token` in its place, too late for it.
fn draft_too_late(scene: &mut Scene, peer: PeerId, token: &str) {
    scene.peers.mark_planned();
    scene.draft(peer, &[("", token)]);
    scene.end_pass(0, "a");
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
fn a_near_peer_sends_its_tree_just_before_the_next_pass_and_a_far_one_several_times_a_pass() {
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
    assert!(near.shape == Shape::Tree && near.interval.is_zero() && far.due_in.is_zero());
    assert!((2.0..10.0).contains(&(USUAL.pass / Seconds::from(far.interval))));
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
fn a_pass_draws_on_the_most_promising_tree_of_peers_that_are_no_better_as_a_team() {
    let mut scene = Scene::new(1);
    let peers = [(); 3].map(|()| scene.hire(0));
    drafters(&mut scene).jobs.iter_mut().for_each(|job| job.worth.team = job.worth.alone);
    scene.draft(peers[0], &[("", "x")]);
    scene.draft(peers[1], &[("", "a"), ("a", "b")]);
    scene.draft(peers[2], &[("", "y")]);
    assert!(!drafters(&mut scene).has_team());
    assert!(drafters(&mut scene).best_tree().unwrap().0.find(&tokens("ab")).is_some());
}

#[test]
fn members_of_a_team_take_a_branch_each_and_rest_if_there_is_none() {
    let mut scene = team();
    let mut held = leaves(&mut scene);
    held.sort();
    assert_eq!(held, [None, Some("a".into()), Some("b".into())]);
    let second = holder(&mut scene, "b");
    let Orders { branch, shape, .. } = orders(&mut scene, second);
    assert_eq!((branch, shape), (tokens("b"), Shape::Chain));
}

#[test]
fn a_member_follows_its_first_choice_and_a_resting_one_is_sent_to_its_second() {
    let mut scene = team();
    let (first, second) = (holder(&mut scene, "a"), holder(&mut scene, "b"));
    scene.draft(first, &[("a", "cd")]);
    assert_eq!([holder(&mut scene, "ac"), holder(&mut scene, "b")], [first, second]);
    let third = holder(&mut scene, "ad");
    assert_eq!(orders(&mut scene, third).branch, tokens("ad"));
}

#[test]
fn a_member_changes_branch_only_for_a_clearly_likelier_one() {
    let mut scene = team();
    let (first, second) = (holder(&mut scene, "a"), holder(&mut scene, "b"));
    scene.draft(first, &[("a", "cd")]);
    scene.draft(second, &[("b", "e")]);
    scene.draft(first, &[("ac", "fg")]);
    assert_eq!(holder(&mut scene, "be"), second, "\"acg\" is about as likely");
    scene.draft(second, &[("be", "h"), ("beh", "i"), ("behi", "j"), ("behij", "k")]);
    assert_eq!(holder(&mut scene, "acg"), second);
}

#[test]
fn a_member_that_stalls_loses_its_leaf_to_another_and_rejoins_when_it_is_heard_from() {
    let mut scene = team();
    let (stalled, second) = (holder(&mut scene, "a"), holder(&mut scene, "b"));
    scene.wait(ms(25.0));
    scene.draft(second, &[("b", "c")]);
    assert_eq!(holder(&mut scene, "a"), stalled);
    scene.wait(ms(15.0));
    scene.draft(second, &[("bc", "d")]);
    assert_ne!(holder(&mut scene, "a"), stalled);
    assert_eq!(orders(&mut scene, stalled).shape, Shape::Tree);
    scene.draft(stalled, &[("", "a")]);
    assert_eq!(orders(&mut scene, stalled).shape, Shape::Chain);
}

#[test]
fn a_team_goes_on_from_where_the_anchors_own_drafts_end() {
    let (mut scene, mut own) = (team(), OwnDrafts::new(10_000));
    own.add_step(scene.stream(0), "a", &[('c', 0.9)]);
    own.add_step(scene.stream(0), "", &[('z', 0.9)]);
    scene.peers.renew_jobs(&scene.streams, Some(&own), Duration::ZERO, USUAL, scene.now);
    let mut held = leaves(&mut scene);
    held.sort();
    assert_eq!(held, [None, Some("ac".into()), Some("b".into())]);
}

#[test]
fn a_quarantined_members_tokens_leave_the_teams_tree() {
    let mut scene = team();
    let liar = holder(&mut scene, "b");
    scene.draft(liar, &[("b", "c"), ("bc", "d")]);
    (0..50).for_each(|_| scene.score(liar, 1.0, false));
    scene.pass(0, "b");
    assert_eq!(drafters(&mut scene).team.tree().len(), 1);
}

#[test]
fn a_stalled_member_answers_for_the_delay_if_its_leaf_was_right() {
    let delivery_after = |text| {
        let mut scene = team();
        let (stalled, second) = (holder(&mut scene, "a"), holder(&mut scene, "b"));
        scene.wait(ms(40.0));
        scene.draft(second, &[("b", "c")]);
        scene.pass(0, text);
        scene.model(stalled).reputation.delivery()
    };
    // It cost the stream two passes, in which such a team would have drafted eight tokens.
    assert!((0.8..0.87).contains(&delivery_after("ax")) && delivery_after("bx") == 1.0);
}

#[test]
fn a_peer_joins_a_team_only_once_it_has_prefilled() {
    let mut scene = team();
    let peer = scene.hire(0);
    scene.pass(0, "a");
    assert!(scene.job(peer).own.is_some());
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
fn a_member_of_a_team_is_not_judged_as_if_the_stream_depended_on_it_alone() {
    let mut scene = team();
    scene.conditions.pass = ms(15.0);
    (0..2).for_each(|_| scene.pass(0, "x"));
    assert!(scene.drafters(0).iter().all(|&it| scene.model(it).reputation.delivery() == 1.0));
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
fn a_peer_that_would_add_nothing_to_a_team_drafts_by_itself() {
    let mut scene = team();
    let drafters = drafters(&mut scene);
    drafters.jobs[2].worth.team = 0.0;
    drafters.regroup();
    assert_eq!(
        drafters.jobs.iter().map(|it| it.own.is_some()).collect::<Vec<_>>(),
        [false, false, true]
    );
}

#[test]
fn a_peer_that_rejoins_a_team_is_not_overdue_with_the_leaf_that_it_held_before() {
    let mut scene = team();
    assert!(leaves(&mut scene)[0].is_some());
    let later = scene.now + Duration::from_secs(10);
    let drafters = drafters(&mut scene);
    drafters.jobs[0].own = Some(DraftTree::default());
    drafters.regroup();
    drafters.steer(&mut Vec::new(), later);
    assert!(drafters.jobs[0].is_ready() && drafters.jobs[0].own.is_none());
}

#[test]
fn a_team_keeps_its_tree_when_a_new_member_brings_another() {
    let mut scene = team();
    let newcomer = scene.hire(0);
    scene.draft(newcomer, &[("", "x")]);
    assert!(scene.job(newcomer).own.is_none());
    assert!(drafters(&mut scene).team.tree().find(&tokens("a")).is_some());
}

#[test]
fn the_best_member_of_a_team_gets_the_likeliest_leaf() {
    for best in [0, 1] {
        let mut scene = Scene::new(1);
        let peers = [(); 2].map(|()| scene.hire(0));
        drafters(&mut scene).jobs[best].worth.team *= 2.0;
        peers.iter().for_each(|&peer| scene.draft(peer, &[("", "ab")]));
        assert_eq!(holder(&mut scene, "a"), peers[best]);
    }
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

#[test]
fn all_of_a_steps_choices_are_taken_from_a_lone_peer_and_from_a_member_of_a_team() {
    let taken = |peers: usize| {
        let mut scene = Scene::new(1);
        let hired = Vec::from_iter((0..peers).map(|_| scene.hire(0)));
        hired.iter().for_each(|&peer| scene.draft(peer, &[("", "a")]));
        let choice = |token| model::DraftToken { token, confidence: 0.1 };
        let choices = tokens("bcdefg").into_iter().map(choice).collect();
        let steps = vec![Step { path: tokens("a"), choices }];
        let draft = Draft {
            job: scene.job(hired[0]).id,
            version: Position::after(&scene.streams[&StreamId(0)].text),
            steps,
        };
        scene.peers.hear(&scene.streams, hired[0], &draft, 1_000, scene.now);
        drafters(&mut scene).best_tree().unwrap().0.len() - 2
    };
    assert_eq!([1, 3].map(taken), [6, 6]);
}
