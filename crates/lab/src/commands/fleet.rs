//! `draftmesh fleet`: many simulated peers in one process.

use std::path::PathBuf;
use std::sync::Arc;

use crate::fleet::{self, Fleet, Settings, Shard};
use prometheus_client::registry::Registry;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use peer::JoinFlags;

/// The flags of `draftmesh fleet`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// A fleet file, such as benchmark/fleet-600.json
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    #[command(flatten)]
    joining: JoinFlags,
    /// Run only every Nth peer, starting with peer I
    #[arg(long, default_value = "0/1", value_name = "I/N")]
    shard: Shard,
    /// Fixes the peers' random choices
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Runs the peers until the process is stopped, or every anchor has refused them. SIGUSR1 turns
/// them all into liars.
pub(crate) async fn run(Flags { fleet, joining, shard, seed }: Flags) -> anyhow::Result<()> {
    let (mut turn, lying) = (signal(SignalKind::user_defined1())?, CancellationToken::new());
    let settings = Settings {
        fleet: Fleet::read(&fleet)?,
        shard,
        anchors: joining.join.clone(),
        join_token: joining.token()?,
        weights: joining.weights()?,
        seed,
        lying: lying.clone(),
    };
    tokio::spawn(async move { turn.recv().await.inspect(|()| lying.cancel()) });
    let mut registry = Registry::default();
    let peers = fleet::run(settings, joining.secure(Arc::new(link::Tcp))?, &mut registry);
    joining.serve_metrics(registry).await?;
    match peers.await? {}
}
