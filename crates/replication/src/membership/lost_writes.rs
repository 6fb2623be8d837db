//! [Pauses](crate::founding::pause) a ledger once another copy of it shows that it has lost writes.
//!
//! Those may be revocations and erasures, so no client is served until an operator has had them repeated, or has put the
//! later disks back. A stolen server could forge such a report, so it never does more than that. It changes no copy.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::founding::pause;
use crate::node::Node;
use crate::rpc::messages::{Report, Request};

const TELL_EVERY: Duration = Duration::from_millis(250);

/// Passes a pause on to every other member, since the later copy may have reached only this one.
pub(crate) async fn spread(node: &Node) -> Infallible {
    loop {
        _ = node.foundings.is_paused.subscribe().wait_for(|is_paused| *is_paused).await;
        let (members, own) = (node.cluster.members().clone(), node.report());
        let others = members.nodes().filter(|(id, _)| **id != own.id);
        let calls = others.map(|(id, member)| {
            let request = Request::SwapReports(Box::new(own.clone()));
            timeout(TELL_EVERY, node.cluster.connections.get(*id, member).control.call(request))
        });
        tokio::join!(join_all(calls), sleep(TELL_EVERY));
    }
}

/// Takes in another replica's report.
pub(crate) fn hear(node: &Node, other: &Report) {
    let ledger = node.log.ledger();
    node.standing.other_copies.note(other);
    node.log.change_rivalry(|rivalry| rivalry.copy_pauses(ledger, other));
    if node.raft.get().is_some() {
        pause::review(node);
    }
}
