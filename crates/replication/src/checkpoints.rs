//! The states that a replica holds beside its live one. Each shares most of its memory with that.
//!
//! A *checkpoint* is a blank entry in the log. The state there is first reached, then digested, and
//! then confirmed (see `divergence`). Only the latest state at each of those stages is held.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use openraft::LogIdOptionExt;
use protocol::AnchorId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::machine::{Digest, FrozenState};
use crate::raft::SnapshotMeta;
use crate::storage::Log;

/// How many digests are remembered, for replicas that reach their checkpoints later.
const REMEMBERED: usize = 256;
/// How long a replica that is asked for a digest may take to reach that checkpoint. A large state
/// gets more, as a multiple of the time that a digest takes.
const REACH_TIMEOUT: Duration = Duration::from_secs(5);
const REACH_PER_DIGEST: u32 = 10;

#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub(crate) meta: SnapshotMeta,
    pub(crate) state: FrozenState,
    /// The size of all the commands that this run had applied by then.
    pub(crate) logged_bytes: u64,
}

impl Checkpoint {
    pub(crate) fn index(&self) -> u64 {
        self.meta.last_log_id.index().unwrap_or_default()
    }
}

pub(crate) type Digested = (Checkpoint, Digest);

/// The leader's word on which replicas have computed its digest of the checkpoint at `index`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Confirmation {
    pub(crate) index: u64,
    pub(crate) digest: Digest,
    pub(crate) by: BTreeSet<AnchorId>,
}

pub(crate) struct Checkpoints {
    log: Log,
    pub(crate) reached: watch::Sender<Option<Checkpoint>>,
    pub(crate) digested: watch::Sender<Option<Digested>>,
    confirmed: watch::Sender<Option<Digested>>,
    /// The digests that this replica has computed itself: each one's index, and the time that it took.
    digests: watch::Sender<VecDeque<(u64, Digest, Duration)>>,
    /// The latest that the leader has sent, since this replica may reach their checkpoints later.
    confirmations: watch::Sender<VecDeque<Confirmation>>,
    /// The `logged_bytes` of the last snapshot that was begun.
    stored_bytes: AtomicU64,
    /// Whether commits have gone on for too long since the last confirmation.
    pub(crate) is_overdue: AtomicBool,
}

impl Checkpoints {
    pub(crate) fn new(log: Log) -> Arc<Self> {
        Arc::new(Self {
            log,
            reached: watch::Sender::new(None),
            digested: watch::Sender::new(None),
            confirmed: watch::Sender::new(None),
            digests: watch::Sender::default(),
            confirmations: watch::Sender::default(),
            stored_bytes: AtomicU64::new(0),
            is_overdue: AtomicBool::new(false),
        })
    }

    /// Frees every state, which may take a while.
    pub(crate) fn clear(&self) {
        self.reached.send_replace(None);
        self.digested.send_replace(None);
        self.confirmed.send_replace(None);
    }

    pub(crate) fn set_digest(&self, checkpoint: Checkpoint, digest: Digest, took: Duration) {
        self.digests.send_modify(|digests| {
            digests.truncate(REMEMBERED - 1);
            digests.push_front((checkpoint.index(), digest, took));
        });
        self.digested.send_replace(Some((checkpoint, digest)));
    }

    pub(crate) fn time_to_digest(&self) -> Duration {
        self.digests.borrow().front().map_or(Duration::ZERO, |(.., took)| *took)
    }

    /// This replica's digest at a checkpoint, once it has got there. `None` if it has computed none,
    /// as for a state that it was sent.
    pub(crate) async fn digest_at(&self, index: u64) -> Option<Digest> {
        let limit = REACH_TIMEOUT + self.time_to_digest() * REACH_PER_DIGEST;
        let mut digests = self.digests.subscribe();
        let reached = digests.wait_for(|all| all.front().is_some_and(|(at, ..)| *at >= index));
        let all = timeout(limit, reached).await.ok()?.ok()?;
        all.iter().find(|(at, ..)| *at == index).map(|(_, digest, _)| *digest)
    }

    pub(crate) fn add_confirmation(&self, confirmation: Confirmation) {
        self.confirmations.send_modify(|all| {
            all.truncate(REMEMBERED - 1);
            all.push_front(confirmation);
        });
    }

    /// Resolves only if the leader sends one for this checkpoint.
    pub(crate) async fn confirmation_at(&self, index: u64) -> Confirmation {
        let mut all = self.confirmations.subscribe();
        loop {
            if let Some(found) = all.borrow_and_update().iter().find(|it| it.index == index) {
                return found.clone();
            }
            _ = all.changed().await;
        }
    }

    pub(crate) fn confirmed(&self) -> Option<Digested> {
        self.confirmed.borrow().clone()
    }

    pub(crate) fn has_confirmed(&self, index: u64) -> bool {
        self.confirmed.borrow().as_ref().is_some_and(|(it, _)| it.index() >= index)
    }

    /// Makes this the state that is stored and sent from now on, unless a later one is.
    pub(crate) fn confirm(&self, digested: Digested) {
        let index = digested.0.index();
        if self.log.disputed_at().is_some_and(|disputed| disputed <= index) {
            self.log.set_disputed_at(None);
        }
        self.is_overdue.store(false, Relaxed);
        if !self.has_confirmed(index) {
            self.confirmed.send_replace(Some(digested));
        }
    }

    /// Whether this replica's state may be wrong, or cannot be compacted. It must then not serve.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.log.disputed_at().is_some() || self.is_overdue.load(Relaxed)
    }

    pub(crate) fn note_storing(&self, checkpoint: &Checkpoint) {
        self.stored_bytes.store(checkpoint.logged_bytes, Relaxed);
    }

    /// Returns once the confirmed state is ahead of the stored one, by at least `bytes` of commands.
    pub(crate) async fn until_unstored(&self, bytes: usize) {
        let is_ahead = |(it, _): &Digested| {
            it.meta.last_log_id > self.log.snapshot_end()
                && it.logged_bytes >= self.stored_bytes.load(Relaxed).saturating_add(bytes as u64)
        };
        _ = self.confirmed.subscribe().wait_for(|it| it.as_ref().is_some_and(is_ahead)).await;
    }
}
