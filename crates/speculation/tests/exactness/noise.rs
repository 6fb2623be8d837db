//! Promise 4 for a model on a CPU, on a machine whose speed comes and goes.

use std::cell::Cell;

use draftmesh_speculation::TokenCounts;

use super::dear_tokens::request;
use super::*;

const REPLY_TOKENS: u32 = 96;

/// About what a model of 1B weights takes on four quiet cores.
fn quiet_seconds(tokens: usize) -> f64 {
    0.028 + 0.0115 * tokens as f64 + 0.006 * (tokens % 4) as f64
}

struct Rehearsal {
    anchor: Anchor,
    rng: TestRng,
    streams_begun: u32,
    reply_tokens: u32,
    /// The seconds that each draft token costs beyond a token's price, in a pass with a prompt too.
    surcharge: f64,
    /// The greatest share by which a pass is quicker or slower than its price.
    noise: f64,
    /// For each reply of the last wave, its time after its first token, and the same with no drafts. Both
    /// leave out other streams' prefill, which would make the drafts' share look smaller.
    replies: BTreeMap<StreamId, (f64, f64)>,
}

impl Rehearsal {
    fn new(seed: u8) -> Self {
        let rng = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]);
        Self {
            anchor: Anchor::new(Policy::default(), 8192, 4),
            rng,
            streams_begun: 0,
            reply_tokens: REPLY_TOKENS,
            surcharge: 0.0,
            noise: 0.15,
            replies: BTreeMap::new(),
        }
    }

    /// An anchor that has learned what passes cost on a quiet machine, trusts its peers, and has
    /// saved up time that it may waste.
    fn at_ease(seed: u8, streams: u32) -> Self {
        let mut rehearsal = Self::new(seed);
        let quiet = [1, 1, 1, 1, 4, 1, 1, streams].map(|it| rehearsal.wave(it, quiet_seconds, 0.1));
        assert!(quiet.iter().any(|&time| time < 0.7), "peers were never of use: {quiet:?}");
        rehearsal
    }

    /// Serves `streams` at once, on a machine whose passes take about `price` seconds. Returns the
    /// time taken, divided by what it would have taken on that machine with no drafts.
    fn wave(&mut self, streams: u32, price: impl Fn(usize) -> f64, lies: f64) -> f64 {
        (0..streams).for_each(|_| self.begin_stream());
        self.replies.clear();
        let Self { anchor, rng, .. } = self;
        let (mut seconds, mut last_pass_ended) = (0.0, anchor.now);
        while let Some(plan) = anchor.plan() {
            // This is the time that the anchor's own draft model took, if it has one.
            let drafting = (anchor.now - last_pass_ended).as_secs_f64();
            seconds += drafting;
            anchor.engine.dispatch(anchor.now);
            anchor.let_peers_answer(rng, lies);
            let drafts: usize = plan.batch().iter().map(|segment| segment.drafts.len()).sum();
            let surcharge = self.surcharge * drafts as f64;
            let usual = price(plan.tokens()) + surcharge;
            let elapsed = Duration::from_secs_f64(
                usual * rng.random_range(1.0 - self.noise..1.0 + self.noise),
            );
            anchor.now += elapsed;
            last_pass_ended = anchor.now;
            let progress = anchor.engine.advance(
                plan.run(&mut *anchor.model, &Clock::stopped()),
                elapsed,
                anchor.now,
            );
            let TokenCounts { prompt, decode, .. } = progress.counts;
            for append in progress.verified.iter().filter(|append| append.from.0 > 0) {
                let (taken, undrafted) = self.replies.entry(append.stream).or_default();
                *taken += quiet_seconds(decode) + drafting + usual - quiet_seconds(prompt + decode);
                *undrafted += quiet_seconds(decode) * append.tokens.len() as f64;
            }
            seconds += if progress.counts.prompt == 0 { usual } else { surcharge };
        }
        seconds / (f64::from(self.reply_tokens - 1) * price(streams as usize))
    }

    fn begin_stream(&mut self) {
        self.streams_begun += 1;
        let owned = OwnedStream {
            account: AccountId(self.streams_begun.into()),
            ..OwnedStream::new(
                StreamId(self.streams_begun.into()),
                request(self.streams_begun.into(), self.reply_tokens),
            )
        };
        self.anchor.engine.take(owned, self.anchor.now);
    }
}

/// The worst of several waves in which passes suddenly cost `price`, and trusted peers grow careless.
fn worst_wave(streams: u32, price: impl Fn(usize) -> f64) -> f64 {
    let rehearse = |seed| Rehearsal::at_ease(seed, streams).wave(streams, &price, 0.5);
    (0..6).map(rehearse).fold(0.0, f64::max)
}

