//! `/operator/terminals`: lists every terminal of the service, missing ones included, and forgets retired ones.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use protocol::CellId;
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::auth::Operator;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::monitor::terminals::list::{Filter, List};
use crate::monitor::terminals::merge::{Merger, WholeList};
use crate::state::Gateway;
use crate::upstream::Upstream;

/// A list is shown again for this many times as long as it took to read, up to a limit. So a short one is
/// always fresh, and no number of dashboards keeps the anchors busy with a long one.
const REUSE_FACTOR: u32 = 20;
const LONGEST_REUSE: Duration = Duration::from_secs(10);

type Asked = Result<Query<Filter>, QueryRejection>;

/// `GET /operator/terminals`.
pub(crate) async fn as_json(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    filter: Asked,
) -> Result<Response, ApiError> {
    answer(&gateway, operator, filter, |list| (NO_STORE, Json(list)).into_response()).await
}

/// `GET /operator/terminals.csv`. The file cannot say that it lacks some terminals, so it never does.
pub(crate) async fn as_csv(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    filter: Asked,
) -> Result<Response, ApiError> {
    let content_type = [(header::CONTENT_TYPE, "text/csv; charset=utf-8")];
    let write = |list: List| match list.is_complete {
        true => (NO_STORE, content_type, list.to_csv()).into_response(),
        false => unread().into_response(),
    };
    answer(&gateway, operator, filter, write).await
}

/// `DELETE /operator/terminals`.
pub(crate) async fn forget(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    filter: Asked,
) -> Result<Response, ApiError> {
    let filter = check(filter)?;
    if filter.limit.is_some() {
        return Err(ApiError::invalid("limit", "every terminal that matches is forgotten"));
    }
    if filter == Filter::default() {
        let rule = "say which terminals to forget: by `name`, `branch`, `state` or `unseen_since`";
        return Err(ApiError::invalid("name", rule));
    }
    operator.confirm(&gateway).await?;
    let mut cached = gateway.terminals.lock().await;
    *cached = None;
    let whole = gather(&gateway).await;
    let retirements = whole.retirements(&filter).ok_or_else(unread)?;
    let (forgotten, retirements) = (retirements.len(), retirements.concat());
    let clusters = clusters(&gateway);
    let asking = clusters.iter().map(|(_, it)| it.forget_terminals(operator.0, &retirements));
    if join_all(asking).await.iter().any(Result::is_err) {
        return Err(unread());
    }
    Ok((NO_STORE, Json(json!({"forgotten": forgotten}))).into_response())
}

fn check(filter: Asked) -> Result<Filter, ApiError> {
    filter.map(|Query(filter)| filter).map_err(|error| {
        // The text names the parameter, as in "Failed to deserialize query string: limit: ...".
        let text = error.body_text();
        let mut parts = text.splitn(3, ": ").skip(1);
        match parts.next().zip(parts.next()) {
            Some((parameter, problem)) => ApiError::invalid(parameter, problem),
            None => ApiError::invalid("query", &text),
        }
    })
}

fn unread() -> ApiError {
    ApiError::unreachable("a ledger that lists terminals is not answering")
}

async fn answer(
    gateway: &Gateway,
    operator: Operator,
    filter: Asked,
    write: impl FnOnce(List) -> Response + Send + 'static,
) -> Result<Response, ApiError> {
    let filter = check(filter)?;
    // Requests take turns, so that they need memory for only one copy of the list.
    let mut cached = gateway.terminals.lock().await;
    let whole = match &*cached {
        Some((until, whole)) if Instant::now() < *until => whole.clone(),
        _ => {
            let began = Instant::now();
            let whole = Arc::new(gather(gateway).await);
            let until = Instant::now() + (began.elapsed() * REUSE_FACTOR).min(LONGEST_REUSE);
            cached.insert((until, whole)).1.clone()
        }
    };
    gateway.check_key(operator.0).map_err(|_| Operator::refusal())?;
    Ok(off_the_runtime(move || write(whole.select(&filter))).await)
}

async fn gather(gateway: &Gateway) -> WholeList {
    let merger = Mutex::new(Merger::default());
    let lock = || merger.lock().expect("no holder panics");
    let readings = clusters(gateway).into_iter().map(|(cell, upstream)| async move {
        let unread = upstream.read_terminals(|anchor, rows| lock().add(cell, anchor, rows)).await;
        lock().note_unread(cell, unread);
    });
    join_all(readings).await;
    // An anchor sends its keys before its answers, so these name every join token that has a row.
    let (merger, grants) = (std::mem::take(&mut *lock()), gateway.keys.all());
    off_the_runtime(move || merger.finish(&grants)).await
}

fn clusters(gateway: &Gateway) -> Vec<(Option<CellId>, Arc<Upstream>)> {
    match gateway.service.cells() {
        Some(cells) => cells.iter().map(|cell| (Some(cell.id), cell.upstream.clone())).collect(),
        None => vec![(None, gateway.service.home().clone())],
    }
}

/// A long list takes tens of milliseconds, for which no reply should wait.
async fn off_the_runtime<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        done => done.expect("listing terminals does not panic"),
    }
}
