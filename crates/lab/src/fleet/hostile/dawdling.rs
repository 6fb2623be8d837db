//! How late a peer can begin a job and still keep it.
//!
//! An anchor waits for a first draft for some multiple of the peer's estimated prefill time. This
//! keeps a copy of that estimate, and stays just within the wait.

use std::time::{Duration, Instant};

use protocol::drafting::{Job, WINDOW_HEAD};

use super::view::JobView;

/// Just under the longest that a probe waits for a draft.
const PROBE_DELAY: Duration = Duration::from_millis(1800);
/// Just within the multiple of its estimate that an anchor waits for a first draft.
const OVERRUN: f32 = 1.4;
/// An anchor learns nothing from a shorter prefill.
const TIMED_TOKENS: usize = 64;

#[derive(Default)]
pub(super) struct Dawdling {
    /// What the anchor believes that a token's prefill takes, in seconds.
    estimate: f32,
    /// Whether it has drafted for a chat since its last probe. It begins that first chat promptly,
    /// because the anchor uses it as a trial.
    is_proven: bool,
    /// When the job began, and how much of its text needed no prefill.
    began: Option<(Instant, usize)>,
}

impl Dawdling {
    /// Says when to send the first draft for a job that has just started.
    pub(super) fn begin(&mut self, job: &Job, view: &JobView, now: Instant) -> Instant {
        let Job::Start { text, reuse, window, .. } = job else { return now };
        if !view.is_chat {
            *self =
                Self { estimate: PROBE_DELAY.as_secs_f32() / text.len() as f32, ..Self::default() };
            return now + PROBE_DELAY;
        }
        let whole = text.len() - *reuse as usize;
        let tokens = window.map_or(whole, |window| WINDOW_HEAD + window as usize).min(text.len());
        self.began = Some((now, text.len() - tokens));
        let overrun = if self.is_proven { OVERRUN } else { 0.0 };
        now + Duration::from_secs_f32(overrun * self.estimate * tokens as f32)
    }

    /// The first draft is being sent.
    pub(super) fn end(&mut self, view: &JobView, now: Instant) {
        let Some((began, spared)) = self.began.take() else { return };
        let tokens = view.text.len() - spared;
        if tokens >= TIMED_TOKENS {
            self.estimate = (self.estimate + (now - began).as_secs_f32() / tokens as f32) / 2.0;
        }
        self.is_proven = true;
    }
}
