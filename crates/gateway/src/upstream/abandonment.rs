//! What a gateway's clients want of a stream that the anchors have abandoned.

use protocol::serving::{Exit, FromGateway, Opened};
use protocol::{Epoch, Position, StreamId};

use super::connection::ConnectionId;
use super::router::AnchorRouter;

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

impl AnchorRouter {
    /// Tells the anchor which of these abandoned streams this gateway will never ask to revive.
    pub(super) fn release_unwanted(
        &mut self,
        connection: ConnectionId,
        mut streams: Vec<(StreamId, Epoch)>,
    ) {
        streams.retain(|(stream, _)| {
            !self.openings.contains_key(&stream.completion()) && !self.would_revive(*stream)
        });
        if !streams.is_empty() {
            self.send(connection, FromGateway::Release(streams));
        }
    }

    pub(super) fn report_exits(&mut self, connection: ConnectionId, exits: Vec<Exit>) {
        if !exits.is_empty() {
            self.send(connection, FromGateway::Exited(exits));
        }
    }
}
