//! Limits how fast a peer is read. What is not read stays in the peer's own buffers.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

/// How much may be spent at once after a rest.
const BURST: Duration = Duration::from_millis(250);
/// 500 kB a second.
const BYTE_PRICE: Duration = Duration::from_micros(2);
/// A read costs the anchor a system call, however few bytes it yields.
const READ_PRICE: Duration = Duration::from_micros(500);

/// A rate limit kept in time: everything has a price, and a second passes in each second.
pub(super) struct Allowance {
    paid_off_at: Instant,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Allowance {
    pub(super) fn new() -> Self {
        Self { paid_off_at: Instant::now(), pause: None }
    }

    pub(super) fn spend(&mut self, price: Duration) {
        let now = Instant::now();
        self.paid_off_at = self.paid_off_at.max(now) + price;
        if self.paid_off_at > now + BURST {
            self.pause = Some(Box::pin(sleep_until(self.paid_off_at - BURST)));
        }
    }

    /// Returns once no more than a burst is owed.
    pub(super) async fn wait(&mut self) {
        poll_fn(|context| self.poll_wait(context)).await;
    }

    fn poll_wait(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        Poll::Ready(())
    }
}

/// A connection whose reads are paid for.
///
/// It sits beneath the WebSocket because some frames, such as an endless run of empty fragments,
/// never come out of that as a message.
pub(super) struct Throttled<T> {
    io: T,
    allowance: Allowance,
}

impl<T> Throttled<T> {
    pub(super) fn new(io: T) -> Self {
        Self { io, allowance: Allowance::new() }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Throttled<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.allowance.poll_wait(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.io).poll_read(context, buffer))?;
        let bytes = u32::try_from(buffer.filled().len() - before).unwrap_or(u32::MAX);
        self.allowance.spend(READ_PRICE + BYTE_PRICE * bytes);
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
