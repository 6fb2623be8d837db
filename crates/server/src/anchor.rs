//! `draftmesh anchor`: runs the model, and a replica of the ledger.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anchor::{
    Anchor, DRAFT_MODELS, KvCacheSettings, ModelChanges, ModelFolder, ModelSettings, ModelThread,
    Models, Settings, Voter, VoterSettings,
};
use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use cost::{Charged, Cost, Pacing, TransferCost};
use link::Tcp;
use model::{Fingerprint, Model};
use prometheus_client::registry::Registry;
use protocol::{Address, AnchorId, ClusterId, Privacy};
use replication::Folder;
use secrets::Role;
use tokio::runtime::Runtime;

use cli::models::{CacheSize, Choice, Loaded};
use cli::{scraping, shared_memory, stop};

use crate::{offer, self_draft};

/// The flags of `draftmesh anchor`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// This anchor's number, which no other has
    #[arg(long, value_name = "N")]
    pub id: u32,
    /// The cluster's first anchors, this one included, and where each one's --listen is reached.
    /// They serve once `draftmesh anchors found` has been run
    #[arg(
        long,
        required_unless_present = "join",
        value_delimiter = ',',
        value_name = "N=HOST:PORT,.."
    )]
    #[arg(value_parser = numbered_address)]
    pub anchors: Vec<(AnchorId, Address)>,
    /// Instead of --anchors: join the running cluster that has an anchor at one of these
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    #[arg(conflicts_with_all = ["anchors", "no_standby"], requires = "address")]
    pub join: Vec<Address>,
    /// With --join: where the others reach this anchor's --listen
    #[arg(long, value_name = "HOST:PORT", requires = "join")]
    pub address: Option<Address>,
    /// Where to listen for gateways and other anchors
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Where to listen for peers
    #[arg(long, value_name = "ADDR", required_unless_present_any = ["witness", "directory"])]
    pub peer_listen: Option<SocketAddr>,
    /// Where peers reach --peer-listen [default: that port on this anchor's host in --anchors]
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<Address>,
    /// Where to serve Prometheus metrics
    #[arg(long, value_name = "ADDR")]
    pub metrics_listen: SocketAddr,
    /// The folder for this anchor's replica of the ledger
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// A copy of the folder that `draftmesh secrets init` made
    #[arg(long, value_name = "DIR")]
    pub secrets: PathBuf,
    // Beside three anchors, this lets any three of the four machines serve with no operator. It is off
    // because an anchor with it runs no stream. Turn it on for a small fourth machine. See
    // journal/witness.md.
    /// Only keep the ledger and vote, with no model. The settings for models, streams and peers are ignored
    #[arg(long, conflicts_with = "no_standby")]
    pub witness: bool,
    // A directory lets a service grow beyond about ten anchors, and serve several models. It is off
    // because one cell needs none. Turn it on for three small nodes of their own. See
    // journal/directory.md.
    /// Be a node of a directory, which joins several cells into one service. Like a witness, it has no model
    #[arg(long, conflicts_with = "witness")]
    pub directory: bool,
    /// What a pass is charged: reference, fast, compute-bound, free, or a JSON file
    /// [default: reference; with --model, nothing beyond what it takes]
    #[arg(long, value_name = "NAME|FILE")]
    cost: Option<String>,
    /// Whether the model's thread spins or sleeps for that time
    #[arg(long, default_value = "spin", value_parser = pacing())]
    pacing: Pacing,
    #[command(flatten)]
    pub choice: Choice,
    #[command(flatten)]
    cache: CacheSize,
    /// The most Gbit/s that copies of the KV cache take, in each direction. 0 turns mirroring off
    #[arg(long, value_name = "RATE", default_value_t = 25.0)]
    pub link_gbit: f64,
    /// The most tokens of KV cache kept in host memory, for failovers [default: 2.5 times the model's cache]
    #[arg(long, value_name = "N")]
    host_cache_tokens: Option<usize>,
    /// A folder that is held in memory, in which those copies outlive a crash of this anchor
    #[arg(long, default_value = shared_memory::USUAL_FOLDER, value_name = "DIR")]
    shared_memory: PathBuf,
    /// How long a finished stream can be resumed before it is erased
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration, value_name = "TIME")]
    retention: Duration,
    /// The most memory that the ledger may use for running and finished streams. A directory has 2048 by default, of
    /// which claims and private chats may each take a quarter
    #[arg(long, default_value_t = 256, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..=2048))]
    #[arg(default_value_if("directory", "true", "2048"))]
    storage_mib: u32,
    /// The most peers that may be joined to this anchor
    #[arg(long, default_value_t = 4096, value_name = "N")]
    max_peers: usize,
    #[command(flatten)]
    pub offer: offer::Flags,
    // One server is enough with this. It is off because no token then has a second copy. Turn it on
    // for a pilot. Its effect on speed was not measured. See journal/cluster-settings.md and
    // journal/bugs/bug-06-restored-pilot.md.
    /// Start as the only anchor. Until others join, if its disk is lost, so are tokens that clients have seen
    #[arg(long)]
    no_standby: bool,
    // Two of three anchors then serve after a power cut, within a second or two, where they would
    // wait for the third. It is off because a disk that is restored from a copy can then lose
    // committed tokens. Each commit is also synced twice, which was not timed. Turn it on where no
    // data folder is ever restored or rolled back. See journal/dead-voters.md and
    // journal/bugs/bug-07-flipped-bit.md.
    /// Promise that --data is never restored from a copy. After a restart any majority of the voters
    /// then resumes service, without waiting for the rest or for `anchors recover`
    #[arg(long)]
    pub trust_disk: bool,
    // This lets an anchor start with a new model while replies of the old one are unfinished. It is
    // off because those replies are lost. Give it only if the old model cannot be run again. There
    // is no gain to measure. See journal/bugs/bug-139-restart-with-another-file-cuts-replies.md.
    /// Cancel the unfinished replies of the model that --model replaces. The error that counts them
    /// gives its fingerprint
    #[arg(long, value_name = "FINGERPRINT")]
    cancel_replies_of: Option<Fingerprint>,
    // This keeps every reply through an upgrade that changes how the model's chat template renders. It
    // is off because stored replies would be misread if the model were really another. Give it only if
    // the model's files and settings have not changed. There is no gain to measure. See
    // journal/upgrades.md.
    /// In an upgrade, promise that --model is the one to which the earlier release gave this fingerprint.
    /// The error that refuses the upgrade gives it
    #[arg(long, value_name = "FINGERPRINT")]
    same_model_as: Option<Fingerprint>,
    // A stricter level keeps chats from some peers or from all. It is off because those peers then
    // cannot draft: at the peak the speed-up at p99 was 1.16 with the anchors' own drafts, and 1.34
    // with peers too. `trusted` was not measured. Turn it on if chats must not be read on the
    // desktops. See journal/own-drafts.md, and docs/results.md for the figures.
    /// Which peers may see any stream: open (any), trusted, or private (none). Set it on every anchor
    #[arg(long, default_value_t, value_name = "LEVEL")]
    privacy: Privacy,
    /// Overrides of the speculation policy
    #[arg(long, value_name = "JSON")]
    policy: Option<String>,
    /// Only load the model in this folder, and print its fingerprints
    #[arg(long, hide = true)]
    try_model: Option<PathBuf>,
    /// What --model named, if that was a folder.
    #[arg(skip)]
    model_folder: Option<ModelFolder>,
    /// See [`ModelFolder::count_start`].
    #[arg(skip)]
    gave_up_new_model: bool,
}

