//! Rebuilding the state from the disk while a replica waits to rejoin.
//!
//! Decoding a large snapshot and applying minutes of log take seconds. After an outage they would be
//! added to every reply's pause, although the replica had nothing to do before. So a twin of the machine
//! applies the entries that are known to be committed. The machine itself gets that state only once the
//! replica has rejoined, since until then the disk may turn out to hold a ledger that is given up.

use std::sync::Mutex;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::storage::RaftLogStorage;
use protocol::history::History;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Applier;
use crate::checkpoints::{Checkpoint, Digested};
use crate::machine::{Digest, Encoded};
use crate::preview::Stored;
use crate::raft::{SnapshotMeta, Written};
use crate::storage::StoredSnapshot;
use crate::{Error, lock};

/// A replica that restarts beside a quorum has rejoined by then, and applies its log while it votes.
const USUAL_WAIT: Duration = Duration::from_millis(250);

/// What a disk held, as far as it has been worked out.
pub(crate) struct Rebuilt {
    snapshot: Option<Digested>,
    ahead: Checkpoint,
}

/// Holds that until the replica has rejoined.
pub(crate) struct EarlyReplay {
    rebuilt: Mutex<Option<Result<Rebuilt, Error>>>,
    /// See [`Node::stored`](crate::node::Node::stored).
    stored: watch::Sender<Option<Stored>>,
}

impl EarlyReplay {
    pub(crate) fn new(stored: watch::Sender<Option<Stored>>) -> Self {
        Self { rebuilt: Mutex::default(), stored }
    }

    pub(crate) fn has_ended(&self) -> bool {
        lock(&self.rebuilt).is_some()
    }

    /// The replay must have ended.
    pub(crate) fn take(&self) -> Result<Rebuilt, Error> {
        self.stored.send_replace(None);
        lock(&self.rebuilt).take().expect("the replay has ended")
    }
}

impl Applier {
    /// Works until it has finished or the replica has `rejoined`.
    pub(crate) async fn rebuild(
        &self,
        snapshot: Option<StoredSnapshot>,
        rejoined: CancellationToken,
        replay: &EarlyReplay,
    ) {
        let rebuilt = self.replay_disk(snapshot, rejoined, &replay.stored).await;
        *lock(&replay.rebuilt) = Some(rebuilt);
    }

    /// Stores another replica's snapshot, which must be later than the disk's, and rebuilds the state from that. The
    /// earlier `replay` must have ended.
    pub(crate) async fn rebuild_from(
        &self,
        meta: SnapshotMeta,
        file: Written,
        digest: Digest,
        replay: &EarlyReplay,
    ) -> Result<(), Error> {
        let end = meta.last_log_id.expect("it is later than the disk's");
        let (decode, version) = self.decoder_for(&meta)?;
        let earlier = replay.take();
        self.io_mode.run(move || drop(earlier)).await;
        let state = self.snapshots.decode(file.clone(), decode, version).await?;
        let state = state.filter(|_| file.digest == digest);
        let state = state.ok_or(Error::Damaged { index: end.index })?;
        let history =
            self.history_after(Stored { state: state.clone(), entries: Vec::new() }).await?;
        self.log.raise_ballot(Some(end.leader_id));
        let adopting = async {
            self.log.drop_conflict_with(end);
            self.snapshots.adopt(meta.clone(), digest, file).await
        };
        self.log.clone().installing(adopting).await?;
        self.log.clone().purge(end).await?;
        self.log.note_applied([end].into_iter(), history.unwrap_or_default());
        let entries = self.log.entries_from(end.index + 1);
        replay.stored.send_replace(Some(Stored { state: state.clone(), entries }));
        let ahead = Checkpoint { meta, state, logged_bytes: 0 };
        *lock(&replay.rebuilt) =
            Some(Ok(Rebuilt { snapshot: Some((ahead.clone(), digest)), ahead }));
        Ok(())
    }

    /// If it finishes, it tells `stored`.
    async fn replay_disk(
        &self,
        snapshot: Option<StoredSnapshot>,
        rejoined: CancellationToken,
        stored: &watch::Sender<Option<Stored>>,
    ) -> Result<Rebuilt, Error> {
        let ((committed, rest), start) =
            (self.log.split_at_committed(), Instant::now() + USUAL_WAIT);
        let snapshot = match snapshot {
            Some(snapshot) => Some(self.decode(snapshot).await?),
            None => None,
        };
        _ = timeout_at(start, rejoined.cancelled()).await;
        let (mut twin, first, stop) = (self.twin(), snapshot.clone(), rejoined.clone());
        let replay = move || {
            first.into_iter().for_each(|(checkpoint, _)| twin.go_to(checkpoint));
            for entry in committed.iter().take_while(|_| !stop.is_cancelled()) {
                twin.apply(entry)?;
            }
            Ok::<_, Error>(twin.checkpoint())
        };
        let ahead = self.io_mode.run(replay).await?;
        if !rejoined.is_cancelled() {
            stored.send_replace(Some(Stored { state: ahead.state.clone(), entries: rest }));
        }
        Ok(Rebuilt { snapshot, ahead })
    }

    /// What the disk holds, once this replica has rejoined.
    pub(crate) fn stored(&self) -> Stored {
        let Checkpoint { meta, state, .. } = lock(&self.applied).checkpoint();
        Stored { state, entries: self.log.entries_from(meta.last_log_id.next_index()) }
    }

    /// The history that a disk would give if all its entries were committed.
    pub(crate) async fn history_after(&self, stored: Stored) -> Result<Option<History>, Error> {
        let mut twin = self.twin();
        let replay = move || {
            twin.machine.thaw(&stored.state);
            stored.entries.iter().try_for_each(|entry| twin.apply(entry).map(drop))?;
            Ok(twin.machine.history())
        };
        self.io_mode.run(replay).await
    }

    /// The bytes are freed as soon as they have been decoded.
    async fn decode(&self, snapshot: StoredSnapshot) -> Result<Digested, Error> {
        let StoredSnapshot { meta, data, digest } = snapshot;
        let (decode, version) = self.decoder_for(&meta)?;
        let state = self.io_mode.run(move || decode(Encoded::InMemory(&data), version)).await?;
        Ok((Checkpoint { meta, state, logged_bytes: 0 }, digest))
    }

    /// Gives the machine a rebuilt state. The log must still have all that it had then.
    pub(crate) async fn go_on_from(&self, Rebuilt { snapshot, ahead }: Rebuilt) {
        if ahead.meta.last_log_id.is_some() {
            self.restore(snapshot, ahead).await;
        }
    }
}
