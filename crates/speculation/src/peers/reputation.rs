//! A peer's record of right and wrong guesses, and what its word is therefore worth.

/// Stated confidences are judged in bands, which end at these values.
const BANDS: [f32; 6] = [0.1, 0.25, 0.45, 0.65, 0.85, 0.95];
/// About how many guesses a tally remembers.
const MEMORY: f32 = 300.0;
/// No guess is taken for certain.
const MAX_CHANCE: f32 = 0.99;
/// How often a peer that has turned is supposed to be right.
const TURNED_ACCURACY: f32 = 0.05;
/// The evidence, in nats, on which a peer is taken to have turned: four sure guesses wrong in a
/// row. An honest peer amasses it once in some hundred thousand guesses.
const TURNED_EVIDENCE: f32 = 11.0;
/// A peer that is right less often than this is of no use.
const MIN_ACCURACY: f32 = 0.42;
/// Right guesses at a patron's text before a peer's drafts may enter a pass.
const SHADOW_GUESSES: u32 = 3;

/// What a peer said of one guess.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    first_choice: bool,
    confidence: f32,
}

impl Claim {
    pub(crate) fn new(rank: usize, confidence: f32) -> Self {
        let confidence = if confidence.is_nan() { 0.0 } else { confidence };
        Self { first_choice: rank == 0, confidence: confidence.clamp(0.01, 1.0) }
    }

    pub(crate) fn is_first_choice(self) -> bool {
        self.first_choice
    }

    fn band(self) -> usize {
        BANDS.partition_point(|&end| end < self.confidence)
    }
}

/// Recent guesses: how many were right, against how many the peer said would be.
#[derive(Clone, Copy, Debug, Default)]
struct Score {
    guesses: f32,
    promised: f32,
    right: f32,
}

impl Score {
    fn add(&mut self, claim: Claim, right: bool) {
        let fade = 1.0 - 1.0 / MEMORY;
        self.guesses = fade * self.guesses + 1.0;
        self.promised = fade * self.promised + claim.confidence;
        self.right = fade * self.right + f32::from(right);
    }

    /// The share of promises kept, starting from `prior` as if `weight` promises had shown it.
    fn kept(self, prior: f32, weight: f32) -> f32 {
        (self.right + prior * weight) / (self.promised + weight)
    }
}

/// Trust is slow to gain, since it takes many guesses to move a mean, and quick to lose, since a
/// separate test watches for a run of surprises.
#[derive(Debug, Default)]
pub(crate) struct Reputation {
    first_choices: Score,
    /// By whether the guess was a first choice, then by band.
    bands: [[Score; BANDS.len() + 1]; 2],
    /// Page's cumulative sum: the evidence that the peer has lately turned to guessing at random.
    suspicion: f32,
    shadow_guesses_left: u32,
}

impl Reputation {
    /// How likely a guess really is, given what this peer's like claims were worth.
    pub(crate) fn chance(&self, claim: Claim) -> f32 {
        let honesty = self.first_choices.kept(0.0, 1.0).min(1.0);
        let band = self.bands[usize::from(claim.first_choice)][claim.band()];
        (claim.confidence * band.kept(honesty, 8.0)).min(MAX_CHANCE)
    }

    pub(crate) fn score(&mut self, claim: Claim, right: bool) {
        if claim.first_choice {
            let expected = self.chance(claim).clamp(0.45, 0.95);
            let (if_turned, if_not) = if right {
                (TURNED_ACCURACY, expected)
            } else {
                (1.0 - TURNED_ACCURACY, 1.0 - expected)
            };
            self.suspicion = (self.suspicion + (if_turned / if_not).ln()).max(0.0);
            self.first_choices.add(claim, right);
            self.shadow_guesses_left = self.shadow_guesses_left.saturating_sub(u32::from(right));
        }
        self.bands[usize::from(claim.first_choice)][claim.band()].add(claim, right);
    }

    /// How often its first choice is right, shaded towards the middling while little is known.
    pub(crate) fn accuracy(&self) -> f32 {
        (self.first_choices.right + 0.6 * 10.0) / (self.first_choices.guesses + 10.0)
    }

    /// The same, unshaded, if it has guessed at all.
    pub(crate) fn measured_accuracy(&self) -> Option<f32> {
        let Score { guesses, right, .. } = self.first_choices;
        (guesses > 0.0).then(|| right / guesses)
    }

    pub(crate) fn is_discredited(&self) -> bool {
        self.suspicion > TURNED_EVIDENCE || self.accuracy() < MIN_ACCURACY
    }

    /// Its next few guesses will be scored, but not used.
    pub(crate) fn enter_shadow(&mut self) {
        self.shadow_guesses_left = SHADOW_GUESSES;
    }

    pub(crate) fn in_shadow(&self) -> bool {
        self.shadow_guesses_left > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(guesses: usize, confidence: f32, right_in_ten: usize) -> Reputation {
        let mut record = Reputation::default();
        (0..guesses).for_each(|guess| {
            record.score(Claim::new(0, confidence), guess * 3 % 10 < right_in_ten)
        });
        record
    }

    #[test]
    fn a_strangers_certainty_is_worth_nothing() {
        assert_eq!(Reputation::default().chance(Claim::new(0, 1.0)), 0.0);
    }

    #[test]
    fn confidence_is_replaced_by_what_it_has_proved_to_mean() {
        let boastful = after(500, 1.0, 6).chance(Claim::new(0, 1.0));
        let modest = after(500, 0.3, 8).chance(Claim::new(0, 0.3));
        assert!((boastful - 0.6).abs() < 0.03, "{boastful}");
        assert!((modest - 0.8).abs() < 0.06, "{modest}");
    }

    #[test]
    fn a_long_good_record_is_lost_in_four_confident_lies() {
        let mut record = after(10_000, 0.99, 10);
        for _ in 0..4 {
            assert!(!record.is_discredited());
            record.score(Claim::new(0, 0.99), false);
        }
        assert!(record.is_discredited());
    }

    #[test]
    fn lying_timidly_only_delays_the_verdict() {
        let mut record = after(10_000, 0.8, 8);
        (0..21).for_each(|_| record.score(Claim::new(0, 0.0), false));
        assert!(record.is_discredited());
    }
}
