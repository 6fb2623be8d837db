//! How teams form, and which leaves their members get.

use super::*;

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
fn a_member_of_a_team_is_not_judged_as_if_the_stream_depended_on_it_alone() {
    let mut scene = team();
    scene.conditions.pass = ms(15.0);
    (0..2).for_each(|_| scene.pass(0, "x"));
    assert!(scene.drafters(0).iter().all(|&it| scene.model(it).reputation.delivery() == 1.0));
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
fn only_a_member_of_a_team_has_more_than_four_of_its_choices_taken() {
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
    assert_eq!([1, 3].map(taken), [4, 6]);
}
