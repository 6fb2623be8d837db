//! What the parts of one replica share.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, Raft};
use crate::error::FatalError;
use crate::membership::floor::Floor;
use crate::metrics::Metrics;
use crate::rpc::connections::Connections;
use crate::rpc::messages::Report;
use crate::storage::Log;
use crate::{Listing, Settings, Standing, raft};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Node {
    pub(crate) settings: Arc<Settings>,
    pub(crate) log: Log,
    pub(crate) connections: Connections,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
    pub(crate) floor: Floor,
    pub(crate) standing: watch::Sender<Standing>,
    /// The membership as of the last entry in the log. Empty until Raft runs.
    pub(crate) listings: watch::Sender<BTreeMap<AnchorId, Listing>>,
    pub(crate) metrics: Metrics,
    pub(crate) fatal: FatalError,
    pub(crate) stop: CancellationToken,
    pub(crate) applier: Applier,
}

impl Node {
    pub(crate) fn report(&self) -> Report {
        Report {
            boot_id: self.settings.seed,
            model: self.settings.model,
            summary: self.log.summary(),
        }
    }

    pub(crate) fn change_standing(&self, change: impl FnOnce(Standing) -> Standing) {
        self.standing.send_if_modified(|standing| {
            let old = std::mem::replace(standing, change(*standing));
            if let Some(leader) = standing.leader.filter(|_| standing.leader != old.leader) {
                tracing::info!(term = standing.term, "{leader} leads the ledger");
            }
            self.metrics.leader.set((standing.leader == Some(self.settings.id)).into());
            self.metrics.term.set(standing.term as i64);
            *standing != old
        });
    }

    pub(crate) async fn resign(&self) {
        let Some((raft, successor)) = self.raft.get().zip(self.successor()) else { return };
        _ = raft.trigger().transfer_leader(successor).await;
        let succeeded = |now: &Standing| now.leader.is_some_and(|id| id != self.settings.id);
        _ = timeout(TRANSFER_TIMEOUT, self.standing.subscribe().wait_for(succeeded)).await;
    }

    /// Of the other voters that still answer, the one with the most entries that is not leaving.
    fn successor(&self) -> Option<AnchorId> {
        let metrics = self.raft.get()?.metrics().borrow_watched().clone();
        let (matched, heard) = metrics.replication.zip(metrics.heartbeat)?;
        let answers = |id: &AnchorId| {
            let heard = heard.get(id).copied().flatten();
            heard.is_some_and(|at| at.elapsed() < raft::LEASE / 2)
        };
        let others = metrics.membership_config.voter_ids().filter(|id| *id != self.settings.id);
        let stays = |id| metrics.membership_config.get_node(&id).is_some_and(|it| !it.leaving);
        others.filter(answers).max_by_key(|id| (stays(*id), matched.get(id)))
    }
}
