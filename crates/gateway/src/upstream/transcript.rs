//! A stream's committed tokens, put together from deliveries that may repeat or skip.

use std::sync::Arc;

use model::Finish;
use protocol::Position;
use protocol::integrity::{Checked, checksum, verify};
use protocol::serving::{Delivery, DraftCounts, End, Piece, Prefill, Summary};
use serde::Serialize;

/// Why a reply will never be complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
pub(crate) enum StreamError {
    #[error("this stream was cancelled before it finished")]
    Cancelled,
    #[error("every server that ran this request crashed, so it was ended; do not send it again")]
    Deadly,
    #[error("this stream has been erased, has expired, or was lost with its servers")]
    Erased,
    #[error("the anchors gave conflicting accounts of this stream")]
    Contradicted,
    #[error("the model's logits were NaN or infinite; its file is probably damaged")]
    InvalidLogits,
    #[error("the reply reached a part of its schema that takes too much time or memory to follow")]
    GrammarLimit,
}

impl StreamError {
    /// The error that callers get for a reply that ended this way, if it is one.
    pub(crate) fn of(finish: Finish) -> Option<Self> {
        match finish {
            Finish::Stop | Finish::Length => None,
            Finish::GrammarLimit => Some(Self::GrammarLimit),
            Finish::InvalidLogits => Some(Self::InvalidLogits),
        }
    }
}

/// A [`Piece`] in its encoded form. With log probabilities, that takes a seventh of the memory of
/// the decoded value. Its checksum comes last, in the same allocation.
#[derive(Clone)]
pub(crate) struct PackedPiece(Arc<[u8]>);

impl PackedPiece {
    pub(crate) fn new(piece: &Piece) -> Self {
        let mut bytes = protocol::encode(piece);
        bytes.extend(checksum(&bytes).to_le_bytes());
        Self(bytes.into())
    }

    /// Stops this gateway if the piece has gone bad in its memory.
    pub(crate) fn unpack(&self) -> Piece {
        let (bytes, expected) = self.0.split_last_chunk().expect("it has a checksum");
        verify(checksum(&bytes).to_le_bytes() == *expected);
        protocol::decode(bytes).expect("it was encoded here")
    }
}

/// A gap-free prefix of a reply, which only grows. The model's context bounds it, however far
/// behind its readers are.
#[derive(Default)]
pub(super) struct Transcript {
    pieces: Vec<PackedPiece>,
    end: Checked<Option<Result<(Finish, DraftCounts), StreamError>>>,
    pub(super) summary: Checked<Option<Summary>>,
    /// What the stream's owner last said of its prefill.
    pub(super) prefill: Option<Prefill>,
}

/// The result of merging a delivery into a transcript. Only `Grew` and `Ended` changed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Merge {
    Grew,
    Ended,
    Repeat,
    Gap,
    Contradiction,
}

impl Transcript {
    pub(super) fn pieces(&self) -> &[PackedPiece] {
        &self.pieces
    }

    pub(super) fn length(&self) -> Position {
        Position::after(&self.pieces)
    }

    pub(super) fn end(&self) -> Option<Result<(Finish, DraftCounts), StreamError>> {
        *self.end.verified()
    }

    pub(super) fn abort(&mut self, why: StreamError) {
        self.end = Checked::new(Some(Err(why)));
    }

    pub(super) fn add(&mut self, delivery: Delivery) -> Merge {
        let Delivery { from, pieces, end, .. } = delivery;
        let Some(known) = self.pieces.get(from.index()..) else { return Merge::Gap };
        let grows = pieces.len() > known.len();
        let agrees = known.iter().zip(&pieces).all(|(known, piece)| known.unpack() == *piece);
        let ends_in_time = match end {
            None => true,
            Some(End::Cancelled | End::Deadly | End::Finished(Finish::GrammarLimit, _)) => {
                pieces.len() >= known.len()
            }
            // A finish must arrive together with the last token, because that token's event carries
            // the finish reason.
            Some(End::Finished(..)) => grows,
        };
        if !(agrees && ends_in_time) {
            return Merge::Contradiction;
        }
        let repeated = known.len();
        self.pieces.extend(pieces[repeated.min(pieces.len())..].iter().map(PackedPiece::new));
        self.end = Checked::new(end.map(|end| match end {
            End::Finished(finish, drafts) => {
                StreamError::of(finish).map_or(Ok((finish, drafts)), Err)
            }
            End::Cancelled => Err(StreamError::Cancelled),
            End::Deadly => Err(StreamError::Deadly),
        }));
        match (*self.end, grows) {
            (Some(_), _) => Merge::Ended,
            (None, true) => Merge::Grew,
            (None, false) => Merge::Repeat,
        }
    }
}

#[cfg(test)]
mod tests;
