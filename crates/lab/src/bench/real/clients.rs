//! The clients of a trial. They are the same for every side.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::figures::Record;
use crate::bench::progress::Progress;
use crate::bench::run::POLL;
use crate::client::{Client, Exchange, Outcome};
use crate::load::PAUSE_AFTER_FAILURE;
use crate::questions::{CYCLE, Questions};
use crate::scrape::Metrics;
use crate::workload::SampleRequest;

/// While clients are being started, this many at most wait for their first token. A CPU takes up to
/// a second for a prompt, so a server may refuse a hundred that come at once.
const MOST_STARTING: u64 = 3;
/// The clients' first replies are cut to lengths that are spread evenly up to this, which is about
/// a usual reply's. From the start, replies then end at nearly the rate of the steady state.
const LONGEST_FIRST_REPLY: usize = 450;
/// The chats from this number on time prefill. No load reaches it.
const PREFILL_CHATS: u64 = CYCLE << 32;

/// Sends five prompts, of which one quotes a document, to an idle server. Each waits for the one
/// before, and asks for a single token. Returns the prompts' tokens a second.
pub(super) async fn time_prefill(client: &Client, questions: Questions) -> Result<f64> {
    let ask = async |number: u64| {
        let mut request = questions.request(PREFILL_CHATS + number);
        request.chat.max_tokens = Some(1);
        // A new peer's trial on so short a reply would show nothing, and it would then sit out several chats.
        request.private = true;
        // With this, not even the system prompt is found in a prefix cache.
        request.chat.messages[0].content.insert_str(0, &format!("{number}. "));
        client.prompt_tokens(request).await.context("cannot time prefill")
    };
    // A server's first request also pays for its buffers.
    ask(5).await?;
    let (began, mut tokens) = (Instant::now(), 0);
    for number in 0..5 {
        tokens += ask(number).await?;
    }
    Ok(tokens as f64 / began.elapsed().as_secs_f64())
}

/// What all the clients share.
struct Clients {
    client: Client,
    questions: Questions,
    chats_begun: AtomicU64,
    /// How many clients have had a token.
    served: AtomicU64,
    tokens: AtomicU64,
    hang_up: CancellationToken,
}

/// Starts the clients, warms up for half of `tokens`, and measures until that many more have come.
pub(super) async fn run(
    client: Client,
    questions: Questions,
    count: usize,
    tokens: u64,
    progress: &mut Progress,
    metrics: impl AsyncFn() -> Metrics,
) -> Result<Record> {
    let (epoch, hang_up) = (client.epoch(), CancellationToken::new());
    let stop = hang_up.clone().drop_guard();
    let [chats_begun, served, received] = [0; 3].map(AtomicU64::new);
    let clients =
        Arc::new(Clients { client, questions, chats_begun, served, tokens: received, hang_up });
    let (report, mut ended) = mpsc::channel(4_096);
    let mut exchanges = Vec::new();
    let mut wait = async |phase, counter: &AtomicU64, goal: u64| {
        while counter.load(Ordering::Relaxed) < goal {
            progress.show(phase, counter.load(Ordering::Relaxed), goal);
            sleep(POLL / 5).await;
            exchanges.extend(std::iter::from_fn(|| ended.try_recv().ok()));
            ensure_progress(&exchanges, count)?;
        }
        anyhow::Ok(epoch.elapsed())
    };

    for place in 0..count {
        let goal = (place as u64 + 1).saturating_sub(MOST_STARTING);
        wait("starting clients", &clients.served, goal).await?;
        let mut first = clients.begin_chat();
        let longest = (LONGEST_FIRST_REPLY * (count - place)).div_ceil(count) as u32;
        first.chat.max_tokens = first.chat.max_tokens.min(Some(longest));
        tokio::spawn(clients.clone().keep_asking(first, report.clone()));
    }
    let full = wait("starting clients", &clients.served, count as u64).await?;
    let received = || clients.tokens.load(Ordering::Relaxed);
    let from = wait("warming up", &clients.tokens, received() + tokens / 2).await?;
    let before = metrics().await;
    let until = wait("measuring", &clients.tokens, received() + tokens).await?;
    let after = metrics().await;

    drop((stop, report));
    while let Some(exchange) = ended.recv().await {
        exchanges.push(exchange);
    }
    Ok(Record { exchanges, full, measured: from..until, before, after })
}

/// Fails if nothing but failures has come for about a minute, as when the server has died.
fn ensure_progress(exchanges: &[Exchange], clients: usize) -> Result<()> {
    let failures = exchanges.iter().rev().take_while(|each| !each.is_finished()).count();
    let last = exchanges.last().map_or(&Outcome::Cut, |each| &each.outcome);
    let in_a_minute = (60.0 / PAUSE_AFTER_FAILURE.as_secs_f64()) as usize;
    ensure!(failures < in_a_minute * clients, "every request fails: {last:?}");
    Ok(())
}

impl Clients {
    async fn keep_asking(
        self: Arc<Self>,
        mut request: SampleRequest,
        report: mpsc::Sender<Exchange>,
    ) {
        let mut is_new = true;
        while !self.hang_up.is_cancelled() {
            let on_token = || {
                self.tokens.fetch_add(1, Ordering::Relaxed);
                self.served.fetch_add(std::mem::take(&mut is_new).into(), Ordering::Relaxed);
            };
            let exchange = self.client.send_watching(request, &self.hang_up, on_token).await;
            let follow_up = self.questions.follow_up(&exchange.request, &exchange.text);
            let is_finished = exchange.is_finished();
            let _ = report.send(exchange).await;
            if !is_finished {
                self.hang_up.run_until_cancelled(sleep(PAUSE_AFTER_FAILURE)).await;
            }
            request = follow_up.filter(|_| is_finished).unwrap_or_else(|| self.begin_chat());
        }
    }

    fn begin_chat(&self) -> SampleRequest {
        self.questions.request(self.chats_begun.fetch_add(1, Ordering::Relaxed))
    }
}
