//! The operator's API. Every answer is made afresh from the anchors' reports.

pub mod overview;

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use serde::Deserialize;

use self::overview::Overview;
use crate::state::Gateway;
use crate::{ApiError, Operator};

/// Longer than any peer's name.
const MAX_SEARCH_BYTES: usize = 256;

#[derive(Deserialize)]
pub(crate) struct Search {
    /// A part of the names of the peers to list.
    #[serde(default)]
    peer: String,
}

/// `GET /operator/status`.
pub(crate) async fn status(
    State(gateway): State<Arc<Gateway>>,
    _: Operator,
    search: Result<Query<Search>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let search = search.ok().filter(|search| search.peer.len() <= MAX_SEARCH_BYTES);
    let search = search.ok_or_else(|| ApiError::invalid("peer", "give a part of a peer's name"))?;
    let overview = Overview::new(gateway.upstream.survey(&search.peer).await);
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(overview)))
}
