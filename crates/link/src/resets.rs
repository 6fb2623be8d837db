//! Has a connection reset, and not closed, unless it is shut down properly.
//!
//! The kernel closes the connections of a process that dies just as if the process had finished with
//! them. With `SO_LINGER` set to zero it resets them instead. That also discards whatever is still to be
//! sent, so the option is taken off again at a proper end, which a slow reader may be far behind.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;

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

/// Makes one socket obey a [`ResetSwitch`].
pub(crate) struct Reset {
    switch: ResetSwitch,
    is_set: bool,
}

impl Reset {
    pub(crate) fn new(switch: ResetSwitch) -> Self {
        Self { switch, is_set: false }
    }

    pub(crate) fn before_write(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.set(socket, self.switch.0.load(Ordering::Relaxed))
    }

    pub(crate) fn before_shutdown(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.set(socket, false)
    }

    fn set(&mut self, socket: &TcpStream, is_wanted: bool) -> io::Result<()> {
        if self.is_set != is_wanted {
            SockRef::from(socket).set_linger(is_wanted.then_some(Duration::ZERO))?;
            self.is_set = is_wanted;
        }
        Ok(())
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
