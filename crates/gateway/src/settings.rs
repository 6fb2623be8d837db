//! How a gateway is set up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use link::Acceptor;
use protocol::cells::Layout;
use protocol::cluster::MembershipId;
use protocol::{Address, ClusterId};
use secrets::{Keyring, Kind};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::embedding_queue::{EmbeddingQueue, RerankQueue};
use crate::limits::proxies::TrustedProxy;
use crate::upstream::Histories;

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
    /// Where the cluster may be found if all the anchors that the gateway knows have been replaced.
    pub other_addresses: Vec<Address>,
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
            other_addresses: Vec::new(),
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

/// The chat page's settings that each gateway has for itself. The rest are in the ledger.
#[derive(Clone, Debug)]
pub struct PageOptions {
    /// The page erases a chat that has been left alone for this long.
    pub erase_after: Duration,
    /// The page's texts in further languages, or changes to the built-in ones.
    pub languages: BTreeMap<String, BTreeMap<String, String>>,
}

impl Default for PageOptions {
    fn default() -> Self {
        Self { erase_after: Duration::from_secs(300), languages: BTreeMap::new() }
    }
}
