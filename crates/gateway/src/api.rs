//! What the three APIs have in common: naming a model, and opening a stream for a caller.

use std::num::NonZeroU32;
use std::sync::Arc;

use axum::http::StatusCode;
use protocol::serving::Refusal;
use protocol::{CallerId, Position, Privacy};
use secrets::Keyring;

use crate::ApiError;
use crate::quotas::Permit;
use crate::request::ChatRequest;
use crate::streams::{Reply, Streams, Terms, Wish};

/// Stands for whichever model is served.
const ANY_MODEL: &str = "default";

/// Someone who has shown a valid API key, or a patron where patrons are let in.
pub(crate) struct Caller {
    pub(crate) id: CallerId,
    /// The least that its streams have.
    pub(crate) privacy: Privacy,
    /// The most streams that it may have running, through all gateways together.
    pub(crate) at_once: Option<NonZeroU32>,
    pub(crate) permit: Arc<Permit>,
}

/// What every route can reach.
pub(crate) struct Api {
    pub(crate) streams: Arc<Streams>,
    pub(crate) keys: Keyring,
    /// Whether patrons may do without a key.
    pub(crate) patrons: bool,
}

impl Api {
    /// The name of the model being served, provided that it is the one `wanted`.
    pub(crate) async fn model(&self, wanted: Option<&str>) -> Result<String, ApiError> {
        let served = self.streams.model().await?;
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
        terms: Terms,
    ) -> Result<Reply, ApiError> {
        let ChatRequest { chat, names, privacy, .. } = request;
        let Caller { id, at_once, permit, .. } = caller;
        let (privacy, repeatable) = (privacy.max(caller.privacy), terms.repeatable);
        let wish =
            Wish { caller: id, at_once, may_start: permit.may_start(), chat, privacy, terms };
        let reply =
            self.streams.open(wish, permit.clone()).await.map_err(|refusal| match refusal {
                Refusal::Invalid { field, message } => names.blame(&field, &message),
                Refusal::Erased => permit.over_quota().unwrap_or_else(|| refusal.into()),
                refusal => refusal.into(),
            })?;
        if repeatable && reply.opened.committed > Position(0) {
            permit.recount_as_repeat();
        }
        Ok(reply)
    }
}
