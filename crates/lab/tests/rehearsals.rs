//! Tests of how much speculation speeds replies up, and how much it can slow them. All times here
//! are virtual, so these tests give the same figures on any machine.

use std::path::Path;
use std::time::Duration;

use cost::{Cost, Curve};
use draftmesh_lab::bench::ttft_limits_ms;
use draftmesh_lab::fleet::{Behaviour, Class, Fleet};
use draftmesh_lab::load::Traffic;
use draftmesh_lab::rehearsal::{Measured, Outcome, Rehearsal, Timing};
use draftmesh_lab::workload::{Dataset, Requests};
use speculation::Policy;

fn alone(clients: usize, streams: usize) -> Rehearsal {
    let cost = Cost::named("reference").unwrap();
    let policy = Policy { self_draft: false, ..Policy::default() };
    let (traffic, requests) = (Traffic::Closed { clients, turns: 1 }, Requests::default());
    Rehearsal {
        anchors: 3,
        traffic,
        requests,
        streams,
        fleet: None,
        fleet_delay: Duration::ZERO,
        disruptions: Vec::new(),
        cost,
        measured: None,
        policy,
        seed: 1,
    }
}

fn fleet(name: &str) -> Fleet {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../benchmark");
    Fleet::read(&folder.join(name).with_extension("json")).unwrap()
}

fn with_fleet(name: &str, rehearsal: &Rehearsal) -> Rehearsal {
    Rehearsal { fleet: Some(fleet(&format!("fleet-{name}"))), ..rehearsal.clone() }
}

/// At the median, and at the 99th percentile.
fn speed_ups(slow: &Outcome, fast: &Outcome) -> [f64; 2] {
    [0.5, 0.99].map(|share| slow.tpot_ms(share) / fast.tpot_ms(share))
}

/// Returns how many wrong draft tokens got into passes.
fn assert_promise_4(fleet: &str, rehearsal: &Rehearsal) -> usize {
    let (plain, mesh) = (rehearsal.run(), with_fleet(fleet, rehearsal).run());
    let speed_ups = speed_ups(&plain, &mesh);
    assert!(speed_ups.iter().all(|&speed_up| speed_up >= 1.0 / 1.2), "{speed_ups:?}");
    let quiet = matches!(rehearsal.traffic, Traffic::Closed { clients: ..400, .. });
    assert!(quiet || !(plain.windows.is_empty() || mesh.windows.is_empty()));
    for (plain, mesh) in plain.windows.iter().zip(&mesh.windows) {
        assert!(*mesh <= 1.2 * plain, "a window took {mesh} ms a token against {plain}");
    }
    mesh.counts.draft_rejected
}

#[test]
fn useless_peers_hardly_slow_the_peak() {
    assert!(assert_promise_4("all-bad", &alone(400, 400)) > 0);
}

#[test]
fn peers_that_earn_trust_in_order_to_abuse_it_hardly_slow_the_peak() {
    assert!(assert_promise_4("nasty", &alone(400, 400)) > 0);
}

/// The clients whose replies end at once ask again, and the other streams bear all that prefill.
#[test]
fn peers_that_rush_three_short_replies_in_four_hardly_slow_the_fourth() {
    let requests = Requests { max_reply_tokens: Some(32), ..Requests::default() };
    for self_draft in [false, true] {
        let policy = Policy { self_draft, ..Policy::default() };
        let plain = Rehearsal { requests, policy, ..alone(48, 3_000) };
        let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
        let speed_ups = speed_ups(&plain.run(), &attacked.run());
        assert!(speed_ups.iter().all(|&speed_up| speed_up >= 1.0 / 1.2), "{speed_ups:?}");
    }
}

/// Compares anchors that have these peers with the same anchors alone.
fn assert_hardly_slowed(plain: &Rehearsal, fleet: Fleet) {
    let attacked = Rehearsal { fleet: Some(fleet), ..plain.clone() };
    let speed_ups = speed_ups(&plain.run(), &attacked.run());
    assert!(speed_ups.iter().all(|&speed_up| speed_up >= 1.0 / 1.2), "{speed_ups:?}");
}

#[test]
fn liars_that_keep_reconnecting_do_not_stop_an_anchors_own_drafts() {
    let mut liars = Fleet { churn_per_minute: 40.0, ..fleet("attacks/deep-liar") };
    liars.peers[0].count = 600;
    assert_hardly_slowed(&Rehearsal { policy: Policy::default(), ..alone(12, 100) }, liars);
}

