//! Finding a stored response in the ledger, and reading it again.

use std::sync::{Arc, OnceLock};

use axum::Json;
use axum::extract::{FromRequestParts, Path};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use model::{Chat, Role};
use protocol::CallerId;
use protocol::serving::{OpenStream, Opened, Refusal, SealKey, StreamAction};

use super::events::{ResponseEvents, whole_copies};
use super::id::ResponseId;
use super::object::ResponseHead;
use super::stored::StoredSettings;
use crate::auth::Caller;
use crate::history::Asked;
use crate::http::error::ApiError;
use crate::http::headers::stream_headers;
use crate::http::sse::EventSource;
use crate::limits::memory::{self, JsonCost};
use crate::limits::quotas::Permit;
use crate::limits::request_kind::RequestKind;
use crate::opening::memory_estimate::{self, ReplySize};
use crate::routing::names::StreamName;
use crate::service::Holder;
use crate::state::Gateway;
use crate::upstream::{Reply, StreamError};

/// The response that a request's path names, for one caller. It may not exist: the ledger has not
/// been asked yet.
pub(crate) struct StoredResponse {
    gateway: Arc<Gateway>,
    pub(super) name: ResponseId,
    stream: StreamName,
    /// Where it has been found, if it has.
    holder: OnceLock<Holder>,
    caller: CallerId,
    /// The salt of the user whom the request's headers name.
    end_user: Option<String>,
    kind: RequestKind,
    /// The request's permit, to which everything that is read is charged.
    permit: Arc<Permit>,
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
        Ok(Self::new(gateway, name, &caller))
    }
}

impl StoredResponse {
    pub(super) fn new(gateway: &Arc<Gateway>, name: ResponseId, caller: &Caller) -> Self {
        Self {
            gateway: gateway.clone(),
            name,
            stream: name.stream(caller.id),
            holder: OnceLock::new(),
            caller: caller.id,
            end_user: caller.end_user.clone(),
            kind: caller.kind,
            permit: caller.permit.clone(),
        }
    }

    /// A response that is not stored is not found, whether or not it is still running.
    pub(super) async fn act(&self, action: StreamAction) -> Result<ResponseHead, ApiError> {
        let opened = self.fetch(action, None).await?.ok_or_else(not_found)?;
        self.head(opened)?.filter(|head| head.label.store).ok_or_else(not_found)
    }

    /// The response and a reader of it, if it exists, for a request that repeats its idempotency key.
    pub(super) async fn repeat(
        &self,
        request: &StoredSettings,
        seals: &[SealKey],
        model: Option<String>,
        streamed: bool,
    ) -> Result<Option<(Reply, ResponseHead)>, ApiError> {
        let mut head = None;
        for seal in seals.iter().copied().map(Some).chain(seals.is_empty().then_some(None)) {
            let Some(opened) = self.fetch(StreamAction::Find, seal).await? else {
                // The record is a tombstone unless another copy of the request has only just made it.
                let is_erased = self.kind == RequestKind::Resume
                    || self.has_record().await?
                        && self.fetch(StreamAction::Find, seal).await?.is_none();
                return if is_erased { Err(Refusal::Erased.into()) } else { Ok(None) };
            };
            head = self.head(opened)?;
            if head.is_some() {
                break;
            }
        }
        let is_same = |head: &ResponseHead| {
            request.repeats(&head.label) && model.is_none_or(|it| it == head.opened.model)
        };
        let head = head.filter(is_same).ok_or(Refusal::Conflict)?;
        Ok(Some((self.reread(&head, whole_copies(streamed)).await?, head)))
    }

    /// `None` if the label is withheld, as a sealed response's is from anyone who lacks its key.
    fn head(&self, opened: Opened) -> Result<Option<ResponseHead>, ApiError> {
        let Some(label) = StoredSettings::decode(opened.gateways_label()) else { return Ok(None) };
        let echo = JsonCost::default().of(label.echo.as_bytes());
        let text = memory::for_text(opened.label.len().saturating_sub(label.echo.len()));
        self.permit.reserve_memory(echo + text + memory_estimate::overhead(&label.input))?;
        Ok(Some(ResponseHead { name: self.name, label, opened }))
    }

