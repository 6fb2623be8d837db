//! Finding the stream that crashes every anchor that runs it, without blaming any other.
//!
//! A count of crashes alone proves nothing, since the anchors may be crashing for another reason, and
//! since harmless streams crash along with the guilty one when they share its anchor. So the leader
//! puts a stream on *trial* before it gives up on it: it holds the stream back until the cluster has
//! stayed up for a while, and then runs it. The stream fails the trial if its owner crashes.
//!
//! | crashes since its last token | how the stream is placed next |
//! |---|---|
//! | up to 2 | like any other |
//! | 3 | on an anchor that runs no other suspect, so that another crash points to one stream |
//! | 4 or more | the same, and on trial |
//! | 6 or more, with 2 failed trials | it is ended with an error |
//!
//! A stream may also crash its owners only after it has made a token. So after more than 30 crashes
//! in all, it is on trial whatever its progress. Its first two trials are shared with other suspects,
//! which clears most harmless ones together. It is ended when it has failed three more on its own.
//!
//! The wait before a trial is twice as long as the cluster had gone without a crash when the stream's
//! last owner crashed. If the crashes have another cause, they continue during the wait, so the
//! stream is not blamed. It then goes to an anchor that has stayed up meanwhile, if there is one.
//! One crash there proves nothing, but eight do if those anchors have never been lost without it since.
//! Otherwise one anchor that keeps restarting would let a deadly stream crash the others for ever.
//!
//! Crashes that come at random leave short lulls, and the stream may then fail its trials by chance.
//! So if an anchor has also been lost while it was not running the stream, the trials go on, with
//! waits that double, until the stream has failed three, and one of them after a calm of ten seconds or
//! more. Each such loss also cancels its trials so far, unless another stream on trial can explain it.
//!
//! An owner that was only paused or cut off has not crashed. One that has not joined again yet may
//! have, which is enough to hold a stream back but not to end it.

use std::time::Duration;

use protocol::AnchorId;

use super::Plan;
use crate::decision::{Decision, Trial};
use crate::state::{Cause, Loss, Running};

const RECENT_CRASHES_TO_ISOLATE: usize = 3;
const RECENT_CRASHES_FOR_TRIAL: usize = 4;
const RECENT_CRASHES_TO_END: usize = 6;
const RECENT_TRIALS_TO_END: usize = 2;
const CRASHES_FOR_TRIAL: usize = 31;
const SHARED_TRIALS: usize = 2;
const TRIALS_TO_END: usize = 3;
/// The same, for trials on anchors that stayed up while others were crashing.
const TRIALS_WITHOUT_CALM_TO_END: usize = 8;
/// A stream avoids an anchor that it has lost this many times since its last token, for any cause.
const RECENT_LOSSES_TO_AVOID: usize = 2;
/// Unless it has to move, it also avoids one that it has lost this many times in all.
const LOSSES_TO_AVOID: usize = 3;
/// The shortest time without a crash that is taken as a sign that the crashes have stopped.
const SHORTEST_CALM: Duration = Duration::from_secs(1);
/// A calm that is too long to be a lull between crashes that come often enough to mimic a deadly stream.
const CONVINCING_CALM: Duration = Duration::from_secs(10);
/// While other anchors keep crashing, one that has stayed up for this long may run a stream that is
/// held back. The time doubles whenever the stream loses such an owner, up to [`MOST_DOUBLINGS`] times.
const SOUND_UPTIME: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: usize = 5;

pub(super) fn is_deadly(stream: &Running) -> bool {
    let is_proof = |loss: &&Loss| loss.trial.is_some_and(|it| it.after_calm && it.is_isolated);
    let recent = || stream.crashes.confirmed().filter(|loss| loss.is_recent);
    // A trial is twice as long as the wait before it.
    let is_convincing = |loss: &Loss| loss.trial.is_some_and(|it| it.length >= 2 * CONVINCING_CALM);
    let has_failed = |losses: &mut dyn Iterator<Item = &Loss>, trials: usize| {
        let proofs: Vec<_> = losses.filter(is_proof).collect();
        match stream.crashes.has_seen_other_losses {
            true => proofs.len() >= TRIALS_TO_END && proofs.into_iter().any(is_convincing),
            false => proofs.len() >= trials,
        }
    };
    let without_a_token = recent().count() >= RECENT_CRASHES_TO_END
        && has_failed(&mut recent(), RECENT_TRIALS_TO_END);
    // Earlier trials do not count. Each began with a short wait, and a token has since refuted it.
    let mut late = stream.crashes.confirmed().skip(CRASHES_FOR_TRIAL);
    let had_no_calm = |loss: &&Loss| loss.trial.is_some_and(|it| !it.after_calm && it.is_isolated);
    without_a_token
        || has_failed(&mut late, TRIALS_TO_END)
        || stream.crashes.confirmed().filter(had_no_calm).count() >= TRIALS_WITHOUT_CALM_TO_END
}

