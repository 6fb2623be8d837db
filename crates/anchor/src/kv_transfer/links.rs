//! Both ends of a link for KV blocks, paced to the anchor's rate in each direction.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use link::{Error, Link, Links, MAX_MESSAGE_BYTES, Purpose};
use prometheus_client::metrics::counter::Counter;
use protocol::kv_transfer::{Request, Response};
use protocol::{Address, AnchorId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use super::Event;

/// Between a link's failure and the next attempt.
const REDIAL: Duration = Duration::from_millis(200);
/// The most bytes of copies in one message, which leaves room for their names.
const MOST_COPIED_BYTES: usize = MAX_MESSAGE_BYTES - (64 << 10);

/// Requests, each with the time at which it may leave. The mirror's window bounds their number.
pub(super) type Outbox = mpsc::UnboundedSender<(Instant, Request)>;

/// Paces one direction of this anchor's KV traffic to `--link-gbit`. All its links share one pacer.
#[derive(Clone)]
pub(super) struct Pacer {
    tokens_per_s: f64,
    block_tokens: usize,
    busy_until: Arc<Mutex<Instant>>,
    tokens: Counter,
}

impl Pacer {
    pub(super) fn new(tokens_per_s: f64, block_tokens: usize, tokens: Counter) -> Self {
        Self {
            tokens_per_s,
            block_tokens,
            busy_until: Arc::new(Mutex::new(Instant::now())),
            tokens,
        }
    }

    /// The time at which a request that is sent now will have left, at the allowed rate.
    pub(super) fn send(&self, request: &Request) -> Instant {
        self.pace(request, |busy_until, now, time| busy_until.max(now) + time)
    }

    /// The time at which a request that has just arrived may be handled, at the allowed rate. That
    /// is now, unless several anchors were sending at once.
    fn receive(&self, request: &Request) -> Instant {
        self.pace(request, |busy_until, now, time| now.max(busy_until + time))
    }

    fn pace(&self, request: &Request, end: fn(Instant, Instant, Duration) -> Instant) -> Instant {
        if !matches!(request, Request::Store(_) | Request::StoreTail(_)) {
            return Instant::now();
        }
        let tokens = request.blocks().len() * self.block_tokens;
        let time = Duration::from_secs_f64(tokens as f64 / self.tokens_per_s);
        self.tokens.inc_by(tokens as u64);
        let mut busy_until = self.busy_until.lock().expect("no holder panics");
        *busy_until = end(*busy_until, Instant::now(), time);
        *busy_until
    }
}

/// Sends `anchor` what is queued for it until the link fails, and then says so.
pub(super) async fn dial(
    anchor: AnchorId,
    address: Option<Address>,
    links: Links,
    mut queue: mpsc::UnboundedReceiver<(Instant, Request)>,
    events: mpsc::Sender<Event>,
) {
    let exchange = async {
        let link = links.dial(&address.ok_or(Error::Closed)?, Purpose::KvTransfer).await?;
        let (mut sender, mut receiver) = link.split();
        let sending = async {
            while let Some((due, request)) = queue.recv().await {
                until(due).await;
                for message in request.into_messages(MOST_COPIED_BYTES) {
                    sender.send(&message).await?;
                }
            }
            Ok::<_, Error>(())
        };
        let receiving = async {
            while events.send(Event::Response(anchor, receiver.recv().await?)).await.is_ok() {}
            Ok(())
        };
        tokio::try_join!(sending, receiving)
    };
    if let Err(error) = exchange.await {
        tracing::debug!(%anchor, %error, "lost a link for KV blocks");
    }
    drop(queue);
    sleep(REDIAL).await;
    _ = events.send(Event::LinkLost(anchor)).await;
}

/// Serves the links that other anchors dial.
#[derive(Clone)]
pub(crate) struct Receiving {
    pub(super) events: mpsc::Sender<Event>,
    pub(super) ingress: Pacer,
    pub(super) is_enabled: bool,
}

impl Receiving {
    /// Returns when the link fails.
    pub(crate) async fn serve(self, link: Link) {
        let (mut sender, mut receiver) = link.split::<Response, Request>();
        let mut pieces = Vec::new();
        while self.is_enabled
            && let Ok(message) = receiver.recv().await
        {
            let Some(request) = message.join(&mut pieces) else { continue };
            until(self.ingress.receive(&request)).await;
            let (reply, response) = oneshot::channel();
            _ = self.events.send(Event::Request(request, reply)).await;
            let Ok(response) = response.await else { break };
            if sender.send(&response).await.is_err() {
                break;
            }
        }
    }
}

/// Sleeps until `due`, unless that has passed. A timer would round even a past time up to the next
/// millisecond.
async fn until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}
