//! Log probabilities on the wire.

use model::TokenText;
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

/// The likeliest tokens in one token's place, and that token itself, each under a [`key`] of its own.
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
        let shown = |bytes: &[u8]| TokenText::read(bytes).shown.to_vec();
        let top = top.into_iter().map(|(bytes, logprob)| {
            let bytes = shown(&bytes);
            TopLogprob { token: text(&bytes), logprob, bytes }
        });
        let bytes = shown(&bytes);
        Self { token: text(&bytes), logprob, bytes, top_logprobs: top.collect() }
    }
}

impl From<TopByText> for Map<String, Value> {
    fn from(TopByText(packed): TopByText) -> Self {
        let own = Logprob::from(TokenLogprob(packed));
        // Widening an `f32` would add digits. Clients compare these numbers with those in `token_logprobs`, to
        // find out whether a token was the likeliest.
        let number = |logprob: f32| logprob.to_string().parse::<f64>().ok().into();
        let mut by_key = Map::new();
        for TopLogprob { bytes, logprob, .. } in &own.top_logprobs {
            // All control tokens have one text, which is empty. Of several with one key, the likeliest is kept.
            let is_namesake = *bytes == own.bytes && *logprob != own.logprob;
            let key = if is_namesake { key_of_bytes(bytes) } else { key(bytes) };
            by_key.entry(key).or_insert(number(*logprob));
        }
        by_key.insert(key(&own.bytes), number(own.logprob));
        by_key
    }
}

/// A token as a completion names it: by its text, or as OpenAI does if it has only a part of a character.
fn key(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| key_of_bytes(bytes), String::from)
}

fn key_of_bytes(bytes: &[u8]) -> String {
    bytes.iter().fold("bytes:".into(), |key, byte| format!("{key}\\x{byte:02x}"))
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
            own.map(|it| (key(&it.bytes), Some(it.logprob))).unzip();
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

#[cfg(test)]
mod tests {
    use model::Token;
    use serde_json::json;

    use super::*;

    fn top_of(own: (&[u8], f32), top: &[(&[u8], f32)]) -> String {
        let top = top.iter().map(|&(bytes, logprob)| (bytes.to_vec(), logprob)).collect();
        let logprobs = Some(Box::new(PieceLogprobs { logprob: own.1, top }));
        let piece = Piece { token: Token(0), bytes: own.0.into(), logprobs, origin: None };
        json!(TopByText(PackedPiece::new(&piece))).to_string()
    }

    #[test]
    fn a_token_is_among_its_alternatives_under_a_key_of_its_own() {
        let found = top_of((b"\xe5", -3.0), &[(b"a", -1.0), (b"\xe6\x9b", -2.0)]);
        assert_eq!(found, r#"{"a":-1.0,"bytes:\\xe6\\x9b":-2.0,"bytes:\\xe5":-3.0}"#);
        let control = TokenText::write(["<|a|>"], "");
        assert_eq!(
            top_of((control.as_bytes(), -2.0), &[(b"", -1.0)]),
            r#"{"bytes:":-1.0,"":-2.0}"#
        );
    }
}
