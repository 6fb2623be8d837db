//! Proposes again the revocations and erasures that a leader has replaced in this replica's log.
//!
//! Usually such an entry was never committed, and its caller was told that it might still take effect. But if the
//! voters were restored from images just older than it, it was confirmed, and no disk shows the difference. Proposing
//! it again is right in both cases, unless the leader finds that its key's name or reply's id may have been used again.

use std::convert::Infallible;

use crate::Error;
use crate::node::Node;
use crate::rpc::dispatch::through_leader;
use crate::rpc::messages::Request;
use crate::storage::disk::on_disk;
use crate::storage::dropped;

pub(crate) async fn run(node: &Node) -> Result<Infallible, Error> {
    loop {
        for (name, entries) in on_disk(&node.disk, dropped::to_repeat).await? {
            // An operator may have given a `dropped-*` file this name.
            let wanted =
                dropped::commands(&entries).filter(|it| (node.salvage.repeats)(&it.0.bytes));
            for (command, index) in wanted {
                while through_leader(node, Request::Repeat(command.clone(), index)).await.is_err() {
                }
            }
            tracing::info!("repeated the revocations and erasures in {name}");
            on_disk(&node.disk, move |disk| disk.remove(&name)).await?;
        }
        node.log.until_repeats_are_saved().await;
    }
}
