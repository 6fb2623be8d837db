//! Several peers on one stream, each on a branch of its own.
//!
//! Peers with the same draft model draft alike, so a second peer on the same branch adds nothing.
//! Each member holds one leaf of the team's tree, follows first choices from it, and reports every
//! step. Whenever a leaf with no holder is clearly likelier than some member's, that member is sent
//! there. So when a first choice fails, what follows the second has usually been drafted already.
//!
//! Where messages hold up the anchor's passes, that would cost more than it gains. The other likely leaves
//! are then [dealt](deal) out as each pass begins, and each member grows a tree from its share and sends it once.

use std::time::Instant;

use protocol::drafting::{Branch, MAX_BRANCHES};

use super::draft_tree::DraftTree;
use super::job::{DraftJob, HeldDraft};
use crate::peers::constants::jobs::{JITTER, MIN_LEAF_CHANCE, OTHERS_PATH, WORTH_MOVING};
use crate::tree::NodeId;

/// For each job, the leaf that it holds.
pub(super) fn leaves(jobs: &[DraftJob], team: &DraftTree) -> Vec<Option<NodeId>> {
    let mut leaves = vec![None; jobs.len()];
    for node in team.tree().nodes() {
        if let Some((author, _)) = team.tree()[node].holder
            && let Some(index) =
                jobs.iter().position(|job| job.author == author && job.own.is_none())
        {
            leaves[index] = Some(node);
        }
    }
    leaves
}

/// Takes the leaves of members whose steps are well overdue. Those members draft by themselves
/// until they are heard from again.
pub(super) fn drop_stalled(
    jobs: &mut [DraftJob],
    team: &mut DraftTree,
    leaves: &mut [Option<NodeId>],
    now: Instant,
) -> Vec<usize> {
    let mut stalled = Vec::new();
    for (index, (job, held)) in jobs.iter_mut().zip(leaves).enumerate() {
        let timeout = 2 * (job.speed.latency(8) + JITTER);
        let is_overdue = |leaf: &mut NodeId| {
            let holder = team.tree()[*leaf].holder.filter(|_| job.held_draft != HeldDraft::Heard);
            holder.is_some_and(|(_, since)| now > since + timeout)
        };
        if let Some(leaf) = held.take_if(is_overdue) {
            team.give_up_on(leaf, now);
            job.leave_team();
            stalled.push(index);
        }
    }
    stalled
}

/// Moves members to the likeliest leaves, choosing the members whose move gains most. Returns the
/// members that moved.
pub(super) fn steer(
    jobs: &[DraftJob],
    team: &mut DraftTree,
    leaves: &mut [Option<NodeId>],
    now: Instant,
) -> Vec<usize> {
    let chances = team.chances();
    let chance = |node: NodeId| chances[node.index()];
    let mut moved = Vec::new();
    for leaf in open_leaves(team, &chances, leaves) {
        let members = jobs.iter().enumerate().filter(|(_, job)| job.own.is_none());
        let gains = members.map(|(index, job)| {
            let at_stake = WORTH_MOVING * leaves[index].map_or(0.0, chance);
            (index, (chance(leaf) - at_stake) * job.worth.team)
        });
        let best = gains.max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((index, _)) = best.filter(|&(_, gain)| gain > 0.0) else { break };
        if let Some(left) = leaves[index].replace(leaf) {
            team.set_holder(left, None);
        }
        team.set_holder(leaf, Some((jobs[index].author, now)));
        moved.push(index);
    }
    moved
}

/// Each job's branches: the leaf that it holds, and a share of those that no one does. A leaf goes to the
/// member that has least to do, and for choice to the one that drafted it, which has computed its path.
pub(super) fn deal(
    jobs: &[DraftJob],
    team: &DraftTree,
    leaves: &[Option<NodeId>],
) -> Vec<Vec<Branch>> {
    let chances = team.chances();
    let branch = |leaf: NodeId| Branch {
        path: team.tree().path(leaf),
        chance: chances[leaf.index()].clamp(f32::MIN_POSITIVE, 1.0),
    };
    let mut hands = Vec::from_iter(leaves.iter().map(|leaf| Vec::from_iter(leaf.map(branch))));
    for leaf in open_leaves(team, &chances, leaves).into_iter().take(MAX_BRANCHES * jobs.len()) {
        let members =
            hands.iter_mut().zip(jobs).filter(|(hand, _)| (1..MAX_BRANCHES).contains(&hand.len()));
        let loads = members.map(|(hand, job)| {
            // A branch that is four times as likely is drafted about twice as far.
            let load: f32 = hand.iter().map(|branch| branch.chance.sqrt()).sum();
            let is_author = team.tree()[leaf].peer() == Some(job.author.peer);
            (load * job.speed.step.0 * if is_author { 1.0 } else { OTHERS_PATH }, hand)
        });
        let Some((_, hand)) = loads.min_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        hand.push(branch(leaf));
    }
    hands
}

/// The leaves that are worth drafting and that no member holds, likeliest first.
fn open_leaves(team: &DraftTree, chances: &[f32], held: &[Option<NodeId>]) -> Vec<NodeId> {
    let chance = |node: NodeId| chances[node.index()];
    let is_open = |&node: &NodeId| {
        chance(node) >= MIN_LEAF_CHANCE && !team.is_extended(node) && !held.contains(&Some(node))
    };
    let mut open: Vec<NodeId> = team.tree().nodes().filter(is_open).collect();
    open.sort_by(|&a, &b| chance(b).total_cmp(&chance(a)));
    open
}
