//! Reading JSON so that every error names the field at fault.

use std::fmt::Display;
use std::ops::RangeInclusive;

use axum::http::StatusCode;
use serde_json::Value;

use crate::ApiError;

/// The JSON object that a body holds.
pub(crate) fn parse(body: &[u8]) -> Result<Value, ApiError> {
    serde_json::from_slice(body).map(Value::Object).map_err(|error| {
        let message = format!("the body must be a JSON object: {error}");
        ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message)
    })
}

/// A value, and the path that leads to it from the top of the body.
pub(crate) struct Field<'a> {
    path: String,
    pub(crate) value: &'a Value,
}

impl<'a> Field<'a> {
    pub(crate) fn top(value: &'a Value) -> Self {
        Self { path: String::new(), value }
    }

    /// The member called `name`. One that is null counts as absent.
    pub(crate) fn get(&self, name: &str) -> Option<Self> {
        let value = self.value.get(name).filter(|value| !value.is_null())?;
        Some(self.member(name, value))
    }

    /// As [`get`](Self::get), but absence is left for the reading of the value to complain of.
    pub(crate) fn required(&self, name: &str) -> Self {
        self.member(name, &self.value[name])
    }

    /// What `read` makes of the member called `name`, if there is one.
    pub(crate) fn optional<T>(
        &self,
        name: &str,
        read: impl FnOnce(&Self) -> Result<T, ApiError>,
    ) -> Result<Option<T>, ApiError> {
        self.get(name).as_ref().map(read).transpose()
    }

    /// A member that is false unless it says otherwise.
    pub(crate) fn flag(&self, name: &str) -> Result<bool, ApiError> {
        let read = |flag: &Self| flag.value.as_bool().ok_or_else(|| flag.must_be("true or false"));
        Ok(self.optional(name, read)?.unwrap_or(false))
    }

    pub(crate) fn object(&self) -> Result<&Self, ApiError> {
        self.value.is_object().then_some(self).ok_or_else(|| self.must_be("an object"))
    }

    /// What `read` makes of each item of an array.
    pub(crate) fn each<T>(
        &self,
        read: impl Fn(&Self) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, ApiError> {
        let items = self.value.as_array().ok_or_else(|| self.must_be("an array"))?;
        let item = |(index, value)| Self { path: format!("{}[{index}]", self.path), value };
        items.iter().enumerate().map(item).map(|item| read(&item)).collect()
    }

    pub(crate) fn string(&self) -> Result<&'a str, ApiError> {
        self.value.as_str().ok_or_else(|| self.must_be("a string"))
    }

    pub(crate) fn integer(&self, range: RangeInclusive<i64>) -> Result<i64, ApiError> {
        self.within("an integer", self.value.as_i64(), range)
    }

    pub(crate) fn number(&self, range: RangeInclusive<f64>) -> Result<f32, ApiError> {
        Ok(self.within("a number", self.value.as_f64(), range)? as f32)
    }

    pub(crate) fn must_be(&self, what: impl Display) -> ApiError {
        ApiError::invalid(&self.path, format!("`{}` must be {what}", self.path))
    }

    /// Refuses each member that is named, unless it has one of the harmless values, in JSON, beside it.
    pub(crate) fn refuse(&self, unsupported: &[(&str, &[&str])]) -> Result<(), ApiError> {
        for (name, harmless) in unsupported {
            if let Some(field) = self.get(name)
                && !harmless.contains(&field.value.to_string().as_str())
            {
                return Err(ApiError::unsupported(&field.path));
            }
        }
        Ok(())
    }

    fn within<T: PartialOrd + Display>(
        &self,
        kind: &str,
        value: Option<T>,
        range: RangeInclusive<T>,
    ) -> Result<T, ApiError> {
        let value = value.filter(|value| range.contains(value));
        value.ok_or_else(|| {
            self.must_be(format!("{kind} from {} to {}", range.start(), range.end()))
        })
    }

    fn member(&self, name: &str, value: &'a Value) -> Self {
        let dot = if self.path.is_empty() { "" } else { "." };
        Self { path: format!("{}{dot}{name}", self.path), value }
    }
}
