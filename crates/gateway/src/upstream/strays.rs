//! Attempts at an opening that were never answered, and so may start a stream that no client has been told of.
//!
//! They are barred only once the request has been placed or refused for good. So the gateway never sends an id that
//! it has itself cancelled or erased, however often the request goes from cell to cell.

use std::sync::Arc;

use protocol::cells::Routing;
use protocol::serving::{OpenStream, Refusal, StreamAction};
use protocol::{CallerId, StreamId};
use tokio::time::Instant;

use super::cluster::Upstream;

/// The clusters in which one request has such attempts.
#[derive(Default)]
pub(crate) struct Strays(Vec<Stray>);

struct Stray {
    cluster: Arc<Upstream>,
    stream: StreamId,
    choices: u8,
    caller: CallerId,
    routing: Option<Routing>,
    /// No anchor of the cluster gave an answer, so none is waited for again.
    is_silent: bool,
}

impl Strays {
    pub(super) fn add(
        &mut self,
        cluster: &Arc<Upstream>,
        &OpenStream { stream, choices, caller, .. }: &OpenStream,
        routing: Option<Routing>,
        refusal: &Refusal,
    ) {
        self.forget(cluster, stream);
        let (cluster, is_silent) = (cluster.clone(), *refusal == Refusal::Unavailable);
        self.0.push(Stray { cluster, stream, choices, caller, routing, is_silent });
    }

    /// Once a cluster has opened a stream, any late attempt there only finds it.
    pub(super) fn forget(&mut self, cluster: &Arc<Upstream>, stream: StreamId) {
        self.0.retain(|it| !Arc::ptr_eq(&it.cluster, cluster) || it.stream != stream);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ends those of a request that no client can repeat, and whose client `arrived` then.
    pub(crate) async fn end(self, arrived: Instant) {
        let end = async |Stray { cluster, stream, choices, caller, routing, is_silent }| {
            if is_silent
                || cluster.erase(stream, StreamAction::Erase, caller, routing).await.is_err()
            {
                for choice in stream.choices().take(choices.into()) {
                    cluster.router().cancel(choice, arrived);
                }
            }
        };
        futures::future::join_all(self.0.into_iter().map(end)).await;
    }

    /// Bars those of a request that its client can repeat, where that is possible. Its id must stay usable, so only a
    /// cell can, by fencing its claim. The `refusal` stands either way, since one anchor's failure must cause no 503.
    pub(crate) async fn fence(self, refusal: &Refusal) {
        for Stray { cluster, stream, caller, routing, .. } in self.0 {
            if is_for_now(refusal) && has_claim(routing) {
                _ = cluster.act(stream, StreamAction::Fence, caller, None, routing).await;
            }
        }
    }
}

/// Whether the same request could be admitted a moment later, as a slower attempt of it may be.
pub(super) fn is_for_now(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Full { .. } | Refusal::OverQuota { .. })
}

pub(super) fn has_claim(routing: Option<Routing>) -> bool {
    routing.is_some_and(|it| it.claim.is_some())
}
