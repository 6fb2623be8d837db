//! Predicts how many accepted tokens a peer will add to each of a stream's passes, from its speed
//! and accuracy.
//!
//! These formulas are only a prior. [`Reputation`](crate::reputation::Reputation) multiplies them by what the
//! peer has really delivered.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::constants::yields::{
    CEILING, HELD_TEAM_GAIN, LONGEST_RUN, ONE_MEMBER, STEPS_AN_ERROR, STEPS_BEHIND,
};
use crate::seconds::Seconds;

/// How fast a peer is. The anchor times all of it, and never asks the peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Speed {
    pub(crate) round_trip: Seconds,
    /// One step of its draft model.
    pub(crate) step: Seconds,
    /// The prefill of one token.
    pub(crate) prefill: Seconds,
}

impl Speed {
    /// The time from sending the peer `tokens` new tokens until its first step arrives.
    pub(crate) fn latency(&self, tokens: usize) -> Duration {
        (self.round_trip + self.prefill * tokens as f32 + self.step).duration()
    }
}

/// What the scheduler's recent passes mean for drafting.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Conditions {
    /// How long a pass usually takes.
    pub(crate) pass: Seconds,
    /// The chance of being right below which a draft token is not worth the time that it adds to a
    /// pass.
    pub(crate) break_even: f32,
}

/// The expected number of accepted tokens in each pass.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Yield {
    /// The yield if the peer is the stream's only drafter.
    pub(crate) alone: f32,
    /// The yield of an unlimited team of peers like this one.
    pub(crate) team: f32,
    /// That team's members hold their steps. Each then drafts a tree, as it would alone.
    pub(crate) is_held: bool,
}

impl Yield {
    pub(crate) fn best(self) -> f32 {
        self.alone.max(self.team)
    }

    /// The yield, less the time that verifying those tokens adds to the pass.
    pub(crate) fn net(self, conditions: Conditions) -> f32 {
        self.best() * (1.0 - conditions.break_even)
    }

    pub(crate) fn times(self, factor: f32) -> Self {
        Self { alone: self.alone * factor, team: self.team * factor, ..self }
    }

    /// The part of [`Self::team`] that one member would yield by itself.
    fn as_only_member(self) -> f32 {
        if self.is_held { self.alone.min(self.team) } else { self.team / 2.0 }
    }
}

/// A peer's speed and the accuracy of its first choices, on one job.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ability {
    pub(crate) speed: Speed,
    pub(crate) accuracy: f32,
}

impl Ability {
    /// The yield of a peer with this ability that delivers `delivery` times what the formulas
    /// predict.
    pub(crate) fn predict(self, delivery: f32, conditions: Conditions) -> Yield {
        let in_team = conditions.pass / self.time_in_team(conditions);
        let ceiling = self.ceiling(conditions);
        let team = (delivery * in_team - 1.0).clamp(0.0, delivery * ceiling);
        let alone = delivery * self.run(ceiling.min(self.longest_run()), conditions);
        Yield { alone, team, is_held: false }
    }

    /// The same on an anchor whose teams hold their steps. A real drafter's steps are wide, so its errors
    /// take few of them. Once it has enough steps in a pass to keep up, only its accuracy counts.
    pub(crate) fn predict_held(self, delivery: f32, conditions: Conditions) -> Yield {
        let limit = self.ceiling(conditions).min(self.longest_run());
        let spare_steps =
            (conditions.pass - self.speed.round_trip) / self.speed.step - STEPS_BEHIND;
        let keeping_up = delivery * ONE_MEMBER * limit.min(spare_steps);
        let alone = self.predict(delivery, conditions).alone.max(keeping_up);
        Yield { alone, team: alone * HELD_TEAM_GAIN, is_held: true }
    }

    /// The right tokens that a peer which drafts alone should have ready for each pass, whether or
    /// not the pass verifies them all.
    pub(crate) fn alone(self, conditions: Conditions) -> f32 {
        self.run(self.longest_run(), conditions)
    }

    /// How many right tokens a peer has time to draft in one pass. Its first step adds nothing, since it
    /// drafts the token that the running pass is already making. The less accurate it is, the more of its
    /// other steps go to branches that turn out wrong.
    pub(crate) fn depth(self, conditions: Conditions) -> f32 {
        let steps_a_token = 1.0 + STEPS_AN_ERROR * (1.0 - self.accuracy);
        ((conditions.pass / self.speed.step - 1.0) / steps_a_token).max(0.0)
    }

    /// The length of a run of right tokens, which nears `limit` as the peer has time for more steps.
    /// A longer round trip means that more steps are spent catching up with the anchor before any count.
    fn run(self, limit: f32, conditions: Conditions) -> f32 {
        let Self { speed, accuracy } = self;
        let run = limit * (1.0 - (-self.depth(conditions) / limit.max(f32::EPSILON)).exp());
        let unseen = speed.round_trip * (1.0 + run) / conditions.pass.nonzero();
        run * ((1.0 + accuracy) / 2.0).powf(unseen)
    }

    /// The time that a team of such peers takes for each token of the true text: a step, a change of
    /// peer if the first choice is wrong, and a pass if all choices are.
    pub(crate) fn time_in_team(self, conditions: Conditions) -> Seconds {
        let Self { speed, accuracy } = self;
        let wrong = 1.0 - accuracy;
        let change = speed.round_trip + speed.step / 2.0 + speed.prefill * 4.0;
        speed.step + change * wrong + conditions.pass * (1.0 - self.coverage())
    }

