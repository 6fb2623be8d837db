//! Lines to the anchors that the gateway was not told of when it started.

use std::collections::BTreeMap;
use std::sync::Arc;

use link::Links;
use protocol::Address;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::{Streams, line};

/// Keeps a line to each anchor that the others name, until they no longer do.
pub(super) async fn follow(streams: Arc<Streams>, links: Links) {
    let mut wanted = streams.switchboard().strangers();
    let mut kept = BTreeMap::<Address, CancellationToken>::new();
    let mut lines = JoinSet::new();
    while wanted.changed().await.is_ok() {
        let addresses = wanted.borrow_and_update().clone();
        for (_, unwanted) in kept.extract_if(.., |address, _| !addresses.contains(address)) {
            unwanted.cancel();
        }
        while lines.try_join_next().is_some() {}
        for address in addresses {
            kept.entry(address).or_insert_with_key(|address| {
                let unwanted = CancellationToken::new();
                lines.spawn(keep(
                    streams.clone(),
                    links.clone(),
                    address.clone(),
                    unwanted.clone(),
                ));
                unwanted
            });
        }
    }
}

async fn keep(streams: Arc<Streams>, links: Links, address: Address, unwanted: CancellationToken) {
    let line = streams.switchboard().add_line();
    unwanted.run_until_cancelled(line::keep(streams.clone(), line, links, address)).await;
    streams.switchboard().remove_line(line);
}
