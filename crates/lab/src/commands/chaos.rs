//! `draftmesh chaos`: faults under load, and a check of what the clients saw.

use std::fs::{self, File};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use cli::models::threads_each;
use cost::Cost;
use link::Connector;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::faults::{CellFault, Kind};
use crate::history::{Load, Setup};
use crate::users::Users;
use crate::{chaos, cluster};

/// Break a cluster under load, and check what its clients saw against every promise.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Flags {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    local: Local,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Only load a cluster that runs elsewhere, and record what the clients see.
    Load(Remote),
    /// Only check a recorded run.
    Check {
        /// A history, and any files of faults that belong with it (see docs/checks.md).
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The real model that the cluster served, if any.
        #[arg(long, value_name = "MODEL")]
        model: Option<PathBuf>,
        /// The model of some other cells. Without --model, this is a second stand-in's text.
        #[arg(long, value_name = "FILE")]
        other_model: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Local {
    /// How much traffic there is.
    #[arg(long, default_value = "peak")]
    load: Load,
    /// Fixes the requests and the faults [default: a random one].
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The kinds of fault, separated by commas [default: all, unless --cell-faults is given].
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    faults: Vec<Kind>,
    /// Those that need --cells or three --sites [default: all, unless --faults is given].
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    cell_faults: Vec<CellFault>,
    #[command(flatten)]
    topology: cluster::Topology,
    // It is off because most sites have three machines. Turn it on to test those that have a fourth. See
    // journal/witness.md.
    /// Add a witness, and begin by taking away each of the four machines while others restart.
    #[arg(long)]
    witness: bool,
    /// Another build of draftmesh: each restart of an anchor or gateway changes the one it runs.
    #[arg(long, value_name = "FILE")]
    other_program: Option<PathBuf>,
    /// How many times each is inflicted.
    #[arg(long, value_name = "N", default_value_t = 1)]
    rounds: usize,
    /// A new folder for the cluster, its logs and the history [default: draftmesh-chaos-SEED].
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The simulated peers [default: the benchmark's 600].
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    /// Serve this real model, with no simulated peers. Real ones may join, by cluster.json.
    #[arg(long, value_name = "MODEL", conflicts_with = "fleet")]
    model: Option<PathBuf>,
    /// Whether anchors spin or sleep through the cost of a pass.
    #[arg(long, default_value = "spin")]
    pacing: cluster::Pacing,
    /// The longest wait for erased text to leave the disks; 0s skips the checks of erasure.
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = humantime::parse_duration)]
    erasure_wait: Duration,
}

#[derive(clap::Args)]
struct Remote {
    /// The gateways, separated by commas.
    #[arg(long, required = true, value_name = "https://HOST:PORT", value_delimiter = ',')]
    urls: Vec<String>,
    /// With https URLs: the certificate of the authority that signed the gateways' own.
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    /// A file of API keys, one a line. Chats are spread over twenty or more by Zipf's law.
    #[arg(long, value_name = "FILE")]
    api_keys: PathBuf,
    /// The model to ask for. Chats take turns if there are several, separated by commas.
    #[arg(long, value_name = "NAME", default_value = "stand-in", value_delimiter = ',')]
    model_name: Vec<String>,
    /// For a real model: how fast one anchor prefills, which the check then allows for.
    #[arg(long, value_name = "RATE")]
    prefill_tokens_per_s: Option<NonZero<u32>>,
    /// For a real model: its time per token under this load when nothing fails. Clients then wait
    /// longer than 90 s for a long reply that is not streamed.
    #[arg(long, value_name = "MS", requires = "prefill_tokens_per_s")]
    tpot_ms: Option<NonZero<u32>>,
    /// Where to write the history.
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// For how long to send new requests.
    #[arg(long, value_name = "DURATION", default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How much traffic there is.
    #[arg(long, default_value = "peak")]
    load: Load,
    /// Fixes the requests.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// How many anchors the cluster has. Beyond three, the quiet and peak loads grow with them.
    #[arg(long, value_name = "N", default_value_t = 3)]
    anchors: u32,
    /// How many cells it has, if it has a directory. The load still grows only with --anchors.
    #[arg(long, value_name = "N", default_value_t = 0)]
    cells: u32,
    /// The anchors' --cost. Clients start further apart if it makes prefill slower.
    #[arg(long, value_name = "NAME|FILE", default_value = "reference")]
    cost: String,
    /// The anchors' --retention.
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = humantime::parse_duration)]
    retention: Duration,
}

