//! `draftmesh generate`: the oracle. One token at a time, with no batch, no peers and no cost.

use std::io::{self, BufRead, Write};

use gateway::{ApiError, finish_reason, parse_chat};
use model::{Model, Unservable};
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

fn answer(model: &mut dyn Model, body: &[u8]) -> Result<Value, ApiError> {
    let (chat, names) = parse_chat(body)?;
    let request = chat
        .prepare(&*model.tokenizer(), model.context_tokens(), rand::random::<u32>().into())
        .map_err(|Unservable { field, message, exceeds_context }| {
            names.error_for(field, &message, exceeds_context)
        })?;
    let reply = model::generate(model, &request);
    let finish = finish_reason(reply.finish);
    let mut line = json!({"token_ids": reply.tokens, "text": reply.text, "finish_reason": finish});
    if chat.seed.is_none() {
        line["seed"] = request.seed.into();
    }
    Ok(line)
}
