//! Passes the directory's answers on to the ledger, for the streams that one gateway has opened without them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;

use ledger::{Ledger, Lookup};
use protocol::cells::Routing;
use tokio::sync::watch;

/// The latest routing of each `Open` that has yet to be answered, by its request id.
#[derive(Default)]
pub(super) struct ChatLevels(BTreeMap<u64, watch::Sender<Routing>>);

impl ChatLevels {
    /// Any attempt that has no claim may find its stream's level pending, since an earlier one may have started it.
    pub(super) fn begin(&mut self, request_id: u64, routing: Option<Routing>) {
        let routing = routing.filter(|it| it.claim.is_none());
        self.0.extend(routing.map(|routing| (request_id, watch::Sender::new(routing))));
    }

    pub(super) fn hear(&self, request_id: u64, routing: Routing) {
        self.0.get(&request_id).map(|latest| latest.send_replace(routing));
    }

    pub(super) fn end(&mut self, request_id: u64) {
        self.0.remove(&request_id);
    }

    /// Waits for the `answer` to an `Open`, and meanwhile settles its level, which that answer may be waiting for.
    pub(super) fn settle_during<F: Future>(
        &self,
        request_id: u64,
        (ledger, request): (Ledger, Lookup),
        answer: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let latest = self.0.get(&request_id).map(watch::Sender::subscribe);
        async move {
            let Some(latest) = latest else { return answer.await };
            tokio::select! {
                biased;
                answer = answer => answer,
                never = settle(&ledger, request, latest) => match never {},
            }
        }
    }
}

async fn settle(
    ledger: &Ledger,
    request: Lookup,
    mut latest: watch::Receiver<Routing>,
) -> Infallible {
    loop {
        let routing = *latest.borrow_and_update();
        tokio::select! {
            biased;
            Ok(()) = latest.changed() => {}
            never = ledger.settle_level(request, routing), if !routing.is_pending() => return never,
            else => return pending().await,
        }
    }
}