pub(crate) async fn run(mut flags: Flags) -> Result<()> {
    cli::models::resolve("--model", &mut flags.local.model)?;
    let (model, others, files) = match flags.part {
        Some(Part::Load(remote)) => return send_load(remote).await,
        Some(Part::Check { model, other_model, files }) => (model, other_model, files),
        None => {
            let others = flags.local.topology.cell_model.iter().map(|(_, file)| file.clone());
            let (model, others) = (flags.local.model.clone(), others.collect());
            (model, others, vec![chaos::run(flags.local.settings()?).await?])
        }
    };
    let report =
        chaos::check_files(&cli::sibling("draftmesh")?, model.as_deref(), &others, &files).await?;
    println!("{report}");
    ensure!(report.violations.is_empty(), "promises were broken; see {}", files[0].display());
    Ok(())
}

impl Local {
    fn settings(self) -> Result<chaos::Settings> {
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let data = self.data.unwrap_or_else(|| format!("draftmesh-chaos-{seed}").into());
        let used = data.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!used, "--data: {} is not empty; remove it, or choose another", data.display());
        eprintln!("Seed {seed}, in {}", data.display());
        let fleet = self.fleet.map_or(Ok(cluster::FLEET_600.into()), text_file::read);
        let (mut kinds, mut cell_faults) = (self.faults, self.cell_faults);
        if kinds.is_empty() && cell_faults.is_empty() {
            (kinds, cell_faults) =
                (Kind::value_variants().into(), CellFault::value_variants().into());
            cell_faults.retain(|&fault| fault != CellFault::LongOutage);
        }
        let mut cluster = cluster::Settings {
            seed,
            fleet: Some(fleet.context("--fleet")?),
            pacing: self.pacing,
            witness: self.witness,
            topology: self.topology,
            ..cluster::Settings::new(cli::sibling("draftmesh")?, data)
        };
        let mut faults = kinds.repeat(self.rounds);
        if let Some(model) = self.model {
            cluster.anchor_flags.push(format!("--threads={}", threads_each(4)));
            (cluster.model, cluster.fleet, cluster.cost) = (Some(model), None, "free".into());
            faults.retain(|kind| !matches!(kind, Kind::LosePeers | Kind::PausePeers));
        }
        Ok(chaos::Settings {
            cluster,
            other_program: self
                .other_program
                .map(fs::canonicalize)
                .transpose()
                .context("--other-program")?,
            load: self.load,
            faults,
            cell_faults: cell_faults.repeat(self.rounds),
            erasure_wait: Some(self.erasure_wait).filter(|wait| !wait.is_zero()),
        })
    }
}

async fn send_load(remote: Remote) -> Result<()> {
    let Remote { urls, api_keys, history, duration, load, seed, anchors, retention, .. } = remote;
    let authority = remote.authority.map(text_file::read).transpose();
    let authority = authority.context("--authority")?;
    let tls = authority.as_deref().map(Connector::new).transpose().context("--authority")?;
    let scheme = if tls.is_some() { "https://" } else { "http://" };
    ensure!(
        urls.iter().all(|url| url.starts_with(scheme)),
        "--urls: begin each with https:// and give --authority, or each with http://"
    );
    let api_keys = text_file::read(api_keys).context("--api-keys")?;
    let api_keys: Vec<String> = api_keys.split_whitespace().map(Into::into).collect();
    ensure!(!api_keys.is_empty(), "--api-keys: the file holds no key");
    let cost = Cost::load(&remote.cost).context("--cost")?;
    let retention = retention.as_millis() as u64;
    let mut client = Client::new(&urls, &api_keys).asking_for_each(remote.model_name);
    client.http.tls = tls;
    let recorder = Arc::new(Mutex::new(File::create(history).context("--history")?));
    let (prefill_tokens_per_s, tpot_ms) = (remote.prefill_tokens_per_s, remote.tpot_ms);
    let setup = Setup {
        seed,
        load,
        anchors,
        cells: remote.cells,
        retention,
        prefill_tokens_per_s,
        tpot_ms,
    };
    let users = Users::new(client, setup, recorder).of_cluster(api_keys.len(), &cost);
    let stop = CancellationToken::new();
    let traffic = tokio::spawn(Arc::new(users).run(stop.clone()));
    tokio::time::sleep(duration).await;
    stop.cancel();
    Ok(traffic.await?)
}
