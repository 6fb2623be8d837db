//! `draftmesh rehearse`: what a fleet and a policy would gain, worked out in virtual time.

use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cost::Cost;
use serde_json::{Value, json};
use speculation::Policy;

use crate::bench::{Arm, ttft_limits_ms};
use crate::fleet::Fleet;
use crate::load::{OPEN_WARM_UP_S, Traffic};
use crate::rehearsal::{Disruption, Outcome, Rehearsal, Timing, Variation, Waits};
use crate::workload::{Replay, Requests};

#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The peers
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// Clients, each asking again as its reply ends
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    /// The turns of each chat
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=4))]
    turns: u8,
    /// Open-loop arrivals at this many requests a second, in place of clients
    #[arg(long, value_name = "PER_SECOND", conflicts_with = "clients")]
    rate: Option<f64>,
    /// Take arrival times and lengths from a trace, as `bench --replay` does
    #[arg(long, value_name = "FILE", requires = "rate")]
    replay: Option<PathBuf>,
    /// Refuse the requests that a real cluster would refuse
    #[arg(long)]
    refuse: bool,
    /// The arms to compare with the no-peer arm
    #[arg(long, value_delimiter = ',', default_value = "mesh")]
    arm: Vec<Arm>,
    /// How many streams to measure
    #[arg(long, default_value_t = 1200)]
    streams: usize,
    #[command(flatten)]
    requests: Requests,
    // Most real requests set no `max_tokens`. It is off because the benchmark's all do. Turn it on to
    // check that a gain does not depend on that. It gains nothing. See journal/one-rule.md.
    /// Set no max_tokens, so that each reply ends without warning
    #[arg(long)]
    hide_lengths: bool,
    /// What happens to all peers at once, such as pause@40s+5s. KIND is opening, closing, pause, outage or
    /// lateness. Give several in order of time
    #[arg(long, value_name = "KIND@TIME+LENGTH")]
    disrupt: Vec<Disruption>,
    /// How many anchors
    #[arg(long, value_name = "N", default_value = "3")]
    anchors: NonZero<usize>,
    /// What a pass costs: reference, fast, compute-bound, or a file
    #[arg(long, value_name = "NAME|FILE", default_value = "reference")]
    cost: String,
    /// Changes to the speculation policy, in all but the no-peer arm
    #[arg(long, value_name = "JSON", default_value = "{}")]
    policy: String,
    /// Fixes the requests and the peers
    #[arg(long, default_value_t = 0)]
    seed: u64,
    // Programs can read this form. It is off because people want the comparison of the arms. Turn
    // it on in scripts. There is no gain to measure, and no journal entry covers it.
    /// Run only the arms that are named, and print a line of JSON for each
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(flags: Flags) -> Result<()> {
    ensure!(flags.rate.is_none_or(|rate| rate > 0.0), "--rate must be above 0");
    ensure!(
        flags.requests.attack.is_none_or(|attack| !attack.is_among_patrons() && !attack.hangs_up()),
        "--attack: this one aims at the gateway and at admission, which a rehearsal lacks; use `bench`"
    );
    let turns = flags.turns.into();
    let clients = Traffic::Closed { clients: flags.clients.into(), turns };
    let fleet = Fleet::read(&flags.fleet)?;
    let policy: Policy = serde_json::from_str(&flags.policy).context("cannot use --policy")?;
    let plain = Rehearsal {
        traffic: flags.rate.map_or(clients, |per_second| Traffic::Open { per_second, turns }),
        requests: Requests { hides_lengths: flags.hide_lengths, ..flags.requests },
        streams: flags.streams,
        fleet: None,
        fleet_delay: Duration::ZERO,
        disruptions: flags.disrupt.clone(),
        anchors: flags.anchors.get(),
        measured: None,
        cost: Cost::load(&flags.cost)?,
        policy: Policy { self_draft: false, ..Policy::default() },
        seed: flags.seed,
    };
    let rehearsal = |arm: &Arm| Rehearsal {
        fleet: arm.has_peers().then(|| fleet.clone()),
        policy: Policy { self_draft: arm.self_drafts(), ..policy.clone() },
        ..plain.clone()
    };
    let used = flags.streams + (OPEN_WARM_UP_S * flags.rate.unwrap_or_default()) as usize;
    let replay = flags.replay.as_ref().map(|it| Replay::read(it, flags.seed, used)).transpose()?;
    let variation = Variation { replay, refuses: flags.refuse };
    let run = move |rehearsal: Rehearsal| rehearsal.run_with(variation.clone());
    if flags.json {
        flags.arm.iter().for_each(|arm| println!("{}", figures(&run(rehearsal(arm)), &fleet)));
        return Ok(());
    }
    let arms = flags.arm.iter().map(|arm| (rehearsal(arm), run.clone()));
    let running: Vec<_> = arms.map(|(arm, run)| std::thread::spawn(move || run(arm))).collect();
    let plain = run(plain);
    describe(Arm::NoPeers, &plain);
    for (&arm, running) in flags.arm.iter().zip(running) {
        let outcome = running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        describe(arm, &outcome);
        println!("  chats read, of {}: {}", outcome.chats, figures(&outcome, &fleet)["chats_read"]);
        compare(&outcome, &plain);
        if !flags.disrupt.is_empty() {
            let windows = String::from_iter(outcome.windows.iter().map(|ms| format!(" {ms:.1}")));
            println!("  TPOT in each 10 s, from 10 s on:{windows}");
            println!("  longest gap: {} ms", outcome.longest_gap.as_millis());
        }
        if flags.requests.constrained_share > 0.0 {
            compare_constrained(&outcome, &plain);
        }
    }
    Ok(())
}

