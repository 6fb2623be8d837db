//! `draftmesh-peer`: its flags and wiring.

mod join_flags;

use std::env;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use link::{Network, Tcp};
use prometheus_client::registry::Registry;
use protocol::drafting::{Hello, VERSION};
use tokio::runtime::{self, Runtime};

pub use self::join_flags::JoinFlags;
use crate::{Availability, Dialer, Hours, Proxy};

/// Draft tokens for a draftmesh cluster while this machine is free.
#[derive(clap::Parser)]
#[command(name = "draftmesh-peer", version)]
struct Flags {
    #[command(flatten)]
    joining: JoinFlags,
    /// How often the stand-in draft model agrees with the anchors, from 0 to 1
    #[arg(long, default_value_t = 0.8)]
    agreement: f32,
    /// Draft with this real model. It must have the vocabulary of the anchors' --model
    #[arg(long, value_name = "FILE.gguf", conflicts_with_all = ["agreement", "corpus"])]
    model: Option<PathBuf>,
    /// The threads that run --model [default: one for every two cores, up to 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// What anchors call this machine in their logs and pages [default: its host name]
    #[arg(long)]
    name: Option<String>,
    /// Work only at these local times, such as "mon-fri 09:00-20:00,sat 10:00-16:00"
    #[arg(long, value_delimiter = ',', value_name = "DAYS FROM-TO,..")]
    hours: Vec<Hours>,
    /// While this file exists, leave the anchor, hold no text and do no work
    #[arg(long, value_name = "FILE")]
    pause_file: Option<PathBuf>,
    /// Reach anchors through this HTTP proxy: http://[USER:PASSWORD@]HOST:PORT
    #[arg(long, env = "HTTPS_PROXY", hide_env_values = true, value_name = "URL")]
    proxy: Option<String>,
    /// Hosts, domains and networks to reach without the proxy
    #[arg(long, env = "NO_PROXY", value_delimiter = ',', value_name = "HOST,..")]
    no_proxy: Vec<String>,
}

/// Drafts until the process is stopped, or every anchor has refused it.
pub fn main() -> ExitCode {
    cli::main(|flags| runtime()?.block_on(run(flags)))
}

async fn run(flags: Flags) -> anyhow::Result<()> {
    let network = flags.network()?;
    let Flags { joining, agreement, model, threads, name, hours, pause_file, .. } = flags;
    anyhow::ensure!((0.0..=1.0).contains(&agreement), "--agreement must be from 0 to 1");
    let join_token = joining.token()?;
    let (drafter, vocabulary) = match model {
        Some(path) => cli::models::drafter(&path, threads)?,
        None => cli::models::stand_in_drafter(joining.weights()?, agreement),
    };
    let name = name.unwrap_or_else(|| gethostname::gethostname().display().to_string());
    let hello = Hello { version: VERSION, join_token, vocabulary, name };
    let dialer = Dialer::new(joining.secure(network)?, joining.join.clone(), hello, rand::random());
    let mut registry = Registry::default();
    let drafting = crate::run(dialer, drafter, Availability { hours, pause_file }, &mut registry);
    joining.serve_metrics(registry).await?;
    match drafting.await? {}
}

/// A runtime that leaves the machine to its owner: one thread, at the lowest priority. The draft
/// model adds its own.
fn runtime() -> anyhow::Result<Runtime> {
    crate::lower_priority().context("cannot lower this process's priority")?;
    // One for the model, and one to look up an anchor's name meanwhile.
    Ok(runtime::Builder::new_current_thread().max_blocking_threads(2).enable_all().build()?)
}

impl Flags {
    fn network(&self) -> anyhow::Result<Arc<dyn Network>> {
        // Both variables are as often spelt in lower case.
        let url = self.proxy.clone().or_else(|| env::var("https_proxy").ok());
        let Some(url) = url.filter(|url| !url.is_empty()) else { return Ok(Arc::new(Tcp)) };
        let exceptions = match self.no_proxy.as_slice() {
            [] => env::var("no_proxy").unwrap_or_default(),
            hosts => hosts.join(","),
        };
        Ok(Arc::new(Proxy::new(&url, &exceptions).context("cannot use --proxy")?))
    }
}
