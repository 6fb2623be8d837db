//! Holds a download to under half of the slowest link on its way, and makes it yield to any other traffic.
//!
//! The anchor sends one chunk in each period, without waiting for the last. A chunk's *delay* is how much longer
//! its round trip was than an empty one. That is the time for which it occupied the link or queued for it, and the
//! chunks are sized to keep it under half a period. So, as with LEDBAT, a queue that anyone builds shrinks them.
//!
//! A shaper lets bursts through at a faster line's speed, and delays nothing until its whole rate is used. It is
//! told from a plain link by halving the rate for a moment, which leaves a plain link half of its delay.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(10);
const TARGET_DELAY: Duration = Duration::from_micros(4600);
const FIRST_BYTES: f64 = 4096.0;
const LEAST_BYTES: f64 = 1024.0;
/// That makes 420 Mbit/s.
const MOST_BYTES: f64 = 524_288.0;
/// A busy terminal answers late now and then, so only the promptest of this many chunks counts.
const FILTER_CHUNKS: usize = 8;
/// The most that one answer changes the size by. Once the link's limit has been met, the size grows slowly,
/// since any excess builds a queue for as long as it takes to notice.
const FIRST_GROWTH: f64 = 1.05;
const GROWTH: f64 = 1.012;
const SHRINKAGE: f64 = 0.9;
/// This applies while jitter could explain the delay, which would otherwise stall a terminal that is on Wi-Fi.
const SHRINKAGE_IN_JITTER: f64 = 0.995;
/// An empty round trip is timed this many times at first, and then once in so many chunks.
const FIRST_EMPTY_CHUNKS: u64 = 3;
const EMPTY_EVERY: u64 = 32;
/// The share of the delivered rate that is sent during that test, and after it if there is a shaper.
const SHAPED_SHARE: f64 = 0.44;
/// A test lasts this many chunks, so that a queue from before it has time to drain.
const TEST_CHUNKS: u32 = 24;
/// There is a shaper if this many of them have under a quarter of the target delay, which no plain link allows.
const PROMPT_CHUNKS: u32 = 3;
/// The first test is soon repeated, since a terminal that is busy starting can set it off at far too low a rate.
const FIRST_VERDICT_LIFE: Duration = Duration::from_secs(4);
const VERDICT_LIFE: Duration = Duration::from_secs(30);

pub(super) struct Pacer {
    bytes: f64,
    /// The shortest round trip so far.
    base: Option<Duration>,
    in_flight: VecDeque<Sent>,
    /// The latest chunks that were answered, oldest first.
    answered: VecDeque<Answered>,
    sent_chunks: u64,
    due: Instant,
    shaping: Shaping,
    has_met_limit: bool,
}

struct Sent {
    number: u64,
    bytes: usize,
    at: Instant,
}

struct Answered {
    bytes: f64,
    delay: Duration,
    at: Instant,
}

#[derive(Clone, Copy)]
enum Shaping {
    Unknown,
    /// The size is held down until so many more `chunks` have been answered. So far, some were `prompt`.
    Testing {
        ceiling: f64,
        chunks: u32,
        prompt: u32,
    },
    /// There is a ceiling if the test found a shaper.
    Tested {
        ceiling: Option<f64>,
        until: Instant,
    },
}

