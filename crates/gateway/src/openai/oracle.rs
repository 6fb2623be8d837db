//! What `draftmesh generate` needs: to read a request as a gateway does, and to print a reply under
//! a chat completion's names.

use model::{Chat, Reply, Tokenizer, ToolCall};
use protocol::serving::Piece;
use serde_json::{Value, json};

use super::logprobs::TokenLogprob;
use super::{chat, responses};
use crate::http::error::{ApiError, missing};
use crate::request::{FieldNames, json};
use crate::upstream::{PackedPiece, StreamError, finish_reason};

/// The chat in the body of a request to any of the three APIs, read exactly as a gateway reads it, and
/// its number of choices.
pub fn parse_chat(body: &[u8]) -> Result<(Chat, FieldNames, u8), ApiError> {
    let body = json::parse(body)?;
    let has = |name| body.get(name).is_some();
    let request = if has("messages") {
        chat::request::read_chat(&body)?
    } else if has("input") || has("instructions") {
        responses::request::read_alone(&body)?
    } else if has("prompt") {
        chat::request::read_completion(&body)?
    } else {
        return Err(missing("messages"));
    };
    let request = request.check_as_new()?;
    Ok((request.chat, request.names, request.choices))
}

/// Reasoning, calls and log probabilities appear only if there are any. A reply that
/// failed is the same error as a gateway would send.
pub fn describe_reply(reply: &Reply, tokenizer: &dyn Tokenizer) -> Value {
    if let Some(error) = StreamError::of(reply.finish) {
        return json!(ApiError::from(error).body());
    }
    let finish = finish_reason(reply.finish, !reply.tool_calls.is_empty());
    let mut line = json!({"token_ids": reply.tokens, "text": reply.text, "finish_reason": finish});
    if !reply.reasoning.is_empty() {
        line["reasoning_content"] = json!(reply.reasoning);
    }
    if !reply.tool_calls.is_empty() {
        let call = |ToolCall { id, name, arguments }: &ToolCall| json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}});
        line["tool_calls"] = reply.tool_calls.iter().map(call).collect();
    }
    if !reply.prompt_logprobs.is_empty() {
        let scores = reply.prompt_logprobs.iter().map(|it| Some(it.logprob));
        line["prompt_logprobs"] = as_printed(&Vec::from_iter([None].into_iter().chain(scores)));
    }
    if !reply.logprobs.is_empty() {
        let pieces = reply.tokens.iter().zip(&reply.logprobs);
        let content: Vec<_> = pieces
            .map(|(&token, it)| {
                TokenLogprob(PackedPiece::new(&Piece::new(token, Some(it), tokenizer)))
            })
            .collect();
        line["logprobs"] = json!({"content": as_printed(&content), "refusal": null});
    }
    line
}

/// Converts by way of JSON text, so that each `f32` is printed exactly as the gateway prints it.
fn as_printed(value: &impl serde::Serialize) -> Value {
    serde_json::to_string(value).and_then(|text| text.parse()).expect("it is valid JSON")
}
