//! The OpenAI-compatible HTTP server.
//!
//! A gateway keeps nothing that a stream needs. It holds the client's socket while anchors come
//! and go behind it, so that a stock client sees a failover only as a pause.
//!
//! | module | what it does |
//! |---|---|
//! | `server`, `routes`, `state` | accept connections, and send each request to its handler |
//! | `shutdown` | waits for a load balancer and for running replies before the gateway stops |
//! | `health`, `openapi` | whether a request would be served; the description of the API |
//! | `http` | the errors, headers and server-sent events that all the APIs share |
//! | `request` | reads what a request for a reply asks, whichever API it came through |
//! | `opening` | takes such a request to its stream |
//! | `documents` | finds the passages of the library's documents that fit a question, and words them for the model |
//! | `openai` | OpenAI's wire formats; knows nothing of anchors |
//! | `anthropic` | Anthropic's wire format for the same streams |
//! | `models` | lists the models, in either format |
//! | `embedding_model` | whether that model has loaded, and has the files that the ledger records |
//! | `embedding_queue` | shares the workers of that model, or of the reranker, between keys |
//! | `keep_alive` | shows a client that asks for it that its unstreamed reply is still coming |
//! | `auth` | API keys, the operator's key, and patrons |
//! | `cors` | which other origins' pages may call |
//! | `limits` | quotas, rate limits, and bounds on connections and bodies |
//! | `service` | sends each request to its cell, or to the one cluster; knows nothing of HTTP |
//! | `upstream` | opens and follows one cluster's streams across failovers; knows nothing of HTTP |
//! | `admin` | the operator's API: the overview, a day of history, the daily totals, terminals, keys, the chat page's settings |
//! | `spreadsheet` | writes CSV |
//! | `pages` | the dashboard and the chat page |

mod admin;
mod anthropic;
mod auth;
mod cors;
mod documents;
mod embedding_model;
mod embedding_queue;
mod health;
mod http;
mod keep_alive;
mod limits;
mod metrics;
mod models;
mod openai;
mod openapi;
mod opening;
mod pages;
mod request;
mod routes;
mod server;
mod service;
mod shutdown;
pub mod spreadsheet;
mod state;
mod upstream;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use link::{Acceptor, Identity, Links, Network};
use prometheus_client::registry::Registry;
use protocol::cells::Layout;
use protocol::cluster::{LedgerId, MembershipId};
use protocol::history::History;
use protocol::usage::LAST_REPORT_TIMEOUT;
use protocol::{Address, ClusterId};
use secrets::{Keyring, Kind};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use admin::daily_totals::report as usage;
pub use admin::documents as document_list;
pub use admin::overview;
pub use admin::terminals::list as terminal_list;
pub use auth::Operator;
pub use embedding_model::{EmbeddingModel, EncoderSummary};
pub use embedding_queue::{EmbeddingJob, EmbeddingQueue, RerankQueue};
pub use http::error::{ApiError, ErrorBody};
pub use limits::proxies::TrustedProxy;
pub use openai::oracle::{describe_reply, parse_chat};
pub use pages::PageOptions;
pub use request::FieldNames;
pub use upstream::REDIAL_AFTER;

use crate::metrics::Metrics;
use crate::service::Service;
use crate::state::Gateway;

/// One history for each cluster, with the ledger that had it.
pub type Histories = Vec<(LedgerId, History)>;

