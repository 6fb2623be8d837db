//! The rule that a request with a history is open to peers only if that history is known to have been.

use protocol::serving::HistoryNews;
use protocol::{Privacy, StreamId};

use super::{Opening, Service};
use crate::history::History;

impl Service {
    /// Gives a request the least level that its history allows.
    pub(super) async fn weigh_history(&self, Opening { request, history, .. }: &mut Opening) {
        if request.resuming || request.privacy == Privacy::Private || *history == History::None {
            return;
        }
        request.history_privacy = self.shared.known_histories.privacy_of(*history).await;
        let metrics = &self.shared.metrics;
        match request.has_unknown_history() {
            true => metrics.unknown_histories.inc(),
            false => metrics.known_histories.inc(),
        };
    }

    /// Has every gateway drop the digests of a completion that is being erased.
    pub(super) fn forget_history_of(&self, stream: StreamId) {
        let mut clusters = self.clusters();
        clusters.retain(|it| it.anchors_serving() > 0);
        let relay = clusters.get(stream.0 as usize % clusters.len().max(1));
        relay.unwrap_or(&self.home).share(HistoryNews::Erased(stream));
    }
}
