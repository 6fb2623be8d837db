//! Keeps clients away from a ledger while an operator's choice is carried out, or is needed since it has lost writes.
//!
//! A ledger that is given up must confirm nothing after it has been read. The one that is kept must answer nothing
//! before it has repeated the other's revocations and erasures. A paused replica takes part in Raft as usual, so that
//! it can commit those, and its owner serves no client.
//!
//! A pause names a timeline, and lasts until the ledger records an operator's acceptance after that timeline. So it
//! ends by a commit, for all replicas alike, and they can pass it on to each other without ever having to call it off.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use crate::node::Node;

const BETWEEN_REVIEWS: Duration = Duration::from_millis(50);

/// Returns once the pause is durable.
pub(super) async fn begin(node: &Node, timelines: BTreeSet<u64>) {
    node.log.change_rivalry(|rivalry| rivalry.paused_in.extend(timelines));
    review(node);
    node.log.flush().await;
}

/// Returns whether a pause is in force, and tells those who watch for that.
pub(crate) fn review(node: &Node) -> bool {
    if node.raft.get().is_some() {
        begin_if_writes_are_lost(node);
    }
    let mut is_paused = false;
    // The channel's lock keeps an earlier review from overwriting a later one.
    node.foundings.is_paused.send_if_modified(|announced| {
        let awaits_acceptance = |it: &u64| node.log.commits().history.is_unaccepted_since(*it);
        is_paused = node.log.rivalry().paused_in.iter().any(awaits_acceptance);
        std::mem::replace(announced, is_paused) != is_paused
    });
    is_paused
}

/// See [`lost_writes`](crate::membership::lost_writes).
fn begin_if_writes_are_lost(node: &Node) {
    let own = node.log.commits().history;
    let Some(holder) = node.standing.other_copies.take_proof_of_loss(node.log.ledger(), &own)
    else {
        return;
    };
    node.log.change_rivalry(|rivalry| {
        if !rivalry.paused_in.iter().any(|it| own.is_unaccepted_since(*it)) {
            tracing::error!(
                "the ledger was rolled back: {holder} has confirmed writes that it lacks"
            );
            rivalry.paused_in.insert(own.timeline());
        }
    });
}

pub(crate) async fn keep_reviewing(node: &Node) -> Infallible {
    loop {
        review(node);
        sleep(BETWEEN_REVIEWS).await;
    }
}
