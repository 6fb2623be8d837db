//! Many clients at once, working through the workload's numbered requests.

mod attacker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::client::{Client, Exchange};
use crate::workload::{CallerAttack, SampleRequest, Workload};

/// A load of more clients than this starts them closer together, so that starting takes no longer.
/// It also has more anchors to prefill for them.
const MOST_STAGGERED: u32 = 600;

/// A client waits this long after a failure, or it would use up request numbers in a tight loop.
pub(crate) const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

/// An open-loop run warms up for this long for each turn of a chat. Nearly every stream is shorter than
/// this, so by the end of the warm-up the number of running streams has settled.
pub(crate) const OPEN_WARM_UP_S: f64 = 30.0;

/// When requests are sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    /// Each client asks again as its reply ends.
    Closed {
        /// How many clients.
        clients: usize,
        /// How many turns each of their chats has.
        turns: usize,
    },
    /// Chats begin in bursts, however the earlier ones fare.
    Open {
        /// The mean rate of requests, counting every turn.
        per_second: f64,
        /// How many turns each chat has.
        #[serde(default = "one_turn")]
        turns: usize,
    },
}

fn one_turn() -> usize {
    1
}

impl Traffic {
    /// How many turns each chat has.
    pub fn turns(self) -> usize {
        match self {
            Self::Closed { turns, .. } | Self::Open { turns, .. } => turns,
        }
    }
}

/// Running clients. They hang up when this is dropped.
pub struct Load {
    shared: Arc<Clients>,
    ended: mpsc::Receiver<Exchange>,
}

/// What all the clients share.
struct Clients {
    client: Client,
    workload: Workload,
    chats_begun: AtomicU64,
    hang_up: CancellationToken,
}

impl Load {
    /// Starts sending. Chats are begun in the order of their numbers, from zero.
    pub fn start(mut client: Client, workload: Workload, traffic: Traffic) -> Self {
        client.as_patrons |= workload.attack().is_some_and(CallerAttack::is_among_patrons);
        let hang_up = CancellationToken::new();
        let shared = Arc::new(Clients { client, workload, chats_begun: 0.into(), hang_up });
        if let Some(attack) = shared.workload.attack() {
            let shared = shared.clone();
            tokio::spawn(
                async move { shared.hang_up.run_until_cancelled(shared.attack(attack)).await },
            );
        }
        let (report, ended) = mpsc::channel(4_096);
        match traffic {
            Traffic::Closed { clients, turns } => {
                for place in 0..clients as u32 {
                    tokio::spawn(shared.clone().keep_asking(place, clients, turns, report.clone()));
                }
            }
            Traffic::Open { per_second, turns } => {
                tokio::spawn(shared.clone().keep_arriving(per_second, turns, report));
            }
        }
        Self { shared, ended }
    }

    /// How many chats have been begun.
    pub fn chats_begun(&self) -> u64 {
        self.shared.chats_begun.load(Ordering::Relaxed)
    }

    /// The next exchange to end. Cancel-safe.
    pub async fn next(&mut self) -> Exchange {
        self.ended.recv().await.expect("clients keep asking until they are stopped")
    }

    /// Hangs up, and returns every exchange that [`Self::next`] has not.
    pub async fn stop(mut self) -> Vec<Exchange> {
        self.shared.hang_up.cancel();
        let mut rest = Vec::new();
        while let Some(exchange) = self.ended.recv().await {
            rest.push(exchange);
        }
        rest
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.hang_up.cancel();
    }
}

impl Clients {
    async fn keep_asking(
        self: Arc<Self>,
        place: u32,
        clients: usize,
        turns: usize,
        report: mpsc::Sender<Exchange>,
    ) {
        let usual = self.workload.stagger(self.workload.dataset().stagger());
        let stagger = usual * MOST_STAGGERED / MOST_STAGGERED.max(clients as u32);
        self.hang_up.run_until_cancelled(sleep(place * stagger)).await;
        while !self.hang_up.is_cancelled() {
            let opening = self.begin_chat().await;
            // The first chats vary in length, or all clients would reach their last turn together.
            let first_round = opening.number < clients as u64;
            let turns = if first_round { 1 + opening.number as usize % turns } else { turns };
            self.chat(opening, turns, None, &report).await;
        }
    }

    /// Holds one chat, until its last turn has ended or one has failed. If its opening was `due` at a
    /// set time, the wait is counted from then, even if this generator sends it late.
    async fn chat(
        &self,
        opening: SampleRequest,
        turns: usize,
        mut due: Option<Duration>,
        report: &mpsc::Sender<Exchange>,
    ) {
        let mut next = Some(opening);
        while let Some(request) = next.take() {
            let mut exchange = self.client.send(request, &self.hang_up).await;
            exchange.sent = due.take().unwrap_or(exchange.sent);
            let mut pause = Duration::ZERO;
            if !exchange.is_finished() {
                pause = PAUSE_AFTER_FAILURE;
            } else if exchange.request.turn + 1 < turns {
                pause = self.workload.think_time(&exchange.request);
                let (request, reply) = (exchange.request.clone(), exchange.text.clone());
                next =
                    Some(self.generate(move |workload| workload.follow_up(&request, &reply)).await);
            }
            let _ = report.send(exchange).await;
            if !pause.is_zero() && self.hang_up.run_until_cancelled(sleep(pause)).await.is_none() {
                return;
            }
        }
    }

    async fn keep_arriving(
        self: Arc<Self>,
        per_second: f64,
        turns: usize,
        report: mpsc::Sender<Exchange>,
    ) {
        let mut running = JoinSet::new();
        for arrival in self.workload.arrivals(per_second / turns as f64) {
            // The request is generated before it is due, so that generating it is not part of its
            // TTFT.
            let request = self.begin_chat().await;
            let due = sleep_until(self.client.epoch() + arrival);
            if self.hang_up.run_until_cancelled(due).await.is_none() {
                break;
            }
            let (shared, report) = (self.clone(), report.clone());
            running.spawn(async move { shared.chat(request, turns, Some(arrival), &report).await });
            while running.try_join_next().is_some() {}
        }
        running.join_all().await;
    }

    async fn begin_chat(&self) -> SampleRequest {
        let number = self.chats_begun.fetch_add(1, Ordering::Relaxed);
        self.generate(move |workload| workload.request(number)).await
    }

    /// Generates a request on another thread. A long prompt takes milliseconds, which would
    /// otherwise delay the timestamps of other clients' tokens.
    async fn generate(
        &self,
        request: impl FnOnce(&Workload) -> SampleRequest + Send + 'static,
    ) -> SampleRequest {
        let workload = self.workload.clone();
        match spawn_blocking(move || request(&workload)).await {
            Ok(request) => request,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_runtime_is_stopping) => std::future::pending().await,
        }
    }
}
