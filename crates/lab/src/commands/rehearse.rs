//! `draftmesh rehearse`: what a fleet and a policy would gain, worked out in virtual time.

use std::path::PathBuf;

use crate::fleet::Fleet;
use crate::rehearsal::{Outcome, Rehearsal};
use anyhow::{Context, Result};
use speculation::Policy;

use cli::models;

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
    /// How many streams to measure
    #[arg(long, default_value_t = 1200)]
    streams: usize,
    /// The share of chats that no peer may see
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    private: f64,
    /// What a pass costs: reference, fast, compute-bound, or a file
    #[arg(long, value_name = "NAME|FILE", default_value = "reference")]
    cost: String,
    /// Changes to the speculation policy, in the arm with peers
    #[arg(long, value_name = "JSON", default_value = "{}")]
    policy: String,
    /// Fixes the requests and the peers
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub(crate) fn run(flags: Flags) -> Result<()> {
    let mesh = Rehearsal {
        clients: flags.clients.into(),
        turns: flags.turns.into(),
        private_share: flags.private,
        streams: flags.streams,
        fleet: Some(Fleet::read(&flags.fleet)?),
        cost: models::cost(&flags.cost)?,
        policy: serde_json::from_str(&flags.policy).context("cannot use --policy")?,
        seed: flags.seed,
    };
    let plain = Rehearsal { fleet: None, policy: Policy::default(), ..mesh.clone() };
    let (plain, mesh) = (plain.run(), mesh.run());
    describe("no peers", &plain);
    describe("mesh", &mesh);
    let speed_up = |share| plain.per_token_ms(share) / mesh.per_token_ms(share);
    println!("speed-up: {:.2} at p50, {:.2} at p99", speed_up(0.5), speed_up(0.99));
    Ok(())
}

fn describe(arm: &str, outcome: &Outcome) {
    let first_token = |share| outcome.quantile(share, |timing| Some(timing.first_token_ms));
    let each_pass = |tokens: usize| tokens as f64 / outcome.tally.decode as f64;
    println!("{arm}:");
    println!(
        "  each token:  {:.1} ms at p50, {:.1} at p99",
        outcome.per_token_ms(0.5),
        outcome.per_token_ms(0.99)
    );
    println!("  first token: {:.0} ms at p50, {:.0} at p99", first_token(0.5), first_token(0.99));
    println!(
        "  a stream's guesses in a pass: {:.2} right, {:.2} wrong",
        each_pass(outcome.tally.draft_accepted),
        each_pass(outcome.tally.draft_rejected)
    );
    println!("  an anchor's messages with peers: {:.0} a second", outcome.messages_per_second);
}
