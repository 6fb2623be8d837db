//! What a stream's peers are told to do, alone and in a team, and how they are judged.

mod holding;
mod judging;
mod lateness;
mod orders;
mod teams;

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

/// Runs a pass that yields "a". The peer drafts `token` in its place, too late for it.
fn draft_too_late(scene: &mut Scene, peer: PeerId, token: &str) {
    scene.peers.mark_planned();
    scene.draft(peer, &[("", token)]);
    scene.end_pass(0, "a");
}
