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

use std::collections::{BTreeMap, BTreeSet};

use openraft::Membership;
use protocol::{Address, AnchorId, Site, vital_sites};
use serde::{Deserialize, Serialize};

use crate::extensions::Extensions;
use crate::membership::spread::{Spread, fewest_voters};

/// Whether any two quorums of this many voters share two, although a quorum is not all of them.
fn can_be_locked(voters: usize) -> bool {
    voters > 2 && voters.is_multiple_of(2)
}

pub(crate) fn has_witness<'a>(mut members: impl Iterator<Item = &'a Member>) -> bool {
    members.any(|member| member.witness && !member.leaving)
}

pub(crate) fn is_locked(members: &Membership<AnchorId, Member>) -> bool {
    members.nodes().any(|(_, member)| member.locked)
}

/// Whether the cluster has too few voters and the replica `id` could be another. A witness also waits
/// for the voters to be locked, since that is what it is there for.
pub(crate) fn awaits_vote(members: &Membership<AnchorId, Member>, id: AnchorId) -> bool {
    let Some(own) = members.get_node(&id).filter(|own| !own.leaving) else { return false };
    let voters = Vec::from_iter(members.voter_ids());
    // Voters that survive the loss of any site are enough, since one more might not.
    let sites = voters.iter().filter_map(|id| members.get_node(id)).map(|voter| &voter.site);
    let are_too_few = voters.len() < fewest_voters(has_witness(members.nodes().map(|it| it.1)))
        && !vital_sites(sites).is_empty();
    (are_too_few && !voters.contains(&id))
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
    /// It votes, and the voters cannot change until this mark has been taken away.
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
    Lock,
    Unlock,
    /// The leader is itself to be demoted, so it hands over and lets its successor do that. If it
    /// demoted itself, it would no longer be consulted, yet could still count an old
    /// acknowledgement from a voter that has since restarted.
    TransferLeadership,
}

/// The next step towards the right number of healthy voters on each site, and no one leaving.
pub(crate) fn next_change(replicas: &BTreeMap<AnchorId, MemberState>) -> Option<Change> {
    let has_witness = replicas.values().any(|it| it.witness && !it.leaving);
    let is_locked = replicas.values().any(|it| it.locked);
    let may_lock = has_witness && can_be_locked(replicas.values().filter(|it| it.voter).count());
    match change_of_members(replicas, has_witness) {
        Some(Change::Consult(_) | Change::Promote(_) | Change::Demote(_)) if is_locked => {
            Some(Change::Unlock)
        }
        None if may_lock && !is_locked => Some(Change::Lock),
        change => change,
    }
}

fn change_of_members(
    replicas: &BTreeMap<AnchorId, MemberState>,
    has_witness: bool,
) -> Option<Change> {
    let those = |are: fn(&MemberState) -> bool| replicas.iter().filter(move |(_, it)| are(it));
    let voters = those(|it| it.voter).count();
    let stays: fn(&MemberState) -> bool = |it| it.voter && !it.leaving;
    let staying = those(stays).count();
    let spares = || those(|it| !it.voter && !it.leaving && it.health >= Health::Following);
    let candidates = those(stays).chain(spares()).map(|(_, it)| &it.site);
    let Spread { voters: wanted, most_on_a_site } = Spread::among(candidates, has_witness);
    let on = |site: &Site, are| those(are).filter(|(_, it)| it.site == *site).count();
    let spare = spares()
        .filter(|(_, it)| on(&it.site, stays) < most_on_a_site)
        .min_by_key(|(_, it)| (!it.consulted, on(&it.site, |it| it.voter)));
    // A vote that has to move to another site is given there before it is taken away.
    let sites = BTreeSet::from_iter(those(stays).map(|(_, it)| &it.site));
    let well_placed: usize = sites.iter().map(|site| on(site, stays).min(most_on_a_site)).sum();

    // A voter that is gone makes a quorum harder to reach, and blocks every other voter's restart.
    // So it is demoted first, whether or not there is a replacement. One that is only away keeps
    // its vote if just two voters would be left, since once it is back it can stand in for either.
    // Locked voters block no restart, so one of those loses its vote only to a replacement.
    let has_spare = spares().next().is_some();
    let is_gone = |health| match health {
        Health::Lost | Health::Away if has_witness && can_be_locked(voters) => has_spare,
        Health::Away => voters > 3 || has_spare,
        health => health == Health::Lost,
    };
    let absent = those(|it| it.voter && it.health < Health::Following)
        .find(|(_, it)| it.leaving || is_gone(it.health));
    let replacement = spare.filter(|_| well_placed < wanted);
    // Fewer voters survive fewer failures, so a living voter that is leaving waits for a replacement
    // that is still catching up.
    let is_replacement_coming = staying < fewest_voters(has_witness)
        && those(|it| !it.voter && !it.leaving && it.health == Health::Behind).next().is_some();
    let surplus = those(|it| it.voter)
        .filter(|(_, it)| (it.leaving && !is_replacement_coming) || staying > wanted)
        .min_by_key(|(_, it)| (!it.leaving, on(&it.site, stays) <= most_on_a_site, it.health));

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
        .or_else(|| absent.and_then(demotion))
        .or_else(|| replacement.map(promotion))
        .or_else(|| surplus.and_then(demotion))
}

