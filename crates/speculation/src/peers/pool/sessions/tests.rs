use protocol::drafting::DrafterId;

use super::*;
use crate::fixtures::owned;
use crate::peers::peer::Stage;
use crate::peers::scene::{FAST, Scene};

fn credentials(secret: u32) -> Credentials {
    Credentials { session: Some(Session::of(&secret.to_le_bytes())), ..Credentials::default() }
}

fn name(scene: &mut Scene, id: PeerId, secret: u32) -> PeerId {
    scene.peers.pool.peer_mut(id).credentials = credentials(secret);
    scene.peers.pool.sessions.connect(id, credentials(secret));
    id
}

fn add_proven(scene: &mut Scene, secret: u32) -> PeerId {
    let id = scene.add_proven(FAST);
    name(scene, id, secret)
}

fn connect(scene: &mut Scene, credentials: Credentials) -> PeerId {
    let id = scene.next_id();
    scene.peers.join(id, credentials, Ready::default(), None, scene.now);
    id
}

fn is_proven_with(scene: &mut Scene, credentials: Credentials) -> bool {
    let id = connect(scene, credentials);
    matches!(scene.peer(id).stage, Stage::Idle(_))
}

#[test]
fn only_the_same_secret_with_the_same_join_token_gets_a_proven_peers_record() {
    let mut scene = Scene::new(0);
    let peer = add_proven(&mut scene, 1);
    scene.peers.leave(peer);
    let other_branch = Credentials { join_token: JoinTokenId(7), ..credentials(1) };
    let tries = [Credentials::default(), credentials(2), other_branch, credentials(1)];
    assert_eq!(tries.map(|it| is_proven_with(&mut scene, it)), [false, false, false, true]);
}

#[test]
fn a_copied_secret_takes_the_first_connections_place_and_makes_no_second_peer() {
    let mut scene = Scene::new(1);
    let first = scene.hire(0);
    name(&mut scene, first, 1);
    let copy = scene.next_id();
    let replaced = scene.peers.join(copy, credentials(1), Ready::default(), None, scene.now);
    assert_eq!((replaced, scene.drafters(0)), (Some(first), vec![]));
    scene.peers.leave(first);
    (0..5).for_each(|_| _ = connect(&mut scene, credentials(1)));
    assert_eq!(scene.peers.pool.peers().count(), 1);
}

#[test]
fn reconnecting_clears_no_evidence_and_no_quarantine_is_undone() {
    let mut scene = Scene::new(0);
    let peer = add_proven(&mut scene, 1);
    (0..5).for_each(|_| scene.score(peer, 0.8, false));
    let evidence = scene.peer(peer).conduct.evidence();
    let peer = connect(&mut scene, credentials(1));
    assert!(evidence > 0.0 && scene.peer(peer).conduct.evidence() == evidence);
    scene.peers.pool.quarantine(peer, crate::reputation::Failure::Inaccurate, None, scene.now);
    assert!(!is_proven_with(&mut scene, credentials(1)));
}

#[test]
fn a_peer_that_returns_with_another_drafter_or_was_sent_elsewhere_is_a_stranger() {
    let mut scene = Scene::new(0);
    add_proven(&mut scene, 1);
    let (id, ready) = (scene.next_id(), Ready { drafters: vec![DrafterId(9)], jobs: 1 });
    scene.peers.join(id, credentials(1), ready, None, scene.now);
    assert_eq!(scene.peer(id).conduct.served, 0);

    let given_away = add_proven(&mut scene, 2);
    scene.peers.pool.remove(given_away);
    assert!(!is_proven_with(&mut scene, credentials(2)));
}

#[test]
fn a_peer_that_dropped_a_job_is_proven_again_by_its_next_right_token() {
    let mut scene = Scene::new(1);
    let peer = scene.hire(0);
    name(&mut scene, peer, 1);
    let peer = connect(&mut scene, credentials(1));
    scene.assign(&[1.0]);
    assert!(scene.peer(peer).is_on_trial());
    scene.draft(peer, &[("", "a")]);
    scene.pass(0, "ab");
    assert!(matches!(scene.peer(peer).stage, Stage::Drafting(_)));
}

