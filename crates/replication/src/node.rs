//! What the parts of one replica share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use protocol::AnchorId;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::ancestry::LogSummary;
use crate::applier::{Applier, Raft};
use crate::cluster::Cluster;
use crate::error::FatalError;
use crate::membership::deputy::Appointment;
use crate::membership::floor::Floor;
use crate::metrics::Metrics;
use crate::preview::Stored;
use crate::rpc::messages::{Order, Report};
use crate::storage::Log;
use crate::storage::pledges::Pledges;
use crate::versions::Versions;
use crate::{Disk, Extensions, Settings, lock, raft};

pub(crate) struct Node {
    pub(crate) settings: Arc<Settings>,
    pub(crate) versions: Versions,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) log: Log,
    /// What the disk holds, from when that has been worked out. It is closed when the replica rejoins.
    pub(crate) stored: watch::Receiver<Option<Stored>>,
    pub(crate) cluster: Cluster,
    /// How many snapshots have begun to arrive.
    pub(crate) transfers: AtomicU64,
    /// The way to `founding::orders`.
    pub(crate) orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    pub(crate) pledges: Pledges,
    /// See [`Report::is_founding`].
    pub(crate) is_founding: AtomicBool,
    /// See [`Report::awaits_choice`].
    pub(crate) awaits_choice: AtomicBool,
    /// Whether it waits because others have gone on without its writes.
    pub(crate) keeps_lost_writes: AtomicBool,
    /// See [`Replica::set_vetoed`](crate::Replica::set_vetoed).
    pub(crate) is_vetoed: AtomicBool,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
    pub(crate) floor: Floor,
    /// Whether a survey has left out a voter, and this replica has seen no commit of its own since.
    pub(crate) needs_commit: AtomicBool,
    /// Whether the log is marked as cut back, in memory or on the disk.
    pub(crate) is_cut_back: watch::Sender<bool>,
    /// The latest deputy of this replica, if it is a witness.
    pub(crate) appointment: Mutex<Option<Appointment>>,
    /// The `boot_id` and the ballot of the last leader that was found to have this replica's commits.
    pub(crate) followed: Mutex<Option<(u64, raft::Ballot)>>,
    /// The vote last asked of this replica by a candidate whose log was behind its own.
    pub(crate) stale_candidate: Mutex<Option<raft::Vote>>,
    /// The latest time as of which this replica is known to have all that the leader had applied.
    pub(crate) confirmed: Mutex<Option<Instant>>,
    /// Whether this replica is the leader and has been unable to commit.
    pub(crate) stalled: AtomicBool,
    /// Whether it has stalled, and a voter has just said that it reaches a quorum without it.
    pub(crate) is_dispensable: AtomicBool,
    /// Whether this replica is the leader and most voters have not called it lately.
    pub(crate) is_unreached: AtomicBool,
    /// Whether this replica is the leader and its commits keep waiting for one slow voter.
    pub(crate) has_slow_quorum: AtomicBool,
    /// Whether this replica has been told that it is about to be stopped.
    pub(crate) is_stopping: AtomicBool,
    /// Whether the others have admitted this replica since it started, or it has asked to be added.
    pub(crate) was_member: AtomicBool,
    /// Whether the latest survey found a ledger that serves and lists this replica. One is made whenever there is
    /// no leader.
    pub(crate) served_elsewhere: watch::Sender<bool>,
    /// The log that was set aside in this run, until its files have been deleted.
    pub(crate) former: Mutex<Option<LogSummary>>,
    /// The replicas that have lately called this one, and whose logs are rivals of its own.
    pub(crate) rivals: watch::Sender<Vec<AnchorId>>,
    /// The voters that have another model, while this replica has no leader.
    pub(crate) other_models: Mutex<Vec<AnchorId>>,
    pub(crate) metrics: Metrics,
    /// Any part raises this to stop the replica.
    pub(crate) fatal: FatalError,
    /// The same error, set once the replica has stopped and has released its disk.
    pub(crate) failure: FatalError,
    pub(crate) stop: CancellationToken,
    pub(crate) applier: Applier,
}

impl Node {
    pub(crate) fn report(&self) -> Report {
        let serving = self.cluster.status().serving && !self.is_vetoed.load(Ordering::Relaxed);
        let mut extensions = self.log.rivalry().added_to(Extensions::default());
        self.log.commits().add_to(&mut extensions);
        self.versions.add_to(&mut extensions);
        if self.is_sound() {
            extensions.0.insert(Report::SOUND, Vec::new());
        }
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
            extensions,
        }
    }

    /// See [`Report::is_sound`].
    fn is_sound(&self) -> bool {
        self.raft.get().is_some()
            && self.floor.admits(self.log.last())
            && !self.needs_commit.load(Ordering::Relaxed)
    }

    /// Returns once the log would not count as lost after a restart.
    pub(crate) async fn until_whole(&self) {
        _ = self.is_cut_back.subscribe().wait_for(|is_cut_back| !is_cut_back).await;
    }
}
