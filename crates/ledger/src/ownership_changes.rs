//! Tells the pass loop which streams to start and stop running, as the ledger's placement changes.
//! It is `placement/failover.rs` that decides where a stream goes after a failure.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use protocol::{AnchorId, ChoiceRank, Epoch, OwnedStream, Privacy, StreamId};
use tokio::sync::watch;

use crate::StreamRequest;
use crate::command::Session;
use crate::local::Local;
use crate::placement::are_apart;
use crate::state::{Running, State};

/// A change to what this anchor runs.
#[derive(Clone, Debug, PartialEq)]
pub enum OwnershipChange {
    /// Run this stream, in place of any earlier run of it.
    Take {
        /// The stream, and its reply so far.
        owned: OwnedStream,
        /// Where to mirror its KV cache.
        standby: Option<AnchorId>,
        /// Another anchor that has KV blocks for it: its last owner, or one that ran its prefix.
        cached_at: Option<AnchorId>,
    },
    /// Mirror this stream's KV cache to another anchor from now on.
    Standby {
        /// The stream.
        stream: StreamId,
        /// Its new standby.
        standby: Option<AnchorId>,
    },
    /// This stream's level is no longer pending.
    Level {
        /// The stream.
        stream: StreamId,
        /// Which peers may see it from now on.
        privacy: Privacy,
    },
    /// Stop running this stream.
    Release {
        /// The stream.
        stream: StreamId,
        /// Where it has migrated to. `None` if it has ended, or awaits an owner.
        new_owner: Option<AnchorId>,
    },
}

/// The changes to this anchor's streams, in order.
///
/// The changes are computed by comparing the ledger's state with what was handed out before, and
/// are not queued as they happen. So none is missed when the replica skips ahead to a snapshot, and
/// they cannot pile up.
pub struct OwnershipChanges {
    local: Arc<Local>,
    changes: watch::Receiver<(Option<Session>, u64)>,
    /// Each stream that has been handed out.
    held: BTreeMap<StreamId, Held>,
    ready: VecDeque<OwnershipChange>,
    /// The revision that the anchor will have reached once it has taken all the changes in `ready`.
    revision: u64,
}

/// What the pass loop has been told of a stream.
#[derive(Clone, Copy)]
struct Held {
    epoch: Epoch,
    standby: Option<AnchorId>,
    is_level_pending: bool,
}

impl OwnershipChanges {
    pub(crate) fn new(local: Arc<Local>) -> Self {
        let changes = local.revision.subscribe();
        Self { changes, local, held: BTreeMap::new(), ready: VecDeque::new(), revision: 0 }
    }

    /// Waits for the next change. Cancelling the wait loses no change.
    pub async fn recv(&mut self) -> OwnershipChange {
        loop {
            if let Some(change) = self.try_recv() {
                return change;
            }
            self.changes.changed().await.expect("the sender is in `local`");
            self.compare();
        }
    }

    /// The next change, if there is one.
    pub fn try_recv(&mut self) -> Option<OwnershipChange> {
        if self.ready.is_empty() && self.changes.has_changed().unwrap_or(false) {
            self.compare();
        }
        let change = self.ready.pop_front()?;
        if self.ready.is_empty() {
            self.local.outbox.handed_out(self.revision);
        }
        Some(change)
    }

    fn compare(&mut self) {
        self.changes.mark_unchanged();
        let session = self.local.session();
        let (anchor, state) = (self.local.anchor, self.local.state());
        self.revision = state.anchors().revision(anchor);
        let alive = session.is_some() && session == state.anchors().session(anchor);
        let ours = |stream: &Running| alive && stream.placement.owner == anchor && !stream.orphaned;
        self.held.retain(|&id, _| {
            let stream = state.streams().running().get(&id);
            let kept = stream.is_some_and(ours);
            if !kept {
                let new_owner = stream.map(|it| it.placement.owner).filter(|&it| it != anchor);
                self.ready.push_back(OwnershipChange::Release { stream: id, new_owner });
            }
            kept
        });
        for (id, stream) in state.streams_of(anchor).filter(|(_, stream)| ours(stream)) {
            // KV blocks never cross sites.
            let standby = stream.placement.standby.filter(|&it| !are_apart(&state, anchor, it));
            let (epoch, is_level_pending) = (stream.epoch, stream.level.is_pending());
            if let Some(held) = self.held.get(&id).filter(|held| held.epoch == epoch) {
                if held.standby != standby {
                    self.ready.push_back(OwnershipChange::Standby { stream: id, standby });
                }
                if held.is_level_pending && !is_level_pending {
                    let privacy = stream.privacy();
                    self.ready.push_back(OwnershipChange::Level { stream: id, privacy });
                }
            } else if stream.is_intact() {
                let (owned, cached_at) = (as_owned(stream, &state), stream.cached_at);
                self.ready.push_back(OwnershipChange::Take { owned, standby, cached_at });
            } else {
                // Tokens that followed a damaged reply would be committed as if they were sound.
                continue;
            }
            self.held.insert(id, Held { epoch, standby, is_level_pending });
        }
    }
}

fn as_owned(stream: &Running, state: &State) -> OwnedStream {
    let request = stream.request.verified();
    OwnedStream {
        stream: request.stream,
        epoch: stream.epoch,
        account: request.account,
        cache_scope: request.cache_scope,
        privacy: stream.privacy(),
        is_level_pending: stream.level.is_pending(),
        choice: rank_of(request, state),
        ticket_key: request.ticket_key,
        request: request.generation.clone(),
        reply: stream.reply.clone(),
        pause: stream.waited(state.now()),
        lost_a_pass: stream.crashes.count(|loss| loss.is_recent) > 0,
    }
}

/// The ledger keeps every choice for as long as any of them runs, so each owner counts the same ones.
fn rank_of(&StreamRequest { stream, choices, .. }: &StreamRequest, state: &State) -> ChoiceRank {
    let is_earlier = |&other: &StreamId| other < stream && state.streams().get(other).is_some();
    let rank = if choices > 1 { stream.choices().filter(is_earlier).count() } else { 0 };
    ChoiceRank { rank: rank as u8, choices }
}
