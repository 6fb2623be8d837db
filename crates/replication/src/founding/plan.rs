//! Works out a founding from the replicas' reports. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use openraft::{LogIdOptionExt, Membership};
use protocol::{Address, AnchorId, ClusterId};

use crate::ancestry::{Ancestor, Ancestry, Replacement};
use crate::membership::policy::{Member, has_witness};
use crate::membership::rollbacks::has_lost;
use crate::membership::spread::{Candidate, Spread};
use crate::raft::{Ballot, Command, LogId};
use crate::rpc::messages::{Founding, Report};

/// The first members of a cluster. The three or five lowest ids vote.
pub(crate) fn founders(anchors: &BTreeMap<AnchorId, Address>) -> Membership<AnchorId, Member> {
    let founder =
        |address: &Address| Member { address: address.clone(), founder: true, ..Member::default() };
    let members = anchors.iter().map(|(id, address)| (*id, founder(address)));
    with_voters(members.collect(), anchors.keys().copied().collect())
}

/// The same founders, with the sites of those that have reported, and the votes spread over those.
pub(crate) fn on_their_sites<'a>(
    founders: &Membership<AnchorId, Member>,
    reports: impl Iterator<Item = &'a Report>,
) -> Membership<AnchorId, Member> {
    let mut members = BTreeMap::from_iter(founders.nodes().map(|(id, it)| (*id, it.clone())));
    let mut present = BTreeSet::new();
    for report in reports {
        if let Some(member) = members.get_mut(&report.id) {
            member.site = report.site.clone();
            present.insert(report.id);
        }
    }
    with_voters(members, present.into_iter().collect())
}

/// Gives the votes to the first of the `candidates` whose sites have room for another.
pub(crate) fn with_voters(
    mut members: BTreeMap<AnchorId, Member>,
    candidates: Vec<AnchorId>,
) -> Membership<AnchorId, Member> {
    let spread = Spread::new(members.values().map(|it| &it.site), has_witness(members.values()));
    let ranked = |(rank, id)| Candidate { id, site: &members[&id].site, rank };
    let voters = spread.choose(candidates.into_iter().enumerate().map(ranked).collect());
    for (id, member) in &mut members {
        member.consulted = voters.contains(id);
        member.ever_consulted |= member.consulted;
        member.locked = false;
    }
    Membership::new(vec![voters], members).expect("voters are members")
}

/// Why a recovery has no source.
pub(crate) enum NoSource {
    NoLedger,
    /// The second replicas hold a ledger that does not give way to that of the first.
    Split(Vec<AnchorId>, Vec<AnchorId>),
    /// These replicas have gone on without writes that another has, so no two logs can be compared.
    RolledBack(Vec<AnchorId>),
}

/// Those of the replicas that a recovery would resume on, with the most advanced log first.
pub(crate) fn survivors<'a>(reports: &[&'a Report]) -> Result<Vec<&'a Report>, NoSource> {
    let mut ranked = reports.to_vec();
    ranked.sort_by_key(|report| {
        let log = report.held();
        let is_latest = !reports.iter().any(|other| log.follows(other.held()));
        (Reverse((log.is_whole(), is_latest, log.last)), report.is_witness(), report.id)
    });
    let source = *ranked.first().ok_or(NoSource::NoLedger)?;
    let (newest, ledger) = (source.held(), source.held().ledger().ok_or(NoSource::NoLedger)?);
    ranked.retain(|it| it.held().ledger().is_none_or(|its| its.cluster == ledger.cluster));
    let (rivals, rest): (Vec<_>, _) = ranked.iter().partition(|it| newest.is_rival_of(it.held()));
    if !rivals.is_empty() {
        let ids = |side: Vec<&&Report>| side.iter().map(|report| report.id).collect();
        return Err(NoSource::Split(ids(rest), ids(rivals)));
    }
    let has_lost_writes = |one: &&&Report| ranked.iter().any(|other| has_lost(one, other));
    let rolled_back = Vec::from_iter(ranked.iter().filter(has_lost_writes).map(|it| it.id));
    if !rolled_back.is_empty() {
        return Err(NoSource::RolledBack(rolled_back));
    }
    let mut ids = BTreeSet::new();
    ranked.retain(|report| {
        let member = newest.members.get_node(&report.id);
        member.is_some_and(|it| it.founder || it.address == *report.address())
            && ids.insert(report.id)
    });
    // An anchor that has been removed may hold the entry that says so, and no later one.
    let is_member = ranked.first().is_some_and(|first| first.id == source.id);
    is_member.then_some(ranked).ok_or(NoSource::NoLedger)
}

/// Founds a ledger from the log of the first of the `survivors`. The other members lose their votes.
pub(crate) fn recovery(survivors: &[&Report], command: Option<Command>) -> Founding {
    let log = survivors[0].held();
    let members = log.members.nodes().map(|(id, member)| (*id, member.clone())).collect();
    let members = with_voters(members, survivors.iter().map(|report| report.id).collect());
    let cluster = log.ledger().expect("the source of a recovery has a log").cluster;
    founding(cluster, survivors, members, command)
}

/// Founds a ledger from the log of the first of the `survivors`, which may be empty.
pub(crate) fn founding(
    cluster: ClusterId,
    survivors: &[&Report],
    members: Membership<AnchorId, Member>,
    command: Option<Command>,
) -> Founding {
    let (source, log) = (survivors[0], survivors[0].held());
    let ballots = survivors.iter().flat_map(|it| [it.summary.ballot, it.held().ballot]);
    let term = ballots.flatten().map(|ballot| ballot.term + 1).max().unwrap_or(0);
    let index = log.last.next_index() + u64::from(command.is_some());
    let start = LogId::new(Ballot { term, node_id: source.id }, index);
    let mut ancestry = Ancestry::new(cluster, log.ancestry.as_ref(), source.boot_id, start);

    let ids = BTreeSet::from_iter(survivors.iter().map(|report| report.id));
    let mut replace = |generation, kept, term| {
        let order = Some(Replacement { survivors: ids.clone(), term });
        ancestry.add(Ancestor { generation, kept, order });
    };
    if let Some(ledger) = log.ledger() {
        replace(ledger.generation, log.last, term);
    }
    // An earlier founding may have been completed by a source that is now missing. The survivors may
    // have voted in that ledger and forgotten it with their unfinished copies, so no term is known.
    for report in survivors {
        let logs = [&report.summary, report.held()];
        let copied = logs.into_iter().filter_map(|log| Some(log.ledger()?.generation));
        let pledged = report.pledges.iter().map(|pledge| pledge.generation);
        copied.chain(pledged).for_each(|generation| replace(generation, None, u64::MAX));
    }
    let survivors = survivors.iter().map(|report| (report.id, report.boot_id)).collect();
    Founding { ancestry, survivors, members, command }
}
