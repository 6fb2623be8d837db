//! Why an anchor or a witness stops.

use model::Fingerprint;
use protocol::Address;

/// Why an anchor cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An address is taken, or is not this machine's.
    #[error("cannot listen at {address}: {reason}; give {flag} a free address of this machine")]
    Listen {
        /// The setting at fault.
        flag: &'static str,
        /// Its value.
        address: Address,
        /// What the network said.
        reason: std::io::Error,
    },
    /// Its replica of the ledger has stopped.
    #[error(transparent)]
    Ledger(#[from] replication::Error),
    /// This anchor's model is not the one that the cluster serves: either the cluster has changed
    /// its model, or this anchor's file has changed.
    #[error(
        "the cluster serves a model with another fingerprint; restore any setting of the model that \
         you changed here, or run `draftmesh invite` for this server on another"
    )]
    OtherModel {
        /// This anchor's model.
        own: Fingerprint,
        /// The cluster's.
        served: Fingerprint,
        /// The digest of the draft model that was ordered with it.
        draft: Option<[u8; 32]>,
    },
    /// The anchors were restarted with another model's file while replies were running.
    #[error(
        "the previous model has replies to finish ({streams}), so nothing was changed; start every \
         anchor with that model, let them finish, and then change it. \
         To give them up instead, add --cancel-replies-of {model}"
    )]
    UnfinishedReplies {
        /// How many.
        streams: u32,
        /// The previous model.
        model: Fingerprint,
    },
    /// A pass has taken so long that it will never end.
    #[error(
        "the model has not finished a pass of {tokens} tokens in {seconds} s, so this anchor stops and \
         leaves its streams to the others; check the machine's memory and devices, and start it again"
    )]
    Hung {
        /// The size of the pass.
        tokens: usize,
        /// How long it was given.
        seconds: u64,
    },
    /// A task that should run for ever has ended. This is a bug.
    #[error("a part of the anchor stopped; please report this, with the log")]
    Broken,
}
