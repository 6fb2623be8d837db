//! The ids and messages that pass between nodes.

mod cache_scope;
pub mod cells;
pub mod changes;
pub mod cluster;
pub mod documents;
pub mod download;
pub mod drafting;
pub mod export;
pub mod history;
pub mod holdings;
mod ids;
pub mod integrity;
pub mod keys;
pub mod kv_transfer;
mod load;
pub mod maintenance;
pub mod operating;
mod ownership;
pub mod page;
pub mod pieces;
mod privacy;
pub mod report;
pub mod server_requests;
pub mod serving;
mod site;
pub mod terminals;
pub mod usage;
pub mod versioned;

pub use cache_scope::{BlockDigest, CacheScope};
pub use ids::{
    AccountId, Address, AnchorId, CallerId, CellId, ChatId, ClusterId, Epoch, JobId, JoinTokenId,
    Position, StreamId,
};
pub use load::{LoadReport, MeanPass, PeerShare, PeerSupply, SpeedUp};
pub use ownership::{Append, ChoiceRank, OwnedStream, StandbyStream};
pub use privacy::{
    AccessChoice, CellChoices, ChatTurn, PeerAccess, Privacy, RevisedChoice, SavedAccess,
    StreamPrivacy,
};
pub use site::{BadSiteName, Site, vital_sites};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Bytes that are not a message.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// A message's bytes on the wire.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("every message can be encoded")
}

/// The length of [`encode`]'s result.
pub fn encoded_len(message: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
        .expect("every message can be encoded")
}

/// The message that `bytes` hold.
pub fn decode<M: DeserializeOwned>(bytes: &[u8]) -> Result<M, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// A one-way hash of a value's encoding. Digests for different purposes are unrelated.
pub fn digest<const BYTES: usize>(purpose: &str, value: &impl Serialize) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    hasher.update(&encode(value)).finalize_xof().fill(&mut bytes);
    bytes
}
