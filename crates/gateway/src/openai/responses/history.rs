//! `previous_response_id` and item references: turning kept responses back into messages.
//!
//! A response's stream id depends on the caller, so one API key cannot refer to another key's
//! responses.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::StatusCode;
use futures::{StreamExt, TryStreamExt, stream};
use model::{Message, THINK_CLOSE, THINK_OPEN};
use protocol::Privacy;
use protocol::serving::{StreamAction, first_turn};

use super::events::whole_copies;
use super::id::ResponseId;
use super::lookup::{StoredResponse, read_to_end};
use super::request::{Conversation, Input, Item, Turns};
use super::stored::StoredSettings;
use crate::auth::Caller;
use crate::history::is_one_question;
use crate::http::error::{ApiError, must_be};
use crate::state::Gateway;

/// The most responses that one request may refer to. Each costs a read from the ledger.
const MAX_QUOTED_RESPONSES: usize = 256;
const READS_AT_ONCE: usize = 8;
/// The longest conversation, in bytes. The model's context does not bound it: a short request can
/// refer to a long item many times, and each turn can add ids and other text that is never
/// tokenized.
const MAX_BYTES: usize = 1 << 20;

/// A response that has ended.
struct Quoted {
    settings: StoredSettings,
    /// The level that the ledger applied to it.
    privacy: Privacy,
    /// Each output item's id, and what it adds to a conversation.
    output: Vec<(String, Item)>,
}

/// The conversation that `inputs` stand for.
pub(super) async fn resolve(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    inputs: Vec<Input>,
) -> Result<Conversation, ApiError> {
    let mut wanted = BTreeMap::new();
    for input in &inputs {
        if let Some((id, field)) = quotes(input)? {
            wanted.entry(id).or_insert_with(|| field.to_owned());
        }
    }
    if wanted.len() > MAX_QUOTED_RESPONSES {
        return Err(must_be(
            "input",
            format!("made from at most {MAX_QUOTED_RESPONSES} responses"),
        ));
    }
    let reads = stream::iter(wanted)
        .map(|(id, field)| read(StoredResponse::new(gateway, id, caller), field));
    let quoted: BTreeMap<_, _> = reads.buffered(READS_AT_ONCE).try_collect().await?;

    let has_stored_history = has_stored_history(&inputs, &quoted);
    let (mut turns, mut bytes, mut stored_reasoning) = (Turns::default(), 0, 0);
    for input in inputs {
        let source = quotes(&input)?.map(|(id, _)| &quoted[&id]);
        let output = source.into_iter().flat_map(|source| &source.output);
        // A stored input has its calls inside their messages already, so it is not merged again.
        let mut stored = Vec::new();
        let mut items = match input {
            Input::Message(message) => vec![Item::Message(message)],
            Input::Reasoning(text) => vec![Item::Reasoning(text)],
            Input::PreviousResponse(_) => {
                stored.extend(source.into_iter().flat_map(|it| it.settings.input.clone()));
                output.map(|(_, message)| message.clone()).collect()
            }
            Input::Reference { id, field } => {
                let item = output.into_iter().find(|(item, _)| *item == id);
                vec![item.ok_or_else(|| not_found(&field))?.1.clone()]
            }
        };
        let added = protocol::encoded_len(&stored) + items.iter().map(Item::bytes).sum::<usize>();
        bytes += added;
        if bytes > MAX_BYTES {
            let message =
                format!("with what it refers to, the input is over {MAX_BYTES} bytes long");
            return Err(ApiError::new(StatusCode::BAD_REQUEST, "context_length_exceeded", message)
                .about("input"));
        }
        let reasoning: usize = stored.iter().map(Message::detail_bytes).sum();
        caller.permit.reserve_memory(source.map_or(0, |_| 2 * (added + reasoning)))?;
        stored_reasoning += reasoning;
        // A previous response is always the first input.
        if !stored.is_empty() {
            turns = Turns::after(stored);
        }
        let continues = source.is_some_and(|it| it.settings.continues);
        if let Some(begun) = turns.last_reply().filter(|_| continues) {
            items.retain(|item| !continue_with(begun, item));
        }
        items.into_iter().for_each(|item| turns.add(item));
    }
    let mut messages = turns.finish();
    let (earlier, others): (Vec<_>, Vec<_>) =
        quoted.values().partition(|it| first_turn(&it.settings.input) == first_turn(&messages));
    let [earlier_privacy, quoted_privacy] = [earlier, others]
        .map(|quoted| quoted.iter().map(|it| it.privacy).max().unwrap_or_default());
    drop_oldest_reasoning(&mut messages, (bytes + stored_reasoning).saturating_sub(MAX_BYTES));
    Ok(Conversation { messages, earlier_privacy, quoted_privacy, has_stored_history })
}

