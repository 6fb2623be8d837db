//! The trusted server that decides every token.
//!
//! [`gateways`] opens streams in the ledger, which gives each to an anchor. There [`main_loop`] runs it,
//! with the drafts that come in through [`peers`], and appends what it verifies. Once that is
//! committed, [`gateways`] delivers it. This file only wires those parts together.

mod addresses;
mod branches;
mod directory_gateways;
mod draft_models;
mod error;
mod fair_places;
pub mod gateways;
mod keys;
mod kv_transfer;
pub mod main_loop;
mod maintenance;
mod member;
mod model_folder;
mod models;
mod operators;
pub mod peers;
mod pins;
mod restored_usage;
mod supply;
mod terminals;
mod thread;
mod voter;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use directory::Borrower;
use futures::FutureExt;
use ledger::{Ledger, ModelRefusal, TokenTable};
use link::{Identity, Incoming, Links, Network, Purpose};
use model::Fingerprint;
use prometheus_client::registry::Registry;
use protocol::{Address, PeerAccess};
use replication::Disk;
use secrets::Keyring;
use speculation::{KvCache, Policy};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

pub use self::draft_models::DraftModels;
pub use self::error::Error;
use self::gateways::{GatewayService, RequestTokenizer, Tokenizing};
use self::kv_transfer::{DeleteOnExit, HostFile, KvTransfer, Receiving};
pub use self::main_loop::ModelThread;
use self::main_loop::{PassSettings, StatusClient};
use self::maintenance::Maintenance;
pub use self::maintenance::ModelChanges;
pub use self::model_folder::{DRAFT_MODELS, ModelFolder, ModelSettings};
pub use self::models::Models;
use self::peers::{CostMeter, JoinRules, LedgerView, OtherCells, TerminalLimits};
use self::supply::SupplyReporter;
pub use self::terminals::Terminals;
pub use self::voter::{Voter, VoterSettings};

/// The name of [`Settings::counts_file`] in an anchor's data folder.
pub const COUNTS_FILE: &str = "terminal-counts.json";
/// The size of the queue of peers' events. It has room for every peer's drafts during a long pass.
const PEER_EVENTS: usize = 4096;
/// A pause before exiting, so that gateways hear that this anchor has stopped serving, and get its
/// last answers.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(100);
/// How long an anchor stays when all are being refused, since the others need a quorum to hear that.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);

/// What an anchor is told when it starts.
#[derive(Clone)]
pub struct Settings {
    /// The settings of its ledger replica, including its own id and the other anchors' addresses.
    pub ledger: ledger::Settings,
    /// Where it takes links from gateways and other anchors.
    pub listen: Address,
    /// Where it takes peers.
    pub peer_listen: Address,
    /// The certificate that it shows to other nodes and to peers.
    pub identity: Identity,
    /// Where the keys are exported, and an operator's new certificates are put.
    pub secrets: Option<secrets::Folder>,
    /// The most peers joined at once.
    pub max_peers: usize,
    /// The draft model file that peers may download.
    pub draft_models: Option<Arc<DraftModels>>,
    /// What lets the operator change the target model, if anything does.
    pub model_changes: Option<ModelChanges>,
    /// What clients call the model.
    pub model_name: String,
    /// The SIMD instructions that a real model runs with, for the operator.
    pub instructions: Option<String>,
    /// The sizes of its KV cache.
    pub kv_cache: KvCacheSettings,
    /// The file in shared memory in which copies of KV blocks outlive a crash.
    pub host_file: Option<PathBuf>,
    /// The file in which terminals' counts of tokens outlive a crash.
    pub counts_file: Option<PathBuf>,
    /// Where the model runs.
    pub model_thread: ModelThread,
    /// How to speculate.
    pub policy: Policy,
}

/// How much KV cache an anchor keeps, and how fast it copies it to other anchors.
#[derive(Clone, Copy, Debug)]
pub struct KvCacheSettings {
    /// The most tokens in the model's cache.
    pub tokens: usize,
    /// The most tokens in host memory, which holds the copies that a failover needs.
    pub host_tokens: usize,
    /// The most tokens that all copies together may move in a second, in each direction. Zero turns
    /// mirroring off.
    pub link_tokens_per_s: f64,
}

impl KvCacheSettings {
    /// A cache of `tokens`, with the usual amount of host memory. That has room for the anchor's own
    /// streams, as many again for which it is the standby, and some that have ended.
    pub fn new(tokens: usize, link_tokens_per_s: f64) -> Self {
        Self { tokens, host_tokens: (tokens * 5 / 2).min(1_000_000), link_tokens_per_s }
    }
}

/// A running anchor. Dropping it stops it as a crash would.
pub struct Anchor {
    ledger: Ledger,
    /// The anchor's tasks. Each should run for ever, and returns an error if it stops.
    parts: JoinSet<Error>,
    supply: Arc<SupplyReporter>,
    _kv_copies: Option<DeleteOnExit>,
}

