//! A completion on the wire: whole, or as one server-sent event for each token.

use model::Token;
use protocol::serving::Opened;
use protocol::{Position, StreamId};
use serde::Serialize;
use serde_json::Value;

use crate::ApiError;
use crate::openai::draft_metrics;
use crate::openai::fields::Field;
use crate::openai::request::Endpoint;
use crate::openai::sse::{EventEncoder, data};
use crate::upstream::{Completion, Progress, Step, finish_reason};

const CHUNK: &str = "chat.completion.chunk";

/// What a response should hold besides the text.
#[derive(Clone, Copy)]
pub(super) struct OutputOptions {
    token_ids: bool,
    final_usage: bool,
    running_usage: bool,
}

impl OutputOptions {
    pub(super) fn read(body: &Field) -> Result<Self, ApiError> {
        let options = body.required("stream_options");
        body.optional("stream_options", |options| options.object().map(drop))?;
        Ok(Self {
            token_ids: body.flag("return_token_ids")?,
            final_usage: options.flag("include_usage")?,
            running_usage: options.flag("continuous_usage_stats")?,
        })
    }
}

/// Writes one reply. Everything in it comes from the ledger, so every gateway writes the same bytes.
pub(super) struct CompletionEncoder {
    id: String,
    /// For the Completions API: bare text, where a chat has a message.
    bare: bool,
    opened: Opened,
    model: String,
    options: OutputOptions,
}

#[derive(Serialize)]
struct Envelope<'a> {
    id: &'a str,
    object: &'static str,
    created: u64,
    model: &'a str,
    seed: i64,
    choices: &'a [Choice<'a>],
    #[serde(skip_serializing_if = "Option::is_none")]
    usage: Option<Usage>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metrics: Option<Value>,
}

#[derive(Serialize)]
struct Choice<'a> {
    index: u32,
    #[serde(flatten)]
    content: Content<'a>,
    logprobs: (),
    finish_reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token_ids: Option<&'a [Token]>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Content<'a> {
    Text(&'a str),
    Message {
        role: &'static str,
        content: &'a str,
        refusal: (),
        annotations: [(); 0],
    },
    Delta {
        #[serde(skip_serializing_if = "Option::is_none")]
        role: Option<&'static str>,
        content: &'a str,
    },
}

#[derive(Serialize)]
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
        options: OutputOptions,
    ) -> Self {
        let bare = endpoint == Endpoint::Completions;
        let id = format!("{}-{stream}", if bare { "cmpl" } else { "chatcmpl" });
        Self { id, bare, opened: opened.clone(), model, options }
    }

    /// The body of a reply that was not streamed.
    pub(super) fn whole(&self, steps: &[Step], completion: Completion) -> Vec<u8> {
        let text: String = steps.iter().map(|step| step.text.as_str()).collect();
        let tokens: Vec<Token> = steps.iter().map(|step| step.token).collect();
        let message =
            Content::Message { role: "assistant", content: &text, refusal: (), annotations: [] };
        let content = if self.bare { Content::Text(&text) } else { message };
        let choices = [self.choice(content, &tokens, Some(completion))];
        let usage = Some(completion.tokens);
        let envelope = self.envelope("chat.completion", &choices, usage, Some(completion));
        serde_json::to_vec(&envelope).expect("every reply is valid JSON")
    }

    /// The role rides on the first token and the finish on the last. In events of their own they
    /// would have no position, and a client that resumed could miss them or get them twice.
    fn token_event(&self, events: &mut Vec<u8>, step: &Step, last: Option<Completion>) {
        let role = (step.position == Position(1)).then_some("assistant");
        let tokens = [step.token];
        let delta = Content::Delta { role, content: &step.text };
        let content = if self.bare { Content::Text(&step.text) } else { delta };
        let choices = [self.choice(content, &tokens, last)];
        let usage = self.options.running_usage.then_some(step.position);
        events.extend_from_slice(format!("id: {}\n", step.position).as_bytes());
        // The usage chunk has them otherwise. aiperf drops statistics that come twice.
        let statistics = last.filter(|_| !self.options.final_usage);
        data(events, &self.envelope(CHUNK, &choices, usage, statistics));
    }

    fn choice<'a>(
        &self,
        content: Content<'a>,
        tokens: &'a [Token],
        completion: Option<Completion>,
    ) -> Choice<'a> {
        Choice {
            index: 0,
            content,
            logprobs: (),
            finish_reason: completion.map(|completion| finish_reason(completion.finish)),
            token_ids: self.options.token_ids.then_some(tokens),
        }
    }

    fn envelope<'a>(
        &'a self,
        object: &'static str,
        choices: &'a [Choice<'a>],
        usage_up_to: Option<Position>,
        completion: Option<Completion>,
    ) -> Envelope<'a> {
        let Opened { created, seed, prompt_tokens, .. } = self.opened;
        let usage = usage_up_to.map(|Position(completion_tokens)| Usage {
            prompt_tokens,
            completion_tokens,
            total_tokens: u64::from(prompt_tokens) + u64::from(completion_tokens),
        });
        let metrics = completion.map(|completion| draft_metrics::to_json(&completion.drafts));
        Envelope {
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
            Some(Err(broken)) => data(&mut events, &ApiError::from(broken).to_json()),
            Some(Ok(Completion { tokens, .. })) => {
                if self.options.final_usage {
                    data(&mut events, &self.envelope(CHUNK, &[], Some(tokens), completion));
                }
                events.extend_from_slice(b"data: [DONE]\n\n");
            }
        }
        events
    }
}
