//! Making a request's stop strings and biases apply to control tokens and to each of a model's end tokens.
//!
//! A control token has no text, so no stop string could match it. And a model's end tokens are merged into one
//! before they are sampled, so a bias on any of the others would find nothing to change.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Chat, PromptForm, PromptVersion, Request, Token, Tokenizer};

/// Comes before each part of a [`TokenText`] that has spellings. Unicode keeps it for a program's internal use.
const SEPARATOR: &str = "\u{fdd2}";

/// What the bytes that a reply has for one token stand for.
#[derive(Clone, Copy)]
pub struct TokenText<'a> {
    /// The token's text.
    pub shown: &'a [u8],
    /// If it is one of the [`SpeltTokens`], its spellings, between separators.
    spellings: &'a str,
}

impl<'a> TokenText<'a> {
    /// Reads them.
    pub fn read(bytes: &'a [u8]) -> Self {
        let parts = bytes.strip_prefix(SEPARATOR.as_bytes());
        match parts.and_then(|parts| str::from_utf8(parts).ok()?.rsplit_once(SEPARATOR)) {
            Some((spellings, shown)) => Self { shown: shown.as_bytes(), spellings },
            None => Self { shown: bytes, spellings: "" },
        }
    }

    /// The other texts by which the request knows the token. They are matched, and never shown.
    pub fn spellings(self) -> impl Iterator<Item = &'a str> {
        self.spellings.split_terminator(SEPARATOR)
    }

    pub(crate) fn is_spelt(self) -> bool {
        !self.spellings.is_empty()
    }

    /// The bytes for a token that has the text `shown`, and these spellings.
    pub fn write(spellings: impl IntoIterator<Item: AsRef<str>>, shown: &str) -> String {
        let spellings = spellings.into_iter().map(|it| [SEPARATOR, it.as_ref()].concat());
        spellings.chain([SEPARATOR, shown].map(String::from)).collect()
    }
}

/// The control tokens that a request spells, in order, with the bytes that each has in its reply. Those are a
/// [`TokenText`], or under version 2 of prompts just the token's spelling, which the reply then shows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpeltTokens(Vec<(Token, String)>);

impl SpeltTokens {
    /// The bytes of `token`, if it is one of these.
    pub fn bytes(&self, token: Token) -> Option<&[u8]> {
        let index = self.0.binary_search_by_key(&token, |it| it.0).ok()?;
        Some(self.0[index].1.as_bytes())
    }

    /// The length of all their spellings.
    pub fn length_in_bytes(&self) -> usize {
        self.0.iter().map(|(_, spelling)| spelling.len()).sum()
    }
}

impl Request {
    /// Has the stop strings and the biases apply to the special tokens that they name.
    pub(crate) fn apply_to_special_tokens(&mut self, chat: &Chat, tokenizer: &dyn Tokenizer) {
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
        if chat.settings.prompt_version < PromptVersion::V3 {
            others.retain(|(token, _)| tokenizer.bytes(*token).is_empty());
            others.sort();
            others.dedup();
            return self.spell(others);
        }
        // A stop string that is only an end token has nothing to cut.
        let after_text = ends.into_iter().filter(|(_, spelling)| {
            self.stop.iter().any(|text| text.ends_with(spelling) && text != spelling)
        });
        others.extend(after_text.map(|(_, spelling)| (tokenizer.end_of_reply(), spelling)));
        // A prompt that was sent as text is echoed with its control tokens as they were spelt.
        let echoed = chat.messages.iter().filter(|_| chat.echo && chat.form == PromptForm::Text);
        let mut spellings = BTreeMap::<_, BTreeSet<_>>::new();
        for (token, spelling) in
            echoed.flat_map(|it| tokenizer.control_tokens_in(&it.content)).chain(others)
        {
            spellings.entry(token).or_default().insert(spelling);
        }
        let written = |(token, spellings)| {
            (token, TokenText::write(spellings, &String::from_utf8_lossy(tokenizer.bytes(token))))
        };
        self.spell(spellings.into_iter().map(written).collect());
    }

    /// Makes these its [`SpeltTokens`]. The log fixes a request's fields, so the tokens are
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

    /// The control tokens that it spells.
    pub fn spelt_tokens(&self) -> SpeltTokens {
        let entries = self.stop.iter().skip_while(|text| !text.is_empty()).skip(1);
        let read = |entry: &String| {
            let (id, spelling) = entry.split_once(' ')?;
            Some((Token(id.parse().ok()?), spelling.to_owned()))
        };
        SpeltTokens(entries.map(read).collect::<Option<_>>().unwrap_or_default())
    }
}
