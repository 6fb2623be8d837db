//! A member of the cluster that keeps the ledger and votes, and has no model.
//!
//! It has no listener for peers, and answers no gateway. Operators' commands reach it as they reach
//! an anchor, so its secrets folder follows every change of keys and certificates.

use std::sync::Arc;

use ledger::Ledger;
use link::{Identity, Incoming, Links, Network};
use model::Fingerprint;
use prometheus_client::registry::Registry;
use protocol::Address;
use replication::Disk;
use tokio::task::JoinSet;

use crate::error::Error;
use crate::maintenance::Maintenance;
use crate::member;

/// What a witness gives where a fingerprint is asked for.
const NO_MODEL: Fingerprint = Fingerprint([0; 16]);

/// What a witness is told when it starts.
#[derive(Clone)]
pub struct WitnessSettings {
    /// The settings of its replica of the ledger.
    pub ledger: ledger::Settings,
    /// Where it takes links from anchors and operators.
    pub listen: Address,
    /// The certificate that it shows to them, which is an anchor's.
    pub identity: Identity,
    /// Where the keys are exported, and an operator's new certificates are put.
    pub secrets: Option<secrets::Folder>,
}

/// A running witness. Dropping it stops it as a crash would.
pub struct Witness {
    ledger: Ledger,
    /// Each of these tasks should run for ever.
    parts: JoinSet<()>,
}

impl Witness {
    /// Starts a witness, without waiting for the anchors.
    pub async fn start(
        settings: WitnessSettings,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        registry: &mut Registry,
    ) -> Result<Self, Error> {
        let WitnessSettings { ledger: settings, listen, identity, secrets } = settings;
        let settings = ledger::Settings { witness: true, ..settings };
        let server_certificate = identity.server_certificate();
        let links = Links::new(network.clone(), identity);
        let incoming = links.incoming(member::listen(&*network, "--listen", listen).await?);
        let (ledger, _) = Ledger::start(settings.clone(), NO_MODEL, links, disk, registry).await?;
        let maintenance = Maintenance {
            id: settings.id,
            ledger: ledger.clone(),
            model: NO_MODEL,
            vocabulary: NO_MODEL,
            secrets: secrets.clone(),
            server_certificate,
            challenge_key: member::challenge_key(&settings),
            model_changes: None,
            preparations: Arc::default(),
            draft_models: None,
        };
        let mut parts = JoinSet::new();
        parts.spawn(take_links(incoming, Arc::new(maintenance)));
        if let Some(folder) = secrets {
            let configured = settings.anchors.into_values().collect();
            parts.spawn(member::keep_folder(folder, configured, ledger.clone(), network));
        }
        Ok(Self { ledger, parts })
    }

    /// Its replica of the ledger.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Votes until it is removed, or until `stop` resolves.
    pub async fn run(mut self, stop: impl Future) -> Result<(), Error> {
        tokio::select! {
            biased;
            ended = member::until_removed(&self.ledger) => Ok(ended?),
            _ = self.parts.join_next() => Err(Error::Broken),
            _ = stop => Ok(()),
        }
    }
}

async fn take_links(mut incoming: Incoming, maintenance: Arc<Maintenance>) {
    let mut connections = JoinSet::new();
    loop {
        let (purpose, link) = incoming.next().await;
        connections.spawn(member::serve(maintenance.clone(), purpose, link));
        while connections.try_join_next().is_some() {}
    }
}
