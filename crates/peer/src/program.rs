//! `draftmesh-peer`: its flags and wiring.

mod join_flags;

use std::env;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use link::Network;
use model::{DraftModel, Fingerprint};
use prometheus_client::registry::Registry;
use protocol::drafting::{Hello, VERSION};
use tokio::runtime;
use tokio::sync::watch;
use tokio::time::sleep;

pub use self::join_flags::JoinFlags;
use crate::main_loop::{Metrics, work};
use crate::{Availability, Dialer, DownloadError, Downloader, Hours, Proxy, user_activity};

/// How long a peer whose vocabulary is refused tries other anchors, before it asks which model they offer.
const RECHECK_AFTER_REFUSAL: Duration = Duration::from_secs(4);

/// Draft tokens for a draftmesh cluster while this machine is free.
#[derive(clap::Parser)]
#[command(name = "draftmesh-peer", subcommand_negates_reqs = true)]
struct Flags {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    joining: JoinFlags,
    /// Draft with this model, and not the one that the anchors offer. It must have their vocabulary
    #[arg(long, value_name = "MODEL", conflicts_with_all = ["agreement", "corpus"])]
    model: Option<PathBuf>,
    /// Where to keep the model that the anchors offer [default: the account's cache folder]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// How often to ask whether they offer another
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration, value_name = "TIME")]
    check_every: Duration,
    /// The threads that run the model [default: one for every two cores, up to 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// If no model is given or offered: how often the stand-in agrees with the anchors, from 0 to 1
    #[arg(long, default_value_t = 0.8)]
    agreement: f32,
    /// What anchors call this machine in their logs and pages [default: its host name]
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
}

/// Drafts until the process is stopped, or every anchor has refused its token or its release.
pub fn main(commit: &str) -> ExitCode {
    cli::main(commit, cli::PEER_SERVICES, |flags: Flags| match &flags.command {
        #[cfg(unix)]
        Some(Command::WatchInput { activity, devices }) => {
            watch(activity, user_activity::devices(devices))
        }
        #[cfg(windows)]
        Some(Command::WatchInput { activity }) => watch(activity, crate::windows::session_input()),
        #[cfg(windows)]
        None if flags.service => {
            crate::windows::service::run(&flags.cache(), Box::new(move || flags.run()))
        }
        None => flags.run(),
    })
}

fn watch(activity: &Path, has_new_input: impl FnMut() -> bool) -> Result<()> {
    let Err(error) = user_activity::record(activity, has_new_input);
    Err(error).with_context(|| format!("cannot write in {}", activity.display()))
}

impl Flags {
    /// On one thread, at the lowest priority. The draft model adds its own threads.
    fn run(&self) -> Result<()> {
        crate::lower_priority().context("cannot lower this process's priority")?;
        let mut own_model = self.model.clone();
        cli::models::resolve("--model", &mut own_model)?;
        // Two blocking threads: one for the model, and one to look up an anchor's name or write a
        // file meanwhile.
        let runtime =
            runtime::Builder::new_current_thread().max_blocking_threads(2).enable_all().build();
        runtime?.block_on(self.draft(own_model))
    }

    async fn draft(&self, own_model: Option<PathBuf>) -> Result<()> {
        anyhow::ensure!((0.0..=1.0).contains(&self.agreement), "--agreement must be from 0 to 1");
        let network = self.joining.secure(self.network().context("cannot use --proxy")?)?;
        let join_token = self.joining.token()?;
        let name = self.name.clone().unwrap_or(gethostname::gethostname().display().to_string());
        let dialer = |vocabulary| {
            let (join_token, name) = (join_token.clone(), name.clone());
            let hello = Hello {
                version: VERSION,
                join_token,
                vocabulary,
                name,
                ticket: None,
                ready: Default::default(),
            };
            Dialer::new(network.clone(), self.joining.join.clone(), hello, rand::random())
                .remembering_in(self.cache().join("anchors"))
        };
        let availability = Availability {
            hours: self.hours.clone(),
            pause_file: self.pause_file.clone(),
            activity: self.activity.clone().map(|folder| (folder, self.idle_after)),
        };
        let mut registry = Registry::default();
        let metrics = Metrics::new(&mut registry);
        self.joining.serve_metrics(registry).await?;

        // The vocabulary is not known yet, and is not needed: downloading the model takes only the
        // join token.
        let asking = dialer(Fingerprint([0; 16]));
        let mut downloader = Downloader::new(asking, availability.clone(), self.cache());
        let is_following = own_model.is_none();
        let mut path = if is_following { downloader.fetch().await? } else { own_model };
        loop {
            let (model, vocabulary) = self.load(path.as_deref())?;
            let dialer = dialer(vocabulary);
            let change = self.next_change(&mut downloader, path, dialer.is_mismatched());
            let drafting = work(dialer, model, availability.clone(), metrics.clone());
            path = tokio::select! {
                changed = change, if is_following => changed?,
                Err(refused) = drafting => return Err(refused.into()),
            };
            metrics.joined.set(0);
            tracing::info!("changing to the draft model that the anchors now offer");
        }
    }

    /// Waits until this peer should draft with another model than `loaded`. `None` is the stand-in.
    async fn next_change(
        &self,
        downloader: &mut Downloader,
        loaded: Option<PathBuf>,
        mut is_mismatched: watch::Receiver<bool>,
    ) -> Result<Option<PathBuf>, DownloadError> {
        let about = |time: Duration| sleep(time.mul_f64(rand::random_range(0.5..1.0)));
        loop {
            let is_due = tokio::select! {
                () = about(self.check_every) => true,
                Ok(()) = is_mismatched.changed() => false,
            };
            if !is_due {
                about(self.check_every.min(RECHECK_AFTER_REFUSAL)).await;
            }
            if *is_mismatched.borrow_and_update() {
                // The anchors may have gone back to an earlier model, or to one with no draft model.
                downloader.allow_older();
                let offered = downloader.fetch().await?;
                if offered != loaded {
                    return Ok(offered);
                }
            } else if is_due && let Some(path) = downloader.fetch().await? {
                return Ok(Some(path));
            }
        }
    }

    fn load(&self, path: Option<&Path>) -> Result<(Box<dyn DraftModel>, Fingerprint)> {
        match path {
            Some(path) => cli::models::drafter(path, self.threads),
            None => Ok(cli::models::stand_in_drafter(self.joining.weights()?, self.agreement)),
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
