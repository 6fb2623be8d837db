//! Splitting a reply's text into reasoning, content and tool calls, as it arrives.

use std::mem;

use serde::{Deserialize, Serialize};

use crate::call_reader::{ArgumentScan, ReadCall, begins_with};
use crate::harmony::{self, Header};
use crate::{CallFormat, ToolCall, gemma};

/// Opens a thinking model's reasoning.
pub const THINK_OPEN: &str = "<think>";
/// Closes it.
pub const THINK_CLOSE: &str = "</think>";
/// The control tokens whose text appears in a reply, because they mark where reasoning or a tool
/// call begins and ends. Other control tokens have no text in a reply, apart from those of the
/// model's [`Dialect`](crate::Dialect).
pub const REPLY_MARKERS: [&str; 7] =
    [THINK_OPEN, THINK_CLOSE, "<tool_call>", "</tool_call>", "[TOOL_CALLS]", "[CALL_ID]", "[ARGS]"];

/// What one reply may hold besides plain text. It is determined by the chat template that wrote the
/// prompt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyFormat {
    /// Whether it begins with reasoning.
    pub reasoning: Reasoning,
    /// Set if tools were offered.
    pub calls: Option<Box<CallFormat>>,
    /// Whether the answer must be either tool calls or JSON. If so, text inside the JSON that looks
    /// like a call is not one.
    pub json: Json,
}

/// Whether an answer must be JSON. The first two have the encoding of the `bool` that earlier releases have here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Json {
    /// It is free text.
    #[default]
    No,
    /// It is JSON, which a stop string may cut short.
    UpToAStop,
    /// It is JSON, in which stop strings mean nothing. Only version 3 of prompts makes this.
    Whole,
}

impl From<bool> for Json {
    fn from(is_json: bool) -> Self {
        if is_json { Self::UpToAStop } else { Self::No }
    }
}

/// Whether a reply begins with reasoning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reasoning {
    /// It does not.
    #[default]
    None,
    /// It does if it begins with [`THINK_OPEN`].
    Possible,
    /// The prompt ended with [`THINK_OPEN`].
    Begun,
    /// It does if it begins with [`gemma::THOUGHT_OPEN`].
    PossibleInGemma,
    /// The prompt ended with [`gemma::THOUGHT_OPEN`].
    BegunInGemma,
    /// The reply is a series of [Harmony's messages](harmony), whose headers say what they hold.
    InHarmony,
}

impl Reasoning {
    /// The texts that open the reasoning and close it.
    pub fn tags(self) -> [&'static str; 2] {
        match self {
            Self::None | Self::Possible | Self::Begun => [THINK_OPEN, THINK_CLOSE],
            Self::PossibleInGemma | Self::BegunInGemma => {
                [gemma::THOUGHT_OPEN, gemma::THOUGHT_CLOSE]
            }
            Self::InHarmony => ["<|channel|>analysis<|message|>", harmony::NEXT],
        }
    }
}

/// The parts of a reply that some newly arrived text has made certain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReplyParts {
    /// The model's thinking.
    pub reasoning: String,
    /// Its answer.
    pub content: String,
    /// A call comes only once it is whole, so that its arguments always fit their schema.
    pub calls: Vec<ToolCall>,
}

/// Reads one reply. What it finds does not depend on how the text was cut up.
#[derive(Clone, Serialize)]
pub struct ReplyParser {
    format: ReplyFormat,
    section: Section,
    /// Text that cannot be assigned to reasoning, content or a call until more arrives.
    held: String,
    /// Follows the arguments of the call that is held.
    scan: ArgumentScan,
    /// Makes calls' ids, from a digest of the reply's seed, its prompt's length and the calls so
    /// far.
    #[serde(skip)]
    ids: Option<Box<blake3::Hasher>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
enum Section {
    MaybeReasoning,
    Reasoning,
    AfterReasoning,
    MaybeCalls,
    ContentOrCalls,
    Content,
    FirstCall,
    LaterCall,
    /// These three are Harmony's.
    Header,
    Analysis,
    Preamble,
}

impl ReplyFormat {
    /// The reply is all content.
    pub fn is_plain(&self) -> bool {
        self.reasoning == Reasoning::None && self.calls.is_none()
    }
}

impl ReplyParts {
    /// Adds what came next.
    pub fn extend(&mut self, next: &Self) {
        self.reasoning += &next.reasoning;
        self.content += &next.content;
        self.calls.extend_from_slice(&next.calls);
    }
}

impl ReplyParser {
    /// For a reply that has no text yet.
    pub fn new(format: ReplyFormat, seed: i64, prompt_tokens: u32) -> Self {
        let section = match format.reasoning {
            Reasoning::None => answer_section(&format),
            Reasoning::Possible | Reasoning::PossibleInGemma => Section::MaybeReasoning,
            Reasoning::Begun | Reasoning::BegunInGemma => Section::Reasoning,
            Reasoning::InHarmony => Section::Header,
        };
        let mut ids = format.calls.is_some().then(Box::<blake3::Hasher>::default);
        if let Some(ids) = &mut ids {
            ids.update(&seed.to_le_bytes()).update(&prompt_tokens.to_le_bytes());
        }
        Self { format, section, held: String::new(), scan: ArgumentScan::default(), ids }
    }

