//! The id of a peer's connection, and of a job's place on that peer.

use protocol::drafting::Slot;

use crate::window::Window;

/// One connection from a peer. A peer that connects again gets a new id, and starts with no
/// reputation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

/// Who drafts for a job, and how. Its draft tokens are judged accordingly, even after the job has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Author {
    pub(crate) peer: PeerId,
    pub(crate) slot: Slot,
    pub(crate) window: Window,
}
