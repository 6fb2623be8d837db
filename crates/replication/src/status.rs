//! Whether there is a leader, and whether this replica may serve.

use protocol::AnchorId;

/// A replica's place in its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Who leads. None unless that leader was heard from within the last 300 ms.
    pub leader: Option<AnchorId>,
    /// Grows with every election.
    pub term: u64,
    /// Whether this replica has caught up, and has lately heard from a leader with a quorum.
    pub serving: bool,
    /// Whether the leader is a witness, and this replica's owner is to do a leader's work for it.
    pub is_deputy: bool,
}
