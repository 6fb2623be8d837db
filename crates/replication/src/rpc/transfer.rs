//! Receives the snapshot that a leader sends on one link, and hands it to Raft.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::Disk;
use crate::applier::Raft;
use crate::error::FatalError;
use crate::machine::Digest;
use crate::raft::{Snapshot, SnapshotData, SnapshotMeta, Vote};
use crate::rpc::messages::Reply;
use crate::storage::{Incoming, Log};

const MAX_SNAPSHOT_BYTES: usize = 4 << 30;

/// What the transfers on all a replica's links share.
pub(crate) struct Transfers {
    disk: Arc<dyn Disk>,
    log: Log,
    fatal: FatalError,
    /// How many snapshots have begun to arrive.
    begun: AtomicU64,
}

impl Transfers {
    pub(crate) fn new(disk: Arc<dyn Disk>, log: Log, fatal: FatalError) -> Self {
        Self { disk, log, fatal, begun: AtomicU64::new(0) }
    }
}

pub(super) struct Transfer<'a> {
    transfers: &'a Transfers,
    raft: &'a OnceLock<Raft>,
    file: Option<Incoming>,
    bytes: usize,
}

impl<'a> Transfer<'a> {
    pub(super) fn new(transfers: &'a Transfers, raft: &'a OnceLock<Raft>) -> Self {
        Self { transfers, raft, file: None, bytes: 0 }
    }

    /// Adds a piece to the snapshot. A snapshot must begin with an empty piece, so that the tail of
    /// one that began on a lost link is never mistaken for a whole one.
    pub(super) fn add(&mut self, piece: Bytes) -> impl Future<Output = Option<Reply>> + use<'a> {
        let Transfers { disk, fatal, begun, .. } = self.transfers;
        if piece.is_empty() && self.file.is_none() && self.raft.get().is_some() {
            let number = begun.fetch_add(1, Ordering::Relaxed);
            self.file = Some(Incoming::new(disk.clone(), number));
        }
        self.bytes += piece.len();
        let file = self.file.clone().filter(|_| self.bytes <= MAX_SNAPSHOT_BYTES);
        async move {
            file?.append(piece).await.map_err(|error| fatal.raise(error)).ok()?;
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
        let (log, fatal) = (self.transfers.log.clone(), self.transfers.fatal.clone());
        let task = self.file.take().zip(self.raft.get().cloned()).map(|(file, raft)| {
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
            _ = file.discard().await.map_err(|error| self.transfers.fatal.raise(error));
        }
    }
}
