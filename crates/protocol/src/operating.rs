//! An operator's requests to list, drain, resume and remove anchors.

use serde::{Deserialize, Serialize};

use crate::{Address, AnchorId, Site};

/// A request about the cluster's anchors. Each can be repeated without harm, and is answered with
/// the list of anchors as it then stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Change nothing.
    List,
    /// Give this anchor no more streams or peers, and move those it has.
    Drain(AnchorId),
    /// Undo a `Drain`, or a `Remove` that has not finished.
    Resume(AnchorId),
    /// Take the next step towards a cluster without this anchor. Repeat until it is not listed.
    Remove(AnchorId),
}

/// One anchor, as an operator's list shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorInfo {
    /// Which anchor.
    pub id: AnchorId,
    /// Where gateways and other anchors reach it.
    pub address: Address,
    /// The site that it is on.
    pub site: Site,
    /// It votes in the ledger.
    pub voter: bool,
    /// It leads the ledger.
    pub leader: bool,
    /// It keeps the ledger and has no model.
    pub witness: bool,
    /// It has been heard from lately.
    pub alive: bool,
    /// It is given no streams.
    pub draining: bool,
    /// How many running streams it owns.
    pub streams: u32,
}

/// Why a request was not carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    /// There is no such anchor.
    #[error("{0} is not in the cluster; `draftmesh anchors list` shows those that are")]
    Unknown(AnchorId),
    /// No other anchor could run the streams.
    #[error("no other anchor is taking streams; start or resume one first")]
    LastAvailable,
    /// One anchor would be left, with no standby.
    #[error("a cluster needs at least two anchors; join another first")]
    TooFew,
    /// The request may or may not have been carried out.
    #[error("the ledger has no quorum")]
    Unavailable,
    /// The anchor's removal has gone too far to be undone.
    #[error(
        "{0} has been removed already; to bring it back, move the files of its --data elsewhere and add it again"
    )]
    Removed(AnchorId),
}
