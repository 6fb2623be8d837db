//! A completion on the wire: whole, or as one server-sent event for each token.

use model::{ReplyParts, Token, ToolCall};
use protocol::integrity::CheckedVec;
use protocol::serving::Opened;
use protocol::{Position, StreamId};
use serde::Serialize;
use serde_with::skip_serializing_none;
use utoipa::ToSchema;

use super::choices::{ChoiceStep, Choices, Next};
use super::request::OutputParams;
use crate::documents::Sources;
use crate::http::error::{ApiError, ErrorBody};
use crate::http::sse::{Batch, EventSource, data};
use crate::openai::draft_metrics::{ReplyMetrics, TokenOrigin};
use crate::openai::logprobs::ChoiceLogprobs;
use crate::upstream::{Finished, Reply, Step, StreamError};

const CHUNK: &str = "chat.completion.chunk";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Endpoint {
    ChatCompletions,
    Completions,
}

/// Writes one completion. All of it comes from the ledger, so every gateway writes the same bytes.
pub(super) struct CompletionEncoder {
    id: String,
    /// For the Completions API: bare text, where a chat has a message.
    bare: bool,
    opened: Opened,
    options: OutputParams,
    /// How many events echo the prompt, which all choices do before any of them draws a token.
    pub(super) echoed: u32,
}

/// A completion that is being streamed.
pub(super) struct CompletionEvents(pub(super) CompletionEncoder, pub(super) Choices);

/// The data of an event, other than `[DONE]`.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(super) enum CompletionEvent<'a> {
    Chunk(Completion<'a>),
    Error(ErrorBody),
}

/// A whole completion, or one chunk of it.
#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
pub(super) struct Completion<'a> {
    id: &'a str,
    object: &'static str,
    created: u64,
    model: &'a str,
    seed: i64,
    choices: &'a [Choice<'a>],
    usage: Option<Usage>,
    metrics: Option<ReplyMetrics>,
    /// Only from the chat page's assistant, if it has documents. A stream has them with its first token.
    sources: Option<Sources>,
}

/// One choice of a completion. It has exactly one of `text`, `message` and `delta`.
#[skip_serializing_none]
#[derive(Default, Serialize, ToSchema)]
struct Choice<'a> {
    index: u8,
    text: Option<&'a str>,
    message: Option<ChatMessage<'a>>,
    delta: Option<Delta<'a>>,
    #[serialize_always]
    logprobs: Option<ChoiceLogprobs>,
    #[serialize_always]
    finish_reason: Option<&'static str>,
    #[schema(value_type = Option<Vec<u32>>)]
    token_ids: Option<Vec<Token>>,
    token_origins: Option<Vec<TokenOrigin>>,
}

#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
struct ChatMessage<'a> {
    role: &'static str,
    /// Null if there are only calls.
    #[serialize_always]
    content: Option<&'a str>,
    reasoning_content: Option<&'a str>,
    tool_calls: Option<Vec<Call<'a>>>,
    #[serialize_always]
    refusal: Option<String>,
    annotations: &'static [String],
}

#[skip_serializing_none]
#[derive(Default, Serialize, ToSchema)]
struct Delta<'a> {
    role: Option<&'static str>,
    content: &'a str,
    reasoning_content: Option<&'a str>,
    /// Each comes whole, with the token that completes it.
    tool_calls: Option<Vec<Call<'a>>>,
}

#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
struct Call<'a> {
    /// Only in a chunk.
    index: Option<usize>,
    id: &'a str,
    r#type: &'static str,
    function: CalledFunction<'a>,
}

#[derive(Serialize, ToSchema)]
struct CalledFunction<'a> {
    name: &'a str,
    arguments: &'a str,
}

#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
struct Usage {
    prompt_tokens: u32,
    completion_tokens: u32,
    total_tokens: u64,
    prompt_tokens_details: Option<PromptDetails>,
    completion_tokens_details: Option<UsageDetails>,
}

#[derive(Serialize, ToSchema)]
struct PromptDetails {
    cached_tokens: u32,
}

#[derive(Serialize, ToSchema)]
struct UsageDetails {
    reasoning_tokens: u32,
}

impl CompletionEncoder {
    pub(super) fn new(
        endpoint: Endpoint,
        stream: StreamId,
        opened: &Opened,
        options: OutputParams,
    ) -> Self {
        let bare = endpoint == Endpoint::Completions;
        let id = format!("{}-{stream}", if bare { "cmpl" } else { "chatcmpl" });
        Self { id, bare, opened: opened.clone(), options, echoed: 0 }
    }

