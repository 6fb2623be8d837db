//! Making a request's stop strings and biases apply to control tokens and to each of a model's end tokens.
//!
//! A control token has no text, so no stop string could match it. And a model's end tokens are merged into one
//! before they are sampled, so a bias on any of the others would find nothing to change.

use serde::{Deserialize, Serialize};

use crate::{Request, Token, Tokenizer};

/// The control tokens that a reply's stop strings spell. In that reply, each has its spelling as its text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpeltTokens(Vec<(Token, String)>);

impl SpeltTokens {
    /// The bytes of `token`, if it is one of these.
    pub fn bytes(&self, token: Token) -> Option<&[u8]> {
        self.0.iter().find(|it| it.0 == token).map(|(_, spelling)| spelling.as_bytes())
    }

    /// The length of all their spellings.
    pub fn length_in_bytes(&self) -> usize {
        self.0.iter().map(|(_, spelling)| spelling.len()).sum()
    }
}

impl Request {
    /// Has the stop strings and the biases apply to the special tokens that they name.
    pub(crate) fn apply_to_special_tokens(&mut self, tokenizer: &dyn Tokenizer) {
        let biases = &mut self.processors.logit_bias;
        let on_ends = biases.extract_if(.., |(token, _)| tokenizer.ends_reply(*token));
        let highest = on_ends.map(|(_, bias)| bias).reduce(f32::max);
        biases.extend(highest.map(|bias| (tokenizer.end_of_reply(), bias)));

        self.stop.retain(|text| !text.is_empty());
        let named = self.stop.iter().flat_map(|text| tokenizer.control_tokens_in(text));
        let (ends, mut others): (Vec<_>, Vec<_>) =
            named.partition(|(token, _)| tokenizer.ends_reply(*token));
        // An end token stops a reply by itself, unless `ignore_eos` has banned it.
        if ends.iter().any(|(_, spelling)| self.stop.contains(spelling)) {
            self.sampling.banned = None;
        }
        others.sort();
        others.dedup();
        self.spell(others);
    }

    /// Gives these tokens their spellings as their texts. The log fixes a request's fields, so the tokens are
    /// kept in [`Self::stop`], after an empty string.
    pub fn spell(&mut self, tokens: Vec<(Token, String)>) {
        self.stop.extend((!tokens.is_empty()).then(String::new));
        self.stop.extend(tokens.iter().map(|(Token(id), spelling)| format!("{id} {spelling}")));
    }

    /// The reply ends with the token that completes one of these.
    pub fn stop_strings(&self) -> &[String] {
        let length = self.stop.len() - self.spelt_tokens().0.len();
        &self.stop[..length]
    }

    /// The control tokens that its stop strings spell.
    pub fn spelt_tokens(&self) -> SpeltTokens {
        let entries = self.stop.iter().skip_while(|text| !text.is_empty()).skip(1);
        let read = |entry: &String| {
            let (id, spelling) = entry.split_once(' ')?;
            Some((Token(id.parse().ok()?), spelling.to_owned()))
        };
        SpeltTokens(entries.map(read).collect::<Option<_>>().unwrap_or_default())
    }
}
