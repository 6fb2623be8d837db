//! Answers gateways' questions in batches, so that one commit or one check of the leadership serves many.

use std::convert::Infallible;
use std::future::pending;

use futures::StreamExt;
use futures::stream::poll_fn;
use ledger::Ledger;
use protocol::cells::{RouteRequest, Routing};
use protocol::serving::Refusal;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::metrics::Metrics;
use crate::spare_copies::SpareCopies;

/// The most questions that may wait. A gateway whose question does not fit asks another node.
const MOST_WAITING: usize = 16_384;
const LARGEST_BATCH: usize = 1024;
/// With several batches under way, a question seldom waits for another's round trips between sites.
const MOST_BATCHES: usize = 8;

type Question = (RouteRequest, oneshot::Sender<Result<Routing, Refusal>>);

#[derive(Clone)]
pub(crate) struct Routes(mpsc::Sender<Question>);

impl Routes {
    /// Also returns the work of answering.
    pub(crate) fn new(
        ledger: Ledger,
        metrics: Metrics,
        copies: SpareCopies,
    ) -> (Self, impl Future<Output = Infallible>) {
        let (sender, mut questions) = mpsc::channel(MOST_WAITING);
        let answering = async move {
            let batches =
                poll_fn(|context| questions.poll_recv(context)).ready_chunks(LARGEST_BATCH);
            batches
                .for_each_concurrent(MOST_BATCHES, |it| answer(&ledger, &metrics, &copies, it))
                .await;
            pending().await
        };
        (Self(sender), answering)
    }

    pub(crate) async fn ask(&self, request: RouteRequest) -> Result<Routing, Refusal> {
        let (asker, answer) = oneshot::channel();
        self.0.try_send((request, asker)).or(Err(Refusal::Unavailable))?;
        answer.await.unwrap_or(Err(Refusal::Unavailable))
    }
}

async fn answer(ledger: &Ledger, metrics: &Metrics, copies: &SpareCopies, batch: Vec<Question>) {
    let ((requests, askers), began): ((Vec<_>, Vec<_>), _) =
        (batch.into_iter().unzip(), Instant::now());
    let first_new = ledger.next_claim();
    let answers = ledger.route(&requests).await;
    for ((asker, answer), request) in askers.into_iter().zip(answers).zip(&requests) {
        if let Ok(routing) = answer {
            copies.add(ledger, request, routing, first_new);
        }
        metrics.route_seconds.observe(began.elapsed().as_secs_f64());
        asker.send(answer).ok();
    }
}
