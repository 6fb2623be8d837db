//! The scheduler as a whole: its two hard limits, and what it tells the peers and the ledger.
//!
//! A pass here costs 20 ms, and 1 ms for each token. Peers are never scored, so they are believed
//! however often they are wrong, and only the limits can stop their drafts.

use model::DraftWork;
use protocol::{LoadReport, OwnedStream, Privacy};

use super::draft_passes::Spent;
use super::*;
use crate::constants::passes::{PASSES_TO_TIME_A_BATCH, PROMISED_TOLERANCE};
use crate::fixtures::{assert_near, cache, ms, owned, queued, tokens};
use crate::peers::scene::Scene;
use crate::stream::Timing;
use crate::tree::Tree;
use crate::verify::TokenCounts;

/// Offers from peers, each a path and the chance of its last token. Parents come first.
pub(super) fn offers(paths: &[(&str, f32)]) -> Tree<offers::Offer> {
    let mut tree = Tree::<offers::Offer>::default();
    for &(path, chance) in paths {
        let root = crate::tree::NodeId::ROOT;
        let node = tokens(path).into_iter().fold(root, |node, token| tree.grow(node, token));
        (tree[node].chance, tree[node].peer) = (chance, Some(crate::peers::PeerId(0)));
    }
    tree
}

/// A cost model that has learned what a pass, a token and a token of context cost.
pub(super) fn costs(pass: Seconds, token: Seconds, context_token: Seconds) -> CostModel {
    let mut cost = CostModel::default();
    for number in 0..200 {
        let (tokens, context) = (1 + number * 37 % 300, number * 53 % 50 * 1_000);
        let time = pass + token * tokens as f32 + context_token * context as f32;
        cost.observe(PassShape { tokens, context, ..PassShape::ONE_TOKEN }, time);
    }
    cost
}

struct Anchor {
    scheduler: Scheduler,
    scene: Scene,
}

impl Anchor {
    /// It has run one pass for so many streams, each of which has all the slack that drafts could want.
    fn new(streams: u128) -> Self {
        let cost = costs(ms(20.0), ms(1.0), ms(0.0));
        let scheduler = Scheduler { cost, ..Scheduler::new(Policy::default()) };
        let mut anchor = Self { scheduler, scene: Scene::new(streams) };
        (0..streams).for_each(|stream| anchor.set_slack(stream, Seconds(1e4)));
        (0..PASSES_TO_TIME_A_BATCH).for_each(|_| {
            anchor
                .scheduler
                .timed_batches
                .add(&TokenCounts { decode: streams as usize, ..TokenCounts::default() })
        });
        anchor.pass(false);
        anchor
    }

    /// Stream 0 has a peer, which always offers three likely tokens.
    fn with_drafts(mut self) -> Self {
        let peer = self.scene.hire(0);
        self.scene.draft(peer, &[("", "a"), ("a", "b"), ("ab", "c")]);
        self
    }

    /// The anchor has a draft model, whose passes take about 1 ms.
    fn draft_model(&mut self) -> OwnDrafts {
        let pass = |tokens| {
            (DraftWork { tokens, paths: 1, context: 0 }, ms(1.0 + 0.01 * tokens as f32).duration())
        };
        self.scheduler
            .draft_passes
            .calibrate(&[1, 8, 64, 256].repeat(4).into_iter().map(pass).collect::<Vec<_>>());
        OwnDrafts::new(1_000_000)
    }

    fn set_slack(&mut self, stream: u128, slack: Seconds) {
        let timing = &mut self.scene.stream(stream).timing;
        let tolerance = self.scheduler.policy.tolerance;
        timing.taken += slack::left(timing, self.scheduler.usual.baseline, tolerance) - slack;
    }

    /// The stream has had only 10 tokens in the time in which others have had about 100.
    fn fall_behind(&mut self, stream: u128) {
        let first_token_at = Some(self.scene.now - Duration::from_secs(2));
        let timing = &mut self.scene.stream(stream).timing;
        *timing = Timing { first_token_at, tokens: 10, ..*timing };
    }

    fn plan(&self) -> PassPlan {
        self.scheduler.plan(&self.scene.streams, &self.scene.peers, None, self.scene.now)
    }

