//! Carries one joined peer's messages, both ways, until either side is done.
//!
//! A peer is read quickly only for what it was asked: the steps that were ordered, and the answers
//! to pings. Anything else is dropped here, and makes the anchor stop reading that peer for a
//! while. So the work that peers can cause depends on the jobs that the anchor has given out, and
//! not on how many peers connect.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use futures::{Sink, SinkExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use link::RateLimiter;
use protocol::drafting::{Draft, FromPeer, Job, MAX_CHOICES, MAX_DEPTH, MAX_STEPS, Step, ToPeer};
use speculation::PeerId;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until, timeout};
use tokio_tungstenite::tungstenite::{self, Message};

use super::cost_meter::Cause;
use super::throttle::UnparsedBytes;
use super::{CloseReason, PeerEvent, PeerServer, Socket};

const PING_EVERY: Duration = Duration::from_secs(1);
/// A peer has this many ping intervals in which to answer a ping.
const MISSED_PINGS: u32 = 3;
/// An interval in which this many ordered drafts were read does not count as one of those. The answer
/// may be queued behind more of them, since the anchor limits how fast it reads.
const BUSY_DRAFTS: usize = 100;
/// Nor does an interval in which this many pings were sent to peers and none was answered, since the cause is
/// then one that they share. Peers that reconnected would all have to prove themselves again.
const SHARED_SILENCE_PINGS: u64 = 8;
/// The most such intervals in a row that are excused.
const SHARED_SILENCES: u32 = 15;
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// After dismissing a peer, how long the anchor keeps reading, and for how many messages, so that
/// the peer can close first.
const LINGER: Duration = Duration::from_millis(500);
const LINGER_MESSAGES: usize = 256;
/// Limits a peer to 500 messages a second, of any kind. That allows a draft after every step of a
/// very fast peer.
const MESSAGE_PRICE: Duration = Duration::from_millis(2);
/// How long the anchor stops reading from a peer for each message that it did not ask for, and for
/// each byte of such a message.
const UNASKED_PRICE: Duration = Duration::from_millis(250);
const UNASKED_BYTE_PRICE: Duration = Duration::from_micros(250);
/// How much of each delay a peer can incur before it takes effect. A WebSocket library's own pings,
/// and a repeated answer to ours, stay within these.
const UNASKED_BURST: Duration = Duration::from_secs(20);
const UNASKED_BYTE_BURST: Duration = Duration::from_secs(1);
/// Marks that the last ping has been answered. No ping has this value, since the count of bytes
/// sent starts above it.
const ANSWERED: u64 = 0;

/// How many times all peers together have been pinged, and have answered.
#[derive(Default)]
pub(super) struct PingCounts {
    sent: AtomicU64,
    answered: AtomicU64,
}

impl PingCounts {
    fn read(&self) -> (u64, u64) {
        (self.sent.load(Relaxed), self.answered.load(Relaxed))
    }
}

/// What a peer has been asked for, and has yet to send.
#[derive(Default)]
struct Asked {
    ping: AtomicU64,
    steps: AtomicUsize,
    /// How many drafts have been taken since the last ping.
    drafts: AtomicUsize,
}

impl Asked {
    /// Allows the peer `steps` more steps. Steps from earlier orders may still be on their way, so
    /// some of that allowance is kept, but a peer cannot accumulate it.
    fn order(&self, steps: u16) {
        self.steps.store(self.steps.load(Relaxed).min(MAX_STEPS) + usize::from(steps), Relaxed);
    }

    fn takes(&self, draft: &Draft) -> bool {
        let left = self.steps.load(Relaxed).checked_sub(draft.steps.len().max(1));
        self.drafts.fetch_add(left.is_some().into(), Relaxed);
        left.inspect(|&left| self.steps.store(left, Relaxed)).is_some()
    }

    /// Whether this is the first answer to the last ping.
    fn takes_pong(&self, echo: &[u8]) -> bool {
        let ping = self.ping.load(Relaxed);
        let is_answer = ping != ANSWERED && echo == ping.to_le_bytes();
        if is_answer {
            self.ping.store(ANSWERED, Relaxed);
        }
        is_answer
    }
}

pub(super) async fn hold(
    socket: Socket,
    unparsed: UnparsedBytes,
    peer: PeerId,
    outgoing: mpsc::Receiver<ToPeer>,
    server: &PeerServer,
) -> CloseReason {
    let (sink, stream) = socket.split();
    let mut stream = stream.inspect_ok(|message| unparsed.parsed(message.len()));
    let asked = Asked::default();
    let Err(reason) = tokio::select! {
        biased;
        never = server.meter.keep_noting(Cause::JoinedPeer) => never,
        ended = speak(sink, outgoing, &asked, server) => ended,
        ended = listen(&mut stream, peer, server, &asked) => ended,
    };
    if reason == CloseReason::Dismissed {
        // Closing with drafts unread resets the connection, which could lose a last `Move`.
        timeout(LINGER, stream.take(LINGER_MESSAGES).count()).await.ok();
    }
    reason
}