/// They find the anchors drafting for every stream, and are too few to take over from them.
#[test]
fn perfect_peers_that_arrive_at_the_peak_and_draft_far_ahead_slow_no_anchor() {
    let mut perfect = fleet("attacks/selective");
    perfect.peers[0] = Class {
        count: 240,
        tokens_per_s: 400.0,
        prefill_tokens_per_s: 5_000.0,
        behaviour: Behaviour::Honest,
        ..perfect.peers[0].clone()
    };
    let requests = Requests { dataset: Some(Dataset::Mixed), ..Requests::default() };
    let (policy, fleet_delay) = (Policy::default(), Duration::from_secs(18));
    let plain = Rehearsal { requests, policy, fleet_delay, seed: 2, ..alone(400, 1_000) };
    assert_hardly_slowed(&plain, perfect);
}

#[test]
fn peers_that_rush_short_replies_hardly_slow_the_others_beside_private_chats() {
    let requests =
        Requests { max_reply_tokens: Some(32), private_share: 0.3, ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), ..alone(48, 3_000) };
    assert_hardly_slowed(&plain, fleet("attacks/selective"));
}

fn p99_speed_up_beside_private_chats(load: Rehearsal, seed: u64) -> f64 {
    let requests =
        Requests { max_reply_tokens: Some(32), private_share: 0.3, ..Requests::default() };
    let plain = Rehearsal { requests, seed, ..load };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
    let [_, p99] = speed_ups(&plain.run(), &attacked.run());
    p99
}

/// This is stricter than promise 4. It is the scheduler's tolerance, and a little for uneven placement.
fn assert_within_slack_beside_private_chats(load: Rehearsal, seed: u64) {
    let p99 = p99_speed_up_beside_private_chats(load, seed);
    assert!(p99 >= 1.0 / 1.14, "{:.3} times, which is slower than the slack allows", 1.0 / p99);
}

#[test]
fn short_replies_beside_private_chats_stay_within_their_slack() {
    assert_within_slack_beside_private_chats(alone(36, 1_500), 81_020);
}

#[test]
fn short_replies_beside_private_chats_stay_within_their_slack_with_another_seed_too() {
    assert_within_slack_beside_private_chats(alone(36, 1_500), 502);
}

#[test]
fn short_replies_beside_private_chats_stay_within_their_slack_with_a_third_seed_too() {
    assert_within_slack_beside_private_chats(alone(36, 1_500), 562);
}

#[test]
fn short_replies_beside_private_chats_stay_within_their_slack_among_96_clients() {
    assert_within_slack_beside_private_chats(alone(96, 600), 9_006);
}

/// Clients that ask again as each reply ends would offer the run with peers more requests, and other bursts
/// of them. Promise 4 is for the same requests at the same times.
fn assert_within_slack_for_the_same_arrivals(seed: u64) {
    let requests =
        Requests { max_reply_tokens: Some(32), private_share: 0.3, ..Requests::default() };
    let fleet = Some(fleet("attacks/selective"));
    let attacked = Rehearsal { requests, seed, fleet, ..alone(96, 600) };
    let [slowdown, _] = slowdowns(&attacked, 3, |it| it.tpot_ms);
    assert!(slowdown <= 1.14, "{slowdown:.3} times, which is slower than the slack allows");
}

#[test]
fn short_replies_beside_private_chats_stay_within_their_slack_in_a_burst_of_prompts() {
    assert_within_slack_for_the_same_arrivals(21);
    assert_within_slack_beside_private_chats(alone(96, 600), 21);
}

fn assert_promise_4_beside_private_chats(seed: u64) {
    let p99 = p99_speed_up_beside_private_chats(alone(96, 600), seed);
    assert!(p99 >= 1.0 / 1.2, "{:.3} times, which is slower than promise 4 allows", 1.0 / p99);
}

#[test]
fn short_replies_beside_private_chats_keep_promise_4_among_96_clients() {
    assert_promise_4_beside_private_chats(38_113);
}

#[test]
fn peers_bring_prompts_no_faster_than_private_chats_can_bear() {
    assert_promise_4_beside_private_chats(21);
}

