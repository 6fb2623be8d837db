//! Keeping a chat's texts from spelling a *marker*, such as `<tool_response>`: a tag that gives a
//! prompt its structure, and is not a control token.
//!
//! If a marker is an added token, it is tokenized like any other text wherever such a text has its
//! opening bracket. If it is plain text to the model, only other text can differ from it, so it gets a space.
//! Both kinds are looked for in the rendered prompt, since a template may delete or join parts of messages.
//!
//! System messages may spell any marker. What the assistant said may spell those that a reply can hold, such as
//! `<think>`, but none that stands between messages. Before version 3 of prompts, only users' messages, tools'
//! results and names are guarded.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};
use std::sync::LazyLock;

use model::json_text::map_strings;
use model::{Message, PromptOptions, REPLY_MARKERS, Role, TAG_OPENERS, Tool, fallback_tags};
use regex::Regex;

use crate::control_tokens::{ControlTokens, SPARE};
use crate::{Error, Piece};

/// Such as `<tool_call>`, `<|user|>` or `[/INST]`.
static TAG: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"</?\|?[A-Za-z_][A-Za-z0-9_]*\|?>|\[/?[A-Z][A-Z_]{2,}\]").expect("it is valid")
});

/// These too, and others such as `<seed:think>`, and the start of one that has a value, such as `<function=`.
static RENDERED_TAG: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"</?[|｜]?[A-Za-z_][\w:▁-]*(?:[|｜]?>|=| \w+=)|\[/?[A-Z][A-Z_]{2,}\]";
    Regex::new(pattern).expect("it is valid")
});

pub(crate) struct Markers {
    tokens: BTreeSet<String>,
    /// The tags that the template's source spells, and that are not tokens.
    plain: BTreeSet<String>,
    /// Those, and the ones that it builds from parts.
    all_plain: BTreeSet<String>,
    /// The markers that the assistant may spell.
    in_replies: BTreeSet<String>,
}

/// The texts of a chat, as its template is to get them.
pub(crate) struct GuardedChat {
    pub(crate) messages: Vec<Message>,
    pub(crate) tools: Vec<Tool>,
    pub(crate) arguments: Option<String>,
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
        Self { tokens, all_plain: plain.clone(), plain, in_replies: BTreeSet::new() }
    }

    /// Learns the tags in `all` the text of some rendered samples, and which of them stand `between_messages`.
    pub(crate) fn learn(&mut self, all: &str, between_messages: &str, controls: &ControlTokens) {
        let tags = RENDERED_TAG.find_iter(all).map(|it| it.as_str());
        self.all_plain.extend(tags.filter(|it| !self.tokens.contains(*it)).map(String::from));
        // A tag with a bar may be that of a speaker whom the samples lack.
        let is_in_replies = |it: &&String| {
            !between_messages.contains(*it)
                && !it.contains(['|', '｜'])
                && !it.ends_with("tool_response>")
        };
        let others = self.tokens.iter().chain(&self.all_plain).filter(is_in_replies);
        let usual = REPLY_MARKERS.into_iter().flat_map(|marker| controls.spellings_of(marker));
        self.in_replies = others.cloned().chain(usual.map(String::from)).collect();
    }

    pub(crate) fn is_token(&self, spelling: &str) -> bool {
        self.tokens.contains(spelling)
    }

    /// The chat as the template is to get it, and the guard that must then finish its prompt.
    pub(crate) fn guard_chat(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(GuardedChat, Guard<'_>), Error> {
        let mut guard = self.new_guard(&self.all_plain, messages, options)?;
        guard.expect_escapes();
        let any = |text: &str| guard.with_gaps(text, |_| false);
        let reply =
            |text: &str| guard.with_gaps(text, |at| begins_with_one_of(&self.in_replies, at));
        let mut messages = messages.to_vec();
        for message in &mut messages {
            match message.role {
                Role::System => {}
                Role::User | Role::Tool => message.content = any(&message.content),
                Role::Assistant => message.content = reply(&message.content),
            }
            message.reasoning = message.reasoning.as_deref().map(reply);
            message.name = message.name.as_deref().map(any);
            message.tool_call_id = message.tool_call_id.as_deref().map(any);
            for call in &mut message.tool_calls {
                (call.id, call.name) = (any(&call.id), any(&call.name));
                call.arguments = map_strings(&call.arguments, reply);
            }
        }
        let tool = |it: &Tool| Tool {
            name: any(&it.name),
            description: any(&it.description),
            parameters: map_strings(&it.parameters, any),
        };
        let tools = options.tools.iter().map(tool).collect();
        let arguments = options.arguments.map(|json| map_strings(json, any));
        Ok((GuardedChat { messages, tools, arguments }, guard))
    }

    /// The same under version 2 of prompts.
    pub(crate) fn guard(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Message>, Guard<'_>), Error> {
        let guard = self.new_guard(&self.plain, messages, options)?;
        let guarded = |text: &str| guard.with_gaps(text, |_| false);
        let mut messages = messages.to_vec();
        for message in &mut messages {
            message.name = message.name.as_deref().map(guarded);
            if message.role.is_untrusted() {
                message.content = guarded(&message.content);
            }
        }
        Ok((messages, guard))
    }

    fn new_guard<'a>(
        &self,
        plain: &'a BTreeSet<String>,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<Guard<'a>, Error> {
        let gap = unused_character(messages, options)?;
        let fallback = fallback_tags(messages, options).iter().filter(|it| !self.is_token(it));
        let plain = BTreeSet::from_iter(plain.iter().map(|it| &**it).chain(fallback.copied()));
        let markers = self.tokens.iter().map(|it| &**it).chain(plain.iter().copied());
        let begins_marker = |opener: &char| markers.clone().any(|it| it.starts_with(*opener));
        let openers = Vec::from_iter(TAG_OPENERS.into_iter().filter(begins_marker));
        Ok(Guard { gap, escaped_gaps: Vec::new(), openers, plain })
    }
}

