//! Who belongs to the cluster, and which one change to that should come next. No I/O.
//!
//! A voter that restarts must hear from everyone to whom it may have made a promise (see `rejoin`).
//! The replicas that it must hear from are marked *consulted*. A replica has that mark for the
//! whole time in which it could campaign: the mark is committed before its promotion to voter, and
//! removed only once its demotion is committed.
//!
//! A cluster with a witness has four or six voters, so that any two quorums share two of them. Its
//! voters are *locked*, which lets one that restarts go on without hearing from all. That is not safe
//! beside a quorum of any other list of voters. So they are locked only once their list is committed,
//! and an entry that unlocks them is committed before the list changes again.
//!
//! With no witness, an even number of voters is locked only while the sites keep a dead one from losing its
//! vote. Only the dead then have the mark, and a restarted voter must hear from all the rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use openraft::Membership;
use protocol::{Address, AnchorId, Site, vital_sites};
use serde::{Deserialize, Serialize};

use crate::extensions::Extensions;
use crate::membership::spread::{Candidate, Spread, can_be_locked, fewest_voters};

pub(crate) fn has_witness<'a>(mut members: impl Iterator<Item = &'a Member>) -> bool {
    members.any(|member| member.witness && !member.leaving)
}

pub(crate) fn is_locked(members: &Membership<AnchorId, Member>) -> bool {
    members.nodes().any(|(_, member)| member.locked)
}

/// Whether any quorum of the voters may restart together. That is safe against only one old disk, which an
/// operator accepts by adding a witness.
pub(crate) fn any_quorum_resumes(members: &Membership<AnchorId, Member>) -> bool {
    is_locked(members) && has_witness(members.nodes().map(|(_, member)| member))
}

/// Whether the cluster has too few voters and the replica `id` could be another. A witness also waits
/// for the voters to be locked, since that is what it is there for.
pub(crate) fn awaits_vote(members: &Membership<AnchorId, Member>, id: AnchorId) -> bool {
    let Some(own) = members.get_node(&id).filter(|own| !own.leaving) else { return false };
    let voters = Vec::from_iter(members.voter_ids());
    let sites = || voters.iter().filter_map(|id| members.get_node(id)).map(|voter| &voter.site);
    let has_witness = has_witness(members.nodes().map(|it| it.1));
    let spread = Spread::new(members.nodes().map(|(_, it)| &it.site), has_witness);
    // Voters that survive the loss of any site are enough, since one more might not.
    let are_too_few = voters.len() < fewest_voters(has_witness) && !vital_sites(sites()).is_empty();
    (are_too_few && !voters.contains(&id) && spread.allows(sites(), sites().chain([&own.site])))
        || (own.witness && can_be_locked(voters.len()) && !is_locked(members))
}

/// What the log records of each replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Where the others reach it.
    pub address: Address,
    /// The site that it is on.
    pub site: Site,
    /// It has been a member since the founding, and so may be in other replicas' settings.
    pub founder: bool,
    /// A voter that restarts must hear from it.
    pub consulted: bool,
    /// It is consulted, or has been. Until then it can have neither voted nor led.
    pub ever_consulted: bool,
    /// The operator has asked for it to be removed.
    pub leaving: bool,
    /// It has no model, and only keeps the log and votes.
    pub witness: bool,
    /// It votes, and a voter that restarts may go on without it. The voters cannot change until this mark has
    /// been taken away.
    pub locked: bool,
    /// Replicas that have been removed, each with an index after the last membership that listed it.
    /// Raft stores nothing beside its members, so each leader keeps the removals that it made.
    pub removals: BTreeMap<AnchorId, u64>,
    /// The version of the machine that is in force. It is the same for every member.
    pub version: u32,
    /// What later releases record of it.
    pub extensions: Extensions,
}

/// One replica of a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Where the others reach it.
    pub address: Address,
    /// The site that it is on.
    pub site: Site,
    /// Whether it votes, or only keeps a copy.
    pub voter: bool,
    /// Whether it is a witness, which has no model.
    pub witness: bool,
}

