//! How a draft model errs, and how much error gives the agreement that was asked for.
//!
//! The amount is measured on the weights' own text, so an agreement means the same for any corpus.

use model::best_first;
use model::{Scores, Token, noise};

/// Agreement is defined at this temperature.
pub(crate) const TEMPERATURE: f32 = 0.7;
/// How many positions are sampled. It is enough to set an agreement to within about 0.01.
const POSITIONS: usize = 12_000;

/// The agreement of the weakest real draft model that was measured. Below this, more blur would
/// leave the right token among the runners-up far more often than in a real weak model. So a weaker
/// stand-in instead drafts unrelated text at the hardest positions.
pub(crate) const WEAKEST_BLURRED: f32 = 0.64;

/// The weights of the error that all draft models share and of a model's own. Their squares sum to 1.
const SHARED_ERROR: f32 = 0.8;
const OWN_ERROR: f32 = 0.6;
/// How much the size of the errors varies from one prefix to the next, as the deviation of its
/// logarithm. A draft model cannot see this, which is why a wide margin sometimes misleads it.
const UNEVENNESS: f32 = 0.5;

/// The errors that make a draft model differ from the target.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Handicap {
    /// The typical size of the error in a logit.
    pub(crate) blur: f32,
    /// The model drafts unrelated text wherever the target's choice wins by less than this margin.
    pub(crate) least_margin: f32,
}

/// A sample of positions in the target's text, those that tolerate most blur first.
pub(crate) struct Calibration(Vec<Position>);

struct Position {
    /// The blur at which a draft model's first choice stops being right.
    tolerance: f32,
    margin: f32,
}

impl Calibration {
    /// `text` yields, for each position, the digest of its prefix and the sampler's scores.
    pub(crate) fn measure(text: impl Iterator<Item = (u64, Scores)>) -> Self {
        let position = |(prefix, scores)| Position {
            tolerance: tolerance(&scores, &Errors::new(prefix, 0)),
            margin: margin(&scores),
        };
        let mut positions: Vec<_> = text.take(POSITIONS).map(position).collect();
        positions.sort_by(|left, right| right.tolerance.total_cmp(&left.tolerance));
        Self(positions)
    }

    pub(crate) fn handicap(&self, agreement: f32) -> Handicap {
        let share = |agreement: f32| (agreement * POSITIONS as f32) as usize;
        let (forgiving, unforgiving) = self.0.split_at(share(agreement.max(WEAKEST_BLURRED)));
        let blur = unforgiving.first().map_or(0.0, |position| position.tolerance);
        if agreement >= WEAKEST_BLURRED {
            return Handicap { blur, least_margin: 0.0 };
        }
        let mut margins: Vec<f32> = forgiving.iter().map(|position| position.margin).collect();
        let least_margin = match share(agreement) {
            0 => f32::INFINITY,
            right => *margins.select_nth_unstable_by(right - 1, |a, b| b.total_cmp(a)).1,
        };
        Handicap { blur, least_margin }
    }
}

/// One draft model's errors after one prefix, in units of blur.
pub(crate) struct Errors {
    shared: u64,
    own: u64,
    size: f32,
}

impl Errors {
    pub(crate) fn new(prefix_digest: u64, draft_model: u32) -> Self {
        // Use counters above any token's id, so that these keys cannot equal any entry's digest.
        let shared = noise::hash(prefix_digest, 1 << 32);
        let own = noise::hash(prefix_digest, (2 << 32) + u64::from(draft_model));
        Self { shared, own, size: libm::expf(UNEVENNESS * noise::bell(shared)) }
    }

    pub(crate) fn of(&self, token: Token) -> f32 {
        let bell = |key| noise::bell(noise::hash(key, token.0.into()));
        self.size * (SHARED_ERROR * bell(self.shared) + OWN_ERROR * bell(self.own))
    }
}

/// The margin that is used when no other token comes close. It is finite, to keep the arithmetic
/// finite.
const UNRIVALLED: f32 = 100.0;

/// How far the best score is ahead of the next.
pub(crate) fn margin(scores: &Scores) -> f32 {
    leads(scores).map(|(_, _, lead)| lead).fold(UNRIVALLED, f32::min)
}

/// Scores are linear in the blur, so the blur at which each rival overtakes can be solved for.
fn tolerance(scores: &Scores, errors: &Errors) -> f32 {
    leads(scores)
        .map(|(winner, rival, lead)| (lead, errors.of(rival) - errors.of(winner)))
        .filter(|&(_, gain)| gain > 0.0)
        .map(|(lead, gain)| lead / gain)
        .fold(UNRIVALLED, f32::min)
}

/// For each token but the best: the best, that token, and the gap between their scores.
fn leads(scores: &Scores) -> impl Iterator<Item = (Token, Token, f32)> {
    scores.iter().copied().min_by(best_first).into_iter().flat_map(|(winner, best)| {
        let rivals = scores.iter().filter(move |&&(token, _)| token != winner);
        rivals.map(move |&(rival, score)| (winner, rival, best - score))
    })
}
