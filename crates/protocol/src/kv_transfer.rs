//! What anchors say to each other to copy KV blocks.
//!
//! A copy only saves prefill. Any of these messages may be lost, repeated or late, which costs time
//! but changes no token.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AnchorId, BlockDigest, StreamId};

/// A message from the anchor that opened the link. Each is answered by one [`Response`], in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Tells the receiver that it is this stream's standby. Answered by [`Response::Holding`].
    Offer {
        /// The stream.
        stream: StreamId,
        /// Its blocks so far.
        digests: Vec<BlockDigest>,
    },
    /// Keep these in host memory.
    Store(Vec<Block>),
    /// Asks the receiver to send the blocks that it has of this stream.
    Fetch {
        /// Who asks.
        anchor: AnchorId,
        /// The stream.
        stream: StreamId,
        /// Its blocks so far.
        digests: Vec<BlockDigest>,
        /// How many of the first blocks the asker already has.
        skip: usize,
    },
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The standby has a stream's first blocks already, from a shared prefix or an earlier link.
    Holding {
        /// The stream.
        stream: StreamId,
        /// How many of the first blocks it has.
        blocks: usize,
    },
    /// The blocks have arrived.
    Stored,
    /// The receiver will send whichever of the blocks it has.
    Fetching,
}

/// One block of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    /// The stream that it belongs to. Erasing that stream frees the copy.
    pub stream: StreamId,
    /// Its place in the block table.
    pub index: usize,
    /// Its name.
    pub digest: BlockDigest,
    /// What it holds.
    pub copy: BlockCopy,
}

/// What a model exported, with a checksum that ties those bytes to the block's name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockCopy {
    /// A hash of the bytes, keyed by the block's digest.
    pub checksum: [u8; 32],
    /// Use them only through [`verified`](Self::verified).
    pub bytes: Bytes,
}

impl BlockCopy {
    /// The copy of the block that has this digest.
    pub fn new(digest: &BlockDigest, bytes: Vec<u8>) -> Self {
        Self { checksum: blake3::keyed_hash(&digest.0, &bytes).into(), bytes: bytes.into() }
    }

    /// The bytes, if they are intact and were exported under `digest`. The importer computes
    /// `digest` from the committed text and its own model's fingerprint, so this one comparison
    /// detects damaged bytes, the wrong text and the wrong model.
    pub fn verified(&self, digest: &BlockDigest) -> Option<&[u8]> {
        (blake3::keyed_hash(&digest.0, &self.bytes) == self.checksum).then_some(&self.bytes)
    }
}