impl Anchor {
    /// Starts an anchor, without waiting for the others.
    pub async fn start(
        settings: Settings,
        models: Models,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        registry: &mut Registry,
    ) -> Result<Self, Error> {
        let Settings {
            max_peers,
            draft_models,
            model_name,
            instructions,
            kv_cache,
            model_thread,
            policy,
            ..
        } = settings;
        let (id, model, fingerprint) = (settings.ledger.id, &models.target, models.id);
        let link_listener = member::listen(&*network, "--listen", settings.listen).await?;
        let peer_listener =
            member::listen(&*network, "--peer-listen", settings.peer_listen).await?;
        let tls = settings.identity.acceptor();
        let server_certificate = settings.identity.server_certificate();
        let challenge_key = member::challenge_key(&settings.ledger);
        let links = Links::new(network.clone(), settings.identity);
        let incoming = links.incoming(link_listener);
        // The ledger must count room in the same blocks as the KV cache. Otherwise it would admit
        // streams that the cache has no room for.
        let (block_tokens, cache_tokens) = (model.block_tokens() as u64, kv_cache.tokens as u64);
        let cache_tokens = cache_tokens - cache_tokens % block_tokens;
        let mut cache = KvCache::new(fingerprint, model.block_tokens(), kv_cache.tokens)
            .with_host_memory(kv_cache.host_tokens);
        let kv_copies =
            settings.host_file.and_then(|path| restore_copies(&mut cache, &path, fingerprint));
        let kept_copies = cache.host_tokens() > 0;
        let privacy = PeerAccess { privacy: policy.privacy, ..PeerAccess::FULL };
        let configured = settings.ledger.anchors.values().cloned().collect();
        let ledger_settings = ledger::Settings {
            model_name: model_name.clone(),
            model_record: Some(models.record.clone()),
            vocabulary: model.tokenizer().text_fingerprint(),
            drafters_vocabulary: Some(model.tokenizer().fingerprint()),
            token_table: TokenTable::of(&*model.tokenizer()),
            block_tokens,
            cache_tokens,
            kept_copies,
            peer_access: settings.ledger.peer_access.and(privacy),
            ..settings.ledger
        };
        let (ledger, ownership) =
            Ledger::start(ledger_settings, fingerprint, links.clone(), disk, registry).await?;
        let (kv_transfer, receiving) = KvTransfer::new(
            id,
            kv_cache.link_tokens_per_s,
            model.block_tokens(),
            ledger.clone(),
            links.clone(),
            registry,
        );

        let is_simulated = matches!(model_thread, ModelThread::Simulated(_));
        let tokenizing = match model_thread {
            ModelThread::Simulated(_) => Tokenizing::Inline,
            ModelThread::Dedicated | ModelThread::Shared => Tokenizing::OnThreads,
        };
        let tokenizer =
            Arc::new(RequestTokenizer::new(model.tokenizer(), model.context_tokens(), tokenizing));
        let model_folder = settings.model_changes.as_ref().map(|it| it.folder.clone());
        let (status_client, status) = StatusClient::new(policy.privacy);
        let terminals =
            Arc::new(Terminals::new(is_simulated, ledger.boot_id(), settings.counts_file));
        let supply = SupplyReporter::new(
            id,
            ledger.clone(),
            status_client.clone(),
            terminals.clone(),
            model_name.clone(),
            draft_models.clone(),
        );
        let maintenance = Arc::new(Maintenance {
            id,
            ledger: ledger.clone(),
            vocabulary: model.tokenizer().fingerprint(),
            secrets: settings.secrets.clone(),
            server_certificate,
            challenge_key,
            model_changes: settings.model_changes,
            preparations: Arc::default(),
            draft_models: draft_models.clone(),
        });
        let (borrower, borrowing) = Borrower::new(ledger.clone(), links, registry);
        let service = GatewayService {
            borrower: borrower.clone(),
            anchor: id,
            model_name,
            context_tokens: model.context_tokens() as u32,
            default_limit: tokenizer.highest_default_limit(),
            cache_tokens,
            instructions,
            ledger: ledger.clone(),
            tokenizer,
            status_client,
            terminals: terminals.clone(),
            histories: Default::default(),
        };
        let terminal_limits = Arc::new(TerminalLimits::new(borrower));
        let other_cells = Arc::<OtherCells>::default();
        let (keyring, view) = (Keyring::default(), Arc::new(LedgerView::new(ledger.clone())));
        let join_rules = JoinRules {
            tls,
            keyring: keyring.clone(),
            ledger: view.clone(),
            terminal_limits: terminal_limits.clone(),
            terminals,
            other_cells: other_cells.clone(),
            vocabulary: model.tokenizer().fingerprint(),
            max_peers,
            draft_models,
        };
        let meter = CostMeter::default();
        let pass_settings = PassSettings {
            id,
            cache,
            kv_transfer,
            model_thread,
            policy,
            other_cells: other_cells.clone(),
            saved_tokens: supply.saved_tokens(),
            peer_costs: meter.clone(),
        };
        let (events, peer_events) = mpsc::channel(PEER_EVENTS);

        let mut parts = JoinSet::new();
        parts.spawn(take_links(incoming, receiving, Arc::new(service), maintenance, other_cells));
        parts.spawn(async { match borrowing.await {} });
        parts.spawn(supply.clone().run().map(|never| match never {}));
        parts.spawn(async move { match view.follow(keyring).await {} });
        if let Some(folder) = settings.secrets {
            let keeping = member::keep_folder(folder, configured, ledger.clone(), network);
            parts.spawn(keeping.map(|()| Error::Broken));
        }
        if let Some(folder) = model_folder {
            parts.spawn(finish_change(folder, ledger.clone()).then(|()| std::future::pending()));
        }
        parts.spawn(terminal_limits.enforce(ledger.clone()).map(|()| Error::Broken));
        if is_simulated {
            let serving = peers::serve(peer_listener, join_rules, events, registry);
            parts.spawn(serving.map(|()| Error::Broken));
        } else {
            let serving =
                peers::serve_within_share(peer_listener, join_rules, events, meter, registry);
            parts.spawn(thread::run_apart("peers", || serving.map(|()| Error::Broken)));
        }
        parts.spawn(main_loop::start(
            pass_settings,
            models,
            ledger.clone(),
            ownership,
            peer_events,
            status,
            registry,
        ));
        Ok(Self { ledger, parts, supply, _kv_copies: kv_copies })
    }

