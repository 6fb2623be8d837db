//! How a ledger begins: at the founding, or again after a forced recovery.
//!
//! The replicas cannot safely decide either of these, because there is no quorum to ask. Empty
//! disks may be those of retired machines, and a voter that does not answer may hold entries that
//! the others lack. So an operator decides (see `crate::operator`), and has one replica write a
//! membership entry under a new [`LedgerId`]. The others find that entry as they rejoin.

use std::collections::{BTreeMap, BTreeSet};

use openraft::{EntryPayload, LogIdOptionExt, Membership};
use protocol::cluster::LedgerId;
use protocol::{Address, AnchorId, ClusterId};

use crate::Error;
use crate::membership::policy::{Member, voters_among};
use crate::node::Node;
use crate::raft::{Ballot, Entry, LogId};
use crate::rpc::messages::Bootstrap;
use crate::storage::{Lineage, LogSummary};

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
    let own = node.log.summary().ledger();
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

/// Resolves once this replica has begun a ledger on an operator's order. It may then vote at once,
/// since it has promised nothing in that ledger.
pub(crate) async fn wait_for_order(node: &Node) {
    let settings = &node.settings;
    let own = node.log.summary();
    if settings.is_lone() && own.last.is_none() {
        return begin(
            node,
            settings.cluster.unwrap_or(LONE_CLUSTER),
            0,
            founders(&settings.anchors),
        );
    }
    let mut orders = node.bootstrap.subscribe();
    let applies = |order: &Bootstrap| order.parent == node.log.summary().ledger();
    let order = orders.wait_for(|order| order.as_ref().is_some_and(applies)).await;
    let order = order.ok().and_then(|order| order.clone()).expect("the node keeps the sender");
    begin(node, ClusterId(settings.seed), order.term, order.members);
}

fn begin(node: &Node, new: ClusterId, term: u64, members: Membership<AnchorId, Member>) {
    let own = node.log.summary();
    let id = match own.ledger() {
        None => LedgerId { cluster: new, generation: 0 },
        // The low half of the generation is random, so that two operators who recover at once never
        // begin the same generation.
        Some(LedgerId { cluster, generation }) => {
            let count = (generation >> 32) + 1;
            LedgerId { cluster, generation: count << 32 | u64::from(node.settings.seed as u32) }
        }
    };
    let term = own.ballot.map_or(term, |ballot| term.max(ballot.term + 1));
    let log_id = LogId::new(Ballot { term, node_id: node.settings.id }, own.last.next_index());
    let lineage = Lineage { id, fork: own.ledger().zip(own.last), version: node.machine_version };
    tracing::info!(cluster = %id.cluster, generation = id.generation, "beginning a ledger");
    node.log.begin(lineage, Entry { log_id, payload: EntryPayload::Membership(members) });
}

/// Moves this replica to the generation of `best`, if a forced recovery has made that a later one.
///
/// The *fork* is the last entry that the recovery kept. If this log was not ahead of it, Raft's own
/// argument for elections shows that the log has no committed entry that the new generation lacks,
/// so it is kept. Any other log is thrown away.
pub(crate) fn follow_recovery(node: &Node, best: &LogSummary) -> Result<(), Error> {
    let own = node.log.summary();
    let Some((ledger, later)) = own.ledger().zip(best.lineage) else { return Ok(()) };
    if !later.id.supersedes(ledger) {
        return Ok(());
    }
    match later.fork {
        _ if node.raft.get().is_some() => Err(Error::Recovering),
        Some((parent, fork)) if parent == ledger && own.last <= Some(fork) => {
            node.log.set_lineage(later);
            Ok(())
        }
        _ => Err(Error::Forked),
    }
}
