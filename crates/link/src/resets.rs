//! Has a connection reset, and not closed, unless it is shut down properly.
//!
//! The kernel closes the connections of a process that dies just as if the process had finished with
//! them. With `SO_LINGER` set to zero it resets them instead. That also discards whatever is still to be
//! sent, so the option is taken off again at a proper end, which a slow reader may be far behind.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::Io;

/// Reaches a connection that lies beneath TLS or HTTP.
#[derive(Clone, Default)]
pub struct ResetSwitch(Arc<AtomicBool>);

impl ResetSwitch {
    /// From its next write on, the connection is reset if it is dropped, or if this process dies, before
    /// it has been shut down.
    pub fn turn_on(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A connection that obeys a [`ResetSwitch`].
pub(crate) struct Resettable<Socket> {
    socket: Socket,
    switch: ResetSwitch,
    would_reset: bool,
}

impl<Socket: Io + AsRef<TcpStream>> Resettable<Socket> {
    pub(crate) fn new(socket: Socket, switch: ResetSwitch) -> Self {
        Self { socket, switch, would_reset: false }
    }

    fn set_reset(&mut self, is_wanted: bool) -> io::Result<Pin<&mut Socket>> {
        if self.would_reset != is_wanted {
            SockRef::from(self.socket.as_ref()).set_linger(is_wanted.then_some(Duration::ZERO))?;
            self.would_reset = is_wanted;
        }
        Ok(Pin::new(&mut self.socket))
    }

    fn for_writing(&mut self) -> io::Result<Pin<&mut Socket>> {
        self.set_reset(self.switch.0.load(Ordering::Relaxed))
    }
}

impl<Socket: Io> AsyncRead for Resettable<Socket> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<Socket: Io + AsRef<TcpStream>> AsyncWrite for Resettable<Socket> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write_vectored(context, bytes)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.set_reset(false)?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::timeout;

    use super::*;
    use crate::{Network, Tcp};

    /// Fills a connection whose reader takes nothing, and drops it. Says whether the reader then gets
    /// every byte and a clean end.
    async fn read_after_drop(is_on: bool, is_shut_down: bool) -> Result<bool, io::ErrorKind> {
        let mut listener = Tcp.listen(&"127.0.0.1:0".to_owned()).await.unwrap();
        let mut reader = Tcp.connect(&listener.address().unwrap()).await.unwrap();
        let switch = ResetSwitch::default();
        let (mut writer, _) = listener.accept_resettable(switch.clone()).await.unwrap();
        if is_on {
            switch.turn_on();
        }
        let mut written = writer.write(&[7]).await.unwrap();
        while let Ok(length) = timeout(Duration::from_millis(100), writer.write(&[7; 4096])).await {
            written += length.unwrap();
        }
        if is_shut_down {
            writer.shutdown().await.unwrap();
        }
        drop(writer);
        let read = reader.read_to_end(&mut Vec::new()).await;
        read.map(|read| read == written).map_err(|error| error.kind())
    }

    #[tokio::test]
    async fn a_connection_that_is_dropped_is_reset_only_if_its_switch_is_on() {
        assert_eq!(read_after_drop(true, false).await, Err(io::ErrorKind::ConnectionReset));
        assert_eq!(read_after_drop(false, false).await, Ok(true));
    }

    #[tokio::test]
    async fn a_slow_reader_gets_every_byte_of_a_connection_that_was_shut_down() {
        assert_eq!(read_after_drop(true, true).await, Ok(true));
    }
}
