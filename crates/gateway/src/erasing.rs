//! Erases a completion or a message by its `Idempotency-Key`.

use axum::http::{HeaderMap, StatusCode};
use protocol::serving::StreamAction;

use crate::auth::Caller;
use crate::http::error::ApiError;
use crate::http::headers::{key_to_erase, switch};
use crate::routing::names::StreamName;
use crate::state::Gateway;

pub(crate) async fn erase_by_key(
    gateway: &Gateway,
    Caller { id: caller, permit, .. }: Caller,
    headers: &HeaderMap,
) -> Result<StatusCode, ApiError> {
    let stream = StreamName::keyed(caller, key_to_erase(headers)?);
    // The chat page sends this when Private starts a reply again. A key may not take chats out of its own totals.
    match permit.account().is_patrons() && switch(headers, "x-draftmesh-superseded")? {
        true => gateway.service.erase_by(StreamAction::Supersede, stream, caller).await?,
        false => gateway.service.erase(stream, caller).await?,
    }
    Ok(StatusCode::NO_CONTENT)
}
