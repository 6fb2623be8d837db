use protocol::drafting::Job;
use protocol::{CacheScope, OwnedStream, Privacy, StreamId};

use super::*;
use crate::fixtures::{ms, owned};
use crate::peers::PeerId;
use crate::peers::scene::{FAST, MIDDLING, Scene, TOO_SLOW, author, speed};
use crate::window::Window;

/// A peer that has drafted for the stream through one pass, and so can be taken from it.
fn settled(scene: &mut Scene, stream: u128) -> PeerId {
    let peer = scene.hire(stream);
    scene.now += scene.job(peer).prefill.unwrap().expected;
    scene.draft(peer, &[("", "a")]);
    scene.pass(stream, "ab");
    peer
}

/// A round that has valued the streams' jobs, and has not yet changed any.
fn round<'a>(scene: &'a mut Scene, weights: &[f32]) -> Round<'a> {
    let Scene { peers, streams, conditions, now } = scene;
    let streams = streams.values().zip(peers.drafters.values_mut()).zip(weights);
    let bidders = streams.map(|((stream, drafters), &weight)| {
        let demand = Demand { weight, starts_in: Seconds::ZERO, horizon: Seconds(2.0) };
        Bidder { stream, drafters, demand, value: 0.0, margins: Vec::new(), satisfied: false }
    });
    let (bidders, pool) = (bidders.collect(), &mut peers.pool);
    let mut round = Round { bidders, pool, conditions: *conditions, now: *now };
    (0..weights.len()).for_each(|index| round.appraise(index));
    round
}

/// How many of a hundred idle peers a lone stream takes, if it has this share of all streams' weight.
fn team_size(weight: f32, break_even: f32) -> usize {
    let mut scene = Scene::new(1);
    scene.conditions.break_even = break_even;
    (0..100).for_each(|_| _ = scene.add_proven(FAST));
    scene.assign(&[weight]);
    scene.drafters(0).len()
}

#[test]
fn the_stream_that_is_furthest_behind_gets_the_best_peer() {
    let mut scene = Scene::new(2);
    let (middling, fast) = (scene.add_proven(MIDDLING), scene.add_proven(FAST));
    scene.assign(&[0.4, 0.6]);
    assert_eq!([scene.drafters(0), scene.drafters(1)], [[middling], [fast]]);
}

#[test]
fn every_stream_gets_one_peer_before_any_gets_a_second() {
    let mut scene = Scene::new(4);
    (0..4).for_each(|_| _ = scene.add_proven(FAST));
    scene.assign(&[0.2, 0.3, 0.2, 0.3]);
    assert!((0..4).all(|stream| scene.drafters(stream).len() == 1));
}

#[test]
fn a_team_grows_only_while_one_more_member_is_worth_its_messages() {
    let sizes = [0.001, 0.02, 0.2].map(|weight| team_size(weight, 0.05));
    assert!(sizes[0] == 1 && sizes.is_sorted_by(|a, b| a < b) && sizes[2] < 30, "{sizes:?}");
    assert!(team_size(0.2, 0.6) < sizes[2], "a busy anchor has less use for drafts");
}

#[test]
fn a_team_shrinks_when_the_anchor_gets_busier_but_not_for_a_small_change() {
    let mut scene = Scene::new(1);
    (0..100).for_each(|_| _ = scene.add_proven(FAST));
    scene.assign(&[0.2]);
    let team = scene.drafters(0);
    scene.assign(&[0.18]);
    assert_eq!(scene.drafters(0), team);
    scene.assign(&[0.02]);
    assert!((2..team.len()).contains(&scene.drafters(0).len()));
    scene.assign(&[1e-6]);
    assert_eq!(scene.drafters(0).len(), 1, "a stream always keeps one useful peer");
}

#[test]
fn a_peer_that_would_add_nothing_is_not_shown_a_text_and_loses_its_job() {
    let mut scene = Scene::new(1);
    let (fast, _) = (scene.add_proven(FAST), scene.add_proven(TOO_SLOW));
    scene.assign(&[1.0]);
    assert_eq!(scene.drafters(0), [fast]);
    scene.conditions.pass = ms(5.0);
    scene.assign(&[1.0]);
    assert_eq!((scene.drafters(0), scene.last_message(fast)), (vec![], Some(Job::Stop)));
}