    /// Its replica of the ledger.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Serves until it is removed, or until `stop` resolves and it has handed its streams over.
    pub async fn run(mut self, stop: impl Future) -> Result<(), Error> {
        tokio::select! {
            biased;
            ended = member::until_removed(&self.ledger) => return Ok(ended?),
            refusal = self.ledger.other_model() => return Err(exit_with(&self.ledger, refusal).await),
            Some(stopped) = self.parts.join_next() => return Err(stopped.unwrap_or(Error::Broken)),
            _ = stop => {}
        }
        self.ledger.leave().await;
        tokio::join!(sleep(SHUTDOWN_DELAY), self.supply.finish().boxed());
        Ok(())
    }
}

/// The error with which an anchor exits when the ledger has refused its model.
async fn exit_with(ledger: &Ledger, refusal: ModelRefusal) -> Error {
    let own = ledger.model_id();
    match refusal {
        ModelRefusal::Serves(served) => {
            // Wait before restarting, since the other anchors may not have heard yet that the
            // change is committed.
            sleep(SHUTDOWN_DELAY).await;
            Error::OtherModel { own, served, draft: ledger.ordered_draft() }
        }
        ModelRefusal::Unfinished { streams, model } => {
            sleep(REFUSAL_DELAY).await;
            Error::UnfinishedReplies { streams, model }
        }
    }
}

/// Restores the copies of KV blocks that an earlier run left in shared memory. If the file cannot
/// be used, the anchor still works, and keeps copies in its own memory.
fn restore_copies(cache: &mut KvCache, path: &Path, model: Fingerprint) -> Option<DeleteOnExit> {
    let warn = |error: &std::io::Error| {
        tracing::warn!(
            "copies of the KV cache will not outlive a crash, since {} cannot be used: {error}; \
             set --shared-memory",
            path.display()
        );
    };
    let (file, prefixes, deletion) = HostFile::open(path, model).inspect_err(warn).ok()?;
    cache.restore_host_memory(Box::new(file), prefixes, now());
    Some(deletion)
}

/// After a change of model, deletes the other model once most anchors have joined with this one's.
async fn finish_change(folder: ModelFolder, ledger: Ledger) {
    ledger.joined().await;
    if !ledger.is_model_settled() {
        let folder = folder.clone();
        // If this fails, the only harm is that later restarts count as failures of the model.
        tokio::task::spawn_blocking(move || folder.forget_starts()).await.ok();
    }
    while !ledger.is_model_settled() {
        sleep(Duration::from_millis(100)).await;
    }
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || folder.finish_change()).await {
        tracing::warn!("cannot delete the model that is no longer used: {error}");
    }
}

async fn take_links(
    mut incoming: Incoming,
    receiving: Receiving,
    service: Arc<GatewayService>,
    maintenance: Arc<Maintenance>,
    other_cells: Arc<OtherCells>,
) -> Error {
    let mut connections = JoinSet::new();
    loop {
        match incoming.next().await {
            (Purpose::KvTransfer, link) => connections.spawn(receiving.clone().serve(link)),
            (Purpose::Gateway, link) => connections.spawn(gateways::serve(service.clone(), link)),
            (Purpose::Cell, link) => {
                let cells = other_cells.clone();
                let exchange = Box::new(move |census| cells.exchange(census));
                connections.spawn(directory::cell::serve(service.ledger.clone(), exchange, link))
            }
            (purpose, link) => connections.spawn(member::serve(maintenance.clone(), purpose, link)),
        };
        while connections.try_join_next().is_some() {}
    }
}

/// The time on tokio's clock, which a simulation can control.
fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}
