//! Which web pages of other origins may call the API.

use std::time::Duration;

use axum::http::{HeaderName, HeaderValue, Method, Uri, header};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::http::error::KEY_PREFIX;
use crate::http::headers::{CELL, DROPPED_MESSAGES, PRIVACY, REPLY_TAG};
use crate::http::request_id::{ANTHROPICS_REQUEST_ID, REQUEST_ID};

/// In `--allow-origins`, this stands for pages that are served from this machine, on any port.
const LOCALHOST: &str = "localhost";
const PREFLIGHT_LIFE: Duration = Duration::from_secs(600);

/// The CORS rules for these origins. They do not allow credentials, since keys are sent in a header
/// and never in a cookie.
pub(crate) fn layer(origins: Vec<String>) -> CorsLayer {
    let ours = [
        "x-draftmesh-seed",
        "x-draftmesh-anchor",
        CELL,
        DROPPED_MESSAGES,
        PRIVACY,
        KEY_PREFIX,
        REPLY_TAG,
    ]
    .map(HeaderName::from_static);
    let ids = [REQUEST_ID, ANTHROPICS_REQUEST_ID].map(HeaderName::from_static);
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| {
            origins.iter().any(|listed| matches(listed, origin))
        }))
        .allow_methods([Method::GET, Method::POST, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([&ours[..], &ids, &[header::RETRY_AFTER]].concat())
        .max_age(PREFLIGHT_LIFE)
}

fn matches(listed: &str, origin: &HeaderValue) -> bool {
    let is_local = |uri: Uri| matches!(uri.host(), Some(LOCALHOST | "127.0.0.1" | "[::1]"));
    match listed {
        "*" => true,
        LOCALHOST => Uri::try_from(origin.as_bytes()).is_ok_and(is_local),
        _ => origin.as_bytes().eq_ignore_ascii_case(listed.trim_end_matches('/').as_bytes()),
    }
}
