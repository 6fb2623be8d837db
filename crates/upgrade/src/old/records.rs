//! What a ledger stored of one stream, and of the chat page. Where the formats differ, this is
//! format 9's layout.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    AccountId, AnchorId, ChatId, Epoch, Fingerprint, GatewayId, ReaderId, Skip, StreamId, Token,
    Variant,
};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Privacy {
    #[default]
    Open,
    Trusted,
    Private,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Request {
    pub(crate) stream: StreamId,
    pub(crate) account: AccountId,
    pub(crate) gateway: GatewayId,
    pub(crate) reader: Option<ReaderId>,
    pub(crate) _at_once: Skip<Option<u32>>,
    pub(crate) choices: u8,
    pub(crate) body: [u8; 16],
    pub(crate) chat: ChatId,
    /// The scope's id, and how many of the first tokens are the operator's system prompt.
    pub(crate) cache_scope: (u128, u32),
    pub(crate) privacy: Privacy,
    pub(crate) resuming: bool,
    pub(crate) _background: Skip<bool>,
    pub(crate) label: Vec<u8>,
    pub(crate) generation: Generation,
    pub(crate) created: u64,
    pub(crate) submission: u64,
    pub(crate) ticket_key: [u8; 32],
    pub(crate) model: Option<Fingerprint>,
    pub(crate) model_name: Option<String>,
    pub(crate) most_bytes: u64,
}

/// Everything that fixes a reply's tokens.
#[derive(Clone, Deserialize)]
pub(crate) struct Generation {
    pub(crate) prompt: Vec<Token>,
    pub(crate) seed: i64,
    pub(crate) key: u64,
    pub(crate) temperature: f32,
    pub(crate) top_k: u32,
    pub(crate) top_p: f32,
    pub(crate) banned: Option<Token>,
    pub(crate) grammar: Option<String>,
    pub(crate) logit_bias: Vec<(Token, f32)>,
    pub(crate) repetition_penalty: f32,
    pub(crate) frequency_penalty: f32,
    pub(crate) presence_penalty: f32,
    pub(crate) min_p: f32,
    pub(crate) logprobs: Option<u8>,
    pub(crate) origins: bool,
    pub(crate) format: ReplyFormat,
    pub(crate) max_tokens: u32,
    pub(crate) stop: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplyFormat {
    pub(crate) reasoning: Reasoning,
    pub(crate) calls: Option<Box<CallFormat>>,
    pub(crate) json: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Reasoning {
    None,
    Possible,
    Begun,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CallFormat {
    pub(crate) open: String,
    pub(crate) middle: String,
    pub(crate) between: Option<String>,
    pub(crate) close: String,
    /// What opens and closes a call's id, and whether the id follows the name.
    pub(crate) id: Option<(String, String, bool)>,
    pub(crate) parameters: Option<ParameterTags>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ParameterTags {
    pub(crate) open: String,
    pub(crate) separator: String,
    pub(crate) close: String,
    /// The tool and the key of each parameter that is text, and whether it may be null.
    pub(crate) texts: Vec<(String, String, bool)>,
}

/// A reply's tokens, and what goes with each if the request asked for it.
#[derive(Default, Deserialize)]
pub(crate) struct Text {
    pub(crate) tokens: Vec<Token>,
    pub(crate) logprobs: Vec<Logprobs>,
    pub(crate) origins: Vec<(AnchorId, Option<DraftSource>)>,
}

/// A token's own log probability, and those of the likeliest tokens in its place.
pub(crate) type Logprobs = (f32, Vec<(Token, f32)>);

#[derive(Clone, Copy, Deserialize)]
pub(crate) enum DraftSource {
    Peer,
    Anchor,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Finish {
    Stop,
    Length,
    GrammarLimit,
    InvalidLogits,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct DraftCounts {
    pub(crate) passes: u32,
    pub(crate) drafted: u32,
    pub(crate) accepted: u32,
    pub(crate) passes_by_accepted: [u32; 32],
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) enum End {
    Finished(Finish, DraftCounts),
    Cancelled,
    Deadly,
    /// No gateway followed the stream, and it could still be revived.
    Abandoned,
}

#[derive(Deserialize)]
pub(crate) struct Append {
    pub(crate) stream: StreamId,
    pub(crate) epoch: Epoch,
    from: u32,
    tokens: Vec<Token>,
    logprobs: Vec<Logprobs>,
    drafted_by: Vec<Option<DraftSource>>,
    pub(crate) finish: Option<(Finish, DraftCounts)>,
}

/// The standby, a cached copy's anchor, whether the stream is mirrored, and its earlier copies.
pub(crate) type Copies = (Option<AnchorId>, Option<AnchorId>, bool, Vec<(AnchorId, u64)>);
pub(crate) type Wait = Option<(Duration, u64, u64)>;
pub(crate) type Trial = Option<(bool, bool, Duration)>;
type Checksums = ([u8; 16], Vec<u64>);
type Losses = Vec<(AnchorId, Variant, bool, Trial)>;
type Crashes = (Losses, [Duration; 3], bool, Trial, Option<Duration>);

#[derive(Deserialize)]
pub(crate) struct Running {
    pub(crate) request: Request,
    pub(crate) owner: AnchorId,
    _copies: Skip<Copies>,
    pub(crate) orphaned: bool,
    pub(crate) epoch: Epoch,
    pub(crate) text: Text,
    _progress: Skip<(Checksums, Wait)>,
    /// When a client was last known to want it.
    pub(crate) followed: Duration,
    _crashes: Skip<Crashes>,
}

#[derive(Deserialize)]
pub(crate) struct Ended {
    pub(crate) body: [u8; 16],
    pub(crate) description: Description,
    pub(crate) text: Text,
    pub(crate) end: End,
    _checksums: Skip<Checksums>,
    /// The request and the last epoch of a stream that could still be revived.
    pub(crate) abandoned: Option<Box<(Request, Epoch)>>,
}

/// What a client is told of a stream.
#[derive(Deserialize)]
pub(crate) struct Description {
    pub(crate) owner: AnchorId,
    pub(crate) model: String,
    pub(crate) seed: i64,
    pub(crate) prompt_tokens: u32,
    pub(crate) created: u64,
    pub(crate) _progress: Skip<(u32, [bool; 3])>,
    pub(crate) privacy: Privacy,
    pub(crate) format: ReplyFormat,
    pub(crate) label: Vec<u8>,
}

#[derive(Deserialize)]
pub(crate) enum Refusal {
    Invalid(Skip<[String; 2]>),
    TooLong(Skip<[String; 2]>),
    UnknownModel(Skip<String>),
    Conflict,
    Erased,
    Full(Skip<Duration>),
    OverQuota(Skip<u32>),
    Unavailable,
    Revoked,
}

#[derive(Default, Deserialize)]
pub(crate) struct Page {
    pub(crate) revision: u64,
    pub(crate) name: BTreeMap<String, String>,
    pub(crate) greeting: BTreeMap<String, String>,
    pub(crate) logo: Vec<u8>,
    pub(crate) system_prompt: String,
    pub(crate) temperature: Option<f64>,
    pub(crate) top_p: Option<f64>,
    pub(crate) max_tokens: Option<u32>,
}

impl Running {
    pub(crate) fn new(request: Request, owner: AnchorId, followed: Duration) -> Self {
        let (_copies, orphaned, epoch, text, _progress, _crashes) = Default::default();
        Self { request, owner, _copies, orphaned, epoch, text, _progress, followed, _crashes }
    }

    /// Adds the owner's tokens to the reply. Returns false, having added none, if they contradict it.
    pub(crate) fn append(&mut self, append: Append) -> bool {
        let Some(held) = self.text.tokens.get(append.from as usize..) else { return false };
        let repeated = held.len().min(append.tokens.len());
        let fresh = &append.tokens[repeated..];
        let length = self.text.tokens.len() + fresh.len();
        let longest = self.request.generation.max_tokens as usize;
        let ends_rightly = match append.finish {
            None | Some((Finish::GrammarLimit, _)) => length < longest,
            Some((Finish::Length, _)) => length == longest,
            Some((Finish::Stop | Finish::InvalidLogits, _)) => {
                length <= longest && !fresh.is_empty()
            }
        };
        if !ends_rightly || held[..repeated] != append.tokens[..repeated] {
            return false;
        }
        self.text.tokens.extend(fresh);
        self.text.logprobs.extend(append.logprobs.into_iter().skip(repeated));
        let drafters = append.drafted_by.into_iter().skip(repeated);
        self.text.origins.extend(drafters.map(|drafter| (self.owner, drafter)));
        true
    }

    pub(crate) fn into_ended(self, end: End) -> Ended {
        let request = self.request;
        let description = Description {
            owner: self.owner,
            model: request.model_name.clone().unwrap_or_default(),
            seed: request.generation.seed,
            prompt_tokens: request.generation.prompt.len() as u32,
            created: request.created,
            _progress: Skip::default(),
            privacy: request.privacy,
            format: request.generation.format.clone(),
            label: request.label.clone(),
        };
        let mut ended = Ended::new(request.body, description, self.text, end);
        ended.abandoned = matches!(end, End::Abandoned).then(|| Box::new((request, self.epoch)));
        ended
    }
}

impl Ended {
    pub(crate) fn new(body: [u8; 16], description: Description, text: Text, end: End) -> Self {
        Self { body, description, text, end, _checksums: Skip::default(), abandoned: None }
    }

    /// What the record was charged. It decides how many records were dropped to make room.
    pub(crate) fn bytes(&self, is_format_5: bool) -> u64 {
        if let Some(abandoned) = &self.abandoned {
            return abandoned.0.most_bytes;
        }
        let (Description { label, model, format, .. }, text) = (&self.description, &self.text);
        let format = postcard::to_stdvec(format).expect("it holds only plain data");
        let logprobs = text.logprobs.iter().map(|(_, top)| 40 + 8 * top.len()).max();
        let reply = text.tokens.len() * (4 + logprobs.unwrap_or(0)) + 8 * text.origins.len();
        let overhead = if is_format_5 { 768 } else { 880 + text.tokens.len() / 32 * 8 };
        (overhead + label.len() + model.len() + format.len() + reply) as u64
    }
}