/// How a replica is doing, as the leader has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    /// A voter that does not answer the leader, while commits wait for a slow one in its place.
    Missed,
    /// Silent for so long that it may never return, or a voter whose process has ended.
    Lost,
    /// A voter that is as silent, but whose process is only stopped, or for which no restart would
    /// wait.
    Away,
    /// Silent, or catching up.
    Behind,
    Following,
    Leading,
}

/// What the choice of the next change needs to know about one replica.
#[derive(Clone, Debug)]
pub(crate) struct MemberState {
    pub(crate) site: Site,
    pub(crate) voter: bool,
    pub(crate) consulted: bool,
    pub(crate) leaving: bool,
    pub(crate) witness: bool,
    pub(crate) locked: bool,
    pub(crate) health: Health,
}

/// One change to the membership. Each is one entry in the log, except `TransferLeadership`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    Consult(AnchorId),
    Promote(AnchorId),
    Demote(AnchorId),
    StopConsulting(AnchorId),
    Remove(AnchorId),
    /// Marks every voter.
    Lock,
    /// Marks only the voters that are dead.
    LockWithoutTheDead,
    Unlock,
    /// The leader is itself to be demoted, so it hands over and lets its successor do that. If it
    /// demoted itself, it would no longer be consulted, yet could still count an old
    /// acknowledgement from a voter that has since restarted.
    TransferLeadership,
}

impl Change {
    /// Whether this change, which sets the marks of a lock, leaves one on `member`.
    pub(crate) fn locks(self, member: &MemberState) -> bool {
        let is_dead = member.health <= Health::Lost;
        member.voter && (self == Self::Lock || (self == Self::LockWithoutTheDead && is_dead))
    }
}

/// The next step towards the right number of healthy voters on each site, and no one leaving.
pub(crate) fn next_change(replicas: &BTreeMap<AnchorId, MemberState>) -> Option<Change> {
    let has_witness = replicas.values().any(|it| it.witness && !it.leaving);
    let is_locked = replicas.values().any(|it| it.locked);
    let voters = || replicas.values().filter(|it| it.voter);
    let lock = if has_witness { Change::Lock } else { Change::LockWithoutTheDead };
    let may_lock = can_be_locked(voters().count());
    // A new leader takes a dead voter for one that is only behind, so that does not end the lock.
    let is_mark_right = |it: &MemberState| {
        it.locked == lock.locks(it) || (it.locked && it.health < Health::Following)
    };
    match change_of_members(replicas, has_witness) {
        Some(Change::Consult(_) | Change::Promote(_) | Change::Demote(_)) if is_locked => {
            Some(Change::Unlock)
        }
        None if is_locked => (!may_lock || !voters().all(is_mark_right)).then_some(Change::Unlock),
        None => (may_lock && voters().any(|it| lock.locks(it))).then_some(lock),
        change => change,
    }
}

/// The replicas that should vote, as far as their present health allows.
fn wanted_voters(
    replicas: &BTreeMap<AnchorId, MemberState>,
    spread: Spread,
    has_witness: bool,
) -> BTreeSet<AnchorId> {
    let those = |are: fn(&MemberState) -> bool| replicas.iter().filter(move |(_, it)| are(it));
    let without = |gone: &[AnchorId]| {
        let spares = those(|it| !it.voter && it.health >= Health::Following);
        // Among equals, the lowest id is the first to gain a vote and the first to lose one.
        let able = those(|it| it.voter).rev().chain(spares);
        let candidates = able.filter(|(id, it)| !it.leaving && !gone.contains(id));
        spread.choose(Vec::from_iter(candidates.map(|(&id, it)| {
            let rank = (!it.voter, Reverse(it.health), !it.consulted);
            Candidate { id, site: &it.site, rank }
        })))
    };
    let voters = those(|it| it.voter).count();
    let silent = those(|it| it.voter && it.health < Health::Behind);
    let mut gone = Vec::from_iter(silent.map(|(id, _)| *id));
    let is_one_missed = those(|it| it.voter && it.health == Health::Missed).next().is_some();
    if !has_witness || !can_be_locked(voters) || is_one_missed {
        // A voter that is only away keeps its vote if just two voters would be left, since once it is
        // back it can stand in for either.
        let is_lost = |id: &AnchorId| replicas[id].health <= Health::Lost;
        gone.retain(|id| is_lost(id) || voters > 3 || without(&[*id]).len() > 2);
    } else if let needed = without(&[]).len().min(voters)
        && without(&gone).len() < needed
    {
        // Locked voters block no restart, so one of those loses its vote only to a replacement.
        gone = Vec::from_iter(gone.into_iter().find(|id| without(&[*id]).len() >= needed));
    }
    without(&gone)
}