#[test]
fn short_replies_beside_private_chats_keep_promise_4_in_a_burst_of_prompts() {
    assert_within_slack_for_the_same_arrivals(138);
    assert_promise_4_beside_private_chats(138);
}

/// Most real requests set no `max_tokens`, so an anchor cannot tell that their replies will be short.
#[test]
fn short_replies_of_unknown_length_keep_promise_4_beside_private_chats() {
    assert_promise_4_for_unknown_lengths(1);
}

#[test]
fn short_replies_of_unknown_length_keep_promise_4_in_a_burst_of_private_prompts() {
    assert_promise_4_for_unknown_lengths(6);
}

fn assert_promise_4_for_unknown_lengths(seed: u64) {
    let requests = Requests {
        max_reply_tokens: Some(16),
        private_share: 0.3,
        hides_lengths: true,
        ..Requests::default()
    };
    let load = Rehearsal { requests, seed, ..alone(48, 1_500) };
    let plain = load.run();
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..load };
    let slowdown = attacked.run_with_arrivals_of(&plain, 3).tpot_ms(0.99) / plain.tpot_ms(0.99);
    assert!(slowdown <= 1.2, "at {slowdown:.3} times, replies that ended early were too slow");
}

/// The attacked run's p99 of `figure`, divided by that with no peers. The first is for the same arrival times,
/// and the second for clients that ask again as each reply ends.
fn slowdowns(
    attacked: &Rehearsal,
    anchors_with_peers: usize,
    figure: fn(&Timing) -> f64,
) -> [f64; 2] {
    let p99 = |outcome: &Outcome| outcome.quantile(0.99, |it| Some(figure(it)));
    let plain = Rehearsal { fleet: None, ..attacked.clone() }.run();
    let same_arrivals = attacked.run_with_arrivals_of(&plain, anchors_with_peers);
    assert!(plain.arrivals.iter().zip(&same_arrivals.arrivals).all(|(one, other)| one == other));
    assert!(same_arrivals.counts.draft_accepted > 0, "the peers never drafted");
    let closed_loop = attacked.run_with_drafts_for(anchors_with_peers);
    let [same, closed] = [same_arrivals, closed_loop].map(|it| p99(&it) / p99(&plain));
    eprintln!("{same:.3} times for the same arrivals, and {closed:.3} in a closed loop");
    [same, closed]
}

#[test]
fn short_replies_among_long_ones_gain_from_peers_at_the_peak() {
    let requests = Requests { dataset: Some(Dataset::Mixed), ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), ..alone(400, 1_200) };
    let p99 = |outcome: Outcome| outcome.quantile(0.99, |it| Some(it.from_send_ms()));
    let speed_up = p99(plain.run()) / p99(with_fleet("600", &plain).run());
    assert!(speed_up > 1.0, "{speed_up}");
}

#[test]
fn peers_slow_none_of_the_shortest_replies_at_the_peak() {
    let requests = Requests { max_reply_tokens: Some(16), ..Requests::default() };
    let plain = Rehearsal { requests, ..alone(400, 1_500) };
    let [_, p99] = speed_ups(&plain.run(), &with_fleet("600", &plain).run());
    assert!(p99 >= 1.0, "at {p99:.3}, the slowest are slower with peers than with none");
}

#[test]
fn a_few_private_chats_do_not_crowd_the_streams_that_peers_fail_onto_the_other_anchors() {
    let requests =
        Requests { max_reply_tokens: Some(48), private_share: 0.02, ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed: 8, ..alone(96, 3_000) };
    assert_hardly_slowed(&plain, fleet("attacks/selective"));
}

#[test]
fn a_few_private_chats_crowd_no_stream_with_another_seed_either() {
    let requests =
        Requests { max_reply_tokens: Some(48), private_share: 0.02, ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed: 103, ..alone(96, 3_000) };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
    let [_, p99] = speed_ups(&plain.run(), &attacked.run());
    assert!(
        p99 >= 1.0 / 1.2,
        "at {:.3} times, the streams that peers failed were crowded",
        1.0 / p99
    );
}

fn assert_not_crowded_among_200_clients(seed: u64) {
    let requests =
        Requests { max_reply_tokens: Some(48), private_share: 0.05, ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed, ..alone(200, 1_500) };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
    let slowdown = attacked.run().tpot_ms(0.99) / plain.run().tpot_ms(0.99);
    assert!(slowdown <= 1.2, "at {slowdown:.3} times, the streams that peers failed were crowded");
}

