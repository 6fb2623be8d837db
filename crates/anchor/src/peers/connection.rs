//! Carries one joined peer's messages, both ways, until either side is done.

use std::convert::Infallible;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{Sink, SinkExt, Stream, StreamExt, TryStreamExt};
use protocol::drafting::{Draft, FromPeer, MAX_DEPTH, MAX_GUESSES, MAX_STEPS, Step, ToPeer};
use speculation::PeerId;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};
use tokio_tungstenite::tungstenite::{self, Message};

use super::throttle::Unexplained;
use super::{CloseReason, PeerEvent, PeerServer, Socket};

const PING_EVERY: Duration = Duration::from_secs(1);
/// How many pings' time a peer has to answer one.
const PATIENCE: u32 = 3;
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long, and for how many more messages, a dismissed peer is given to hang up too.
const LINGER: Duration = Duration::from_millis(500);
const LINGER_MESSAGES: usize = 256;
/// 500 messages a second, of any kind: room for a draft after every step of a very fast peer.
const MESSAGE_PRICE: Duration = Duration::from_millis(2);
/// No ping carries this, since a count of bytes sent starts above it.
const ANSWERED: u64 = 0;

pub(super) async fn hold(
    socket: Socket,
    unexplained: Unexplained,
    peer: PeerId,
    outgoing: mpsc::Receiver<ToPeer>,
    server: &PeerServer,
) -> CloseReason {
    let (sink, stream) = socket.split();
    let mut stream = stream.inspect_ok(|message| unexplained.explain(message.len()));
    let open_ping = AtomicU64::new(ANSWERED);
    let Err(reason) = tokio::select! {
        biased;
        ended = speak(sink, outgoing, &open_ping) => ended,
        ended = listen(&mut stream, peer, server, &open_ping) => ended,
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
    open_ping: &AtomicU64,
) -> Result<Infallible, CloseReason> {
    let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut sent_bytes, mut unanswered_for) = (1_u64, 0);
    loop {
        let message = tokio::select! {
            biased;
            _ = pings.tick() => {
                if open_ping.compare_exchange(ANSWERED, sent_bytes, Relaxed, Relaxed).is_ok() {
                    unanswered_for = 0;
                } else {
                    unanswered_for += 1;
                }
                if unanswered_for == PATIENCE {
                    return Err(CloseReason::Unresponsive);
                }
                Message::Ping(open_ping.load(Relaxed).to_le_bytes().to_vec().into())
            }
            message = outgoing.recv() => match message {
                Some(message) => Message::binary(protocol::encode(&message)),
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
    open_ping: &AtomicU64,
) -> Result<Infallible, CloseReason> {
    let mut allowance = server.commons.allowance();
    loop {
        allowance.pay(MESSAGE_PRICE).await;
        match stream.next().await.ok_or(CloseReason::Closed)?? {
            Message::Binary(bytes) => {
                let drafted = PeerEvent::Drafted { peer, draft: read_draft(&bytes)? };
                server.drafts.inc();
                server.events.send(drafted).await.map_err(|_| CloseReason::Dismissed)?;
            }
            Message::Pong(echo) if *echo == open_ping.load(Relaxed).to_le_bytes() => {
                open_ping.store(ANSWERED, Relaxed);
            }
            Message::Ping(_) | Message::Pong(_) => {}
            Message::Close(_) => return Err(CloseReason::Closed),
            Message::Text(_) | Message::Frame(_) => return Err(CloseReason::Malformed),
        }
    }
}

fn read_draft(bytes: &[u8]) -> Result<Draft, CloseReason> {
    let sound = |step: &Step| {
        step.path.len() <= MAX_DEPTH
            && step.guesses.len() <= MAX_GUESSES
            && step.guesses.iter().all(|guess| (0.0..=1.0).contains(&guess.confidence))
    };
    match protocol::decode(bytes) {
        Ok(FromPeer::Draft(draft))
            if draft.steps.len() <= MAX_STEPS && draft.steps.iter().all(sound) =>
        {
            Ok(draft)
        }
        _ => Err(CloseReason::Malformed),
    }
}
