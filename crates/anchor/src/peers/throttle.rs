//! Limits how fast the anchor reads from each peer, and from all peers together. What is not read
//! stays in the peers' own buffers. Each cost is expressed as a time: a byte that costs 2 µs allows
//! 500 kB a second.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use link::RateLimiter;
use protocol::drafting::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

/// How much unused allowance a peer can save up and spend at once.
const BURST: Duration = Duration::from_millis(250);
/// The cost of each byte, which limits a peer to 500 kB a second.
const BYTE_PRICE: Duration = Duration::from_micros(2);
/// The cost of each read, which takes the anchor a system call however few bytes it yields.
const READ_PRICE: Duration = Duration::from_micros(500);
/// All peers together get as much as this many would at their limits: 95,000 small drafts a second.
const SHARES: u32 = 256;
/// The most bytes that may be read without completing a message: the largest message, and room to
/// read ahead by a whole TLS record and some of the next.
const MAX_UNPARSED_BYTES: usize = MAX_MESSAGE_BYTES + 24 * 1024;
/// The most that a WebSocket frame, in three TLS records, adds to a message of a legal size.
const WRAPPING_BYTES: usize = 8 + 3 * 29;

/// The limit that all peers share. When it is reached, peers are read in turn, so a flood delays an
/// honest draft by about one message from each flooding peer.
#[derive(Clone)]
pub(super) struct SharedLimit(Arc<RateLimiter>);

impl SharedLimit {
    pub(super) fn new() -> Self {
        Self(Arc::new(RateLimiter::new(BURST)))
    }

    pub(super) fn allowance(&self) -> Allowance {
        Allowance { own: RateLimiter::new(BURST), shared_limit: self.clone(), pause: None }
    }
}

/// One peer's own limit, together with the shared one.
pub(super) struct Allowance {
    own: RateLimiter,
    shared_limit: SharedLimit,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Allowance {
    /// Spends `price`, and returns once that is within both limits.
    pub(super) async fn pay(&mut self, price: Duration) {
        self.spend(price);
        poll_fn(|context| self.poll_pause(context)).await;
    }

    fn spend(&mut self, price: Duration) {
        let now = Instant::now();
        let turn = self.shared_limit.0.charge(price / SHARES, now);
        self.pause =
            self.own.charge(price, now).max(turn).map(|until| Box::pin(sleep_until(until)));
    }

    fn poll_pause(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        Poll::Ready(())
    }
}

/// Counts the bytes that were read and have not come out of the WebSocket as a message.
///
/// The limit on a message's size is not enough: a peer could send empty fragments for ever, and
/// never finish the message.
#[derive(Clone, Default)]
pub(super) struct UnparsedBytes(Arc<AtomicUsize>);

impl UnparsedBytes {
    pub(super) fn parsed(&self, message_bytes: usize) {
        let left = self.0.load(Relaxed).saturating_sub(message_bytes + WRAPPING_BYTES);
        self.0.store(left, Relaxed);
    }
}

/// The connection beneath a WebSocket and its TLS. Each read from it is charged to the peer's
/// allowance.
pub(super) struct Throttled<T> {
    io: T,
    allowance: Allowance,
    pub(super) unparsed: UnparsedBytes,
}

impl<T> Throttled<T> {
    pub(super) fn new(io: T, allowance: Allowance) -> Self {
        Self { io, allowance, unparsed: UnparsedBytes::default() }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Throttled<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unparsed.0.load(Relaxed) > MAX_UNPARSED_BYTES {
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        ready!(self.allowance.poll_pause(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.io).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.unparsed.0.fetch_add(bytes, Relaxed);
        self.allowance.spend(READ_PRICE + BYTE_PRICE * u32::try_from(bytes).unwrap_or(u32::MAX));
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Throttled<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}