/// Named as in `bench --json`.
fn figures(outcome: &Outcome, fleet: &Fleet) -> Value {
    let [p50, p90, p99] = ttft_ms(outcome);
    let classes = fleet.peers.iter().map(|class| class.name.clone());
    json!({
        "all": {
            "per_token_ms": {"p50": outcome.tpot_ms(0.5), "p99": outcome.tpot_ms(0.99)},
            "first_token_ms": {"p50": p50, "p90": p90, "p99": p99},
            "longest_gap_ms": {"max": 1e3 * outcome.longest_gap.as_secs_f64()},
        },
        "per_token_ms_in_each_second": outcome.seconds,
        "requests": outcome.chats,
        "tokens_in_each_second": outcome.tokens,
        "refusals": outcome.refusals,
        "typical_replies": waits(outcome, 0.45..=0.55),
        "slowest_replies": waits(outcome, 0.99..=1.0),
        "draft_tokens_a_pass": {
            "accepted": each_pass(outcome, outcome.counts.draft_accepted),
            "accepted_from_anchor": each_pass(outcome, outcome.counts.own_accepted),
            "rejected": each_pass(outcome, outcome.counts.draft_rejected),
        },
        "messages_per_second": outcome.messages_per_second,
        "chats_read": Value::from_iter(classes.zip(outcome.chats_read.iter().copied())),
    })
}

/// What the replies between two quantiles of TPOT were like, and what each of their tokens waited for.
fn waits(outcome: &Outcome, quantiles: RangeInclusive<f64>) -> Value {
    let tpots = outcome.tpot_ms(*quantiles.start())..=outcome.tpot_ms(*quantiles.end());
    let replies = Vec::from_iter(outcome.timings.iter().filter(|it| tpots.contains(&it.tpot_ms)));
    let mean = |figure: &dyn Fn(&Timing) -> f64| {
        replies.iter().map(|it| figure(it)).sum::<f64>() / replies.len() as f64
    };
    let a_token =
        |part: fn(Waits) -> f64| mean(&|it| part(it.waits) / (it.reply_tokens - 1) as f64);
    json!({
        "prompt_tokens": mean(&|it| it.prompt_tokens as f64),
        "reply_tokens": mean(&|it| it.reply_tokens as f64),
        "per_token_ms": mean(&|it| it.tpot_ms),
        "passes": a_token(|it| it.passes),
        "prefill_ms": a_token(|it| it.prefill_ms),
        "decoding_ms": a_token(|it| it.decoding_ms),
        "verifying_ms": a_token(|it| it.verifying_ms),
        "drafting_ms": a_token(|it| it.drafting_ms),
    })
}

/// The mean of `tokens` over every stream in every pass.
fn each_pass(outcome: &Outcome, tokens: usize) -> f64 {
    tokens as f64 / outcome.counts.decode as f64
}

fn ttft_ms(outcome: &Outcome) -> [f64; 3] {
    [0.5, 0.9, 0.99].map(|share| outcome.quantile(share, |timing| Some(timing.ttft_ms)))
}

fn compare(outcome: &Outcome, plain: &Outcome) {
    let speed_ups = |time: fn(&Timing) -> Option<f64>| {
        [0.5, 0.99].map(|share| plain.quantile(share, time) / outcome.quantile(share, time))
    };
    let [p50, p99] = speed_ups(|timing| Some(timing.tpot_ms));
    let [send_p50, send_p99] = speed_ups(|timing| Some(timing.from_send_ms()));
    let limits = ttft_limits_ms(ttft_ms(plain));
    let in_time = ttft_ms(outcome).into_iter().zip(limits).all(|(wait, limit)| wait <= limit);
    println!(
        "speed-up: {p50:.2} at p50, {p99:.2} at p99; from the send, {send_p50:.2} and {send_p99:.2}; {}",
        if in_time {
            "TTFT within its limits".into()
        } else {
            format!("TTFT BREAKS its limits of {limits:.0?} ms")
        }
    );
}

fn compare_constrained(outcome: &Outcome, plain: &Outcome) {
    for (group, constrained) in [("constrained", true), ("other", false)] {
        let tpot = |timing: &Timing| (timing.constrained == constrained).then_some(timing.tpot_ms);
        let [p50, p99] =
            [0.5, 0.99].map(|share| plain.quantile(share, tpot) / outcome.quantile(share, tpot));
        println!("  {group} streams: {p50:.2} at p50, {p99:.2} at p99");
    }
}

fn describe(arm: Arm, outcome: &Outcome) {
    let [p50, p90, p99] = ttft_ms(outcome);
    println!("{arm}:");
    println!(
        "  each token:  {:.1} ms at p50, {:.1} at p99",
        outcome.tpot_ms(0.5),
        outcome.tpot_ms(0.99)
    );
    println!("  first token: {p50:.0} ms at p50, {p90:.0} at p90, {p99:.0} at p99");
    println!(
        "  a stream's draft tokens in a pass: {:.2} right, {:.2} wrong",
        each_pass(outcome, outcome.counts.draft_accepted),
        each_pass(outcome, outcome.counts.draft_rejected)
    );
    println!("  an anchor's messages with peers: {:.0} a second", outcome.messages_per_second);
}
