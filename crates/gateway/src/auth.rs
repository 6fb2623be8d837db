//! Authentication: API keys, the operator's key, and patrons who have no key.

mod patrons;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use protocol::{CallerId, Privacy};
use secrets::{Grant, Kind, looks_like_key};
use tokio::time::Instant;

pub(crate) use self::patrons::eraser_of;
use crate::http::error::ApiError;
use crate::http::headers::{ASSISTANT, NO_SEARCH, REPEATS_PRIVACY, bearer_token, switch};
use crate::limits::connections::ClientConnection;
use crate::limits::quotas::Permit;
use crate::limits::request_kind::RequestKind;
use crate::request::{end_user, privacy_requests};
use crate::state::Gateway;
use crate::upstream::KnownPage;

const DISPUTED_KEY: &str = "this key was revoked, but the ledger has lost that revocation, so other \
    gateways may accept it; an operator can settle that with `draftmesh anchors choose`";

/// Someone who sent a valid API key, or a patron if the gateway runs with `--patrons`.
#[derive(Clone)]
pub(crate) struct Caller {
    pub(crate) id: CallerId,
    /// When its request arrived, which was before any wait for a link to an anchor.
    pub(crate) arrived: Instant,
    /// The lowest privacy level that its streams get.
    pub(crate) privacy: Privacy,
    /// It has undertaken to ask for this turn's privacy in all later turns too, as the chat page does.
    pub(crate) repeats_privacy: bool,
    /// The cache salt for the user that its headers name.
    pub(crate) end_user: Option<String>,
    /// The refusal of a request for privacy in its query or its headers, where none is read.
    pub(crate) unread_privacy: Option<ApiError>,
    pub(crate) kind: RequestKind,
    pub(crate) permit: Arc<Permit>,
    /// Set if the operator's system prompt, from these settings, is put before its chats. That is
    /// always so for a patron, and for an API key if the request asks for it.
    pub(crate) page: Option<Arc<KnownPage>>,
    /// Whether the page's documents are searched for its question.
    pub(crate) wants_search: bool,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(
        request: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        let arrived = Instant::now();
        gateway.check_no_loss()?;
        let (client, kind) = (ClientConnection::of(request), RequestKind::of(request));
        let repeats_privacy = request.headers.get(REPEATS_PRIVACY).is_some_and(|it| it == "1");
        let end_user = end_user::salt_in(&request.headers);
        let unread_privacy = privacy_requests::check_head(request).err();
        let wants_search = !switch(&request.headers, NO_SEARCH)?;
        if let Some(id) = patrons::caller(request).filter(|_| gateway.patrons) {
            let permit = client.admit_patron(id, kind)?;
            let page = page_for(request, gateway).await?;
            return Ok(Self {
                id,
                arrived,
                privacy: Privacy::Open,
                repeats_privacy,
                end_user,
                unread_privacy,
                kind,
                permit,
                page,
                wants_search,
            });
        }
        let grant = await_grant(request, gateway, Kind::ApiKey).await?.ok_or_else(|| {
            let message = match bearer_token(request).is_some_and(|it| gateway.keys.is_disputed(it))
            {
                true => DISPUTED_KEY,
                false => "send a valid API key, as `Authorization: Bearer KEY` or in `x-api-key`",
            };
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
        })?;
        let (id, privacy) = (grant.caller(), grant.limits.privacy);
        let permit = client.admit(grant, kind)?;
        let page = match switch(&request.headers, ASSISTANT)? {
            true => page_for(request, gateway).await?,
            false => None,
        };
        Ok(Self {
            id,
            arrived,
            privacy,
            repeats_privacy,
            end_user,
            unread_privacy,
            kind,
            permit,
            page,
            wants_search,
        })
    }
}

/// The page's settings, if the request is of a kind that can begin a chat.
async fn page_for(request: &Parts, gateway: &Gateway) -> Result<Option<Arc<KnownPage>>, ApiError> {
    if request.method != Method::POST {
        return Ok(None);
    }
    let page = gateway.service.page().await.map_err(|_| gateway.unavailable())?;
    patrons::check_consent(request, &page)?;
    Ok(Some(page))
}

/// Someone who sent an operator key that is in force, as far as this gateway has heard. That is
/// enough to read the status and its history, which are needed in an outage. Anything else must have
/// the key checked again, by the ledger or by [`Operator::confirm`].
pub struct Operator(pub(crate) CallerId, pub(crate) Arc<Permit>);

impl Operator {
    /// Brings the gateway's keys and page up to date, and fails if this key is no longer in force.
    pub(crate) async fn confirm(&self, gateway: &Gateway) -> Result<(), ApiError> {
        gateway.service.catch_up_fully().await.map_err(|_| gateway.unavailable())?;
        gateway.keys.is_operator(self.0).then_some(()).ok_or_else(Self::refusal)
    }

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
        let grant =
            await_grant(request, gateway, Kind::OperatorKey).await?.ok_or_else(Self::refusal)?;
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

/// Like [`find_grant`], but a key that this gateway has never heard of may have just been added, so
/// the gateway catches up before it rejects one. A revocation is final, and needs no such wait.
async fn await_grant(
    request: &Parts,
    gateway: &Gateway,
    kind: Kind,
) -> Result<Option<Arc<Grant>>, ApiError> {
    if bearer_token(request)
        .is_some_and(|secret| looks_like_key(secret) && !gateway.keys.knows(secret))
    {
        gateway.service.catch_up_fully().await.map_err(|_| gateway.unavailable())?;
    }
    Ok(find_grant(request, gateway, kind))
}

/// The grant for the request's key, if that key is of this `kind` and in force as far as this gateway
/// has heard.
pub(crate) fn find_grant(request: &Parts, gateway: &Gateway, kind: Kind) -> Option<Arc<Grant>> {
    gateway.keys.find(kind, bearer_token(request)?)
}
