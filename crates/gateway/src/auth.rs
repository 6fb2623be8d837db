//! Authentication: API keys, the operator's key, and patrons who have no key.

mod patrons;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use protocol::page::Page;
use protocol::{CallerId, Privacy};
use secrets::{Grant, Kind};

use crate::ApiError;
use crate::limits::connections::ClientConnection;
use crate::limits::quotas::Permit;
use crate::limits::request_kind::RequestKind;
use crate::openai::headers::bearer_token;
use crate::state::Gateway;

/// Someone who sent a valid API key, or a patron if the gateway runs with `--patrons`.
#[derive(Clone)]
pub(crate) struct Caller {
    pub(crate) id: CallerId,
    /// The lowest privacy level that its streams get.
    pub(crate) privacy: Privacy,
    pub(crate) permit: Arc<Permit>,
    /// Set if the operator's system prompt, from these settings, is put before its chats. That is
    /// always so for a patron, and for an API key if the request asks for it.
    pub(crate) page: Option<Arc<Page>>,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(
        request: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let (client, kind) = (ClientConnection::of(request), RequestKind::of(request));
        if let Some(id) = patrons::caller(request).filter(|_| gateway.patrons) {
            let permit = client.admit_patron(id, kind)?;
            let page = Some(gateway.upstream.page().await?);
            return Ok(Self { id, privacy: Privacy::Open, permit, page });
        }
        let grant = find_grant(request, gateway, Kind::ApiKey).ok_or_else(|| {
            let message = "send a valid API key, as `Authorization: Bearer KEY`";
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
        })?;
        let (id, privacy) = (grant.caller(), grant.limits.privacy);
        let permit = client.admit(grant, kind)?;
        let page = match request.headers.contains_key("x-draftmesh-assistant") {
            true => Some(gateway.upstream.page().await?),
            false => None,
        };
        Ok(Self { id, privacy, permit, page })
    }
}

/// Someone who sent an operator key that is in force, as far as this gateway has heard. That is
/// enough to read the dashboard. A change must name the key, for the ledger to check it again.
pub struct Operator(pub(crate) CallerId, pub(crate) Arc<Permit>);

impl Operator {
    pub(crate) fn refusal() -> ApiError {
        let message = "send the operator's key, as `Authorization: Bearer KEY`";
        ApiError::new(StatusCode::UNAUTHORIZED, "invalid_operator_key", message)
    }
}

impl FromRequestParts<Arc<Gateway>> for Operator {
    type Rejection = ApiError;

    async fn from_request_parts(
        request: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let grant = find_grant(request, gateway, Kind::OperatorKey).ok_or_else(Self::refusal)?;
        let caller = grant.caller();
        ClientConnection::of(request)
            .admit(grant, RequestKind::New)
            .map(|permit| Self(caller, permit))
    }
}

/// Identifies who sent the request, without charging any quota: its API key, or one id that stands
/// for all patrons.
pub(crate) fn key_or_patrons(request: &Parts, gateway: &Gateway) -> Option<CallerId> {
    let patron = patrons::caller(request).filter(|_| gateway.patrons).map(CallerId::account);
    patron.or_else(|| Some(find_grant(request, gateway, Kind::ApiKey)?.caller()))
}

/// The grant for the request's key, if that key is in force and of this `kind`.
pub(crate) fn find_grant(request: &Parts, gateway: &Gateway, kind: Kind) -> Option<Arc<Grant>> {
    gateway.keys.find(kind, bearer_token(request)?)
}
