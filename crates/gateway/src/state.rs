//! The state that every handler shares.

use std::sync::{Arc, Mutex, MutexGuard};

use protocol::CallerId;
use protocol::cluster::Awaited;
use protocol::serving::Refusal;
use secrets::{Keyring, Kind};
use tokio::time::Instant;

use crate::documents::DocumentIndex;
use crate::embedding_model::EmbeddingModel;
use crate::embedding_queue::{EmbeddingQueue, RerankQueue};
use crate::http::error::ApiError;
use crate::monitor::samples::Monitor;
use crate::monitor::terminals::merge::WholeList;
use crate::service::Service;
use crate::settings::{PageOptions, Settings};
use crate::shutdown::Shutdown;

/// Stands for whichever model is served, or in a service, whichever the default cells have.
pub(crate) const ANY_MODEL: &str = "default";

/// What every route can reach.
pub(crate) struct Gateway {
    pub(crate) service: Arc<Service>,
    pub(crate) keys: Keyring,
    /// A join token names its authority, and the certificates that it knows to be revoked.
    pub(crate) identity: link::Identity,
    pub(crate) new_secret: fn(Kind, &[u8]) -> String,
    /// Whether patrons may do without a key.
    pub(crate) patrons: bool,
    pub(crate) page: PageOptions,
    pub(crate) embeddings: Option<Arc<EmbeddingQueue>>,
    pub(crate) documents: Arc<DocumentIndex>,
    /// It reads one file at a time, which bounds the memory that it takes.
    pub(crate) extractor: Arc<tokio::sync::Mutex<retrieval::Extractor>>,
    pub(crate) reranker: Option<Arc<RerankQueue>>,
    pub(crate) shutdown: Shutdown,
    monitor: Mutex<Monitor>,
    /// The latest list of terminals, and until when it may be shown.
    pub(crate) terminals: tokio::sync::Mutex<Option<(Instant, Arc<WholeList>)>>,
}

impl Gateway {
    pub(crate) fn new(
        service: Arc<Service>,
        settings: &Settings,
        identity: link::Identity,
    ) -> Arc<Self> {
        Arc::new(Self {
            documents: Arc::new(DocumentIndex::new(service.clone(), settings.embeddings.clone())),
            service,
            keys: settings.keys.clone(),
            identity,
            new_secret: settings.new_secret,
            patrons: settings.patrons,
            page: settings.page.clone(),
            embeddings: settings.embeddings.clone(),
            extractor: Arc::default(),
            reranker: settings.reranker.clone(),
            shutdown: Shutdown::new(settings.shutdown_delay),
            monitor: Mutex::default(),
            terminals: Default::default(),
        })
    }

    pub(crate) fn monitor(&self) -> MutexGuard<'_, Monitor> {
        self.monitor.lock().expect("no holder panics")
    }

    /// Waits until this gateway's keys and page are up to date, and checks the caller's key again.
    /// Any answer that the ledger has no part in must wait for this.
    pub(crate) async fn catch_up_for(&self, caller: CallerId) -> Result<(), ApiError> {
        self.service.catch_up().await.map_err(|_| self.unavailable())?;
        self.check_key(caller)
    }

    /// The 503 for a request that the ledger could not answer.
    pub(crate) fn unavailable(&self) -> ApiError {
        match self.service.cells() {
            Some(_) if self.service.anchors_serving() > 0 => {
                ApiError::unreachable("the directory is not answering")
            }
            // Anchors that restart wait for each other, and what they say of that would advise a recovery.
            _ if self.service.is_changing_model() => ApiError::unreachable(
                "no anchor is serving: the model is being changed, and they are restarting; \
                 `draftmesh status` shows how far they are",
            ),
            _ => ApiError::unavailable(self.service.awaited()),
        }
    }

    /// Fails at once, with the reason, while this gateway waits for an operator to accept a loss. In a service
    /// of several cells, the others may still take the request.
    pub(crate) fn check_no_loss(&self) -> Result<(), ApiError> {
        let is_waiting = self.service.anchors_serving() == 0
            && matches!(
                self.service.awaited(),
                Some(Awaited::Loss | Awaited::ForgottenHistory | Awaited::OldLedger)
            );
        if is_waiting { Err(self.unavailable()) } else { Ok(()) }
    }

    /// Fails if the caller's key has been revoked since its request was accepted.
    pub(crate) fn check_key(&self, caller: CallerId) -> Result<(), ApiError> {
        if self.keys.is_revoked(caller) { Err(Refusal::Revoked.into()) } else { Ok(()) }
    }

    /// The models that run beside this gateway, and do not chat.
    pub(crate) fn own_models(&self) -> impl Iterator<Item = &EmbeddingModel> {
        let embedding = self.embeddings.iter().map(|queue| &queue.model);
        embedding.chain(self.reranker.iter().map(|queue| &queue.model))
    }

    /// The name of the model that is `wanted`, or of the default one. Fails unless it is served.
    pub(crate) async fn model(&self, wanted: Option<&str>) -> Result<String, ApiError> {
        let wanted = wanted.filter(|&name| name != ANY_MODEL);
        self.service.model(wanted).await.map_err(|refusal| self.explain(refusal, wanted.is_none()))
    }

    /// The error for a refused request. A 503 names its cause, if the gateway knows that.
    pub(crate) fn explain(&self, refusal: Refusal, is_for_default: bool) -> ApiError {
        match refusal {
            Refusal::Unavailable if is_for_default && self.service.lacks_default_cell() => {
                ApiError::unreachable(
                    "no cell takes requests for the model `default`; the operator can choose one \
                     with `draftmesh cells default`",
                )
            }
            Refusal::Unavailable if self.service.anchors_serving() == 0 => self.unavailable(),
            refusal => refusal.into(),
        }
    }
}
