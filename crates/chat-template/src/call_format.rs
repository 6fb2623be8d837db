//! Learning how a model spells tool calls, by having its template render some.
//!
//! The calls in the sample chats have names and values that no template contains. Whatever the template
//! writes around those is the format.

use model::{
    Arguments, CallFormat, CallId, Dialect, Message, ParameterTags, PromptOptions, REPLY_MARKERS,
    Role, THINK_CLOSE, Tool, ToolCall, gemma, harmony,
};

use crate::{ChatTemplate, Error, Piece, described_calls, spell};

const NAMES: [&str; 2] = ["probe_first", "probe_second"];
const DESCRIPTION: &str = "probe description";
const ANSWER: &str = "probe answer";
const ID: &str = "probe1234";
const KEYS: [&str; 2] = ["probe_a", "probe_b"];
const VALUES: [&str; 2] = ["probe x", "4242"];
const ARGUMENTS: &str = r#"{"probe_a": "probe x", "probe_b": 4242}"#;

/// Why a model is not offered its tools in a format of its own. Unless its template is broken, it gets
/// the [fallback format](CallFormat::fallback).
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoCallFormat {
    /// The model was probably never trained to call tools.
    #[error("the model's chat template ignores them")]
    ToolsIgnored,
    /// The template lists tools, so the model may have a format that the template does not show.
    #[error("the model's chat template does not write calls in a form that can be read")]
    Unreadable,
    /// The template fails on tools without meaning to, so chats that have any are refused.
    #[error("the model's chat template fails on them: {0}")]
    Broken(String),
}

impl ChatTemplate {
    /// Whether the template refuses the ids that this service gives to calls.
    fn refuses_long_ids(&self) -> Result<bool, Error> {
        Ok(self.render_sample(Some(calls(&NAMES[..1], "call_0123456789abcdef")))?.is_none())
    }

    /// Works out the model's format for calls, or why it has none. The outer error means that the
    /// template failed on a sample.
    pub(crate) fn learn_call_format(&mut self) -> Result<Result<CallFormat, NoCallFormat>, Error> {
        let offer = spell(&self.render_sample(None)?.unwrap_or_default());
        if !offer.contains(DESCRIPTION) {
            return Ok(Err(NoCallFormat::ToolsIgnored));
        }
        match self.dialect {
            Dialect::Harmony => return Ok(Ok(harmony::call_format())),
            Dialect::Gemma => return Ok(Ok(gemma::call_format())),
            Dialect::Usual => {}
        }
        self.needs_short_ids = self.refuses_long_ids()?;
        let answer = self.render_sample(Some(Message::new(Role::Assistant, ANSWER)))?;
        let answer = spell(&answer.unwrap_or_default());
        let header = answer.split(ANSWER).next().unwrap_or_default();
        let reply = |names| -> Result<_, Error> {
            Ok(self.render_sample(Some(calls(names, ID)))?.map(|chat| reply_text(&chat, header)))
        };
        let (one, two) = (reply(&NAMES[..1])?, reply(&NAMES)?);
        if one.as_ref().is_some_and(|reply| !reply.contains(NAMES[0])) && self.shows_results()? {
            self.described_format = described_calls::format(&offer);
        }
        Ok(one.and_then(|one| infer(&one, two.as_deref())).ok_or(NoCallFormat::Unreadable))
    }

    fn shows_results(&self) -> Result<bool, Error> {
        let prompt = self.render_sample(Some(Message::new(Role::Tool, ANSWER)))?;
        Ok(prompt.is_some_and(|prompt| spell(&prompt).contains(ANSWER)))
    }

    /// A chat that offers tools, and has a question and perhaps a reply. `None` if it is refused.
    fn render_sample(&self, reply: Option<Message>) -> Result<Option<Vec<Piece>>, Error> {
        let tools = NAMES.map(|name| Tool {
            name: name.into(),
            description: DESCRIPTION.into(),
            parameters: r#"{"type": "object", "properties": {}}"#.into(),
        });
        let options = PromptOptions { tools: &tools, ..PromptOptions::default() };
        let chat: Vec<_> = [Message::new(Role::User, "Hello")].into_iter().chain(reply).collect();
        self.try_render(&chat, &options, chat.len() == 1)
    }
}

