//! Several peers on one stream, each on a branch of its own.
//!
//! Peers with the same draft model guess alike, so a second peer on the same branch adds nothing.
//! Each follows one chain of first choices and reports every step. Whenever an unattended leaf is
//! clearly likelier than the end of someone's chain, that peer is sent there. So when a first choice
//! fails, the continuation of the second has usually been drafted already.

use std::collections::BTreeSet;
use std::time::Instant;

use super::job::{DraftJob, Task};
use crate::draft_tree::DraftTree;
use crate::tree::NodeId;

/// Two peers that follow chains do no better than one that drafts a tree by itself.
pub(crate) const SMALLEST_CREW: usize = 3;

/// No peer is sent to a leaf that is less likely than this.
const MIN_CHANCE: f32 = 0.003;
/// Sending a peer elsewhere costs it a step or two, so the leaf must be this many times likelier.
const WORTH_MOVING: f32 = 2.0;

/// Gives the likeliest leaves to the crew, and returns the seats whose task has changed.
pub(crate) fn steer(crew: &mut [DraftJob], drafts: &DraftTree, now: Instant) -> BTreeSet<usize> {
    let tree = drafts.tree();
    let chances = tree.products(NodeId::ROOT, |guess| guess.chance);
    let chance = |node: NodeId| chances[node.index()];
    let Muster { mut hands, attended, mut changed } = muster(crew, drafts, now);

    // The hands with least to lose come first, and among the idle, the best.
    let at_stake = |&(_, leaf): &Hand| leaf.map_or(0.0, chance);
    hands.sort_by(|a, b| {
        at_stake(a).total_cmp(&at_stake(b)).then(crew[b.0].worth.total_cmp(&crew[a.0].worth))
    });
    let is_open = |&node: &NodeId| {
        chance(node) >= MIN_CHANCE && !drafts.is_extended(node) && !attended.contains(&node)
    };
    let mut leaves: Vec<NodeId> = tree.nodes().filter(is_open).collect();
    leaves.sort_by(|&a, &b| chance(b).total_cmp(&chance(a)));

    let moves = leaves.into_iter().zip(hands);
    for (leaf, (index, _)) in
        moves.take_while(|(leaf, hand)| chance(*leaf) > WORTH_MOVING * at_stake(hand))
    {
        crew[index].send_to(tree.path(leaf), now);
        changed.insert(index);
    }
    changed
}

/// A seat that can be sent somewhere, and the leaf that it is working on.
type Hand = (usize, Option<NodeId>);

#[derive(Default)]
struct Muster {
    hands: Vec<Hand>,
    attended: Vec<NodeId>,
    changed: BTreeSet<usize>,
}

/// Finds where each peer's chain has got to, and stands down any whose branch has died or is
/// another's.
fn muster(crew: &mut [DraftJob], drafts: &DraftTree, now: Instant) -> Muster {
    let proven = crew.iter().filter(|seat| seat.shadow.is_none());
    let soonest_warm = proven.map(|seat| seat.warm_at).min().unwrap_or(now).max(now);
    let mut muster = Muster::default();
    for (index, seat) in crew.iter_mut().enumerate() {
        if seat.shadow.is_some() || seat.is_stalled(now) {
            continue;
        }
        let leaf = match &seat.task {
            Task::Follow(path) => {
                drafts.end_of_chain(path).filter(|leaf| !muster.attended.contains(leaf))
            }
            Task::Wait | Task::Cover(_) => None,
        };
        if leaf.is_none() && seat.task != Task::Wait {
            muster.changed.insert(index);
        }
        seat.task = leaf.map_or(Task::Wait, |leaf| Task::Follow(drafts.tree().path(leaf)));
        muster.attended.extend(leaf);
        if seat.warm_at <= soonest_warm {
            muster.hands.push((index, leaf));
        }
    }
    muster
}
