//! Lets a write to a full socket go on as soon as its reader has taken anything.
//!
//! Linux reports a full socket as writable only when about a third of its send buffer has drained,
//! which may be over a megabyte. A limit on how long a write may wait would then cut off a reader that
//! is slow but steady. A smaller buffer would not do, since fewer replies would fit in it whole.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::{Errno, writev};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

const RETRY_EVERY: Duration = Duration::from_secs(1);

/// A connection that tries a waiting write again from time to time, whatever the kernel reports.
pub(crate) struct RetriedWrites {
    socket: TcpStream,
    /// Made when a write first has to wait. It stays elapsed until the socket is found full again.
    retry: Option<Pin<Box<Sleep>>>,
}

impl RetriedWrites {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { socket, retry: None }
    }

    fn poll_retry(&mut self, context: &mut Context, bytes: &[IoSlice]) -> Poll<io::Result<usize>> {
        let retry = self.retry.get_or_insert_with(|| Box::pin(sleep(RETRY_EVERY)));
        loop {
            ready!(retry.as_mut().poll(context));
            match writev(&self.socket, bytes) {
                Err(Errno::AGAIN) => retry.as_mut().reset(Instant::now() + RETRY_EVERY),
                written => return Poll::Ready(Ok(written?)),
            }
        }
    }
}

impl AsRef<TcpStream> for RetriedWrites {
    fn as_ref(&self) -> &TcpStream {
        &self.socket
    }
}

impl AsyncRead for RetriedWrites {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for RetriedWrites {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match Pin::new(&mut self.socket).poll_write(context, bytes) {
            Poll::Pending => self.poll_retry(context, &[IoSlice::new(bytes)]),
            written => written,
        }
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match Pin::new(&mut self.socket).poll_write_vectored(context, bytes) {
            Poll::Pending => self.poll_retry(context, bytes),
            written => written,
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;
    use tokio::time::timeout;

    use super::*;
    use crate::{Network, Tcp};

    /// Bug 538.
    #[tokio::test]
    async fn a_write_to_a_full_socket_goes_on_when_its_reader_has_taken_a_small_part() {
        let mut listener = Tcp.listen(&"127.0.0.1:0".to_owned()).await.unwrap();
        // A receive buffer that had grown could keep its window shut although this test had read from
        // it. Nothing would then leave the writer's socket.
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut reader =
            socket.connect(listener.address().unwrap().parse().unwrap()).await.unwrap();
        let mut writer = listener.accept().await.unwrap();
        let (block, mut unread) = ([7; 4096], 0);
        // The kernel may enlarge the buffers at first, which also lets the write go on.
        for _ in 0..4 {
            while let Ok(written) = timeout(RETRY_EVERY / 4, writer.write(&block)).await {
                unread += written.unwrap();
            }
            unread -= reader.read_exact(&mut vec![0; unread.min(256 << 10)]).await.unwrap();
            let written = timeout(Duration::from_secs(30), writer.write(&block)).await;
            unread += written.expect("the write still waits").unwrap();
        }
        drop(writer);
        assert_eq!(reader.read_to_end(&mut Vec::new()).await.unwrap(), unread);
    }
}
