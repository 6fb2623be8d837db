//! What anchors say to each other to copy KV blocks.
//!
//! A copy only saves prefill. Any of these messages may be lost, repeated or late, which costs time
//! but changes no token.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AnchorId, BlockDigest, StreamId};

/// No published model's block is near this size.
const MOST_COPY_BYTES: usize = 2 << 30;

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
    /// Keep this in host memory, in place of the stream's last one. Answered by [`Response::Stored`].
    StoreTail(Tail),
    /// Bytes that belong before those of the next request's last copy, which was too long for one message.
    /// This alone has no answer.
    Piece(Bytes),
}

impl Request {
    /// The copies that it carries.
    pub fn blocks(&self) -> &[Block] {
        match self {
            Self::Store(blocks) => blocks,
            Self::StoreTail(tail) => std::slice::from_ref(&tail.block),
            _ => &[],
        }
    }

    fn last_bytes(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Store(blocks) => Some(&mut blocks.last_mut()?.copy.bytes),
            Self::StoreTail(tail) => Some(&mut tail.block.copy.bytes),
            _ => None,
        }
    }

    /// The messages that carry it. If its copies take more than `most_bytes`, the last goes ahead in
    /// [pieces](Self::Piece) of a quarter of that.
    pub fn into_messages(mut self, most_bytes: usize) -> Vec<Self> {
        let bytes: usize = self.blocks().iter().map(|block| block.copy.bytes.len()).sum();
        let mut messages = Vec::new();
        while let Some(rest) = self.last_bytes().filter(|it| bytes > most_bytes && !it.is_empty()) {
            messages.push(Self::Piece(rest.split_to(rest.len().min(most_bytes / 4))));
        }
        messages.push(self);
        messages
    }

    /// Undoes [`Self::into_messages`], one message at a time. `pieces` holds those that have come so far.
    pub fn join(mut self, pieces: &mut Vec<u8>) -> Option<Self> {
        if let Self::Piece(piece) = &self {
            // A copy that loses a piece fails its checksum.
            if pieces.len() < MOST_COPY_BYTES {
                pieces.extend_from_slice(piece);
            }
            return None;
        }
        let mut whole = std::mem::take(pieces);
        if let Some(rest) = self.last_bytes().filter(|_| !whole.is_empty()) {
            whole.extend_from_slice(rest);
            whole.shrink_to_fit();
            *rest = whole.into();
        }
        Some(self)
    }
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

/// The part of a stream's last block that has been filled. Only a model with long blocks has these copied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// Its digest covers just these tokens and those before them.
    pub block: Block,
    /// How many of the block's tokens it holds.
    pub tokens: usize,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_that_is_too_long_goes_in_pieces_and_it_is_joined_again() {
        let block = |bytes: usize| {
            let digest = BlockDigest([1; 32]);
            let copy = BlockCopy::new(&digest, (0..bytes).map(|it| it as u8).collect());
            Block { stream: StreamId(1), index: 0, digest, copy }
        };
        let mut pieces = Vec::new();
        for (request, count) in [
            (Request::Store(vec![block(100), block(950)]), 5),
            (Request::Store(vec![block(100), block(900)]), 1),
            (Request::StoreTail(Tail { block: block(2001), tokens: 7 }), 10),
        ] {
            let messages = request.clone().into_messages(1000);
            assert_eq!(messages.len(), count);
            assert!(messages.iter().all(|it| crate::encode(it).len() < 1200));
            let joined = messages.into_iter().filter_map(|it| it.join(&mut pieces));
            assert_eq!(Vec::from_iter(joined), [request]);
        }
    }
}