impl Pacer {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            bytes: FIRST_BYTES,
            base: None,
            in_flight: VecDeque::new(),
            answered: VecDeque::new(),
            sent_chunks: 0,
            due: now,
            shaping: Shaping::Unknown,
            has_met_limit: false,
        }
    }

    /// When the next chunk may be sent, and its size, which may be zero. `None` until more have been answered.
    pub(super) fn next(&self) -> Option<(Instant, usize)> {
        let is_starting = self.sent_chunks <= FIRST_EMPTY_CHUNKS;
        let periods = self.base.filter(|_| !is_starting).map(|it| it.div_duration_f64(PERIOD));
        let most_in_flight = periods.map_or(1, |periods| periods as usize + 3);
        let is_empty =
            self.sent_chunks < FIRST_EMPTY_CHUNKS || self.sent_chunks.is_multiple_of(EMPTY_EVERY);
        (self.in_flight.len() < most_in_flight)
            .then_some((self.due, if is_empty { 0 } else { self.bytes as usize }))
    }

    /// Returns the number that the chunk's answer must carry.
    pub(super) fn note_sent(&mut self, bytes: usize, now: Instant) -> u64 {
        self.sent_chunks += 1;
        self.in_flight.push_back(Sent { number: self.sent_chunks, bytes, at: now });
        if bytes > 0 {
            // The smallest chunks can be made no smaller, so they are sent less often.
            let is_smallest = self.bytes <= LEAST_BYTES;
            let gap = PERIOD.max(2 * self.least_delay() * u32::from(is_smallest));
            self.due = (self.due + gap).max(now + gap.mul_f64(0.8));
        }
        self.sent_chunks
    }

    /// An answer also stands for those of earlier chunks, which a WebSocket may leave out.
    pub(super) fn note_answer(&mut self, number: u64, now: Instant) {
        let Some(index) = self.in_flight.iter().position(|it| it.number == number) else { return };
        let sent = self.in_flight.drain(..=index).next_back().expect("it was just found");
        let round_trip = now - sent.at;
        let base = *self.base.insert(self.base.map_or(round_trip, |base| base.min(round_trip)));
        if sent.bytes == 0 {
            return;
        }
        if self.answered.len() == FILTER_CHUNKS {
            self.answered.pop_front();
        }
        let delay = round_trip - base;
        self.answered.push_back(Answered { bytes: sent.bytes as f64, delay, at: now });
        self.shaping = self.review_shaping(delay, now);

        let fitting = |it: &Answered| it.bytes * TARGET_DELAY.div_duration_f64(it.delay);
        let fits = self.answered.iter().map(fitting).fold(0.0, f64::max);
        let growth = match self.has_met_limit {
            _ if delay > TARGET_DELAY => 1.0,
            true => GROWTH,
            false => FIRST_GROWTH,
        };
        let most = match self.shaping {
            Shaping::Testing { ceiling, .. } | Shaping::Tested { ceiling: Some(ceiling), .. } => {
                ceiling
            }
            _ => MOST_BYTES,
        };
        let is_queueing = self.least_delay() > TARGET_DELAY + self.jitter();
        let shrinkage = if is_queueing { SHRINKAGE } else { SHRINKAGE_IN_JITTER };
        let bytes = fits.clamp(self.bytes * shrinkage, self.bytes * growth);
        self.bytes = bytes.min(most).max(LEAST_BYTES);
        tracing::trace!(?base, ?delay, sent = sent.bytes, "a chunk was answered");
    }

    fn review_shaping(&mut self, delay: Duration, now: Instant) -> Shaping {
        let is_delayed = |it: &Answered| it.delay > TARGET_DELAY.mul_f64(0.75);
        match self.shaping {
            Shaping::Unknown
                if self.answered.iter().filter(|it| is_delayed(it)).count() == FILTER_CHUNKS =>
            {
                let bytes: f64 = self.answered.iter().skip(1).map(|it| it.bytes).sum();
                let delivered = bytes * PERIOD.div_duration_f64(now - self.answered[0].at);
                let ceiling = SHAPED_SHARE * delivered.min(self.bytes);
                Shaping::Testing { ceiling, chunks: TEST_CHUNKS, prompt: 0 }
            }
            Shaping::Testing { ceiling, chunks: 0, prompt } => {
                let is_first = !std::mem::replace(&mut self.has_met_limit, true);
                let until = now + if is_first { FIRST_VERDICT_LIFE } else { VERDICT_LIFE };
                Shaping::Tested { ceiling: (prompt >= PROMPT_CHUNKS).then_some(ceiling), until }
            }
            Shaping::Testing { ceiling, chunks, prompt } => {
                let prompt = prompt + u32::from(delay < TARGET_DELAY / 4);
                Shaping::Testing { ceiling, chunks: chunks - 1, prompt }
            }
            Shaping::Tested { until, .. } if now > until => Shaping::Unknown,
            unchanged => unchanged,
        }
    }

    /// The mean change in delay from one chunk to the next.
    fn jitter(&self) -> Duration {
        let pairs = self.answered.iter().zip(self.answered.iter().skip(1));
        pairs.map(|(one, next)| one.delay.abs_diff(next.delay)).sum::<Duration>()
            / FILTER_CHUNKS as u32
    }

    fn least_delay(&self) -> Duration {
        self.answered.iter().map(|it| it.delay).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
