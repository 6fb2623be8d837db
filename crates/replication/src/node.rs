//! What the parts of one replica share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use link::Delays;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, Membership};
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::ancestry::LogSummary;
use crate::applier::{Applier, Raft};
use crate::error::FatalError;
use crate::membership::floor::Floor;
use crate::membership::hearing::Hearing;
use crate::membership::policy::Member;
use crate::metrics::Metrics;
use crate::preview::Stored;
use crate::rpc::callers::Callers;
use crate::rpc::connections::Connections;
use crate::rpc::messages::{Order, Report};
use crate::storage::Log;
use crate::storage::pledges::Pledges;
use crate::{Disk, Extensions, Listing, Settings, Status, lock, raft};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Node {
    pub(crate) settings: Arc<Settings>,
    pub(crate) machine_versions: RangeInclusive<u32>,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) log: Log,
    /// What the disk holds, from when that has been worked out. It is closed when the replica rejoins.
    pub(crate) stored: watch::Receiver<Option<Stored>>,
    pub(crate) connections: Connections,
    /// How many snapshots have begun to arrive.
    pub(crate) transfers: AtomicU64,
    pub(crate) callers: Callers,
    pub(crate) hearing: Hearing,
    /// The way to `founding::orders`.
    pub(crate) orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    pub(crate) pledges: Pledges,
    /// See [`Report::is_founding`].
    pub(crate) is_founding: AtomicBool,
    /// See [`Report::awaits_choice`].
    pub(crate) awaits_choice: AtomicBool,
    /// See [`Replica::set_vetoed`](crate::Replica::set_vetoed).
    pub(crate) is_vetoed: AtomicBool,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
    pub(crate) floor: Floor,
    /// Whether a survey has left out a voter, and this replica has seen no commit of its own since.
    pub(crate) needs_commit: AtomicBool,
    /// Whether the log is marked as cut back, in memory or on the disk.
    pub(crate) is_cut_back: watch::Sender<bool>,
    pub(crate) status: watch::Sender<Status>,
    /// The vote last asked of this replica by a candidate whose log was behind its own.
    pub(crate) stale_candidate: Mutex<Option<raft::Vote>>,
    /// The latest time as of which this replica is known to have all that the leader had applied.
    pub(crate) confirmed: Mutex<Option<Instant>>,
    /// Whether this replica is the leader and has been unable to commit.
    pub(crate) stalled: AtomicBool,
    /// Whether this replica has been told that it is about to be stopped.
    pub(crate) is_stopping: AtomicBool,
    /// Whether the others have admitted this replica since it started, or it has asked to be added.
    pub(crate) was_member: AtomicBool,
    /// The log that was set aside in this run, until its files have been deleted.
    pub(crate) former: Mutex<Option<LogSummary>>,
    pub(crate) awaited: watch::Sender<Option<Awaited>>,
    /// The replicas that have lately called this one, and whose logs are rivals of its own.
    pub(crate) rivals: watch::Sender<Vec<AnchorId>>,
    /// The voters that have another model, while this replica has no leader.
    pub(crate) other_models: Mutex<Vec<AnchorId>>,
    pub(crate) crashed: watch::Sender<BTreeSet<AnchorId>>,
    /// The membership as of the last entry in the log. Until Raft runs, as the others report it.
    pub(crate) members: watch::Sender<Membership<AnchorId, Member>>,
    /// The same membership, in the form that other crates use.
    pub(crate) listings: watch::Sender<BTreeMap<AnchorId, Listing>>,
    pub(crate) metrics: Metrics,
    /// Any part raises this to stop the replica.
    pub(crate) fatal: FatalError,
    /// The same error, set once the replica has stopped and has released its disk.
    pub(crate) failure: FatalError,
    pub(crate) stop: CancellationToken,
    pub(crate) applier: Applier,
}

impl Node {
    pub(crate) fn delays(&self) -> &Delays {
        self.connections.links.delays()
    }

