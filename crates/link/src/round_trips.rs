//! Measures a link's round trip by echoed timestamps, as TCP does. They travel in its padding.

use std::sync::Mutex;
use std::time::Duration;

use bytes::{Buf, BufMut};
use tokio::time::Instant;

/// One end's timestamps, which are microseconds since its link was made.
pub(crate) struct RoundTrips {
    began: Instant,
    /// The other end's latest timestamp and when it came, until it has been echoed.
    to_echo: Mutex<Option<(u64, Instant)>>,
}

impl RoundTrips {
    pub(crate) fn new() -> Self {
        Self { began: Instant::now(), to_echo: Mutex::default() }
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
        (echo > 0).then(|| Duration::from_micros(micros_since(self.began).saturating_sub(echo)))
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
