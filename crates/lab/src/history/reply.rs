//! A reply as a client or the oracle gives it.

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// A whole reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// Its tokens.
    pub token_ids: Vec<u32>,
    /// Its text.
    pub text: String,
    /// Why it ended.
    pub finish_reason: String,
    /// What it holds besides its text.
    #[serde(flatten)]
    pub extras: Extras,
}

/// The reasoning, tool calls and log probabilities of a reply or of one event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Extras {
    /// A thinking model's thoughts.
    pub reasoning_content: String,
    /// Whole calls, as a message lists them.
    pub tool_calls: Vec<Value>,
    /// Null, or an object whose `content` has an entry for each token.
    pub logprobs: Value,
}

impl Extras {
    /// Those of a choice, from its message or delta and its `logprobs`.
    pub fn of(message: &Value, logprobs: &Value) -> Self {
        let mut extras =
            Self { logprobs: logprobs.clone(), ..Self::deserialize(message).unwrap_or_default() };
        extras
            .tool_calls
            .iter_mut()
            .filter_map(Value::as_object_mut)
            .for_each(|call| _ = call.remove("index"));
        extras
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
