//! Keeping users' and tools' text from spelling a *marker*, such as `<tool_response>`: a tag that gives a
//! prompt its structure, and is not a control token.
//!
//! If a marker is an added token, it is tokenized like any other text wherever a user or a tool wrote its
//! opening bracket. If it is plain text to the model, only other text can differ from it, so it gets a space.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use model::{Message, REPLY_MARKERS, TAG_OPENERS, with_spaced_tags};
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

    /// The chat as the template is to get it. Each bracket of a user's or a tool's that could begin a token
    /// is followed by the character that is also returned, for [`cut`] to find.
    pub(crate) fn guard(
        &self,
        messages: &[Message],
        options: &model::PromptOptions,
    ) -> Result<(Vec<Message>, char), Error> {
        let gap = unused_character(messages, options)?;
        let begins_token = |opener: &char| self.tokens.iter().any(|it| it.starts_with(*opener));
        let openers = Vec::from_iter(TAG_OPENERS.into_iter().filter(begins_token));
        let guarded = |text: &str| {
            let spaced = with_spaced_tags(text, |tag| self.plain.contains(tag));
            let with_gap = |it| [Some(it), openers.contains(&it).then_some(gap)];
            spaced.chars().flat_map(with_gap).flatten().collect::<String>()
        };
        let mut messages = messages.to_vec();
        for message in &mut messages {
            message.name = message.name.as_deref().map(guarded);
            if message.role.is_untrusted() {
                message.content = guarded(&message.content);
            }
        }
        Ok((messages, gap))
    }
}

/// Cuts a prompt's text at each `gap`. See [`Piece::Text`].
pub(crate) fn cut(prompt: Vec<Piece>, gap: char) -> Vec<Piece> {
    let parts = |piece| match piece {
        Piece::Text(text) => text.split(gap).map(|part| Piece::Text(part.into())).collect(),
        control => vec![control],
    };
    prompt.into_iter().flat_map(parts).collect()
}

fn may_be_html(token: &str) -> bool {
    let name = token.strip_prefix('<').and_then(|it| it.strip_suffix('>'));
    name.is_some_and(|it| it.trim_start_matches('/').bytes().all(|it| it.is_ascii_alphanumeric()))
}

fn unused_character(messages: &[Message], options: &model::PromptOptions) -> Result<char, Error> {
    let tools = options.tools.iter().flat_map(|it| [&it.description, &it.parameters]);
    let characters =
        messages.iter().flat_map(Message::texts).chain(tools).flat_map(|it| it.chars());
    let taken = BTreeSet::from_iter(characters.filter(|it| SPARE.contains(it)));
    SPARE.rev().find(|it| !taken.contains(it)).ok_or_else(|| {
        Error::Broken("it holds too many code points that are not characters".into())
    })
}
