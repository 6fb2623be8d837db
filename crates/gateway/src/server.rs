//! The HTTP server: accepting clients, TLS, timeouts and graceful shutdown.

use std::convert::Infallible;
use std::error::Error;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::HttpBody;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, Request, StatusCode, Uri, Version, header};
use axum::response::{IntoResponse, Redirect, Response};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use link::{Acceptor, Io, Listener};
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_util::sync::CancellationToken;

use crate::http::error::ApiError;
use crate::http::headers::API_KEY;
use crate::http::sse::Framing;
use crate::limits::connections::{ClientConnection, ConnectionLimits};
use crate::limits::response_body::ChargedBody;
use crate::settings::Settings;
use crate::shutdown::{ClosingNotice, drain};
use crate::state::Gateway;

/// How long a client has to send a request's headers. An idle connection is closed after the same
/// time.
const HEADER_TIME_LIMIT: Duration = Duration::from_secs(30);
/// A client that takes no byte for this long is disconnected.
const STALL_TIME_LIMIT: Duration = Duration::from_secs(60);
/// Bounds a request's headers, and what is buffered for a slow reader.
const BUFFER_BYTES: usize = 32 << 10;
/// Accepting fails when file descriptors have run out, which a retry at once will not cure.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
/// How many new connections may be accepted before those that they evict have closed.
const OVERLAP: usize = 32;

type Failure = Box<dyn Error + Send + Sync>;

/// What every connection shares.
struct Server {
    tls: Acceptor,
    behind_proxy: bool,
    router: Router,
    gateway: Arc<Gateway>,
    limits: Arc<ConnectionLimits>,
    closed: CancellationToken,
}

/// Serves `router` until `stop` resolves, and any load balancer has had time to notice. Then it lets
/// running requests finish.
pub(crate) async fn serve(
    mut listener: Box<dyn Listener>,
    tls: Acceptor,
    router: Router,
    settings: &Settings,
    gateway: Arc<Gateway>,
    stop: impl Future<Output = ()>,
) {
    let Settings { max_connections, behind_proxy, trusted_proxies, keys, resident_bytes, .. } =
        settings.clone();
    let limits = ConnectionLimits::new(
        max_connections,
        behind_proxy,
        trusted_proxies,
        keys,
        resident_bytes,
        gateway.identity.clone(),
    );
    let closed = CancellationToken::new();
    let server = Arc::new(Server { tls, behind_proxy, router, gateway, limits, closed });
    let (service, metrics) = (&server.gateway.service, server.gateway.service.metrics());
    let stop = async {
        stop.await;
        tracing::info!("stopping: /health now fails, and running replies will be finished");
        server.gateway.shutdown.begin().await;
    };
    let (mut stop, mut resident_bytes) = (pin!(stop), settings.resident_bytes.clone());
    let mut connections = JoinSet::new();
    loop {
        metrics.connections.set(connections.len() as i64);
        let has_room = connections.len() < settings.max_connections + OVERLAP;
        tokio::select! {
            biased;
            () = &mut stop => break,
            Ok(()) = resident_bytes.changed() => {
                server.limits.shed_if_crowded(*resident_bytes.borrow());
            }
            Some(ended) = connections.join_next() => ended.expect("no request causes a panic"),
            accepted = listener.accept_from(), if has_room => match accepted {
                Ok((io, from)) => {
                    connections.spawn(server.clone().serve_connection(io, from));
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client");
                    sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                }
            },
        }
    }
    drop(listener);
    server.closed.cancel();
    let replies = async { while connections.join_next().await.is_some() {} };
    if !drain(replies, settings.drain, metrics).await {
        tracing::warn!("stopping with replies that have stalled; raise --drain to wait longer");
    } else if timeout(settings.drain, service.finish_cancelling()).await.is_err() {
        tracing::warn!("stopping with streams not cancelled; raise --drain to wait longer");
    }
}