    fn drafts(&self) -> usize {
        self.plan().batch.iter().map(|segment| segment.drafts.len()).sum()
    }

    fn plans_own_drafts(&mut self, own: &mut OwnDrafts) -> bool {
        let Scene { streams, peers, now, .. } = &self.scene;
        self.scheduler.plan_drafts(streams, peers, own, *now).is_some()
    }

    /// Runs a pass whose draft tokens are all right or all wrong, and returns how many it had.
    fn pass(&mut self, are_right: bool) -> usize {
        let (decode, drafts) = (self.plan().batch.len(), self.drafts());
        let draft_accepted = if are_right { drafts } else { 0 };
        let draft_rejected = drafts - draft_accepted;
        let counts = TokenCounts { decode, draft_accepted, draft_rejected, ..Default::default() };
        let elapsed = ms(20.0 + (decode + drafts) as f32).duration();
        self.scheduler.learn(&counts, counts.tokens_each(), elapsed);
        self.scheduler.compare_streams(&Streams::new(), self.scene.now);
        drafts
    }

    fn demands(&self, pass_left: Seconds) -> Vec<Option<Demand>> {
        let Scene { streams, now, .. } = &self.scene;
        self.scheduler.demands(streams, pass_left.duration(), *now)
    }
}

#[test]
fn the_waste_cap_stops_drafts_that_always_look_good_and_are_always_wrong() {
    let mut anchor = Anchor::new(1).with_drafts();
    assert_eq!(anchor.drafts(), 3, "they would add a seventh to every pass");
    let wasted_ms: usize = (0..1_000).map(|_| anchor.pass(false)).sum();
    assert!((300..600).contains(&wasted_ms), "{wasted_ms} ms lost in 21 s");
}

#[test]
fn the_waste_cap_never_holds_back_drafts_that_are_right() {
    let mut anchor = Anchor::new(1).with_drafts();
    (0..100).for_each(|_| _ = anchor.pass(false));
    (0..10).for_each(|_| _ = anchor.pass(true));
    assert!((0..100).all(|_| anchor.pass(true) == 3));
}

#[test]
fn the_waste_cap_stops_the_anchors_own_draft_model_too_until_it_has_refilled() {
    let mut anchor = Anchor::new(1);
    let mut own = anchor.draft_model();
    assert!(anchor.plans_own_drafts(&mut own));
    anchor.scheduler.draft_passes.learn(DraftWork::default(), ms(110.0).duration());
    anchor.pass(false);
    assert!(!anchor.plans_own_drafts(&mut OwnDrafts::new(1_000_000)));
    (0..200).for_each(|_| _ = anchor.pass(false));
    assert!(anchor.plans_own_drafts(&mut OwnDrafts::new(1_000_000)));
}

#[test]
fn the_anchor_stops_drafting_while_any_stream_is_past_the_limit_of_promise_4() {
    let mut anchor = Anchor::new(3);
    let drafts = [Seconds::ZERO, Seconds(-1.0)].map(|slack| {
        let mut own = anchor.draft_model();
        anchor.set_slack(0, slack);
        anchor.plans_own_drafts(&mut own)
    });
    assert_eq!(drafts, [true, false]);
}

#[test]
fn a_new_stream_allows_more_drafts_for_as_long_as_replies_that_ended_early_would_have_run() {
    let mut anchor = Anchor::new(8);
    for stream in 1..6 {
        let peer = anchor.scene.hire(stream);
        anchor.scene.draft(peer, &[("", "a"), ("a", "b"), ("ab", "c")]);
        anchor.fall_behind(stream);
    }
    let now = anchor.scene.now;
    anchor.scene.stream(0).timing = Timing { first_token_at: Some(now), ..Timing::default() };
    // A fifth of a pass is 5.6 ms, and each early reply would add 1 ms to that pass.
    let drafts = [0.0, 1.0, -3.0, 2.0, 2.0].map(|saved| {
        let mut stream = crate::fixtures::decoding(owned(9, 20), now);
        (stream.timing.baseline, stream.timing.taken) = (Seconds(20.0), Seconds(20.0 - saved));
        anchor.scheduler.reply_ended(&stream, now);
        anchor.scheduler.limits(&anchor.scene.streams, None, now).verifying_peers
    });
    let later = anchor.scheduler.limits(&anchor.scene.streams, None, now + Duration::from_secs(1));
    let expected = [5.6, 6.8, 6.8, 6.8, 8.0, 5.6];
    let limits = drafts.into_iter().chain([later.verifying_peers]);
    limits.zip(expected).for_each(|(limit, expected)| assert_near(limit.0, ms(expected).0));
}

