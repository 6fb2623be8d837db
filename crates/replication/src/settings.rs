//! How a replica is set up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use model::Fingerprint;
use protocol::cluster::MembershipId;
use protocol::{Address, AnchorId, ClusterId, Site};

use crate::Error;
use crate::storage::inheritance::OldFormats;

/// What a replica is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This replica.
    pub id: AnchorId,
    /// The site that it is on. Votes are spread over the sites.
    pub site: Site,
    /// Every replica of a new cluster, and where it listens. It must include this one.
    pub anchors: BTreeMap<AnchorId, Address>,
    /// Replicas of a running cluster. If there are any, this one joins them.
    pub join: Vec<Address>,
    /// The cluster that this replica belongs to, if it has been told. It will be part of no other.
    pub cluster: Option<ClusterId>,
    /// What [`Replica::membership`](crate::Replica::membership) last gave, kept apart from the disk.
    /// No voter that hears of it resumes from a log that lacks that membership.
    pub last_membership: Option<MembershipId>,
    /// This replica knows, apart from its disk, that its cluster belongs to a service of several cells.
    pub is_in_service: bool,
    // A cluster then starts with no command, which has no gain to measure. It is off because
    // anchors that had lost their disks would found a second cluster. Turn it on only in tests. See
    // journal/founding.md.
    /// Founds the cluster with no operator, by calling [`found`](crate::operator::found). It is
    /// meant for a test's first start.
    pub found: bool,
    /// The encoded first command of a ledger that this replica founds from nothing with no operator.
    pub founding_command: Option<Vec<u8>>,
    /// Reads a disk that an earlier release wrote. Without it, such a disk is refused.
    pub old_formats: Option<Arc<dyn OldFormats>>,
    /// The disk is never an old copy, so after a restart any majority of the voters may resume.
    pub trust_disk: bool,
    /// A voter that no other voter has heard for this long loses its vote, until it has caught up again.
    /// One whose process has ended may lose it after a tenth of this.
    pub replace_after: Duration,
    /// The fingerprint of this anchor's model. Replicas serve together only if theirs are equal.
    /// `None` makes this replica a *witness*, which keeps the log and votes beside any model.
    pub model: Option<Fingerprint>,
    /// How often the log is compacted. Data that the machine has dropped is gone from the disk
    /// within twice this time.
    pub compact_every: Duration,
    /// The log is also compacted whenever it has grown by this much, since it is held in memory.
    pub compact_after_bytes: usize,
    /// The source of all randomness. Outside a simulation it must differ at every start.
    pub seed: u64,
}

impl Settings {
    /// The usual settings, with a seed of zero.
    pub fn new(id: AnchorId, anchors: BTreeMap<AnchorId, Address>, model: Fingerprint) -> Self {
        Self {
            id,
            site: Site::default(),
            anchors,
            join: Vec::new(),
            replace_after: Duration::from_secs(10),
            cluster: None,
            last_membership: None,
            is_in_service: false,
            found: false,
            founding_command: None,
            old_formats: None,
            trust_disk: false,
            model: Some(model),
            compact_every: Duration::from_secs(300),
            compact_after_bytes: 128 << 20,
            seed: 0,
        }
    }

    /// Where the others reach this replica.
    pub(crate) fn address(&self) -> &Address {
        &self.anchors[&self.id]
    }

    /// Whether this replica is the whole cluster, as far as its settings say.
    pub(crate) fn is_lone(&self) -> bool {
        self.anchors.len() == 1 && self.join.is_empty()
    }

    pub(crate) fn is_witness(&self) -> bool {
        self.model.is_none()
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        if self.anchors.contains_key(&self.id) { Ok(()) } else { Err(Error::Unlisted(self.id)) }
    }
}
