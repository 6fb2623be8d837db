//! The leader's care of [leases](protocol::cells::leases): it spreads spare places over the cells in
//! advance, and moves them when an anchor is short.
//!
//! Only the ledgers' rules keep a limit. So a mistake here, or a second leader, costs no more than time.

mod borrower;
mod division;
mod round;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use ledger::Ledger;
use link::Link;
use protocol::CellId;
use protocol::cells::leases::{LeaseAnswer, Shortage, ToBorrower};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout_at};

pub use self::borrower::Borrower;
pub(crate) use self::borrower::Question;
use self::round::Round;
use crate::cell_links::{CellLinks, promptly};

/// How often all leases are looked at. In between, only those of accounts that are short.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Each round costs every cell a read, and a key that is at its limit could otherwise cause any number.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(10);
const RETRY_SILENT_EVERY: Duration = Duration::from_millis(100);
const MOST_WAITING: usize = 4096;

/// Takes anchors' questions.
#[derive(Clone)]
pub(crate) struct Lender(mpsc::Sender<Question>);

impl Lender {
    pub(crate) fn new() -> (Self, mpsc::Receiver<Question>) {
        let (sender, questions) = mpsc::channel(MOST_WAITING);
        (Self(sender), questions)
    }

    /// Serves an anchor until its link ends, or this node does not lead.
    pub(crate) async fn serve(&self, ledger: &Ledger, link: Link) {
        tokio::select! { biased; () = ledger.until_leading(false) => {}, _ = self.converse(link) => {} }
    }

    async fn converse(&self, link: Link) -> Result<Infallible, link::Error> {
        let ((mut sender, mut shortages), mut answers) = (link.split(), FuturesUnordered::new());
        sender.send(&ToBorrower::Leading).await?;
        loop {
            tokio::select! {
                biased;
                Some(answer) = answers.next() => sender.send(&answer).await?,
                shortage = shortages.recv() => answers.push(self.answer(shortage?)),
            }
        }
    }

    async fn answer(&self, (number, shortage): (u64, Shortage)) -> ToBorrower {
        let (asker, answer) = oneshot::channel();
        self.0.try_send((shortage, asker)).ok();
        ToBorrower::Answer(number, answer.await.unwrap_or(LeaseAnswer::Unavailable))
    }
}

pub(crate) async fn run(cells: &CellLinks, questions: &mut mpsc::Receiver<Question>) -> Infallible {
    let silent = watch::Sender::default();
    tokio::select! {
        biased;
        never = hold_rounds(cells, &silent, questions) => never,
        never = retry_silent(cells, &silent) => never,
    }
}

async fn hold_rounds(
    cells: &CellLinks,
    silent: &watch::Sender<BTreeSet<CellId>>,
    questions: &mut mpsc::Receiver<Question>,
) -> Infallible {
    let mut review_at = Instant::now();
    loop {
        let mut batch = Vec::new();
        timeout_at(review_at, questions.recv_many(&mut batch, MOST_WAITING)).await.ok();
        let (shortages, askers): (Vec<Shortage>, Vec<_>) = batch.into_iter().unzip();
        let is_review = Instant::now() >= review_at;
        let only = (!is_review).then(|| shortages.iter().map(|it| it.account).collect());
        let answers = Round::hold(cells, silent, only, &shortages).await;
        askers.into_iter().zip(answers).for_each(|(asker, answer)| _ = asker.send(answer));
        if is_review {
            review_at = Instant::now() + REVIEW_EVERY;
        }
        sleep(BETWEEN_ROUNDS).await;
    }
}

/// Rounds leave out a cell that has not answered, until it answers here. So it delays only one of them.
async fn retry_silent(cells: &CellLinks, silent: &watch::Sender<BTreeSet<CellId>>) -> Infallible {
    loop {
        drop(silent.subscribe().wait_for(|it| !it.is_empty()).await);
        sleep(RETRY_SILENT_EVERY).await;
        let (layout, ids) = (&cells.ledger.directory().layout, silent.borrow().clone());
        let retry = |id| async move {
            if let Some(cell) = layout.cells.get(&id)
                && promptly(cells.leases(&cell.description, Default::default())).await.is_err()
            {
                return;
            }
            silent.send_modify(|silent| _ = silent.remove(&id));
        };
        join_all(ids.into_iter().map(retry)).await;
    }
}