#[test]
fn noise_is_not_blamed_on_a_few_draft_tokens_but_a_far_greater_delay_is() {
    let mut anchor = Anchor::new(1);
    let counts = TokenCounts { decode: 178, draft_accepted: 2, ..Default::default() };
    let mut blamed = |time| anchor.scheduler.learn(&counts, 1.0, ms(time).duration()).for_peers.0;
    let mut mean = || (0..200).map(|pass| blamed([180.0, 220.0][pass % 2])).sum::<f32>() / 200.0;
    mean();
    assert!((0.0015..0.0025).contains(&mean()));
    assert!(blamed(280.0) > 0.015);
}

#[test]
fn slack_that_the_anchors_own_drafts_took_does_not_bar_the_peers() {
    let mut anchor = Anchor::new(3).with_drafts();
    anchor.draft_model();
    let with_slack = anchor.drafts();
    anchor.set_slack(1, ms(-50.0));
    assert_eq!(anchor.drafts(), 0);
    anchor.scene.stream(1).timing.lost_to_own_drafts = ms(200.0);
    assert!(with_slack > 0 && anchor.drafts() == with_slack);
}

#[test]
fn slack_pays_in_advance_for_the_prefill_that_a_peers_token_brings() {
    let mut anchor = Anchor::new(2).with_drafts();
    anchor.set_slack(1, ms(20.0));
    assert_eq!(anchor.drafts(), 3);
    anchor.scheduler.usual.pass += ms(20.0);
    assert_eq!(anchor.drafts(), 0);
}

#[test]
fn where_prefill_fills_the_passes_no_stream_is_rushed_while_another_is_behind() {
    let drafts = |prefill| {
        let mut anchor = Anchor::new(2).with_drafts();
        (0..2).for_each(|stream| anchor.fall_behind(stream));
        anchor.scene.stream(0).timing.tokens = 20;
        anchor.scheduler.usual.pass += prefill;
        anchor.scheduler.compare_streams(&anchor.scene.streams, anchor.scene.now);
        anchor.drafts()
    };
    assert!(drafts(ms(0.0)) > 0);
    assert_eq!(drafts(ms(100.0)), 0);
}

#[test]
fn peers_whose_drafts_are_always_wrong_leave_the_anchors_own_drafts_their_credit() {
    let mut anchor = Anchor::new(1).with_drafts();
    let mut own = anchor.draft_model();
    (0..200).for_each(|_| _ = anchor.pass(false));
    assert!(anchor.plans_own_drafts(&mut own));
}

#[test]
fn one_stream_with_no_slack_stops_the_peers_drafts_for_all_but_not_the_anchors_own() {
    let mut anchor = Anchor::new(2).with_drafts();
    let mut own = anchor.draft_model();
    anchor.set_slack(1, Seconds::ZERO);
    assert_eq!((anchor.drafts(), anchor.plans_own_drafts(&mut own)), (0, true));
}

#[test]
fn the_pass_that_gives_a_stream_its_first_token_excuses_none_of_its_time() {
    let mut timing = Timing::default();
    for _ in 0..2 {
        timing.add_own_drafts(ms(30.0), Seconds::ZERO);
        timing.record(1, ms(50.0), ms(20.0), Instant::now());
    }
    assert_near(timing.lost_to_own_drafts.0, 0.030);
}

#[test]
fn the_anchor_drafts_as_soon_as_very_good_peers_offer_nothing() {
    let mut anchor = Anchor::new(1);
    let mut own = anchor.draft_model();
    let counts = TokenCounts { decode: 1, draft_accepted: 99, ..Default::default() };
    (0..200).for_each(|_| _ = anchor.scheduler.learn(&counts, 100.0, ms(120.0).duration()));
    assert!(anchor.plans_own_drafts(&mut own));
}