#[test]
fn a_stream_takes_anothers_only_peer_when_it_is_well_behind_and_not_when_it_is_a_little() {
    let moves = |weight: f32| {
        let mut scene = Scene::new(2);
        let peer = settled(&mut scene, 0);
        scene.assign(&[0.1, weight]);
        assert_eq!(scene.drafters(0).len() + scene.drafters(1).len(), 1);
        scene.drafters(1) == [peer]
    };
    assert_eq!([0.11, 0.2].map(moves), [false, true]);
}

#[test]
fn a_peer_is_not_moved_before_it_has_drafted_for_one_pass() {
    let mut scene = Scene::new(2);
    let peer = scene.hire(0);
    scene.assign(&[0.1, 0.9]);
    assert_eq!(scene.drafters(0), [peer]);
}

#[test]
fn a_stream_with_no_peer_takes_a_member_of_a_team_rather_than_anyones_only_peer() {
    let mut scene = Scene::new(7);
    (0..5).for_each(|stream| _ = settled(&mut scene, stream));
    let team = [scene.hire(5), scene.hire(5)];
    team.iter().for_each(|&peer| scene.draft(peer, &[("", "a")]));
    scene.pass(5, "ab");
    scene.assign(&[0.1; 7]);
    assert!((0..7).all(|stream| scene.drafters(stream).len() == 1));
}

#[test]
fn a_stream_that_only_trusted_peers_may_see_takes_no_other_however_far_behind_it_is() {
    let mut scene = Scene::new(1);
    settled(&mut scene, 0);
    scene.add_proven(FAST);
    let trusted = scene.add_peer(MIDDLING, 200, Privacy::Trusted);
    scene.add_stream(OwnedStream { privacy: Privacy::Trusted, ..owned(1, 20) });
    scene.assign(&[0.01, 0.99]);
    assert_eq!(scene.drafters(1), [trusted]);
}

#[test]
fn a_peer_reads_all_of_a_long_prompt_only_if_it_has_time_to_or_the_reply_will_be_long() {
    let window = |starts_in, horizon| {
        let mut scene = Scene::new(0);
        scene.add_stream(owned(0, 2_000));
        let peer = scene.add_proven(FAST);
        scene.assign_for([Demand { weight: 1.0, starts_in, horizon }]);
        scene.job(peer).author.window
    };
    assert_ne!(window(Seconds::ZERO, Seconds(2.0)), Window::WHOLE);
    assert_eq!(window(Seconds(2.0), Seconds(2.0)), Window::WHOLE);
    assert_eq!(window(Seconds::ZERO, Seconds(200.0)), Window::WHOLE);
}

#[test]
fn a_member_with_a_narrow_window_reads_the_whole_text_while_the_others_go_on_drafting() {
    let mut scene = Scene::new(0);
    scene.add_stream(owned(0, 2_000));
    let peers = [(); 4].map(|()| scene.add_proven(FAST));
    let whole = |scene: &Scene| {
        peers.iter().filter(|&&it| scene.job(it).author.window == Window::WHOLE).count()
    };
    scene.assign_for([Demand { weight: 1.0, starts_in: Seconds::ZERO, horizon: ms(300.0) }]);
    assert_eq!(whole(&scene), 0);
    peers.iter().for_each(|&peer| scene.draft(peer, &[("", "a")]));
    scene.assign_for([Demand { weight: 1.0, starts_in: Seconds::ZERO, horizon: Seconds(20.0) }]);
    assert!((1..4).contains(&whole(&scene)), "{}", whole(&scene));
}

