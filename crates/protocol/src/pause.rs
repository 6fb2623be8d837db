//! What a stream's new owner is told of its client's wait.

use std::time::Duration;

/// The silence that a stream is in when an anchor takes it. It sets the order of reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pause {
    /// How long it has lasted under earlier owners.
    pub length: Duration,
    /// It began with an outage, and not with the loss of one anchor. Only the latter's pause has a
    /// bound, so it does not queue behind the whole cluster's text.
    pub in_outage: bool,
}
