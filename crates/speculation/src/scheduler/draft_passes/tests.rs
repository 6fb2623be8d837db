//! A pass of the draft model here costs 2 ms, and 0.05 ms for each token.

use std::time::Instant;

use model::DraftSegment;

use super::*;
use crate::fixtures::{assert_near, decoding, ms, owned, spell, tokens};
use crate::scheduler::tests::{costs, offers};

/// The streams lose one token for every 20 ms by which they are delayed.
const PRICES: Prices = Prices {
    rate: 50.0,
    verifying: ms(0.1),
    tokens_a_pass: 2.0,
    most_streams: usize::MAX,
    limit: Seconds(1.0),
};

struct Rig {
    passes: DraftPasses,
    own: OwnDrafts,
}

impl Rig {
    fn new() -> Self {
        let cost = costs(ms(2.0), ms(0.05), ms(0.0));
        Self { passes: DraftPasses { cost, ..Default::default() }, own: OwnDrafts::new(1_000_000) }
    }

    /// The segments of the next draft pass. There are none if no pass pays.
    fn plan(&mut self, needs: &[Need], prices: Prices) -> Vec<DraftSegment> {
        self.passes.plan(needs, &prices, &mut self.own).map(|plan| plan.batch).unwrap_or_default()
    }

    /// The paths after which the next draft pass drafts for a lone stream.
    fn paths(&mut self, need: Need) -> Vec<String> {
        let segments = self.plan(&[need], PRICES);
        segments.iter().flat_map(|it| &it.paths).map(|path| spell(path)).collect()
    }
}

fn stream(id: u128, prompt_tokens: usize) -> Stream {
    decoding(owned(id, prompt_tokens), Instant::now())
}

/// The stream has no peer and no drafts.
fn need(stream: &Stream) -> Need<'_> {
    Need { stream, offers: offers(&[]), weight: 1.0, slack: Seconds(1.0), passes_until_peer: None }
}

/// The stream has a peer, which has drafted a token.
fn with_peer(stream: &Stream) -> Need<'_> {
    Need { passes_until_peer: Some(0.0), offers: offers(&[("a", 0.8)]), ..need(stream) }
}

/// The highest price of delay, in tokens a second, at which a draft pass still runs.
fn highest_rate(mut runs: impl FnMut(Prices) -> bool) -> f32 {
    let rates = (0..400).map(|step| 0.97_f32.powi(step) * 1e4);
    rates.into_iter().find(|&rate| runs(Prices { rate, ..PRICES })).unwrap_or(0.0)
}

fn highest_rate_for(needs: &[Need]) -> f32 {
    let mut rig = Rig::new();
    highest_rate(|prices| !rig.plan(needs, prices).is_empty())
}

#[test]
fn a_draft_pass_runs_only_while_the_token_that_it_gains_is_worth_the_delay() {
    // Four choices gain nearly a token. They take 2.6 ms to draft and to verify.
    let rate = highest_rate_for(&[need(&stream(0, 20))]);
    assert!((320.0..390.0).contains(&rate), "{rate}");
}

#[test]
fn a_draft_pass_must_also_repay_the_models_wait_for_it_but_old_stalls_are_forgotten() {
    let (stream, mut rig, mut now) = (stream(0, 20), Rig::new(), Instant::now());
    let rate = |rig: &mut Rig| highest_rate(|it| !rig.plan(&[need(&stream)], it).is_empty());
    rate(&mut rig);
    let with_no_wait = rate(&mut rig);
    let mut after_waits_of = |wait: Seconds, drafting| {
        rig.passes.spent.total = drafting;
        for _ in 0..2_000 {
            now += wait.duration();
            rig.passes.time_wait(now);
        }
        rate(&mut rig) / with_no_wait
    };
    // The pass and the verifying take about 2.3 ms by themselves.
    assert!((0.6..0.8).contains(&after_waits_of(ms(1.0), ms(2.0))));
    assert!(after_waits_of(Seconds(1.0), ms(2.0)) > 0.45);
    assert!(after_waits_of(Seconds(1.0), Seconds::ZERO) > 0.95);
}

#[test]
fn streams_share_a_draft_passes_fixed_cost() {
    let streams: Vec<_> = (0..10).map(|id| stream(id, 20)).collect();
    let needs: Vec<_> = streams.iter().map(need).collect();
    assert!(highest_rate_for(&needs) > 3.0 * highest_rate_for(&needs[..1]));
}