#[cfg(test)]
mod tests {
    use super::Change::*;
    use super::*;

    /// The changes that are made to a cluster which is written with one word for each replica: `L`
    /// for the leader, `V` for a voter or `-` for a learner, followed by `x` if it is leaving, `?`
    /// if it is behind, `~` if it is away or `!` if it is lost. A witness has a `w`, and a locked voter a `#`.
    /// A digit names its site.
    fn changes(cluster: &str) -> Vec<Change> {
        settle(cluster).0
    }

    /// Those changes, and the sites of the voters after them, in the order of the words.
    fn settle(cluster: &str) -> (Vec<Change>, String) {
        let state = |word: &str| {
            let voter = !word.starts_with('-');
            let healths = [
                ('L', Health::Leading),
                ('?', Health::Behind),
                ('~', Health::Away),
                ('!', Health::Lost),
            ];
            let health = healths.into_iter().find(|(sign, _)| word.contains(*sign));
            let health = health.map_or(Health::Following, |(_, health)| health);
            let [leaving, witness, locked] = ['x', 'w', '#'].map(|sign| word.contains(sign));
            let site =
                word.replace(|it: char| !it.is_ascii_digit(), "").parse().unwrap_or_default();
            MemberState { site, voter, consulted: voter, leaving, witness, locked, health }
        };
        let mut replicas: BTreeMap<_, _> =
            (0..).map(AnchorId).zip(cluster.split(' ').map(state)).collect();
        let mut changes = Vec::new();
        while let Some(change) = next_change(&replicas) {
            changes.push(change);
            assert!(changes.len() < 20, "it never settles: {changes:?}");
            match change {
                Consult(id) | StopConsulting(id) => {
                    replicas.get_mut(&id).unwrap().consulted ^= true
                }
                Promote(id) | Demote(id) => replicas.get_mut(&id).unwrap().voter ^= true,
                Remove(id) => drop(replicas.remove(&id)),
                Lock | Unlock => {
                    replicas.values_mut().for_each(|it| it.locked = it.voter && change == Lock)
                }
                TransferLeadership => break,
            }
            assert!(replicas.values().all(|it| it.consulted || !it.voter));
        }
        (changes, replicas.values().filter(|it| it.voter).map(|it| it.site.as_str()).collect())
    }

    const IDS: [AnchorId; 5] = [AnchorId(0), AnchorId(1), AnchorId(2), AnchorId(3), AnchorId(4)];

    #[test]
    fn three_vote_until_five_can() {
        let [.., d, e] = IDS;
        assert_eq!(changes("L V V -"), []);
        assert_eq!(changes("L V V - -?"), []);
        assert_eq!(changes("L V V - - -"), [Consult(d), Promote(d), Consult(e), Promote(e)]);
    }

    #[test]
    fn a_living_voter_leaves_only_after_its_replacement_votes() {
        let [a, b, _, d, _] = IDS;
        let replacement = [Consult(d), Promote(d)];
        let departure = [Demote(b), StopConsulting(b), Remove(b)];
        assert_eq!(changes("L Vx V -"), [&replacement[..], &departure].concat());
        assert_eq!(changes("Lx V V -"), [&replacement[..], &[TransferLeadership]].concat());
        assert_eq!(changes("-x L V V"), [Remove(a)]);
    }

    #[test]
    fn a_living_voter_waits_for_a_replacement_that_is_catching_up_but_not_for_a_lost_one() {
        let b = IDS[1];
        let departure = [Demote(b), StopConsulting(b), Remove(b)];
        assert_eq!(changes("L Vx V -?"), []);
        assert_eq!(changes("L Vx V -!"), departure);
        assert_eq!(changes("L Vx? V -?"), departure);
        assert_eq!(changes("L Vx V V -?"), departure);
    }

