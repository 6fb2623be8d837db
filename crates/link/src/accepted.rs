//! A connection that a real listener has accepted. It can be reset, and is patient with a slow reader.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::resets::{Reset, ResetSwitch};

pub(crate) struct Accepted {
    socket: TcpStream,
    reset: Reset,
    #[cfg(target_os = "linux")]
    retry: crate::slow_readers::WriteRetry,
}

impl Accepted {
    pub(crate) fn new(socket: TcpStream, switch: ResetSwitch) -> Self {
        Self {
            socket,
            reset: Reset::new(switch),
            #[cfg(target_os = "linux")]
            retry: Default::default(),
        }
    }
}

impl AsyncRead for Accepted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Accepted {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        this.reset.before_write(&this.socket)?;
        match Pin::new(&mut this.socket).poll_write(context, bytes) {
            #[cfg(target_os = "linux")]
            Poll::Pending => this.retry.poll(&this.socket, context, &[IoSlice::new(bytes)]),
            written => written,
        }
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        this.reset.before_write(&this.socket)?;
        match Pin::new(&mut this.socket).poll_write_vectored(context, bytes) {
            #[cfg(target_os = "linux")]
            Poll::Pending => this.retry.poll(&this.socket, context, bytes),
            written => written,
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.reset.before_shutdown(&this.socket)?;
        Pin::new(&mut this.socket).poll_shutdown(context)
    }
}
