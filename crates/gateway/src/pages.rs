//! The chat page and the dashboard: plain files, built into the binary.
//!
//! They are the same for everyone and hold no data. What they show, they fetch with a credential.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 12] = [
    ("/", HTML, include_str!("../pages/chat.html")),
    ("/operator", HTML, include_str!("../pages/dashboard.html")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("../pages/icon.svg")),
    ("/assets/base.css", CSS, include_str!("../pages/base.css")),
    ("/assets/chat.css", CSS, include_str!("../pages/chat.css")),
    ("/assets/dashboard.css", CSS, include_str!("../pages/dashboard.css")),
    ("/assets/chat.js", SCRIPT, include_str!("../pages/chat.js")),
    ("/assets/conversation.js", SCRIPT, include_str!("../pages/conversation.js")),
    ("/assets/dashboard.js", SCRIPT, include_str!("../pages/dashboard.js")),
    ("/assets/dom.js", SCRIPT, include_str!("../pages/dom.js")),
    ("/assets/service.js", SCRIPT, include_str!("../pages/service.js")),
    ("/assets/trend.js", SCRIPT, include_str!("../pages/trend.js")),
];

/// Nothing inline, nothing from elsewhere, and no string may become markup: with `trusted-types`
/// the browser itself refuses `innerHTML` and its kin.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

pub(crate) fn router<State: Clone + Send + Sync + 'static>() -> Router<State> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            // Nor may Back bring the last patron's page out of a cache.
            (header::CACHE_CONTROL, "no-store"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}
