//! A request for a completion, on its way to a cell.

use protocol::serving::{OpenStream, Opened};
use tokio::time::Instant;

use super::holder::Holder;
use super::turn::{ExtraPrivacy, Turn};
use crate::history::{Asked, History};
use crate::routing::candidates::Candidates;
use crate::routing::names::StreamName;
use crate::upstream::{LiveTurn, Reading, Strays};

/// A request for a completion, with what decides how it is routed.
pub(crate) struct Opening {
    pub(crate) request: OpenStream,
    pub(crate) name: StreamName,
    pub(crate) extra_privacy: ExtraPrivacy,
    /// The part of its history for which no one has vouched.
    pub(crate) history: History,
    /// Set if its replies may be looked for in later turns' histories.
    pub(crate) asked: Option<Asked>,
}

/// An opening on its way from cell to cell.
pub(super) struct Attempt {
    pub(super) opening: Opening,
    pub(super) turn: Turn,
    pub(super) reading: Reading,
    pub(super) live_turn: Option<LiveTurn>,
    pub(super) has_been_sent: bool,
    pub(super) strays: Strays,
}

impl Attempt {
    pub(super) fn candidates(&self) -> Candidates {
        Candidates::of(
            &self.opening.request,
            self.live_turn.as_ref().map(LiveTurn::chat),
            Instant::now(),
        )
    }
}

/// Every choice of a completion, and where it is.
pub(super) type Placed = (Holder, Vec<Opened>);
