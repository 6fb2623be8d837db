//! What a command that runs on a server asks of an anchor about its keys, its [export](crate::export) and its log.

use model::SettingValues;
use serde::{Deserialize, Serialize};

use crate::changes::ChangeCount;
use crate::cluster::MembershipId;
use crate::export::{EmbeddingDigests, Export, ServerChange};
use crate::holdings::{Holdings, Withdrawals};
use crate::keys::{Grants, KeyRefusal};
use crate::{AccessChoice, Address, StreamId, usage};

/// Why an anchor refuses a [`Request::ReadLedger`] that knows of a later membership. Commands recognise these words.
pub const OLD_COPY: &str = "its ledger is an old copy, or is not the one that this secrets folder \
    was used with; run this on another server";

/// What a command that runs on a server asks of an anchor. Each is answered by a [`Reply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the export in the anchor's secrets folder. This needs no quorum.
    ReadFolder,
    /// The same, for a founding that will import it. No command may edit that export afterwards.
    CloseFolder,
    /// Asks for an export with every change that has been committed.
    ReadLedger {
        /// The membership that the command's own folder records, if its cluster has several anchors.
        /// No anchor from before it may answer, since a restored pilot would confirm changes that the
        /// cluster never hears of.
        known: Option<MembershipId>,
    },
    /// Has the ledger add or revoke a key. Send it on a link that has answered `ReadLedger`.
    Change(ServerChange),
    /// Reads the daily totals, or adds to them. Send it on such a link too.
    Usage(usage::Request),
    /// Asks what the anchor's log holds, with the replies from this one on. This needs no quorum. It and the
    /// next three need link version 15.
    ReadHoldings(StreamId),
    /// Asks for the revocations that running gateways know of and the anchor lacks. This needs no quorum.
    ReadGateways,
    /// Has the ledger commit those of these that it lacks.
    Repeat(Box<Withdrawals>),
    /// Has the ledger record that an operator accepts the loss of whatever it lacks.
    AcceptLoss,
    /// Asks for the gateways' certificates in the anchor's secrets folder, without their key. This needs link
    /// version 15, and no quorum.
    ReadCertificates,
    /// Asks for the strictest `privacy` and `share-model` that the anchor knows to bind its service. This needs
    /// link version 15, and no quorum.
    ReadAccessChoice,
    /// Has a founding take this choice over too. This needs link version 15.
    InheritAccessChoice(AccessChoice),
    /// Asks for the members that the anchor's secrets folder lists. This needs link version 15, and no ledger.
    ReadMembers,
    /// Asks for the digests of the embedding models in the anchor's replica. This needs link version 15.
    ReadEmbeddingModels,
    /// A `ReadLedger` whose answer leaves out the keys and the page. This needs link version 16.
    ReadLedgerId {
        /// As in a `ReadLedger`.
        known: Option<MembershipId>,
    },
    /// Asks for the settings with which the cluster's model was loaded. This needs no quorum.
    ReadModelSettings,
}

/// An anchor's answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// To `ReadFolder` and `CloseFolder`.
    Folder(Export),
    /// To `ReadLedger`.
    Ledger(Export, ChangeCount),
    /// To `Change`, `Repeat` and `AcceptLoss`.
    Changed(Result<(), KeyRefusal>),
    /// Why the anchor has no answer. A change may still be made.
    Failed(String),
    /// To `Usage`.
    Usage(usage::Sheets),
    /// To `ReadHoldings`.
    Holdings(Holdings),
    /// To `ReadGateways`.
    Revocations(Grants),
    /// To `ReadCertificates`. Each is in DER.
    Certificates(Vec<Vec<u8>>),
    /// To `ReadAccessChoice` and `InheritAccessChoice`.
    AccessChoice(AccessChoice),
    /// To `ReadMembers`.
    Members(Vec<Address>),
    /// To `ReadEmbeddingModels`.
    EmbeddingModels(EmbeddingDigests),
    /// To `ReadModelSettings`. It is `None` if the ledger has recorded no model, and the node has loaded none.
    ModelSettings(Option<SettingValues>),
}
