//! A second anchor that sends a running stream's tokens too.
//!
//! A link that has failed silently is noticed only after 400 ms or more. Meanwhile the stream's tokens come
//! through its backup, so its clients see no pause. The transcript drops whichever copy comes second.

use protocol::serving::{FromGateway, SealKey};
use protocol::{Position, StreamId};

use super::connection::{AnchorConnection, ConnectionId, nearest_site, on_site, serving};

/// The connection that backs up one followed stream, if any does.
#[derive(Default)]
pub(super) struct Backup(Option<ConnectionId>);

impl Backup {
    /// Makes sure that a serving anchor other than the one on `via` sends the stream, if there is one.
    pub(super) fn maintain(
        &mut self,
        (stream, from, key): (StreamId, Position, Option<SealKey>),
        via: ConnectionId,
        connections: &mut [AnchorConnection],
    ) {
        let first = connections[via.0].serving();
        let is_fit = |it: &ConnectionId| {
            connections[it.0].serving().is_some_and(|anchor| Some(anchor) != first)
        };
        if self.0.as_ref().is_some_and(is_fit) {
            return;
        }
        let chosen = choose(connections, via, is_fit);
        self.end(stream, connections);
        if let Some(connection) = chosen {
            connections[connection.0].send(FromGateway::Backup { stream, from, key });
        }
        self.0 = chosen;
    }

    /// Notes that nothing more of the stream will come on `connection`.
    pub(super) fn lose(&mut self, connection: ConnectionId) {
        self.0.take_if(|it| *it == connection);
    }

    pub(super) fn end(&mut self, stream: StreamId, connections: &mut [AnchorConnection]) {
        if let Some(connection) = self.0.take() {
            connections[connection.0].send(FromGateway::EndBackup(stream));
        }
    }
}

/// Gives each anchor the backups of about one other, so that they share its messages.
///
/// Links to the same site are likely to fail together, so another site comes first. The nearest is preferred,
/// since no other path brings a token from the leader sooner.
fn choose(
    connections: &[AnchorConnection],
    via: ConnectionId,
    is_fit: impl Fn(&ConnectionId) -> bool,
) -> Option<ConnectionId> {
    let (site, nearest) = (|it: ConnectionId| connections[it.0].site(), nearest_site(connections));
    let fit = serving(connections, via.0 + 1).filter(is_fit);
    let next = fit.min_by_key(|&it| (site(it) == site(via), site(it) != nearest))?;
    if site(next) == site(via) {
        return Some(next);
    }
    let rank = (0..via.0).filter(|&index| connections[index].site() == site(via)).count();
    on_site(connections, site(next)?, rank)
}
