//! A pass here costs 19 ms, and 1 ms for each token.

use std::iter::successors;
use std::time::Instant;

use super::*;
use crate::fixtures::{decoding, ms, owned, spell};
use crate::scheduler::tests::{costs, offers};

const SURE: [(&str, f32); 4] = [("a", 1.0), ("ab", 1.0), ("abc", 1.0), ("abcd", 1.0)];

struct Pass {
    cost: CostModel,
    plan: PassPlan,
    streams: Vec<Stream>,
    trees: Vec<Tree<Offer>>,
    spent: Seconds,
    limit: Seconds,
    limit_for_peers: Seconds,
}

impl Pass {
    fn new() -> Self {
        let (plan, streams, trees, spent) = Default::default();
        let (cost, limit) = (costs(ms(19.0), ms(1.0), ms(0.0)), Seconds::FOREVER);
        Self { cost, plan, streams, trees, spent, limit, limit_for_peers: limit }
    }

    fn decoding(self, weight: f32, paths: &[(&str, f32)]) -> Self {
        self.with(decoding(owned(0, 20), Instant::now()), 1, weight, paths)
    }

    /// Adds the first `tokens` of a longer prompt.
    fn prefilling(self, tokens: usize) -> Self {
        let mut stream = decoding(owned(0, 2 * tokens), Instant::now());
        stream.cached.edit(|it| *it = 0);
        self.with(stream, tokens, 0.0001, &[])
    }

    fn with(mut self, stream: Stream, tokens: usize, weight: f32, paths: &[(&str, f32)]) -> Self {
        self.plan.add(&stream, tokens, weight);
        self.streams.push(stream);
        self.trees.push(offers(paths));
        self
    }

    /// For each stream, the paths to the draft tokens that the pass verifies.
    fn bought(mut self) -> Vec<Vec<String>> {
        let budget = DraftBudget {
            cost: &self.cost,
            shape: PassShape::of(&self.plan),
            weight: self.plan.parts.iter().map(|part| part.weight).sum(),
            spent: self.spent,
            prefill_a_token: Seconds::ZERO,
            limits: Limits {
                verifying: self.limit,
                verifying_peers: self.limit_for_peers,
                ..Limits::NONE
            },
        };
        let parts = self.streams.iter().zip(self.trees).zip(&self.plan.parts);
        let entrants =
            parts.map(|((stream, offers), part)| Entrant { stream, offers, weight: part.weight });
        let mut entrants = Vec::from_iter(entrants);
        budget.spend(&mut entrants).add_to(&mut self.plan, &entrants);
        let paths = |drafts: &[DraftNode]| {
            let path = |last: &DraftNode| {
                let up = successors(Some(last), |node| Some(&drafts[node.parent?]));
                spell(&up.map(|node| node.token).collect::<Vec<_>>()).chars().rev().collect()
            };
            drafts.iter().map(path).collect()
        };
        self.plan.batch.iter().map(|segment| paths(&segment.drafts)).collect()
    }
}

/// Fails unless one more stream's draft token is bought just above this chance, and not just below it.
#[track_caller]
fn assert_breaks_even_at(chance: f32, pass: impl Fn() -> Pass) {
    let is_bought =
        |chance| pass().decoding(1.0, &[("z", chance)]).bought().pop().unwrap() == ["z"];
    assert_eq!([0.95 * chance, 1.05 * chance].map(is_bought), [false, true]);
}

#[test]
fn a_token_that_lengthens_a_lone_streams_pass_by_a_twentieth_must_be_right_that_often() {
    assert_breaks_even_at(1.0 / 20.0, Pass::new);
}

#[test]
fn a_token_must_be_likelier_the_more_streams_it_delays() {
    let nine_others = || (0..9).fold(Pass::new(), |pass, _| pass.decoding(1.0, &[]));
    assert_breaks_even_at(10.0 / 29.0, nine_others);
}

