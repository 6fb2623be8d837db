//! Requests for the scripts and style sheets that the pages of release 0.2.0 load one by one.
//!
//! Behind a load balancer, such a page asks this gateway for some of them. Only a gateway of its own
//! release has the right file, so the browser is sent back to the balancer until it reaches one.

use axum::extract::Query;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use serde::Deserialize;

use crate::openai::headers::NO_STORE;

/// Chromium and Firefox give up at about 20.
const MOST_REDIRECTS: u8 = 19;

#[derive(Deserialize)]
pub(super) struct Progress {
    #[serde(default)]
    redirects: u8,
}

pub(super) async fn ask_again(Query(Progress { redirects }): Query<Progress>) -> Response {
    if redirects >= MOST_REDIRECTS {
        return (StatusCode::NOT_FOUND, NO_STORE).into_response();
    }
    let again = Redirect::temporary(&format!("?redirects={}", redirects + 1));
    // A balancer that passes TCP through chooses a gateway only for a new connection.
    (NO_STORE, [(header::CONNECTION, "close")], again).into_response()
}