    /// Fetches the stored response in a task of its own, so that a client that hangs up is still
    /// charged for what the anchor sends.
    async fn fetch(
        &self,
        action: StreamAction,
        seal: Option<SealKey>,
    ) -> Result<Option<Opened>, ApiError> {
        let turn = self.permit.turn_at_ledger().await?;
        let (gateway, permit, stream) = (self.gateway.clone(), self.permit.clone(), self.stream);
        let (caller, holder) = (self.caller, self.holder.get().cloned());
        let task = tokio::spawn(async move {
            let _turn = turn;
            let (holder, opened) =
                match gateway.service.act(stream, holder, action, caller, seal).await {
                    Err(Refusal::Erased) => return Ok(None),
                    outcome => outcome?,
                };
            permit.pay_for_read(opened.label.len()).await.map(|()| Some((holder, opened)))
        });
        let found = task.await.unwrap_or_else(|_| Err(Refusal::Unavailable.into()))?;
        let Some((holder, opened)) = found else { return Ok(None) };
        self.holder.get_or_init(|| holder);
        Ok(Some(opened))
    }

    fn holder(&self) -> &Holder {
        self.holder.get().expect("a response that has a head has been found")
    }

    /// Erases a stored response. A proxy may repeat a deletion whose answer was lost, so this succeeds for as
    /// long as the response's tombstone lasts.
    pub(super) async fn delete(&self) -> Result<(), ApiError> {
        let is_known = match self.fetch(StreamAction::Find, None).await? {
            // It needs no memory reserved, since the label is dropped at once.
            Some(opened) => {
                StoredSettings::decode(opened.gateways_label()).is_some_and(|it| it.store)
            }
            None => self.gateway.service.has_record_of_stored(self.stream, self.caller).await?,
        };
        if is_known { self.erase().await } else { Err(not_found()) }
    }

    /// Whether the response or its tombstone is in a ledger.
    async fn has_record(&self) -> Result<bool, ApiError> {
        Ok(self.gateway.service.has_record_of(self.stream, self.caller).await?)
    }

    pub(super) async fn erase(&self) -> Result<(), ApiError> {
        Ok(self.gateway.service.erase(self.stream, self.caller).await?)
    }

    /// Erases what a lost cell may have of a response that was started again in another.
    pub(super) async fn erase_first_attempt(&self) -> Result<(), ApiError> {
        let Some(first) = self.name.first_attempt(self.caller) else { return Ok(()) };
        match self.gateway.service.erase(first, self.caller).await {
            // There has never been such a cell, so the id has this form only by chance.
            Err(Refusal::Invalid { .. }) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// A reader from the first token, for an answer that holds the reply `whole_copies` times.
    pub(super) async fn reread(
        &self,
        head: &ResponseHead,
        whole_copies: usize,
    ) -> Result<Reply, ApiError> {
        let ResponseHead { label: StoredSettings { size, stop, .. }, opened, .. } = head;
        let size = match opened.ended {
            true => ReplySize { tokens: opened.committed.0, ..*size },
            false => size.in_format(&opened.format).within(self.holder().context_tokens()),
        };
        self.permit.reserve_memory(size.memory(whole_copies))?;
        self.permit.pay_for_read(size.replay_traffic(opened.committed)).await?;
        let mut reply = self.holder().reread(self.stream.id, opened.clone(), stop, self.caller);
        if let Some(asked) = self.asked_in_background(&head.label) {
            reply.add_to_history_if_known(&asked);
        }
        Ok(reply)
    }

    /// What a background response answers, since the request that started it may not have read it. A salt from
    /// that request's body is not stored, so with one this is a question that is not known.
    fn asked_in_background(&self, label: &StoredSettings) -> Option<Asked> {
        // The digests of a question leave out the start of a reply, so they could not vouch for it.
        label.input.last().filter(|it| label.background && it.role != Role::Assistant)?;
        let request = OpenStream {
            cache_salt: self.end_user.clone(),
            ..OpenStream::new(self.stream.id, self.caller, Chat::new(Vec::new()))
        };
        Some(Asked::of(request.cache_scope(), &label.input, 1))
    }

    /// The response as it stands. One that is running shows no text, so that polling is cheap.
    pub(super) async fn describe(&self, head: ResponseHead) -> Result<Response, ApiError> {
        let headers = stream_headers(&head.opened, self.holder().cell);
        if !head.opened.ended {
            return Ok((headers, Json(head.in_progress())).into_response());
        }
        match read_to_end(self.reread(&head, whole_copies(false)).await?, head).await {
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
