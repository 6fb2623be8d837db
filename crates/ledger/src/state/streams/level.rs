//! What has become of a stream's privacy since it was admitted.

use protocol::serving::{Opened, Refusal};
use protocol::{Privacy, StreamPrivacy};
use serde::{Deserialize, Serialize};

/// A stream whose level is pending is admitted as private, and its request says so for ever. Code that overlooks
/// this type can therefore only keep a stream from peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Level {
    /// Its request has its level.
    #[default]
    AsAdmitted,
    /// The directory has yet to answer.
    Pending {
        /// The level that the cell's own records give it.
        expected: Privacy,
    },
    /// This takes the place of its request's level, and is final.
    Settled(StreamPrivacy),
}

impl Level {
    pub(crate) fn is_pending(self) -> bool {
        matches!(self, Self::Pending { .. })
    }

    /// Completes the description that a stream had as it was admitted. It has none while its level is pending,
    /// so no client is ever told of a level that is lowered afterwards.
    pub(super) fn describe(self, admitted: Opened) -> Result<Opened, Refusal> {
        match self {
            Self::AsAdmitted => Ok(admitted),
            Self::Pending { .. } => Err(Refusal::Unavailable),
            Self::Settled(privacy) => Ok(Opened { privacy, ..admitted }),
        }
    }
}