#[test]
fn a_pass_risks_only_part_of_the_least_slack() {
    let mut anchor = Anchor::new(2).with_drafts();
    anchor.set_slack(1, ms(5.0));
    let drafts = anchor.drafts();
    assert!((1..=2).contains(&drafts), "half of 5 ms of slack bought {drafts} tokens of 1 ms each");
}

#[test]
fn what_the_anchor_has_drafted_after_peers_tokens_counts_against_both_limits() {
    for (slack, taken) in [(ms(40.0), ms(39.0)), (Seconds(1e4), ms(200.0))] {
        let mut anchor = Anchor::new(1).with_drafts();
        anchor.set_slack(0, slack);
        assert_eq!(anchor.drafts(), 3);
        anchor.scheduler.draft_passes.spent =
            Spent { total: taken, after_peers: taken, ..Spent::default() };
        assert_eq!(anchor.drafts(), 0);
    }
}

#[test]
fn an_anchor_that_has_not_timed_its_model_verifies_no_drafts_and_reports_no_speed() {
    let mut anchor = Anchor::new(1).with_drafts();
    anchor.scheduler = Scheduler::new(Policy::default());
    anchor.pass(false);
    assert_eq!(anchor.drafts(), 0);
    assert_eq!(anchor.scheduler.speeds(), LoadReport::default());

    let sizes = (0..9).map(|power| 1 << power);
    let passes: Vec<_> = sizes.map(|it| (it, ms(20.0 + it as f32).duration())).collect();
    anchor.scheduler.calibrate(&passes);
    assert_eq!(anchor.drafts(), 3);
    assert_near(anchor.scheduler.shortest_pass().as_secs_f32(), 0.021);
}

#[test]
fn drafts_in_a_batch_far_larger_than_any_before_are_taken_to_be_costly_until_it_has_been_timed() {
    let doubted_passes = |decode| {
        let mut scheduler = Anchor::new(4).scheduler;
        let counts = TokenCounts { decode, draft_rejected: 2, ..Default::default() };
        let elapsed = ms(22.0 + decode as f32).duration();
        (0..100)
            .take_while(|_| scheduler.learn(&counts, 1.0, elapsed).withheld_slack(1) > ms(17.0))
            .count()
    };
    assert_eq!([6, 8].map(doubted_passes), [0, PASSES_TO_TIME_A_BATCH]);
}

#[test]
fn a_stream_that_is_behind_makes_delay_dearer() {
    let delay_price =
        |anchor: &Anchor| anchor.scheduler.weight_of_all(&anchor.scene.streams, anchor.scene.now);
    let mut anchor = Anchor::new(1);
    let new = delay_price(&anchor);
    anchor.fall_behind(0);
    assert!(delay_price(&anchor) > 3.0 * new);
}

#[test]
fn a_draft_token_must_be_likelier_on_a_busier_anchor_and_on_one_whose_drafts_are_good() {
    // It must earn its 1 ms at the rate at which the pass yields tokens already.
    assert_near(Anchor::new(1).scheduler.conditions().break_even, 1.0 / 21.0);
    assert_near(Anchor::new(20).scheduler.conditions().break_even, 20.0 / 40.0);
    let mut anchor = Anchor::new(1).with_drafts();
    (0..300).for_each(|_| _ = anchor.pass(true));
    assert_near(anchor.scheduler.conditions().break_even, 4.0 / 24.0);
    assert_near(anchor.scheduler.conditions().pass.0, 0.024);
}

#[test]
fn a_stream_that_is_behind_demands_more_of_the_peers_and_a_private_one_nothing() {
    let mut anchor = Anchor::new(2);
    anchor.draft_model();
    assert_near(anchor.demands(Seconds::ZERO)[0].unwrap().weight, 0.5);
    anchor.fall_behind(1);
    anchor.scene.add_stream(OwnedStream { privacy: Privacy::Private, ..owned(2, 20) });
    let [Some(new), Some(behind), None] = anchor.demands(Seconds::ZERO)[..] else { panic!() };
    assert!(behind.weight > 2.0 * new.weight && behind.horizon > new.horizon);
    assert!((0.2..2.0).contains(&new.horizon.0), "dozens of tokens of 22 ms: {new:?}");
}