/// Runs an anchor until it stops. If its ledger asks for a restart, or the cluster changes its
/// model, the program is executed again under the same process id, so that nothing derived from the
/// old state survives.
pub(crate) fn main(mut flags: Flags) -> Result<()> {
    if flags.try_model.is_some() {
        flags.find_models()?;
        return try_model(&flags);
    }
    if flags.has_model() {
        flags.resolve_models()?;
        flags.count_start()?;
        flags.find_models()?;
        flags.resolve_model_settings()?;
    }
    if let Err(error) = flags.name_new_pilot() {
        tracing::warn!("cannot give this pilot's cluster an id of its own: {error:#}");
    }
    // An anchor's usual size depends on its model, so only growth makes it return freed memory.
    sandbox::watch_resident_memory(usize::MAX, |_| {})?;
    let (program, runtime) = (std::env::current_exe(), Runtime::new()?);
    let folder = flags.model_folder.clone();
    let ended = runtime.block_on(run(flags));
    // A thread may be stuck in a write to a disk that hangs.
    runtime.shutdown_timeout(Duration::from_secs(1));
    match (ended.as_ref().err().and_then(|error| error.downcast_ref()), folder) {
        (Some(anchor::Error::Ledger(reason @ replication::Error::Recovering)), _) => {
            tracing::info!("restarting: {reason}");
        }
        (Some(anchor::Error::Ledger(reason)), _) if reason.needs_restart() => {
            tracing::error!("restarting: {reason}");
        }
        (Some(&anchor::Error::OtherModel { own, served, draft }), Some(folder)) => {
            if !folder.begin_change(own, served, draft).context("cannot change to the new model")? {
                return ended;
            }
            tracing::info!("restarting, with the cluster's new model");
        }
        _ => return ended,
    }
    cli::log::flush();
    let error = Command::new(program?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot restart; start this anchor again")
}

/// See [`ModelChanges::trial`].
fn try_model(flags: &Flags) -> Result<()> {
    // If two models do not fit in memory, the kernel must end this process and not the anchor.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    let runtime = Runtime::new()?;
    let fingerprints = runtime.block_on(async {
        let (settings, target, cost) = flags.load()?;
        anyhow::Ok(flags.models(target, cost, &settings).fingerprints())
    });
    runtime.shutdown_background();
    let (model, vocabulary) = fingerprints?;
    // Files that pass replace those of an order that is waiting, so draft models are checked here.
    for draft in flags.offer.files() {
        ensure!(
            crate::models::draft_vocabulary(draft)? == vocabulary,
            "--draft-model has another vocabulary; choose one of the same family"
        );
    }
    Ok(std::io::stdout().write_all(&protocol::encode(&(model, vocabulary)))?)
}

/// Serves until SIGTERM or SIGINT, and then hands its streams to the other anchors.
async fn run(flags: Flags) -> Result<()> {
    if SystemTime::now() < link::earliest_date() {
        tracing::warn!(
            "this machine's clock is years behind, so replies will have wrong dates; set it"
        );
    }
    if !flags.has_model() {
        return run_voter(flags).await;
    }
    if let Some(hardware) = flags.choice.hardware() {
        tracing::info!("loading the model, which will run on {hardware}");
    }
    let (mut settings, mut target, cost) = flags.load()?;
    let disk = Arc::new(Folder::new(&flags.data));
    crate::upgrade::inherit(&*disk, &mut *target, flags.same_model_as, &mut settings)?;
    tokio::spawn(crate::upgrade::remove_old_keys(flags.secrets.clone()));
    flags.load_server_key(&settings.identity);
    let metrics_listener = scraping::listen(flags.metrics_listen).await?;
    let (tls, stop) = (settings.identity.acceptor(), stop::signal()?);

    let mut registry = Registry::default();
    let models = flags.models(target, cost, &settings);
    if let Some((offered, target)) = settings.draft_models.clone().zip(flags.choice.model.clone()) {
        tokio::spawn(flags.offer.share(offered, target, flags.model_folder.clone()));
    }
    let anchor = Anchor::start(settings, models, Arc::new(Tcp), disk, &mut registry).await?;
    tokio::spawn(metrics::serve(metrics_listener, Some(tls), registry));
    Ok(anchor.run(stop).await?)
}

async fn run_voter(flags: Flags) -> Result<()> {
    let secrets = crate::secrets::keys::open(&flags.secrets).context("cannot use --secrets")?;
    let role = if flags.directory { ledger::Role::Directory } else { ledger::Role::Witness };
    let settings = VoterSettings {
        ledger: ledger::Settings { role, ..flags.ledger(&secrets, 0)? },
        listen: flags.listen.to_string(),
        identity: secrets.followed_identity(Role::Anchor).context("cannot use --secrets")?,
        secrets: Some(secrets),
    };
    flags.load_server_key(&settings.identity);
    let metrics_listener = scraping::listen(flags.metrics_listen).await?;
    let (tls, stop) = (settings.identity.acceptor(), stop::signal()?);
    let (disk, mut registry) = (Arc::new(Folder::new(&flags.data)), Registry::default());
    let voter = Voter::start(settings, Arc::new(Tcp), disk, &mut registry).await?;
    tokio::spawn(metrics::serve(metrics_listener, Some(tls), registry));
    Ok(voter.run(stop).await?)
}

impl Flags {
    pub(crate) fn has_model(&self) -> bool {
        !self.witness && !self.directory
    }

    /// Only a revocation needs this key, so the anchor serves without it.
    fn load_server_key(&self, identity: &link::Identity) {
        if let Err(error) = secrets::load_server_key(&self.data, identity) {
            tracing::warn!(%error, "this server has no key, so `rotate --revoke-old` cannot reach it");
        }
    }

    /// Downloads or converts the models that need it. Any folder that --model names after this is
    /// a [`ModelFolder`].
    pub(crate) fn resolve_models(&mut self) -> Result<()> {
        self.choice.resolve()?;
        self.offer.resolve()
    }

    /// If --model is a [`ModelFolder`], points it and --draft-model at the files in there.
    pub(crate) fn find_models(&mut self) -> Result<()> {
        let Some(folder) = self.choice.model.take_if(|path| path.is_dir()).map(ModelFolder) else {
            return Ok(());
        };
        let files = self.try_model.clone().unwrap_or_else(|| folder.current());
        self.choice.model = ModelFolder::target(&files)
            .with_context(|| format!("--model: cannot read {}", files.display()))?;
        let names = DRAFT_MODELS.iter().filter(|_| self.choice.model.is_some());
        self.offer.draft_model = names.map(|name| files.join(name)).collect();
        self.model_folder = Some(folder);
        Ok(())
    }

    /// Reads the chat template once, so that the anchor knows what it has loaded however the file is
    /// edited later. Any [old settings](ModelFolder::old_settings) replace those that were given.
    fn resolve_model_settings(&mut self) -> Result<()> {
        let choice = &mut self.choice;
        if let Some(old) = self.model_folder.as_ref().and_then(ModelFolder::old_settings) {
            let template = choice.read_template().unwrap_or_default();
            if (choice.context_tokens, &template) != (old.context_tokens, &old.chat_template) {
                tracing::warn!(
                    "loading the model with its former settings; the edited ones take effect when \
                     `draftmesh model` has finished"
                );
            }
            choice.context_tokens = old.context_tokens;
            (choice.chat_template, choice.template_text) = (None, old.chat_template);
        } else if choice.model.is_some() {
            choice.template_text = choice.read_template()?;
        }
        Ok(())
    }

    fn count_start(&mut self) -> Result<()> {
        if let Some(folder) = self.choice.model.clone().filter(|path| path.is_dir()) {
            self.gave_up_new_model =
                ModelFolder(folder).count_start().context("cannot use --model")?;
        }
        if self.gave_up_new_model {
            tracing::error!("the new model would not start, so the old one is loaded again");
        }
        Ok(())
    }

    /// Gives a pilot that starts afresh a new cluster id, as `init` gave it the first. Without one it
    /// could not grow. A pilot is known by the [`ModelFolder`] that `init` made. Any other lone anchor
    /// may lose its secrets folder along with its disk, and must then come back with the same id.
    fn name_new_pilot(&self) -> Result<()> {
        let secrets = secrets::Folder::at(&self.secrets);
        let disk = Folder::new(&self.data);
        let is_pilot =
            self.no_standby && self.model_folder.is_some() && secrets.anchors().len() <= 1;
        if is_pilot
            && secrets.cluster()?.is_none()
            && !::upgrade::has_old_ledger(&disk)?
            && replication::has_no_ledger(&disk)?
        {
            secrets.set_cluster(ClusterId(rand::random()))?;
        }
        Ok(())
    }

    /// Loads the model, and checks every setting. A start and a model's trial both do this.
    fn load(&self) -> Result<(Settings, Box<dyn Model>, Cost)> {
        let cost = self.cost()?;
        let loaded = self.choice.load(Some(self.cache))?;
        if let Some(warning) = self.choice.fallback_warning()? {
            tracing::warn!("{warning}");
        }
        Ok((self.settings(self.kv_cache(&loaded, &cost)?)?, loaded.model, cost))
    }

    fn cost(&self) -> Result<Cost> {
        Cost::load(self.cost.as_deref().unwrap_or(self.choice.usual_cost()))
    }

    fn settings(&self, kv_cache: KvCacheSettings) -> Result<Settings> {
        let policy = self.policy.as_deref().map(serde_json::from_str).transpose();
        let policy: speculation::Policy =
            policy.context("cannot use --policy")?.unwrap_or_default();
        ensure!(
            policy.prefill_tokens > 0 && policy.fairness >= 0.0 && policy.tolerance >= 0.0,
            "--policy: prefill_tokens must be above 0, and fairness and tolerance may not be negative"
        );
        let secrets = crate::secrets::keys::open(&self.secrets).context("cannot use --secrets")?;
        let trial =
            [std::env::current_exe()?.into()].into_iter().chain(std::env::args_os().skip(1));
        let trial = trial.chain(["--try-model".into()]).collect();
        let settings = ModelSettings {
            context_tokens: self.choice.context_tokens,
            chat_template: self.choice.template_text.clone(),
        };
        Ok(Settings {
            model_changes: (self.model_folder.clone()).map(|folder| ModelChanges {
                folder,
                trial,
                settings,
            }),
            ledger: self.ledger(&secrets, kv_cache.tokens as u64)?,
            listen: self.listen.to_string(),
            peer_listen: self.peer_listen.context("an anchor needs --peer-listen")?.to_string(),
            identity: secrets.followed_identity(Role::Anchor).context("cannot use --secrets")?,
            secrets: Some(secrets),
            max_peers: self.max_peers,
            draft_models: Some(self.offer.draft_models(self.choice.model.is_some())),
            model_name: model::name(self.choice.model.as_deref()),
            instructions: self.choice.hardware().map(|it| it.instructions.name().into()),
            kv_cache,
            host_file: Some(
                shared_memory::host_file(&self.shared_memory, &self.data)
                    .context("cannot use --data")?,
            ),
            model_thread: match self.pacing {
                Pacing::Sleep => ModelThread::Shared,
                _ => ModelThread::Dedicated,
            },
            policy: speculation::Policy { privacy: self.privacy, ..policy },
        })
    }

    fn kv_cache(&self, loaded: &Loaded, cost: &Cost) -> Result<KvCacheSettings> {
        let tokens = loaded.cache_tokens.unwrap_or(cost.cache_tokens);
        let context = loaded.model.context_tokens();
        ensure!(
            tokens >= context,
            "--cost: cache_tokens must be at least the model's context, {context}"
        );
        ensure!(
            self.link_gbit == 0.0 || (0.001..1e6).contains(&self.link_gbit),
            "--link-gbit must be 0, or from 0.001 up"
        );
        let rate =
            TransferCost::beside(cost).link_tokens_per_s(self.link_gbit, loaded.bytes_per_token);
        let usual = KvCacheSettings::new(tokens, rate);
        let host_tokens = self.host_cache_tokens.unwrap_or(usual.host_tokens);
        Ok(KvCacheSettings { host_tokens, ..usual })
    }

    /// A model is charged only for what it serves, and not for the passes that it runs at start-up.
    fn models(&self, target: Box<dyn Model>, cost: Cost, settings: &Settings) -> Models {
        let vocabulary = target.tokenizer().fingerprint();
        let mut models = Models::new(target, settings.ledger.seed);
        if settings.policy.self_draft {
            let (choice, files) = (self.choice.clone(), settings.draft_models.clone());
            let source =
                self_draft::Source { choice, files, vocabulary, cost, pacing: self.pacing.clone() };
            tokio::spawn(source.follow(models.draft_model_sender()));
        }
        if cost.is_free() {
            models.calibrated()
        } else {
            models.wrapped(|target| Charged::new(target, cost, self.pacing.clone()))
        }
    }

    fn ledger(&self, secrets: &secrets::Folder, cache_tokens: u64) -> Result<ledger::Settings> {
        let id = AnchorId(self.id);
        let mut anchors: BTreeMap<_, _> = self.anchors.iter().cloned().collect();
        ensure!(anchors.len() == self.anchors.len(), "--anchors gives two anchors the same number");
        anchors.extend(self.address.clone().map(|address| (id, address)));
        let own =
            anchors.get(&id).with_context(|| format!("add {}=HOST:PORT to --anchors", id.0))?;
        ensure!(
            anchors.len() > 1 || self.no_standby || !self.join.is_empty(),
            "a lone anchor has no standby to record its tokens; list three in --anchors, \
             or pass --no-standby"
        );
        ensure!(anchors.len() == 1 || !self.no_standby, "--no-standby is only for a lone anchor");
        ensure!(self.retention >= Duration::from_secs(1), "--retention must be at least 1s");

        // Also use the anchors that the secrets folder lists. An anchor that began alone must not
        // serve alone, from an old or empty disk, once others have joined it. And one that joined
        // may outlive all those that --join names.
        let mut join = self.join.clone();
        let cluster = secrets.cluster().context("cannot use --secrets")?;
        let recorded = secrets.anchors();
        if anchors.len() == 1 && recorded.len() > 1 {
            join.extend(recorded.into_iter().filter(|address| address != own));
        }
        // A lone anchor may be about to found its ledger from the folder.
        let old_keys = crate::upgrade::old_keys(&self.secrets).context("cannot use --secrets")?;
        let may_found = self.no_standby && old_keys.is_none();
        let export = if may_found { secrets.close() } else { secrets.export() };
        let host = own.rsplit_once(':').map_or(own.as_str(), |(host, _)| host);
        let usual_peer_address = self.peer_listen.map(|it| format!("{host}:{}", it.port()));
        let tried = self.model_folder.as_ref().map(ModelFolder::tried_models).transpose();
        Ok(ledger::Settings {
            join,
            cluster,
            export: export.context("cannot use --secrets")?,
            old_keys,
            last_membership: secrets.membership(),
            changeable_model: self.model_folder.is_some(),
            tried_models: tried.context("cannot use --model")?.unwrap_or_default(),
            gave_up_new_model: self.gave_up_new_model,
            cancel_replies_of: self.cancel_replies_of,
            trust_disk: self.trust_disk,
            peer_address: self.peer_address.clone().or(usual_peer_address).unwrap_or_default(),
            retention: self.retention,
            storage_bytes: u64::from(self.storage_mib) << 20,
            tombstone_bytes: (15 * (u64::from(self.storage_mib) << 16))
                .max(ledger::Settings::TOMBSTONE_BYTES),
            started: SystemTime::now(),
            seed: rand::random(),
            secret: rand::random(),
            ..ledger::Settings::new(id, anchors, cache_tokens)
        })
    }
}

fn numbered_address(text: &str) -> Result<(AnchorId, Address), &'static str> {
    let parse = || {
        let (id, address) = text.split_once('=')?;
        address.rsplit_once(':')?.1.parse::<u16>().ok()?;
        Some((AnchorId(id.parse().ok()?), address.to_owned()))
    };
    parse().ok_or("write each anchor as N=HOST:PORT")
}

fn pacing() -> impl TypedValueParser<Value = Pacing> {
    PossibleValuesParser::new(["spin", "sleep"])
        .map(|name| if name == "spin" { Pacing::Spin } else { Pacing::Sleep })
}
