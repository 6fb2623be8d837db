//! `chat_template_kwargs`, which are variables that a request gives to the chat template.

use std::collections::BTreeMap;

use serde_json::Value;

use super::unsupported::{EMPTY, Fields, refuse};
use crate::http::error::{ApiError, must_be};

const FIELD: &str = "chat_template_kwargs";
/// Refuses a request that gives any.
pub(crate) const NONE: Fields = &[(FIELD, EMPTY)];
/// An anchor parses them outside its sandbox, where each value can take hundreds of bytes.
const MOST_BYTES: usize = 64 << 10;
/// The variables that come from the rest of the request, and the arguments that `transformers` keeps for
/// itself.
const RESERVED: [&str; 7] = [
    "messages",
    "tools",
    "add_generation_prompt",
    "conversation",
    "continue_final_message",
    "chat_template",
    "tokenize",
];

/// The variables as JSON, if there are any. They are sorted, so that their order makes no other request.
pub(crate) fn read(body: &Value) -> Result<Option<String>, ApiError> {
    if refuse(body, NONE).is_ok() {
        return Ok(None);
    }
    let variables = body[FIELD].as_object().ok_or_else(|| must_be(FIELD, "an object"))?;
    let is_reserved =
        |name: &&String| RESERVED.contains(&name.as_str()) || name.ends_with("_token");
    if let Some(name) = variables.keys().find(is_reserved) {
        return Err(ApiError::unsupported(&format!("{FIELD}.{name}")));
    }
    let json = serde_json::to_string(&BTreeMap::from_iter(variables)).expect("it was JSON");
    if json.len() > MOST_BYTES {
        return Err(must_be(FIELD, format!("at most {MOST_BYTES} bytes of JSON")));
    }
    Ok(Some(json))
}
