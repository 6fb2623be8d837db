//! The real benchmark: a real model, real peers and other inference servers, with nothing charged
//! or simulated. docs/real-benchmark.md defines it.
//!
//! A side is one of our four arms, or a rival at one setting. A trial gives one load to a fresh
//! server of one side.

mod clients;
mod cores;
mod figures;
mod memory;
mod options;
mod ours;
mod report;
mod rival;
mod time_use;

use std::path::Path;

use anyhow::{Context, Result};

use self::figures::{Side, Trial};
pub(crate) use self::options::Options;
use self::ours::Ours;
pub(crate) use self::report::Report;
use super::progress::Progress;
use crate::questions::Questions;

/// Runs every side at every load, in `folder`. `on_trial` sees the report so far after each.
pub(crate) async fn run(
    options: &Options,
    folder: &Path,
    mut on_trial: impl FnMut(&Report) -> Result<()>,
) -> Result<Report> {
    let first_seed = options.seed.unwrap_or_else(rand::random);
    let arms = options.arm.iter().map(|&arm| Side::Ours(arm));
    let mut sides: Vec<_> = arms.chain(options.rival.iter().cloned().map(Side::Rival)).collect();
    let mut report = Report { model: options.model.clone(), trials: Vec::new() };
    for seed in (u64::from(first_seed)..).take(options.rounds.get()) {
        for &clients in &options.clients {
            for side in &sides {
                let trial = Trial::new(side.clone(), clients.into(), seed);
                let title = format!("{side}, {clients} clients");
                let mut progress = Progress::new(title.clone());
                let trial = measure(trial, options, folder, &mut progress).await.context(title)?;
                progress.finish(&format!("{:.1} ms a token at p50", trial.seen.tpot_ms.p50));
                report.trials.push(trial);
                on_trial(&report)?;
            }
        }
        // A machine's speed drifts, so no side always runs first.
        sides.reverse();
    }
    Ok(report)
}

async fn measure(
    mut trial: Trial,
    options: &Options,
    folder: &Path,
    progress: &mut Progress,
) -> Result<Trial> {
    let (questions, clients) = (Questions::new(trial.seed, options.max_reply), trial.clients);
    let tokens = options.measured_tokens(clients);
    progress.show("starting", 0, 1);
    match &trial.side {
        Side::Ours(arm) => {
            let ours = Ours::start(options, *arm, clients, folder).await?;
            let client = ours.client();
            trial.prefill_tokens_per_s = clients::time_prefill(&client, questions).await?;
            let load =
                clients::run(client, questions, clients, tokens, progress, || ours.metrics());
            let record = ours.unless_a_node_dies(load).await??;
            (trial.seen, trial.anchors) = (record.seen(), record.anchors());
            (trial.memory_mib, trial.peer_memory_mib) = ours.memory_mib();
            progress.show("checking outputs", 0, 1);
            (trial.checked, trial.mismatches) = ours.stop_and_check(&record.exchanges).await?;
        }
        Side::Rival(rival) => {
            let mut server = rival::Server::start(rival, options, clients, folder).await?;
            let client = server.client();
            trial.prefill_tokens_per_s = clients::time_prefill(&client, questions).await?;
            let no_metrics = async || Default::default();
            let record = clients::run(client, questions, clients, tokens, progress, no_metrics);
            (trial.seen, trial.memory_mib) = (record.await?.seen(), server.memory_mib());
            server.stop().await?;
        }
    }
    Ok(trial)
}
