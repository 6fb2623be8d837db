//! Receives the snapshot that comes on one link, and hands it to Raft, or to `rejoin` until Raft runs.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use protocol::cluster::LedgerId;
use tokio::sync::{mpsc, oneshot};

use crate::Disk;
use crate::applier::Raft;
use crate::commits::Commits;
use crate::error::FatalError;
use crate::machine::Digest;
use crate::raft::{Snapshot, SnapshotData, SnapshotMeta, Vote, Written};
use crate::rpc::credentials::Claim;
use crate::rpc::gate::Gate;
use crate::rpc::messages::Reply;
use crate::storage::{Incoming, Log};

const MAX_SNAPSHOT_BYTES: usize = 4 << 30;

/// A snapshot that has come while Raft is not running. Its file is deleted with it, unless that has been renamed.
pub(crate) struct Offer {
    pub(crate) ledger: LedgerId,
    /// What the sender has applied.
    pub(crate) commits: Commits,
    pub(crate) meta: SnapshotMeta,
    pub(crate) file: Written,
    pub(crate) digest: Digest,
    _in_use: oneshot::Sender<()>,
}

/// What the transfers on all a replica's links share.
pub(crate) struct Transfers {
    disk: Arc<dyn Disk>,
    log: Log,
    fatal: FatalError,
    /// How many snapshots have begun to arrive.
    begun: AtomicU64,
    /// How many pieces have.
    pieces: AtomicU64,
    /// Whether one more snapshot may begin although Raft is not running. A leader would otherwise send one after
    /// another, since it is never told that one was taken.
    is_invited: AtomicBool,
    offers: mpsc::Sender<Offer>,
}

impl Transfers {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        log: Log,
        fatal: FatalError,
        offers: mpsc::Sender<Offer>,
    ) -> Self {
        let (begun, pieces, is_invited) = Default::default();
        Self { disk, log, fatal, begun, pieces, is_invited, offers }
    }

    pub(super) fn pieces(&self) -> u64 {
        self.pieces.load(Ordering::Relaxed)
    }

    pub(super) fn invite(&self) {
        self.is_invited.store(true, Ordering::Relaxed);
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
        let Transfers { disk, fatal, begun, pieces, is_invited, .. } = self.transfers;
        let may_begin = || self.raft.get().is_some() || is_invited.swap(false, Ordering::Relaxed);
        if piece.is_empty() && self.file.is_none() && may_begin() {
            let number = begun.fetch_add(1, Ordering::Relaxed);
            self.file = Some(Incoming::new(disk.clone(), number));
        }
        pieces.fetch_add(u64::from(!piece.is_empty()), Ordering::Relaxed);
        self.bytes += piece.len();
        let file = self.file.clone().filter(|_| self.bytes <= MAX_SNAPSHOT_BYTES);
        async move {
            file?.append(piece).await.map_err(|error| fatal.raise(error)).ok()?;
            Some(Reply::Received)
        }
    }

    /// Takes the pieces so far for a whole snapshot. Only one that Raft has taken gets a reply.
    pub(super) fn finish(
        &mut self,
        gate: &Gate,
        vote: Vote,
        meta: SnapshotMeta,
        digest: Digest,
    ) -> BoxFuture<'a, Option<Reply>> {
        match gate.callers_commits() {
            Some((_, its)) if gate.admits(Some(Claim::Lead(vote.leader_id))) => {
                self.transfers.log.repeat_unless_in(&its.entries);
                self.install(vote, meta, digest).boxed()
            }
            Some(sender) if self.raft.get().is_none() => self.offer(sender, meta, digest).boxed(),
            _ => ready(None).boxed(),
        }
    }

    fn offer(
        &mut self,
        (ledger, commits): (LedgerId, Commits),
        meta: SnapshotMeta,
        digest: Digest,
    ) -> impl Future<Output = Option<Reply>> + use<'a> {
        let (offers, fatal) = (self.transfers.offers.clone(), self.transfers.fatal.clone());
        let task = self.file.take().map(|incoming| {
            tokio::spawn(async move {
                let file = incoming.finish().await.map_err(|error| fatal.raise(error)).ok()?;
                let (_in_use, dropped) = oneshot::channel();
                _ = offers.try_send(Offer { ledger, commits, meta, file, digest, _in_use });
                _ = dropped.await;
                _ = incoming.discard().await.map_err(|error| fatal.raise(error));
                None
            })
        });
        async { task?.await.ok()? }
    }

    /// The installation has a task of its own, since it must go on even if the link is lost.
    fn install(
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