#[test]
fn a_chats_next_turn_goes_to_the_peer_that_holds_its_history_but_not_in_another_privacy_scope() {
    let reuse = |scope| {
        let mut scene = Scene::new(0);
        scene.add_stream(OwnedStream { cache_scope: CacheScope::new(1), ..owned(0, 2_048) });
        let holder = settled(&mut scene, 0);
        scene.end_stream(0);
        (0..3).for_each(|_| _ = scene.add_proven(speed(220.0)));
        scene.add_stream(OwnedStream { cache_scope: CacheScope::new(scope), ..owned(1, 2_100) });
        scene.assign(&[1e-6]);
        let [peer] = scene.drafters(1)[..] else { panic!() };
        let Some(Job::Start { reuse, .. }) = scene.last_message(peer) else { panic!() };
        assert_eq!(reuse > 0, peer == holder);
        assert_ne!(
            scene.peers.pool.index().holder(&scene.peers.of(&scene.streams[&StreamId(1)]).prefixes),
            Some(peer)
        );
        reuse
    };
    assert_eq!([1, 2].map(reuse), [2_048, 0]);
}

#[test]
fn a_stream_whose_peer_has_gone_quiet_gets_another_before_the_first_is_given_up_on() {
    let mut scene = Scene::new(1);
    let quiet = settled(&mut scene, 0);
    let spare = scene.add_proven(FAST);
    scene.assign(&[0.001]);
    assert_eq!(scene.drafters(0), [quiet]);
    (0..5).for_each(|_| scene.pass(0, "x"));
    (0..2).for_each(|_| scene.assign(&[0.001]));
    assert_eq!(scene.drafters(0), [quiet, spare]);
}

#[test]
fn a_peer_that_is_only_just_worth_a_job_keeps_it_when_passes_get_a_little_shorter() {
    let mut scene = Scene::new(1);
    let peer = scene.add_proven(TOO_SLOW);
    let is_hired = (0..1_000).any(|_| {
        scene.conditions.pass += ms(0.2);
        scene.assign(&[1.0]);
        scene.drafters(0) == [peer]
    });
    assert!(is_hired);
    scene.conditions.pass -= ms(1.0);
    scene.assign(&[1.0]);
    assert_eq!(scene.drafters(0), [peer]);
    scene.conditions.pass -= ms(8.0);
    scene.assign(&[1.0]);
    assert_eq!(scene.drafters(0), []);
}

#[test]
fn a_newcomer_on_trial_neither_serves_a_stream_nor_displaces_its_only_proven_peer() {
    let mut scene = Scene::new(1);
    scene.add_newcomer(FAST);
    scene.assign(&[1e-6]);
    let drafters = scene.peers.of(&scene.streams[&StreamId(0)]);
    assert!(drafters.ready_in(scene.now).is_none());
    let proven = scene.hire(0);
    let job = scene.job(proven).id;
    scene.assign(&[1e-6]);
    assert!(scene.drafters(0).contains(&proven));
    assert_eq!(scene.job(proven).id, job, "its job was ended and begun again");
}

#[test]
fn a_stream_that_no_more_peers_may_read_neither_gains_one_nor_loses_one_to_another_stream() {
    let mut scene = Scene::new(2);
    scene.peers.stream_began(&scene.streams[&StreamId(0)], Some(1), scene.now);
    let reader = settled(&mut scene, 0);
    scene.assign(&[0.01, 0.99]);
    scene.add_proven(FAST);
    scene.assign(&[0.99, 0.01]);
    assert_eq!(scene.drafters(0), [reader]);
    assert!(scene.peers.of(&scene.streams[&StreamId(0)]).may_show(reader), "for a wider window");
}

#[test]
fn a_stream_with_no_peer_chooses_before_one_of_greater_weight_that_has_a_peer() {
    for weights in [[0.3, 0.2], [3.0, 2.0]] {
        let mut scene = Scene::new(2);
        scene.hire(0);
        let idle = scene.add_proven(FAST);
        scene.assign(&weights);
        assert_eq!(scene.drafters(1), [idle]);
    }
}

