//! Has a stream that is not to be stored erased when its client is done with it. If no anchor can be
//! told, the ledger erases it when its retention ends.

use std::sync::Arc;

use protocol::serving::{FromGateway, Opened, Refusal, StreamAction};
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
pub(crate) struct Receipt(watch::Sender<bool>);

impl Receipt {
    pub(super) fn new(
        upstream: Arc<Upstream>,
        stream: StreamId,
        repeatable: bool,
        arrived: Instant,
    ) -> Self {
        let (sender, was_sent) = watch::channel(false);
        let erasure = erase_after_reading(upstream.clone(), stream, repeatable, arrived, was_sent);
        upstream.outliving_clients.spawn(erasure);
        Self(sender)
    }

    /// Notes that the whole answer has been handed to the client's connection.
    pub(crate) fn confirm(self) {
        self.0.send_replace(true);
    }
}

async fn erase_after_reading(
    upstream: Arc<Upstream>,
    stream: StreamId,
    repeatable: bool,
    arrived: Instant,
    mut was_sent: watch::Receiver<bool>,
) {
    let is_unheard =
        async |action| upstream.act(stream, action, None).await == Err(Refusal::Unavailable);
    let reader = ReaderId(upstream.fresh_id().0 as u64);
    let has_given_up = was_sent.has_changed().is_err() && !*was_sent.borrow();
    if repeatable && !has_given_up {
        // Stop once the reader has gone, since it would then displace a later one.
        while is_unheard(StreamAction::Attach(reader)).await && was_sent.has_changed().is_ok() {}
    }
    while was_sent.changed().await.is_ok() {}
    let action = match repeatable {
        true => StreamAction::Detach { reader, was_sent: *was_sent.borrow() },
        false => StreamAction::Erase,
    };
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
