//! Finding a stored response in the ledger, and reading it again.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Path};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use protocol::serving::{Refusal, StreamAction};
use protocol::{CallerId, StreamId};

use super::events::ResponseEvents;
use super::id::ResponseId;
use super::object::ResponseHead;
use super::stored::StoredSettings;
use crate::ApiError;
use crate::auth::Caller;
use crate::openai::headers::stream_headers;
use crate::openai::sse::EventSource;
use crate::state::Gateway;
use crate::upstream::{Reply, StreamError};

/// The response that a path names for a caller. The ledger has yet to say whether it exists.
pub(crate) struct StoredResponse {
    gateway: Arc<Gateway>,
    pub(super) name: ResponseId,
    stream: StreamId,
}

impl FromRequestParts<Arc<Gateway>> for StoredResponse {
    type Rejection = ApiError;

    async fn from_request_parts(
        request: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let caller = Caller::from_request_parts(request, gateway).await?;
        let id = Path::<String>::from_request_parts(request, gateway).await;
        let name = id.ok().and_then(|id| ResponseId::parse(&id)).ok_or_else(not_found)?;
        Ok(Self::new(gateway, name, caller.id))
    }
}

impl StoredResponse {
    pub(super) fn new(gateway: &Arc<Gateway>, name: ResponseId, caller: CallerId) -> Self {
        Self { gateway: gateway.clone(), name, stream: name.stream(caller) }
    }

    pub(super) async fn act(&self, action: StreamAction) -> Result<ResponseHead, ApiError> {
        let opened = match self.gateway.upstream.act(self.stream, action).await {
            Err(Refusal::Erased) => return Err(not_found()),
            outcome => outcome?,
        };
        let label =
            protocol::decode::<StoredSettings>(&opened.label).ok().filter(|label| label.store);
        let label = label.ok_or_else(not_found)?;
        Ok(ResponseHead { name: self.name, model: self.gateway.model(None).await?, label, opened })
    }

    pub(super) async fn erase(&self) -> Result<(), ApiError> {
        Ok(self.gateway.upstream.erase(self.stream).await?)
    }

    pub(super) fn reread(&self, head: &ResponseHead) -> Reply {
        self.gateway.upstream.reread(self.stream, head.opened.clone(), &head.label.stop)
    }

    /// The response as it stands. One that is running shows no text, so that polling is cheap.
    pub(super) async fn describe(&self, head: ResponseHead) -> Result<Response, ApiError> {
        let headers = stream_headers(&head.opened);
        if !head.opened.ended {
            return Ok((headers, Json(head.in_progress())).into_response());
        }
        match read_to_end(self.reread(&head), head).await {
            Ok(events) => Ok((headers, Json(events.object())).into_response()),
            Err(StreamError::Erased) => Err(not_found()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Goes through a response's events without sending any.
pub(super) async fn read_to_end(
    reply: Reply,
    head: ResponseHead,
) -> Result<ResponseEvents, StreamError> {
    let mut events = ResponseEvents::new(reply, head, u64::MAX);
    loop {
        if let Some(end) = events.next().await.end {
            return end.map(|()| events);
        }
    }
}

fn not_found() -> ApiError {
    let message = "this API key has no such response; it may have been deleted, or have expired";
    ApiError::new(StatusCode::NOT_FOUND, "response_not_found", message)
}
