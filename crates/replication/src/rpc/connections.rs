//! The other replicas, and the channels that lead to each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use link::Links;
use protocol::{Address, AnchorId};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::channel::{Channel, Route};
use crate::applier::Applier;
use crate::storage::Log;
use crate::{IoMode, Listing, Settings, lock};

/// Clones share their links.
#[derive(Clone)]
pub(crate) struct Connections {
    pub(crate) settings: Arc<Settings>,
    pub(crate) links: Links,
    pub(crate) log: Log,
    pub(crate) applier: Applier,
    pub(crate) io_mode: IoMode,
    pub(crate) stop: CancellationToken,
    pub(crate) listings: watch::Receiver<BTreeMap<AnchorId, Listing>>,
    pub(crate) known: Arc<Mutex<BTreeMap<AnchorId, Connection>>>,
}

/// Two links to one replica, so that no heartbeat or vote waits behind entries.
#[derive(Clone)]
pub(crate) struct Connection {
    pub(crate) control: Channel,
    pub(crate) bulk: Channel,
    pub(super) route: Route,
}

impl Connections {
    /// The operator's address for a replica is preferred to the one in the log, which may be old.
    pub(crate) fn get(&self, id: AnchorId, logged: &Address) -> Connection {
        let address = self.settings.anchors.get(&id).unwrap_or(logged);
        let mut known = lock(&self.known);
        if let Some(connection) =
            known.get(&id).filter(|connection| connection.route.address == *address)
        {
            return connection.clone();
        }
        let route = self.route(id, address);
        let (control, bulk) = (Channel::open(route.clone()), Channel::open(route.clone()));
        known.entry(id).insert_entry(Connection { control, bulk, route }).get().clone()
    }

    /// A channel to whoever is at `address`, which serves only for an introduction.
    pub(crate) fn stranger(&self, address: &Address) -> Channel {
        Channel::open(self.route(self.settings.id, address))
    }

    fn route(&self, to: AnchorId, address: &Address) -> Route {
        Route {
            links: self.links.clone(),
            model: self.settings.model,
            log: self.log.clone(),
            to,
            address: address.clone(),
            heard: watch::Sender::new(None),
            last_error: Arc::default(),
            stop: self.stop.clone(),
        }
    }
}
