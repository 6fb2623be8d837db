//! Which ledger an anchor holds, and what keeps it from serving.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AnchorId, ClusterId};

/// One line of history. Logs with different ids never mix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerId {
    /// The cluster.
    pub cluster: ClusterId,
    /// Zero at the founding, and larger after each forced recovery.
    pub generation: u64,
}

impl LedgerId {
    /// Whether a forced recovery has replaced `other` by this one.
    pub fn supersedes(self, other: Self) -> bool {
        self.cluster == other.cluster && self.generation > other.generation
    }
}

/// What an anchor is waiting for before it can serve. A later variant is nearer the cause.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Awaited {
    /// It has no ledger, and has found no anchor that has.
    Founding,
    /// It has a leader, and is behind it or cannot call it.
    CatchUp,
    /// It has no leader. These are the voters.
    Quorum(Vec<AnchorId>),
    /// It leads, and nothing commits.
    Commit,
    /// It has restarted, and has not heard from these voters.
    Voters(Vec<AnchorId>),
    /// Only a learner still has the ledger.
    Recovery,
}

impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sentence = match self {
            Self::Founding => "waiting for a ledger to join; if this is a new cluster, run \
                `draftmesh anchors found`, and if this machine was retired, switch it off"
                .into(),
            Self::CatchUp => "waiting to catch up with the leader, or to reach its port".into(),
            Self::Quorum(voters) => format!(
                "waiting for {} of the voters ({}) to reach each other; if they are lost for \
                 good, run `draftmesh anchors recover`",
                voters.len() / 2 + 1,
                names(voters)
            ),
            Self::Commit => "waiting for a majority of the voters' disks to sync".into(),
            Self::Voters(missing) => format!(
                "waiting to hear from {}, as an anchor that has restarted must; bring it back, \
                 or if it is lost run `draftmesh anchors recover`",
                names(missing)
            ),
            Self::Recovery => "waiting for `draftmesh anchors recover`, since every voter has \
                lost its disk and another anchor still has a copy"
                .into(),
        };
        formatter.write_str(&sentence)
    }
}

/// Some anchors, for a message.
pub fn names(anchors: &[AnchorId]) -> String {
    Vec::from_iter(anchors.iter().map(AnchorId::to_string)).join(", ")
}
