//! Which connections keep their place.
//!
//! A connection is safe only while it serves a request whose key is good. At any other time it
//! waits in the lobby, where newcomers may take its place. No address has a limit of its own, for a
//! whole library may sit behind one.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::request::Parts;
use link::Lobby;
use secrets::{Grant, Keyring};
use tokio::sync::watch;

use crate::quotas::{Permit, Quotas};
use crate::{ApiError, Settings};

/// One connection in this many is kept from requests in progress, so that there is always a lobby.
const LOBBY_SHARE: usize = 8;

/// What all connections share.
pub(crate) struct House {
    max_connections: usize,
    lobby: Lobby,
    quotas: Quotas,
    keys: Keyring,
}

/// One connection. Each of its requests carries a clone.
#[derive(Clone)]
pub(crate) struct Visit {
    house: Arc<House>,
    from: IpAddr,
    serving: watch::Sender<Option<(Arc<Grant>, Permit)>>,
}

/// Dropping this says that the connection's request has been answered.
pub(crate) struct Turn(Visit);

impl House {
    pub(crate) fn new(settings: &Settings) -> Arc<Self> {
        let Settings { max_connections, ref keys, .. } = *settings;
        let quotas = Quotas::new(max_connections - max_connections / LOBBY_SHARE);
        Arc::new(Self { max_connections, lobby: Lobby::default(), quotas, keys: keys.clone() })
    }
}

impl Visit {
    pub(crate) fn new(house: Arc<House>, from: IpAddr) -> Self {
        Self { house, from, serving: watch::Sender::new(None) }
    }

    pub(crate) fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("every request comes from a connection")
    }

    pub(crate) fn begin_turn(&self) -> Turn {
        Turn(self.clone())
    }

    /// Charges the current request to `grant`.
    pub(crate) fn admit(&self, grant: Arc<Grant>) -> Result<(), ApiError> {
        let permit = self.house.quotas.admit(grant.caller(), &grant.terms)?;
        self.serving.send_replace(Some((grant, permit)));
        Ok(())
    }

    /// Returns when the connection has lost its place, or its key has been revoked.
    pub(crate) async fn until_unwelcome(&self) {
        let House { max_connections, lobby, quotas, keys } = &*self.house;
        let mut serving = self.serving.subscribe();
        loop {
            let grant = serving.borrow_and_update().as_ref().map(|(grant, _)| grant.clone());
            if let Some(grant) = grant {
                tokio::select! {
                    biased;
                    _ = serving.changed() => {}
                    () = keys.until_revoked(&grant) => return,
                }
            } else {
                let place = lobby.enter(self.from);
                lobby.trim((max_connections - quotas.in_progress()).max(1));
                if place.during(serving.changed()).await.is_none() {
                    return;
                }
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.serving.send_replace(None);
    }
}
