//! `draftmesh-peer`: its flags and wiring.

mod join_flags;

use std::cell::Cell;
use std::env;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cli::memory::Memory;
use cli::models::DraftHardware;
use link::Network;
use model::Fingerprint;
use prometheus_client::registry::Registry;
use protocol::drafting::{Hello, Ready, VERSION};
use protocol::terminals::Notice;
use tokio::runtime;
use tokio::sync::watch;

pub use self::join_flags::JoinFlags;
use crate::main_loop::{Metrics, work};
use crate::model_thread::ModelThread;
use crate::supply::{Settings, Supply};
use crate::{
    Activity, Availability, Dialer, Downloader, Hours, Proxy, check_in, connection, user_activity,
};

/// Draft tokens for a draftmesh cluster while this machine is free.
#[derive(clap::Parser)]
#[command(name = "draftmesh-peer", subcommand_negates_reqs = true)]
struct Flags {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    joining: JoinFlags,
    /// Draft with this model, and not with those that the anchors offer. It must have their
    /// vocabulary. Repeat the flag for several
    #[arg(long, value_name = "MODEL", conflicts_with_all = ["agreement", "corpus"])]
    model: Vec<PathBuf>,
    /// Where to keep the models that the anchors offer [default: the account's cache folder]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// The most memory for models and their KV caches. The smallest models are taken first
    /// [default: half of this machine's]
    #[arg(long, value_name = "MiB")]
    memory_mib: Option<u32>,
    /// The most that models take in --cache [default: what leaves 10 GiB or a tenth of the disk free]
    #[arg(long, value_name = "MiB")]
    disk_mib: Option<u32>,
    /// How often to ask which models they offer
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration, value_name = "TIME")]
    check_every: Duration,
    // A file then crosses a branch's link once, and not once for each terminal. It is off because it needs a
    // folder that all of them can write. Turn it on if the branch has one. See journal/branch-downloads.md.
    /// Share encrypted pieces of the models with the branch's other terminals, through this folder
    #[arg(long, value_name = "DIR", conflicts_with = "model")]
    shared_folder: Option<PathBuf>,
    // It gains the same, and needs no server. It is off so that a public desktop opens no port. Turn it on
    // if terminals are wiped, and the branch has no such folder. See journal/branch-downloads.md.
    /// Share them by serving the other terminals at this address, such as 0.0.0.0:7402
    #[arg(long, value_name = "ADDR", conflicts_with = "model")]
    share_listen: Option<SocketAddr>,
    // The terminal then has every drafter in advance. It is off because that takes hours of a thin link. Turn
    // it on to prepare an image or a benchmark. See journal/branch-downloads.md.
    /// Fetch every model that fits, even if the anchors do not need it on this terminal
    #[arg(long)]
    fetch_all: bool,
    #[command(flatten)]
    hardware: DraftHardware,
    /// If no model is given or offered: how often the stand-in agrees with the anchors, from 0 to 1
    #[arg(long, default_value_t = 0.8)]
    agreement: f32,
    /// What anchors call this machine in their logs and pages [default: its host name, and a digest of
    /// its firmware's UUID]
    #[arg(long)]
    name: Option<String>,
    // The desktop is left alone at other times. It is off because the peer then drafts less, and
    // only the site knows its hours. Turn it on if desktops must be quiet at set times. The gain
    // was not measured, and no journal entry covers it. See docs/terminals.md.
    /// Work only at these local times, such as "mon-fri 09:00-20:00,sat 10:00-16:00"
    #[arg(long, value_delimiter = ',', value_name = "DAYS FROM-TO,..")]
    hours: Vec<Hours>,
    // A login script can then give a patron the whole desktop: the peer left within 67 to 152 ms.
    // It is off because something must make the file. Turn it on where a script or a booking system
    // can. See journal/operating.md.
    /// While this file exists, leave the anchor, hold no text and do no work
    #[arg(long, value_name = "FILE")]
    pause_file: Option<PathBuf>,
    // The peer then leaves when a patron types, which took 82 to 160 ms on Linux. It is off because
    // it needs `watch-input` to run. Turn it on for any desktop that people use, as the packages
    // do. See journal/rollout.md.
    /// Pause in the same way when `watch-input` records input in this folder
    #[arg(long, value_name = "DIR")]
    activity: Option<PathBuf>,
    /// How long after the last input the machine is free again
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration, value_name = "TIME")]
    idle_after: Duration,
    /// Reach anchors through this HTTP proxy: http://[USER:PASSWORD@]HOST:PORT [default on Windows:
    /// the system's]
    #[arg(long, env = "HTTPS_PROXY", hide_env_values = true, value_name = "URL")]
    proxy: Option<String>,
    /// Hosts, domains and networks to reach without --proxy
    #[arg(long, env = "NO_PROXY", value_delimiter = ',', value_name = "HOST,..")]
    no_proxy: Vec<String>,
    // Windows can then start and stop the peer. It is off because it works only under the service
    // manager, so only the installed service gives it. There is no gain to measure. See
    // journal/rollout.md.
    /// Run as a Windows service, and log to peer.log in --cache
    #[cfg(windows)]
    #[arg(long)]
    service: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Touch a file whenever the keyboard or the mouse is used. The packages start this
    WatchInput {
        /// The folder that the peer's --activity names
        activity: PathBuf,
        /// The folder of event devices
        #[cfg(unix)]
        #[arg(long, default_value = "/dev/input", value_name = "DIR")]
        devices: PathBuf,
    },
    /// Serve pieces of models to other terminals. A peer that has --share-listen starts this
    #[command(hide = true)]
    ServePieces { listen: SocketAddr },
}

