//! A completion on the wire: whole, or as one server-sent event for each token.

use model::Token;
use protocol::serving::Opened;
use protocol::{Position, StreamId};
use serde::Serialize;
use serde_with::skip_serializing_none;
use utoipa::ToSchema;

use super::Endpoint;
use super::request::OutputParams;
use crate::ApiError;
use crate::openai::draft_metrics::ReplyMetrics;
use crate::openai::error::ErrorBody;
use crate::openai::sse::{EventEncoder, data};
use crate::upstream::{Finished, Progress, Step, finish_reason};

const CHUNK: &str = "chat.completion.chunk";

/// Writes one reply. Everything in it comes from the ledger, so every gateway writes the same bytes.
pub(super) struct CompletionEncoder {
    id: String,
    /// For the Completions API: bare text, where a chat has a message.
    bare: bool,
    opened: Opened,
    model: String,
    options: OutputParams,
}

/// The data of an event, other than `[DONE]`.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(super) enum CompletionEvent<'a> {
    Chunk(Completion<'a>),
    Error(ErrorBody),
}

/// A whole completion, or one chunk of it.
#[derive(Serialize, ToSchema)]
pub(super) struct Completion<'a> {
    id: &'a str,
    object: &'static str,
    created: u64,
    model: &'a str,
    seed: i64,
    choices: &'a [Choice<'a>],
    #[serde(skip_serializing_if = "Option::is_none")]
    usage: Option<Usage>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metrics: Option<ReplyMetrics>,
}

/// It has one of `text`, `message` and `delta`.
#[skip_serializing_none]
#[derive(Default, Serialize, ToSchema)]
struct Choice<'a> {
    index: u32,
    text: Option<&'a str>,
    message: Option<ChatMessage<'a>>,
    delta: Option<Delta<'a>>,
    #[serialize_always]
    logprobs: Option<bool>,
    #[serialize_always]
    finish_reason: Option<&'static str>,
    #[schema(value_type = Option<Vec<u32>>)]
    token_ids: Option<&'a [Token]>,
}

#[derive(Serialize, ToSchema)]
struct ChatMessage<'a> {
    role: &'static str,
    content: &'a str,
    refusal: Option<String>,
    annotations: &'static [String],
}

#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
struct Delta<'a> {
    role: Option<&'static str>,
    content: &'a str,
}

#[derive(Serialize, ToSchema)]
struct Usage {
    prompt_tokens: u32,
    completion_tokens: u32,
    total_tokens: u64,
}

impl CompletionEncoder {
    pub(super) fn new(
        endpoint: Endpoint,
        stream: StreamId,
        opened: &Opened,
        model: String,
        options: OutputParams,
    ) -> Self {
        let bare = endpoint == Endpoint::Completions;
        let id = format!("{}-{stream}", if bare { "cmpl" } else { "chatcmpl" });
        Self { id, bare, opened: opened.clone(), model, options }
    }

    /// The body of a reply that was not streamed.
    pub(super) fn whole(&self, steps: &[Step], completion: Finished) -> Vec<u8> {
        let text: String = steps.iter().map(|step| step.text.as_str()).collect();
        let tokens: Vec<Token> = steps.iter().map(|step| step.token).collect();
        let message =
            ChatMessage { role: "assistant", content: &text, refusal: None, annotations: &[] };
        let message = Some(message).filter(|_| !self.bare);
        let choices = [Choice { message, ..self.choice(&text, &tokens, Some(completion)) }];
        let usage = Some(completion.tokens);
        let envelope = self.envelope("chat.completion", &choices, usage, Some(completion));
        serde_json::to_vec(&envelope).expect("every reply is valid JSON")
    }

    /// The role rides on the first token and the finish on the last. In events of their own they
    /// would have no position, and a client that resumed could miss them or get them twice.
    fn token_event(&self, events: &mut Vec<u8>, step: &Step, last: Option<Finished>) {
        let role = (step.position == Position(1)).then_some("assistant");
        let tokens = [step.token];
        let delta = Delta { role, content: &step.text };
        let delta = Some(delta).filter(|_| !self.bare);
        let choices = [Choice { delta, ..self.choice(&step.text, &tokens, last) }];
        let usage = (self.options.stream_options.continuous_usage_stats == Some(true))
            .then_some(step.position);
        events.extend_from_slice(format!("id: {}\n", step.position).as_bytes());
        // The usage chunk has them otherwise. aiperf drops statistics that come twice.
        let statistics = last.filter(|_| !self.sends_final_usage());
        data(events, &CompletionEvent::Chunk(self.envelope(CHUNK, &choices, usage, statistics)));
    }

    fn sends_final_usage(&self) -> bool {
        self.options.stream_options.include_usage == Some(true)
    }

    fn choice<'a>(
        &self,
        text: &'a str,
        tokens: &'a [Token],
        completion: Option<Finished>,
    ) -> Choice<'a> {
        Choice {
            text: self.bare.then_some(text),
            finish_reason: completion.map(|completion| finish_reason(completion.finish)),
            token_ids: self.options.return_token_ids.then_some(tokens),
            ..Choice::default()
        }
    }

    fn envelope<'a>(
        &'a self,
        object: &'static str,
        choices: &'a [Choice<'a>],
        usage_up_to: Option<Position>,
        completion: Option<Finished>,
    ) -> Completion<'a> {
        let Opened { created, seed, prompt_tokens, .. } = self.opened;
        let usage = usage_up_to.map(|Position(completion_tokens)| Usage {
            prompt_tokens,
            completion_tokens,
            total_tokens: u64::from(prompt_tokens) + u64::from(completion_tokens),
        });
        let metrics = completion.map(|completion| completion.drafts.into());
        Completion {
            id: &self.id,
            object: if self.bare { "text_completion" } else { object },
            created,
            model: &self.model,
            seed,
            choices,
            usage,
            metrics,
        }
    }
}

impl EventEncoder for CompletionEncoder {
    fn encode(&mut self, progress: &Progress) -> Vec<u8> {
        let mut events = Vec::with_capacity(320 * progress.steps.len());
        let completion = progress.end.and_then(Result::ok);
        for step in &progress.steps {
            let last = completion.filter(|completion| completion.tokens == step.position);
            self.token_event(&mut events, step, last);
        }
        match progress.end {
            None => {}
            Some(Err(broken)) => {
                data(&mut events, &CompletionEvent::Error(ApiError::from(broken).body()))
            }
            Some(Ok(Finished { tokens, .. })) => {
                if self.sends_final_usage() {
                    data(&mut events, &self.envelope(CHUNK, &[], Some(tokens), completion));
                }
                events.extend_from_slice(b"data: [DONE]\n\n");
            }
        }
        events
    }
}
