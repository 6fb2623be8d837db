//! The times of the week at which a peer may work.

use std::str::FromStr;

use jiff::civil::DateTime;

const DAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
const DAY_MINUTES: i32 = 24 * 60;
const WEEK_MINUTES: i32 = 7 * DAY_MINUTES;

/// A range of times on some days, such as `mon-fri 09:00-20:00`. With no days it applies to every
/// day. A range that ends before it begins, such as `22:00-06:00`, runs into the next morning.
#[derive(Clone, Debug)]
pub struct Hours {
    /// Counted from Monday.
    first_day: i32,
    days: i32,
    /// Minutes after midnight.
    opens: i32,
    minutes: i32,
}

impl Hours {
    /// Whether a clock that shows `now` is within these hours.
    pub fn contain(&self, now: DateTime) -> bool {
        let today = i32::from(now.weekday().to_monday_zero_offset());
        let now = today * DAY_MINUTES + i32::from(now.hour()) * 60 + i32::from(now.minute());
        (self.first_day..self.first_day + self.days).any(|day| {
            let opened = day * DAY_MINUTES + self.opens;
            (now - opened).rem_euclid(WEEK_MINUTES) < self.minutes
        })
    }

    fn parse(text: &str) -> Option<Self> {
        let (days, times) = text.split_once(' ').unwrap_or(("mon-sun", text));
        let (first, last) = days.split_once('-').unwrap_or((days, days));
        let (first_day, last_day) = (day(first)?, day(last)?);
        let (opens, closes) = times.split_once('-')?;
        let (opens, closes) = (minute(opens)?, minute(closes)?);
        let minutes = closes - opens + if closes < opens { DAY_MINUTES } else { 0 };
        let days = (last_day - first_day).rem_euclid(7) + 1;
        (minutes > 0).then_some(Self { first_day, days, opens, minutes })
    }
}

impl FromStr for Hours {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse(text.trim())
            .ok_or("write hours as `mon-fri 09:00-20:00`, `sat 00:00-24:00` or `22:00-06:00`")
    }
}

fn day(name: &str) -> Option<i32> {
    DAYS.iter().position(|day| day.eq_ignore_ascii_case(name)).map(|day| day as i32)
}

fn minute(time: &str) -> Option<i32> {
    let (hour, minute) = time.trim().split_once(':')?;
    let (hour, minute) = (hour.parse::<u8>().ok()?, minute.parse::<u8>().ok()?);
    let total = i32::from(hour) * 60 + i32::from(minute);
    (minute < 60 && total <= DAY_MINUTES).then_some(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(hours: &str, day_name: &str, hour: i8, minute: i8) -> bool {
        // 1 January 2024 was a Monday.
        let date = jiff::civil::date(2024, 1, 1 + day(day_name).unwrap() as i8);
        hours.parse::<Hours>().unwrap().contain(date.at(hour, minute, 0, 0))
    }

    #[test]
    fn hours_include_their_opening_and_not_their_closing() {
        let weekdays = |day, hour, minute| open("mon-fri 09:00-20:30", day, hour, minute);
        assert!(weekdays("mon", 9, 0) && weekdays("fri", 20, 29));
        assert!(!weekdays("mon", 8, 59) && !weekdays("fri", 20, 30) && !weekdays("sat", 12, 0));
        assert!(open("Sat 00:00-24:00", "sat", 23, 59) && !open("Sat 00:00-24:00", "sun", 0, 0));
    }

    #[test]
    fn hours_may_run_past_midnight_and_past_sunday() {
        let nights = |day, hour| open("sat-sun 22:00-06:00", day, hour, 0);
        assert!(nights("sat", 23) && nights("sun", 5) && nights("mon", 5));
        assert!(!nights("sat", 5) && !nights("mon", 6) && !nights("mon", 23));
        assert!(open("fri-mon 10:00-11:00", "mon", 10, 0));
        assert!(!open("fri-mon 10:00-11:00", "tue", 10, 0));
        assert!(DAYS.iter().all(|day| open("10:00-11:00", day, 10, 0)));
    }

    #[test]
    fn hours_that_make_no_sense_are_refused() {
        for hours in
            ["", "mon", "9-5", "moon 09:00-17:00", "09:60-17:00", "09:00-24:01", "9:00-9:00"]
        {
            assert!(hours.parse::<Hours>().is_err(), "{hours}");
        }
    }
}
