//! The chat page and the dashboard, each of which is served as one document.
//!
//! They are the same for everyone. What they show of a chat or of the cluster, they fetch with a
//! credential.

mod bundle;
mod document;
mod files;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use axum::extract::{Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use secrets::Kind;
use serde_json::json;

use self::document::Document;
use crate::http::headers::NO_STORE;
use crate::settings::PageOptions;
use crate::state::Gateway;
use crate::upstream::KnownPage;
use crate::{admin, auth};

impl PageOptions {
    /// Whether the page has a text of this name, for a language to replace.
    pub fn has_text(name: &str) -> bool {
        built_in_languages()["en"].contains_key(name)
    }
}

fn built_in_languages() -> BTreeMap<String, BTreeMap<String, String>> {
    serde_json::from_str(files::LANGUAGES.1).expect("a test reads the built-in languages")
}

static CHAT: LazyLock<Document> = LazyLock::new(|| Document::assemble("chat/chat.html"));
static DASHBOARD: LazyLock<Document> =
    LazyLock::new(|| Document::assemble("dashboard/dashboard.html"));

/// The chat page's worker, which is ten times as large as the page, and so is fetched only when needed.
static PDF_READER: LazyLock<String> = LazyLock::new(|| bundle::bundle("chat/pdf-reader.js"));

/// A worker has a policy of its own. This one can load no further code, and fetch only from the gateway.
const PDF_READER_POLICY: &str = "default-src 'none'; connect-src 'self'; frame-ancestors 'none'";
/// The content security policy of anything but a page or a worker.
const RUN_NOTHING: &str = "default-src 'none'; frame-ancestors 'none'";

pub(crate) fn router() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/", get(async || page(&CHAT)))
        .route("/operator", get(async || page(&DASHBOARD)))
        // The dashboard's links are relative, so it works only at the address with no slash.
        .route("/operator/", get(async || Redirect::permanent("../operator")))
        .route("/assets/icon.svg", get(async || icon()))
        .route("/assets/logo", get(logo))
        .route("/assets/pdf-reader.js", get(async || pdf_reader()))
        .route("/assets/cmaps/{name}", get(character_map))
        .route("/assets/settings.json", get(settings))
}

fn page(document: &'static Document) -> Response {
    (headers("text/html; charset=utf-8", &document.policy), document.html.as_str()).into_response()
}

fn icon() -> Response {
    (headers("image/svg+xml", RUN_NOTHING), files::text("icon.svg")).into_response()
}

fn pdf_reader() -> Response {
    let headers = headers("text/javascript; charset=utf-8", PDF_READER_POLICY);
    (headers, PDF_READER.as_str()).into_response()
}

async fn character_map(Path(name): Path<String>) -> Response {
    match files::CHARACTER_MAPS.iter().find(|map| map.0 == name) {
        Some(&(_, map)) => (headers("application/octet-stream", RUN_NOTHING), map).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}

fn headers(content_type: &'static str, policy: &'static str) -> [(HeaderName, &'static str); 6] {
    [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, policy),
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
        Some(content_type) => {
            (status, headers(content_type, RUN_NOTHING), page.logo.clone()).into_response()
        }
        None => (status, icon()).into_response(),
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
        "terms": page.terms,
        "terms_version": known.terms_version.as_deref().unwrap_or("none"),
        "sampling": page.sampling_in_force(),
        "context_tokens": gateway.service.context_tokens(None),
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
