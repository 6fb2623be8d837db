//! The state that every handler shares.

use std::sync::{Arc, Mutex, MutexGuard};

use protocol::CallerId;
use protocol::serving::Refusal;
use secrets::{Keyring, Kind};

use crate::admin::monitor::Monitor;
use crate::shutdown::Shutdown;
use crate::upstream::Upstream;
use crate::{ApiError, PageOptions, Settings};

/// Stands for whichever model is served.
pub(crate) const ANY_MODEL: &str = "default";

/// What every route can reach.
pub(crate) struct Gateway {
    pub(crate) upstream: Arc<Upstream>,
    pub(crate) keys: Keyring,
    /// The certificate that goes into a join token.
    pub(crate) authority: Vec<u8>,
    pub(crate) new_secret: fn(Kind, &[u8]) -> String,
    /// Whether patrons may do without a key.
    pub(crate) patrons: bool,
    pub(crate) page: PageOptions,
    pub(crate) shutdown: Shutdown,
    monitor: Mutex<Monitor>,
}

impl Gateway {
    pub(crate) fn new(
        upstream: Arc<Upstream>,
        settings: &Settings,
        authority: Vec<u8>,
    ) -> Arc<Self> {
        Arc::new(Self {
            upstream,
            keys: settings.keys.clone(),
            authority,
            new_secret: settings.new_secret,
            patrons: settings.patrons,
            page: settings.page.clone(),
            shutdown: Shutdown::new(settings.shutdown_delay),
            monitor: Mutex::default(),
        })
    }

    pub(crate) fn monitor(&self) -> MutexGuard<'_, Monitor> {
        self.monitor.lock().expect("no holder panics")
    }

    /// Waits until this gateway's keys and page are up to date, and checks the caller's key again.
    /// Any answer that the ledger has no part in must wait for this.
    pub(crate) async fn catch_up_for(&self, caller: CallerId) -> Result<(), ApiError> {
        self.upstream.catch_up().await.map_err(|_| self.unavailable())?;
        self.check_key(caller)
    }

    /// The 503 for a request that the ledger could not answer.
    pub(crate) fn unavailable(&self) -> ApiError {
        ApiError::unavailable(self.upstream.awaited())
    }

    /// Fails if the caller's key has been revoked since its request was accepted.
    pub(crate) fn check_key(&self, caller: CallerId) -> Result<(), ApiError> {
        if self.keys.is_revoked(caller) { Err(Refusal::Revoked.into()) } else { Ok(()) }
    }

    /// The name of the model that is served. Fails if `wanted` names a different one.
    pub(crate) async fn model(&self, wanted: Option<&str>) -> Result<String, ApiError> {
        let served = self.upstream.model().await?;
        if wanted.is_some_and(|wanted| wanted != served && wanted != ANY_MODEL) {
            return Err(Refusal::UnknownModel { served }.into());
        }
        Ok(served)
    }
}