/// How a gateway is set up.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What the dashboard calls it. A gateway with no name sends no reports and keeps no history.
    pub name: Option<String>,
    /// Where clients connect.
    pub listen: Address,
    /// Where some of the anchors take links. The gateway learns of the rest from them.
    pub anchors: Vec<Address>,
    /// The folder whose list those came from, if they did. It is read again while no anchor serves.
    pub anchor_list: Option<secrets::Folder>,
    /// The cluster that those anchors must belong to. If none is given, the gateway adopts the
    /// first cluster that serves it.
    pub cluster: Option<ClusterId>,
    /// A membership that the cluster is known to have reached. An anchor that serves alone under an
    /// earlier one is an old copy, and is not used.
    pub last_membership: Option<MembershipId>,
    /// The layout of the service, if the gateway has known one before. It publishes each later one here.
    pub layout: watch::Sender<Option<Arc<Layout>>>,
    /// The latest history that the gateway has seen of each cluster, in earlier runs too. It keeps this up to date.
    pub histories: watch::Sender<Histories>,
    /// The API keys and the operator's key.
    pub keys: Keyring,
    /// Whether the chat page may be used with no API key.
    pub patrons: bool,
    /// Those settings of the chat page that are not in the ledger.
    pub page: PageOptions,
    /// The model that serves `/v1/embeddings`, if there is one.
    pub embeddings: Option<Arc<EmbeddingQueue>>,
    /// The model that serves `/v1/rerank`, if there is one.
    pub reranker: Option<Arc<RerankQueue>>,
    /// Makes the ids and keys that the gateway draws the same in every run, for a simulation. It must
    /// differ between gateways. With `None` they come from the operating system.
    pub seed: Option<u64>,
    /// The certificate to show to clients, if not the cluster's own.
    pub certificate: Option<Acceptor>,
    /// Take plain HTTP from other machines too, because something in front provides TLS.
    pub behind_proxy: bool,
    /// The proxies whose `X-Forwarded-For` header gives a client's address.
    pub trusted_proxies: Vec<TrustedProxy>,
    /// Pages of these origins may call the API. `localhost` stands for any port, and `*` for all.
    pub allowed_origins: Vec<String>,
    /// The most client connections. Beyond this many, each new one takes the place of an idle one.
    pub max_connections: usize,
    /// How long a stopping gateway goes on accepting requests, if its health is being checked.
    pub shutdown_delay: Duration,
    /// After that, it stops when its replies have ended, or none has advanced in a period this long.
    pub drain: Duration,
    /// The memory that the process really holds. New work is refused as it nears the limit.
    pub resident_bytes: watch::Receiver<usize>,
    /// Where the links to the anchors run, so that no work for clients can make them fall silent.
    /// With `None` they share the clients' runtime, as in a simulation.
    pub links_runtime: Option<Handle>,
    /// Always [`secrets::new_secret`], except in a simulation, which must replay.
    pub new_secret: fn(Kind, &[u8]) -> String,
}

impl Settings {
    /// The usual limits, and a `seed` as for a test or a simulation.
    pub fn new(listen: Address, anchors: Vec<Address>, keys: Keyring, seed: u64) -> Self {
        Self {
            name: None,
            listen,
            anchors,
            anchor_list: None,
            cluster: None,
            last_membership: None,
            layout: watch::Sender::default(),
            histories: watch::Sender::default(),
            keys,
            patrons: false,
            page: PageOptions::default(),
            embeddings: None,
            reranker: None,
            seed: Some(seed),
            certificate: None,
            behind_proxy: false,
            trusted_proxies: Vec::new(),
            allowed_origins: Vec::new(),
            max_connections: 8192,
            shutdown_delay: Duration::from_secs(10),
            drain: Duration::from_secs(30),
            resident_bytes: watch::channel(0).1,
            links_runtime: None,
            new_secret: secrets::new_secret,
        }
    }
}

/// Serves clients until `stop` resolves and their replies have finished. Fails if it cannot listen.
///
/// The metrics are registered before this returns, so that the registry can be served while the
/// gateway runs.
pub fn run<Stop: Future<Output = ()>>(
    settings: Settings,
    network: Arc<dyn Network>,
    identity: Identity,
    registry: &mut Registry,
    stop: Stop,
) -> impl Future<Output = io::Result<()>> + use<Stop> {
    let metrics = Arc::new(Metrics::new(registry));
    async move {
        let listener = network.listen(&settings.listen).await?;
        tracing::info!(address = listener.address()?, "the gateway is listening");
        let tls = settings.certificate.clone().unwrap_or_else(|| identity.acceptor());
        let links = Links::new(network, identity.clone());
        let (service, _connections) = Service::connect(&settings, links, metrics.clone());
        let (gateway, mut monitor) = (Gateway::new(service, &settings, identity), JoinSet::new());
        monitor.spawn(documents::keep_current(gateway.clone()));
        if let Some(name) = settings.name.clone() {
            monitor.spawn(gateway.service.clone().keep_reporting_usage());
            monitor.spawn(embedding_model::follow_ledger(gateway.clone()));
            monitor.spawn(admin::sample(gateway.clone(), name));
        }
        let router = routes::router(gateway.clone(), metrics, &settings);
        server::serve(listener, tls, router, &settings, gateway.clone(), stop).await;
        if settings.name.is_some() {
            timeout(LAST_REPORT_TIMEOUT, gateway.service.report_usage()).await.ok();
        }
        Ok(())
    }
}
