//! `draftmesh gateway`: the OpenAI API, in front of the anchors.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use gateway::{ApiKeys, Settings};
use link::{Secret, Tcp};
use prometheus_client::registry::Registry;
use protocol::Address;
use tokio::net::TcpListener;

use crate::files::secret;
use crate::stop;

/// The flags of `draftmesh gateway`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// Every anchor's --listen address
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// Where clients connect
    #[arg(long, default_value = "127.0.0.1:8080", value_name = "ADDR")]
    listen: SocketAddr,
    /// Where to serve Prometheus metrics
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<SocketAddr>,
    /// The folder that holds cluster-secret, and api-keys with one key a line
    #[arg(long, value_name = "DIR")]
    secrets: PathBuf,
    /// Clients beyond this many wait to be accepted
    #[arg(long, default_value = "8192", value_name = "N")]
    max_connections: NonZeroU16,
    /// How long running replies may take to finish after SIGTERM
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration, value_name = "TIME")]
    drain: Duration,
}

/// Serves until SIGTERM or SIGINT, and then lets running replies finish.
pub(crate) async fn run(flags: Flags) -> Result<()> {
    let settings = Settings {
        listen: flags.listen.to_string(),
        anchors: flags.anchors,
        keys: ApiKeys::new(secret(&flags.secrets, "api-keys")?.lines())
            .with_operator(&secret(&flags.secrets, "operator-key")?),
        seed: rand::random(),
        max_connections: flags.max_connections.get().into(),
        drain: flags.drain,
    };
    let secret = Secret::new(&secret(&flags.secrets, "cluster-secret")?);
    let mut registry = Registry::default();
    let gateway = gateway::run(settings, Arc::new(Tcp), secret, &mut registry, stop::signal()?);
    if let Some(address) = flags.metrics_listen {
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen at --metrics-listen {address}"))?;
        tokio::spawn(metrics::serve(listener, registry));
    }
    gateway.await.with_context(|| format!("cannot listen at --listen {}", flags.listen))
}
