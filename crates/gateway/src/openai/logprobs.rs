//! Log probabilities on the wire.

use protocol::Position;
use protocol::serving::{Piece, PieceLogprobs};
use serde::Serialize;
use serde_json::{Map, Value};
use utoipa::ToSchema;

use crate::upstream::{PackedPiece, Step};

/// The log probabilities of one token. A long reply holds thousands, so each is unpacked only while
/// it is being written.
#[derive(Clone, Serialize, ToSchema)]
#[serde(into = "Logprob")]
#[schema(value_type = Logprob)]
pub(crate) struct TokenLogprob(pub(crate) PackedPiece);

/// The likeliest tokens in one token's place, by their text.
#[derive(Clone, Serialize)]
#[serde(into = "Map<String, Value>")]
pub(crate) struct TopByText(PackedPiece);

/// One token's log probability, in the model's own distribution: before penalties, grammar and
/// temperature.
#[derive(Serialize, ToSchema)]
struct Logprob {
    token: String,
    logprob: f32,
    bytes: Vec<u8>,
    top_logprobs: Vec<TopLogprob>,
}

#[derive(Serialize, ToSchema)]
struct TopLogprob {
    token: String,
    logprob: f32,
    bytes: Vec<u8>,
}

/// The log probabilities of a choice, with an entry for each token.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum ChoiceLogprobs {
    Chat {
        content: Vec<TokenLogprob>,
        refusal: Option<Vec<TokenLogprob>>,
    },
    Completion {
        tokens: Vec<String>,
        /// The first token of an echoed prompt has null, here and in `top_logprobs`.
        token_logprobs: Vec<Option<f32>>,
        #[schema(value_type = Vec<Option<Object>>)]
        top_logprobs: Vec<Option<TopByText>>,
        /// Where each token begins in the choice's text, in characters.
        text_offset: Vec<usize>,
    },
}

impl From<TokenLogprob> for Logprob {
    fn from(TokenLogprob(packed): TokenLogprob) -> Self {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let Piece { bytes, logprobs, .. } = packed.unpack();
        let PieceLogprobs { logprob, top } = *logprobs.expect("only such pieces are wrapped");
        let top = top.into_iter().map(|(bytes, logprob)| TopLogprob {
            token: text(&bytes),
            logprob,
            bytes,
        });
        Self { token: text(&bytes), logprob, bytes, top_logprobs: top.collect() }
    }
}

impl From<TopByText> for Map<String, Value> {
    fn from(TopByText(packed): TopByText) -> Self {
        // Reverse the order, so that if two tokens have the same text, the likelier is inserted
        // last and is the one that the map keeps.
        let top = Logprob::from(TokenLogprob(packed)).top_logprobs.into_iter().rev();
        // Widening an `f32` would add digits. Clients compare these numbers with those in `token_logprobs`, to
        // find out whether a token was the likeliest.
        let number = |logprob: f32| logprob.to_string().parse::<f64>().ok().into();
        top.map(|top| (top.token, number(top.logprob))).collect()
    }
}

impl ChoiceLogprobs {
    pub(crate) fn chat(steps: &[Step]) -> Option<Self> {
        let content = steps.iter().map(|step| step.logprob.clone().map(TokenLogprob));
        Some(Self::Chat { content: content.collect::<Option<_>>()?, refusal: None })
    }

    pub(crate) fn completion(steps: &[Step]) -> Option<Self> {
        let all: Vec<_> = steps.iter().map(|step| step.logprob.clone()).collect::<Option<_>>()?;
        let own = all.iter().map(|packed| Logprob::from(TokenLogprob(packed.clone())));
        let (tokens, mut token_logprobs): (_, Vec<_>) =
            own.map(|it| (it.token, Some(it.logprob))).unzip();
        let mut top_logprobs = Vec::from_iter(all.into_iter().map(|it| Some(TopByText(it))));
        if steps.first().is_some_and(|step| step.is_echo && step.position == Position(1)) {
            (token_logprobs[0], top_logprobs[0]) = (None, None);
        }
        Some(Self::Completion {
            tokens,
            token_logprobs,
            top_logprobs,
            text_offset: steps.iter().map(|step| step.text_offset).collect(),
        })
    }
}
