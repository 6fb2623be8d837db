//! Keeps up to date how far this replica's clock is ahead of the other voters', by which it would
//! date the order for a recovery. Surveys measure that too, but a replica that has a leader makes none.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::raft::LEASE;
use crate::rpc::messages::{Reply, Request};

const BETWEEN_COMPARISONS: Duration = Duration::from_secs(1);

/// Asks the voters for the time, for as long as this replica's clock may be ahead of theirs.
pub(crate) async fn compare_clocks(node: &Node) -> Infallible {
    loop {
        sleep(BETWEEN_COMPARISONS).await;
        let asked = node.log.now();
        if !node.log.may_clock_be_ahead() {
            continue;
        }
        let members = node.log.summary().members;
        let others = members.nodes().filter(|(id, it)| it.consulted && **id != node.settings.id);
        let calls = others.map(async |(id, member)| {
            let connection = node.connections.get(*id, member);
            match timeout(LEASE, connection.control.call(Request::Report)).await {
                Ok(Ok(Reply::Report(report))) => Some((*id, report.summary.taken)),
                _ => None,
            }
        });
        let answers = join_all(calls).await;
        let times = BTreeMap::from_iter(answers.iter().flatten().copied());
        node.log.compare_clocks(asked, &times, !times.is_empty() && times.len() == answers.len());
    }
}