    /// Whether the next token is part of the reasoning.
    pub fn is_reasoning(&self) -> bool {
        matches!(self.section, Section::Reasoning | Section::Analysis)
    }

    /// What [`Self::is_reasoning`] would say after `text` had been pushed.
    pub(crate) fn is_reasoning_after(&self, text: &str) -> bool {
        let may_begin =
            matches!(self.section, Section::MaybeReasoning | Section::Header | Section::Preamble);
        if text.is_empty() || !(may_begin || self.is_reasoning()) {
            return self.is_reasoning();
        }
        let mut ahead = self.clone();
        ahead.push(text.into());
        ahead.is_reasoning()
    }

    /// The text that it holds back, if ordinary text that came next would make that a part of the answer.
    pub(crate) fn held_of_answer(&self) -> Option<&str> {
        use Section::*;
        let is_answer = match self.section {
            Content | ContentOrCalls | Preamble | AfterReasoning => true,
            MaybeReasoning | MaybeCalls | Header => self.held.is_empty(),
            Reasoning | Analysis | FirstCall | LaterCall => false,
        };
        is_answer.then_some(&self.held)
    }

    pub(crate) fn has_reached_calls(&self) -> bool {
        matches!(self.section, Section::FirstCall | Section::LaterCall)
    }

    /// Takes more text.
    pub fn push(&mut self, text: String) -> ReplyParts {
        if self.section == Section::Content {
            return ReplyParts { content: text, ..ReplyParts::default() };
        }
        self.held += &text;
        let mut parts = ReplyParts::default();
        while let Some(next) = self.read_section(&mut parts) {
            self.section = next;
        }
        parts
    }

    /// The reply is over: returns what was held back. An unfinished call is dropped.
    pub fn finish(&mut self) -> ReplyParts {
        let (held, none) = (mem::take(&mut self.held), ReplyParts::default());
        match self.section {
            Section::Analysis | Section::Preamble if held.starts_with(harmony::END) => none,
            Section::Reasoning | Section::Analysis => ReplyParts { reasoning: held, ..none },
            Section::FirstCall | Section::LaterCall | Section::Header => none,
            Section::MaybeReasoning if held.starts_with(gemma::CHANNEL) => none,
            // There is no free text, so what is held is the start of a tag.
            Section::MaybeReasoning | Section::MaybeCalls if self.format.json != Json::No => none,
            _ => ReplyParts { content: held, ..none },
        }
    }