#[test]
fn a_machine_that_slows_down_does_not_make_drafts_look_cheap() {
    let worst = worst_wave(4, |tokens| 5.0 * quiet_seconds(tokens));
    assert!(worst < 1.2, "{worst} times as long as with no peers");
}

#[test]
fn no_reply_is_a_fifth_slower_when_drafts_cost_far_more_than_was_learned() {
    let worst = worst_wave(1, |tokens| quiet_seconds(tokens) + 0.046 * (tokens - 1) as f64);
    assert!(worst < 1.2, "{worst} times as long as with no peers");
}

/// From pass `onset` on, each draft among `streams` costs ten times what a token did.
fn dear_drafts(streams: u32, onset: u32) -> impl Fn(usize) -> f64 {
    let passes = Cell::new(0);
    move |tokens| {
        let is_dear = passes.replace(passes.get() + 1) >= onset;
        let drafts = if is_dear { tokens.saturating_sub(streams as usize) } else { 0 };
        quiet_seconds(tokens) + 9.0 * 0.0115 * drafts as f64
    }
}

#[test]
fn no_reply_is_a_fifth_slower_when_drafts_suddenly_cost_ten_times_more() {
    for (streams, reply_tokens, onset, lies) in
        [(1, 96, 0, 0.1), (1, 96, 0, 0.5), (1, 96, 12, 0.1), (1, 24, 0, 0.1), (4, 48, 0, 0.1)]
    {
        for seed in 0..6 {
            let mut rehearsal = Rehearsal { reply_tokens, ..Rehearsal::at_ease(seed, streams) };
            let time = rehearsal.wave(streams, dear_drafts(streams, onset), lies);
            assert!(time < 1.2, "{time} for {streams} of {reply_tokens} tokens, with seed {seed}");
        }
    }
}

/// Here the prompt costs what was expected, so nothing warns the anchor before its first drafts.
#[test]
fn a_very_short_reply_borrows_no_slack_beyond_its_max_tokens() {
    for (reply_tokens, lies) in
        [4, 8, 12, 16, 24, 48].into_iter().flat_map(|it| [(it, 0.1), (it, 0.9)])
    {
        for seed in 0..6 {
            let surcharge = 9.0 * 0.0115;
            let mut rehearsal =
                Rehearsal { reply_tokens, surcharge, ..Rehearsal::at_ease(seed, 1) };
            let time = rehearsal.wave(1, quiet_seconds, lies);
            assert!(time < 1.2, "{time} for {reply_tokens} tokens, with seed {seed}");
        }
    }
}

/// The anchor has served a few waves, and from now on every draft costs ten times more.
fn before_dear_drafts(anchor: Anchor, seed: u8, reply_tokens: u32) -> Rehearsal {
    let mut rehearsal = Rehearsal { anchor, ..Rehearsal::new(seed) };
    for streams in [1, 1, 1, 4, 1] {
        rehearsal.wave(streams, quiet_seconds, 0.1);
    }
    let surcharge = 9.0 * 0.0115;
    Rehearsal { reply_tokens, surcharge, ..rehearsal }
}

/// The worst of several waves of very short replies, as a multiple of the time with no peers. The anchor
/// has a draft model of this `accuracy`, and every draft suddenly costs ten times more.
fn worst_wave_with_dear_own_drafts(streams: u32, accuracy: f32, lies: f64) -> f64 {
    let time = |seed, peers| {
        let anchor = Anchor::new(Policy::default(), 8192, peers).with_draft_model(accuracy);
        before_dear_drafts(anchor, seed, 8).wave(streams, quiet_seconds, lies)
    };
    (0..6).map(|seed| time(seed, 4) / time(seed, 0)).fold(0.0, f64::max)
}

#[test]
fn a_very_short_reply_keeps_promise_4_when_the_anchors_own_drafts_cost_ten_times_more() {
    let worst = worst_wave_with_dear_own_drafts(1, 0.8, 0.9);
    assert!(worst < 1.2, "at {worst:.2} times, the anchor's own drafts kept too small a reserve");
}

#[test]
fn four_very_short_replies_keep_promise_4_when_a_poor_draft_models_drafts_cost_ten_times_more() {
    let worst = worst_wave_with_dear_own_drafts(4, 0.5, 0.5);
    assert!(worst < 1.2, "at {worst:.2} times, costly drafts broke promise 4");
}

