//! How much a pass may stake on drafts whose price it will know only afterwards.
//!
//! The waste cap protects the anchor's time, over many replies. But a single pass that proves dear
//! can spoil a short reply, so a pass risks only what each of its own streams could afford to lose.
//! The loss is then charged to them, and they risk no more until they have made it up.

use crate::stream::Stream;

/// Drafts may prove this many times dearer than expected, and still break no promise.
const SURPRISE: f64 = 10.0;
/// A new stream has nothing in hand. If it has a peer it may borrow this many plain passes,
const LOAN_PASSES: f64 = 8.0;
/// or this many for each token that it may have, if that is less: with the 5% that every stream
/// tolerates, this is within promise 4's fifth.
const LOAN_PASSES_A_TOKEN: f64 = 0.13;

/// The most that drafts may be expected to add to a pass that would take `plain` seconds without.
pub(super) fn seconds(streams: &[&Stream], plain: f64) -> f64 {
    let means = |stream: &&Stream| f64::from(stream.pace.seconds_in_hand()) + loan(stream) * plain;
    streams.iter().map(means).fold(f64::INFINITY, f64::min) / SURPRISE
}

fn loan(stream: &Stream) -> f64 {
    let passes = LOAN_PASSES.min(LOAN_PASSES_A_TOKEN * f64::from(stream.request.max_tokens));
    if stream.crew.is_empty() { 0.0 } else { passes }
}