    /// The body of a completion that is not streamed.
    pub(super) async fn whole(&self, mut replies: Vec<Reply>) -> Result<Vec<u8>, StreamError> {
        self.body(futures::future::join_all(replies.iter_mut().map(Reply::whole)).await)
    }

    fn body(
        &self,
        replies: Vec<(CheckedVec<Step>, Result<Finished, StreamError>)>,
    ) -> Result<Vec<u8>, StreamError> {
        let (mut read, mut ends) = (Vec::new(), Vec::new());
        for (steps, end) in replies {
            let mut parts = ReplyParts::default();
            steps.all_verified().iter().for_each(|step| parts.extend(&step.parts));
            read.push((steps, parts));
            ends.push(end?);
        }
        let choices = (0..).zip(&read).zip(&ends).map(|((index, (steps, parts)), &finished)| {
            let message = ChatMessage {
                role: "assistant",
                content: Some(&*parts.content)
                    .filter(|text| !text.is_empty() || parts.calls.is_empty()),
                reasoning_content: unless_empty(&parts.reasoning),
                tool_calls: calls(&parts.calls, None),
                refusal: None,
                annotations: &[],
            };
            let message = Some(message).filter(|_| !self.bare);
            Choice { message, ..self.choice(index, &parts.content, steps, Some(finished)) }
        });
        let choices: Vec<_> = choices.collect();
        let sources = Sources::of(&self.opened);
        let whole = Completion { sources, ..self.totals("chat.completion", &choices, &ends) };
        Ok(serde_json::to_vec(&whole).expect("every reply is valid JSON"))
    }

    /// Writes one token's event. The role is sent with the first token, and the finish reason with
    /// the last. In events of their own they would have no position, so a client that resumed could
    /// miss them or get them twice.
    fn token_event(&self, events: &mut Vec<u8>, id: Position, token: &ChoiceStep) {
        let ChoiceStep { index, ref step, finished } = *token;
        let mut role = (step.position == Position(1)).then_some("assistant");
        if role.is_some() && step.logprob.is_some() && !self.bare {
            self.opening_chunk(events, index, role.take());
        }
        let delta = (!self.bare).then(|| Delta {
            role,
            content: &step.parts.content,
            reasoning_content: unless_empty(&step.parts.reasoning),
            tool_calls: calls(&step.parts.calls, Some(step.earlier_calls)),
        });
        let choice = self.choice(index, &step.parts.content, std::slice::from_ref(step), finished);
        let choices = [Choice { delta, ..choice }];
        let counts_usage = self.options.stream_options.continuous_usage_stats == Some(true);
        let usage = counts_usage.then(|| {
            self.usage(
                id.0.saturating_sub(self.echoed),
                0,
                finished.and_then(Finished::cached_tokens),
            )
        });
        // Send the draft statistics here only if no usage chunk will carry them. aiperf drops
        // statistics that come twice.
        let metrics = finished.filter(|_| !self.sends_final_usage()).map(|it| it.drafts.into());
        events.extend_from_slice(format!("id: {id}\n").as_bytes());
        data(
            events,
            &CompletionEvent::Chunk(Completion {
                usage,
                metrics,
                sources: (id == Position(1)).then(|| Sources::of(&self.opened)).flatten(),
                ..self.envelope(CHUNK, &choices)
            }),
        );
    }

    /// The stream helpers of OpenAI's SDKs count the log probabilities of a choice's first chunk twice, so that
    /// chunk has no token. It has the choice's only `role`, since LangChain.js takes that from the first chunk, and
    /// other programs join all the roles that they are sent.
    fn opening_chunk(&self, events: &mut Vec<u8>, index: u8, role: Option<&'static str>) {
        let (delta, logprobs) =
            (Some(Delta { role, ..Delta::default() }), ChoiceLogprobs::chat(&[]));
        data(
            events,
            &self.envelope(CHUNK, &[Choice { index, delta, logprobs, ..Choice::default() }]),
        );
    }

    fn sends_final_usage(&self) -> bool {
        self.options.stream_options.include_usage == Some(true)
    }