#[test]
fn peers_are_told_when_a_prompt_will_have_been_prefilled_and_the_ledger_how_fast() {
    let mut anchor = Anchor::new(1);
    anchor.scene.add_stream(owned(1, 500));
    let stream = anchor.scene.stream(1);
    stream.phase = Phase::Queued(stream.table().unwrap());
    stream.cached.edit(|it| *it = 200);
    let [Some(running), Some(waiting)] = anchor.demands(ms(50.0))[..] else { panic!() };
    assert_eq!(running.starts_in, Seconds::ZERO);
    // The rest of this pass, and then a pass with 300 more tokens in it.
    assert_near(waiting.starts_in.0, 0.050 + 0.021 + 0.300);

    anchor.scheduler.cost = costs(ms(20.0), ms(1.0), ms(0.002));
    let load = anchor.scheduler.speeds();
    assert!((800.0..950.0).contains(&load.prefill_tokens_per_s), "decoding takes the rest");
    assert_near(load.token_s, 0.001);
    // Both are in tokens of prefill.
    assert_near(load.pass_cost, 21.0);
    assert_near(load.context_token_cost, 0.002);
}

#[test]
fn the_anchor_leaves_its_draft_model_idle_when_a_draft_token_costs_what_it_gains() {
    let drafts_for = |streams| {
        let mut anchor = Anchor::new(streams);
        let mut own = anchor.draft_model();
        anchor.plans_own_drafts(&mut own)
    };
    // With 200 streams, nine tenths of a pass goes to its tokens.
    assert_eq!([10, 200].map(drafts_for), [true, false]);
}

#[test]
fn a_pass_that_only_prefills_says_nothing_about_the_usual_pass() {
    let mut anchor = Anchor::new(1);
    anchor.scheduler.learn(
        &TokenCounts { prompt: 200, ..Default::default() },
        0.0,
        ms(220.0).duration(),
    );
    assert_near(anchor.scheduler.conditions().pass.0, 0.021);
}

/// Peers that are always wrong offer all that the passes will take, and the reply may end after any of them.
#[test]
fn a_reply_that_ends_early_stays_within_promise_4() {
    let mut anchor = Anchor::new(8);
    for stream in 1..8 {
        let peer = anchor.scene.hire(stream);
        anchor.scene.draft(peer, &[("", "a"), ("a", "b"), ("ab", "c")]);
    }
    let (baseline, now) = (anchor.scheduler.usual.baseline, anchor.scene.now);
    anchor.scene.stream(0).timing = Timing { first_token_at: Some(now), ..Timing::default() };
    (1..8).for_each(|stream| anchor.fall_behind(stream));
    assert!(anchor.drafts() > 0);
    for tokens in 1..=8 {
        let pass = baseline + ms(anchor.drafts() as f32);
        let timing = &mut anchor.scene.stream(0).timing;
        timing.record(1, pass, baseline, now);
        let slowdown = timing.taken / timing.baseline;
        assert!(
            slowdown <= 1.2,
            "a reply that ended after {tokens} tokens took {slowdown} times as long"
        );
    }
}

#[test]
fn a_stream_with_no_slack_gets_the_anchors_drafts_although_its_peer_has_drafted() {
    let first_paths = |slack| {
        let mut anchor = Anchor::new(1).with_drafts();
        let mut own = anchor.draft_model();
        anchor.set_slack(0, slack);
        let Scene { streams, peers, now, .. } = &anchor.scene;
        let plan = anchor.scheduler.plan_drafts(streams, peers, &mut own, *now).unwrap();
        plan.batch[0].paths.clone()
    };
    assert_ne!(first_paths(Seconds(1e4)), [[]], "the anchor goes on from the peer's tokens");
    assert_eq!(first_paths(Seconds::ZERO), [[]]);
}