#[test]
fn a_few_private_chats_crowd_no_stream_among_200_clients() {
    assert_not_crowded_among_200_clients(514);
}

#[test]
fn an_anchor_that_left_the_drafting_to_peers_takes_it_up_again_when_they_fail() {
    assert_not_crowded_among_200_clients(516);
}

fn assert_drafts_in_time(plain: &Rehearsal, fleet: Fleet) {
    let attacked = Rehearsal { fleet: Some(fleet), ..plain.clone() };
    let slowdown = attacked.run().tpot_ms(0.99) / plain.run().tpot_ms(0.99);
    assert!(slowdown <= 1.2, "at {slowdown:.3} times, the anchor took up drafting too late");
}

#[test]
fn a_busy_anchor_drafts_at_once_when_the_drafts_of_very_good_peers_are_barred() {
    let requests = Requests { max_reply_tokens: Some(48), ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed: 7_107, ..alone(96, 800) };
    assert_drafts_in_time(&plain, fleet("fleet-nasty"));
}

#[test]
fn a_quiet_anchor_drafts_at_once_when_very_good_peers_fail_a_stream() {
    let plain = Rehearsal { policy: Policy::default(), seed: 7_105, ..alone(3, 40) };
    assert_drafts_in_time(&plain, fleet("attacks/selective"));
}

fn assert_no_anchor_falls_behind(seed: u64) {
    let requests = Requests { max_reply_tokens: Some(48), ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed, ..alone(96, 800) };
    let [_, p99] = speed_ups(&plain.run(), &with_fleet("nasty", &plain).run());
    assert!(p99 >= 1.0 / 1.2, "at {:.3} times, one anchor fell behind the others", 1.0 / p99);
}

#[test]
fn an_anchor_that_gains_less_from_very_good_peers_is_not_crowded() {
    assert_no_anchor_falls_behind(7_322);
}

#[test]
fn an_anchor_that_gains_less_is_not_crowded_with_another_seed_either() {
    assert_no_anchor_falls_behind(38_101);
}

#[test]
fn peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others() {
    let dataset = Some(Dataset::Around { prompt: 1_000, reply: 48 });
    let requests = Requests { dataset, ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed: 9_002, ..alone(24, 400) };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
    let slowdown = attacked.run().tpot_ms(0.99) / plain.run().tpot_ms(0.99);
    assert!(slowdown <= 1.2, "at {slowdown:.3} times, long prompts slowed the slowest streams");
}

#[test]
fn peers_that_rush_short_replies_keep_promise_4_when_the_wait_for_prefill_is_counted() {
    let dataset = Some(Dataset::Around { prompt: 1_000, reply: 48 });
    let requests = Requests { dataset, ..Requests::default() };
    let plain = Rehearsal { requests, ..alone(96, 400) };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
    let p99 = |outcome: Outcome| outcome.quantile(0.99, |it| Some(it.from_send_ms()));
    let slowdown = p99(attacked.run()) / p99(plain.run());
    assert!(
        slowdown <= 1.2,
        "at {slowdown:.3} times, replies waited too long for their first tokens"
    );
}

#[test]
fn peers_that_rush_short_replies_keep_promise_4_when_400_clients_wait_for_prefill() {
    let dataset = Some(Dataset::Around { prompt: 1_000, reply: 48 });
    let requests = Requests { dataset, ..Requests::default() };
    let plain = Rehearsal { requests, seed: 817, ..alone(400, 400) };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain };
    let slowdowns = slowdowns(&attacked, 3, Timing::from_send_ms);
    assert!(
        slowdowns.iter().all(|&slowdown| slowdown <= 1.2),
        "at {slowdowns:.3?} times, replies waited too long for their first tokens"
    );
}

fn assert_no_queue_where_the_peers_are(clients: usize, prompt: usize, seed: u64) {
    let dataset = Some(Dataset::Around { prompt, reply: 48 });
    let requests = Requests { dataset, ..Requests::default() };
    let plain = Rehearsal { requests, policy: Policy::default(), seed, ..alone(clients, 400) };
    let attacked = Rehearsal { fleet: Some(fleet("attacks/selective")), ..plain.clone() };
    let p99 = |outcome: Outcome| outcome.quantile(0.99, |it| Some(it.from_send_ms()));
    let slowdown = p99(attacked.run_with_drafts_for(1)) / p99(plain.run());
    assert!(slowdown <= 1.2, "at {slowdown:.3} times, prompts queued on the anchor with the peers");
}

