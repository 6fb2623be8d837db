//! The model interface, the seeded sampler and tool calls.
//!
//! Nothing here does I/O. Only [`Clock`] and [`PromptDate::today`] read the time.

mod batch_draft;
mod calibration;
mod call_format;
mod call_reader;
mod chat;
mod chat_details;
mod clock;
mod dialect;
mod draft;
mod echo;
mod effort;
mod embedding;
mod ending;
mod fallback_tools;
mod fingerprint;
pub mod gemma;
mod grammars;
pub mod harmony;
pub mod json_text;
mod logit_processors;
mod logits;
mod logprobs;
mod message;
mod model_id;
pub mod noise;
mod oracle;
mod overflow;
mod pass;
mod preparation;
mod prompt_options;
mod prompt_version;
mod reply_format;
mod reply_reader;
mod reply_sampler;
mod request;
mod sampler;
mod scans;
mod settings;
mod special_tokens;
mod stop_strings;
mod token;
mod tokenizer;
pub mod tool_parameters;
mod tools;
mod truncation;
mod unservable;
mod vocabulary;

pub use batch_draft::{
    BatchDraftModel, DraftSegment, DraftWork, Gap, SequenceId, time_draft_passes,
};
pub use calibration::time_passes;
pub use call_format::{Arguments, CallFormat, CallId, ParameterTags, TextParameter};
pub use chat::{Chat, PromptForm};
pub use chat_details::{ChatDetails, with_strict_tools};
pub use clock::{Clock, SimulatedClock};
pub use dialect::Dialect;
pub use draft::{DraftLimits, DraftModel, DraftToken, LaneStep};
pub use effort::EFFORTS;
pub use embedding::Embedding;
pub use ending::Ending;
pub use fallback_tools::{fallback_tags, tagged_result, tools_as_text};
pub use fingerprint::fingerprint;
pub use grammars::{Grammar, NextTokens, TrialError};
pub use logit_processors::LogitProcessors;
pub use logits::{Logits, Scores};
pub use logprobs::{Logprobs, MAX_TOP_LOGPROBS, Scorer};
pub use message::{LastTurn, Message, Role, TAG_OPENERS, ToolCall, with_spaced_tags};
pub use model_id::{check_fixed_chats, model_id};
pub use oracle::{Reply, generate};
pub use overflow::Overflow;
pub use pass::{
    BlockId, DraftNode, Model, NotABlock, Segment, SegmentLogits, Verifier, block_table,
};
pub use prompt_options::{PromptDate, PromptOptions};
pub use prompt_version::PromptVersion;
pub use reply_format::{
    Json, REPLY_MARKERS, Reasoning, ReplyFormat, ReplyParser, ReplyParts, THINK_CLOSE, THINK_OPEN,
};
pub use reply_reader::ReplyReader;
pub use reply_sampler::Sampler;
pub use request::{Extras, Finish, Request};
pub use sampler::{Sampling, best_first, keep_best};
pub use settings::{DEFAULT_MAX_TOKENS, RequestSettings, SettingValues, THINKING_MAX_TOKENS};
pub use special_tokens::{SpeltTokens, TokenText};
pub use token::Token;
pub use tokenizer::{Fingerprint, Tokenizer};
pub use tools::{Tool, ToolChoice, Tools};
pub use unservable::Unservable;
pub use vocabulary::{Grammars, Vocabulary};

/// The name by which clients ask for the model in this file, or for the stand-in if there is no
/// file. For example, a model whose first file is `big-00001-of-00003.gguf` is called `big`.
pub fn name(file: Option<&std::path::Path>) -> String {
    let Some(stem) = file.and_then(|file| file.file_stem()) else { return "stand-in".into() };
    let stem = stem.to_string_lossy();
    stem.split_once("-00001-of-").map_or(&*stem, |(name, _)| name).into()
}
