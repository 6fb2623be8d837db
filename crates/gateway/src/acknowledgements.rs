//! Confirms that an unstored response has been sent once the other end of its connection has acknowledged it.
//!
//! A write only puts bytes in the kernel's buffer. If the path to the client has failed, they stay there
//! while the client repeats its request through another gateway, so the response must not be erased yet.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use link::{Io, Socket};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::server::STALL_TIME_LIMIT;
use crate::upstream::Receipt;

/// The kernel does not announce an acknowledgement, so it is asked, at intervals that double up to the longest.
const FIRST_INTERVAL: Duration = Duration::from_millis(1);
const LONGEST_INTERVAL: Duration = Duration::from_millis(100);
/// A stopping gateway waits less, so that it has time to begin the client's grace.
const TIME_LIMIT_WHEN_STOPPING: Duration = Duration::from_secs(1);

/// What one connection has written, and the receipts that wait for it to arrive.
#[derive(Clone)]
pub(crate) struct Acknowledgements(Arc<Mutex<Outgoing>>);

struct Outgoing {
    socket: Box<dyn Socket>,
    written_bytes: u64,
    /// The receipts of responses whose last bytes may still be in the buffers of hyper or TLS.
    unflushed: Vec<Receipt>,
    has_had_a_receipt: bool,
}

/// The receipt of a response that lies within the first so many bytes of its connection.
struct Flushed {
    receipt: Receipt,
    end: u64,
}

/// The connection beneath TLS. It is flushed only when the buffers above it are empty.
struct CountedWrites {
    acknowledgements: Acknowledgements,
    flushed: mpsc::UnboundedSender<Flushed>,
}

impl Acknowledgements {
    pub(crate) fn new(socket: Box<dyn Socket>) -> Self {
        Self(Arc::new(Mutex::new(Outgoing {
            socket,
            written_bytes: 0,
            unflushed: Vec::new(),
            has_had_a_receipt: false,
        })))
    }

    /// The connection to serve, and the work of confirming its receipts. That ends when the connection has
    /// been dropped and no receipt is left, and keeps the socket open until then.
    pub(crate) fn watch(
        &self,
        stopping: &CancellationToken,
    ) -> (impl Io, impl Future<Output = ()>) {
        // The queue is bounded by the socket's buffer, which holds a part of each response in it.
        let (flushed, mut waiting) = mpsc::unbounded_channel();
        let confirming = async move {
            while let Some(Flushed { receipt, end }) = waiting.recv().await {
                if self.is_acknowledged_in_time(end, stopping).await {
                    receipt.confirm();
                }
            }
        };
        (CountedWrites { acknowledgements: self.clone(), flushed }, confirming)
    }

    /// Takes the receipt of a response that hyper has been given to its end.
    pub(crate) fn expect(&self, receipt: Receipt) {
        let mut outgoing = self.outgoing();
        outgoing.unflushed.push(receipt);
        outgoing.has_had_a_receipt = true;
    }

    /// Tells the client that no more will be served, in case a receipt keeps the socket open.
    pub(crate) async fn shut_down(&self) {
        if self.outgoing().has_had_a_receipt {
            poll_fn(|context| self.outgoing().io().poll_shutdown(context)).await.ok();
        }
    }

    async fn is_acknowledged_in_time(&self, end: u64, stopping: &CancellationToken) -> bool {
        let (mut best, mut progressed, mut interval) = (0, Instant::now(), FIRST_INTERVAL);
        loop {
            let (has_ended, acknowledged) = self.outgoing().progress();
            if acknowledged >= end {
                return true;
            }
            if acknowledged > best && !stopping.is_cancelled() {
                (best, progressed) = (acknowledged, Instant::now());
            }
            let limit =
                if stopping.is_cancelled() { TIME_LIMIT_WHEN_STOPPING } else { STALL_TIME_LIMIT };
            if has_ended || progressed.elapsed() >= limit {
                return false;
            }
            sleep(interval).await;
            interval = LONGEST_INTERVAL.min(2 * interval);
        }
    }

    fn outgoing(&self) -> MutexGuard<'_, Outgoing> {
        self.0.lock().expect("no holder panics")
    }
}

impl Outgoing {
    /// Whether the connection has ended, and how many bytes have been acknowledged. They are read in that
    /// order, so that the count is final if it has.
    fn progress(&self) -> (bool, u64) {
        let has_ended = self.socket.has_ended();
        (has_ended, self.written_bytes.saturating_sub(self.socket.unacknowledged_bytes()))
    }

    fn io(&mut self) -> Pin<&mut dyn Io> {
        Pin::new(self.socket.io())
    }
}

impl AsyncRead for CountedWrites {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.acknowledgements.outgoing().io().poll_read(context, buffer)
    }
}

impl AsyncWrite for CountedWrites {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut outgoing = self.acknowledgements.outgoing();
        let length = ready!(outgoing.io().poll_write_vectored(context, bytes))?;
        outgoing.written_bytes += length as u64;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        self.acknowledgements.outgoing().io().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut outgoing = self.acknowledgements.outgoing();
        ready!(outgoing.io().poll_flush(context))?;
        let end = outgoing.written_bytes;
        for receipt in outgoing.unflushed.drain(..) {
            _ = self.flushed.send(Flushed { receipt, end });
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.acknowledgements.outgoing().io().poll_shutdown(context)
    }
}