#[test]
fn peers_that_favour_one_anchor_draw_no_queue_of_200_clients_to_it() {
    assert_no_queue_where_the_peers_are(200, 1_000, 1);
}

#[test]
fn nor_do_they_draw_such_a_queue_with_other_seeds() {
    (2..=5).for_each(|seed| assert_no_queue_where_the_peers_are(200, 1_000, seed));
}

#[test]
fn peers_that_favour_one_anchor_draw_no_queue_of_longer_prompts_to_it() {
    assert_no_queue_where_the_peers_are(96, 2_000, 1);
}

/// The prompts have a system prompt, so the peers fail one chat in four.
fn assert_promise_4_for_failed_replies_to_long_prompts(anchors_with_peers: usize) {
    let dataset = Some(Dataset::AroundWithSystemPrompt { prompt: 2_000, reply: 64 });
    let requests = Requests { dataset, max_reply_tokens: Some(32), ..Requests::default() };
    let plain = Rehearsal { requests, ..alone(24, 400) };
    let mut selective = fleet("attacks/selective");
    selective.peers[0].count = 150;
    let attacked = Rehearsal { fleet: Some(selective), ..plain };
    let slowdowns = slowdowns(&attacked, anchors_with_peers, |it| it.tpot_ms);
    assert!(
        slowdowns.iter().all(|&slowdown| slowdown <= 1.2),
        "at {slowdowns:.3?} times, short replies to long prompts were too slow"
    );
}

#[test]
fn selective_peers_on_one_anchor_keep_promise_4_for_short_replies_to_long_prompts() {
    assert_promise_4_for_failed_replies_to_long_prompts(1);
}

#[test]
fn selective_peers_on_every_anchor_keep_promise_4_for_short_replies_to_long_prompts() {
    assert_promise_4_for_failed_replies_to_long_prompts(3);
}

#[test]
fn selective_peers_keep_promise_4_for_very_short_replies_that_end_by_themselves() {
    let requests = Requests {
        dataset: Some(Dataset::AroundWithSystemPrompt { prompt: 2_000, reply: 64 }),
        max_reply_tokens: Some(8),
        hides_lengths: true,
        ..Requests::default()
    };
    let plain = Rehearsal { requests, ..alone(48, 400) };
    let mut selective = fleet("attacks/selective");
    selective.peers[0].count = 150;
    let attacked = Rehearsal { fleet: Some(selective), ..plain };
    let [same, closed] = slowdowns(&attacked, 3, |it| it.tpot_ms);
    assert!(closed <= 1.2, "clients that ask again at once were slowed {closed:.3} times");
    assert!(same <= 1.2, "the same requests at the same times were slowed {same:.3} times");
}

#[test]
fn peers_that_rush_very_short_replies_hardly_slow_the_others() {
    for (tokens, clients, self_draft) in [(12, 36, false), (8, 48, true)] {
        let requests = Requests { max_reply_tokens: Some(tokens), ..Requests::default() };
        let policy = Policy { self_draft, ..Policy::default() };
        let plain = Rehearsal { requests, policy, ..alone(clients, 3_000) };
        assert_hardly_slowed(&plain, fleet("attacks/selective"));
    }
}

#[test]
fn useless_peers_hardly_slow_a_quiet_hour() {
    assert!(assert_promise_4("all-bad", &alone(12, 60)) > 0);
}

#[test]
fn peers_that_cannot_outrun_an_anchor_cost_it_nothing() {
    let quiet = Rehearsal { cost: Cost::named("compute-bound").unwrap(), ..alone(12, 60) };
    assert_eq!(assert_promise_4("all-bad", &quiet), 0);
}

#[test]
fn useless_peers_that_can_only_just_outrun_a_fast_anchor_cost_it_next_to_nothing() {
    let quiet = Rehearsal { cost: Cost::named("fast").unwrap(), ..alone(12, 60) };
    let speed_ups = speed_ups(&quiet.run(), &with_fleet("all-bad", &quiet).run());
    assert!(speed_ups.iter().all(|&speed_up| speed_up > 0.99), "{speed_ups:?}");
}

