//! Measures a link's round trip by echoed timestamps, as TCP does. They travel in its padding.

use std::sync::Mutex;
use std::time::Duration;

use bytes::{Buf, BufMut};
use tokio::time::Instant;

/// How many measurements are kept. The shortest of them is seldom lengthened by a stall.
const KEPT: usize = 4;

/// What one end of a link has measured.
pub struct RoundTrips {
    /// Timestamps are microseconds since then.
    began: Instant,
    /// The other end's latest timestamp and when it came, until it has been echoed.
    to_echo: Mutex<Option<(u64, Instant)>>,
    latest: Mutex<[Option<Duration>; KEPT]>,
}

impl RoundTrips {
    pub(crate) fn new() -> Self {
        Self { began: Instant::now(), to_echo: Mutex::default(), latest: Mutex::default() }
    }

    /// The shortest of the last few round trips. There is none for the first half second or so.
    pub fn shortest(&self) -> Option<Duration> {
        self.latest.lock().expect("no holder panics").iter().flatten().min().copied()
    }

    /// Writes this end's timestamp at the start of `padding`, and then the echo or zero. The echo is
    /// advanced by the time that it has waited here.
    pub(crate) fn write(&self, mut padding: &mut [u8]) {
        let to_echo = self.to_echo.lock().expect("no holder panics").take();
        padding.put_u64(micros_since(self.began));
        padding
            .put_u64(to_echo.map_or(0, |(stamp, came)| stamp.saturating_add(micros_since(came))));
    }

    /// The round trip that the other end's `padding` shows, if it has an echo.
    pub(crate) fn read(&self, mut padding: &[u8]) -> Option<Duration> {
        let (stamp, echo) = (padding.try_get_u64().ok()?, padding.try_get_u64().ok()?);
        *self.to_echo.lock().expect("no holder panics") = Some((stamp, Instant::now()));
        let micros = (echo > 0).then(|| micros_since(self.began).saturating_sub(echo))?;
        let mut latest = self.latest.lock().expect("no holder panics");
        latest.rotate_right(1);
        latest[0] = Some(Duration::from_micros(micros));
        latest[0]
    }
}

fn micros_since(start: Instant) -> u64 {
    start.elapsed().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_round_trip_leaves_out_the_wait_for_the_next_padding() {
        let (near, far, mut padding) = (RoundTrips::new(), RoundTrips::new(), [0; 16]);
        let [outward, wait, inward] = [30, 200, 50].map(Duration::from_millis);
        near.write(&mut padding);
        sleep(outward).await;
        assert_eq!(far.read(&padding), None);
        sleep(wait).await;
        far.write(&mut padding);
        sleep(inward).await;
        assert_eq!(near.read(&padding), Some(outward + inward));
    }
}
