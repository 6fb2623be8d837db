//! Reading a JSON body with serde, so that every error names the field at fault.

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use axum::body::Body;
use axum::http::StatusCode;
use regex::bytes::Regex;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeOwned, Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use utoipa::ToSchema;

use super::{arguments, attachments, body, schema_numbers};
use crate::http::error::{ApiError, missing, must_be};
use crate::limits::json_shape;
use crate::limits::quotas::Permit;

/// Reads a request's body at the expense of `permit`, and [parses](parse) it.
pub(crate) async fn receive(body: Body, permit: &Permit) -> Result<Value, ApiError> {
    parse(&body::read(body, body::CONVERSATION, permit).await?)
}

/// The JSON object that a body holds. A member that is null counts as absent, and an attachment is refused.
pub(crate) fn parse(body: &[u8]) -> Result<Value, ApiError> {
    let invalid = |error: serde_json::Error| {
        let message = format!("the body must be a JSON object: {error}");
        ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message)
    };
    let text = str::from_utf8(body).map_err(|_| invalid(Error::custom("it is not UTF-8 text")))?;
    let body = &*without_lone_surrogates(text.trim_start_matches('\u{feff}').as_bytes());
    json_shape::check(body).map_err(invalid)?;
    let rounded = schema_numbers::round_inward(body)?;
    let text = str::from_utf8(rounded.as_deref().unwrap_or(body)).expect("only ASCII was replaced");
    let mut members: serde_json::Map<_, _> = serde_json::from_str(text).map_err(invalid)?;
    members.retain(|_, value| !value.is_null());
    let mut body = Value::Object(members);
    attachments::refuse(&body)?;
    arguments::restore_long_numbers(text, &mut body).map_err(invalid)?;
    Ok(body)
}

/// A client that cuts a text in UTF-16, as JavaScript does, can leave half of a character. That half
/// becomes U+FFFD, as it would if the client had encoded the text itself.
fn without_lone_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
        let (pair, half) = (r"\\u(?i:d[89ab]..)\\u(?i:d[c-f]..)", r"\\u(?i:d[89a-f][0-9a-f]{2})");
        Regex::new(&format!(r"(?-u)\\\\|{pair}|{half}")).expect("it is valid")
    });
    const REPLACEMENT: &[u8] = br"\ufffd";
    let mut mended = Cow::Borrowed(json);
    for half in ESCAPE.find_iter(json).filter(|found| found.len() == REPLACEMENT.len()) {
        mended.to_mut()[half.range()].copy_from_slice(REPLACEMENT);
    }
    mended
}

/// The members of `body` that `T` names. One body is read as several types, because serde's
/// `flatten` loses the path to an error.
pub(crate) fn read<T: DeserializeOwned>(body: &Value) -> Result<T, ApiError> {
    serde_path_to_error::deserialize(body).map_err(|error| {
        let (path, reason) = (error.path().to_string(), error.inner().to_string());
        if let Some(name) = reason.strip_prefix("missing field ") {
            return missing(format!("{path}.{}", name.trim_matches('`')).trim_start_matches('.'));
        }
        let reason =
            reason.replace("a nonzero u32", &format!("a whole number from 1 to {}", u32::MAX));
        let code =
            if reason.starts_with("invalid type") { "invalid_type" } else { "invalid_value" };
        ApiError::new(StatusCode::BAD_REQUEST, code, format!("`{path}`: {reason}")).about(&path)
    })
}

pub(crate) fn within<T: PartialOrd + Display>(
    field: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<Option<T>, ApiError> {
    match value {
        Some(value) if !range.contains(&value) => {
            Err(must_be(field, format!("from {} to {}", range.start(), range.end())))
        }
        value => Ok(value),
    }
}

/// An integer, which a client may also write as `2.0` or `2e3`.
#[derive(Clone, Copy)]
pub(crate) struct Whole<T>(pub(crate) T);

impl<'de, T: TryFrom<i128>> Deserialize<'de> for Whole<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = serde_json::Number::deserialize(deserializer)?;
        let float = number.as_f64().unwrap_or(f64::NAN);
        let whole = number.as_i128().or((float.fract() == 0.0).then_some(float as i128));
        let whole =
            whole.ok_or(Error::invalid_type(Unexpected::Float(float), &"a whole number"))?;
        T::try_from(whole).map(Self).map_err(|_| Error::custom(format!("{number} is out of range")))
    }
}

/// A string, or an array.
#[derive(ToSchema)]
#[serde(untagged)]
pub(crate) enum TextOr<T> {
    Text(String),
    List(Vec<T>),
}

impl<T> TextOr<T> {
    /// The array, or else the one item that the string stands for.
    pub(crate) fn into_list(self, item: impl FnOnce(String) -> T) -> Vec<T> {
        match self {
            Self::Text(text) => vec![item(text)],
            Self::List(items) => items,
        }
    }
}

/// Written by hand, because with serde's `untagged` an error would not name the field at fault.
impl<'de, T: Deserialize<'de>> Deserialize<'de> for TextOr<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextOrVisitor(PhantomData))
    }
}

struct TextOrVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for TextOrVisitor<T> {
    type Value = TextOr<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or an array")
    }

    fn visit_str<E>(self, text: &str) -> Result<TextOr<T>, E> {
        Ok(TextOr::Text(text.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<TextOr<T>, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(items)).map(TextOr::List)
    }
}

/// For serde's `deserialize_with`. PHP and Lua write an empty map as `[]`.
pub(super) fn map_or_empty_array<'de, D: Deserializer<'de>, T: DeserializeOwned + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    match Value::deserialize(deserializer)? {
        Value::Array(items) if items.is_empty() => Ok(T::default()),
        other => T::deserialize(other).map_err(Error::custom),
    }
}

/// A field that is refused unless it is empty or false.
pub(crate) struct Unsupported;

impl<'de> Deserialize<'de> for Unsupported {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Value::deserialize(deserializer)? {
            Value::Array(items) if items.is_empty() => Ok(Self),
            Value::Bool(false) => Ok(Self),
            _ => Err(Error::custom("this is not supported; leave it out")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_that_is_out_of_range_is_told_its_range() {
        for limit in [0, 1_u64 << 32] {
            let error =
                read::<secrets::KeyLimits>(&serde_json::json!({"at_once": limit})).unwrap_err();
            assert!(error.to_string().ends_with("a whole number from 1 to 4294967295"), "{error}");
        }
    }

    #[test]
    fn a_body_may_have_a_byte_order_mark_and_another_encoding_is_named_as_the_fault() {
        let marked = "\u{feff}{\"input\": \"café\"}\r\n";
        assert_eq!(parse(marked.as_bytes()).unwrap()["input"], "café");
        let utf_16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        for body in [&utf_16[..], b"{\"input\": \"caf\xe9\"}"] {
            assert!(format!("{:?}", parse(body).unwrap_err()).contains("not UTF-8"));
        }
    }
}
