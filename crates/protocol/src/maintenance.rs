//! What an operator's commands ask of one anchor, apart from the ledger. None needs a quorum.

use std::collections::BTreeMap;

use model::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::download::Offer;
use crate::{Address, AnchorId, ClusterId};

/// A request to one anchor. Each is answered by a [`Reply`].
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for an [`Inspection`].
    Inspect,
    /// Ignore this text. It is sent to measure the link.
    Discard(String),
    /// Write the cluster's id in the secrets folder.
    RecordCluster(ClusterId),
    /// Put these certificates and keys, in PEM, in the secrets folder.
    InstallCertificates {
        /// The anchors'.
        anchor: String,
        /// The certificate and key for gateways.
        gateway: String,
    },
    /// The next part of a new draft model.
    DraftModelPart(Vec<u8>),
    /// Offer the parts sent on this link to peers, if they have this digest.
    InstallDraftModel([u8; 32]),
}

/// An inspection if one was asked for, or why the request failed.
pub type Reply = Result<Option<Inspection>, String>;

/// One anchor's state and settings, as `draftmesh doctor` checks them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// Which anchor.
    pub id: AnchorId,
    /// Its clock, in milliseconds since 1970.
    pub clock_ms: u64,
    /// Whether it serves.
    pub serving: bool,
    /// The cluster's anchors, as it knows them.
    pub anchors: BTreeMap<AnchorId, Address>,
    /// Where it tells peers to reach it, once it has joined.
    pub peer_address: Option<Address>,
    /// The fingerprint of its model.
    pub model: Fingerprint,
    /// The fingerprint of its tokenizer.
    pub vocabulary: Fingerprint,
    /// What it offers to peers.
    pub draft_model: Option<Offer>,
}
