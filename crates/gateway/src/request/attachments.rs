//! Finding the images, sounds and files in a request, so that its refusal can say what is wrong.

use std::sync::LazyLock;

use regex::bytes::Regex;
use serde_json::Value;

use crate::http::error::ApiError;

pub(crate) const TEXT_ONLY: &str = "this service only handles text";
/// The `type` of a content part that is not text, in any of the APIs.
const PART_TYPES: &str = "(input_|output_)?(image|audio|video|file|document)(_url|_file|_embeds)?\
                          |container_upload|computer_screenshot";
/// The members that lead from a body to its content parts.
const CONTENT: [&str; 5] = ["messages", "input", "system", "content", "output"];
/// The members in which other servers take a body's or a message's attachments.
const ATTACHED: [&str; 3] = ["images", "image_data", "audio"];
/// More than the length of anything that [`Scanner`] looks for.
const OVERLAP_BYTES: usize = 64;

/// Refuses a body that has an attachment.
pub(super) fn refuse(body: &Value) -> Result<(), ApiError> {
    let Some(field) = first_in(body) else { return Ok(()) };
    let message = format!("`{field}`: images, audio and files are not supported; {TEXT_ONLY}");
    Err(ApiError::invalid(&field, message))
}

/// The path of the first member in `holder` that shows an attachment.
fn first_in(holder: &Value) -> Option<String> {
    static IS_ATTACHMENT: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(&format!("^({PART_TYPES})$")).expect("it is valid"));
    if holder["type"].as_str().is_some_and(|kind| IS_ATTACHMENT.is_match(kind.as_bytes())) {
        return Some("type".into());
    }
    let is_filled = |value: &Value| match value {
        Value::Array(items) => !items.is_empty(),
        Value::Object(members) => !members.is_empty(),
        _ => value.as_str().is_some_and(|text| !text.is_empty()),
    };
    let attached = ATTACHED.into_iter().find(|name| is_filled(&holder[name]));
    attached.map(String::from).or_else(|| {
        CONTENT.into_iter().find_map(|name| {
            let mut items = holder[name].as_array()?.iter().enumerate();
            items.find_map(|(index, item)| Some(format!("{name}[{index}].{}", first_in(item)?)))
        })
    })
}

/// Looks for an attachment in a body as it arrives, since one that is too long is never parsed.
#[derive(Default)]
pub(crate) struct Scanner {
    /// The last bytes so far, in which a match may have begun.
    tail: Vec<u8>,
    pub(crate) has_found_one: bool,
}

impl Scanner {
    pub(crate) fn scan(&mut self, chunk: &[u8]) {
        // Quotation marks are escaped inside a string, so a message's text cannot match this.
        static SIGN: LazyLock<Regex> = LazyLock::new(|| {
            let (colon, attached) = (r"\s{0,4}:\s{0,4}", ATTACHED.join("|"));
            let pattern = format!(
                r#"(?-u)"type"{colon}"({PART_TYPES})"|"({attached})"{colon}\[\s{{0,32}}["{{]"#
            );
            Regex::new(&pattern).expect("it is valid")
        });
        let (start, rest) = chunk.split_at(chunk.len().min(OVERLAP_BYTES));
        self.tail.extend_from_slice(start);
        self.has_found_one |= SIGN.is_match(&self.tail) || SIGN.is_match(chunk);
        self.tail.extend_from_slice(&rest[rest.len().saturating_sub(OVERLAP_BYTES)..]);
        self.tail.drain(..self.tail.len().saturating_sub(OVERLAP_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attachment_is_found_however_its_body_is_cut_up_and_text_about_one_is_not() {
        let padding = "x".repeat(200);
        let image = format!(r#"{{"url": "{padding}", "type": "image_url", "a": "{padding}"}}"#);
        let text = serde_json::json!({"type": "text", "text": image}).to_string();
        for length in 1..image.len() {
            for (body, has_one) in [(&image, true), (&text, false)] {
                let mut scanner = Scanner::default();
                body.as_bytes().chunks(length).for_each(|chunk| scanner.scan(chunk));
                assert_eq!(scanner.has_found_one, has_one, "{length}");
            }
        }
    }
}