/// How often the stream has lost `anchor` since its last token, or zero if that is too seldom to
/// matter.
pub(super) fn distrust(stream: &Running, anchor: AnchorId) -> usize {
    let losses = stream.crashes.count(|loss| loss.anchor == anchor && loss.is_recent);
    if losses >= RECENT_LOSSES_TO_AVOID { losses } else { 0 }
}

fn possible_crashes(stream: &Running, is_counted: impl Fn(&Loss) -> bool) -> usize {
    stream.crashes.count(|loss| loss.cause != Cause::Silence && is_counted(loss))
}

fn has_crashed_often(stream: &Running) -> bool {
    possible_crashes(stream, |_| true) >= CRASHES_FOR_TRIAL
}

pub(super) fn needs_trial(stream: &Running) -> bool {
    has_crashed_often(stream) || needs_isolated_trial(stream)
}

fn is_suspect(stream: &Running) -> bool {
    possible_crashes(stream, |loss| loss.is_recent) >= RECENT_CRASHES_TO_ISOLATE
}

/// Whether the stream's next trial can count towards ending it.
fn needs_isolated_trial(stream: &Running) -> bool {
    let was_shared = |loss: &Loss| loss.trial.is_some_and(|it| it.after_calm && !it.is_isolated);
    let has_shared_enough = possible_crashes(stream, was_shared) >= SHARED_TRIALS
        || trials_without_calm(stream) >= MOST_DOUBLINGS;
    possible_crashes(stream, |loss| loss.is_recent) >= RECENT_CRASHES_FOR_TRIAL
        || (has_crashed_often(stream) && has_shared_enough)
}

fn trials_without_calm(stream: &Running) -> usize {
    possible_crashes(stream, |loss| loss.trial.is_some_and(|it| !it.after_calm))
}

/// Whether two streams must not share an anchor, since either could be blamed for the other's crash.
fn must_run_apart(one: &Running, other: &Running) -> bool {
    let is_in_doubt = |stream| is_suspect(stream) || needs_trial(stream);
    (is_suspect(one) && is_suspect(other))
        || (needs_isolated_trial(one) && is_in_doubt(other))
        || (needs_isolated_trial(other) && is_in_doubt(one))
}

impl Plan<'_> {
    /// Whether `stream` may be given to `anchor` now, as far as its crashes are concerned.
    pub(super) fn may_try(&self, stream: &Running, anchor: AnchorId) -> bool {
        if !is_suspect(stream) && !needs_trial(stream) {
            return true;
        }
        let is_held_back = self.trial(stream).is_some_and(|trial| !trial.after_calm)
            && !self.has_outlasted_others(stream, anchor);
        !is_held_back && !self.runs_any(anchor, |other| must_run_apart(stream, other))
    }

    /// Whether a stream that could stay where it is may move to `anchor`.
    pub(super) fn is_worth_the_risk(&self, stream: &Running, anchor: AnchorId) -> bool {
        distrust(stream, anchor) == 0
            && stream.crashes.count(|loss| loss.anchor == anchor) < LOSSES_TO_AVOID
            && self.may_try(stream, anchor)
    }

    /// The trial that `stream` would be on if it were placed now.
    pub(super) fn trial(&self, stream: &Running) -> Option<Trial> {
        let wait = (2 * stream.crashes.interval).max(SHORTEST_CALM);
        needs_trial(stream).then(|| Trial {
            after_calm: self.state.now() - self.state.anchors().last_crash() >= wait,
            is_isolated: needs_isolated_trial(stream),
            length: 2 * wait,
        })
    }

    /// Whether `anchor` has stayed up for long, while others crashed without `stream`.
    fn has_outlasted_others(&self, stream: &Running, anchor: AnchorId) -> bool {
        let (state, held_since) = (self.state, stream.crashes.latest);
        let returned = state.anchors().get(anchor).and_then(|it| it.returned).unwrap_or_default();
        let needed = match trials_without_calm(stream) {
            trials @ ..MOST_DOUBLINGS => SOUND_UPTIME * (1 << trials),
            // An anchor that crashes at longer intervals must also get the time to do so without the stream.
            _ => (SOUND_UPTIME * (1 << MOST_DOUBLINGS)).max(2 * stream.crashes.interval),
        };
        // Deadly streams would otherwise be let go in turn, each ending the calm that the others await.
        !stream.crashes.has_just_failed_alone()
            && state.anchors().last_crash() > held_since
            && state.now() - returned.max(held_since) >= needed
    }

    fn runs_any(&self, anchor: AnchorId, is_wanted: impl Fn(&Running) -> bool) -> bool {
        let running = self.state.streams_of(anchor).map(|(_, it)| it).filter(|it| !it.orphaned);
        let arriving = self.decisions.iter().filter_map(|decision| match decision {
            Decision::Migrate { stream, to, .. } if to.placement.owner == anchor => {
                self.state.streams().running().get(stream)
            }
            _ => None,
        });
        arriving.chain(running).any(is_wanted)
    }
}
