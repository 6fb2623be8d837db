//! Keeps clients away from a ledger while an operator's choice is carried out.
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
    let mut is_paused = false;
    // The channel's lock keeps an earlier review from overwriting a later one.
    node.foundings.is_paused.send_if_modified(|announced| {
        let awaits_acceptance = |it: &u64| node.log.commits().history.is_unaccepted_since(*it);
        is_paused = node.log.rivalry().paused_in.iter().any(awaits_acceptance);
        std::mem::replace(announced, is_paused) != is_paused
    });
    is_paused
}

pub(crate) async fn keep_reviewing(node: &Node) -> Infallible {
    loop {
        review(node);
        sleep(BETWEEN_REVIEWS).await;
    }
}
