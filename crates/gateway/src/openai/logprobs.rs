//! Log probabilities on the wire.

use protocol::serving::Piece;
use serde::Serialize;
use serde_json::{Map, Value};
use utoipa::ToSchema;

use crate::upstream::Step;

/// One token's, in the model's own distribution: before penalties, grammar and temperature.
#[derive(Clone, Serialize, ToSchema)]
pub(crate) struct TokenLogprob {
    token: String,
    logprob: f32,
    bytes: Vec<u8>,
    top_logprobs: Vec<TopLogprob>,
}

#[derive(Clone, Serialize, ToSchema)]
struct TopLogprob {
    token: String,
    logprob: f32,
    bytes: Vec<u8>,
}

/// A choice's, with an entry for each token.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum ChoiceLogprobs {
    Chat {
        content: Vec<TokenLogprob>,
        refusal: Option<Vec<TokenLogprob>>,
    },
    Completion {
        tokens: Vec<String>,
        token_logprobs: Vec<f32>,
        #[schema(value_type = Vec<Object>)]
        top_logprobs: Vec<Map<String, Value>>,
        /// Where each token begins in the choice's text, in characters.
        text_offset: Vec<usize>,
    },
}

impl TokenLogprob {
    /// `None` if the request did not ask for them.
    pub(crate) fn of(piece: &Piece) -> Option<Self> {
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        let logprobs = piece.logprobs.as_ref()?;
        let top = logprobs.top.iter().map(|(bytes, logprob)| TopLogprob {
            token: text(bytes),
            logprob: *logprob,
            bytes: bytes.clone(),
        });
        let (token, bytes) = (text(&piece.bytes), piece.bytes.clone());
        Some(Self { token, logprob: logprobs.logprob, bytes, top_logprobs: top.collect() })
    }
}

impl ChoiceLogprobs {
    pub(crate) fn chat(steps: &[Step]) -> Option<Self> {
        let content = steps
            .iter()
            .map(|step| TokenLogprob::of(step.logprob.as_ref()?))
            .collect::<Option<_>>()?;
        Some(Self::Chat { content, refusal: None })
    }

    pub(crate) fn completion(steps: &[Step]) -> Option<Self> {
        let all: Vec<_> = steps
            .iter()
            .map(|step| TokenLogprob::of(step.logprob.as_ref()?))
            .collect::<Option<_>>()?;
        // Of two tokens with one spelling, the likelier comes last and stays.
        let top = |it: &TokenLogprob| {
            it.top_logprobs
                .iter()
                .rev()
                .map(|top| (top.token.clone(), top.logprob.into()))
                .collect()
        };
        Some(Self::Completion {
            tokens: all.iter().map(|it| it.token.clone()).collect(),
            token_logprobs: all.iter().map(|it| it.logprob).collect(),
            top_logprobs: all.iter().map(top).collect(),
            text_offset: steps.iter().map(|step| step.text_offset).collect(),
        })
    }
}
