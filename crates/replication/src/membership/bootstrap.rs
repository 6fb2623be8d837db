//! How a ledger begins: at the founding, or again after a forced recovery.
//!
//! The replicas cannot safely decide either of these, because there is no quorum to ask. Empty
//! disks may be those of retired machines, and a voter that does not answer may hold entries that
//! the others lack. So an operator decides (see `crate::operator`), and has one replica write a
//! membership entry on a new branch. The others find that entry as they rejoin.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use openraft::{EntryPayload, LogIdOptionExt, Membership};
use protocol::{Address, AnchorId, ClusterId};

use crate::clock::WallTime;
use crate::lineage::{Fork, Lineage, Origin};
use crate::membership::policy::{Member, voters_among};
use crate::node::Node;
use crate::raft::{Ballot, Entry, LogId};
use crate::rpc::messages::Bootstrap;
use crate::{Error, versions};

/// The cluster id of every lone anchor. It is fixed because a lone anchor founds a new ledger
/// whenever its disk is empty, and its gateways must still accept it afterwards.
const LONE_CLUSTER: ClusterId = ClusterId(0);

/// The first members of a cluster. The three or five lowest ids vote.
pub(crate) fn founders(anchors: &BTreeMap<AnchorId, Address>) -> Membership<AnchorId, Member> {
    let voters: BTreeSet<_> = anchors.keys().copied().take(voters_among(anchors.len())).collect();
    let members = anchors.iter().map(|(id, address)| {
        let (address, consulted) = (address.clone(), voters.contains(id));
        (
            *id,
            Member {
                address,
                founder: true,
                consulted,
                ever_consulted: consulted,
                ..Member::default()
            },
        )
    });
    let members: BTreeMap<_, _> = members.collect();
    Membership::new(vec![voters], members).expect("every voter is a member")
}

/// Takes an order, which [`wait_for_order`] then carries out.
pub(crate) fn accept(node: &Node, order: Bootstrap) {
    let own = node.log.summary().branch();
    if order.boot_id != node.settings.seed || order.parent != own {
        return;
    }
    match node.raft.get() {
        None => drop(node.bootstrap.send_replace(Some(order))),
        // The log cannot be changed while Raft is running, so restart. The operator's command
        // repeats the order to the new run.
        Some(_) if own.is_some() => drop(node.fatal.raise(Error::Recovering)),
        Some(_) => {}
    }
}

/// Notes that an operator expects this replica to be empty. That is not written to the disk, because
/// a replica that has restarted may have served and been erased in between.
pub(crate) fn enlist(node: &Node, boot_id: u64) {
    node.is_enlisted.fetch_or(boot_id == node.settings.seed, Ordering::Relaxed);
}

/// Resolves once this replica has begun a ledger on an operator's order. It may then vote at once,
/// since it has promised nothing in that ledger.
pub(crate) async fn wait_for_order(node: &Node) {
    let settings = &node.settings;
    let own = node.log.summary();
    if settings.is_lone() && own.last.is_none() && node.log.lead().is_none() {
        let cluster = settings.cluster.unwrap_or(LONE_CLUSTER);
        return begin(node, cluster, 0, own.taken, founders(&settings.anchors));
    }
    let mut orders = node.bootstrap.subscribe();
    let applies = |order: &Bootstrap| order.parent == node.log.summary().branch();
    let order = orders.wait_for(|order| order.as_ref().is_some_and(applies)).await;
    let order = order.ok().and_then(|order| order.clone()).expect("the node keeps the sender");
    begin(node, ClusterId(settings.seed), order.term, order.ordered, order.members);
}

fn begin(
    node: &Node,
    new: ClusterId,
    term: u64,
    ordered: WallTime,
    members: Membership<AnchorId, Member>,
) {
    let (own, seed) = (node.log.summary(), node.settings.seed);
    let was_lone = !own.has_grown();
    let version = match own.last {
        Some(_) => versions::in_force(own.members.membership()),
        None => *node.machine_versions.end(),
    };
    let members = versions::stamped(&members, version);
    let lineage = match own.lineage.zip(own.last) {
        None => {
            let origin = Origin { number: 0, boot_id: seed };
            let (used_in, forks) = (Vec::new(), Vec::new());
            Lineage { cluster: new, origin, used_in, forks, completed: 0 }
        }
        Some((mut lineage, kept)) => {
            // Gateways follow the highest generation that serves, so its high half is the time of
            // the order. The low half is random, so that two operators who recover at once never
            // begin the same generation.
            let previous = lineage.branch().ledger.generation >> 32;
            let generation = ordered.as_secs().max(previous + 1) << 32 | u64::from(seed as u32);
            let ordered = node.log.by_slowest_clock(ordered);
            lineage.forks.push(Fork { generation, kept, ordered, was_lone });
            lineage
        }
    };
    let term = own.ballot.map_or(term, |ballot| term.max(ballot.term + 1));
    let log_id = LogId::new(Ballot { term, node_id: node.settings.id }, own.last.next_index());
    let id = lineage.branch().ledger;
    tracing::info!(cluster = %id.cluster, generation = id.generation, "beginning a ledger");
    node.log.begin(lineage, Entry { log_id, payload: EntryPayload::Membership(members) });
}

/// Returns once the ledger's first entry is known to have been committed.
pub(crate) async fn complete_founding(node: &Node) {
    if node.applier.count() == 0 && node.log.summary().commands_until.is_zero() {
        node.applier.reaches(0).await;
    }
}

/// Returns once no recovery is pending, which is when its first entry has been committed.
pub(crate) async fn complete_recovery(node: &Node) {
    let Some(kept) = node.log.pending_fork() else { return };
    node.applier.reaches(kept.index + 1).await;
    if let Some(lineage) = node.log.summary().lineage {
        node.log.learn_from(&Lineage { completed: lineage.forks.len(), ..lineage });
    }
}
