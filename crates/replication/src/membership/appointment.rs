//! How a witness that leads appoints its deputy. `deputy` explains why, and is the anchor's side of it.

use std::sync::Mutex;
use std::time::Duration;

use model::Fingerprint;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::time::Instant;

use crate::applier::Raft;
use crate::cluster::Cluster;
use crate::lock;

pub(super) const APPOINTED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Appointment {
    deputy: AnchorId,
    model: Fingerprint,
    renewed: Instant,
}

/// The latest deputy of this replica, if it is a witness.
#[derive(Default)]
pub(crate) struct Appointments(Mutex<Option<Appointment>>);

impl Appointments {
    fn present(&self, cluster: &Cluster) -> Option<Appointment> {
        let latest = *lock(&self.0);
        latest.filter(|it| it.renewed.elapsed() < APPOINTED_FOR && cluster.is_led_here())
    }

    /// The model that other replicas must have for this one to work with them, if it matters.
    pub(crate) fn required_model(&self, cluster: &Cluster) -> Option<Fingerprint> {
        cluster.settings.model.or_else(|| Some(self.present(cluster)?.model))
    }

    /// Whether this replica is a witness that needs a deputy and has none. Witnesses that are the only voters,
    /// as after a forced recovery, need none, since no anchor could otherwise come to vote again.
    pub(crate) fn is_lacking(&self, cluster: &Cluster) -> bool {
        let votes_beside_an_anchor = || {
            let members = cluster.members();
            members.voter_ids().any(|id| members.get_node(&id).is_some_and(|it| !it.witness))
        };
        self.required_model(cluster).is_none() && votes_beside_an_anchor()
    }

    /// Makes or renews an appointment, unless another anchor has it. The deputy must have the model of a quorum,
    /// as it would to win an election.
    pub(crate) fn appoint(
        &self,
        cluster: &Cluster,
        raft: &Raft,
        deputy: AnchorId,
        model: Fingerprint,
    ) -> bool {
        let metrics = raft.metrics().borrow_watched().clone();
        let voters = || metrics.membership_config.voter_ids();
        let agrees = |id: &AnchorId| {
            *id == cluster.settings.id
                || (cluster.is_following(&metrics, *id)
                    && cluster.callers.accepts_model(*id, model))
        };
        let is_granted = match self.present(cluster) {
            Some(present) => (present.deputy, present.model) == (deputy, model),
            None => cluster.is_led_here() && 2 * voters().filter(agrees).count() > voters().count(),
        };
        if is_granted {
            *lock(&self.0) = Some(Appointment { deputy, model, renewed: Instant::now() });
        }
        is_granted
    }
}
