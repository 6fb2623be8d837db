//! What a gateway asks the directory before it starts or erases a stream, and what it then shows the cell.
//!
//! A stream whose id comes from an idempotency key could be sent to any cell, so the directory holds a
//! [`Claim`] for it. A cell makes a record of such a stream only under a claim that it has not *fenced*,
//! and fences a claim only if it has no record. A claim moves only once its cell has answered
//! [`Fenced`](crate::serving::Refusal::Fenced), and never because of a timeout. So no two cells ever have
//! a record of one stream.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AccountId, CellId, ChatTurn, Privacy, StreamId};

/// The directory's word that only one cell may have a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The generation of the directory, as in its layout.
    pub generation: u64,
    /// Each claim of a generation has a higher number than the one before.
    pub number: u64,
    /// The cell. If the directory has forgotten it, the stream counts as erased.
    pub cell: CellId,
}

/// A record about all the idempotency keys of a cell that was forgotten unread. It is kept as a claim on that
/// cell, and so is handed over, imported and released as the cell's own claims would have been.
#[derive(Clone, Copy, Debug)]
pub enum LostClaims {
    /// Some may have had no spare copy, so any key that has no claim may be a repeat.
    Unknown,
    /// An operator has accepted that such a repeat gets a new reply.
    Accepted,
}

impl LostClaims {
    /// The id under which this is recorded for `cell`.
    pub fn of(self, cell: CellId) -> StreamId {
        StreamId(u128::from(cell.0) << 1 | self as u128).handed_over()
    }
}

/// A gateway's question to the directory. It can be repeated without harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteRequest {
    /// Who asks. This account is charged for whatever the directory has to keep.
    pub account: AccountId,
    /// Set if the stream's id does not say which cell has it.
    pub claim: Option<ClaimRequest>,
    /// Set if a stream may be started. A level that is stricter than the key's is remembered.
    pub turn: Option<ChatTurn>,
}

/// Asks which cell has a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimRequest {
    /// Any choice of the completion.
    pub stream: StreamId,
    /// The cell to claim it for, if it has no claim. With `None`, no claim is made.
    pub cell: Option<CellId>,
    /// A claim that its cell has answered with `Fenced`, and that may therefore be replaced.
    pub fenced: Option<Claim>,
}

/// The directory's answer. A gateway that needs no claim and has no answer uses the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routing {
    /// The generation of the directory that answered. One that has been replaced misses later private chats.
    pub generation: Option<u64>,
    /// The stream's claim, which may be on another cell than was asked for.
    pub claim: Option<Claim>,
    /// The strictest level that the chat has had. If it is not known, the stream runs as private.
    pub chat_privacy: Option<Privacy>,
}

impl Routing {
    /// The first ledger version in which a stream's level can be pending.
    pub const FIRST_WITH_PENDING_LEVELS: u32 = 22;
    /// A stream whose level has been pending for this long is private for good.
    pub const LEVEL_TIMEOUT: Duration = Duration::from_secs(2);

    /// What a cell is sent for [`ChatLevel::Pending`].
    pub fn pending(generation: u64) -> Self {
        Self { generation: Some(generation), ..Self::default() }
    }

    /// Whether this is what [`Self::pending`] gives.
    pub fn is_pending(self) -> bool {
        self.generation.map(Self::pending) == Some(self)
    }
}

/// What a gateway knows of a chat's level. A [`Routing`] has the same form for `Pending` as for `Lost`, so the
/// gateway works with this type, and converts only at its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChatLevel {
    /// The directory is being asked. Its answer is sent to the cell [afterwards](crate::serving::FromGateway::Level).
    Pending {
        /// The generation of that directory.
        generation: u64,
    },
    /// The directory has answered.
    Known {
        /// The generation of that directory.
        generation: u64,
        /// The strictest level that the chat has had.
        privacy: Privacy,
    },
    /// The directory has answered that it may have lost the chat's record.
    Lost {
        /// The generation of that directory.
        generation: u64,
    },
    /// No answer has come.
    Unanswered,
}

impl ChatLevel {
    /// What an `answer` from the directory says.
    pub fn of(answer: Routing) -> Self {
        match (answer.generation, answer.chat_privacy) {
            (Some(generation), Some(privacy)) => Self::Known { generation, privacy },
            (Some(generation), None) => Self::Lost { generation },
            (None, _) => Self::Unanswered,
        }
    }

    /// What a cell is sent for a stream that has no claim.
    pub fn for_cell(self) -> Routing {
        match self {
            Self::Pending { generation } => Routing::pending(generation),
            Self::Known { generation, privacy } => {
                Routing { generation: Some(generation), claim: None, chat_privacy: Some(privacy) }
            }
            Self::Lost { .. } | Self::Unanswered => Routing::default(),
        }
    }
}