#[test]
fn a_proven_peer_that_reconnects_as_soon_as_it_has_a_chat_reads_under_twice_its_share() {
    let mut scene = Scene::new(0);
    (0..19).for_each(|_| _ = scene.add_proven(FAST));
    let mut reader = add_proven(&mut scene, 1);
    let read = (0..2_000).filter(|&chat| {
        scene.add_stream(owned(chat, 20));
        scene.assign(&[1.0]);
        let is_shown = scene.drafters(chat).contains(&reader);
        if is_shown {
            reader = connect(&mut scene, credentials(1));
        }
        scene.end_stream(chat);
        while scene.peers.poll_job().is_some() {}
        is_shown
    });
    let read = read.count();
    assert!((1..200).contains(&read), "it read {read} chats");
}

/// How many times its share of 3,000 chats a reader sees, if it delivers nothing and has one connection. After each
/// chat it comes back with the next of so many `sessions`, which it has prepared with `add`.
fn shares_read_by_turns(sessions: u32, add: fn(&mut Scene, u32) -> PeerId) -> f32 {
    let mut scene = Scene::new(0);
    (0..60).for_each(|_| _ = scene.add_proven(FAST));
    (0..39).for_each(|_| _ = scene.add_newcomer(FAST));
    for secret in 0..sessions {
        let peer = add(&mut scene, secret);
        scene.peers.leave(peer);
    }
    let (mut reader, mut read) = (connect(&mut scene, credentials(0)), 0);
    for chat in 0..3_000 {
        scene.add_stream(owned(chat, 20));
        scene.assign(&[0.0]);
        if scene.drafters(chat).contains(&reader) {
            read += 1;
            scene.peers.leave(reader);
            reader = connect(&mut scene, credentials(read % sessions));
        }
        scene.end_stream(chat);
        while scene.peers.poll_job().is_some() {}
    }
    read as f32 / 30.0
}

/// Bug 1480.
#[test]
fn a_reader_gains_nothing_by_taking_turns_with_many_sessions() {
    let add_newcomer = |scene: &mut Scene, secret| {
        let id = scene.add_newcomer(FAST);
        name(scene, id, secret)
    };
    let shares = [1, 20, 2_000].map(|sessions| shares_read_by_turns(sessions, add_newcomer));
    assert!(shares.iter().all(|it| (0.1..2.0).contains(it)), "{shares:?}");

    // Each of these has drafted well before, which earns it one more chat.
    let after_dropping_a_job = |scene: &mut Scene, secret| {
        let id = add_proven(scene, secret);
        scene.peers.pool.peer_mut(id).has_read_for_nothing = true;
        id
    };
    let shares = shares_read_by_turns(20, after_dropping_a_job);
    assert!((0.1..2.0).contains(&shares), "{shares}");
}

#[test]
fn only_the_latest_departures_are_remembered() {
    let mut scene = Scene::new(0);
    for secret in 0..=MAX_DEPARTED as u32 {
        let peer = add_proven(&mut scene, secret);
        scene.peers.leave(peer);
    }
    assert_eq!([0, 1].map(|secret| is_proven_with(&mut scene, credentials(secret))), [false, true]);
}

/// Bug 1776.
#[test]
#[should_panic(expected = "it shed its strike")]
fn a_quarantined_peer_that_reconnects_with_its_session_keeps_its_strikes() {
    let mut scene = Scene::new(0);
    let peer = add_proven(&mut scene, 1);
    scene.peers.pool.quarantine(peer, crate::reputation::Failure::Inaccurate, None, scene.now);
    assert_eq!(scene.peer(peer).strikes, 1);
    scene.peers.leave(peer);
    let peer = connect(&mut scene, credentials(1));
    assert_eq!(scene.peer(peer).strikes, 1, "it shed its strike by reconnecting");
}
