//! The demo's HTTP server: its files, and the API that its page calls.
//!
//! The API kills processes, so every call needs the token. Another web page cannot learn it, even
//! by rebinding a name of its own to this address, and neither can another user of this machine.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};

use super::{Action, Demo};
use crate::cluster::Cluster;
use crate::http::Http;

/// Far more than a question that is typed on one line.
const MAX_BODY_BYTES: usize = 16 << 10;

/// Nothing inline, nothing from elsewhere, and no other page may frame this one.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

const SCRIPT: &str = "text/javascript";
/// Each file's path, media type and text. The first three are shared with the gateway's pages.
const FILES: [(&str, &str, &str); 9] = [
    ("/base.css", "text/css", include_str!("../../../gateway/pages/base.css")),
    ("/dom.js", SCRIPT, include_str!("../../../gateway/pages/dom.js")),
    ("/icon.svg", "image/svg+xml", include_str!("../../../gateway/pages/icon.svg")),
    ("/", "text/html", include_str!("../../demo/demo.html")),
    ("/demo.css", "text/css", include_str!("../../demo/demo.css")),
    ("/demo.js", SCRIPT, include_str!("../../demo/demo.js")),
    ("/api.js", SCRIPT, include_str!("../../demo/api.js")),
    ("/picture.js", SCRIPT, include_str!("../../demo/picture.js")),
    ("/race.js", SCRIPT, include_str!("../../demo/race.js")),
];

type Shared = State<Arc<Demo>>;

pub(super) fn router(demo: Arc<Demo>) -> Router {
    let api = Router::new()
        .route("/api/demo", get(async |State(demo): Shared| Json(demo.describe())))
        .route("/api/status", get(status))
        .route("/api/mesh", post(ask_mesh))
        .route("/api/baseline", post(ask_baseline))
        .route("/api/actions", post(act))
        .route_layer(from_fn_with_state(demo.clone(), require_token));
    let with_file = |router: Router<_>, (path, media_type, text)| {
        let content_type = [(header::CONTENT_TYPE, format!("{media_type}; charset=utf-8"))];
        router.route(path, get((content_type, text)))
    };
    let router = FILES.into_iter().fold(api, with_file);
    router.layer(DefaultBodyLimit::max(MAX_BODY_BYTES)).layer(map_response(secure)).with_state(demo)
}

async fn require_token(State(demo): Shared, request: Request, next: Next) -> Response {
    let given = request.headers().get(header::AUTHORIZATION).map_or(&[][..], HeaderValue::as_bytes);
    // Digests are compared in constant time.
    if blake3::hash(given) != blake3::hash(format!("Bearer {}", demo.token).as_bytes()) {
        let advice = "Open the whole address that `draftmesh up` printed, with the part after #.";
        return (StatusCode::UNAUTHORIZED, advice).into_response();
    }
    next.run(request).await
}

async fn secure(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}

/// The mesh's `/operator/status`, as the dashboard has it.
async fn status(State(demo): Shared) -> Response {
    let manifest = demo.mesh.manifest();
    let request = Request::get(manifest.url + "/operator/status");
    or_explain(forward(request, &manifest.operator_key, String::new()).await)
}

async fn ask_mesh(State(demo): Shared, body: String) -> Response {
    or_explain(ask(Some(&demo.mesh), body).await)
}

async fn ask_baseline(State(demo): Shared, body: String) -> Response {
    or_explain(ask(demo.baseline.get(), body).await)
}

/// Passes on a Chat Completions request, and streams the answer back untouched.
pub(super) async fn ask(cluster: Option<&Cluster>, body: String) -> Result<Response> {
    let manifest = cluster.context("the baseline has not been started")?.manifest();
    let request = Request::post(manifest.url + "/v1/chat/completions");
    forward(request, &manifest.api_key, body).await
}

async fn forward(
    request: axum::http::request::Builder,
    key: &str,
    body: String,
) -> Result<Response> {
    let request = request.header(header::AUTHORIZATION, format!("Bearer {key}")).body(body)?;
    let response = Http::default().send(request).await.context("the gateway does not answer")?;
    Ok(response.map(Body::new))
}

async fn act(State(demo): Shared, Json(action): Json<Action>) -> Response {
    // In a task of its own, so that closing the page cannot leave an action half done.
    let acting = tokio::spawn(async move { demo.act(action).await });
    let outcome = acting.await.unwrap_or_else(|stopped| Err(stopped.into()));
    or_explain(outcome.map(|()| StatusCode::NO_CONTENT.into_response()))
}

fn or_explain(outcome: Result<Response>) -> Response {
    outcome.unwrap_or_else(|error| (StatusCode::CONFLICT, format!("{error:#}")).into_response())
}
