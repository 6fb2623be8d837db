//! How a replica is set up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::Fingerprint;
use protocol::{Address, AnchorId};

use crate::Error;
use crate::membership::policy::voters_among;

/// What a replica is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This replica.
    pub id: AnchorId,
    /// Every replica of a new cluster, and where it listens. It must include this one.
    pub anchors: BTreeMap<AnchorId, Address>,
    /// Replicas of a running cluster. If there are any, this one joins them and founds nothing.
    pub join: Vec<Address>,
    /// A voter that is silent for this long gives its vote up to a learner, if there is one.
    pub replace_after: Duration,
    /// Who votes in a new cluster; the rest only learn. By default, the three or five lowest ids.
    pub voters: Option<BTreeSet<AnchorId>>,
    /// Replicas serve together only if they agree on this.
    pub model: Fingerprint,
    /// What the machine has dropped is gone from the disk within twice this time.
    pub compact_every: Duration,
    /// The source of all randomness. Outside a simulation it must differ at every start.
    pub seed: u64,
}

impl Settings {
    /// The usual settings, with a seed of zero.
    pub fn new(id: AnchorId, anchors: BTreeMap<AnchorId, Address>, model: Fingerprint) -> Self {
        Self {
            id,
            anchors,
            join: Vec::new(),
            replace_after: Duration::from_secs(60),
            voters: None,
            model,
            compact_every: Duration::from_secs(300),
            seed: 0,
        }
    }

    /// The voters of a new cluster.
    pub fn founders(&self) -> BTreeSet<AnchorId> {
        let lowest =
            || self.anchors.keys().copied().take(voters_among(self.anchors.len())).collect();
        self.voters.clone().unwrap_or_else(lowest)
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let founders = self.founders();
        let mut named = founders.iter().chain([&self.id]);
        match named.find(|id| !self.anchors.contains_key(id)) {
            Some(unlisted) => Err(Error::Unlisted(*unlisted)),
            None if founders.is_empty() => Err(Error::NoVoters),
            None => Ok(()),
        }
    }
}
