//! Has a stream that is not to be stored erased when its client is done with it. If no anchor can be
//! told, the ledger erases it when its retention ends.

use std::sync::Arc;

use protocol::serving::{FromGateway, Opened, Refusal, Sent, StreamAction};
use protocol::{ReaderId, StreamId};
use tokio::sync::watch;
use tokio::time::Instant;

use super::router::AnchorRouter;
use super::{Upstream, retry};

/// How often the ledger is told that a reader is done, while there is no quorum. The attempts last
/// about as long as the default retention.
const MOST_ATTEMPTS: usize = 200;

/// Held by one reader of an unstored stream, and then by the answer that is made from it. The reader is
/// done when this is dropped.
#[derive(Clone)]
pub(crate) struct Receipt {
    upstream: Arc<Upstream>,
    stream: StreamId,
    /// Set if the client can come back, so that the stream may have other readers.
    reader: Option<ReaderId>,
    sent: watch::Sender<Sent>,
}

impl Receipt {
    pub(super) fn new(
        upstream: Arc<Upstream>,
        stream: StreamId,
        reader: Option<ReaderId>,
        arrived: Instant,
    ) -> Self {
        let (sent, progress) = watch::channel(Sent::Nothing);
        let erasure = erase_after_reading(upstream.clone(), stream, reader, arrived, progress);
        upstream.outliving_clients.spawn(erasure);
        Self { upstream, stream, reader, sent }
    }

    /// Waits until the ledger knows of this reader, which must be before its client is answered. A client
    /// that leaves meanwhile may be reading through another gateway, so the caller must then drop this future.
    pub(crate) async fn attach(&self) -> Result<(), Refusal> {
        if let Some(reader) = self.reader {
            self.upstream.act(self.stream, StreamAction::Attach(reader), None).await?;
        }
        self.sent.send_replace(Sent::Part);
        Ok(())
    }

    /// If it cannot, the stream is erased whether or not this is confirmed.
    pub(crate) fn client_can_return(&self) -> bool {
        self.reader.is_some()
    }

    /// Notes that the other end of the client's connection has acknowledged the whole answer.
    pub(crate) fn confirm(self) {
        self.sent.send_replace(Sent::Everything);
    }
}

async fn erase_after_reading(
    upstream: Arc<Upstream>,
    stream: StreamId,
    reader: Option<ReaderId>,
    arrived: Instant,
    mut progress: watch::Receiver<Sent>,
) {
    while progress.changed().await.is_ok() {}
    let sent = *progress.borrow();
    let action = reader.map_or(StreamAction::Erase, |reader| StreamAction::Detach { reader, sent });
    let request = |request_id| FromGateway::Act { request_id, stream, action, caller: None };
    let is_fit = |router: &AnchorRouter, it| router.may_report_departure(it, arrived);
    for _ in 0..MOST_ATTEMPTS {
        let outcome =
            retry::ask_through::<Opened>(&upstream, request, upstream.round_robin(), is_fit).await;
        if outcome != Err(Refusal::Unavailable) || upstream.router().may_share_client(arrived) {
            break;
        }
    }
}
