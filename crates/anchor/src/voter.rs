//! A node that keeps a ledger and votes, and has no model: a witness, or a node of a directory.
//!
//! It has no listener for peers. Operators' commands reach it as they reach an anchor, so its secrets
//! folder follows every change of keys and certificates. A witness answers no gateway.

use std::sync::Arc;

use directory::Directory;
use ledger::{Ledger, Role};
use link::{Identity, Incoming, Link, Links, Network, Purpose};
use model::Fingerprint;
use prometheus_client::registry::Registry;
use protocol::Address;
use protocol::cells::operating::SecretsOrigin;
use replication::Disk;
use tokio::task::JoinSet;

use crate::error::Error;
use crate::maintenance::Maintenance;
use crate::{directory_gateways, keys, member};

/// What a voter gives where a fingerprint is asked for. No anchor gives it, so none can serve in a
/// directory's ledger.
const NO_MODEL: Fingerprint = Fingerprint([0xff; 16]);

/// What a voter is told when it starts.
#[derive(Clone)]
pub struct VoterSettings {
    /// The settings of its replica of the ledger, whose `role` says what it is.
    pub ledger: ledger::Settings,
    /// Where it takes links from anchors and operators.
    pub listen: Address,
    /// The certificate that it shows to them, which is an anchor's.
    pub identity: Identity,
    /// Where the keys are exported, and an operator's new certificates are put.
    pub secrets: Option<secrets::Folder>,
}

/// A running voter. Dropping it stops it as a crash would.
pub struct Voter {
    ledger: Ledger,
    /// Each of these tasks should run for ever.
    parts: JoinSet<()>,
}

impl Voter {
    /// Starts a voter, without waiting for the others.
    pub async fn start(
        settings: VoterSettings,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        registry: &mut Registry,
    ) -> Result<Self, Error> {
        let VoterSettings { ledger: settings, listen, identity, secrets } = settings;
        let server_certificate = identity.server_certificate();
        let links = Links::new(network.clone(), identity);
        let incoming = links.incoming(member::listen(&*network, "--listen", listen).await?);
        let (ledger, _) =
            Ledger::start(settings.clone(), NO_MODEL, links.clone(), disk, registry).await?;
        let maintenance = Maintenance {
            id: settings.id,
            ledger: ledger.clone(),
            vocabulary: NO_MODEL,
            secrets: secrets.clone(),
            server_certificate,
            challenge_key: member::challenge_key(&settings),
            model_changes: None,
            preparations: Arc::default(),
            draft_models: None,
        };
        let mut parts = JoinSet::new();
        let directory = (settings.role == Role::Directory).then(|| {
            let origin = secrets.as_ref().map_or(SecretsOrigin::Unchecked, secrets::Folder::origin);
            let (directory, work) = Directory::new(ledger.clone(), links, origin, registry);
            parts.spawn(async { match work.await {} });
            directory
        });
        let former = ledger.clone();
        parts.spawn(async move {
            former.forget_former_anchor().await;
            std::future::pending().await
        });
        parts.spawn(take_links(incoming, Arc::new(maintenance), directory));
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

    /// Votes until it is removed, or until `stop` resolves and it has prepared the others for that.
    pub async fn run(mut self, stop: impl Future) -> Result<(), Error> {
        let leaving = async {
            stop.await;
            self.ledger.leave().await;
        };
        tokio::select! {
            biased;
            ended = member::until_removed(&self.ledger) => Ok(ended?),
            _ = self.parts.join_next() => Err(Error::Broken),
            () = leaving => Ok(()),
        }
    }
}

async fn take_links(
    mut incoming: Incoming,
    maintenance: Arc<Maintenance>,
    directory: Option<Directory>,
) {
    let mut connections = JoinSet::new();
    loop {
        let ((purpose, link), maintenance) = (incoming.next().await, maintenance.clone());
        match directory.clone() {
            Some(it) => connections.spawn(serve_as_directory(it, maintenance, purpose, link)),
            None => connections.spawn(member::serve(maintenance, purpose, link)),
        };
        while connections.try_join_next().is_some() {}
    }
}

async fn serve_as_directory(
    directory: Directory,
    maintenance: Arc<Maintenance>,
    purpose: Purpose,
    link: Link,
) {
    let (ledger, folder) = (maintenance.ledger.clone(), maintenance.secrets.clone());
    match purpose {
        Purpose::Gateway => {
            directory_gateways::serve(maintenance.id, ledger, directory, link).await
        }
        Purpose::Directory => directory.serve_operator(link).await,
        Purpose::Leases => directory.serve_borrower(link).await,
        Purpose::Keys => keys::serve(folder, ledger, Some(directory), link).await,
        _ => member::serve(maintenance, purpose, link).await,
    }
}
