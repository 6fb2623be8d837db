//! Reads one cluster's terminals, from its ledger and from each anchor's memory, a page at a time.

use std::time::Duration;

use futures::future::join_all;
use protocol::serving::{FromGateway, Refusal};
use protocol::terminals::{ListRequest, ListRow, ListSource, PAGE_ROWS, Retirement};
use protocol::{AnchorId, CallerId};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::answers::{Expected, News};
use super::cluster::Upstream;
use super::connection::ConnectionId;

/// How long one page is waited for.
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The sources that could not be read to their ends.
pub(crate) struct Unread {
    pub(crate) ledger: bool,
    pub(crate) anchors: Vec<AnchorId>,
}

impl Upstream {
    /// Gives each page to `take`, with the anchor whose memory it came from.
    pub(crate) async fn read_terminals(
        &self,
        take: impl Fn(Option<AnchorId>, Vec<ListRow>),
    ) -> Unread {
        // Tokens move from the anchors to the ledger, so in this order none is counted twice.
        let from_ledger = read(|request| self.ask_ledger(request), |rows| take(None, rows)).await;
        let (anchors, take) = (self.router().anchors(), &take);
        let from_anchors = anchors.into_iter().map(|(anchor, connection)| async move {
            let ask = |request| self.ask_memory(connection, request);
            read(ask, |rows| take(Some(anchor), rows)).await.is_none().then_some(anchor)
        });
        let anchors = join_all(from_anchors).await.into_iter().flatten().collect();
        Unread { ledger: from_ledger.is_none(), anchors }
    }

    pub(crate) async fn forget_terminals(
        &self,
        operator: CallerId,
        retirements: &[Retirement],
    ) -> Result<(), Refusal> {
        for page in retirements.chunks(PAGE_ROWS) {
            let request = ListRequest::Forget(operator, page.into());
            // The anchors go first, or they would give the ledger the same rows again.
            let anchors = self.router().anchors().into_values();
            let ask = |anchor| timeout(PAGE_TIMEOUT, self.ask_memory(anchor, request.clone()));
            join_all(anchors.map(ask)).await;
            self.ask_ledger(request).await?;
        }
        Ok(())
    }

    async fn ask_ledger(&self, request: ListRequest) -> Result<Vec<ListRow>, Refusal> {
        self.ask_unless_down(question(ListSource::Ledger, request)).await
    }

    async fn ask_memory(
        &self,
        anchor: Option<ConnectionId>,
        request: ListRequest,
    ) -> Result<Vec<ListRow>, Refusal> {
        let anchor = anchor.ok_or(Refusal::Unavailable)?;
        let (asker, mut news) = mpsc::unbounded_channel();
        self.router().ask_on(anchor, question(ListSource::Memory, request), &asker);
        match news.recv().await {
            Some((_, News::Answered(outcome))) => Vec::of(outcome?).ok_or(Refusal::Unavailable),
            _ => Err(Refusal::Unavailable),
        }
    }
}

fn question(source: ListSource, request: ListRequest) -> impl Fn(u64) -> FromGateway {
    move |request_id| FromGateway::Terminals { request_id, source, request: request.clone() }
}

/// `None` if a page did not come.
async fn read<Asking: Future<Output = Result<Vec<ListRow>, Refusal>>>(
    ask: impl Fn(ListRequest) -> Asking,
    take: impl Fn(Vec<ListRow>),
) -> Option<()> {
    let mut after = None;
    loop {
        let rows = timeout(PAGE_TIMEOUT, ask(ListRequest::Read(after))).await.ok()?.ok()?;
        after = rows.last().filter(|_| rows.len() >= PAGE_ROWS).map(|row| row.id);
        take(rows);
        if after.is_none() {
            return Some(());
        }
    }
}
