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
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

const RETRY_EVERY: Duration = Duration::from_secs(1);

/// Tries a waiting write again from time to time, whatever the kernel reports.
#[derive(Default)]
pub(crate) struct WriteRetry {
    /// Made when a write first has to wait. It stays elapsed until the socket is found full again.
    timer: Option<Pin<Box<Sleep>>>,
}

impl WriteRetry {
    pub(crate) fn poll(
        &mut self,
        socket: &TcpStream,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(RETRY_EVERY)));
        loop {
            ready!(timer.as_mut().poll(context));
            match writev(socket, bytes) {
                Err(Errno::AGAIN) => timer.as_mut().reset(Instant::now() + RETRY_EVERY),
                written => return Poll::Ready(Ok(written?)),
            }
        }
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
