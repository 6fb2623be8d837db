//! The parts of one replica, put together.
//!
//! No part imports this file. It is taken whole only by code that starts the parts, passes requests to them, or
//! needs a [`Report`], to which most of them contribute.

use std::sync::{Arc, OnceLock};

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, Raft};
use crate::cluster::Cluster;
use crate::condition::Condition;
use crate::elections::Elections;
use crate::error::FatalError;
use crate::founding::foundings::Foundings;
use crate::machine::Salvage;
use crate::membership::appointment::Appointments;
use crate::membership::service_mark;
use crate::membership::standing::Standing;
use crate::metrics::Metrics;
use crate::preview::Stored;
use crate::rpc::gate::Gates;
use crate::rpc::messages::Report;
use crate::rpc::transfer::Transfers;
use crate::storage::Log;
use crate::versions::Versions;
use crate::{Disk, Extensions, Settings};

pub(crate) struct Node {
    pub(crate) settings: Arc<Settings>,
    pub(crate) versions: Versions,
    pub(crate) salvage: Salvage,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) log: Log,
    /// What the disk holds, from when that has been worked out. It is closed when the replica rejoins.
    pub(crate) stored: watch::Receiver<Option<Stored>>,
    pub(crate) cluster: Cluster,
    pub(crate) standing: Standing,
    pub(crate) condition: Condition,
    pub(crate) foundings: Foundings,
    pub(crate) elections: Elections,
    pub(crate) appointments: Appointments,
    pub(crate) gates: Gates,
    pub(crate) transfers: Transfers,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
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
        let marks = [
            (Report::SOUND, self.raft.get().is_some() && self.standing.is_sound(self.log.last())),
            (Report::ERASED, self.standing.is_erased()),
            (service_mark::REPORTED, self.settings.is_in_service),
        ];
        extensions.0.extend(marks.into_iter().filter(|it| it.1).map(|it| (it.0, Vec::new())));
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