    /// How often any of a step's choices is right.
    pub(crate) fn coverage(self) -> f32 {
        1.0 - (1.0 - self.accuracy).powi(2)
    }

    /// How many of its first choices are right for each that is wrong.
    fn odds(self) -> f32 {
        self.accuracy / (1.0 - self.accuracy)
    }

    /// What one peer would have ready for each pass if its steps took no time.
    fn longest_run(self) -> f32 {
        LONGEST_RUN * self.odds()
    }

    /// The most that even instant drafts would yield, given that only tokens above the break-even
    /// chance are verified.
    fn ceiling(self, conditions: Conditions) -> f32 {
        CEILING * self.odds() * (-conditions.break_even.ln()).max(0.0).sqrt()
    }
}

/// What a team yields, given its members' yields, best first. Each further member holds less likely
/// branches: `n` equal members were measured to come `(n - 1) / (n + 1)` of the way from one to their limit.
pub(crate) fn of_team(mut members: impl Iterator<Item = Yield>) -> f32 {
    let first = members.next().map_or(0.0, Yield::as_only_member);
    let further = members.zip(2_u16..).map(|(member, n)| {
        2.0 * (member.team - member.as_only_member()) / (f32::from(n) * f32::from(n + 1))
    });
    first + further.sum::<f32>()
}

/// The share of a stream's time that this many accepted tokens a pass save.
pub(crate) fn time_saved(tokens: f32) -> f32 {
    tokens / (1.0 + tokens)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{assert_near, ms};
    use crate::peers::scene::{FAST, TOO_SLOW, USUAL};

    const INSTANT: Speed = Speed { round_trip: ms(0.0), step: ms(0.001), prefill: ms(0.0) };

    fn predict(speed: Speed, break_even: f32) -> Yield {
        Ability { speed, accuracy: 0.75 }.predict(1.0, Conditions { break_even, ..USUAL })
    }

    #[test]
    fn a_lone_peer_yields_nothing_at_a_step_a_pass_and_at_best_a_run_of_right_tokens() {
        assert_near(predict(TOO_SLOW, 0.05).alone, 0.0);
        // Runs are three tokens long, and there is none unless it has anticipated the running pass.
        assert_near(predict(INSTANT, 0.05).alone, LONGEST_RUN * 3.0);
        assert!((1.2..1.6).contains(&predict(FAST, 0.05).alone));
    }

    #[test]
    fn a_peer_that_is_a_pass_away_still_yields_most_of_what_it_would_nearby() {
        let far = predict(Speed { round_trip: USUAL.pass, ..FAST }, 0.05);
        assert!((0.7..0.8).contains(&(far.alone / predict(FAST, 0.05).alone)));
        assert!(
            far.team < 0.5 * predict(FAST, 0.05).team,
            "each change of branch takes a round trip"
        );
    }

    #[test]
    fn no_speed_yields_much_on_an_anchor_that_can_afford_only_likely_tokens() {
        let busy = predict(INSTANT, 0.75);
        assert_near(busy.best(), 0.965);
        assert_near(busy.net(Conditions { break_even: 0.75, ..USUAL }), 0.241);
    }

    #[test]
    fn each_further_member_adds_less_to_a_team() {
        let team = |members| {
            of_team(std::iter::repeat_n(Yield { team: 4.0, ..Yield::default() }, members))
        };
        [(1, 2.0), (3, 3.0), (100, 4.0)].into_iter().for_each(|(n, it)| assert_near(team(n), it));
    }

    #[test]
    fn a_second_member_that_holds_its_steps_adds_to_the_first_even_on_a_busy_anchor() {
        let member = predict(FAST, 0.6);
        assert!(of_team([member; 2].into_iter()) < member.alone);
        let held = Ability { speed: FAST, accuracy: 0.75 };
        let held = held.predict_held(1.0, Conditions { break_even: 0.6, ..USUAL });
        assert!(of_team([held; 2].into_iter()) > 1.1 * held.alone);
    }

    /// The times and accuracies are those of SmolLM2's 135M and 360M, at one stream and at four.
    #[test]
    fn the_more_accurate_of_two_real_drafters_is_expected_to_yield_more_only_if_it_keeps_up() {
        let is_larger_better = |pass| {
            let conditions = Conditions { pass: ms(pass), break_even: 0.15 };
            let [small, large] = [(4.7, 0.63), (8.6, 0.69)].map(|(step, accuracy)| {
                let speed = Speed { round_trip: ms(1.0), step: ms(step), prefill: ms(1.0) };
                Ability { speed, accuracy }.predict_held(1.0, conditions).alone
            });
            large > small
        };
        assert_eq!([26.0, 35.0].map(is_larger_better), [false, true]);
    }

    #[test]
    fn a_member_that_changes_branch_must_first_read_about_four_tokens() {
        let speed = Speed { prefill: ms(1.0), ..Speed::default() };
        let time = Ability { speed, accuracy: 0.5 }.time_in_team(Conditions::default());
        assert_near(time.0, 0.5 * 0.004);
    }
}
