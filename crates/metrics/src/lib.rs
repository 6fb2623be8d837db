//! The page that Prometheus scrapes, the same on every kind of node.

#[cfg(unix)]
mod process;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Answers `GET /metrics` with `registry`, and with this process's CPU time and memory, for ever.
pub async fn serve(listener: TcpListener, mut registry: Registry) {
    #[cfg(unix)]
    registry.register_collector(Box::new(process::Process));
    let router = Router::new().route("/metrics", get(page)).with_state(Arc::new(registry));
    axum::serve(listener, router).await.expect("axum waits out a failed accept");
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
    use prometheus_client::metrics::counter::Counter;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn the_page_shows_the_registry_and_the_process() {
        let mut registry = Registry::default();
        let passes = Counter::<u64>::default();
        registry.register("passes", "Passes run", passes.clone());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve(listener, registry));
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
}
