//! What the parts of one replica share.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, OnceLock};

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, Raft};
use crate::cluster::Cluster;
use crate::condition::Condition;
use crate::error::FatalError;
use crate::founding::foundings::Foundings;
use crate::membership::deputy::Appointment;
use crate::membership::standing::Standing;
use crate::metrics::Metrics;
use crate::preview::Stored;
use crate::rpc::messages::Report;
use crate::storage::Log;
use crate::versions::Versions;
use crate::{Disk, Extensions, Settings, raft};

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
    pub(crate) foundings: Foundings,
    pub(crate) standing: Standing,
    pub(crate) condition: Condition,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
    /// The latest deputy of this replica, if it is a witness.
    pub(crate) appointment: Mutex<Option<Appointment>>,
    /// The `boot_id` and the ballot of the last leader that was found to have this replica's commits.
    pub(crate) followed: Mutex<Option<(u64, raft::Ballot)>>,
    /// The vote last asked of this replica by a candidate whose log was behind its own.
    pub(crate) stale_candidate: Mutex<Option<raft::Vote>>,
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
        let serving = self.cluster.status().serving && !self.condition.is_vetoed();
        let mut extensions = self.log.rivalry().added_to(Extensions::default());
        self.log.commits().add_to(&mut extensions);
        self.versions.add_to(&mut extensions);
        if self.raft.get().is_some() && self.standing.is_sound(self.log.last()) {
            extensions.0.insert(Report::SOUND, Vec::new());
        }
        Report {
            id: self.settings.id,
            site: self.settings.site.clone(),
            anchors: self.settings.anchors.clone(),
            cluster: self.settings.cluster,
            last_membership: self.settings.last_membership.clone(),
            serving,
            is_founding: self.foundings.is_founding(),
            pledges: self.foundings.pledges(),
            awaits_choice: self.standing.hold().is_some(),
            chosen: self.log.chosen(),
            boot_id: self.settings.seed,
            model: self.settings.model,
            serves_model: serving && self.applier.has_own_model(),
            summary: self.log.summary(),
            former: self.foundings.former(),
            extensions,
        }
    }
}