impl Server {
    async fn serve_connection(self: Arc<Self>, io: impl Io, from: IpAddr) {
        let client = ClientConnection::new(self.limits.clone(), from);
        let serving = async {
            let mut io = TimeoutStream::new(io);
            io.set_write_timeout(Some(STALL_TIME_LIMIT));
            let handshake = timeout(HEADER_TIME_LIMIT, self.tls.accept_if_offered(Box::pin(io)));
            let Some(accepted) = self.closed.run_until_cancelled(handshake).await else {
                return Ok(());
            };
            let (io, is_tls) = accepted??;
            let router = if is_tls || from.is_loopback() || self.behind_proxy {
                self.router.clone()
            } else {
                Router::new().fallback(use_https)
            };
            serve_http(io, router, &self.gateway, &client, &self.closed).await
        };
        tokio::select! {
            biased;
            ended = client.take_turns(serving) => if let Err(error) = ended {
                tracing::debug!(%error, "a client's connection failed");
            },
            () = client.until_evicted() => tracing::debug!("evicted a client"),
        }
    }
}

/// Sends a browser on to HTTPS, at the same host and port. A request with a key or a body gets an
/// error instead: a client that followed a redirect would go on sending both in the clear.
async fn use_https(method: Method, uri: Uri, headers: HeaderMap) -> Response {
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    if let (Some(host), Some(path)) = (host, uri.path_and_query())
        && method.is_safe()
        && !headers.contains_key(header::AUTHORIZATION)
        && !headers.contains_key(API_KEY)
    {
        // A browser leaves out port 80, which is not the default for HTTPS.
        let (name, port) = (host.host(), host.port_u16().unwrap_or(80));
        return Redirect::temporary(&format!("https://{name}:{port}{path}")).into_response();
    }
    let message = "use https://; plain HTTP is only for the gateway's own machine, unless it is \
                   started with --behind-proxy";
    ApiError::new(StatusCode::BAD_REQUEST, "https_required", message).into_response()
}

/// Serves one connection's requests until the client leaves, or the port is `closed` and the last answer is sent.
async fn serve_http(
    io: impl Io,
    router: Router,
    gateway: &Gateway,
    client: &ClientConnection,
    closed: &CancellationToken,
) -> Result<(), Failure> {
    let router = TowerToHyperService::new(router);
    // A request holds this until the headers of its answer are ready.
    let answering = &RwLock::new(());
    let service = service_fn(move |mut request: Request<_>| {
        let shows_a_cut = request.version() >= Version::HTTP_11;
        request.extensions_mut().insert(Framing { shows_a_cut });
        request.extensions_mut().insert(client.clone());
        let closing_notice = ClosingNotice::for_request(request.headers());
        let (guard, answer) = (client.begin_request(request.headers()), router.call(request));
        let held = answering.try_read();
        async move {
            let Ok(mut response) = answer.await;
            // The client may leave the answer unread, so no handler's goes uncharged.
            if let Err(error) = guard.cover(response.body().size_hint().lower() as usize) {
                response = error.into_response();
            }
            guard.pace().await;
            // In both cases `/health` fails, and a balancer that passes TCP through can move only a
            // new connection. A stopping gateway might also close this one just as it is used.
            if gateway.shutdown.has_begun() || gateway.service.seems_cut_off() {
                closing_notice.add_to(&mut response);
            }
            drop(held);
            let pieces_taken = gateway.service.metrics().other_progress.clone();
            Ok::<_, Infallible>(ChargedBody::wrap(response, guard, pieces_taken))
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIME_LIMIT)
        .max_buf_size(BUFFER_BYTES)
        // Send no `Date` header. It would be the gateway's only use of the real clock, which a
        // simulation cannot control.
        .auto_date_header(false)
        .serve_connection(TokioIo::new(io), service);
    let mut connection = pin!(connection);
    // Once hyper is told to finish, it adds `Connection: close` to any headers that it has yet to send.
    let may_finish = async {
        closed.cancelled().await;
        drop(answering.write().await);
    };
    tokio::select! {
        biased;
        ended = &mut connection => return Ok(ended?),
        () = may_finish => connection.as_mut().graceful_shutdown(),
    }
    Ok(connection.await?)
}
