//! What a peer has shown in order to join.

use protocol::drafting::Session;
use protocol::{JoinTokenId, Privacy};

/// What one connection is entitled to, and who it says that it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credentials {
    /// The strictest privacy level whose streams it may see. A good reputation does not raise this.
    pub clearance: Privacy,
    /// Which token it was.
    pub join_token: JoinTokenId,
    /// What its connections have in common, if it says.
    pub session: Option<Session>,
}
