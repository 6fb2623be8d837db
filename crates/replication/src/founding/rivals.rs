//! Watches for other ledgers of the cluster while Raft is running.

use std::time::Duration;

use futures::future::join_all;
use protocol::cluster::Awaited;
use protocol::{Address, AnchorId};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::founding::meeting::successor;
use crate::node::Node;
use crate::rpc::channel::introduce;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// A replica with another ledger is looked at for this long after its last call.
const CALL_COUNTS_FOR: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Looks at the replicas that call from other ledgers. Resolves if this one must restart, to follow one
/// of them or because it has been outgrown, and warns the operator of those that are rivals.
pub(crate) async fn watch(node: &Node) -> Error {
    let (mut rivals, mut warned) = (Vec::<(AnchorId, Address)>::new(), None::<Instant>);
    loop {
        sleep(BETWEEN_LOOKS).await;
        let mut asked = node.callers.of_other_ledgers(CALL_COUNTS_FOR);
        asked.extend(rivals.drain(..));
        let links = &node.connections.links;
        let answers = join_all(asked.values().map(|address| introduce(links, address))).await;
        let (own, ledger) = (node.report(), node.log.ledger());
        let has_leader = node.status.borrow().leader.is_some();
        for (address, report) in asked.into_values().zip(answers) {
            let Ok(report) = report else { continue };
            let both = ledger.zip(report.summary.ledger());
            if both.is_none_or(|(own, its)| own == its || own.cluster != its.cluster) {
                continue;
            }
            let is_left_behind =
                !has_leader && own.summary.is_whole() && successor(&own, &[&report]).is_some();
            if is_left_behind || own.summary.is_outgrown_by(&report.summary, own.id) {
                // Without the lead, the next run might ask only replicas that know no more than
                // this one, and be stopped again in the same way.
                node.log.set_lead(address);
                node.log.flush().await;
                return Error::Recovering;
            } else if own.summary.is_rival_of(&report.summary) {
                rivals.push((report.id, address));
            }
        }
        let ids = Vec::from_iter(rivals.iter().map(|(id, _)| *id));
        if !ids.is_empty() && warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
            tracing::warn!("{}", Awaited::Choice(ids.clone()));
            warned = Some(Instant::now());
        }
        node.metrics.rivals.set(ids.len() as i64);
        node.rivals.send_replace(ids);
    }
}
