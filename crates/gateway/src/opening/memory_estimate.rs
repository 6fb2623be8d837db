//! The memory that a request and its reply can take in a gateway, worked out before the stream opens.

use model::{Chat, DEFAULT_MAX_TOKENS, Message, PromptForm, ReplyFormat, RequestSettings};
use protocol::Position;
use protocol::serving::OpenStream;
use serde::{Deserialize, Serialize};

use crate::http::error::ApiError;
use crate::limits::memory::LARGEST_SHARE;
use crate::limits::quotas::Permit;
use crate::service::Service;
use crate::upstream::{MAX_STEPS, MAX_UNANSWERED, Reply};

/// The most reply tokens that memory is reserved for, however long the model's context is.
const MOST_CHARGED_TOKENS: u32 = 1 << 18;
/// The memory of a token in the transcript, and of each of its log probabilities there.
const PACKED_TOKEN_BYTES: usize = 64;
const PACKED_LOGPROB_BYTES: usize = 12;
/// The memory of a token once it has been decoded, and written as an event or as part of a body.
const DECODED_TOKEN_BYTES: usize = 300;
/// One log probability as JSON, with its token's text and bytes.
const JSON_LOGPROB_BYTES: usize = 80;
/// What a token, or one log probability, counts for as traffic. It is mostly the work of decoding it.
const TRAFFIC_BYTES_PER_ENTRY: usize = 48;

/// How large a reply can be.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReplySize {
    pub(crate) tokens: u32,
    /// How many log probabilities each token has: its own, and those of the likeliest alternatives.
    pub(crate) logprobs: u8,
}

impl ReplySize {
    pub(crate) fn of(chat: &Chat) -> Self {
        Self::with_default_limit(chat, DEFAULT_MAX_TOKENS)
    }

    fn with_default_limit(chat: &Chat, limit: u32) -> Self {
        let drawn = chat.max_tokens.unwrap_or(limit);
        let tokens = drawn.saturating_add(most_echoed(chat)).min(MOST_CHARGED_TOKENS);
        Self { tokens, logprobs: chat.logprobs.map_or(0, |top| top + 1) }
    }

    /// A reply that may begin with reasoning has a higher default limit. A limit that only equals the usual
    /// default is taken for it, since a stored size does not say which it is.
    pub(crate) fn in_format(self, format: &ReplyFormat) -> Self {
        match self.tokens {
            DEFAULT_MAX_TOKENS => {
                Self { tokens: RequestSettings::default().default_limit(format), ..self }
            }
            _ => self,
        }
    }

    /// A reply ends when the context is full, whatever its `max_tokens`.
    pub(crate) fn within(self, context_tokens: u32) -> Self {
        Self { tokens: self.tokens.min(context_tokens), ..self }
    }

    /// The traffic of reading the reply's first `committed` tokens again. A gateway needs all of
    /// them to decode the next, even for a client that wants only the last.
    pub(crate) fn replay_traffic(self, committed: Position) -> usize {
        committed.index() * (1 + usize::from(self.logprobs)) * TRAFFIC_BYTES_PER_ENTRY
    }

    /// The most memory that reading the reply can take, if the response holds `whole_copies` copies
    /// of the whole reply. A streamed completion holds none, and one that is not streamed holds
    /// one.
    pub(crate) fn memory(self, whole_copies: usize) -> usize {
        let (tokens, logprobs) = (self.tokens as usize, usize::from(self.logprobs));
        let json = logprobs * JSON_LOGPROB_BYTES;
        let transcript = tokens * (PACKED_TOKEN_BYTES + logprobs * PACKED_LOGPROB_BYTES);
        let next_events = tokens.min(MAX_STEPS) * (2 * DECODED_TOKEN_BYTES + json);
        let whole = tokens * (whole_copies.min(1) * DECODED_TOKEN_BYTES + whole_copies * json);
        transcript + next_events + whole
    }
}

/// The most tokens of its prompt that a reply can begin with. A tokenizer may add a token at each end of a text.
fn most_echoed(chat: &Chat) -> u32 {
    match &chat.form {
        _ if !chat.echo => 0,
        PromptForm::Tokens(tokens) => tokens.len() as u32,
        _ => chat.messages.iter().map(|it| it.content.len() as u32 + 2).sum(),
    }
}

/// The memory that messages take beyond their encoding.
pub(crate) fn overhead(messages: &[Message]) -> usize {
    let calls: usize = messages.iter().map(|message| size_of_val(&*message.tool_calls)).sum();
    // Doubled, because even a short string takes a whole allocation.
    2 * (size_of_val(messages) + calls) + messages.iter().map(Message::detail_bytes).sum::<usize>()
}

/// Reserves the memory and traffic for opening a completion's choices and reading their replies. It
/// allows for the highest limit that an anchor could give them, so that nothing has to be refused once they run.
pub(crate) fn pay_for(
    service: &Service,
    permit: &Permit,
    opening: &OpenStream,
    whole_copies: usize,
) -> Result<Paid, ApiError> {
    let arguments = opening.chat.template_arguments.as_ref().map_or(0, String::len);
    let (sent, choices) =
        (protocol::encoded_len(opening) + arguments, usize::from(opening.choices));
    let attempts = (1 + MAX_UNANSWERED) * (sent + overhead(&opening.chat.messages));
    let model = opening.model.as_deref();
    let context_tokens = service.context_tokens(model);
    let size = ReplySize::with_default_limit(&opening.chat, service.default_limit(model));
    let size = size.within(context_tokens);
    let bytes = attempts + choices * size.memory(whole_copies);
    if bytes > LARGEST_SHARE {
        let message = "the reply could be too large for a gateway to hold; ask for fewer tokens, \
                       choices or log probabilities, or stream it";
        return Err(ApiError::invalid("max_tokens", message));
    }
    // The ledger keeps the prompt once for each choice.
    permit.charge_traffic(choices * sent)?;
    permit.reserve_memory(bytes)?;
    Ok(Paid { size, is_default: opening.chat.max_tokens.is_none(), context_tokens, whole_copies })
}

/// What has been reserved for each reply of a completion.
pub(crate) struct Paid {
    size: ReplySize,
    /// The request has set no limit.
    is_default: bool,
    context_tokens: u32,
    whole_copies: usize,
}

impl Paid {
    /// Gives back what the `replies` do not need, now that their limit is known. Only a repeat can need more, if the
    /// model has changed since its stream began.
    pub(crate) fn settle(
        self,
        permit: &Permit,
        replies: Vec<Reply>,
    ) -> Result<Vec<Reply>, ApiError> {
        let Self { size, is_default, context_tokens, whole_copies } = self;
        let tokens = if is_default { replies[0].limit.min(context_tokens) } else { size.tokens };
        let [reserved, needed] =
            [size, ReplySize { tokens, ..size }].map(|it| replies.len() * it.memory(whole_copies));
        match needed > reserved {
            true => permit.reserve_memory(needed - reserved)?,
            false => permit.release_memory(reserved - needed),
        }
        Ok(replies)
    }
}
