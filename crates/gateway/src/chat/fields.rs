//! Reading JSON so that every complaint names the field at fault.

use std::fmt::Display;
use std::ops::RangeInclusive;

use serde_json::Value;

use crate::ApiError;

/// A value, and the path that leads to it from the top of the body.
pub(super) struct Field<'a> {
    path: String,
    pub(super) value: &'a Value,
}

impl<'a> Field<'a> {
    pub(super) fn top(value: &'a Value) -> Self {
        Self { path: String::new(), value }
    }

    /// The member called `name`. One that is null counts as absent.
    pub(super) fn get(&self, name: &str) -> Option<Self> {
        let value = self.value.get(name).filter(|value| !value.is_null())?;
        Some(self.member(name, value))
    }

    /// As [`get`](Self::get), but absence is left for the reading of the value to complain of.
    pub(super) fn required(&self, name: &str) -> Self {
        self.member(name, &self.value[name])
    }

    /// What `read` makes of the member called `name`, if there is one.
    pub(super) fn optional<T>(
        &self,
        name: &str,
        read: impl FnOnce(&Self) -> Result<T, ApiError>,
    ) -> Result<Option<T>, ApiError> {
        self.get(name).as_ref().map(read).transpose()
    }

    /// A member that is false unless it says otherwise.
    pub(super) fn flag(&self, name: &str) -> Result<bool, ApiError> {
        let read = |flag: &Self| flag.value.as_bool().ok_or_else(|| flag.must_be("true or false"));
        Ok(self.optional(name, read)?.unwrap_or(false))
    }

    pub(super) fn object(&self) -> Result<&Self, ApiError> {
        self.value.is_object().then_some(self).ok_or_else(|| self.must_be("an object"))
    }

    /// What `read` makes of each item of an array.
    pub(super) fn each<T>(
        &self,
        read: impl Fn(&Self) -> Result<T, ApiError>,
    ) -> Result<Vec<T>, ApiError> {
        let items = self.value.as_array().ok_or_else(|| self.must_be("an array"))?;
        let item = |(index, value)| Self { path: format!("{}[{index}]", self.path), value };
        items.iter().enumerate().map(item).map(|item| read(&item)).collect()
    }

    pub(super) fn string(&self) -> Result<&'a str, ApiError> {
        self.value.as_str().ok_or_else(|| self.must_be("a string"))
    }

    pub(super) fn integer(&self, range: RangeInclusive<i64>) -> Result<i64, ApiError> {
        self.within("an integer", self.value.as_i64(), range)
    }

    pub(super) fn number(&self, range: RangeInclusive<f64>) -> Result<f32, ApiError> {
        Ok(self.within("a number", self.value.as_f64(), range)? as f32)
    }

    pub(super) fn must_be(&self, what: impl Display) -> ApiError {
        ApiError::invalid(&self.path, format!("`{}` must be {what}", self.path))
    }

    pub(super) fn unsupported(&self) -> ApiError {
        ApiError::unsupported(&self.path)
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
