//! Receives the snapshot that a leader sends on one link, and hands it to Raft.

use std::sync::atomic::Ordering;

use bytes::Bytes;

use crate::machine::Digest;
use crate::node::Node;
use crate::raft::{Snapshot, SnapshotData, SnapshotMeta, Vote};
use crate::rpc::messages::Reply;
use crate::storage::Incoming;

const MAX_SNAPSHOT_BYTES: usize = 4 << 30;

pub(super) struct Transfer<'a> {
    node: &'a Node,
    file: Option<Incoming>,
    bytes: usize,
}

impl<'a> Transfer<'a> {
    pub(super) fn new(node: &'a Node) -> Self {
        Self { node, file: None, bytes: 0 }
    }

    /// Adds a piece to the snapshot. A snapshot must begin with an empty piece, so that the tail of
    /// one that began on a lost link is never mistaken for a whole one.
    pub(super) fn add(&mut self, piece: Bytes) -> impl Future<Output = Option<Reply>> + use<'a> {
        let node = self.node;
        if piece.is_empty() && self.file.is_none() && node.raft.get().is_some() {
            let number = node.transfers.fetch_add(1, Ordering::Relaxed);
            self.file = Some(Incoming::new(node.disk.clone(), number));
        }
        self.bytes += piece.len();
        let file = self.file.clone().filter(|_| self.bytes <= MAX_SNAPSHOT_BYTES);
        async move {
            file?.append(piece).await.map_err(|error| node.fatal.raise(error)).ok()?;
            Some(Reply::Received)
        }
    }

    /// The installation has a task of its own, since it must go on even if the link is lost.
    pub(super) fn install(
        &mut self,
        vote: Vote,
        meta: SnapshotMeta,
        digest: Digest,
    ) -> impl Future<Output = Option<Reply>> + use<'a> {
        let (node, log, fatal) = (self.node, self.node.log.clone(), self.node.fatal.clone());
        let task = self.file.take().zip(node.raft.get().cloned()).map(|(file, raft)| {
            tokio::spawn(async move {
                let written = file.finish().await.map_err(|error| fatal.raise(error)).ok()?;
                let snapshot = Snapshot { meta, snapshot: SnapshotData::Received(written, digest) };
                let response =
                    log.clone().installing(raft.install_full_snapshot(vote, snapshot)).await;
                file.discard().await.map_err(|error| fatal.raise(error)).ok()?;
                log.ballot_durable().await.ok()?;
                response.ok().map(Reply::Installed)
            })
        });
        async { task?.await.ok()? }
    }

    /// Deletes an unfinished snapshot, since nothing else would erase its text.
    pub(super) async fn abandon(self) {
        if let Some(file) = self.file {
            _ = file.discard().await.map_err(|error| self.node.fatal.raise(error));
        }
    }
}
