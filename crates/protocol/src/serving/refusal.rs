//! Why a gateway's request was not carried out.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Limit;
#[cfg(doc)]
use super::{OpenStream, StreamAction};

/// Why there is no stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request can never be served.
    #[error("{message}")]
    Invalid {
        /// The field of the request that is at fault.
        field: String,
        /// What is wrong with it.
        message: String,
    },
    /// The request does not fit in the model's context.
    #[error("{message}")]
    TooLong {
        /// The field of the request to shorten.
        field: String,
        /// A message that says by how much it is too long.
        message: String,
    },
    /// The request names a model that is not served.
    #[error("there is no such model; this service has `{served}`")]
    UnknownModel {
        /// The names of the models that are served.
        served: String,
    },
    /// The stream exists, but was started by a different request with the same idempotency key.
    #[error("this idempotency key was used for a different request")]
    Conflict,
    /// The stream has been erased. A [`StreamAction`] also gets this if there never was one.
    #[error("this stream has been erased, has expired, or was lost with its servers")]
    Erased,
    /// There is no room, for anyone or for this caller.
    #[error("the service is full: {limit}")]
    Full {
        /// What there is no more of.
        limit: Limit,
        /// When there is likely to be room.
        retry_after: Duration,
    },
    /// The caller has as many streams running as it may.
    #[error("you may have {at_once} streams running at once; wait for one, or cancel it")]
    OverQuota {
        /// As in the [`OpenStream`].
        at_once: NonZeroU32,
    },
    /// There is no answer for now, as when an anchor cannot reach a quorum. The stream may or may not have
    /// been opened.
    #[error("the servers that this request needs did not answer in time; try again")]
    Unavailable,
    /// The caller's key has been revoked, although its gateway had not heard of that.
    #[error("this API key has been revoked")]
    Revoked,
    /// The request was only to find its stream, and the ledger has no trace of one.
    #[error("this stream has been erased or lost, or was never started")]
    Unknown,
    /// The cell has no record of the stream, and will never make one under the request's routing. The
    /// gateway must route the request again.
    #[error("no cell would take this request")]
    Fenced,
}

impl Refusal {
    /// The refusal of a request for a model that is not among those `served`.
    pub fn unknown_model(served: impl IntoIterator<Item = String>) -> Self {
        Self::UnknownModel { served: Vec::from_iter(served).join("`, `") }
    }
}
