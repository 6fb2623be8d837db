//! Tells apart the users of an application that has one API key for them all.

use axum::http::HeaderMap;
use serde_json::Value;

/// Where OpenAI's and Anthropic's APIs let an application name its user or its user's session.
const FIELDS: [&str; 4] = ["/user", "/safety_identifier", "/prompt_cache_key", "/metadata/user_id"];

/// The cache salt for the user that `body` names, if it names one. It is a digest, so no anchor gets the name.
pub(super) fn salt(body: &Value) -> Option<String> {
    let names = FIELDS.map(|field| body.pointer(field).map(Value::to_string));
    names.iter().any(Option::is_some).then(|| digest_of(&names))
}

/// The same for Open WebUI, which names its user only in a header.
pub(crate) fn salt_in(headers: &HeaderMap) -> Option<String> {
    headers.get("x-openwebui-user-id").map(|name| digest_of(&name.as_bytes()))
}

fn digest_of(names: &impl serde::Serialize) -> String {
    format!("{:032x}", u128::from_le_bytes(protocol::digest("draftmesh end user", names)))
}
