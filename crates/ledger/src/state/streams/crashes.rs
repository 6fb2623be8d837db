//! The owners that a stream has lost, and why. `placement/crashing_streams.rs` draws the conclusions.
//!
//! When an anchor is evicted, no one knows yet whether its process has died or is only paused or cut
//! off. That shows when it joins again, so each loss is recorded first and explained later.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::AnchorId;
use serde::{Deserialize, Serialize};

use crate::decision::Trial;

/// The most losses that are remembered for one stream.
const MOST_LOSSES: usize = 64;
/// A stream that has been making tokens under one owner for this long is cleared of all its losses.
const TIME_TO_CLEAR: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Crashes {
    losses: VecDeque<Loss>,
    /// When the stream last lost an owner.
    pub latest: Duration,
    /// The time of the cluster's most recent crash, as of when the stream last moved.
    calm_since: Duration,
    /// The time from `calm_since` until the stream lost its new owner. Trials only lengthen it.
    pub interval: Duration,
    /// An anchor that was not running the stream has been lost, so something else brings anchors down.
    pub has_seen_other_losses: bool,
    trial: Option<Trial>,
    /// When its present owner made its first token.
    first_token: Option<Duration>,
}

/// An owner that was evicted or restarted while it ran the stream.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub anchor: AnchorId,
    pub cause: Cause,
    /// The stream has had no token since.
    pub is_recent: bool,
    /// The trial that the stream was on at the time.
    pub trial: Option<Trial>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// The anchor has not joined again yet.
    Unknown,
    /// The anchor came back as a new process.
    Crash,
    /// The same process came back, so it had only been paused or cut off.
    Silence,
}

impl Crashes {
    /// The losses that are known to have been crashes, oldest first.
    pub(crate) fn confirmed(&self) -> impl Iterator<Item = &Loss> {
        self.losses.iter().filter(|loss| loss.cause == Cause::Crash)
    }

    pub(crate) fn count(&self, is_counted: impl Fn(&Loss) -> bool) -> usize {
        self.losses.iter().filter(|loss| is_counted(loss)).count()
    }

    /// Whether it lost its last owner in an isolated trial after a calm, and other such trials explain every loss since.
    pub(crate) fn has_just_failed_alone(&self) -> bool {
        let trial = self.losses.back().and_then(|loss| loss.trial);
        trial.is_some_and(|it| it.after_calm && it.is_isolated)
    }

    /// Notes that the stream has a new owner. `last_crash` is the cluster's.
    pub(in crate::state) fn note_move(&mut self, trial: Option<Trial>, last_crash: Duration) {
        (self.trial, self.calm_since, self.first_token) = (trial, last_crash, None);
    }

    pub(in crate::state) fn note_loss(&mut self, anchor: AnchorId, now: Duration) {
        let trial = self.trial.take();
        if self.losses.len() == MOST_LOSSES {
            // Silences go first, so that they cannot push out the record of crashes.
            let silence = self.losses.iter().position(|loss| loss.cause == Cause::Silence);
            self.losses.remove(silence.unwrap_or(0));
        }
        self.losses.push_back(Loss { anchor, cause: Cause::Unknown, is_recent: true, trial });
        let shortest = if trial.is_some() { self.interval } else { Duration::ZERO };
        (self.latest, self.interval) = (now, (now - self.calm_since).max(shortest));
    }

    pub(in crate::state) fn is_on_trial_alone(&self) -> bool {
        self.trial.is_some_and(|trial| trial.is_isolated)
    }

    /// Notes the loss of an anchor that was not running the stream. Unless that anchor `had_a_suspect` on
    /// trial, some other cause is still at work, and it may have decided this stream's trials so far.
    pub(in crate::state) fn note_other_loss(&mut self, anchor: AnchorId, had_a_suspect: bool) {
        self.has_seen_other_losses = true;
        if !had_a_suspect {
            let earlier = self.losses.iter_mut().filter_map(|loss| {
                loss.trial.as_mut().filter(|it| it.after_calm || loss.anchor == anchor)
            });
            let running = self.trial.as_mut().filter(|it| it.after_calm);
            earlier.chain(running).for_each(|trial| trial.is_isolated = false);
        }
    }

    /// Records why the stream lost `anchor`, if it did, now that the anchor has joined again.
    pub(in crate::state) fn explain(&mut self, anchor: AnchorId, cause: Cause) {
        let unexplained = self.losses.iter_mut().filter(|loss| loss.cause == Cause::Unknown);
        unexplained.filter(|loss| loss.anchor == anchor).for_each(|loss| loss.cause = cause);
    }

    pub(in crate::state) fn note_token(&mut self, now: Duration) {
        let needed = self.trial.map_or(TIME_TO_CLEAR, |trial| trial.length.min(TIME_TO_CLEAR));
        if now - *self.first_token.get_or_insert(now) >= needed {
            (self.losses, self.trial, self.has_seen_other_losses) = (VecDeque::new(), None, false);
        }
        self.losses.iter_mut().for_each(|loss| loss.is_recent = false);
    }
}