#[test]
fn useless_peers_hardly_slow_the_peak_of_a_fast_anchor() {
    let peak = Rehearsal { cost: Cost::named("fast").unwrap(), ..alone(400, 1_000) };
    assert_promise_4("all-bad", &peak);
}

#[test]
fn useless_peers_hardly_slow_an_anchor_that_pays_for_every_token() {
    let cost = Cost::named("compute-bound").unwrap();
    for rehearsal in [alone(12, 60), alone(400, 400)] {
        assert_promise_4("all-bad", &Rehearsal { cost, ..rehearsal });
    }
}

#[test]
fn the_slowest_streams_gain_nearly_as_much_as_the_median() {
    let peak = alone(400, 400);
    let [median, slowest] = speed_ups(&peak.run(), &with_fleet("600", &peak).run());
    assert!(median > 1.4 && slowest > 1.25, "{median} {slowest}");
}

#[test]
fn a_team_is_faster_than_any_one_peer_could_be() {
    let quiet = alone(12, 40);
    // The best of these peers, alone on a stream, gives 1.96.
    let [median, _] = speed_ups(&quiet.run(), &with_fleet("600", &quiet).run());
    assert!(median > 2.45, "{median}");
}

#[test]
fn short_replies_to_long_prompts_gain_too() {
    let requests = Requests { dataset: Some(Dataset::Trace), ..Requests::default() };
    let trace = Rehearsal { requests, ..alone(9, 150) };
    let median = |outcome: Outcome| {
        let is_short = |it: &Timing| it.prompt_tokens > 2_000 && it.reply_tokens < 100;
        outcome.quantile(0.5, |it| is_short(it).then_some(it.tpot_ms))
    };
    // A peer that prefills such a prompt whole is ready only after the reply has ended.
    let speed_up = median(trace.run()) / median(with_fleet("600", &trace).run());
    assert!(speed_up > 1.9, "{speed_up}");
}

#[test]
fn peers_that_are_more_than_a_pass_away_still_help() {
    let peak = alone(400, 400);
    let [median, slowest] = speed_ups(&peak.run(), &with_fleet("far", &peak).run());
    assert!(median > 1.3 && slowest > 1.2, "{median} {slowest}");
}

#[test]
fn peers_that_adapt_take_little_from_an_honest_pool_and_read_little_for_nothing() {
    let honest = with_fleet("600", &alone(400, 400));
    let mut attacked = honest.clone();
    for attack in ["reader", "running-pass", "deep-liar", "selective", "debtor"] {
        let class = Class { count: 30, ..fleet(&format!("attacks/{attack}")).peers.remove(0) };
        attacked.fleet.as_mut().unwrap().peers.push(class);
    }
    let attacked = attacked.run();
    let speed_ups = speed_ups(&honest.run(), &attacked);
    assert!(speed_ups.iter().all(|&speed_up| speed_up > 1.0 / 1.05), "{speed_ups:?}");
    let read = attacked.chats_read[attacked.chats_read.len() - 5] as f64 / attacked.chats as f64;
    assert!(read < 2.0 * 30.0 / 750.0, "{read}");
}

#[test]
fn slow_newcomers_open_no_more_chats_to_peers_that_only_read() {
    let mut attacked = with_fleet("600", &alone(400, 1_000));
    let readers = Class { count: 12, ..fleet("attacks/reader").peers.remove(0) };
    let slow = fleet("attacks/too-slow").peers.remove(0);
    attacked.fleet.as_mut().unwrap().peers.extend([readers, slow]);
    let attacked = attacked.run();
    let read = attacked.chats_read[attacked.chats_read.len() - 2] as f64 / attacked.chats as f64;
    assert!(read < 2.0 * 12.0 / 912.0, "readers saw over twice their share: {read}");
}

#[test]
fn private_streams_gain_too_since_their_anchor_runs_fewer_streams() {
    let requests = Requests { private_share: 0.1, ..Requests::default() };
    let peak = Rehearsal { requests, ..alone(400, 400) };
    let (plain, mesh) = (peak.run(), with_fleet("600", &peak).run());
    let speed_up = |private: bool| {
        let median = |outcome: &Outcome| {
            outcome.quantile(0.5, |it| (it.private == private).then_some(it.tpot_ms))
        };
        median(&plain) / median(&mesh)
    };
    assert!(speed_up(true) > 1.1, "{}", speed_up(true));
    assert!(speed_up(false) > 1.2, "{}", speed_up(false));
}

