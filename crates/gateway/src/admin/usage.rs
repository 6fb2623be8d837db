//! Counting the API's requests by key, for the dashboard and the daily totals.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use protocol::report::Count;
use protocol::usage::Tally;

use crate::auth;
use crate::http::headers::{ASSISTANT, switch};
use crate::state::Gateway;

/// Counts each request that a known caller posts to the API, by how it was answered.
pub(crate) async fn count(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    route: Next,
) -> Response {
    let (head, body) = request.into_parts();
    let path = head.uri.path();
    let counted =
        head.method == Method::POST && (path.starts_with("/v1/") || path.ends_with("/rerank"));
    let caller = counted.then(|| auth::key_or_patrons(&head, &gateway)).flatten();
    let is_from_page = switch(&head.headers, ASSISTANT).unwrap_or(false);
    let response = route.run(Request::from_parts(head, body)).await;
    if let Some(caller) = caller {
        let (usage, status) = (&gateway.service.metrics().usage, response.status());
        usage.add(Count::Requests(caller), 1);
        let is_refusal = status == StatusCode::TOO_MANY_REQUESTS;
        usage.add(Count::Refusals(caller), is_refusal.into());
        usage.add(Count::Errors(caller), is_failure(status, is_from_page).into());
        let (refusals, errors) = (is_refusal.into(), status.is_server_error().into());
        gateway.service.count_usage("", caller, Tally { refusals, errors, ..Tally::default() });
    }
    response
}

/// An application's invalid request is its author's to mend. The chat page's comes from the
/// operator's settings or from the model's limits, and leaves a patron with no answer, unless it is
/// one of those after which the page asks again.
fn is_failure(status: StatusCode, is_from_page: bool) -> bool {
    let asks_again = matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::GONE);
    status.is_server_error() || (is_from_page && status.is_client_error() && !asks_again)
}