fn has_stored_history(inputs: &[Input], quoted: &BTreeMap<ResponseId, Quoted>) -> bool {
    let [Input::PreviousResponse(_), question @ ..] = inputs else { return false };
    let role = |input: &Input| if let Input::Message(it) = input { Some(it.role) } else { None };
    let calls = quoted.values().flat_map(|it| &it.output).map(|(_, item)| match item {
        Item::Message(message) => message.tool_calls.len(),
        Item::Reasoning(_) => 0,
    });
    let roles: Option<Vec<_>> = question.iter().map(role).collect();
    roles.is_some_and(|roles| is_one_question(&roles, calls.sum()))
}

/// Adds an item of a reply to the message that the reply continued. Returns false for a call, which is left to
/// [`Turns`].
fn continue_with(begun: &mut Message, item: &Item) -> bool {
    match item {
        Item::Message(rest) if !rest.tool_calls.is_empty() => return false,
        Item::Message(rest) => begun.content += &rest.content,
        Item::Reasoning(rest) => {
            let thought = begun.content.trim_start().strip_prefix(THINK_OPEN);
            let thought = thought.filter(|it| !it.contains(THINK_CLOSE)).map(String::from);
            if thought.is_some() {
                begun.content.clear();
            }
            begun.add_reasoning(Some(thought.unwrap_or_default() + rest));
        }
    }
    true
}

/// Frees at least `bytes`. Most templates show only the latest reasoning, so the rest must not end a chain
/// whose prompt still fits the model's context.
fn drop_oldest_reasoning(messages: &mut [Message], mut bytes: usize) {
    for message in messages {
        let dropped = message.reasoning.take_if(|_| bytes > 0);
        bytes = bytes.saturating_sub(dropped.map_or(0, |text| text.len()));
    }
}

/// The response that an input quotes, and the field that names it.
fn quotes(input: &Input) -> Result<Option<(ResponseId, &str)>, ApiError> {
    let (id, field) = match input {
        Input::Message(_) | Input::Reasoning(_) => return Ok(None),
        Input::PreviousResponse(id) => (ResponseId::parse(id), "previous_response_id"),
        Input::Reference { id, field } => (ResponseId::of_item(id), field.as_str()),
    };
    Ok(Some((id.ok_or_else(|| not_found(field))?, field)))
}

async fn read(stored: StoredResponse, field: String) -> Result<(ResponseId, Quoted), ApiError> {
    let if_gone = |error: ApiError| if error.is_gone() { not_found(&field) } else { error };
    let head = stored.act(StreamAction::Find).await.map_err(if_gone)?;
    if !head.opened.ended {
        return Err(must_be(&field, "from a response that has ended"));
    }
    let events = read_to_end(stored.reread(&head, whole_copies(false)).await?, head)
        .await
        .map_err(|error| if_gone(error.into()))?;
    let (head, items) = events.into_output();
    let output = items.into_iter().map(|item| item.into_item()).collect();
    Ok((
        stored.name,
        Quoted { settings: head.label, privacy: head.opened.privacy.of_chat(), output },
    ))
}

fn not_found(field: &str) -> ApiError {
    let message = format!(
        "`{field}` names nothing that is kept for this API key; it may have been deleted, or have expired"
    );
    match field {
        "previous_response_id" => {
            ApiError::new(StatusCode::BAD_REQUEST, "previous_response_not_found", message)
        }
        _ => ApiError::new(StatusCode::NOT_FOUND, "item_not_found", message),
    }
    .about(field)
}