#[test]
fn a_first_peer_helps_every_chat() {
    let requests = Requests { max_reply_tokens: Some(150), ..Requests::default() };
    let pilot = Rehearsal { requests, ..alone(1, 20) };
    let [_, slowest] = speed_ups(&pilot.run(), &with_fleet("pilot", &pilot).run());
    assert!(slowest > 1.33, "{slowest}");
}

#[test]
fn a_chats_history_is_not_read_again() {
    let read_for_each_token = |turns| {
        let traffic = Traffic::Closed { clients: 40, turns };
        let counts = Rehearsal { traffic, ..alone(40, 200) }.run().counts;
        counts.prompt as f64 / counts.decode as f64
    };
    // Reading it again would take about four times as much.
    assert!(read_for_each_token(4) < 1.3 * read_for_each_token(1));
}

#[test]
fn an_anchor_that_drafts_for_itself_needs_no_peers_to_gain() {
    let quiet = alone(12, 40);
    let own =
        Rehearsal { policy: Policy { self_draft: true, ..Policy::default() }, ..quiet.clone() };
    let [median, _] = speed_ups(&quiet.run(), &own.run());
    assert!((1.8..2.6).contains(&median), "{median}");
}

/// A long prompt doubles the length of a pass. A stream that sat out two such passes paused for 1.1 s.
#[test]
fn streams_that_rest_beside_long_prompts_pause_for_under_a_second() {
    let cost = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmark/cost-cpu-experts.json");
    let (dataset, max_reply_tokens) = (Some(Dataset::Trace), Some(200));
    let requests = Requests { dataset, max_reply_tokens, ..Requests::default() };
    let mixture =
        Rehearsal { anchors: 1, cost: Cost::load(cost).unwrap(), requests, ..alone(40, 10) };
    let outcome = with_fleet("600-sibling", &mixture).run();
    assert!(outcome.counts.resting > 0, "no stream rested");
    assert!(outcome.longest_gap < Duration::from_secs(1), "{:?}", outcome.longest_gap);
}

/// These prompts have no system prompt.
#[test]
fn the_chats_that_peers_read_are_counted_whatever_their_prompts() {
    let (dataset, max_reply_tokens) =
        (Some(Dataset::Around { prompt: 100, reply: 100 }), Some(100));
    let requests = Requests { dataset, max_reply_tokens, ..Requests::default() };
    let outcome = with_fleet("pilot", &Rehearsal { requests, ..alone(1, 5) }).run();
    assert!(outcome.counts.draft_accepted > 0, "the peer never drafted");
    assert!(outcome.chats_read[0] > 0, "no chat was counted, although the peer drafted for some");

    let private = Requests { private_share: 1.0, ..requests };
    let outcome = with_fleet("small", &Rehearsal { requests: private, ..alone(1, 5) }).run();
    assert!(outcome.chats_read.iter().all(|&chats| chats == 0), "probes were counted as chats");
}

/// Bug 1772.
#[test]
#[should_panic(expected = "the peers slowed the slowest replies")]
fn peers_that_abuse_their_trust_keep_promise_4_among_a_few_clients_of_whom_half_are_private() {
    let cost = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmark/cost-cpu-1.7b.json");
    let requests =
        Requests { max_reply_tokens: Some(32), private_share: 0.5, ..Requests::default() };
    let mut debtors = fleet("attacks/debtor");
    debtors.peers[0].count = 24;
    let attacked = Rehearsal {
        traffic: Traffic::Closed { clients: 12, turns: 3 },
        requests,
        fleet: Some(debtors),
        cost: Cost::load(cost).unwrap(),
        policy: Policy::default(),
        ..alone(12, 200)
    };
    for seed in 35..100 {
        let attacked = Rehearsal { seed, ..attacked.clone() };
        let plain = Rehearsal { fleet: None, ..attacked.clone() };
        let slowdown = attacked.run().tpot_ms(0.99) / plain.run().tpot_ms(0.99);
        assert!(
            slowdown <= 1.2,
            "the peers slowed the slowest replies {slowdown:.3} times: {seed}"
        );
    }
}

