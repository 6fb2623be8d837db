//! The query of `GET /operator/usage`.

use protocol::usage::Day;

use super::report::{Grouping, Period};
use crate::http::error::ApiError;

/// Which totals the operator wants.
pub(super) struct Question {
    /// The first and the last.
    pub days: (Day, Day),
    pub per: Period,
    pub by: Option<Grouping>,
    pub is_csv: bool,
}

impl Question {
    /// A field that is empty keeps its default, as an empty field of a form should.
    pub(super) fn parse(fields: &[(String, String)]) -> Result<Self, ApiError> {
        let (mut days, mut per, mut by, mut is_csv) =
            ((Day(0), Day::LAST), Period::Day, None, false);
        for (field, value) in fields.iter().filter(|(_, value)| !value.is_empty()) {
            let rule = "give a date such as 2027-03-15, a month such as 2027-03, or a year";
            let span = || Day::span_of(value).ok_or_else(|| ApiError::invalid(field, rule));
            match field.as_str() {
                "from" => days.0 = span()?.0,
                "to" => days.1 = span()?.1,
                "per" => per = choose(field, value, &Period::ALL, Period::name)?,
                "by" => by = Some(choose(field, value, &Grouping::ALL, Grouping::name)?),
                "format" => is_csv = choose(field, value, &["json", "csv"], |it| it)? == "csv",
                _ => return Err(ApiError::unsupported(field)),
            }
        }
        if days.0 > days.1 {
            return Err(ApiError::invalid("to", format!("give a date no earlier than {}", days.0)));
        }
        Ok(Self { days, per, by, is_csv })
    }
}

fn choose<T: Copy>(
    field: &str,
    value: &str,
    choices: &[T],
    name: fn(T) -> &'static str,
) -> Result<T, ApiError> {
    choices.iter().copied().find(|&choice| name(choice) == value).ok_or_else(|| {
        let names = Vec::from_iter(choices.iter().copied().map(name));
        ApiError::invalid(field, format!("give one of these: {}", names.join(", ")))
    })
}
