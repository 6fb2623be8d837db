//! The response object. All of it comes from the ledger, so every gateway writes the same one.

use model::Finish;
use protocol::serving::Opened;
use serde_json::{Value, json};

use super::ResponseId;
use super::stored::StoredSettings;
use crate::openai::draft_metrics;
use crate::upstream::{Completion, StreamError};

/// All that is known of a response before its first token.
pub(super) struct ResponseHead {
    pub(super) name: ResponseId,
    pub(super) model: String,
    pub(super) label: StoredSettings,
    pub(super) opened: Opened,
}

/// How a response that is still kept came to an end.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    Finished(Completion),
    Cancelled,
}

impl Ending {
    pub(super) fn of(end: Result<Completion, StreamError>) -> Result<Self, StreamError> {
        match end {
            Ok(completion) => Ok(Self::Finished(completion)),
            Err(StreamError::Cancelled) => Ok(Self::Cancelled),
            Err(broken) => Err(broken),
        }
    }

    /// The status of the response's one message.
    pub(super) fn status(self) -> &'static str {
        match self {
            Self::Finished(Completion { finish: Finish::Stop, .. }) => "completed",
            _ => "incomplete",
        }
    }
}

impl ResponseHead {
    pub(super) fn in_progress(&self) -> Value {
        let StoredSettings {
            temperature,
            top_p,
            max_output_tokens,
            background,
            store,
            metadata,
            ..
        } = &self.label;
        json!({
            "id": self.name.to_string(),
            "object": "response",
            "created_at": self.opened.created,
            "status": "in_progress",
            "model": self.model,
            "seed": self.opened.seed,
            "output": [],
            "temperature": decimal(*temperature),
            "top_p": decimal(*top_p),
            "max_output_tokens": max_output_tokens,
            "background": background,
            "store": store,
            "metadata": metadata,
            "usage": null,
            "incomplete_details": null,
            // The rest never vary, but strict clients require them.
            "completed_at": null,
            "error": null,
            "instructions": null,
            "previous_response_id": null,
            "reasoning": null,
            "text": {"format": {"type": "text"}},
            "tools": [],
            "tool_choice": "none",
            "parallel_tool_calls": false,
            "max_tool_calls": null,
            "truncation": "disabled",
            "presence_penalty": 0,
            "frequency_penalty": 0,
            "top_logprobs": 0,
            "service_tier": "default",
            "safety_identifier": null,
            "prompt_cache_key": null,
        })
    }

    pub(super) fn ended(&self, text: &str, ending: Ending) -> Value {
        let mut response = self.in_progress();
        response["output"] = json!([self.message(ending.status(), &[part(text)])]);
        let Ending::Finished(Completion { tokens, finish, drafts }) = ending else {
            response["status"] = "cancelled".into();
            return response;
        };
        response["status"] = ending.status().into();
        if finish == Finish::Length {
            response["incomplete_details"] = json!({"reason": "max_output_tokens"});
        }
        let (input, output) = (u64::from(self.opened.prompt_tokens), u64::from(tokens.0));
        response["usage"] = json!({
            "input_tokens": input,
            "input_tokens_details": {"cached_tokens": 0},
            "output_tokens": output,
            "output_tokens_details": {"reasoning_tokens": 0},
            "total_tokens": input + output,
        });
        response["metrics"] = draft_metrics::to_json(&drafts);
        response
    }

    pub(super) fn message(&self, status: &str, content: &[Value]) -> Value {
        let id = self.name.message_id();
        json!({"id": id, "type": "message", "role": "assistant", "status": status, "content": content})
    }
}

pub(super) fn part(text: &str) -> Value {
    json!({"type": "output_text", "text": text, "annotations": [], "logprobs": []})
}

/// A plain widening would turn 0.7 into 0.699999988079071.
fn decimal(number: f32) -> f64 {
    number.to_string().parse().expect("a number's own spelling is a number")
}