#[test]
fn a_stream_gives_up_its_peer_more_readily_if_it_can_have_another_instead() {
    let moves = |has_spare| {
        let mut scene = Scene::new(1);
        let trusted = scene.add_peer(FAST, 200, Privacy::Trusted);
        scene.assign(&[0.001]);
        scene.draft(trusted, &[("", "a")]);
        scene.pass(0, "ab");
        if has_spare {
            scene.add_proven(FAST);
        }
        scene.add_stream(OwnedStream { privacy: Privacy::Trusted, ..owned(1, 20) });
        scene.assign(&[0.001, 0.001]);
        scene.drafters(1) == [trusted]
    };
    assert_eq!([false, true].map(moves), [false, true]);
}

#[test]
fn a_member_keeps_its_window_if_reading_the_whole_text_would_take_most_of_the_reply() {
    let mut scene = Scene::new(0);
    scene.add_stream(owned(0, 20_000));
    let peers = [(); 2].map(|()| scene.add_proven(FAST));
    scene.assign(&[1.0]);
    scene.wait(ms(400.0));
    peers.iter().for_each(|&peer| scene.draft(peer, &[("", "a")]));
    scene.pass(0, "ab");
    let jobs = peers.map(|peer| scene.job(peer).id);
    scene.assign(&[1.0]);
    assert_eq!(peers.map(|peer| scene.job(peer).id), jobs);
}

#[test]
fn a_peer_loses_nothing_by_prefilling_while_its_stream_awaits_the_first_token() {
    let demand = Demand { weight: 1.0, starts_in: Seconds(3.0), horizon: Seconds(2.0) };
    assert_eq!([1.0, 3.0, 5.0].map(|it| demand.outlasts(Seconds(it))), [1.0, 1.0, 0.5]);
}

#[test]
fn messages_cost_twice_as_much_when_verifying_takes_half_of_what_drafts_gain() {
    let price = |break_even| {
        let mut scene = Scene::new(1);
        scene.conditions.break_even = break_even;
        let peer = scene.add_proven(FAST);
        let round = round(&mut scene, &[1.0]);
        round.price(author(peer), round.bidders[0].demand, Seconds::ZERO)
    };
    assert_eq!(price(0.5), 2.0 * price(0.0));
}

#[test]
fn a_member_that_is_only_just_worth_its_messages_stays_when_its_stream_needs_a_little_less() {
    let mut scene = Scene::new(1);
    (0..2).for_each(|_| _ = scene.add_proven(FAST));
    let mut has_team = |weight| {
        scene.assign(&[weight]);
        scene.drafters(0).len() == 2
    };
    let mut weights = (0..1_000).map(|step| 1e-5 * 1.02_f32.powi(step));
    let least = weights.find(|&weight| has_team(weight)).unwrap();
    assert_eq!([0.9 * least, 0.6 * least].map(has_team), [true, false]);
}

#[test]
fn the_neediest_stream_is_the_one_that_would_gain_most_from_the_best_working_peer() {
    let mut scene = Scene::new(2);
    assert_eq!(round(&mut scene, &[0.35, 0.1]).neediest(), Some(0));
    settled(&mut scene, 0);
    assert_eq!(round(&mut scene, &[0.35, 0.1]).neediest(), Some(1));
}

#[test]
fn of_two_streams_only_peers_the_better_is_offered_first_and_a_peer_on_trial_never() {
    let mut scene = Scene::new(1);
    let on_trial = scene.add_newcomer(FAST);
    scene.assign(&[1.0]);
    scene.draft(on_trial, &[("", "a")]);
    scene.pass(0, "ab");
    let [middling, _fast] = [1, 2].map(|stream| {
        scene.add_stream(owned(stream, 20));
        settled(&mut scene, stream)
    });
    scene.model(middling).speed = MIDDLING;
    let donors = round(&mut scene, &[0.1; 3]).working_peers().donors;
    assert_eq!(donors.iter().map(|(job, _)| job.bidder).collect::<Vec<_>>(), [2, 1]);
}

#[test]
fn a_private_stream_whose_level_goes_bad_in_memory_stops_the_anchor_before_any_peer_reads_it() {
    let mut scene = Scene::new(0);
    scene.add_stream(OwnedStream { privacy: Privacy::Private, ..owned(0, 20) });
    *scene.stream(0).privacy.damage() = Privacy::Open;
    assert!(crate::fixtures::stops(|| scene.hire(0)));
}
