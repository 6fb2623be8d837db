//! The chat page and the dashboard: plain files, built into the binary.
//!
//! They are the same for everyone. What they show of a chat or of the cluster, they fetch with a
//! credential.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::request::Parts;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use secrets::Kind;
use serde_json::json;

use crate::openai::headers::NO_STORE;
use crate::state::Gateway;
use crate::upstream::KnownPage;
use crate::{admin, auth};

/// The chat page's settings that each gateway has for itself. The rest are in the ledger.
#[derive(Clone, Debug)]
pub struct PageOptions {
    /// The page erases a chat that has been left alone for this long.
    pub erase_after: Duration,
    /// The page's texts in further languages, or changes to the built-in ones.
    pub languages: BTreeMap<String, BTreeMap<String, String>>,
}

impl PageOptions {
    /// Whether the page has a text of this name, for a language to replace.
    pub fn has_text(name: &str) -> bool {
        built_in_languages()["en"].contains_key(name)
    }
}

fn built_in_languages() -> BTreeMap<String, BTreeMap<String, String>> {
    serde_json::from_str(LANGUAGES).expect("a test reads the built-in languages")
}

impl Default for PageOptions {
    fn default() -> Self {
        Self { erase_after: Duration::from_secs(300), languages: BTreeMap::new() }
    }
}

macro_rules! ours {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../pages/", $name)))),*] };
}

/// Includes a file that `build.rs` has put in the build's output folder.
macro_rules! built {
    ($($name:literal),*) => { [$(($name, include_str!(concat!(env!("OUT_DIR"), "/", $name)))),*] };
}

const ASSETS: &[(&str, &str)] = &ours![
    "base.css",
    "dom.js",
    "icon.svg",
    "chat/chat.css",
    "chat/chat.js",
    "chat/clipboard.js",
    "chat/conversation.js",
    "chat/decisions.js",
    "chat/eraser.js",
    "chat/idle.js",
    "chat/markdown.js",
    "chat/service.js",
    "chat/settings.js",
    "chat/status.js",
    "chat/storage.js",
    "chat/turns.js",
    "dashboard/api.js",
    "dashboard/cells.js",
    "dashboard/charts.js",
    "dashboard/dashboard.css",
    "dashboard/dashboard.js",
    "dashboard/format.js",
    "dashboard/keys.js",
    "dashboard/nodes.js",
    "dashboard/page.js",
    "dashboard/terminals.js",
    "dashboard/usage.js"
];
const LIBRARIES: &[(&str, &str)] = &built!["marked.js", "dompurify.js", "uplot.js", "uplot.css"];
const LANGUAGES: &str = include_str!(concat!(env!("OUT_DIR"), "/languages.json"));

/// The pages' content security policy. It allows no inline script or style, and nothing from
/// another origin. With `trusted-types`, the browser lets only DOMPurify turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types dompurify";

pub(crate) fn router() -> Router<Arc<Gateway>> {
    let pages = ["/", "/operator"]
        .map(String::from)
        .into_iter()
        .zip(ours!["chat/chat.html", "dashboard/dashboard.html"]);
    let assets = ASSETS.iter().chain(LIBRARIES).map(|&file| (format!("/assets/{}", file.0), file));
    let router = Router::new()
        // The dashboard's links are relative, so it works only at the address with no slash.
        .route("/operator/", get(async || Redirect::permanent("../operator")))
        .route("/assets/logo", get(logo))
        .route("/assets/settings.json", get(settings));
    pages.chain(assets).fold(router, |router, (path, (name, text))| {
        router.route(&path, get(async move || (headers(content_type(name)), text)))
    })
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}

fn headers(content_type: &'static str) -> [(HeaderName, &'static str); 6] {
    [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // If the browser looked up the host of a link in a reply, that host would learn something
        // of the reply.
        (header::X_DNS_PREFETCH_CONTROL, "off"),
        // The browser's Back button must not bring the last patron's page out of a cache.
        (header::CACHE_CONTROL, "no-store"),
    ]
}

/// The page's settings, and the status to send with them. A gateway that cannot catch up gives 503,
/// but still sends what it last heard, so that the page can draw itself during an outage.
async fn latest_page(gateway: &Gateway) -> (StatusCode, Arc<KnownPage>) {
    let service = &gateway.service;
    let is_current = service.anchors_serving() > 0 && service.catch_up_unmetered().await.is_ok();
    let status = if is_current { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, service.known_page())
}

async fn logo(State(gateway): State<Arc<Gateway>>) -> Response {
    let (status, known) = latest_page(&gateway).await;
    let page = &known.settings;
    match page.logo_type() {
        Some(content_type) => (status, headers(content_type), page.logo.clone()).into_response(),
        None => {
            (status, headers("image/svg+xml"), include_str!("../pages/icon.svg")).into_response()
        }
    }
}

/// The settings that the chat page needs before it can draw itself. They do not include the system
/// prompt.
async fn settings(State(gateway): State<Arc<Gateway>>, request: Parts) -> impl IntoResponse {
    let (status, known) = latest_page(&gateway).await;
    let page = &known.settings;
    let mut languages = built_in_languages();
    for (tag, texts) in gateway.page.languages.clone() {
        languages.entry(tag).or_default().extend(texts);
    }
    let key = auth::find_grant(&request, &gateway, Kind::ApiKey);
    let privacy =
        gateway.monitor().privacy.max(key.map(|key| key.limits.privacy).unwrap_or_default());
    let settings = json!({
        "name": page.name,
        "greeting": page.greeting,
        "sampling": page.sampling,
        "erase_after_s": gateway.page.erase_after.as_secs(),
        "privacy": privacy,
        "has_peers": admin::has_peers(&gateway).await,
        "is_stand_in": gateway.service.known_model() == Some(model::name(None)),
        "languages": languages,
    });
    (status, NO_STORE, Json(settings))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_language_has_every_text() {
        let languages = built_in_languages();
        for (tag, texts) in &languages {
            assert!(texts.keys().eq(languages["en"].keys()), "{tag}");
        }
    }
}
