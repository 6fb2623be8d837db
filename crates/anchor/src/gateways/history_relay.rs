//! Passes each gateway's news of open histories on to the anchor's other gateways. The anchor keeps none of it.

use std::sync::atomic::{AtomicU64, Ordering};

use protocol::serving::HistoryNews;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::broadcast::{Receiver, Sender};

/// A gateway that falls further behind than this misses the oldest news.
const MOST_WAITING: usize = 4096;
const MOST_IN_A_MESSAGE: usize = 128;

/// What all of an anchor's gateways share.
pub struct HistoryRelay {
    /// Each piece of news comes with the number of the link that brought it.
    news: Sender<(u64, HistoryNews)>,
    links: AtomicU64,
}

impl Default for HistoryRelay {
    fn default() -> Self {
        Self { news: Sender::new(MOST_WAITING), links: AtomicU64::new(0) }
    }
}

impl HistoryRelay {
    pub(super) fn join(&self) -> RelayLink {
        let number = self.links.fetch_add(1, Ordering::Relaxed);
        RelayLink { number, sender: self.news.clone(), receiver: self.news.subscribe() }
    }
}

/// One gateway's part in the relay.
pub(super) struct RelayLink {
    number: u64,
    sender: Sender<(u64, HistoryNews)>,
    receiver: Receiver<(u64, HistoryNews)>,
}

impl RelayLink {
    pub(super) fn pass_on(&self, news: HistoryNews) {
        self.sender.send((self.number, news)).ok();
    }

    /// Waits for news from other links. Cancelling this loses nothing.
    pub(super) async fn next(&mut self) -> Vec<HistoryNews> {
        let mut all = Vec::new();
        while all.len() < MOST_IN_A_MESSAGE {
            let heard = match self.receiver.try_recv() {
                Err(TryRecvError::Empty) if all.is_empty() => self.receiver.recv().await.ok(),
                Err(TryRecvError::Empty) => break,
                heard => heard.ok(),
            };
            all.extend(heard.filter(|(link, _)| *link != self.number).map(|(_, news)| news));
        }
        all
    }
}