#[test]
fn a_busy_anchor_takes_up_drafting_although_one_pass_can_read_only_a_few_of_its_texts() {
    let streams: Vec<_> = (0..20).map(|id| stream(id, 80)).collect();
    let needs: Vec<_> = streams.iter().map(need).collect();
    // No two streams would repay a pass's fixed cost at this rate, and there is time to read only two.
    let rate = 1.5 * highest_rate_for(&needs[..2]);
    assert_eq!(Rig::new().plan(&needs, Prices { rate, limit: ms(10.0), ..PRICES }).len(), 2);
}

#[test]
fn drafting_is_worth_more_for_a_stream_that_is_behind() {
    let stream = stream(0, 2);
    let usual = highest_rate_for(&[need(&stream)]);
    let behind = highest_rate_for(&[Need { weight: 3.0, ..need(&stream) }]);
    assert!((2.8..3.2).contains(&(behind / usual)));
}

#[test]
fn the_anchor_drafts_where_the_true_text_is_likely_to_leave_the_tree() {
    let stream = stream(0, 20);
    let paths =
        |known: &[(&str, f32)]| Rig::new().paths(Need { offers: offers(known), ..need(&stream) });
    assert_eq!(paths(&[]), [""]);
    assert_eq!(paths(&[("a", 0.999), ("ab", 0.999)]), ["ab"]);
    assert_eq!(paths(&[("a", 0.5), ("b", 0.2), ("c", 0.001)]), ["", "a", "b"]);
}

#[test]
fn the_anchor_never_drafts_twice_in_one_place_or_beyond_the_end_of_a_reply() {
    let mut stream = stream(0, 20);
    let mut known = offers(&[("a", 0.5)]);
    known[NodeId::ROOT].is_extended_by_anchor = true;
    assert_eq!(Rig::new().paths(Need { offers: known, ..need(&stream) }), ["a"]);

    std::sync::Arc::make_mut(&mut stream.request).max_tokens = 2;
    assert_eq!(Rig::new().paths(Need { offers: offers(&[("a", 0.5)]), ..need(&stream) }), [""]);
}

#[test]
fn the_anchor_drafts_in_place_of_a_peers_token_that_is_barred_and_never_after_it() {
    let stream = stream(0, 20);
    let mut offers = offers(&[("a", 0.999), ("ab", 0.999), ("abc", 0.999)]);
    let barred = offers.find(&tokens("ab")).unwrap();
    offers[barred].is_barred = true;
    assert_eq!(Rig::new().paths(Need { offers, ..need(&stream) }), ["a"]);
}

#[test]
fn going_on_from_a_peers_long_draft_pays_for_running_all_of_it() {
    let stream = stream(0, 20);
    let rate = |depth| {
        let text = "a".repeat(depth);
        let chain = Vec::from_iter((1..=depth).map(|length| (&text[..length], 1.0)));
        highest_rate_for(&[Need { offers: offers(&chain), ..need(&stream) }])
    };
    assert!(rate(30) < 0.7 * rate(1));
}

#[test]
fn the_anchors_drafts_add_less_while_peers_deliver_and_all_again_soon_after_they_stop() {
    let mut stream = stream(0, 20);
    let mut share_after = |tokens| {
        (0..20).for_each(|_| stream.timing.add_peers_tokens(tokens));
        share_beyond_peers(&stream)
    };
    assert!(share_after(3) < 0.6);
    assert_near(share_after(0), 1.0);
}

#[test]
fn running_a_peers_draft_is_charged_to_peers_and_not_taken_for_reading_the_text() {
    let (stream, mut rig) = (stream(0, 20), Rig::new());
    let known = offers(&[("a", 0.999), ("ab", 0.999), ("abc", 0.999)]);
    assert_eq!(rig.paths(Need { offers: known, ..need(&stream) }), ["abc"]);
    rig.passes.learn(DraftWork { tokens: 23, paths: 1, context: 0 }, ms(3.15).duration());
    assert_near(rig.passes.spent.after_peers.0, 0.00315);
}

#[test]
fn a_long_prompt_is_read_through_a_window_when_delay_is_dear_and_whole_when_it_is_cheap() {
    let stream = stream(0, 4_000);
    let has_gap =
        |rate| Rig::new().plan(&[need(&stream)], Prices { rate, ..PRICES })[0].gap.is_some();
    assert_eq!([250.0, 10.0].map(has_gap), [true, false]);
}

