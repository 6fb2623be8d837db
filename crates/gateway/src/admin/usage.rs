//! Counting the API's requests by key, for the dashboard.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use protocol::report::Count;

use crate::auth;
use crate::state::Gateway;

/// Counts each request that a known caller posts to the API, by how it was answered.
pub(crate) async fn count(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    route: Next,
) -> Response {
    let (head, body) = request.into_parts();
    let counted = head.method == Method::POST && head.uri.path().starts_with("/v1/");
    let caller = counted.then(|| auth::key_or_patrons(&head, &gateway)).flatten();
    let response = route.run(Request::from_parts(head, body)).await;
    if let Some(caller) = caller {
        let (usage, status) = (&gateway.upstream.metrics.usage, response.status());
        usage.add(Count::Requests(caller), 1);
        usage.add(Count::Refusals(caller), (status == StatusCode::TOO_MANY_REQUESTS).into());
        usage.add(Count::Errors(caller), status.is_server_error().into());
    }
    response
}
