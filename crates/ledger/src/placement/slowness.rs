//! How much slower than the fastest anchor each of the others is.
//!
//! Each anchor reports the size and the time of its recent passes. All those passes are priced by one
//! cost model, the median of the anchors' own, so that a busy anchor can be compared with an idle one.
//! An anchor's own model would not do: it takes minutes to follow a change, and says little about
//! loads that the anchor has not run.

use protocol::{AnchorId, LoadReport, MeanPass};

use super::loads::{AnchorLoad, Loads, Speeds};

/// Equal machines differ by up to this share of a pass, or by this many seconds, from one moment to the
/// next. A smaller difference is ignored, and one of twice this size counts in full.
const NOISE_SHARE: f64 = 0.02;
const NOISE_S: f64 = 0.003;
/// The cost model is least exact for the smallest passes. So equal machines can differ by this further
/// share, if one is idle and the other is busy.
const IDLE_SHARE: f64 = 0.28;
/// About half of [the bend](bend) is paid by a pass of this many tokens.
const HALF_BENT_TOKENS: f64 = 8.0;
/// Anchors whose speeds are within this ratio of each other can be given the same work.
const ALIKE: f64 = 1.2;

impl Loads {
    /// Sets every anchor's [`AnchorLoad::slowness`]. One that has timed no pass counts as fast.
    pub(super) fn compare_speeds(&mut self) {
        let speeds = self.speeds;
        let measured = |anchor: &AnchorLoad| {
            let pass = anchor.report.recent_pass;
            Some((speeds.seconds_per_token(pass)?, pass))
        };
        let all = self.available().filter_map(|(_, anchor)| measured(anchor));
        let fastest = all.min_by(|one, other| one.0.total_cmp(&other.0));
        for anchor in self.anchors.values_mut() {
            anchor.slowness = match measured(anchor).zip(fastest) {
                Some(((own, pass), (least, other))) => without_noise(own / least, pass, other),
                None => 1.0,
            };
        }
    }

    /// The available anchors that are about as fast as the fastest.
    pub(super) fn fastest(&self) -> impl Iterator<Item = (AnchorId, &AnchorLoad)> {
        self.available().filter(|(_, anchor)| anchor.is_fast())
    }
}

impl AnchorLoad {
    pub(super) fn is_fast(&self) -> bool {
        are_alike(self.slowness, 1.0)
    }
}

impl Speeds {
    /// What one token must cost, if the whole of this pass took as long as it did.
    fn seconds_per_token(self, pass: MeanPass) -> Option<f64> {
        let context = f64::from(pass.context_tokens) * self.context_cost;
        let fixed = self.pass_cost + self.bend * share_of_bend(pass);
        let seconds = f64::from(pass.seconds) / (fixed + f64::from(pass.tokens) + context);
        (seconds.is_normal() && seconds > 0.0).then_some(seconds)
    }
}

/// What a large pass costs beyond the straight line that the anchors report, in tokens.
///
/// A mixture of experts pays far more for its first tokens than for later ones, since those make it read most of
/// its weights. On the straight line, the anchor with fewer streams would seem slower, and be given fewer still.
/// One anchor's slowness must not pass for a bend, so this is the most that over half of the busy ones show.
pub(super) fn bend<'a>(reports: impl Iterator<Item = &'a LoadReport>) -> f64 {
    let busy = reports.filter(|it| f64::from(it.recent_pass.tokens) >= HALF_BENT_TOKENS);
    let shown =
        busy.map(|&LoadReport { recent_pass, token_s, pass_cost, context_token_cost, .. }| {
            let line =
                pass_cost + recent_pass.tokens + recent_pass.context_tokens * context_token_cost;
            f64::from(recent_pass.seconds / token_s - line) / share_of_bend(recent_pass)
        });
    let mut bends = Vec::from_iter(shown.filter(|bend| bend.is_finite()));
    bends.sort_by(f64::total_cmp);
    if bends.len() < 2 { 0.0 } else { bends[(bends.len() - 1) / 2].max(0.0) }
}

fn share_of_bend(pass: MeanPass) -> f64 {
    let further = f64::from(pass.tokens - 1.0).max(0.0);
    further / (further + HALF_BENT_TOKENS)
}

pub(super) fn are_alike(slowness: f64, other: f64) -> bool {
    slowness.max(other) < ALIKE * slowness.min(other)
}

/// The slowness of an anchor whose `pass` took `ratio` times what the `fastest` anchor's suggests.
fn without_noise(ratio: f64, pass: MeanPass, fastest: MeanPass) -> f64 {
    let likeness = pass.tokens.min(fastest.tokens) / pass.tokens.max(fastest.tokens).max(1.0);
    let share = NOISE_SHARE + IDLE_SHARE * f64::from(1.0 - likeness).powi(3);
    let (excess, noise) = (ratio - 1.0, share.max(NOISE_S * ratio / f64::from(pass.seconds)));
    1.0 + excess * (excess / noise - 1.0).clamp(0.0, 1.0)
}
