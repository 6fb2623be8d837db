//! Days of the calendar.

use std::fmt;

use jiff::ZonedDateTime;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

/// A date, as the number whose digits are `YYYYMMDD`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub u32);

impl Day {
    /// No day is later.
    pub const LAST: Self = Self(99_991_231);

    /// The first and last days of `2027`, `2027-03` or `2027-03-15`. `None` for any other kind of text.
    pub fn span_of(text: &str) -> Option<(Self, Self)> {
        let date = |rest: &str| format!("{text}{rest}").parse::<Date>().ok();
        let (first, last) = match Vec::from_iter(text.split('-').map(str::len))[..] {
            [4] => date("-01-01").map(|first| (first, first.last_of_year()))?,
            [4, 2] => date("-01").map(|first| (first, first.last_of_month()))?,
            [4, 2, 2] => date("").map(|day| (day, day))?,
            _ => return None,
        };
        Some((first.into(), last.into()))
    }

    /// The day before. `None` if this is no date.
    pub fn previous(self) -> Option<Self> {
        self.to_string().parse::<Date>().ok()?.yesterday().ok().map(Self::from)
    }
}

impl From<Date> for Day {
    fn from(date: Date) -> Self {
        Self(date.year().max(0) as u32 * 10_000 + date.month() as u32 * 100 + date.day() as u32)
    }
}

impl fmt::Display for Day {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:04}-{:02}-{:02}", self.0 / 10_000, self.0 / 100 % 100, self.0 % 100)
    }
}

/// The date on one machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Today {
    /// The date in its time zone.
    pub day: Day,
    /// That time zone's name.
    pub time_zone: String,
}

impl Today {
    /// The date at `time`.
    pub fn at(time: &ZonedDateTime) -> Self {
        let name = time.time_zone().iana_name();
        let time_zone = name.map_or_else(|| time.strftime("UTC%:z").to_string(), String::from);
        Self { day: time.date().into(), time_zone }
    }
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;

    use super::*;

    #[test]
    fn a_year_or_a_month_stands_for_all_its_days() {
        let span = |text| Day::span_of(text).map(|(first, last)| format!("{first} {last}"));
        assert_eq!(span("2027").unwrap(), "2027-01-01 2027-12-31");
        assert_eq!(span("2028-02").unwrap(), "2028-02-01 2028-02-29");
        assert_eq!(span("2027-03-15").unwrap(), "2027-03-15 2027-03-15");
        for text in ["", "27", "2027-13", "2027-02-29", "2027-3-5", "3/15/2027", "20270315", "été"]
        {
            assert_eq!(span(text), None, "{text}");
        }
    }

    #[test]
    fn an_evening_in_california_belongs_to_its_own_day() {
        let evening = "2027-01-09T03:00:00Z".parse().unwrap();
        let pacific = TimeZone::posix("PST8PDT,M3.2.0,M11.1.0").unwrap();
        let today = Today::at(&ZonedDateTime::new(evening, pacific));
        assert_eq!(today, Today { day: Day(20_270_108), time_zone: "UTC-08:00".into() });
    }
}
