//! What a gateway's clients want of a stream that the anchors have abandoned.

use std::sync::Arc;

use protocol::serving::Opened;
use protocol::{Position, StreamId};

use super::Upstream;

/// What is done when an anchor says that a followed stream is abandoned. Of several readers'
/// wishes, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum IfAbandoned {
    /// The client repeated its request too late, and is told so.
    Fail,
    /// The client only reads the stream, which it found abandoned with this many tokens. It waits
    /// until the stream is revived for another client, or is cancelled for good.
    Wait(Position),
    /// The client found the stream not abandoned. So either this gateway has been paused or cut off
    /// since, or that anchor lags.
    Revive,
}

impl IfAbandoned {
    pub(super) fn for_request(opened: &Opened) -> Self {
        if opened.abandoned { Self::Fail } else { Self::Revive }
    }

    pub(super) fn for_read(opened: &Opened) -> Self {
        if opened.abandoned { Self::Wait(opened.committed) } else { Self::Revive }
    }

    /// A reader that has seen the stream run again is like one that found it running.
    pub(super) fn note_length(&mut self, length: Position) {
        if matches!(*self, Self::Wait(stopped_at) if length > stopped_at) {
            *self = Self::Revive;
        }
    }
}

/// Keeps a stream from being released while a client waits for it to be opened.
pub(super) struct Opening(Arc<Upstream>, StreamId);

impl Opening {
    pub(super) fn new(upstream: Arc<Upstream>, stream: StreamId) -> Self {
        upstream.router().begin_opening(stream);
        Self(upstream, stream)
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.0.router().end_opening(self.1);
    }
}
