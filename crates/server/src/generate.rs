//! `draftmesh generate`: the oracle. One token at a time, with no batch, no peers and no cost.

use std::io::{self, BufRead, Write};

use gateway::{ApiError, TokenLogprob, finish_reason, parse_chat};
use model::{Chat, Model, Reply, Tokenizer, ToolCall};
use protocol::serving::Piece;
use serde_json::{Value, json};

use cli::models::Choice;

/// The flags of `draftmesh generate`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(flatten)]
    choice: Choice,
}

/// Answers each request's body on standard input with one line: its reply, or an error.
pub(crate) fn run(flags: Flags) -> anyhow::Result<()> {
    let mut model = flags.choice.load(None)?.model;
    let mut output = io::stdout().lock();
    for body in io::stdin().lock().split(b'\n') {
        let line = answer(&mut *model, &body?).unwrap_or_else(|error| json!(error.body()));
        writeln!(output, "{line}")?;
        output.flush()?;
    }
    Ok(())
}

/// With `n`, the line is the first choice's, and `choices` lists them all.
fn answer(model: &mut dyn Model, body: &[u8]) -> Result<Value, ApiError> {
    let (chat, names) = parse_chat(body)?;
    let seed = chat.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let n = serde_json::from_slice::<Value>(body).ok().and_then(|body| body["n"].as_i64());
    let mut choices = Vec::new();
    for index in 0..n.unwrap_or(1) {
        let request = Chat { seed: Some(seed.wrapping_add(index)), ..chat.clone() }
            .prepare(&*model.tokenizer(), model.context_tokens(), 0)
            .map_err(|error| names.error_for(error.field, &error.message, error.exceeds_context))?;
        choices.push(describe(&model::generate(model, &request), &*model.tokenizer()));
    }
    let mut line = choices[0].clone();
    if choices.len() > 1 {
        line["choices"] = choices.into();
    }
    if chat.seed.is_none() {
        line["seed"] = seed.into();
    }
    Ok(line)
}

/// Reasoning, calls and log probabilities appear only if there are any, as in a chat completion.
fn describe(reply: &Reply, tokenizer: &dyn Tokenizer) -> Value {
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
