//! The state that every handler shares, and what all APIs do with it: name a model, and open a stream.

use std::sync::{Arc, Mutex, MutexGuard};

use axum::http::StatusCode;
use protocol::Position;
use protocol::serving::Refusal;
use secrets::Keyring;

use crate::admin::monitor::Monitor;
use crate::auth::Caller;
use crate::openai::request::ChatRequest;
use crate::upstream::{OpenRequest, Reply, StreamOptions, Upstream};
use crate::{ApiError, Assistant, Settings};

/// Stands for whichever model is served.
const ANY_MODEL: &str = "default";

/// What every route can reach.
pub(crate) struct Gateway {
    pub(crate) upstream: Arc<Upstream>,
    pub(crate) keys: Keyring,
    /// The certificate that goes into a join token.
    pub(crate) authority: Vec<u8>,
    /// Whether patrons may do without a key.
    pub(crate) patrons: bool,
    pub(crate) assistant: Assistant,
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
            patrons: settings.patrons,
            assistant: settings.assistant.clone(),
            monitor: Mutex::default(),
        })
    }

    pub(crate) fn monitor(&self) -> MutexGuard<'_, Monitor> {
        self.monitor.lock().expect("no holder panics")
    }

    /// The name of the model being served, provided that it is the one `wanted`.
    pub(crate) async fn model(&self, wanted: Option<&str>) -> Result<String, ApiError> {
        let served = self.upstream.model().await?;
        if wanted.is_some_and(|wanted| wanted != served && wanted != ANY_MODEL) {
            let message = format!("there is no such model; this service has `{served}`");
            let error = ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message);
            return Err(error.about("model"));
        }
        Ok(served)
    }

    /// As [`model`](Self::model), for a request for a reply, which must name one.
    pub(crate) async fn model_for(&self, request: &ChatRequest) -> Result<String, ApiError> {
        let wanted = request.model.as_deref().ok_or_else(|| {
            let message = format!("name a `model`; `{ANY_MODEL}` means whichever is served");
            ApiError::invalid("model", message)
        })?;
        self.model(Some(wanted)).await
    }

    /// Starts or finds the stream that `request` asks for. Every API opens its streams here.
    pub(crate) async fn open(
        &self,
        caller: Caller,
        request: ChatRequest,
        options: StreamOptions,
    ) -> Result<Reply, ApiError> {
        let ChatRequest { mut chat, names, privacy, cache_salt, .. } = request;
        if caller.asks_assistant {
            self.assistant.introduce(&mut chat)?;
        }
        let Caller { id, permit, .. } = caller;
        let operator_prompt =
            permit.account().is_patrons() && self.assistant.system_prompt.is_some();
        let (privacy, repeatable) = (privacy.max(caller.privacy), options.repeatable);
        let open = OpenRequest {
            caller: id,
            account: permit.account(),
            at_once: permit.at_once(),
            may_start: permit.may_start(),
            chat,
            cache_salt,
            operator_prompt,
            privacy,
            options,
        };
        let reply =
            self.upstream.open(open, permit.clone()).await.map_err(|refusal| match refusal {
                Refusal::Invalid { field, message } => names.error_for(&field, &message, false),
                Refusal::TooLong { field, message } => names.error_for(&field, &message, true),
                Refusal::Erased => permit.over_quota().unwrap_or_else(|| refusal.into()),
                refusal => refusal.into(),
            })?;
        if repeatable && reply.opened.committed > Position(0) {
            permit.recount_as_repeat();
        }
        Ok(reply)
    }
}