/// Sends the pass loop's messages, and pings.
///
/// A ping carries the number of bytes sent before it. Only a peer that reads them all can echo
/// that, so one that has stopped reading is found long before the kernel's buffers fill.
async fn speak(
    mut sink: impl Sink<Message, Error = tungstenite::Error> + Unpin,
    mut outgoing: mpsc::Receiver<ToPeer>,
    asked: &Asked,
    PeerServer { meter, ping_counts, .. }: &PeerServer,
) -> Result<Infallible, CloseReason> {
    let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut sent_bytes, mut unanswered_for) = (1_u64, 0);
    let (mut counts, mut excused) = (ping_counts.read(), 0);
    loop {
        let message = tokio::select! {
            biased;
            _ = pings.tick() => {
                let is_busy = asked.drafts.swap(0, Relaxed) >= BUSY_DRAFTS;
                let (sent, answered) = std::mem::replace(&mut counts, ping_counts.read());
                let is_shared = counts.1 == answered && counts.0 >= sent + SHARED_SILENCE_PINGS;
                ping_counts.sent.fetch_add(1, Relaxed);
                if asked.ping.compare_exchange(ANSWERED, sent_bytes, Relaxed, Relaxed).is_ok() {
                    (unanswered_for, excused) = (0, 0);
                } else if is_shared && excused < SHARED_SILENCES {
                    excused += 1;
                } else if !is_busy {
                    unanswered_for += 1;
                }
                if unanswered_for == MISSED_PINGS {
                    return Err(CloseReason::Unresponsive);
                }
                Message::Ping(asked.ping.load(Relaxed).to_le_bytes().to_vec().into())
            }
            message = outgoing.recv() => match message {
                Some(message) => {
                    if let ToPeer::Job(job) | ToPeer::SlotJob(_, job) = &message {
                        meter.note(Cause::Job);
                        if let Job::Start { orders, .. } | Job::Renew { orders, .. } = job {
                            asked.order(orders.steps);
                        }
                    }
                    Message::binary(protocol::encode(&message))
                }
                None => Message::Close(None),
            },
        };
        let last = message.is_close();
        sent_bytes += message.len() as u64;
        timeout(WRITE_TIMEOUT, sink.send(message))
            .await
            .map_err(|_| CloseReason::Unresponsive)??;
        if last {
            return Err(CloseReason::Dismissed);
        }
    }
}

async fn listen(
    mut stream: impl Stream<Item = tungstenite::Result<Message>> + Unpin,
    peer: PeerId,
    server: &PeerServer,
    asked: &Asked,
) -> Result<Infallible, CloseReason> {
    let mut allowance = server.shared_limit.allowance();
    let [unasked, unasked_bytes] = [UNASKED_BURST, UNASKED_BYTE_BURST].map(RateLimiter::new);
    let report = |event| server.events.send(event).map_err(|_| CloseReason::Dismissed);
    loop {
        allowance.pay(MESSAGE_PRICE).await;
        let message = stream.next().await.ok_or(CloseReason::Closed)??;
        let bytes = message.len() as u32;
        match message {
            Message::Binary(bytes) => match protocol::decode(&bytes) {
                Ok(FromPeer::Draft(draft)) if is_within_limits(&draft) => {
                    server.drafts.inc();
                    if asked.takes(&draft) {
                        server.meter.note(Cause::Job);
                        report(PeerEvent::Drafted { peer, draft }).await?;
                        continue;
                    }
                }
                // No one asks for this message, so it is passed on and then charged for.
                Ok(FromPeer::Ready(ready)) if ready.is_valid() => {
                    report(PeerEvent::Ready { peer, ready }).await?;
                }
                _ => return Err(CloseReason::Malformed),
            },
            Message::Pong(echo) if asked.takes_pong(&echo) => {
                server.ping_counts.answered.fetch_add(1, Relaxed);
                continue;
            }
            Message::Ping(_) | Message::Pong(_) => {}
            Message::Close(_) => return Err(CloseReason::Closed),
            Message::Text(_) | Message::Frame(_) => return Err(CloseReason::Malformed),
        }
        server.meter.note(Cause::Unasked);
        let (now, byte_price) = (Instant::now(), UNASKED_BYTE_PRICE * bytes);
        let until = unasked.charge(UNASKED_PRICE + byte_price, now);
        if let Some(until) = until.max(unasked_bytes.charge(byte_price, now)) {
            sleep_until(until).await;
        }
    }
}

fn is_within_limits(draft: &Draft) -> bool {
    let sound = |step: &Step| {
        step.path.len() <= MAX_DEPTH
            && step.choices.len() <= MAX_CHOICES
            && step.choices.iter().all(|choice| (0.0..=1.0).contains(&choice.confidence))
    };
    draft.steps.len() <= MAX_STEPS && draft.steps.iter().all(sound)
}
