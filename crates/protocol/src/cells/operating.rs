//! An operator's requests to list, add, drain and remove cells.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Layout;
use super::enrolment::CellStatus;
use super::lost_keys::LostKeys;
use crate::{Address, CellId, ClusterId};

/// Whose secrets a directory has, and so which cluster may found a service there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecretsOrigin {
    /// They were copied from this cluster.
    Cluster(ClusterId),
    /// The command that made them also adds the first cell, so that needs no check.
    Unchecked,
    /// They were copied before any cluster was founded, so a service may be using them by now.
    Unknown,
}

impl SecretsOrigin {
    /// Whether `cluster`, which no directory has enrolled, may be the first cell.
    pub fn admits(self, cluster: ClusterId) -> bool {
        [Self::Unchecked, Self::Cluster(cluster)].contains(&self)
    }
}

/// A request to a node of the directory. Each can be repeated without harm, and is answered with a
/// [`ServiceStatus`] or a [`CellsError`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellsRequest {
    /// Change nothing.
    List,
    /// Add the cluster that has anchors at these addresses, or tell the directory where a cell now is.
    /// A directory that has no cells takes over the whole service, if the cluster belongs to one.
    Add(Vec<Address>),
    /// Change one cell.
    Change(CellId, CellChange),
    /// Forget a cell, and take new idempotency keys at once although they may be repeats of that cell's.
    /// From link version 15.
    ForgetAcceptingRepeats(CellId),
}

/// An operator's change to a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellChange {
    /// Send it no more streams.
    Drain,
    /// Undo a `Drain`.
    Resume,
    /// Drain it for good. The directory forgets it by itself, once its replies have expired.
    Remove,
    /// Forget it, since it is lost, once other cells have what is known of it. Its replies count as erased.
    Forget,
    /// Say whether it answers requests for the model `default`.
    SetDefault(bool),
}

/// The whole service, as an operator's list shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceStatus {
    /// The layout, once the request has been carried out.
    pub layout: Layout,
    /// The cell that the request added or found, if it was an `Add`.
    pub added: Option<CellId>,
    /// What each cell has just said, or why it has not.
    pub cells: BTreeMap<CellId, Result<CellStatus, String>>,
    /// The directory answers no gateway until it has read these cells' records.
    pub awaited: Vec<CellId>,
    /// How many claims the directory holds.
    pub claims: u64,
    /// Why the directory refuses new idempotency keys, if it does. This travels beside the rest.
    #[serde(skip)]
    pub lost_keys: LostKeys,
}

/// Why a request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CellsError {
    /// There is no such cell.
    #[error("{0} is not in the service; `draftmesh cells list` shows those that are")]
    Unknown(CellId),
    /// New requests would have nowhere to go.
    #[error(
        "no other cell takes requests for the model `default`; add or resume one first, or make \
         another a default cell"
    )]
    LastDefault,
    /// The cell has yet to serve.
    #[error("{0} is still joining; wait for that, or remove it")]
    Joining(CellId),
    /// A removal cannot be undone.
    #[error("{0} is being removed; once it has gone, it can be added again")]
    Leaving(CellId),
    /// The directory may not know of every cell yet, so it cannot number a new one or change an old one.
    #[error(
        "the directory is still reading its cells; `draftmesh cells list` shows which it awaits"
    )]
    Importing,
    /// The cluster has another directory.
    #[error("that cluster is a cell of another directory")]
    OtherService,
    /// The cluster has the id that all lone anchors share unless they are given one, and so has another cell.
    #[error(
        "that lone anchor cannot be told from {0}; start it afresh, with a folder from `draftmesh secrets \
         copy --no-standby`"
    )]
    SameId(CellId),
    /// No anchor of the cluster answered, for this reason.
    #[error("cannot reach that cluster: {0}")]
    Unreachable(String),
    /// The request may or may not have been carried out.
    #[error("the directory has no quorum")]
    Unavailable,
    /// What the directory knows of the cell would be lost with the directory.
    #[error(
        "no other cell has taken over the idempotency keys, private chats and daily totals of {0}; \
         start or add one, and run this again"
    )]
    NotHandedOver(CellId),
    /// The anchor at this address is in another cluster than the others that were named.
    #[error("{0} is not in the same cluster as the other addresses; add one cluster at a time")]
    SeveralClusters(Address),
    /// The cluster would found a second service with the keys of the first.
    #[error(
        "this directory's secrets may be those of another cluster, which no revocation would reach; add \
         that cluster first, or any cell of its service. If all of them are gone, `draftmesh restore` \
         a backup. If there never was another, found the directory anew, with a folder that `draftmesh \
         secrets copy` makes from that of one of this cluster's anchors"
    )]
    NotFirst,
    /// The cluster was this cell, and would serve replies that have been reported as erased.
    #[error(
        "that cluster was {0}, and still has replies that count as erased; add it once they have \
         expired, or start it afresh"
    )]
    HasErasedReplies(CellId),
    /// One name would stand for two models.
    #[error(
        "{0} serves another model under the same name; give this one the same file and settings, or \
         another --model-name"
    )]
    NameTaken(CellId),
    /// A cell has seen commits that the directory lacks.
    #[error(
        "the directory was rolled back, and lacks confirmed writes; put its later disks back, or accept \
         the loss with `draftmesh anchors choose NUMBER --directory`"
    )]
    RolledBack,
    /// This cell does not answer, and may have the only copies of a lost cell's claims.
    #[error(
        "{0} may have the only record of the lost cell's idempotency keys, and does not answer; start it, \
         or forget it first"
    )]
    KeeperSilent(CellId),
}