#[test]
fn a_token_must_be_likelier_the_more_good_drafts_it_delays() {
    // Six tokens in 25 ms.
    assert_breaks_even_at(6.0 / 25.0, || Pass::new().decoding(1.0, &SURE));
}

#[test]
fn a_longer_shot_pays_once_the_anchors_draft_model_has_lengthened_the_pass() {
    assert_breaks_even_at(1.0 / 40.0, || Pass { spent: ms(20.0), ..Pass::new() });
}

#[test]
fn a_prompt_in_the_pass_does_not_make_drafts_look_cheap() {
    assert_breaks_even_at(1.0 / 20.0, || Pass::new().prefilling(200));
}

#[test]
fn under_a_limit_the_likeliest_paths_go_first_whichever_stream_they_belong_to() {
    let pass = Pass { limit: ms(4.5), ..Pass::new() }
        .decoding(1.0, &[("a", 0.6), ("b", 0.35), ("ac", 0.5)])
        .decoding(1.0, &[("x", 0.9), ("xy", 0.9), ("xyz", 0.35)]);
    assert_eq!(pass.bought(), [["a", "b"], ["x", "xy"]]);
}

#[test]
fn a_stream_that_is_behind_comes_before_one_whose_drafts_are_likelier() {
    let pass = Pass { limit: ms(1.5), ..Pass::new() };
    let bought = pass.decoding(1.0, &[("a", 0.9)]).decoding(3.0, &[("x", 0.4)]).bought();
    assert_eq!(bought, [vec![], vec!["x"]]);
}

#[test]
fn drafts_never_reach_beyond_the_cache_that_their_stream_has_reserved() {
    let mut pass = Pass::new().decoding(1.0, &SURE);
    std::sync::Arc::make_mut(&mut pass.streams[0].request).max_tokens = 3;
    assert_eq!(pass.bought(), [["a", "ab"]]);
}

#[test]
fn a_pass_takes_long_shots_while_further_tokens_are_free_and_stops_where_they_are_not() {
    // As on a CPU, the first eight tokens take the time of one.
    let mut cost = CostModel::default();
    let pass = |tokens: usize| (tokens, ms(5.0 * tokens.max(8) as f32).duration());
    cost.calibrate(&(0..9).map(|power| pass(1 << power)).collect::<Vec<_>>());
    let letters: Vec<_> = ('a'..='z').map(String::from).collect();
    let long_shots: Vec<_> = letters.iter().map(|it| (it.as_str(), 0.035)).collect();
    assert_eq!(Pass { cost, ..Pass::new() }.decoding(1.0, &long_shots).bought()[0].len(), 7);
}

#[test]
fn a_prompt_whose_tokens_are_cheaper_than_others_does_not_make_drafts_look_dear() {
    let cost = || {
        let mut cost = CostModel::default();
        for number in 0..1_000 {
            let tokens = 1 + number * 37 % 300;
            let prefill = number % 2 * (tokens - 1);
            let time = ms(19.0 + tokens as f32 - 0.05 * prefill as f32);
            cost.observe(PassShape { tokens, prefill, ..PassShape::ONE_TOKEN }, time);
        }
        cost
    };
    assert_breaks_even_at(1.0 / 20.0, || Pass { cost: cost(), ..Pass::new() }.prefilling(200));
}

#[test]
fn peers_keep_to_their_own_limit_and_to_what_the_anchors_drafts_leave_of_the_whole() {
    let pass = || Pass { limit_for_peers: ms(2.5), ..Pass::new() }.decoding(1.0, &SURE);
    assert_eq!(pass().bought(), [["a", "ab"]]);

    let mut pass = Pass { limit: ms(3.5), ..pass() }.decoding(2.0, &SURE);
    let own = &mut pass.trees[1];
    Vec::from_iter(own.nodes()).into_iter().for_each(|node| own[node].is_own = true);
    assert_eq!(Vec::from_iter(pass.bought().iter().map(Vec::len)), [0, 3]);
}