#[test]
fn a_long_context_makes_every_draft_pass_dearer() {
    let stream = stream(0, 4_000);
    let rate = |context_token| {
        let mut rig = Rig::new();
        rig.plan(&[need(&stream)], Prices { rate: 1.0, ..PRICES });
        rig.passes.cost = costs(ms(2.0), ms(0.05), context_token);
        highest_rate(|prices| !rig.plan(&[need(&stream)], prices).is_empty())
    };
    // Attending to the text takes about as long as all the rest.
    assert!((1.8..2.3).contains(&(rate(ms(0.0)) / rate(ms(0.0006)))));
}

#[test]
fn a_prompt_is_not_read_for_the_few_passes_before_a_peer_takes_over() {
    let stream = stream(0, 96);
    let waiting =
        |passes| highest_rate_for(&[Need { passes_until_peer: Some(passes), ..need(&stream) }]);
    assert!(waiting(1.0) < 0.6 * waiting(50.0));
    assert_eq!(waiting(1e6), highest_rate_for(&[need(&stream)]));
}

#[test]
fn an_anchor_that_has_gone_on_drafting_beside_peers_expects_to_again() {
    let (old, new) = (stream(0, 20), stream(1, 96));
    let passes_after = |is_drafted_for: bool| {
        let mut rig = Rig::new();
        [&old, &new].iter().for_each(|stream| rig.own.add_step(stream, "", &[('a', 0.8)]));
        if !is_drafted_for {
            rig.own.score(&old, &tokens("a"));
        }
        (0..100)
            .for_each(|_| rig.passes.end_round(&[with_peer(&old), need(&new)], true, &mut rig.own));
        rig.passes.passes_of_use(&with_peer(&new))
    };
    assert_eq!(passes_after(false), 1.0);
    assert!((50.0..70.0).contains(&(passes_after(true) / PASSES_OF_USE)));
}

#[test]
fn under_a_limit_the_neediest_stream_is_served_and_the_next_only_begins_to_be_read() {
    let streams = [0, 1, 2].map(|id| stream(id, 80));
    let needs =
        [(0, 1.0), (1, 3.0), (2, 2.0)].map(|(at, weight)| Need { weight, ..need(&streams[at]) });
    let mut rig = Rig::new();
    // There is time for the pass, one prompt of 4 ms, and half of another.
    let segments = rig.plan(&needs, Prices { limit: ms(8.2), ..PRICES });
    assert_eq!(segments.iter().map(|it| it.paths.len()).collect::<Vec<_>>(), [1, 0]);
    let read = streams.each_ref().map(|stream| rig.own.sequence(stream).map(|it| it.given));
    assert!(matches!(read, [None, Some(80), Some(39..=41)]), "{read:?}");
}

#[test]
fn only_the_first_draft_pass_after_a_pass_of_the_target_model_reads_new_text() {
    let (old, new) = (stream(0, 20), stream(1, 20));
    let mut rig = Rig::new();
    rig.plan(&[need(&old)], PRICES);
    rig.passes.learn(DraftWork { tokens: 20, paths: 1, context: 0 }, ms(3.0).duration());
    assert_eq!(rig.plan(&[need(&old), need(&new)], PRICES).len(), 1);
    assert!(rig.own.sequence(&new).is_none());
    let spent = std::mem::take(&mut rig.passes.spent);
    assert_near(spent.total.0, 0.003);
    assert_eq!(rig.plan(&[need(&old), need(&new)], PRICES).len(), 2);
}

#[test]
fn a_stream_waits_for_room_in_the_draft_models_cache() {
    let streams = [0, 1, 2].map(|id| stream(id, 20));
    let needs = streams.each_ref().map(need);
    let mut rig = Rig { own: OwnDrafts::new(2 * streams[0].reservation()), ..Rig::new() };
    assert_eq!(rig.plan(&needs, PRICES).len(), 2);
    assert_eq!(rig.plan(&needs, PRICES).len(), 2, "those that have room keep it");
    rig.own.stream_ended(&streams[0]);
    assert_eq!(rig.plan(&needs[1..], PRICES).len(), 2);
}

