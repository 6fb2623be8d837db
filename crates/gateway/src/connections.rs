//! Clients' sockets: how many there may be, and how long each may do nothing.

use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use link::{Io, Listener};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;

use crate::Settings;
use crate::meters::Meters;

/// Also how long an idle connection is kept.
const HEADER_TIME_LIMIT: Duration = Duration::from_secs(30);
/// A client that takes no byte for this long is hung up on.
const STALL_TIME_LIMIT: Duration = Duration::from_secs(60);
/// Bounds a request's headers, and what is buffered for a slow reader.
const BUFFER_BYTES: usize = 64 << 10;
/// Accepting fails when file descriptors have run out, which a retry at once will not cure.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Serves `router` until `stop` resolves, then lets running requests finish for a while.
pub(crate) async fn serve(
    mut listener: Box<dyn Listener>,
    router: Router,
    settings: &Settings,
    meters: &Meters,
    stop: impl Future<Output = ()>,
) {
    let mut stop = pin!(stop);
    let shutdown = GracefulShutdown::new();
    let mut connections = JoinSet::new();
    loop {
        meters.connections.set(connections.len() as i64);
        tokio::select! {
            biased;
            () = &mut stop => break,
            Some(ended) = connections.join_next() => ended.expect("no request causes a panic"),
            accepted = listener.accept(), if connections.len() < settings.max_connections => {
                match accepted {
                    Ok(io) => drop(connections.spawn(talk(io, router.clone(), shutdown.watcher()))),
                    Err(error) => {
                        tracing::warn!(%error, "could not accept a client");
                        sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                    }
                }
            }
        }
    }
    drop(listener);
    if timeout(settings.drain, shutdown.shutdown()).await.is_err() {
        tracing::warn!("stopping with replies unfinished; raise --drain to wait longer");
    }
}

async fn talk(io: Box<dyn Io>, router: Router, shutdown: Watcher) {
    let mut io = TimeoutStream::new(io);
    io.set_write_timeout(Some(STALL_TIME_LIMIT));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIME_LIMIT)
        .max_buf_size(BUFFER_BYTES)
        // The date would be the gateway's only use of the real clock.
        .auto_date_header(false)
        .serve_connection(TokioIo::new(Box::pin(io)), TowerToHyperService::new(router));
    if let Err(error) = shutdown.watch(connection).await {
        tracing::debug!(%error, "a client's connection failed");
    }
}
