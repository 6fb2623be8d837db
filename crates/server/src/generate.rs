//! `draftmesh generate`: the reference that every cluster's replies must match. It generates one
//! token at a time, with no batch, no peers and no simulated cost.

use std::io::{self, BufRead, Write};

use gateway::{ApiError, describe_reply, parse_chat};
use model::{
    Chat, DEFAULT_MAX_TOKENS, Model, PromptDate, PromptVersion, RequestSettings,
    THINKING_MAX_TOKENS,
};
use serde_json::{Value, json};

use cli::models::Choice;

/// The flags of `draftmesh generate`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(flatten)]
    choice: Choice,
    /// The day to give a chat template that mentions it, to repeat an earlier reply [default: today]
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<jiff::civil::Date>,
    /// The rules by which a chat becomes a prompt. Give 1 to repeat a reply of release 0.3.0, or 2 for 0.4.0
    #[arg(long, value_name = "N", default_value_t)]
    prompt_version: PromptVersion,
    /// End a reply at any added token of a GGUF file that is spelt like an end token, as release 0.3.0 did
    #[arg(long)]
    guess_end_tokens: bool,
    /// The longest reply to a request that sets no limit
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_TOKENS, value_parser = clap::value_parser!(u32).range(1..))]
    default_max_tokens: u32,
    /// The same if the reply may begin with reasoning. Give 1024 to repeat a reply of release 0.3.0
    #[arg(long, value_name = "N", default_value_t = THINKING_MAX_TOKENS, value_parser = clap::value_parser!(u32).range(1..))]
    thinking_max_tokens: u32,
}

/// Answers each request's body on standard input with one line: its reply, or an error. Blank lines
/// are skipped.
pub(crate) fn run(mut flags: Flags) -> anyhow::Result<()> {
    flags.choice.guesses_end_tokens = flags.guess_end_tokens;
    flags.choice.resolve()?;
    let mut model = flags.choice.load(None)?.model;
    let Flags { prompt_version, default_max_tokens, thinking_max_tokens, .. } = flags;
    let settings = RequestSettings { prompt_version, default_max_tokens, thinking_max_tokens };
    let mut output = io::stdout().lock();
    for body in text_file::decode(io::stdin().lock())?.split(b'\n') {
        let body = body?;
        if body.trim_ascii().is_empty() {
            continue;
        }
        let date = flags.date.map_or_else(PromptDate::today, PromptDate);
        let line =
            answer(&mut *model, &body, date, settings).unwrap_or_else(|error| json!(error.body()));
        writeln!(output, "{line}")?;
        output.flush()?;
    }
    Ok(())
}

/// Answers one request. If it asks for `n` choices, the answer's own fields are the first choice's,
/// and `choices` lists them all.
fn answer(
    model: &mut dyn Model,
    body: &[u8],
    date: PromptDate,
    settings: RequestSettings,
) -> Result<Value, ApiError> {
    let (chat, names, n) = parse_chat(body)?;
    let seed = chat.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut choices = Vec::new();
    for index in 0..n.into() {
        let request = Chat { seed: Some(seed.wrapping_add(index)), date, settings, ..chat.clone() }
            .prepare(&*model.tokenizer(), model.context_tokens(), 0)
            .map_err(|error| names.error_for(error.field, &error.message, error.exceeds_context))?;
        choices.push(describe_reply(&model::generate(model, &request), &*model.tokenizer()));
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
