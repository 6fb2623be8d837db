//! Carries out the orders that change which ledger a replica holds.
//!
//! A log cannot change ledgers while Raft runs on it. So a running replica records the order and
//! restarts, and the operator's command repeats the order to the new run.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt};
use protocol::cluster::LedgerId;
use protocol::{Address, ClusterId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::ancestry::Ancestry;
use crate::founding::foundings::Orders;
use crate::founding::meeting::may_pledge;
use crate::founding::pause;
use crate::founding::plan::{founders, founding};
use crate::founding::precedence::Rivalry;
use crate::node::Node;
use crate::raft::{Command, Entry, LogId};
use crate::rpc::messages::{Founding, Order, Reply, Request};
use crate::storage::pledges::Pledge;
use crate::{Error, lock, versions};

/// The cluster id of every lone anchor that has been given none. It is fixed because a lone anchor founds
/// a new ledger whenever its disk is empty, and its gateways must still accept it afterwards.
const LONE_CLUSTER: ClusterId = ClusterId(0);
/// How long a source waits for pledges. Two sources could otherwise wait for each other.
const PLEDGE_TIMEOUT: Duration = Duration::from_secs(10);

/// Answers an order once it has been obeyed. One for an earlier run is ignored, since the replica may
/// have served or been erased since the operator saw it.
pub(crate) async fn receive(node: &Node, boot_id: u64, order: Order) -> Option<Reply> {
    let (obeyed, outcome) = oneshot::channel();
    if boot_id == node.settings.seed {
        node.foundings.orders.try_send((order, obeyed)).ok()?;
        return outcome.await.ok().map(|()| Reply::Received);
    }
    None
}

/// Obeys an order while Raft is not running. Returns whether this replica has founded a ledger. It may
/// then vote at once, since it has promised nothing in that ledger.
pub(crate) async fn obey(
    node: &Node,
    order: Order,
    obeyed: oneshot::Sender<()>,
) -> Result<bool, Error> {
    match order {
        Order::Found(founding) => return found(node, founding).await,
        Order::Pledge(next) if !pledge(node, &next).await? => return Ok(false),
        Order::Pledge(_) => {}
        Order::Choose(ledger, address) => _ = choose(node, ledger, address).await?,
        Order::Pause(timelines) => pause::begin(node, timelines).await,
    }
    _ = obeyed.send(());
    Ok(false)
}

/// Takes the orders that come while Raft is running. Resolves when one needs a restart.
pub(crate) async fn await_restart(node: &Node, orders: &mut Orders) -> Result<Infallible, Error> {
    loop {
        let (order, obeyed) = orders.recv().await.expect("the node keeps the sender");
        let must_restart = match order {
            Order::Found(Founding { ancestry: next, .. }) | Order::Pledge(next) => {
                (node.settings.is_witness() || !node.report().serving)
                    && pledge(node, &next).await?
            }
            Order::Choose(ledger, address) => choose(node, ledger, address).await?,
            Order::Pause(timelines) => {
                pause::begin(node, timelines).await;
                _ = obeyed.send(());
                false
            }
        };
        if must_restart {
            return Err(Error::Recovering);
        }
    }
}

/// Returns whether this replica must give up its ledger.
pub(crate) async fn choose(node: &Node, ledger: LedgerId, address: Address) -> Result<bool, Error> {
    let has_lost = node.log.summary().ledger() != Some(ledger);
    if !has_lost {
        node.log.change_rivalry(Rivalry::overrule);
    }
    node.log.set_chosen(has_lost.then_some((ledger, address))).await;
    if has_lost {
        node.foundings.pledges.clear().await?;
    }
    Ok(has_lost)
}

async fn pledge(node: &Node, next: &Ancestry) -> Result<bool, Error> {
    let pledge = Pledge { source: next.start.leader_id.node_id, generation: next.id.generation };
    let is_allowed = may_pledge(&node.report(), next);
    if is_allowed && node.foundings.pledges.add(pledge).await? && pledge.source == node.settings.id
    {
        tracing::info!(cluster = %next.id.cluster, ledger = %next.id, "beginning a ledger");
    }
    Ok(is_allowed)
}

/// Returns whether every survivor has pledged itself, so that the ledger has been founded.
pub(crate) async fn found(node: &Node, founding: Founding) -> Result<bool, Error> {
    if !pledge(node, &founding.ancestry).await? {
        return Ok(false);
    }
    let own = node.report();
    if !own.summary.is_whole() && own.former.is_some() {
        // The next start takes back the log that the order was made for.
        return Err(Error::Recovering);
    }
    node.foundings.is_founding.store(true, Ordering::Relaxed);
    let others = founding.survivors.iter().filter(|(id, _)| **id != own.id);
    let calls = others.map(async |(id, boot_id)| {
        let member = founding.members.get_node(id).expect("every survivor is a member");
        let order = Request::Order(*boot_id, Box::new(Order::Pledge(founding.ancestry.clone())));
        node.cluster.connections.get(*id, member).control.call(order).await.is_ok()
    });
    let pledged = timeout(PLEDGE_TIMEOUT, join_all(calls)).await;
    let is_founded = pledged.is_ok_and(|pledged| !pledged.contains(&false));
    if is_founded {
        begin(node, founding).await?;
    }
    node.foundings.is_founding.store(false, Ordering::Relaxed);
    Ok(is_founded)
}

/// Founds the ledger of a lone replica whose disk is empty.
pub(crate) async fn found_alone(node: &Node) -> Result<(), Error> {
    let settings = &node.settings;
    let command = settings.founding_command.clone().map(Command::new);
    let (cluster, members) =
        (settings.cluster.unwrap_or(LONE_CLUSTER), founders(&settings.anchors));
    begin(node, founding(cluster, &[&node.report()], members, command)).await
}

async fn begin(node: &Node, founding: Founding) -> Result<(), Error> {
    let Founding { ancestry, members, command, .. } = founding;
    let (own, ballot) = (node.log.summary(), ancestry.start.leader_id);
    let version = match own.last {
        Some(_) => versions::in_force(own.members.membership()).max(node.versions.oldest_served),
        None => node.versions.newest(),
    };
    // A recovery may ask for a later version, which its command needs.
    let members = versions::stamped(&members, version.max(versions::in_force(&members)));
    let payloads = [Some(EntryPayload::Membership(members)), command.map(EntryPayload::Normal)];
    let entries = (own.last.next_index()..).zip(payloads.into_iter().flatten());
    let entries =
        entries.map(|(index, payload)| Entry { log_id: LogId::new(ballot, index), payload });
    tracing::info!(ledger = %ancestry.id, "founded a ledger");
    if own.is_inherited {
        *lock(&node.foundings.former) = Some(own);
    }
    Ok(node.log.begin(&node.disk, ancestry, entries.collect()).await?)
}

/// Sets the log aside, so that this replica copies the ledger `next` from its start.
pub(crate) async fn move_to(node: &Node, next: Ancestry) -> Result<(), Error> {
    tracing::warn!(ledger = %next.id, "this anchor sets its ledger aside, and copies another");
    *lock(&node.foundings.former) = Some(node.log.summary());
    Ok(node.log.set_aside(&node.disk, next).await?)
}

/// Deletes the log that was set aside, and the pledges, once this replica has a whole log that has been
/// committed.
pub(crate) async fn clean_up(node: &Node) -> Result<(), Error> {
    node.applier.reaches(0).await;
    let ancestry = node.log.summary().ancestry.expect("a log with an entry has a ledger");
    node.applier.reaches(ancestry.start.index).await;
    node.log.delete_former(&node.disk).await?;
    *lock(&node.foundings.former) = None;
    Ok(node.foundings.pledges.clear().await?)
}