/// Drafts until the process is stopped, or every anchor has refused its token or its release.
pub fn main(commit: &str) -> ExitCode {
    connection::name_release(commit);
    cli::main(commit, cli::PEER_SERVICES, |flags: Flags| match &flags.command {
        Some(Command::ServePieces { listen }) => crate::download::piece_server::run(*listen),
        #[cfg(unix)]
        Some(Command::WatchInput { activity, devices }) => {
            watch(activity, crate::input_devices::watch(devices))
        }
        #[cfg(windows)]
        Some(Command::WatchInput { activity }) => watch(activity, crate::windows::session_input()),
        #[cfg(windows)]
        None if flags.service => {
            use crate::windows::service;
            service::run(&flags.cache(), Box::new(move || flags.run(service::stop_signal)))
        }
        None => flags.run(cli::stop::signal),
    })
}

fn watch(activity: &Path, has_new_input: impl FnMut() -> bool) -> Result<()> {
    let Err(error) = user_activity::record(activity, has_new_input);
    Err(error).with_context(|| format!("cannot write in {}", activity.display()))
}

impl Flags {
    /// On one thread, at the lowest priority. The draft models add their own threads.
    fn run<Stop: Future>(&self, stop_signal: fn() -> io::Result<Stop>) -> Result<()> {
        crate::lower_priority().context("cannot lower this process's priority")?;
        sandbox::keep_little_freed_memory();
        let mut own_models = self.model.clone();
        cli::models::resolve("--model", &mut own_models)?;
        // Two blocking threads: one to load a model, and one to look up an anchor's name or write a
        // file meanwhile.
        let runtime =
            runtime::Builder::new_current_thread().max_blocking_threads(2).enable_all().build()?;
        let ended = runtime.block_on(async { self.draft(own_models, stop_signal()?).await });
        // A thread may be stuck in looking up a name.
        runtime.shutdown_background();
        ended
    }

