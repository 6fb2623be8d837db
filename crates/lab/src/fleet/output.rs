//! What a simulated peer sends, whether it is honest or hostile.

use protocol::drafting::{Draft, Ready};

/// What reaches the anchor.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// A well-formed draft, though its tokens or its position may be wrong.
    Draft(Draft),
    /// The drafters that it now says it has.
    Ready(Ready),
    /// Bytes to put straight on the socket. They are no sound message, so the anchor will hang up.
    Bytes(Vec<u8>),
    /// The peer hangs up. A new one of its class should take its place.
    HangUp,
}
