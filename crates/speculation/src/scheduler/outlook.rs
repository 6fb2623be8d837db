//! Predicts the speed-up that drafts would give at the present load, with some supply of peers or with none.
//!
//! It is a rough model of the scheduler, which tries each depth of the anchor's own drafts and each number
//! of tokens to verify. [`peers_gain`](super::peers_gain) corrects it by what is measured.

use super::cost::{CostModel, PassShape};
use crate::constants::passes::JOB_PRICE;
use crate::peers::Supply;
use crate::seconds::Seconds;

/// The accepted tokens a pass at which the anchor might aim for each stream.
const AIMS: [f32; 12] = [0.05, 0.15, 0.3, 0.5, 0.75, 1.0, 1.3, 1.7, 2.2, 3.0, 4.5, 8.0];
/// The most passes of the draft model that it might run in a row.
const DEEPEST: i32 = 6;

#[derive(Clone, Copy)]
pub(super) struct Outlook<'a> {
    pub(super) cost: &'a CostModel,
    /// The costs and the accuracy of the anchor's draft model, if it has one.
    pub(super) draft_model: Option<(&'a CostModel, f32)>,
    /// The usual pass, without its drafts and its prefill.
    pub(super) shape: PassShape,
    /// The prefill that comes with one token for every stream.
    pub(super) prefill: Seconds,
}

impl Outlook<'_> {
    /// The time for a token with no drafts, divided by that with the best use of the draft model and of `peers`.
    pub(super) fn speed_up(&self, peers: Supply) -> f32 {
        let depths = 0..=self.draft_model.map_or(0, |_| DEEPEST);
        let times = depths.flat_map(|depth| AIMS.map(|aim| self.token_time(peers, depth, aim)));
        let plain = self.cost.time(self.shape);
        let best = times.fold(plain + self.jobs(peers), Seconds::min);
        (plain + self.prefill) / (best + self.prefill).nonzero()
    }

    /// What the model waits between two passes for the handling of peers' jobs.
    fn jobs(&self, peers: Supply) -> Seconds {
        JOB_PRICE * (self.shape.streams as f32 * peers.share)
    }

    /// The draft model's own prefill for each token, if it drafts for every stream.
    fn reading(&self) -> Seconds {
        let share = |(cost, _): (&CostModel, f32)| cost.prefill_token() / self.cost.prefill_token();
        self.prefill * self.draft_model.map_or(0.0, share)
    }

    /// The time for a token without its prefill, if the anchor drafts to this `depth` where peers have not.
    fn token_time(&self, peers: Supply, depth: i32, aim: f32) -> Seconds {
        let Self { cost, shape, .. } = *self;
        let accuracy = self.draft_model.map_or(0.0, |(_, accuracy)| accuracy);
        let own = (1..=depth).map(|level| accuracy.powi(level)).sum::<f32>().min(aim);
        let served = peers.tokens.min(aim).max(own);
        let served_accuracy = if served > own { peers.accuracy } else { accuracy };
        let mean = |served: f32, other: f32| other + peers.share * (served - other);
        let drafts = mean(verified(served, served_accuracy), verified(own, accuracy));
        let streams = shape.streams as f32;
        let verifying =
            between(streams * (1.0 + drafts), |tokens| cost.time(PassShape { tokens, ..shape }));
        let drafting = self.draft_model.filter(|_| depth > 0).map_or(Seconds::ZERO, |(cost, _)| {
            let share = mean(1.0 - (peers.tokens / own).min(1.0), 1.0);
            let context = (shape.context as f32 * share) as usize;
            // Each round must also read the tokens that the last pass accepted.
            let tokens = streams * share * (1.0 + own / depth as f32);
            between(tokens, |tokens| match tokens {
                0 => Seconds::ZERO,
                _ => cost.time(PassShape { tokens, context, ..PassShape::ONE_TOKEN }),
            }) * depth as f32
        });
        let reading = self.reading() * mean(f32::from(own > peers.tokens), f32::from(depth > 0));
        (verifying + drafting + self.jobs(peers)) / (1.0 + mean(served, own)) + reading
    }
}

/// How many draft tokens must be verified for so many to be `accepted`. The likeliest go first, so the share
/// that is wrong grows with their number.
fn verified(accepted: f32, accuracy: f32) -> f32 {
    accepted * (1.0 + accepted * (1.0 - accuracy) / accuracy.max(f32::EPSILON))
}

/// The `time` of a pass whose number of `tokens` is whole only on average.
fn between(tokens: f32, time: impl Fn(usize) -> Seconds) -> Seconds {
    let (fewer, more) = (time(tokens as usize), time(tokens as usize + 1));
    fewer + (more - fewer) * tokens.fract()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::ms;
    use crate::scheduler::tests::costs;

    #[test]
    fn long_prompts_leave_peers_their_lead_since_the_draft_model_would_have_to_read_them() {
        let cost = costs(ms(20.0), ms(0.1), ms(0.0));
        let draft_model = costs(ms(3.0), ms(0.015), ms(0.0));
        let outlook = Outlook {
            cost: &cost,
            draft_model: Some((&draft_model, 0.8)),
            shape: PassShape::plain(100, 0),
            prefill: ms(100.0),
        };
        let peers = Supply { share: 1.0, tokens: 1.3, accuracy: 0.8 };
        let gain = outlook.speed_up(peers) / outlook.speed_up(Supply::default());
        assert!(gain > 1.06, "{gain}");
    }
}
