//! Several peers on one stream, each on a branch of its own.
//!
//! Peers with the same draft model draft alike, so a second peer on the same branch adds nothing.
//! Each member holds one leaf of the team's tree, follows first choices from it, and reports every
//! step. Whenever a leaf with no holder is clearly likelier than some member's, that member is sent
//! there. So when a first choice fails, what follows the second has usually been drafted already.

use std::time::Instant;

use super::draft_tree::DraftTree;
use super::job::DraftJob;
use crate::peers::constants::jobs::{JITTER, MIN_LEAF_CHANCE, WORTH_MOVING};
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
            team.tree()[*leaf].holder.is_some_and(|(_, since)| now > since + timeout)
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
    let is_open = |&node: &NodeId| {
        chance(node) >= MIN_LEAF_CHANCE && !team.is_extended(node) && !leaves.contains(&Some(node))
    };
    let mut open: Vec<NodeId> = team.tree().nodes().filter(is_open).collect();
    open.sort_by(|&a, &b| chance(b).total_cmp(&chance(a)));

    let mut moved = Vec::new();
    for leaf in open {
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
