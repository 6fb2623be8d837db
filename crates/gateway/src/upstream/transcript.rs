//! A stream's committed tokens, put together from deliveries that may repeat or skip.

use model::Finish;
use protocol::Position;
use protocol::serving::{Delivery, DraftCounts, End, Piece};

/// Why a reply will never be complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum StreamError {
    #[error("this stream was cancelled or abandoned before it finished")]
    Cancelled,
    #[error("this stream's server was lost, and no other has room for so long a text")]
    NoRoom,
    #[error("this stream has been erased")]
    Erased,
    #[error("the anchors gave conflicting accounts of this stream")]
    Contradicted,
    #[error("the model's logits were NaN or infinite; its file is probably damaged")]
    InvalidLogits,
}

/// A gap-free prefix of a reply, which only grows. The model's context bounds it, however far
/// behind its readers are.
#[derive(Default)]
pub(super) struct Transcript {
    pieces: Vec<Piece>,
    end: Option<Result<(Finish, DraftCounts), StreamError>>,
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
    pub(super) fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    pub(super) fn length(&self) -> Position {
        Position::after(&self.pieces)
    }

    pub(super) fn end(&self) -> Option<Result<(Finish, DraftCounts), StreamError>> {
        self.end
    }

    pub(super) fn abort(&mut self, why: StreamError) {
        self.end = Some(Err(why));
    }

    pub(super) fn add(&mut self, delivery: Delivery) -> Merge {
        let Delivery { from, pieces, end, .. } = delivery;
        let Some(known) = self.pieces.get(from.index()..) else { return Merge::Gap };
        let grows = pieces.len() > known.len();
        let agrees = known.iter().zip(&pieces).all(|(known, piece)| known == piece);
        let ends_in_time = match end {
            None => true,
            // The last token's event carries the finish, so that token must not have left yet.
            Some(End::Finished(..)) => grows,
            Some(End::Cancelled | End::NoRoom) => pieces.len() >= known.len(),
        };
        if !(agrees && ends_in_time) {
            return Merge::Contradiction;
        }
        let repeated = known.len();
        self.pieces.extend(pieces.into_iter().skip(repeated));
        self.end = end.map(|end| match end {
            End::Finished(Finish::InvalidLogits, _) => Err(StreamError::InvalidLogits),
            End::Finished(finish, drafts) => Ok((finish, drafts)),
            End::Cancelled => Err(StreamError::Cancelled),
            End::NoRoom => Err(StreamError::NoRoom),
        });
        match (self.end, grows) {
            (Some(_), _) => Merge::Ended,
            (None, true) => Merge::Grew,
            (None, false) => Merge::Repeat,
        }
    }
}