    async fn draft(&self, own_models: Vec<PathBuf>, stop: impl Future) -> Result<()> {
        anyhow::ensure!((0.0..=1.0).contains(&self.agreement), "--agreement must be from 0 to 1");
        let network = self.network().context("cannot use --proxy")?;
        let network = self.joining.secure_across_restarts(network, &self.cache())?;
        // A peer that fetches nothing still needs the folder, for the anchors' addresses.
        if self.cache.is_some() || !own_models.is_empty() {
            std::fs::create_dir_all(self.cache()).ok();
        }
        let join_token = self.joining.token()?;
        let name = self.name.clone().unwrap_or_else(crate::machine_name::of_this_machine);
        // The main loop fills these in once a model is loaded. Downloading takes only the join token.
        let (vocabulary, ready) = (Fingerprint([0; 16]), Ready::default());
        let hello = Hello { version: VERSION, join_token, vocabulary, name, ticket: None, ready };
        let dialer = Dialer::new(network, self.joining.join.clone(), hello, rand::random())
            .remembering_in(self.cache().join("anchors"));
        let mut registry = Registry::default();
        let metrics = Metrics::new(&mut registry);
        self.joining.serve_metrics(registry).await?;

        let (settings, thread) = (self.settings(), ModelThread::start());
        let (announced, loaded) = watch::channel(None);
        let (obstacle, models) = (Cell::new(Notice::Loading), loaded.clone());
        let supply = Supply::new(&settings, thread.clone(), announced, &obstacle);
        let downloader = Downloader::new(dialer.another(), self.cache())
            .sharing(self.shared_folder.clone(), self.share_listen);
        let is_mismatched = dialer.is_mismatched();
        let stand_in =
            || Ok(cli::models::stand_in_drafter(self.joining.weights()?, self.agreement));
        let supplying = async {
            if own_models.is_empty() {
                supply.follow_anchors(&downloader, &stand_in, is_mismatched).await
            } else {
                supply.keep_own(own_models).await
            }
        };
        let messenger = dialer.another();
        let informing = check_in::keep_informed(&messenger, || {
            let pause = settings.availability.reason_to_pause().map(|(notice, _)| notice);
            pause.or(models.borrow().is_none().then(|| obstacle.get()))
        });
        let drafting = work(dialer, thread, loaded, &settings.availability, metrics);
        tokio::select! {
            Err(error) = supplying => return Err(error),
            Err(refused) = drafting => return Err(refused.into()),
            never = informing => match never {},
            _ = stop => {}
        }
        check_in::say_stopped(&messenger).await;
        Ok(())
    }

    fn settings(&self) -> Settings {
        let bytes = |mib| u64::from(mib) << 20;
        Settings {
            availability: Availability {
                hours: self.hours.clone(),
                pause_file: self.pause_file.clone(),
                activity: self
                    .activity
                    .clone()
                    .map(|folder| Activity::new(folder, self.idle_after)),
            },
            hardware: self.hardware,
            memory_bytes: self.memory_mib.map_or_else(|| Memory::measure().total / 2, bytes),
            disk_bytes: self.disk_mib.map(bytes),
            check_every: self.check_every,
            fetches_all: self.fetch_all,
        }
    }

    fn cache(&self) -> PathBuf {
        let folder = |variable| env::var_os(variable).map(PathBuf::from);
        let caches = folder("LOCALAPPDATA")
            .or_else(|| folder("XDG_CACHE_HOME"))
            .unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".cache"));
        self.cache.clone().unwrap_or(caches.join("draftmesh"))
    }

    fn network(&self) -> Result<Arc<dyn Network>> {
        // These variables are often spelt in lower case, so try that too.
        let url = self.proxy.clone().or_else(|| env::var("https_proxy").ok());
        let Some(url) = url.filter(|url| !url.is_empty()) else {
            #[cfg(windows)]
            return Ok(Arc::new(crate::windows::proxy_settings::SystemProxy));
            #[cfg(unix)]
            return Ok(Arc::new(link::Tcp));
        };
        let exceptions = match self.no_proxy.as_slice() {
            [] => env::var("no_proxy").unwrap_or_default(),
            hosts => hosts.join(","),
        };
        Ok(Arc::new(Proxy::new(&url, &exceptions)?))
    }
}
