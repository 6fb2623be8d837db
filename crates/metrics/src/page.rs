//! The page that Prometheus scrapes, the same on every kind of node.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use link::{Acceptor, Io, Listener, PendingConnections};
use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Anyone may connect, and none of them may use up the node's file descriptors.
const MAX_CONNECTIONS: usize = 64;
const TIME_LIMIT: Duration = Duration::from_secs(10);
const BUFFER_BYTES: usize = 16 << 10;
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Answers `GET /metrics` with `registry`, and with this process's CPU time and memory, for ever.
///
/// A node that has a certificate answers other machines only by HTTPS.
#[cfg_attr(not(unix), expect(unused_mut))]
pub async fn serve(mut listener: impl Listener, tls: Option<Acceptor>, mut registry: Registry) {
    #[cfg(unix)]
    registry.register_collector(Box::new(crate::process::Process));
    let router = Router::new().route("/metrics", get(page)).with_state(Arc::new(registry));
    let (pending, mut scrapes) = (PendingConnections::default(), JoinSet::new());
    loop {
        let Ok((io, from)) = listener.accept_from().await else {
            sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            continue;
        };
        let scrape = timeout(TIME_LIMIT, answer(io, from, tls.clone(), router.clone()));
        scrapes.spawn(pending.enter(from).during(scrape));
        pending.trim(MAX_CONNECTIONS);
        while scrapes.try_join_next().is_some() {}
    }
}

async fn answer(
    io: Box<dyn Io>,
    from: IpAddr,
    tls: Option<Acceptor>,
    router: Router,
) -> io::Result<()> {
    let (io, is_allowed) = match tls {
        Some(tls) => {
            tls.accept_if_offered(io).await.map(|(io, tls)| (io, tls || from.is_loopback()))?
        }
        None => (io, true),
    };
    let refusal = async || (StatusCode::BAD_REQUEST, "use https:// from another machine\n");
    let router = if is_allowed { router } else { Router::new().fallback(refusal) };
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(io), TowerToHyperService::new(router));
    connection.await.map_err(io::Error::other)
}

async fn page(State(registry): State<Arc<Registry>>) -> Response {
    let mut page = String::new();
    match text::encode(&mut page, &registry) {
        Ok(()) => ([(header::CONTENT_TYPE, OPEN_METRICS)], page).into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

#[cfg(test)]
mod tests {
    use link::{Network, Tcp, ToAnchors};
    use prometheus_client::metrics::counter::Counter;
    use secrets::Certificates;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn the_page_shows_the_registry_and_the_process() {
        let mut registry = Registry::default();
        let passes = Counter::<u64>::default();
        registry.register("passes", "Passes run", passes.clone());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve(listener, None, registry));
        passes.inc_by(3);

        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
        let mut page = String::new();
        socket.read_to_string(&mut page).await.unwrap();

        assert!(page.contains("\npasses_total 3\n"), "{page}");
        #[cfg(target_os = "linux")]
        for name in ["process_cpu_seconds_total", "process_resident_memory_bytes"] {
            let value = page.lines().find_map(|line| line.strip_prefix(name)).unwrap();
            assert!(value.trim().parse::<f64>().unwrap() > 0.0, "{name}{value}");
        }
    }

    /// Takes every connection to be from another machine.
    struct Remote(TcpListener);

    #[async_trait::async_trait]
    impl Listener for Remote {
        async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
            Listener::accept(&mut self.0).await
        }

        async fn accept_from(&mut self) -> io::Result<(Box<dyn Io>, IpAddr)> {
            Ok((self.accept().await?, [192, 0, 2, 1].into()))
        }

        fn address(&self) -> io::Result<protocol::Address> {
            self.0.address()
        }
    }

    #[tokio::test]
    async fn another_machine_gets_the_page_only_by_https() {
        let Certificates { authority, anchor, .. } = Certificates::new(&[]).unwrap();
        let listener = Remote(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.address().unwrap();
        let tls = link::Identity::new(&authority, &anchor).unwrap().acceptor();
        tokio::spawn(serve(listener, Some(tls), Registry::default()));
        let secure = ToAnchors::new(Arc::new(Tcp), link::certificate_in(&authority).unwrap());

        for (network, status) in [(&Tcp as &dyn Network, "400"), (&secure.unwrap(), "200")] {
            let mut socket = network.connect(&address).await.unwrap();
            socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
            let mut answer = String::new();
            socket.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with(&format!("HTTP/1.0 {status}")), "{answer}");
        }
    }
}
