//! What an operator's commands ask of one anchor. Those that change the ledger need a quorum.

use std::collections::{BTreeMap, BTreeSet};

use model::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::cells::{Layout, Part};
use crate::download::Catalog;
use crate::{Address, AnchorId, ClusterId, Site};

/// A request to one anchor. Each is answered by a [`Reply`].
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for an [`Inspection`].
    Inspect,
    /// Answered by an inspection that has a `response` to this.
    Challenge([u8; 32]),
    /// Ignore this text. It is sent to measure the link.
    Discard(String),
    /// Write the cluster's id in the secrets folder.
    RecordCluster(ClusterId),
    /// Have the ledger choose a number for a new anchor. Answered by an inspection that has the
    /// number as its `id`.
    Invite {
        /// Where the new anchor will listen.
        address: Address,
        /// The numbers in the inviter's settings, which may be older than the ledger.
        taken: Vec<AnchorId>,
    },
    /// Put these certificates and keys, in PEM, in the secrets folder.
    InstallCertificates {
        /// The authority's certificate, which lists the gateways' names.
        authority: String,
        /// The certificate and key for anchors.
        anchor: String,
        /// The certificate and key for gateways.
        gateway: String,
        /// The fingerprint of each server that a revocation sends them to.
        recipients: BTreeMap<Address, String>,
    },
    /// The old certificates have been revoked since this was recorded, so have the ledger forget it.
    ForgetSurvivors(Survivors),
    /// Fail unless there is room for a model's files of this many bytes.
    CheckRoom(u64),
    /// The next part of a file.
    FilePart(Vec<u8>),
    /// The parts are a draft model. Keep it for installing, if it has this digest.
    StageDraftModel([u8; 32]),
    /// Offer the staged draft models to peers, in place of the present ones.
    InstallDraftModels,
    /// The parts are a file of a new target model. Keep it under this name, if it has this digest.
    StageFile(String, [u8; 32]),
    /// Load the staged files in another process, and keep them for an order if that works. Answered
    /// by an inspection that has their fingerprints.
    TryModel,
    /// Have the ledger change to a model that these anchors have tried. Fails if any other is alive.
    ChangeModel(ModelChange, BTreeSet<AnchorId>),
}

/// The anchors that have been in the cluster since before an anchor was removed, if no certificate
/// has been revoked since. Any other may be the removed server, which still has a good certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivors {
    /// Each one's address.
    pub anchors: BTreeMap<AnchorId, Address>,
    /// Goes up with every order to remove an anchor.
    pub revision: u64,
}

/// An operator's order to serve another target model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelChange {
    /// The order has no effect unless this model is being served, so a late copy of it is harmless.
    pub from: Fingerprint,
    /// The new model.
    pub to: Fingerprint,
    /// The [digest](Self::digest_of) of the draft models that were sent with it. With none, the
    /// present ones stay if they have the new vocabulary.
    pub draft: Option<[u8; 32]>,
}

impl ModelChange {
    /// One digest for the draft models whose files have these, if there are any.
    pub fn digest_of(drafts: &[[u8; 32]]) -> Option<[u8; 32]> {
        (!drafts.is_empty()).then(|| blake3::hash(drafts.as_flattened()).into())
    }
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
    /// Those of them that are witnesses.
    pub witnesses: BTreeSet<AnchorId>,
    /// Those of them that vote.
    pub voters: BTreeSet<AnchorId>,
    /// The site of each of them.
    pub sites: BTreeMap<AnchorId, Site>,
    /// Its cluster, once it has a ledger.
    pub cluster: Option<ClusterId>,
    /// The layout in that ledger, or else in its secrets folder. With none, it would serve on its own.
    pub layout: Option<Layout>,
    /// Whether it is a witness itself, or a node of a directory. It then has no model.
    pub is_witness: bool,
    /// `None` if no anchor has been removed since the last revocation of certificates.
    pub survivors: Option<Survivors>,
    /// The same anchors as its secrets folder records them, whatever has become of the ledger.
    pub survivors_in_folder: Option<BTreeMap<AnchorId, Address>>,
    /// Where it tells peers to reach it, once it has joined.
    pub peer_address: Option<Address>,
    /// How many streams in the whole cluster are running.
    pub unfinished_streams: u32,
    /// The fingerprint of its model.
    pub model: Fingerprint,
    /// The model that its replica of the ledger is changing to, or else the one that it records.
    pub intended_model: Option<Fingerprint>,
    /// The fingerprint of its tokenizer.
    pub vocabulary: Fingerprint,
    /// The number of its certificates' generation.
    pub generation: u32,
    /// The oldest generation that its certificates leave valid.
    pub oldest_valid_generation: u32,
    /// Its server's own certificate, in DER. Showing this proves nothing, since it is public.
    pub server_certificate: Option<Vec<u8>>,
    /// A digest of a [`Request::Challenge`], with a key that only this process has. So two links
    /// that get the same response end at the same anchor.
    pub response: Option<[u8; 32]>,
    /// The addresses at which it has met more than one server since the last revocation.
    pub changed_servers: Vec<Address>,
    /// What it offers to peers.
    pub draft_models: Catalog,
}

impl Inspection {
    /// Which part of a service its cluster is, if any.
    pub fn part(&self) -> Option<Part> {
        self.layout.as_ref()?.part_of(self.cluster?)
    }
}
