//! The line that `draftmesh generate` prints for a reply, under a chat completion's names.

use model::{Reply, Tokenizer, ToolCall};
use protocol::serving::Piece;
use serde_json::{Value, json};

use super::logprobs::TokenLogprob;
use crate::upstream::finish_reason;

/// Reasoning, calls and log probabilities appear only if there are any.
pub fn describe_reply(reply: &Reply, tokenizer: &dyn Tokenizer) -> Value {
    let finish = finish_reason(reply.finish, !reply.tool_calls.is_empty());
    let mut line = json!({"token_ids": reply.tokens, "text": reply.text, "finish_reason": finish});
    if !reply.reasoning.is_empty() {
        line["reasoning_content"] = json!(reply.reasoning);
    }
    if !reply.tool_calls.is_empty() {
        let call = |ToolCall { id, name, arguments }: &ToolCall| json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}});
        line["tool_calls"] = reply.tool_calls.iter().map(call).collect();
    }
    if !reply.logprobs.is_empty() {
        let pieces = reply.tokens.iter().zip(&reply.logprobs);
        let content: Vec<_> = pieces
            .map(|(&token, it)| TokenLogprob::of(&Piece::new(token, Some(it), tokenizer)))
            .collect();
        // Through text, which spells an `f32` as the gateway does.
        let content = serde_json::to_string(&content).and_then(|text| text.parse::<Value>());
        line["logprobs"] =
            json!({"content": content.expect("they are valid JSON"), "refusal": null});
    }
    line
}
