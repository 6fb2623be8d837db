//! One client's place in one reply, and whether the next event is the one that is due.

use model::{Model, Reply};
use protocol::StreamId;
use serde_json::{Value, json};
use stand_in::{Target, Weights};

use crate::simulation::Check;

pub(super) type Flaw = (Check, String);

pub(super) struct Reading {
    truth: Reply,
    stream: Option<StreamId>,
    tokens: usize,
    text: String,
    is_done: bool,
    was_erased: bool,
}

impl Reading {
    /// `seed` is the one that the gateway named, and counts only if the body has none.
    pub(super) fn new(body: &Value, seed: i64) -> Self {
        let mut model = Target::new(Weights::built_in());
        let (chat, _) = gateway::parse_chat(body.to_string().as_bytes()).expect("the body is good");
        let request = chat.prepare(&*model.tokenizer(), model.context_tokens(), seed);
        let truth = model::generate(&mut model, &request.expect("the prompt is short"));
        Self {
            truth,
            stream: None,
            tokens: 0,
            text: String::new(),
            is_done: false,
            was_erased: false,
        }
    }

    pub(super) fn stream(&self) -> Option<StreamId> {
        self.stream
    }

    pub(super) fn tokens(&self) -> usize {
        self.tokens
    }

    pub(super) fn is_done(&self) -> bool {
        self.is_done
    }

    pub(super) fn was_erased(&self) -> bool {
        self.was_erased
    }

    /// Takes the lines of an event, or `None` for the clean end of the body.
    pub(super) fn read(&mut self, block: Option<&str>, may_be_erased: bool) -> Result<(), Flaw> {
        let block = block.ok_or((Check::HonestEnd, "a clean end with no [DONE]".into()))?;
        let field = |name| block.lines().find_map(|line| line.strip_prefix(name));
        let flaw = |check| (check, block.trim().to_owned());
        let data = field("data: ").ok_or_else(|| flaw(Check::InOrder))?;
        if data == "[DONE]" {
            self.is_done = true;
            return self.is_whole().then_some(()).ok_or_else(|| flaw(Check::HonestEnd));
        }
        let chunk: Value = serde_json::from_str(data).map_err(|_| flaw(Check::InOrder))?;
        if may_be_erased && chunk["error"]["code"] == "stream_erased" {
            self.was_erased = true;
            return Ok(());
        }
        self.take(field("id: "), &chunk).map_err(flaw)
    }

    fn take(&mut self, id: Option<&str>, chunk: &Value) -> Result<(), Check> {
        let demand = |holds: bool, check| holds.then_some(()).ok_or(check);
        demand(chunk.get("error").is_none(), Check::Finishes)?;
        let stream = stream_named(chunk).ok_or(Check::InOrder)?;
        demand(*self.stream.get_or_insert(stream) == stream, Check::InOrder)?;
        demand(id == Some(&(self.tokens + 1).to_string()), Check::InOrder)?;

        let choice = &chunk["choices"][0];
        let due = self.truth.tokens.get(self.tokens).ok_or(Check::Exact)?;
        demand(choice["token_ids"] == json!([due]), Check::Exact)?;
        self.tokens += 1;
        self.text += choice["delta"]["content"].as_str().ok_or(Check::Exact)?;
        demand(self.truth.text.starts_with(&self.text), Check::Exact)?;

        let finish = choice["finish_reason"].as_str();
        if !self.is_whole() {
            return demand(finish.is_none(), Check::HonestEnd);
        }
        let rightly = Some(gateway::finish_reason(self.truth.finish));
        demand(finish == rightly && self.text == self.truth.text, Check::Exact)
    }

    fn is_whole(&self) -> bool {
        self.tokens == self.truth.tokens.len()
    }
}

fn stream_named(chunk: &Value) -> Option<StreamId> {
    let digits = chunk["id"].as_str()?.strip_prefix("chatcmpl-")?;
    u128::from_str_radix(digits, 16).ok().map(StreamId)
}
