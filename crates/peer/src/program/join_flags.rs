//! How real and simulated peers alike find a cluster and prove that they may join it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use link::{Network, ToAnchors};
use prometheus_client::registry::Registry;
use protocol::Address;
use stand_in::Weights;

use cli::{models, scraping};

use crate::revocations::{KeptRevocations, anchors_of};

const DAMAGED: &str = "the join token is damaged; copy the whole of it, some 500 characters";

/// The flags that real and simulated peers share.
#[derive(clap::Args)]

pub struct JoinFlags {
    /// Any anchor's peer address. The others are learned from it
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
    #[arg(value_parser = host_and_port)]
    pub join: Vec<Address>,
    /// A join token, from `draftmesh secrets`
    #[arg(long, env = "DRAFTMESH_JOIN_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    join_token: Option<String>,
    /// A file that holds the join token. Overrides --join-token
    #[arg(long, value_name = "FILE")]
    join_token_file: Option<PathBuf>,
    /// The corpus that the anchors were given, if any
    #[arg(long, value_name = "FILE")]
    corpus: Option<PathBuf>,
    // Prometheus can then watch this peer. It is off so that a public desktop opens no port. Turn
    // it on to study one peer. Its cost was not measured, and no journal entry covers it.
    /// Where to serve Prometheus metrics
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<SocketAddr>,
}

impl JoinFlags {
    /// The join token, from wherever it was given.
    pub fn token(&self) -> anyhow::Result<String> {
        let token = match &self.join_token_file {
            Some(path) => text_file::read(path)
                .with_context(|| format!("cannot read --join-token-file {}", path.display()))?,
            None => self.join_token.clone().context(
                "no join token: pass --join-token or --join-token-file, or set DRAFTMESH_JOIN_TOKEN",
            )?,
        };
        Ok(token.trim().to_owned())
    }

    /// `network`, with TLS to the anchors of the join token's cluster and to no one else.
    pub fn secure(&self, network: Arc<dyn Network>) -> anyhow::Result<Arc<dyn Network>> {
        Ok(Arc::new(self.anchors_over(network)?))
    }

    /// The same, and what it learns of revoked certificates is kept in `cache`.
    pub(super) fn secure_across_restarts(
        &self,
        network: Arc<dyn Network>,
        cache: &Path,
    ) -> anyhow::Result<Arc<dyn Network>> {
        Ok(Arc::new(KeptRevocations::new(self.anchors_over(network)?, &self.authority()?, cache)))
    }

    fn anchors_over(&self, network: Arc<dyn Network>) -> anyhow::Result<ToAnchors> {
        anchors_of(&self.token()?, network).context(DAMAGED)
    }

    fn authority(&self) -> anyhow::Result<Vec<u8>> {
        secrets::authority_in(&self.token()?).context(DAMAGED)
    }

    /// The stand-in model that the anchors run.
    pub fn weights(&self) -> anyhow::Result<Arc<Weights>> {
        models::weights(self.corpus.as_deref())
    }

    /// Serves `registry` in the background, if that was asked for.
    pub async fn serve_metrics(&self, registry: Registry) -> anyhow::Result<()> {
        if let Some(address) = self.metrics_listen {
            let listener = scraping::listen(address).await?;
            tokio::spawn(metrics::serve(listener, None, registry));
        }
        Ok(())
    }
}

fn host_and_port(text: &str) -> Result<Address, &'static str> {
    let has_port = text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    (has_port && !text.contains('/')).then(|| text.to_owned()).ok_or("write it as HOST:PORT")
}