    pub(crate) fn report(&self) -> Report {
        let serving = self.status.borrow().serving && !self.is_vetoed.load(Ordering::Relaxed);
        Report {
            id: self.settings.id,
            site: self.settings.site.clone(),
            anchors: self.settings.anchors.clone(),
            cluster: self.settings.cluster,
            last_membership: self.settings.last_membership.clone(),
            serving,
            is_founding: self.is_founding.load(Ordering::Relaxed),
            pledges: self.pledges.given(),
            awaits_choice: self.awaits_choice.load(Ordering::Relaxed),
            chosen: self.log.chosen(),
            boot_id: self.settings.seed,
            model: self.settings.model,
            serves_model: serving && self.applier.has_own_model(),
            summary: self.log.summary(),
            former: lock(&self.former).clone(),
            extensions: self.log.rivalry().added_to(Extensions::default()),
        }
    }

    /// Returns once the log would not count as lost after a restart.
    pub(crate) async fn until_whole(&self) {
        _ = self.is_cut_back.subscribe().wait_for(|is_cut_back| !is_cut_back).await;
    }

    pub(crate) fn set_awaited(&self, awaited: Option<Awaited>) {
        self.awaited.send_if_modified(|old| std::mem::replace(old, awaited) != *old);
    }

    pub(crate) fn set_members(&self, members: &raft::Members) {
        let new = members.membership();
        // This is called for every message from the leader, and hardly ever has news.
        if *self.members.borrow() == *new {
            return;
        }
        self.members.send_replace(new.clone());
        self.metrics.voters.set(new.voter_ids().count() as i64);
        let listings = members.nodes().map(|(id, member)| {
            let voter = members.voter_ids().any(|voter| voter == *id);
            let (address, site) = (member.address.clone(), member.site.clone());
            (*id, Listing { address, site, voter, witness: member.witness })
        });
        let listings: BTreeMap<_, _> = listings.collect();
        self.listings.send_if_modified(|old| std::mem::replace(old, listings) != *old);
    }

    pub(crate) fn publish_crashed(&self) {
        let crashed = self.connections.crashed();
        self.crashed.send_if_modified(|old| std::mem::replace(old, crashed) != *old);
    }

    pub(crate) fn change_status(&self, change: impl FnOnce(Status) -> Status) {
        self.status.send_if_modified(|status| {
            let old = std::mem::replace(status, change(*status));
            if let Some(leader) = status.leader.filter(|_| status.leader != old.leader) {
                tracing::info!(term = status.term, "{leader} leads the ledger");
            }
            self.metrics.leader.set((status.leader == Some(self.settings.id)).into());
            self.metrics.term.set(status.term as i64);
            *status != old
        });
    }

    pub(crate) async fn transfer_leadership(&self) {
        let Some((raft, successor)) = self.raft.get().zip(self.successor()) else { return };
        _ = raft.trigger().transfer_leader(successor).await;
        let succeeded = |now: &Status| now.leader.is_some_and(|id| id != self.settings.id);
        _ = timeout(TRANSFER_TIMEOUT, self.status.subscribe().wait_for(succeeded)).await;
    }

    /// Whether this replica is a witness, and another voter could lead instead. It then takes no
    /// proposals, since it cannot tell whether their senders have the same model.
    pub(crate) fn must_hand_over(&self) -> bool {
        let members = self.members.borrow();
        let has_model = |id| members.get_node(&id).is_some_and(|it| !it.witness);
        self.settings.is_witness() && members.voter_ids().any(has_model)
    }

    /// The best voter to hand the leadership to: of those that have a model, answer and are not leaving,
    /// the one with the most entries.
    pub(crate) fn successor(&self) -> Option<AnchorId> {
        let metrics = self.raft.get()?.metrics().borrow_watched().clone();
        let (matched, heard) = metrics.replication.zip(metrics.heartbeat)?;
        let answers = |id: &AnchorId| {
            let heard = heard.get(id).copied().flatten();
            heard.is_some_and(|at| at.elapsed() < raft::LEASE / 2)
        };
        let others = metrics.membership_config.voter_ids().filter(|id| *id != self.settings.id);
        let stays = |id| metrics.membership_config.get_node(&id).is_some_and(|it| !it.leaving);
        let has_model =
            |id: &AnchorId| metrics.membership_config.get_node(id).is_some_and(|it| !it.witness);
        others.filter(has_model).filter(answers).max_by_key(|id| (stays(*id), matched.get(id)))
    }
}