    #[test]
    fn a_lost_voter_loses_its_vote_to_a_spare_if_there_is_one() {
        let [_, b, _, d, _] = IDS;
        assert_eq!(changes("L V! V"), [Demote(b), StopConsulting(b)]);
        assert_eq!(changes("L V? V -"), []);
        assert_eq!(changes("L V! V -"), [Demote(b), StopConsulting(b), Consult(d), Promote(d)]);
    }

    #[test]
    fn a_voter_that_is_away_keeps_its_vote_unless_three_can_vote_without_it() {
        let [_, b, _, d, _] = IDS;
        assert_eq!(changes("L V~ V"), []);
        assert_eq!(changes("L V~ V -"), [Demote(b), StopConsulting(b), Consult(d), Promote(d)]);
        assert_eq!(changes("L V~ V V V")[..2], [Demote(b), StopConsulting(b)]);
    }

    #[test]
    fn a_witness_makes_the_voters_four_or_six_which_are_then_locked() {
        let [.., d, e] = IDS;
        assert_eq!(changes("L V Vw"), []);
        assert_eq!(changes("L V V -w"), [Consult(d), Promote(d), Lock]);
        assert_eq!(changes("L# V# V# Vw# -"), []);
        let f = AnchorId(5);
        let growth = [Unlock, Consult(e), Promote(e), Consult(f), Promote(f), Lock];
        assert_eq!(changes("L# V# V# Vw# - -"), growth);
    }

    #[test]
    fn a_locked_voter_loses_its_vote_only_to_a_spare_or_by_an_order() {
        let [_, b, _, d, e] = IDS;
        assert_eq!(changes("L# V!# V# Vw#"), []);
        assert_eq!(changes("L# V# V# Vw~# -?"), []);
        let replacement = [Unlock, Demote(b), StopConsulting(b), Consult(e), Promote(e), Lock];
        assert_eq!(changes("L# V!# V# Vw# -"), replacement);
        assert_eq!(changes("L# V# V# Vwx#"), [Unlock, Demote(d), StopConsulting(d), Remove(d)]);
    }

    #[test]
    fn a_vote_is_given_on_a_third_site_before_it_is_taken_from_a_site_with_too_many() {
        let (b, f) = (IDS[1], AnchorId(5));
        let moves = [Consult(f), Promote(f), Demote(b), StopConsulting(b)];
        assert_eq!(changes("L1 V1 V1 V2 V2 -3 -3 -2"), moves);
        assert_eq!(changes("L1 V1 V1 V2 V2 -2 -3?"), []);
    }

    #[test]
    fn a_dead_voter_is_replaced_so_that_any_site_may_still_be_lost() {
        assert_eq!(settle("L1 V1 V2 V2 V3! -1 -2 -3").1, "11223");
        assert_eq!(settle("L1# V1# V2# V2# V3!# V3w# -1 -3").1, "112233");
        assert_eq!(settle("L1 V1! V2 V2 V3").1, "123");
        assert_eq!(settle("V1! V1! L2 V2 V3 -1! -2 -3 -3").1, "22323");
    }

    #[test]
    fn on_three_or_more_sites_of_any_sizes_the_voters_come_to_survive_the_loss_of_each() {
        for (sizes, witness) in (0..4usize.pow(4)).flat_map(|it| [(it, ""), (it, "w")]) {
            let sizes = [1 + sizes % 4, 1 + sizes / 4 % 4, 1 + sizes / 16 % 4, sizes / 64];
            let sites = Vec::from_iter((0..4).flat_map(|site| vec![site; sizes[site]]));
            let role = |place| ["L", "V", "V", "V", "V"].get(place).unwrap_or(&"-");
            let words =
                sites.iter().enumerate().map(|(place, site)| format!("{}{site}", role(place)));
            let (_, voters) = settle(&(Vec::from_iter(words).join(" ") + witness));
            let most = voters.chars().map(|site| voters.matches(site).count()).max();
            assert!(2 * most.unwrap() < voters.len(), "{sizes:?}{witness}: {voters}");
        }
    }

    #[test]
    fn no_demotion_costs_the_quorum_or_leaves_a_lone_voter() {
        assert_eq!(changes("L Vx V?"), []);
        assert_eq!(changes("L Vx"), []);
        assert_eq!(changes("L V!"), []);
        assert_eq!(changes("L V! V?"), []);
    }
}
