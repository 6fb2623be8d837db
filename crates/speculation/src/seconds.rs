//! An estimated length of time.

use std::ops::{Add, AddAssign, Div, Mul, Sub, SubAssign};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A time that the scheduler calculates with. Unlike a [`Duration`] it may be negative, infinite or
/// a fraction of a nanosecond, as a debt, an absent limit or the cost of one cached token is.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct Seconds(pub(crate) f32);

impl Seconds {
    pub(crate) const ZERO: Self = Self(0.0);
    pub(crate) const FOREVER: Self = Self(f32::INFINITY);
    const YEAR: Self = Self(365.0 * 86_400.0);

    pub(crate) fn min(self, other: Self) -> Self {
        Self(self.0.min(other.0))
    }

    pub(crate) fn max(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    /// The same time, or a nanosecond if it is less, so that it is safe to divide by.
    pub(crate) fn nonzero(self) -> Self {
        self.max(Self(1e-9))
    }

    /// A negative time becomes zero, and one of over a year becomes a year, which an `Instant` has room for.
    pub(crate) fn duration(self) -> Duration {
        Duration::from_secs_f32(self.max(Self::ZERO).min(Self::YEAR).0)
    }
}

impl From<Duration> for Seconds {
    fn from(duration: Duration) -> Self {
        Self(duration.as_secs_f32())
    }
}

impl From<Seconds> for f64 {
    fn from(seconds: Seconds) -> Self {
        seconds.0.into()
    }
}

impl Add for Seconds {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for Seconds {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Sub for Seconds {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl SubAssign for Seconds {
    fn sub_assign(&mut self, other: Self) {
        self.0 -= other.0;
    }
}

impl Mul<f32> for Seconds {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        Self(self.0 * factor)
    }
}

impl Div<f32> for Seconds {
    type Output = Self;

    fn div(self, divisor: f32) -> Self {
        Self(self.0 / divisor)
    }
}

impl Div for Seconds {
    type Output = f32;

    fn div(self, other: Self) -> f32 {
        self.0 / other.0
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn any_estimate_can_be_added_to_the_present_time() {
        let now = Instant::now();
        assert!([f32::INFINITY, f32::MAX].iter().all(|&it| now + Seconds(it).duration() > now));
        assert!([f32::NAN, -1.0].iter().all(|&it| Seconds(it).duration().is_zero()));
    }
}
