//! What the kernel knows of the bytes that have been written to a connection.

use crate::Io;

/// A connection that may know whether its other end has received what was written.
pub trait Socket: Send {
    /// The connection itself.
    fn io(&mut self) -> &mut dyn Io;

    /// How many of the bytes that were written last have not been acknowledged. It is 0 if that cannot
    /// be known.
    fn unacknowledged_bytes(&self) -> u64 {
        0
    }

    /// Whether no more will be acknowledged, as after a reset.
    fn has_ended(&self) -> bool {
        false
    }
}

impl Socket for Box<dyn Io> {
    fn io(&mut self) -> &mut dyn Io {
        self
    }
}

#[cfg(target_os = "linux")]
impl Socket for crate::slow_readers::RetriedWrites {
    fn io(&mut self) -> &mut dyn Io {
        self
    }

    #[expect(unsafe_code, reason = "the standard library has no way to make this call")]
    fn unacknowledged_bytes(&self) -> u64 {
        use std::os::fd::AsRawFd;

        let mut bytes: libc::c_int = 0;
        // SAFETY: The socket is open. This request, which tcp(7) calls `SIOCOUTQ`, writes one `int`, or
        // nothing if it fails.
        unsafe { libc::ioctl(self.socket().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        // The kernel counts a FIN as one byte, and it is the last to be acknowledged.
        (bytes - libc::c_int::from(self.is_shut_down)).try_into().unwrap_or_default()
    }

    fn has_ended(&self) -> bool {
        self.socket().peer_addr().is_err()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Network, Tcp};

    /// A socket whose reader has no room for the last of the bytes that were written, and their number.
    async fn overfull() -> (Box<dyn Socket>, Box<dyn Io>, usize) {
        let mut listener = Tcp.listen(&"127.0.0.1:0".to_owned()).await.unwrap();
        let reader = Tcp.connect(&listener.address().unwrap()).await.unwrap();
        let (mut socket, mut written) = (listener.accept_socket().await.unwrap().0, 0);
        let patience = Duration::from_millis(100);
        while let Ok(length) = timeout(patience, socket.io().write(&[7; 4096])).await {
            written += length.unwrap();
        }
        (socket, reader, written)
    }

    async fn until(holds: impl Fn() -> bool) {
        let waiting = async {
            while !holds() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(Duration::from_secs(60), waiting).await.unwrap();
    }

    /// Bug 543.
    #[tokio::test]
    async fn bytes_are_unacknowledged_until_the_other_end_has_them() {
        let (socket, mut reader, written) = overfull().await;
        assert!(socket.unacknowledged_bytes() > 0);
        reader.read_exact(&mut vec![0; written]).await.unwrap();
        until(|| socket.unacknowledged_bytes() == 0).await;
        assert!(!socket.has_ended());
    }

    /// Bug 577.
    #[tokio::test]
    async fn the_end_of_a_connection_is_not_counted_as_a_byte() {
        let (mut socket, _reader, _) = overfull().await;
        let before = socket.unacknowledged_bytes();
        socket.io().shutdown().await.unwrap();
        assert!(socket.unacknowledged_bytes() <= before);
    }

    /// Bug 543.
    #[tokio::test]
    async fn bytes_that_a_reset_discards_are_never_acknowledged() {
        let (socket, reader, _) = overfull().await;
        drop(reader);
        until(|| socket.has_ended()).await;
        assert!(socket.unacknowledged_bytes() > 0);
    }
}