#[test]
fn a_stream_with_no_slack_and_no_drafts_does_not_bar_what_the_anchor_has_drafted_for_others() {
    let mut anchor = Anchor::new(3).with_drafts();
    let mut own = anchor.draft_model();
    own.add_step(anchor.scene.stream(1), "", &[('x', 0.9)]);
    anchor.set_slack(2, Seconds::ZERO);
    let Scene { streams, peers, now, .. } = &anchor.scene;
    let plan = anchor.scheduler.plan(streams, peers, Some(&own), *now);
    assert_eq!(Vec::from_iter(plan.batch.iter().map(|it| it.drafts.len())), [0, 1, 0]);
}

#[test]
fn streams_with_no_slack_have_all_that_the_anchor_drafted_for_them_verified() {
    let mut anchor = Anchor::new(8);
    let mut own = anchor.draft_model();
    for stream in 0..8 {
        own.add_step(anchor.scene.stream(stream), "", &[('x', 0.9)]);
        anchor.set_slack(stream, Seconds(-1.0));
    }
    for drafting in [Seconds::ZERO, ms(15.0)] {
        anchor.scheduler.draft_passes.spent.total = drafting;
        let Scene { streams, peers, now, .. } = &anchor.scene;
        let plan = anchor.scheduler.plan(streams, peers, Some(&own), *now);
        assert_eq!(Vec::from_iter(plan.batch.iter().map(|it| it.drafts.len())), [1; 8]);
    }
}

/// Bug 71, which is still open for a young stream that may end long before its `max_tokens`.
#[test]
#[should_panic(expected = "a young stream staked slack that it may never earn")]
fn drafts_that_took_ten_times_as_long_would_keep_promise_4_for_a_reply_that_ends_early() {
    let mut anchor = Anchor::new(1).with_drafts();
    // If the reply ends with the next pass, it can spare 22 ms.
    anchor.scene.stream(0).timing.taken =
        anchor.scheduler.usual.baseline * PROMISED_TOLERANCE - ms(22.0);
    assert!(anchor.drafts() <= 2, "a young stream staked slack that it may never earn");
}

#[test]
fn drafts_that_took_ten_times_as_long_as_expected_would_still_keep_promise_4() {
    for (tokens, most_tokens) in [(100, None), (0, Some(8))] {
        let mut anchor = Anchor::new(1).with_drafts();
        anchor.scheduler.policy.tolerance = PROMISED_TOLERANCE;
        let timing = &mut anchor.scene.stream(0).timing;
        *timing = Timing { tokens, most_tokens, ..*timing };
        anchor.set_slack(0, ms(22.0));
        assert_eq!(anchor.drafts(), 2, "after {tokens} tokens");
    }
}

#[test]
fn when_drafts_multiply_the_tokens_of_a_pass_peers_are_worth_more() {
    let mut anchor = Anchor::new(1);
    anchor.scheduler.usual.weighted_tokens = 100.0;
    assert_near(anchor.demands(Seconds::ZERO)[0].unwrap().weight, 100.0);
}

#[test]
fn drafts_do_not_lengthen_a_long_pass_that_a_moved_stream_is_waiting_for() {
    for (tokens, drafts) in [(20, 3), (600, 0)] {
        let mut anchor = Anchor::new(1).with_drafts();
        let moved = OwnedStream { reply: vec![model::Token(300)], ..owned(1, tokens) };
        let moved = queued(moved, &mut cache(), anchor.scene.now);
        anchor.scene.streams.insert(moved.id, moved);
        assert_eq!(anchor.drafts(), drafts);
    }
}

#[test]
fn a_slow_model_prefills_for_twice_its_overhead_although_that_is_a_long_pause() {
    let cost = costs(ms(400.0), ms(4.0), ms(0.0));
    let mut scheduler = Scheduler { cost, ..Scheduler::new(Policy::default()) };
    let (mut cache, now) = (cache(), Instant::now());
    let stream = queued(owned(0, 4_000), &mut cache, now);
    let mut streams = Streams::from([(stream.id, stream)]);
    scheduler.begin_prefills(&mut streams, &mut cache, now);
    assert_near(scheduler.prefill_chunks(&streams, now)[0].1 as f32, 200.0);
}