    /// Moves as much of the held text as possible into `parts`. If that ends the present section,
    /// returns the next.
    fn read_section(&mut self, parts: &mut ReplyParts) -> Option<Section> {
        let Self { format, held, scan, ids, .. } = self;
        let trigger = || format.calls.as_ref().map_or("", |calls| calls.trigger());
        let [open, close] = format.reasoning.tags();
        match self.section {
            Section::Header => read_header(held, format.calls.as_deref()),
            Section::Analysis => move_past(held, close, &mut parts.reasoning, Section::Header),
            Section::Preamble => move_past(held, close, &mut parts.content, Section::Header),
            Section::MaybeReasoning if begins_with(held, open)? => {
                held.drain(..open.len());
                Some(Section::Reasoning)
            }
            Section::MaybeReasoning => Some(answer_section(format)),
            Section::Reasoning => {
                move_past(held, close, &mut parts.reasoning, Section::AfterReasoning)
            }
            Section::AfterReasoning => {
                *held = held.trim_start_matches('\n').to_owned();
                (!held.is_empty()).then(|| answer_section(format))
            }
            Section::MaybeCalls if begins_with(held, trigger())? => Some(Section::FirstCall),
            Section::MaybeCalls => Some(Section::Content),
            Section::ContentOrCalls => {
                move_until(held, trigger(), &mut parts.content).then_some(Section::FirstCall)
            }
            Section::Content => {
                parts.content += &mem::take(held);
                None
            }
            Section::FirstCall | Section::LaterCall => {
                let is_first = self.section == Section::FirstCall;
                let ReadCall { name, arguments, rest } =
                    format.calls.as_ref()?.read(held, is_first, scan)?;
                let digest =
                    ids.as_mut()?.update(name.as_bytes()).update(arguments.as_bytes()).finalize();
                let id = format!("call_{}", &digest.to_hex()[..24]);
                parts.calls.push(ToolCall { id, name: name.into(), arguments });
                (*held, *scan) = (rest.to_owned(), ArgumentScan::default());
                Some(Section::LaterCall)
            }
        }
    }
}

fn answer_section(format: &ReplyFormat) -> Section {
    match (&format.calls, format.json) {
        (None, _) => Section::Content,
        (Some(_), Json::UpToAStop | Json::Whole) => Section::MaybeCalls,
        (Some(_), Json::No) => Section::ContentOrCalls,
    }
}

/// Removes one of Harmony's headers from `held`, once it is whole, and returns its message's section.
fn read_header(held: &mut String, calls: Option<&CallFormat>) -> Option<Section> {
    let (header, length) = Header::read(held, calls.is_some())?;
    let (section, replacement) = match header {
        Header::Reasoning => (Section::Analysis, String::new()),
        Header::Preamble => (Section::Preamble, String::new()),
        Header::Answer => (Section::Content, String::new()),
        // A call's header has several spellings, of which the format has one.
        Header::Call(name) => (Section::FirstCall, [&calls?.open, name, &calls?.middle].concat()),
    };
    held.replace_range(..length, &replacement);
    Some(section)
}

/// Calls [`move_until`]. Once the whole marker has come, drops it and returns the `next` section.
fn move_past(
    held: &mut String,
    marker: &str,
    settled: &mut String,
    next: Section,
) -> Option<Section> {
    move_until(held, marker, settled).then(|| {
        held.drain(..marker.len());
        next
    })
}

/// Moves to `settled` what comes before `marker`, or before what may turn out to be it. Says
/// whether `held` now begins with the whole marker.
fn move_until(held: &mut String, marker: &str, settled: &mut String) -> bool {
    let may_begin = |&at: &usize| begins_with(&held[at..], marker) != Some(false);
    let start = held.char_indices().map(|(at, _)| at).find(may_begin);
    settled.extend(held.drain(..start.unwrap_or(held.len())));
    held.starts_with(marker)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Parsing all that is held at each piece would read half a terabyte.
    #[test]
    fn a_long_call_is_read_in_time_proportional_to_its_length() {
        let calls = CallFormat::fallback();
        let head = format!("{}f{}", calls.open, calls.middle);
        let format = ReplyFormat { calls: Some(Box::new(calls)), ..ReplyFormat::default() };
        let mut parser = ReplyParser::new(format, 0, 0);
        let items = std::iter::repeat_n(r#"{"}\"\\": {}}, "#, 250_000);
        let pieces = [r#"{"a": ["#].into_iter().chain(items).chain(["0]}"]);
        let mut parts = parser.push(head);
        pieces.clone().for_each(|piece| parts.extend(&parser.push(piece.into())));
        assert_eq!(parts.calls.len(), 1);
        assert!(parts.calls[0].arguments == pieces.collect::<String>());
    }

    #[test]
    fn so_is_a_long_call_whose_arguments_are_between_tags() {
        let (open, separator, close) = ("<p=".into(), ">\n".into(), "\n</p>\n".into());
        let tags = crate::ParameterTags { open, separator, close, texts: Vec::new() };
        let calls =
            CallFormat { arguments: crate::Arguments::Tagged(tags), ..CallFormat::fallback() };
        let head = format!("{}f{}<p=a>\n", calls.open, calls.middle);
        let format = ReplyFormat { calls: Some(Box::new(calls)), ..ReplyFormat::default() };
        let mut parser = ReplyParser::new(format, 0, 0);
        let value = std::iter::repeat_n("é\n</p é\n</p é ", 250_000);
        let others = ["\n</", "p>\n<p", "=b>", "\n1"].into_iter().cycle().take(100_000);
        let mut parts = parser.push(head);
        for piece in value.clone().chain(others).chain(["\n</p>\n", "}"]) {
            parts.extend(&parser.push(piece.into()));
        }
        let expected = serde_json::json!({"a": value.collect::<String>(), "b": 1}).to_string();
        assert!(parts.calls.len() == 1 && parts.calls[0].arguments == expected);
    }
}