#[test]
fn a_draft_pass_is_left_out_if_attending_and_drafting_would_take_it_over_the_limit() {
    let stream = stream(0, 4_000);
    let mut rig = Rig::new();
    rig.plan(&[need(&stream)], Prices { rate: 1.0, ..PRICES });
    rig.passes.cost = costs(ms(2.0), ms(1.0), ms(0.0005));
    // The pass itself takes 3 ms, each of its three paths 1 ms, and attending to the text 2 ms.
    let needs = [Need { offers: offers(&[("a", 0.4), ("b", 0.3)]), ..need(&stream) }];
    let runs = |limit| !rig.plan(&needs, Prices { limit, rate: 10.0, ..PRICES }).is_empty();
    assert_eq!([ms(7.7), ms(8.3)].map(runs), [false, true]);
}

#[test]
fn drafting_beside_peers_is_measured_only_on_the_streams_that_have_one() {
    let [drafted, left, alone] = [0, 1, 2].map(|id| stream(id, 20));
    let mut rig = Rig::new();
    [&drafted, &left, &alone].iter().for_each(|it| rig.own.add_step(it, "", &[('a', 0.8)]));
    rig.own.score(&left, &tokens("a"));
    let needs = [with_peer(&drafted), with_peer(&left), need(&alone)];
    (0..300).for_each(|_| rig.passes.end_round(&needs, true, &mut rig.own));
    assert_near(rig.passes.beside_peers, 0.5);
}

#[test]
fn a_peers_missing_draft_is_a_need_only_if_a_draft_pass_could_repay_its_cost() {
    let stream = stream(0, 4_000);
    let needs = [Need { offers: offers(&[]), ..with_peer(&stream) }];
    let beside_peers = |rate| {
        let mut rig = Rig::new();
        assert!(
            rig.plan(&needs, Prices { rate, ..PRICES }).is_empty(),
            "the text is too long to read"
        );
        rig.passes.beside_peers
    };
    assert_eq!([250.0, 1_000.0].map(beside_peers), [SMOOTHING, 0.0]);
}

#[test]
fn an_anchor_that_always_drafts_beside_peers_expects_to_draft_for_the_whole_reply() {
    let (stream, passes) = (stream(0, 20), DraftPasses { beside_peers: 1.0, ..Default::default() });
    let with_peer = Need { passes_until_peer: Some(10.0), ..need(&stream) };
    assert_eq!(passes.passes_of_use(&with_peer), passes.passes_of_use(&need(&stream)));
}

#[test]
fn a_window_costs_more_the_deeper_drafts_go() {
    let stream = stream(0, 4_000);
    let has_gap = |tokens_a_pass| {
        let prices = Prices { rate: 100.0, tokens_a_pass, ..PRICES };
        Rig::new().plan(&[need(&stream)], prices)[0].gap.is_some()
    };
    assert_eq!([1.0, 12.0].map(has_gap), [true, false]);
}

#[test]
fn reading_the_newest_tokens_costs_the_same_however_soon_a_peer_takes_over() {
    let (stream, rig) = (stream(0, PRICES.tokens_a_pass as usize), Rig::new());
    let gain = |passes_until_peer| {
        let need = Need { passes_until_peer, ..need(&stream) };
        rig.passes.bid(&need, ms(0.05), &PRICES, &rig.own).unwrap().gain
    };
    assert_eq!(gain(Some(0.0)), gain(None));
}

#[test]
fn a_stream_is_left_out_of_a_draft_pass_that_has_no_time_to_read_any_of_its_text() {
    let stream = stream(0, 20);
    // The pass and its one path take 2.1 ms, and each token of the text 0.05 ms.
    let segments = |limit| Rig::new().plan(&[need(&stream)], Prices { limit, ..PRICES }).len();
    assert_eq!([ms(2.125), ms(2.3)].map(segments), [0, 1]);
}

#[test]
fn a_text_becomes_worth_reading_once_its_ready_peer_keeps_leaving_passes_empty() {
    let stream = stream(0, 96);
    let needs = [Need { passes_until_peer: Some(0.0), ..need(&stream) }];
    let (mut rig, rate) = (Rig::new(), 0.8 * highest_rate_for(&[need(&stream)]));
    let passes = (0..100).position(|_| !rig.plan(&needs, Prices { rate, ..PRICES }).is_empty());
    assert!(matches!(passes, Some(1..20)), "{passes:?}");
}