/// Finds the brackets of the guarded texts in one chat's rendered prompt.
pub(crate) struct Guard<'a> {
    /// Follows each of their brackets that could begin a marker. The chat does not otherwise hold it.
    gap: char,
    /// The other ways in which a template may have written it.
    escaped_gaps: Vec<String>,
    /// The brackets with which a marker begins.
    openers: Vec<char>,
    /// The markers that are plain text in this chat's prompt.
    plain: BTreeSet<&'a str>,
}

impl Guard<'_> {
    /// A template may print tools and arguments as Python's values, or as JSON that is all ASCII.
    fn expect_escapes(&mut self) {
        let mut units = [0; 2];
        let in_json = self.gap.encode_utf16(&mut units).iter().map(|unit| format!("\\u{unit:04x}"));
        self.escaped_gaps = vec![format!("\\U{:08x}", u32::from(self.gap)), in_json.collect()];
    }

    /// `text` with a gap after each bracket, unless the text from that bracket on `is_allowed`.
    fn with_gaps(&self, text: &str, is_allowed: impl Fn(&str) -> bool) -> String {
        let with_gap = |(at, it)| {
            let is_guarded = self.openers.contains(&it) && !is_allowed(&text[at..]);
            [Some(it), is_guarded.then_some(self.gap)]
        };
        text.char_indices().flat_map(with_gap).flatten().collect()
    }

    /// Cuts a prompt's text after each of those brackets (see [`Piece::Text`]), and puts a space after any
    /// that begins a plain marker.
    pub(crate) fn cut(&self, prompt: Vec<Piece>) -> Vec<Piece> {
        let parts = |piece| match piece {
            Piece::Text(text) => self.cut_text(text),
            control => vec![control],
        };
        prompt.into_iter().flat_map(parts).collect()
    }

    fn cut_text(&self, mut text: String) -> Vec<Piece> {
        for escaped in &self.escaped_gaps {
            for opener in &self.openers {
                text =
                    text.replace(&format!("{opener}{escaped}"), &format!("{opener}{}", self.gap));
            }
        }
        let (whole, mut done) = (text.replace(self.gap, ""), 0);
        let piece = |part: &str| {
            let is_in_marker = whole[..done].ends_with(TAG_OPENERS)
                && begins_with_one_of(&self.plain, &whole[done - 1..]);
            done += part.len();
            Piece::Text(if is_in_marker { format!(" {part}") } else { part.into() })
        };
        text.split(self.gap).map(piece).collect()
    }
}

fn begins_with_one_of<Tag: Borrow<str> + Ord>(tags: &BTreeSet<Tag>, text: &str) -> bool {
    // No tag is the beginning of another, so only the last one that sorts before the text can begin it.
    let candidate = tags.range::<str, _>((Unbounded, Included(text))).next_back();
    candidate.is_some_and(|tag| text.starts_with(tag.borrow()))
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
