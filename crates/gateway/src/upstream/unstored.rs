//! Has a stream that is not to be stored erased when its client is done with it. If no anchor can be
//! told, the ledger erases it when its retention ends.

use std::sync::Arc;

use protocol::serving::{Refusal, StreamAction};
use protocol::{ReaderId, StreamId};
use tokio::sync::watch;

use super::Upstream;

/// How often the ledger is told that a reader is done, while there is no quorum. The attempts last
/// about as long as the default retention.
const MOST_ATTEMPTS: usize = 200;

/// Follows one reader of the stream. `was_sent` becomes true when the reader has the reply's end, and
/// closes when the reader is dropped.
pub(super) async fn erase_after_reading(
    upstream: Arc<Upstream>,
    stream: StreamId,
    repeatable: bool,
    mut was_sent: watch::Receiver<bool>,
) {
    let is_unheard =
        async |action| upstream.act(stream, action, None).await == Err(Refusal::Unavailable);
    let reader = ReaderId(upstream.fresh_id().0 as u64);
    if repeatable {
        // Give up once the reader has gone, since it would then displace a later one.
        while is_unheard(StreamAction::Attach(reader)).await && was_sent.has_changed().is_ok() {}
    }
    while was_sent.changed().await.is_ok() {}
    let action = match repeatable {
        true => StreamAction::Detach { reader, was_sent: *was_sent.borrow() },
        false => StreamAction::Erase,
    };
    for _ in 0..MOST_ATTEMPTS {
        if !is_unheard(action).await {
            break;
        }
    }
}
