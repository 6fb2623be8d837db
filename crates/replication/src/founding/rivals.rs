//! Watches for other ledgers of the cluster while Raft is running.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use protocol::cluster::Awaited;
use protocol::{Address, AnchorId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::founding::meeting::successor;
use crate::membership::lost_writes;
use crate::node::Node;
use crate::rpc::channel::introduce;
use crate::rpc::messages::{Reply, Report, Request};
use crate::{Error, versions};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// How often a leader asks the members that do not follow it for their reports.
const BETWEEN_INQUIRIES: Duration = Duration::from_millis(500);
/// A replica with another ledger is looked at for this long after its last call.
const CALL_COUNTS_FOR: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Resolves if this replica must restart, to follow another ledger or to wait for an operator. Meanwhile it
/// reports as `rivals` the replicas that have lately called this one, and whose logs are rivals of its own.
pub(crate) async fn watch(node: &Node, rivals: watch::Sender<Vec<AnchorId>>) -> Error {
    tokio::select! {
        biased;
        () = watch_callers(node, rivals) => {}
        () = watch_absent_members(node) => {}
    }
    node.log.flush().await;
    Error::Recovering
}

/// Looks at the replicas that call from other ledgers, and warns the operator of those that are rivals.
async fn watch_callers(node: &Node, found: watch::Sender<Vec<AnchorId>>) {
    let (mut rivals, mut warned) = (BTreeMap::<Address, AnchorId>::new(), None::<Instant>);
    loop {
        sleep(BETWEEN_LOOKS).await;
        // A replica that has no leader also makes surveys, and may have met a rival in one.
        if node.log.rivalry().stops(node.log.ledger()) {
            return;
        }
        let mut asked = node.cluster.callers.of_other_ledgers(CALL_COUNTS_FOR);
        asked.extend(std::mem::take(&mut rivals).into_keys());
        let ask =
            async |address| (introduce(&node.cluster.connections.links, &address).await, address);
        let mut answers = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        while let Some((report, address)) = answers.next().await {
            let Ok(report) = report else { continue };
            let both = node.log.ledger().zip(report.summary.ledger());
            if both.is_none_or(|(own, its)| own == its || own.cluster != its.cluster) {
                continue;
            }
            let (own, has_leader) = (node.report(), node.cluster.status().leader.is_some());
            let is_left_behind =
                !has_leader && own.summary.is_whole() && successor(&own, &[&report]).is_some();
            let is_stopped = must_stop(node, &report);
            if is_left_behind || own.summary.is_outgrown_by(&report.summary, own.id) {
                // Without the lead, the next run might ask only replicas that know no more than
                // this one, and be stopped again in the same way.
                return node.log.set_lead(address);
            } else if is_stopped {
                return;
            } else if own.summary.is_rival_of(&report.summary) {
                rivals.insert(address, report.id);
            }
        }
        let ids = Vec::from_iter(BTreeSet::from_iter(rivals.values().copied()));
        if !ids.is_empty() && warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
            tracing::warn!("{}", Awaited::Choice(ids.clone()));
            warned = Some(Instant::now());
        }
        node.metrics.rivals.set(ids.len() as i64);
        found.send_replace(ids);
    }
}

/// While this replica leads, looks at the members that do not follow it. They may hold a ledger that no
/// longer lists this replica and so never calls it, or have stopped for one that it cannot reach. They are given its
/// own report in return, which is all that they learn of the cluster if they cannot dial out.
///
/// Every replica looks at all the others during an upgrade, and once after it. Under release 0.2
/// only those that lost a choice recorded it, and they tell of it only once they have been upgraded.
async fn watch_absent_members(node: &Node) {
    let mut was_upgrading = false;
    loop {
        sleep(BETWEEN_INQUIRIES).await;
        let Some(raft) = node.raft.get() else { continue };
        let metrics = raft.metrics().borrow_watched().clone();
        let is_absent = |id| {
            metrics.state.is_leader()
                && id != metrics.id
                && !node.cluster.is_following(&metrics, id)
        };
        let members = metrics.membership_config.membership();
        let is_upgrading = metrics.membership_config.log_id().is_some()
            && versions::in_force(members) < node.versions.newest();
        let asks_all = std::mem::replace(&mut was_upgrading, is_upgrading) || is_upgrading;
        let asked =
            members.nodes().filter(|(id, _)| is_absent(**id) || (asks_all && **id != metrics.id));
        let mut answers = FuturesUnordered::new();
        for (id, member) in asked {
            let request = Request::SwapReports(Box::new(node.report()));
            answers.push(node.cluster.connections.get(*id, member).control.call(request));
        }
        while let Some(answer) = answers.next().await {
            if matches!(answer, Ok(Reply::Report(report)) if must_stop(node, &report)) {
                return;
            }
        }
    }
}

fn must_stop(node: &Node, other: &Report) -> bool {
    lost_writes::hear(node, other);
    let (log, is_served) = (node.log.summary(), node.cluster.status().serving);
    node.log.change_rivalry(|rivalry| {
        rivalry.copy_choices(log.ledger(), other);
        rivalry.note_replacement(&log, &other.summary);
        rivalry.hear(&log, is_served, other);
    });
    node.log.rivalry().stops(log.ledger())
}
