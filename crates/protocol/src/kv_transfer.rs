//! What anchors say to each other to copy KV blocks.
//!
//! A copy is a hint. Any of these messages may be lost, repeated or late, which costs only time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AnchorId, BlockDigest, StreamId};

/// From the anchor that dialled. Each is answered by one [`Response`], in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// You are this stream's standby. Answered by [`Response::Holding`].
    Offer {
        /// The stream.
        stream: StreamId,
        /// Its blocks so far.
        digests: Vec<BlockDigest>,
    },
    /// Keep these in host memory.
    Store(Vec<Block>),
    /// Send me what you have of this stream's blocks.
    Fetch {
        /// Who asks.
        anchor: AnchorId,
        /// The stream.
        stream: StreamId,
        /// Its blocks so far.
        digests: Vec<BlockDigest>,
        /// How many of the first are not needed.
        skip: usize,
    },
}

/// To the anchor that dialled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The standby has a stream's first blocks already, from a shared prefix or an earlier link.
    Holding {
        /// The stream.
        stream: StreamId,
        /// How many.
        blocks: usize,
    },
    /// The blocks have arrived.
    Stored,
    /// What there is of the blocks will be sent.
    Fetching,
}

/// One block of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    /// The stream, with which it is erased.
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

    /// The bytes, if they are intact and were exported under `digest`. The importer works that out
    /// from the committed text and its own fingerprint, so one comparison checks all three.
    pub fn verified(&self, digest: &BlockDigest) -> Option<&[u8]> {
        (blake3::keyed_hash(&digest.0, &self.bytes) == self.checksum).then_some(&self.bytes)
    }
}