    fn choice<'a>(
        &self,
        index: u8,
        text: &'a str,
        steps: &[Step],
        finished: Option<Finished>,
    ) -> Choice<'a> {
        Choice {
            index,
            text: self.bare.then_some(text),
            logprobs: if self.bare {
                ChoiceLogprobs::completion(steps)
            } else {
                ChoiceLogprobs::chat(steps)
            },
            finish_reason: finished.map(Finished::reason),
            token_ids: self
                .options
                .return_token_ids
                .then(|| steps.iter().map(|step| step.token).collect()),
            token_origins: self
                .options
                .return_token_origins
                .then(|| steps.iter().filter_map(|step| step.origin.map(Into::into)).collect()),
            ..Choice::default()
        }
    }

    /// Adds the usage of all choices together, and the draft statistics of one of them.
    fn totals<'a>(
        &'a self,
        object: &'static str,
        choices: &'a [Choice<'a>],
        ends: &[Finished],
    ) -> Completion<'a> {
        let sum = |count: fn(&Finished) -> u32| ends.iter().map(count).sum();
        // The prompt is counted once, and a later choice may have read what an earlier one prefilled.
        let cached = ends.iter().filter_map(|end| end.cached_tokens()).min();
        let usage =
            Some(self.usage(sum(|end| end.tokens.0), sum(|end| end.reasoning_tokens), cached));
        Completion {
            usage,
            metrics: ends.first().map(|end| end.drafts.into()),
            ..self.envelope(object, choices)
        }
    }

    fn usage(&self, completion_tokens: u32, reasoning_tokens: u32, cached: Option<u32>) -> Usage {
        let prompt_tokens = self.opened.prompt_tokens;
        Usage {
            prompt_tokens,
            completion_tokens,
            total_tokens: u64::from(prompt_tokens) + u64::from(completion_tokens),
            prompt_tokens_details: cached.map(|cached_tokens| PromptDetails { cached_tokens }),
            completion_tokens_details: (reasoning_tokens > 0)
                .then_some(UsageDetails { reasoning_tokens }),
        }
    }

    fn envelope<'a>(&'a self, object: &'static str, choices: &'a [Choice<'a>]) -> Completion<'a> {
        let (Self { id, .. }, Opened { created, model, seed, .. }) = (self, &self.opened);
        let object = if self.bare { "text_completion" } else { object };
        Completion {
            id,
            object,
            created: *created,
            model,
            seed: *seed,
            choices,
            usage: None,
            metrics: None,
            sources: None,
        }
    }
}

fn unless_empty(text: &str) -> Option<&str> {
    (!text.is_empty()).then_some(text)
}

fn calls(calls: &[ToolCall], first_index: Option<usize>) -> Option<Vec<Call<'_>>> {
    let listed = calls.iter().enumerate().map(|(offset, ToolCall { id, name, arguments })| {
        let (index, function) =
            (first_index.map(|first| first + offset), CalledFunction { name, arguments });
        Call { index, id, r#type: "function", function }
    });
    (!calls.is_empty()).then(|| listed.collect())
}

impl EventSource for CompletionEvents {
    async fn next(&mut self) -> Batch {
        let (Self(encoder, choices), mut events) = (self, Vec::new());
        let end = loop {
            match choices.poll() {
                Next::Step(token) => encoder.token_event(&mut events, choices.position, &token),
                Next::Pending if events.is_empty() => choices.wait().await,
                Next::Pending => return Batch { events, end: None },
                Next::End(end) => break end,
            }
        };
        if let Err(error) = end {
            data(&mut events, &CompletionEvent::Error(ApiError::from(error).body()));
        } else {
            if encoder.sends_final_usage() {
                data(&mut events, &encoder.totals(CHUNK, &[], &choices.finished));
            }
            events.extend_from_slice(b"data: [DONE]\n\n");
        }
        Batch { events, end: Some(end) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::upstream::fixtures::{reply, stops};

    #[tokio::test]
    async fn a_completion_is_not_written_from_text_that_has_gone_bad_while_it_was_gathered() {
        let (mut reply, options) = (reply(&["Yes", "."]), serde_json::from_str("{}").unwrap());
        let encoder =
            CompletionEncoder::new(Endpoint::ChatCompletions, StreamId(1), &reply.opened, options);
        let (mut steps, end) = reply.whole().await;
        steps.damage()[0].parts.content = "Yet".into();
        assert!(stops(|| encoder.body(vec![(steps, end)])));
    }
}
