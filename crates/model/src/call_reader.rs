//! Reading one tool call from a model's reply, as its text grows.

use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use crate::{Arguments, CallFormat, CallId, ParameterTags, TextParameter, gemma};

/// One call, and the text that follows it.
pub(crate) struct ReadCall<'a> {
    pub(crate) name: &'a str,
    /// A JSON object.
    pub(crate) arguments: String,
    pub(crate) rest: &'a str,
}

/// Follows a call's arguments as their text grows, to tell when they are whole. Parsing them again at
/// every token would take time in proportion to the square of their length.
#[derive(Clone, Default, Serialize)]
pub(crate) struct ArgumentScan {
    scanned_bytes: usize,
    depth: usize,
    in_string: bool,
    after_backslash: bool,
    /// Whether it is between two of Gemma's quotes.
    in_raw_string: bool,
    /// Which part of an argument between tags it has reached.
    tagged: TaggedPart,
}

#[derive(Clone, Copy, Default, Serialize)]
enum TaggedPart {
    #[default]
    Start,
    Key,
    Value,
}

impl ArgumentScan {
    /// Whether `text` is a JSON object that has not closed yet. It must begin with the text of the
    /// previous call. Strings that have no escapes may be between two of a `raw_quote`.
    fn is_unclosed(&mut self, text: &str, raw_quote: Option<&str>) -> bool {
        while let Some(&byte) = text.as_bytes().get(self.scanned_bytes) {
            if self.depth == 0 && (self.scanned_bytes > 0 || byte != b'{') {
                break;
            }
            if let Some(quote) = raw_quote.filter(|it| !self.in_string && it.as_bytes()[0] == byte)
            {
                let Some(is_quote) = begins_with(&text[self.scanned_bytes..], quote) else { break };
                if is_quote {
                    self.in_raw_string = !self.in_raw_string;
                    self.scanned_bytes += quote.len();
                    continue;
                }
            }
            self.scanned_bytes += 1;
            match byte {
                _ if self.in_raw_string => {}
                _ if std::mem::take(&mut self.after_backslash) => {}
                b'\\' => self.after_backslash = true,
                b'"' => self.in_string = !self.in_string,
                b'{' if !self.in_string => self.depth += 1,
                b'}' if !self.in_string => self.depth -= 1,
                _ => {}
            }
        }
        self.depth > 0
    }

    /// The same for arguments between `tags`.
    fn has_more_tags(&mut self, text: &str, tags: &ParameterTags) -> bool {
        loop {
            let rest = &text[self.scanned_bytes..];
            let (marker, next) = match self.tagged {
                TaggedPart::Start => match begins_with(rest, &tags.open) {
                    Some(true) => (&tags.open, TaggedPart::Key),
                    known => return known.is_none(),
                },
                TaggedPart::Key => (&tags.separator, TaggedPart::Value),
                TaggedPart::Value => (&tags.close, TaggedPart::Start),
            };
            let Some(at) = rest.find(marker.as_str()) else {
                // The last few bytes may be the start of the marker.
                self.scanned_bytes +=
                    rest.floor_char_boundary(rest.len().saturating_sub(marker.len()));
                return true;
            };
            (self.scanned_bytes, self.tagged) = (self.scanned_bytes + at + marker.len(), next);
        }
    }
}

impl CallFormat {
    /// Reads the call at the start of `text`. `None` if the call is not complete yet. For any call
    /// but the first, `text` must begin where the previous call's arguments ended.
    pub(crate) fn read<'a>(
        &self,
        text: &'a str,
        is_first: bool,
        scan: &mut ArgumentScan,
    ) -> Option<ReadCall<'a>> {
        let text = match is_first {
            true => text.strip_prefix(&self.open)?,
            false => self.skip_id(text)?.strip_prefix(self.between.as_ref()?)?,
        };
        let (name, rest) = match self.middle.is_empty() {
            true => text.split_at(text.find('{')?),
            false => text.split_once(&self.middle)?,
        };
        let name = self.id.as_ref().and_then(|id| name.split(&id.open).next()).unwrap_or(name);
        let (arguments, rest) = match &self.arguments {
            Arguments::Tagged(tags) if scan.has_more_tags(rest, tags) => return None,
            Arguments::Tagged(tags) => tags.read(name, rest)?,
            Arguments::Json if scan.is_unclosed(rest, None) => return None,
            Arguments::Json => read_object(rest)?,
            Arguments::Gemma if scan.is_unclosed(rest, Some(gemma::QUOTE)) => return None,
            Arguments::Gemma => {
                let (arguments, rest) = rest.split_at(scan.scanned_bytes);
                (gemma::to_json(arguments)?, rest)
            }
        };
        Some(ReadCall { name, arguments, rest })
    }

    fn skip_id<'a>(&self, text: &'a str) -> Option<&'a str> {
        match &self.id {
            Some(CallId { open, close, .. }) if text.starts_with(open) => {
                text.get(open.len() + CallId::LENGTH + close.len()..)
            }
            _ => Some(text),
        }
    }
}

impl ParameterTags {
    /// The arguments for `tool` with which `text` begins, as a JSON object, and what follows them.
    fn read<'a>(&self, tool: &str, mut text: &'a str) -> Option<(String, &'a str)> {
        // The last of two arguments with one key counts.
        let mut tagged = Map::new();
        while begins_with(text, &self.open)? {
            let (key, rest) = text[self.open.len()..].split_once(&self.separator)?;
            let (value, rest) = rest.split_once(&self.close)?;
            tagged.insert(key.into(), value.into());
            text = rest;
        }
        let members = tagged.iter().filter_map(|(key, value)| {
            Some(format!("{}:{}", quoted(key), self.to_json(tool, key, value.as_str()?)))
        });
        Some((format!("{{{}}}", Vec::from_iter(members).join(",")), text))
    }

    /// An argument's value as JSON. What is JSON already stays as it is, since parsing would round
    /// its numbers. Python's `True`, `False` and `None` are accepted, since templates write them
    /// that way and models may copy that.
    fn to_json(&self, tool: &str, key: &str, text: &str) -> String {
        let declared = self.texts.iter().find(|it| it.tool == tool && it.key == key);
        match (declared, text) {
            (None | Some(TextParameter { is_nullable: true, .. }), "null" | "None") => {
                "null".into()
            }
            (None, "True" | "False") => text.to_lowercase(),
            (None, _) if serde_json::from_str::<IgnoredAny>(text).is_ok() => text.into(),
            _ => quoted(text),
        }
    }
}

fn quoted(text: &str) -> String {
    Value::from(text).to_string()
}

/// The JSON object with which `text` begins, if it is whole, and what follows it.
fn read_object(text: &str) -> Option<(String, &str)> {
    let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    let (object, rest) = text.split_at(values.byte_offset());
    Some((object.into(), rest))
}

/// Whether `text` begins with `marker`. `None` if `text` is too short to tell yet.
pub(crate) fn begins_with(text: &str, marker: &str) -> Option<bool> {
    (text.len() >= marker.len() || !marker.starts_with(text)).then(|| text.starts_with(marker))
}