fn change_of_members(
    replicas: &BTreeMap<AnchorId, MemberState>,
    has_witness: bool,
) -> Option<Change> {
    let those = |are: fn(&MemberState) -> bool| replicas.iter().filter(move |(_, it)| are(it));
    let spread = Spread::new(replicas.values().map(|it| &it.site), has_witness);
    let wanted = wanted_voters(replicas, spread, has_witness);
    // Every promotion and demotion is taken from these.
    let movable = |are| {
        those(are).filter(|(id, it)| it.voter != wanted.contains(id)).filter(|(id, _)| {
            let after = replicas.iter().filter(|(other, it)| it.voter != (other == id));
            spread.allows(those(|it| it.voter).map(|it| &it.1.site), after.map(|it| &it.1.site))
        })
    };
    let replacement = movable(|it| !it.voter).min_by_key(|(_, it)| !it.consulted);

    // A voter that is gone makes a quorum harder to reach, and blocks every other voter's restart. So it
    // is demoted first, unless that would leave two sites of which neither could gain a vote.
    let is_tied = spread.is_tied(wanted.iter().map(|id| &replicas[id].site));
    let mut absent = movable(|it| it.voter && it.health < Health::Following)
        .filter(|(_, it)| it.leaving || it.health < Health::Behind)
        .filter(|_| !is_tied || replacement.is_none());
    // Fewer voters survive fewer failures, so a living voter that is leaving waits for a replacement
    // that is still catching up.
    let staying = those(|it| it.voter && !it.leaving).count();
    let is_replacement_coming = staying < fewest_voters(has_witness)
        && those(|it| !it.voter && !it.leaving && it.health == Health::Behind).next().is_some();
    let surplus = movable(|it| it.voter).filter(|(_, it)| !(it.leaving && is_replacement_coming));
    let mut surplus = Vec::from_iter(surplus);
    surplus.sort_by_key(|(_, it)| (!it.leaving, it.health));

    let voters = those(|it| it.voter).count();
    let demotion = |(&id, it): (&AnchorId, &MemberState)| {
        let healthy = those(|it| it.voter && it.health >= Health::Following);
        let keeps_quorum = 2 * healthy.filter(|(other, _)| **other != id).count() > voters - 1;
        let change = if it.health == Health::Leading {
            Change::TransferLeadership
        } else {
            Change::Demote(id)
        };
        (voters > 2 && keeps_quorum).then_some(change)
    };
    let promotion = |(&id, it): (&AnchorId, &MemberState)| match it.consulted {
        true => Change::Promote(id),
        false => Change::Consult(id),
    };
    let tidying = those(|it| !it.voter && (it.consulted || it.leaving))
        .map(|(&id, it)| if it.consulted { Change::StopConsulting(id) } else { Change::Remove(id) })
        .find(|change| replacement.is_none_or(|(&id, _)| *change != Change::StopConsulting(id)));
    tidying
        .or_else(|| absent.find_map(demotion))
        .or_else(|| replacement.map(promotion))
        .or_else(|| surplus.into_iter().find_map(demotion))
}

#[cfg(test)]
mod every_layout;
#[cfg(test)]
mod tests;
