//! From a parsed request to a stream. Every API opens its streams here.

pub(crate) mod memory_estimate;

use std::time::Duration;

use axum::http::HeaderMap;
use model::{Chat, Message, PromptForm, Role};
use protocol::serving::{OpenStream, Refusal};
use protocol::{Position, Privacy};

use self::memory_estimate::{ReplySize, pay_for};
use crate::auth::Caller;
use crate::documents;
use crate::history::{Asked, History};
use crate::http::error::ApiError;
use crate::http::headers::{LAST_EVENT_ID, idempotency_key, last_event_id};
use crate::http::sse::Framing;
use crate::request::{ChatRequest, FieldNames};
use crate::routing::names::StreamName;
use crate::service::{ExtraPrivacy, Opening};
use crate::state::{ANY_MODEL, Gateway};
use crate::upstream::{Reading, Reply};

/// Checks a request for a completion or a message, and says which stream it names and how the client
/// means to read it.
pub(crate) async fn prepare(
    gateway: &Gateway,
    framing: Framing,
    caller: &Caller,
    headers: &HeaderMap,
    request: &ChatRequest,
) -> Result<(StreamName, Reading), ApiError> {
    framing.check(request.streamed)?;
    let key = idempotency_key(headers)?;
    let seen = last_event_id(headers)?;
    if seen > Position(0) && (key.is_none() || !request.streamed) {
        let message = "to resume, repeat a streamed request with the same `Idempotency-Key`";
        return Err(ApiError::invalid(LAST_EVENT_ID, message));
    }
    check_model(gateway, request, key.is_some()).await?;
    let fresh = || StreamName::unkeyed(gateway.service.fresh_id(), gateway.service.fresh_id());
    let stream = key.map_or_else(fresh, |key| StreamName::keyed(caller.id, key));
    Ok((stream, Reading { repeatable: key.is_some(), seen, ..Reading::default() }))
}

/// Pays for a completion or a message, and opens or finds the stream of every choice.
pub(crate) async fn open_all(
    gateway: &Gateway,
    caller: &Caller,
    request: ChatRequest,
    stream: StreamName,
    reading: Reading,
) -> Result<Vec<Reply>, ApiError> {
    let (choices, names, seen) = (request.choices, request.names, reading.seen);
    let whole_copies = usize::from(!request.streamed);
    if choices > 1 && caller.permit.account().is_patrons() {
        return Err(ApiError::invalid("n", "several choices need an API key"));
    }
    let (mut opening, objection) = opening(caller, request, stream, reading.repeatable)?;
    let request = &mut opening.request;
    request.resuming |= seen > Position(0);
    if choices > 1 {
        // Store `n` in the label, so that a repeat with a different `n` is seen to be a different
        // request.
        (request.choices, request.label) = (choices, vec![choices].into());
    }
    if request.chat.echo {
        // The same for `echo`, which decides what the positions in the reply mean.
        request.label = vec![choices, 1].into();
    }
    let paid = pay_for(&gateway.service, &caller.permit, request, whole_copies)?;
    let replies = open(gateway, caller, opening, names, reading).await;
    paid.settle(&caller.permit, replies.map_err(|error| objection.explain(error))?)
}

/// Fails early if `request` does not name a model that is served. The ledger has the last word,
/// since the model may change while the request waits for an anchor. A `repeatable` request is left
/// to the ledger altogether: it may repeat one that an earlier model has answered.
pub(crate) async fn check_model(
    gateway: &Gateway,
    request: &ChatRequest,
    repeatable: bool,
) -> Result<(), ApiError> {
    let wanted = request.model.as_deref().ok_or_else(|| {
        let message = format!("name a `model`; `{ANY_MODEL}` means whichever is served");
        ApiError::invalid("model", message)
    })?;
    match repeatable {
        true => Ok(gateway.service.models().await.map(drop)?),
        false => gateway.model(Some(wanted)).await.map(drop),
    }
}

/// Why a request may not start a stream, although it may find one that it started earlier.
pub(crate) struct Objection(Option<ApiError>);

impl Objection {
    /// The error for the client, if opening the stream failed with `error`.
    pub(crate) fn explain(self, error: ApiError) -> ApiError {
        self.0.filter(|_| error.is_gone()).unwrap_or(error)
    }
}

