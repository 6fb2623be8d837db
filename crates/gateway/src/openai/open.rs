//! From a parsed request to a stream. Every API opens its streams here.

use protocol::serving::{OpenStream, Refusal};
use protocol::{Position, StreamId};

use super::request::{ChatRequest, FieldNames};
use crate::ApiError;
use crate::auth::Caller;
use crate::state::{ANY_MODEL, Gateway};
use crate::upstream::{Reading, Reply};

/// The name of the model being served, provided that `request` names it.
pub(super) async fn model_for(
    gateway: &Gateway,
    request: &ChatRequest,
) -> Result<String, ApiError> {
    let wanted = request.model.as_deref().ok_or_else(|| {
        let message = format!("name a `model`; `{ANY_MODEL}` means whichever is served");
        ApiError::invalid("model", message)
    })?;
    gateway.model(Some(wanted)).await
}

/// What an anchor is sent for `request`: the chat, and who asks for it.
pub(super) fn opening(
    gateway: &Gateway,
    caller: &Caller,
    request: ChatRequest,
    stream: StreamId,
) -> Result<OpenStream, ApiError> {
    let ChatRequest { mut chat, privacy, cache_salt, .. } = request;
    if caller.asks_assistant {
        gateway.assistant.introduce(&mut chat)?;
    }
    let account = caller.permit.account();
    Ok(OpenStream {
        account,
        at_once: caller.permit.at_once(),
        cache_salt,
        operator_prompt: account.is_patrons() && gateway.assistant.system_prompt.is_some(),
        privacy: privacy.max(caller.privacy),
        resuming: !caller.permit.may_start(),
        ..OpenStream::new(stream, caller.id, chat)
    })
}

/// Starts or finds a stream. An error names the field at fault as the client did, by `names`.
pub(super) async fn open(
    gateway: &Gateway,
    Caller { permit, .. }: &Caller,
    opening: OpenStream,
    names: FieldNames,
    reading: Reading,
) -> Result<Reply, ApiError> {
    let reply = gateway.upstream.open(opening, reading, permit.clone()).await;
    let reply = reply.map_err(|refusal| match refusal {
        Refusal::Invalid { field, message } => names.error_for(&field, &message, false),
        Refusal::TooLong { field, message } => names.error_for(&field, &message, true),
        Refusal::Erased => permit.over_quota().unwrap_or_else(|| refusal.into()),
        refusal => refusal.into(),
    })?;
    if reading.repeatable && reply.opened.committed > Position(0) {
        permit.recount_as_repeat();
    }
    Ok(reply)
}
