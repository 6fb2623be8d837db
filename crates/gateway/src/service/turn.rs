//! One turn of a chat, as far as its privacy is concerned. The chat's ids are worked out once, here.

use protocol::cells::RouteRequest;
use protocol::serving::OpenStream;
use protocol::{AccountId, ChatTurn};

/// What a request asks for, beside the privacy that its key gives every turn.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ExtraPrivacy {
    /// Nothing, so the turn need not wait for the directory.
    None,
    /// A stricter level, which the chat's later turns will ask for too.
    ForEveryTurn,
    /// A stricter level, which later turns will lack unless the directory has it on record.
    ToBeRecorded,
}

/// All that the directory is told of a turn.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    account: AccountId,
    pub(super) of_chat: ChatTurn,
    /// The same turn with a third id under which its chat may be on record.
    pub(super) with_third_id: Option<ChatTurn>,
    pub(super) is_first: bool,
    pub(super) has_unknown_history: bool,
    pub(super) extra_privacy: ExtraPrivacy,
}

impl Turn {
    pub(super) fn of(request: &OpenStream, extra_privacy: ExtraPrivacy) -> Self {
        Self {
            account: request.account,
            of_chat: request.turn(),
            with_third_id: request.turn_with_third_id(),
            is_first: request.is_first_turn(),
            has_unknown_history: request.has_unknown_history(),
            extra_privacy,
        }
    }

    pub(super) fn question(self, turn: ChatTurn) -> RouteRequest {
        RouteRequest { account: self.account, claim: None, turn: Some(turn) }
    }
}
