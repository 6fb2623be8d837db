//! Requests for privacy that are not spelt as draftmesh reads them.
//!
//! Unknown names are otherwise ignored. A client that sent `"is_private": true` would then believe that its
//! chat was private, while peers read it. A name that plainly asks for privacy is refused. No list can hold every
//! such name, so a request that sets any other unknown flag is served as private.

use axum::extract::Query;
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde_json::Value;

use crate::http::error::ApiError;
use crate::http::headers::REPEATS_PRIVACY;

/// Parts of the names that ask for privacy, in lower case and without separators. The last two are OpenRouter's.
const STEMS: [&str; 7] =
    ["priv", "confidential", "incognito", "nopeer", "visibility", "zdr", "datacollection"];
/// The values with which such a name asks for nothing.
const DECLINING: [&str; 9] = ["", "false", "0", "no", "off", "none", "open", "public", "allow"];
/// The values with which a header asks for something, whatever follows the stem in its name.
const ASKING: [&str; 6] = ["true", "1", "yes", "on", "private", "trusted"];

/// The flags that draftmesh reads or accepts, and then other servers' flags that have nothing to do with privacy.
const KNOWN_FLAGS: &str = "private privacy stream ignore_eos logprobs echo store background truncation \
    parallel_tool_calls return_token_ids return_token_origins add_generation_prompt continue_final_message \
    do_sample skip_special_tokens include_reasoning separate_reasoning add_special_tokens add_special \
    add_bos_token parse_special \
    cache_prompt timings_per_token return_progress stream_reasoning spaces_between_special_tokens \
    include_usage continuous_usage_stats detokenize trim_stop temperature_last penalize_nl";
/// The texts that set a flag.
const SETTING: [&str; 6] = ["true", "private", "trusted", "confidential", "sensitive", "secret"];

/// Whether the top level of `body` sets a flag whose meaning draftmesh does not know.
pub(crate) fn has_unknown_flag(body: &Value) -> bool {
    let is_set = |it: &Value| *it == true || it.as_str().is_some_and(|it| is_among(&SETTING, it));
    let mut members = body.as_object().into_iter().flatten();
    members.any(|(name, value)| is_set(value) && !KNOWN_FLAGS.split(' ').any(|it| it == name))
}

/// Refuses a body that asks for privacy at any depth, other than by its own `private` and `privacy`.
pub(crate) fn check_body(body: &Value) -> Result<(), ApiError> {
    let members = body.as_object().into_iter().flatten();
    let mut unread = members.filter(|(name, _)| !["private", "privacy"].contains(&name.as_str()));
    unread.find_map(|(name, value)| in_member(name, value)).map_or(Ok(()), |it| Err(refusal(&it)))
}

/// Refuses a request that asks for privacy in its query or in a header.
pub(crate) fn check_head(request: &Parts) -> Result<(), ApiError> {
    let query = Query::<Vec<(String, String)>>::try_from_uri(&request.uri).unwrap_or_default();
    // A parameter with no value is a flag that is set.
    let is_set = |value: &str| value.is_empty() || !is_among(&DECLINING, value);
    let in_query = query.iter().find(|(name, value)| is_about_privacy(name) && is_set(value));
    // Browsers and proxies add headers of their own, such as `X-Private-IP`.
    let in_headers = request.headers.iter().find(|(name, value)| {
        let (name, value) = (name.as_str(), value.to_str().unwrap_or_default());
        let is_a_level = name.ends_with("private") || name.ends_with("privacy");
        let asks = is_among(&ASKING, value) || is_a_level && !is_among(&DECLINING, value);
        name != REPEATS_PRIVACY && is_about_privacy(name) && asks
    });
    let name = in_query.map(|(name, _)| &**name).or(in_headers.map(|(name, _)| name.as_str()));
    name.map_or(Ok(()), |name| Err(refusal(name)))
}

/// The path of the first request for privacy in this member, starting with the member's `name`.
fn in_member(name: &str, value: &Value) -> Option<String> {
    if is_about_privacy(name) && !declines(value) {
        return Some(name.to_owned());
    }
    if holds_callers_data(name, value) {
        return None;
    }
    Some(format!("{name}{}", within(value)?))
}

fn within(value: &Value) -> Option<String> {
    match value {
        Value::Object(members) => {
            members.iter().find_map(|(name, value)| Some(format!(".{}", in_member(name, value)?)))
        }
        Value::Array(items) => items
            .iter()
            .enumerate()
            .find_map(|(index, item)| Some(format!("[{index}]{}", within(item)?))),
        _ => None,
    }
}

/// Whether the names inside this member are a schema's or a call's. A tool may well take a `private` argument.
fn holds_callers_data(name: &str, value: &Value) -> bool {
    let is_schema = name == "schema" || name == "input_schema" || name == "output_schema";
    is_schema
        || ["parameters", "properties", "$defs", "arguments", "input_examples"].contains(&name)
        || name == "input" && value.is_object()
        // The SDKs' helpers add these to a reply, which a client then sends back.
        || name.starts_with("parsed")
}

fn is_about_privacy(name: &str) -> bool {
    let letters = name.chars().filter(char::is_ascii_alphabetic).collect::<String>();
    let letters = letters.to_ascii_lowercase().replace("privileg", "");
    STEMS.iter().any(|stem| letters.contains(stem))
}

fn declines(value: &Value) -> bool {
    match value {
        Value::Null => true,
        Value::Bool(is_set) => !is_set,
        Value::Number(number) => number.as_f64() == Some(0.0),
        Value::String(text) => is_among(&DECLINING, text),
        Value::Array(items) => items.is_empty(),
        Value::Object(members) => members.is_empty(),
    }
}

fn is_among(words: &[&str], text: &str) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(text))
}

fn refusal(field: &str) -> ApiError {
    let message = format!(
        "`{field}` is not read, so other computers could read this chat; to keep it from them, \
         send `\"private\": true` at the top level of the body, and otherwise leave `{field}` out"
    );
    ApiError::new(StatusCode::BAD_REQUEST, "unsupported_parameter", message).about(field)
}