/// What an anchor is sent for `request`: the chat, and who asks for it.
pub(crate) fn opening(
    caller: &Caller,
    request: ChatRequest,
    stream: StreamName,
    repeatable: bool,
) -> Result<(Opening, Objection), ApiError> {
    let rest_digest = repeatable.then(|| request.rest_digest(caller.page.is_some()));
    let ChatRequest {
        mut chat,
        model,
        privacy,
        earlier_privacy,
        cache_salt,
        messages_as_sent,
        last_message_parts,
        has_stored_history,
        has_unknown_flag,
        objection,
        reused_sources,
        ..
    } = request;
    let is_for_assistant = caller.page.is_some() && documents::asks_a_question(&chat);
    let sources_error = (reused_sources.is_some() && !is_for_assistant).then(|| {
        let message =
            "`reuse_sources` needs `X-Draftmesh-Assistant: 1`, and a last message of the user's";
        ApiError::invalid("reuse_sources", message)
    });
    let prompt = caller.page.as_ref().map(|page| page.system_prompt()).filter(|it| !it.is_empty());
    let prompt_error = prompt.and_then(|prompt| add_system_prompt(&mut chat, prompt).err());
    let operator_prompt = prompt.is_some() && prompt_error.is_none();
    let unread_privacy = caller.unread_privacy.clone().filter(|_| privacy != Privacy::Private);
    let objection = match objection.or(unread_privacy).or(prompt_error).or(sources_error) {
        Some(error) if !repeatable => return Err(error),
        // The request may repeat one that was accepted before an upgrade, or before the operator set a
        // system prompt.
        objection => objection,
    };
    let privacy = if has_unknown_flag { Privacy::Private } else { privacy };
    let account = caller.permit.account();
    let mut request = OpenStream {
        account,
        at_once: caller.permit.at_once(),
        model: model.filter(|name| name != ANY_MODEL),
        cache_salt: cache_salt.or_else(|| caller.end_user.clone()),
        operator_prompt,
        privacy: privacy.max(earlier_privacy).max(caller.privacy),
        resuming: !caller.permit.may_start() || objection.is_some(),
        grounding: reused_sources.filter(|_| is_for_assistant).map(|it| it.reused_grounding()),
        rest_digest,
        ..OpenStream::new(stream.id, caller.id, chat)
    };
    if let Some(sent) = &messages_as_sent {
        request.identify_by(sent);
    }
    // The chat page vouches for every turn, so no digest of its chats would ever be looked for.
    let is_from_page = caller.repeats_privacy && account.is_patrons();
    let has_use_for_digests = request.chat.form == PromptForm::Templated
        && request.privacy < Privacy::Private
        && !is_from_page;
    let sent = messages_as_sent.as_deref().unwrap_or(request.callers_messages());
    let asked =
        has_use_for_digests.then(|| Asked::of(request.cache_scope(), sent, last_message_parts));
    let is_vouched_for = caller.repeats_privacy || has_stored_history;
    let history = match &asked {
        Some(asked) if !is_vouched_for => asked.history,
        _ => History::None,
    };
    let extra_privacy = match privacy > caller.privacy && !caller.repeats_privacy {
        true => ExtraPrivacy::ToBeRecorded,
        false if request.privacy > caller.privacy => ExtraPrivacy::ForEveryTurn,
        false => ExtraPrivacy::None,
    };
    let opening = Opening { request, name: stream, extra_privacy, history, asked };
    Ok((opening, Objection(objection)))
}

/// Puts the operator's system prompt before `chat`. Fails if the chat has a system message or tools
/// of its own, which could override it.
pub(crate) fn add_system_prompt(chat: &mut Chat, prompt: &str) -> Result<(), ApiError> {
    // A chat template writes the tools' descriptions into the system message.
    let has_system_text = chat.messages.iter().any(|message| message.role == Role::System)
        || !chat.tools.offered.is_empty();
    if has_system_text || chat.form != PromptForm::Templated {
        let message = "the operator sets the system prompt; send no system message, and no tools";
        return Err(ApiError::invalid("messages", message));
    }
    if chat.template_arguments.is_some() {
        let message = "the operator sets the system prompt, which these could replace";
        return Err(ApiError::invalid("chat_template_kwargs", message));
    }
    chat.messages.insert(0, Message::new(Role::System, prompt));
    Ok(())
}

/// Starts or finds the stream of every choice. `names` lets an error name the field at fault as the
/// client's API spells it.
pub(crate) async fn open(
    gateway: &Gateway,
    Caller { permit, arrived, page, wants_search, .. }: &Caller,
    mut opening: Opening,
    names: FieldNames,
    reading: Reading,
) -> Result<Vec<Reply>, ApiError> {
    let request = &mut opening.request;
    let could_be_left = reading.repeatable && !reading.background && !request.resuming;
    let pay_for_lookup = |bytes| permit.pay_for_read(bytes);
    let is_held_back =
        could_be_left && gateway.service.has_left_too_many(request.caller, pay_for_lookup).await?;
    request.resuming |= is_held_back;
    let (records_sources, reused) = (request.label.is_empty(), request.grounding.clone());
    if let Some(page) = page {
        documents::ground(&gateway.documents, page, *wants_search, request).await?;
    }
    let is_for_default = request.model.is_none() && !request.resuming;
    let (payer, size) = (permit.clone(), ReplySize::of(&request.chat));
    let pay = move |committed| async move {
        // Only a request with an idempotency key can find earlier tokens to read again. Any other
        // stream is read once, as it is generated.
        let bytes = if reading.repeatable { size.replay_traffic(committed) } else { 0 };
        payer.pay_for_read(bytes).await
    };
    let replies = gateway.service.open(opening, reading, *arrived, pay).await;
    let explain = |refusal| match refusal {
        Refusal::Invalid { field, message } => names.error_for(&field, &message, false),
        Refusal::TooLong { field, message } => names.error_for(&field, &message, true),
        Refusal::Unknown if is_held_back => ApiError::over_quota(
            "this key has hung up on too many long streams, which are still running; erase them by \
             their Idempotency-Key, or wait until they end",
            Duration::from_secs(1),
        ),
        Refusal::Unknown => permit.over_quota().unwrap_or_else(|| refusal.into()),
        refusal => gateway.explain(refusal, is_for_default),
    };
    let replies =
        replies.map_err(|(refusal, alternative)| explain(refusal).offering(alternative))??;
    if records_sources && !documents::fits(reused.as_deref(), &replies[0].opened) {
        return Err(Refusal::Conflict.into());
    }
    if reading.repeatable && replies.iter().any(|it| it.opened.committed > Position(0)) {
        permit.recount_as_repeat();
    }
    Ok(replies)
}
