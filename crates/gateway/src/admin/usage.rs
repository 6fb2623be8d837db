//! What this gateway's callers have used, and what they got.

use std::sync::{Arc, Mutex};

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use protocol::report::{Count, Counts};

use crate::auth;
use crate::state::Gateway;

/// Counters since this gateway started. Prometheus is not given them, since they name keys.
#[derive(Default)]
pub(crate) struct Usage(Mutex<Counts>);

impl Usage {
    pub(crate) fn add(&self, count: Count, amount: usize) {
        self.0.lock().expect("no holder panics").add(count, amount as u64);
    }

    pub(super) fn counts(&self) -> Counts {
        self.0.lock().expect("no holder panics").clone()
    }
}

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
