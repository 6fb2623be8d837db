//! Being told to stop.

use std::io;

use tokio::signal::unix::{self, SignalKind};

/// Resolves at SIGTERM or SIGINT. Neither kills the process once this has been called.
pub(crate) fn signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = unix::signal(SignalKind::terminate())?;
    let mut interrupt = unix::signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
