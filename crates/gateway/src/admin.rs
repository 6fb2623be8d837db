//! The operator's API, which the dashboard reads. It shows what `monitor` has collected, and `daily_totals`
//! gives the service's use over the years.

pub(crate) mod daily_totals;
pub mod documents;
pub(crate) mod keys;
pub(crate) mod page;
mod system_prompt;
pub(crate) mod terminals;
pub(crate) mod usage;

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::IntoResponse;
use protocol::integrity::checksum;
use protocol::report::GatewayReport;
use serde::Deserialize;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::auth::Operator;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::monitor::history::{DAY_S, SAMPLE_EVERY};
use crate::monitor::samples::unix_seconds;
use crate::monitor::survey::{self, Search, Survey};
use crate::state::Gateway;

/// The longest search for a peer's name. No peer's name is as long.
const MAX_SEARCH_BYTES: usize = 256;

/// `GET /operator/status`.
pub(crate) async fn status(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    search: Result<Query<Search>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    if search.as_ref().is_err_and(|error| error.body_text().contains("cell")) {
        return Err(ApiError::invalid("cell", "give a cell's number"));
    }
    let search = search.ok().filter(|search| search.peer.len() <= MAX_SEARCH_BYTES);
    let search = search.ok_or_else(|| ApiError::invalid("peer", "give a part of a peer's name"))?;
    let survey = Survey::take(&gateway.service, &search).await;
    // An anchor sends its keys before its report. Unless one that serves has reported, the gateway's
    // keys may be old, the operator's among them, so they are left out.
    gateway.check_key(operator.0).map_err(|_| Operator::refusal())?;
    let is_current = survey.has_brought_keys();
    let mut overview =
        gateway.monitor().overview(&gateway.service, &gateway.keys, &survey, unix_seconds());
    overview.keys.retain(|row| is_current || row.kind.is_none());
    Ok((NO_STORE, Json(overview)))
}

#[derive(Deserialize)]
pub(crate) struct Period {
    seconds: Option<u64>,
}

/// `GET /operator/history`, for the last day or the last `seconds`.
pub(crate) async fn history(
    State(gateway): State<Arc<Gateway>>,
    _: Operator,
    period: Result<Query<Period>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let period = period.map_err(|_| ApiError::invalid("seconds", "give a whole number"))?;
    let (seconds, now) = (period.seconds.unwrap_or(DAY_S).min(DAY_S), unix_seconds());
    let span = gateway.monitor().history.since(now.saturating_sub(seconds), now);
    Ok((NO_STORE, Json(span)))
}

/// Adds a sample to the history every few seconds, until the future is dropped. `name` is this
/// gateway's name.
pub(crate) async fn sample(gateway: Arc<Gateway>, name: String) {
    let (started, mut ticks) = (Instant::now(), interval(SAMPLE_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (metrics, process) = (gateway.service.metrics(), checksum(&gateway.service.fresh_id()));
    // Wait for a link to an anchor first, or the first sample would show every anchor as down.
    gateway.service.models().await.ok();
    sleep(Duration::from_secs(1)).await;
    ticks.reset_immediately();
    let mut system_prompt = system_prompt::Watch::default();
    loop {
        ticks.tick().await;
        let own = GatewayReport {
            name: name.clone(),
            process: Some(process),
            uptime: started.elapsed(),
            connections: metrics.connections.get() as u32,
            streams: metrics.followed.get() as u32,
            counts: metrics.usage.counts(),
            embedding_model: gateway.embeddings.as_ref().and_then(|it| it.model.identity()),
        };
        survey::publish(&gateway.service, &own);
        let survey = Survey::take(&gateway.service, &Search::default()).await;
        if let Some(queue) = &gateway.embeddings {
            queue.model.compare(&own, survey.reports());
        }
        if survey.has_brought_keys() {
            system_prompt.check_if_changed(&gateway).await;
        }
        let (mut monitor, now) = (gateway.monitor(), unix_seconds());
        let growth = monitor.take_reports(own, &survey, now);
        if survey.has_brought_keys() {
            monitor.note_keys(&gateway.keys, now);
        }
        let overview = monitor.overview(&gateway.service, &gateway.keys, &survey, now);
        monitor.record(overview, &growth, now);
    }
}

/// Whether the cluster has peers, in which case the chat page warns that they can read the chat.
/// The first peers may have joined since the last sample, so a "no" is checked with the anchors,
/// though at most once a second however many pages ask.
pub(crate) async fn has_peers(gateway: &Gateway) -> bool {
    {
        let mut monitor = gateway.monitor();
        let has_just_asked = monitor.asked_about_peers.is_some_and(|at| at.elapsed().as_secs() < 1);
        if monitor.has_peers || has_just_asked {
            return monitor.has_peers;
        }
        monitor.asked_about_peers = Some(Instant::now());
    }
    let survey = Survey::take(&gateway.service, &Search::default()).await;
    let mut monitor = gateway.monitor();
    monitor.note_peers(&survey);
    monitor.has_peers
}
