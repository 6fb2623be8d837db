//! Keeping users' and tools' text from spelling a *marker*, such as `<tool_response>`: a tag that gives a
//! prompt its structure, and is not a control token.
//!
//! If a marker is an added token, it is tokenized like any other text wherever a user or a tool wrote its
//! opening bracket. If it is plain text to the model, only other text can differ from it, so it gets a space.
//! Both kinds are looked for in the rendered prompt, since a template may delete or join parts of messages.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};
use std::sync::LazyLock;

use model::{Message, PromptOptions, REPLY_MARKERS, TAG_OPENERS, fallback_tags};
use regex::Regex;

use crate::control_tokens::{ControlTokens, SPARE};
use crate::{Error, Piece};

/// Such as `<tool_call>`, `<|user|>` or `[/INST]`.
static TAG: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"</?\|?[A-Za-z_][A-Za-z0-9_]*\|?>|\[/?[A-Z][A-Z_]{2,}\]").expect("it is valid")
});

pub(crate) struct Markers {
    tokens: BTreeSet<String>,
    /// The tags that the template writes, and that are not tokens.
    plain: BTreeSet<String>,
}

impl Markers {
    pub(crate) fn new(source: &str, controls: &ControlTokens) -> Self {
        let mut plain = BTreeSet::from_iter(TAG.find_iter(source).map(|it| it.as_str().to_owned()));
        // Some vocabularies have a token for each of HTML's elements, and those are ordinary text.
        let is_marker = |token: &&String| {
            let is_text = may_be_html(token) && !plain.contains(*token);
            token.starts_with(TAG_OPENERS) && (!is_text || REPLY_MARKERS.contains(&token.as_str()))
        };
        let tokens = controls.added.iter().filter(is_marker).cloned().collect();
        for token in controls.added.iter().chain(controls.all.iter().map(|(_, it)| it)) {
            plain.remove(token);
        }
        Self { tokens, plain }
    }

    pub(crate) fn is_token(&self, spelling: &str) -> bool {
        self.tokens.contains(spelling)
    }

    /// The chat as the template is to get it, and the guard that must then finish its prompt.
    pub(crate) fn guard(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Message>, Guard<'_>), Error> {
        let gap = unused_character(messages, options)?;
        let fallback = fallback_tags(messages, options).iter().filter(|it| !self.is_token(it));
        let plain = BTreeSet::from_iter(self.plain.iter().map(|it| &**it).chain(fallback.copied()));
        let markers = self.tokens.iter().map(|it| &**it).chain(plain.iter().copied());
        let begins_marker = |opener: &char| markers.clone().any(|it| it.starts_with(*opener));
        let openers = Vec::from_iter(TAG_OPENERS.into_iter().filter(begins_marker));
        let guarded = |text: &str| {
            let with_gap = |it| [Some(it), openers.contains(&it).then_some(gap)];
            text.chars().flat_map(with_gap).flatten().collect::<String>()
        };
        let mut messages = messages.to_vec();
        for message in &mut messages {
            message.name = message.name.as_deref().map(guarded);
            if message.role.is_untrusted() {
                message.content = guarded(&message.content);
            }
        }
        Ok((messages, Guard { gap, plain }))
    }
}

/// Finds the brackets that users and tools wrote in one chat's rendered prompt.
pub(crate) struct Guard<'a> {
    /// Follows each of their brackets that could begin a marker. The chat does not otherwise hold it.
    gap: char,
    /// The markers that are plain text in this chat's prompt.
    plain: BTreeSet<&'a str>,
}

impl Guard<'_> {
    /// Cuts a prompt's text after each of those brackets (see [`Piece::Text`]), and puts a space after any
    /// that begins a plain marker.
    pub(crate) fn cut(&self, prompt: Vec<Piece>) -> Vec<Piece> {
        let parts = |piece| match piece {
            Piece::Text(text) => self.cut_text(&text),
            control => vec![control],
        };
        prompt.into_iter().flat_map(parts).collect()
    }

    fn cut_text(&self, text: &str) -> Vec<Piece> {
        let (whole, mut done) = (text.replace(self.gap, ""), 0);
        let piece = |part: &str| {
            let is_in_marker = whole[..done].ends_with(TAG_OPENERS)
                && self.begins_plain_marker(&whole[done - 1..]);
            done += part.len();
            Piece::Text(if is_in_marker { format!(" {part}") } else { part.into() })
        };
        text.split(self.gap).map(piece).collect()
    }

    fn begins_plain_marker(&self, text: &str) -> bool {
        // No tag is the beginning of another, so only the last one that sorts before the text can begin it.
        let candidate = self.plain.range::<str, _>((Unbounded, Included(text))).next_back();
        candidate.is_some_and(|tag| text.starts_with(tag))
    }
}

fn may_be_html(token: &str) -> bool {
    let name = token.strip_prefix('<').and_then(|it| it.strip_suffix('>'));
    name.is_some_and(|it| it.trim_start_matches('/').bytes().all(|it| it.is_ascii_alphanumeric()))
}

fn unused_character(messages: &[Message], options: &PromptOptions) -> Result<char, Error> {
    let tools = options.tools.iter().flat_map(|it| [&it.description, &it.parameters]);
    let texts = messages.iter().flat_map(Message::texts).chain(tools).map(String::as_str);
    let characters = texts.chain(options.arguments).flat_map(str::chars);
    let taken = BTreeSet::from_iter(characters.filter(|it| SPARE.contains(it)));
    SPARE.rev().find(|it| !taken.contains(it)).ok_or_else(|| {
        Error::Broken("it holds too many code points that are not characters".into())
    })
}