/// The slowest reply's time, as a multiple of that with no drafts, when every draft suddenly costs ten
/// times more on an anchor whose draft model has this `accuracy`.
fn worst_reply_with_dear_own_drafts(streams: u32, tokens: u32, accuracy: f32, noise: f64) -> f64 {
    let slowdowns = (0..6).flat_map(|seed| [(seed, 0), (seed, 4)]).flat_map(|(seed, peers)| {
        let anchor = Anchor::new(Policy::default(), 8192, peers).with_draft_model(accuracy);
        let mut rehearsal = Rehearsal { noise, ..before_dear_drafts(anchor, seed, tokens) };
        rehearsal.wave(streams, quiet_seconds, 0.9);
        rehearsal.replies.into_values().map(|(taken, undrafted)| taken / undrafted)
    });
    slowdowns.reduce(f64::max).unwrap()
}

#[test]
fn own_drafts_that_turn_costly_make_no_reply_a_fifth_slower_than_with_no_drafts() {
    for (streams, tokens, accuracy) in [(1, 8, 0.8), (1, 16, 0.5), (1, 32, 0.5), (4, 8, 0.8)] {
        let worst = worst_reply_with_dear_own_drafts(streams, tokens, accuracy, 0.15);
        assert!(worst < 1.2, "{worst} for {streams} of {tokens} tokens");
    }
    let on_a_steady_machine = worst_reply_with_dear_own_drafts(4, 16, 0.5, 0.01);
    assert!(on_a_steady_machine < 1.2, "{on_a_steady_machine}");
}

#[test]
fn own_drafts_that_turn_costly_in_a_long_and_noisy_pass_keep_that_limit_too() {
    let worst = worst_reply_with_dear_own_drafts(4, 16, 0.5, 0.15);
    assert!(worst < 1.2, "at {worst:.3} times, noise hid the cost of a draft");
}

/// This anchor has run few passes of two or three tokens, so its cost model prices the third near zero.
#[test]
fn drafts_that_were_taken_for_free_are_blamed_when_they_turn_costly() {
    let worst = worst_reply_with_dear_own_drafts(2, 24, 0.5, 0.15);
    assert!(worst < 1.2, "at {worst:.3} times, the machine was blamed for costly drafts");
}

#[test]
fn overrun_after_overrun_does_not_use_up_the_margin_for_noise() {
    for tokens in [24, 32] {
        let worst = worst_reply_with_dear_own_drafts(4, tokens, 0.5, 0.15);
        assert!(worst < 1.2, "{worst} for replies of {tokens} tokens");
    }
}

/// The anchor has never run more than four streams at once.
#[test]
fn drafts_that_turn_costly_in_a_batch_far_larger_than_any_before_keep_the_limit() {
    for (seed, peers) in (0..36).flat_map(|seed| [(seed, 0), (seed, 4)]) {
        for (streams, tokens) in [(8, 16), (32, 16), (7, 16), (8, 32), (16, 24)] {
            let anchor = Anchor::new(Policy::default(), 8192, peers).with_draft_model(0.9);
            let mut rehearsal = before_dear_drafts(anchor, seed, tokens);
            // A smaller surcharge is harder to tell from noise.
            rehearsal.surcharge /= 2.0;
            rehearsal.wave(streams, quiet_seconds, 0.9);
            for (taken, undrafted) in rehearsal.replies.into_values() {
                let case = format!("{:.3} times, with seed {seed}", taken / undrafted);
                assert!(taken < 1.2 * undrafted, "the drafts' cost was taken for noise: {case}");
            }
        }
    }
}

#[test]
fn caution_leaves_a_lone_stream_its_gain() {
    let times = (0..6).map(|seed| Rehearsal::at_ease(seed, 1).wave(1, quiet_seconds, 0.1));
    let mean = times.sum::<f64>() / 6.0;
    assert!(mean < 0.52, "{mean} of the time with no peers");
}

/// Bug 2170.
#[test]
#[should_panic(expected = "great noise hid the cost of drafts")]
fn own_drafts_that_turn_costly_keep_the_limit_where_passes_vary_by_a_third() {
    for (seed, peers) in (6..=255).flat_map(|seed| [(seed, 0), (seed, 4)]) {
        let anchor = Anchor::new(Policy::default(), 8192, peers).with_draft_model(0.5);
        let mut rehearsal = Rehearsal { noise: 0.3, ..before_dear_drafts(anchor, seed, 16) };
        rehearsal.wave(4, quiet_seconds, 0.9);
        let is_kept = rehearsal.replies.into_values().all(|(taken, plain)| taken < 1.2 * plain);
        assert!(is_kept, "great noise hid the cost of drafts, with seed {seed}");
    }
}