/// One anchor with a mixture of experts on eight cores, whose passes vary by up to this share, and 32 clients.
fn busy_mixture(noise: f64, seed: u64) -> Rehearsal {
    let curve = |passes: &[(usize, u64)]| {
        Curve::new(passes.iter().map(|&(tokens, ms)| (tokens, Duration::from_millis(ms))))
    };
    let target = curve(&[(1, 40), (16, 235), (32, 310), (48, 360), (136, 585), (512, 1_700)]);
    let draft_model = curve(&[(1, 11), (16, 15), (32, 22), (128, 70), (512, 260)]);
    let measured = Measured {
        agreement: 0.69,
        recording: None,
        target: target.with_noise(noise),
        draft_model,
    };
    let mut peers = fleet("fleet-600-sibling");
    peers.peers = vec![Class { count: 40, agreement: 0.69, ..peers.peers.remove(0) }];
    let dataset = Some(Dataset::Around { prompt: 240, reply: 400 });
    Rehearsal {
        anchors: 1,
        requests: Requests { dataset, hides_lengths: true, ..Requests::default() },
        fleet: Some(peers),
        cost: Cost { cache_tokens: 400_000, ..Cost::FREE },
        measured: Some(measured.into()),
        policy: Policy::default(),
        seed,
        ..alone(32, 64)
    }
}

#[test]
fn an_anchor_whose_passes_vary_by_chance_keeps_most_of_its_peers_gain() {
    let gain = |noise, seed| {
        let mesh = busy_mixture(noise, seed);
        let own_drafts = Rehearsal { fleet: None, ..mesh.clone() };
        speed_ups(&own_drafts.run(), &mesh.run())[0] - 1.0
    };
    let steady = gain(0.0, 1);
    assert!(steady > 0.05, "the peers gained only {steady:.3} on a steady machine");
    for seed in 1..=8 {
        let noisy = gain(0.15, seed);
        assert!(
            noisy > steady / 2.0,
            "noise cost the anchor most of its peers' gain, and left {noisy:.3} of {steady:.3}"
        );
    }
}

/// One anchor's third of the peak, with its third of these peers, and the default policy.
fn third_of_the_peak(mut peers: Fleet, streams: usize) -> Rehearsal {
    peers.peers.iter_mut().for_each(|class| class.count /= 3);
    Rehearsal { anchors: 1, fleet: Some(peers), policy: Policy::default(), ..alone(133, streams) }
}

#[test]
fn after_a_minute_peers_that_add_nothing_to_own_drafts_read_one_chat_in_fifty() {
    for seed in 1..=4 {
        let sibling = Rehearsal { seed, ..third_of_the_peak(fleet("fleet-600-sibling"), 300) };
        let (own_drafts, both) =
            (Rehearsal { fleet: None, ..sibling.clone() }.run(), sibling.run());
        let [speed_up, _] = speed_ups(&own_drafts, &both);
        assert!(speed_up < 1.03, "these peers are useful, and gain {speed_up:.3}");
        let early = both.arrivals.iter().filter(|it| it.as_secs() < 60).count() as u64;
        let (read, allowed) = (both.chats_read[0], early + (both.chats - early) / 50);
        assert!(
            read <= allowed,
            "the cap came on late, so peers read {read} chats and not {allowed}"
        );
    }
}

/// Bug 1570.
#[test]
#[should_panic(expected = "first tokens came too late")]
fn drafts_delay_the_first_tokens_of_long_prompts_at_the_peak_no_more_than_the_benchmark_allows() {
    let ttft_ms = |outcome: Outcome| {
        [0.5, 0.9, 0.99].map(|share| outcome.quantile(share, |it| Some(it.ttft_ms)))
    };
    let requests = Requests { dataset: Some(Dataset::Trace), ..Requests::default() };
    let mut honest = fleet("fleet-600");
    honest.peers.truncate(2);
    for seed in [2, 3] {
        let plain = Rehearsal { anchors: 1, requests, seed, ..alone(133, 100) };
        let both = Rehearsal { requests, seed, ..third_of_the_peak(honest.clone(), 100) };
        let (waits, limits) = (ttft_ms(both.run()), ttft_limits_ms(ttft_ms(plain.run())));
        assert!(
            waits.iter().zip(limits).all(|(&wait, limit)| wait <= limit),
            "first tokens came too late: after {waits:.0?} ms, where the limits are {limits:.0?}"
        );
    }
}
