//! `draftmesh peer`: lends this machine to the anchors.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use model::stand_in::{Guesser, Weights};
use peer::Dialler;
use prometheus_client::registry::Registry;
use protocol::Address;
use protocol::drafting::{Hello, VERSION};
use tokio::net::TcpListener;

/// The flags of `draftmesh peer`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(flatten)]
    joining: Joining,
    /// How often the stand-in draft model guesses right, from 0 to 1
    #[arg(long, default_value_t = 0.8)]
    agreement: f32,
    /// What anchors call this machine in their logs and pages
    #[arg(long, default_value = "peer")]
    name: String,
}

/// The flags that real and simulated peers share.
#[derive(clap::Args)]
pub(crate) struct Joining {
    /// Any anchor's peer address. The others are learned from it
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
    pub(crate) join: Vec<Address>,
    /// The contents of `join-token` in the anchors' secrets folder
    #[arg(long, env = "DRAFTMESH_JOIN_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    join_token: Option<String>,
    /// A file that holds the join token. Overrides --join-token
    #[arg(long, value_name = "FILE")]
    join_token_file: Option<PathBuf>,
    /// The corpus that the anchors were given, if any
    #[arg(long, value_name = "FILE")]
    corpus: Option<PathBuf>,
    /// Where to serve Prometheus metrics
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<SocketAddr>,
}

/// Drafts until the process is stopped, or every anchor has refused it.
pub(crate) async fn run(Flags { joining, agreement, name }: Flags) -> anyhow::Result<()> {
    anyhow::ensure!((0.0..=1.0).contains(&agreement), "--agreement must be from 0 to 1");
    let (join_token, weights) = (joining.token()?, joining.weights()?);
    let vocabulary = weights.tokenizer().fingerprint();
    let hello = Hello { version: VERSION, join_token, vocabulary, name };
    let dialler = Dialler::new(Arc::new(link::Tcp), joining.join.clone(), hello, rand::random());
    let mut registry = Registry::default();
    let drafting = peer::run(dialler, Box::new(Guesser::new(weights, agreement)), &mut registry);
    joining.serve_metrics(registry).await?;
    match drafting.await? {}
}

impl Joining {
    /// The join token, from wherever it was given.
    pub(crate) fn token(&self) -> anyhow::Result<String> {
        let token = match &self.join_token_file {
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read --join-token-file {}", path.display()))?,
            None => self.join_token.clone().context(
                "no join token: pass --join-token or --join-token-file, or set DRAFTMESH_JOIN_TOKEN",
            )?,
        };
        Ok(token.trim().to_owned())
    }

    /// The stand-in model that the anchors run.
    pub(crate) fn weights(&self) -> anyhow::Result<Arc<Weights>> {
        crate::files::weights(self.corpus.as_deref())
    }

    /// Serves `registry` in the background, if that was asked for.
    pub(crate) async fn serve_metrics(&self, registry: Registry) -> anyhow::Result<()> {
        if let Some(address) = self.metrics_listen {
            let listener = TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot listen on --metrics-listen {address}"))?;
            tokio::spawn(metrics::serve(listener, registry));
        }
        Ok(())
    }
}