fn calls(names: &[&str], id: &str) -> Message {
    let call =
        |&name: &&str| ToolCall { id: id.into(), name: name.into(), arguments: ARGUMENTS.into() };
    Message { tool_calls: names.iter().map(call).collect(), ..Message::new(Role::Assistant, "") }
}

/// The text of a chat's last reply. `header` is what the template writes before a reply that has no calls.
///
/// It ends at the first control token that has no text in a reply, since a client is never sent those.
fn reply_text(chat: &[Piece], header: &str) -> String {
    let whole = spell(chat);
    let shared = whole.chars().zip(header.chars()).take_while(|(ours, theirs)| ours == theirs);
    let start: usize = shared.map(|(character, _)| character.len_utf8()).sum();
    let mut end = 0;
    for piece in chat {
        let is_hidden = matches!(piece, Piece::Control(_, it) if !REPLY_MARKERS.contains(&&**it));
        if is_hidden && end + piece.spelling().len() > start {
            break;
        }
        end += piece.spelling().len();
    }
    // Some templates put empty reasoning before the last turn.
    let reply = whole.get(start..end).and_then(|reply| reply.rsplit(THINK_CLOSE).next());
    reply.unwrap_or_default().trim().into()
}

/// The format of a reply that has `one` call, and of one that has `two` if the template allows that.
fn infer(one: &str, two: Option<&str>) -> Option<CallFormat> {
    let (open, rest) = one.split_once(NAMES[0])?;
    let (middle, arguments, end_of_arguments) = match rest.split_once(ARGUMENTS) {
        Some((middle, _)) => (middle, Arguments::Json, ARGUMENTS.to_owned()),
        None => {
            let (middle, tags) = infer_tags(rest)?;
            let end = [VALUES[1], &tags.close].concat();
            (middle, Arguments::Tagged(tags), end)
        }
    };
    let close = rest.split_once(&end_of_arguments)?.1;
    let between =
        two.and_then(|two| Some(two.split_once(&end_of_arguments)?.1.split_once(NAMES[1])?.0));
    let id = infer_id(middle, true).or_else(|| infer_id(close, false));
    let without_id = |text: &str| match &id {
        Some(id) => {
            text.strip_prefix(&[&id.open, ID, &id.close].concat()).unwrap_or(text).to_owned()
        }
        None => text.to_owned(),
    };
    let (middle, between, close) = (without_id(middle), between.map(without_id), without_id(close));
    let ends_a_name = middle.starts_with(['"', '>', '(', '[', '{', ' ', '\n']);
    let has_no_sample = ![open, &middle, &close].iter().any(|text| text.contains("probe"));
    let format = CallFormat { open: open.into(), middle, between, close, id, arguments };
    (!open.is_empty() && ends_a_name && has_no_sample).then_some(format)
}

/// For arguments that are each written between tags, as in `<parameter=KEY>\nVALUE\n</parameter>\n`.
/// `text` follows a function's name. Also returns what comes between that name and the first tag.
fn infer_tags(text: &str) -> Option<(&str, ParameterTags)> {
    let (before, rest) = text.split_once(KEYS[0])?;
    let (middle, open) = before.split_at(before.rfind('<')?);
    let (separator, rest) = rest.split_once(VALUES[0])?;
    // The second value is a number, and must have the same tags as the first, which is a string.
    let close = rest.split_once(&[open, KEYS[1], separator, VALUES[1]].concat())?.0;
    // The format can be parsed only if the closing tag has a line break. A value that is not text
    // is written as JSON with no line break, so it can then never contain the tag.
    let can_be_read = !separator.is_empty() && close.contains('\n') && !close.trim().is_empty();
    let (open, separator, close) = (open.into(), separator.into(), close.into());
    can_be_read.then_some((middle, ParameterTags { open, separator, close, texts: Vec::new() }))
}

/// The spelling of the id with which `text` begins, as in `, "id": "ID"` or `[CALL_ID]ID`.
fn infer_id(text: &str, follows_name: bool) -> Option<CallId> {
    let open = text.split_once(ID)?.0;
    let close = if open.ends_with('"') { "\"" } else { "" };
    let id = CallId { open: open.into(), close: close.into(), follows_name };
    // A model may leave the id out, so the call must be well formed without it. That fails if the
    // id's spelling begins with the quote that closes the name.
    (!open.is_empty() && !open.starts_with('"')).then_some(id)
}
