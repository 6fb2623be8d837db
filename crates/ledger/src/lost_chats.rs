//! What a ledger does while it may lack records of private chats.
//!
//! It holds the record of [`LOST_CHATS`] for a day, which is as long as any lost record would have lasted. A chat
//! that goes on in that time is recorded as private, and from then on is like any other private chat.

use protocol::cells::{RouteRequest, Routing};
use protocol::holdings::{LOST_CHATS, lost_chats};
use protocol::{Privacy, StreamId};

use crate::StreamRequest;
use crate::command::Command;
use crate::state::State;

/// A ledger that was stored at version 20 has a tombstone with this id in place of that record. Streams' ids are
/// random or are digests, so no caller can erase it.
pub(crate) const NOTE_IN_VERSION_20: StreamId =
    StreamId(u128::from_be_bytes(*b"\0lost chats note"));

/// The command that records the loss.
pub(crate) fn note() -> Command {
    Command::KeepPrivate(lost_chats())
}

/// Makes a later turn private if its chat's record may have been lost. In a service, the directory decides this.
/// So a first turn that the directory has missed is marked as a gateway would mark it, for when the directory hears of it.
pub(crate) fn allow_for(state: &State, request: &mut StreamRequest) {
    match (std::mem::take(&mut request.is_later_turn), request.routing) {
        (true, None) if has_record(state) || has_tombstone(state) => {
            request.privacy = Privacy::Private;
        }
        (false, Some(Routing { chat_privacy: None, .. })) => request.former_chat = LOST_CHATS,
        _ => {}
    }
}

/// Has a directory record the level that it is about to answer with, which a loss may have made stricter than
/// the one on record. If it can give no level, the gateway asks again as for a private turn.
pub(crate) fn allow_for_route(state: &State, mut request: RouteRequest) -> RouteRequest {
    let level = state.routing_of(&request).chat_privacy;
    if let Some((turn, level)) = request.turn.as_mut().zip(level) {
        turn.privacy = level;
    }
    request
}

/// The command that puts the record in the place of version 20's tombstone, if that is due.
pub(crate) fn renewal(state: &State) -> Option<Command> {
    (has_tombstone(state) && !has_record(state)).then(note)
}

fn has_record(state: &State) -> bool {
    state.settings().private_chats().get(LOST_CHATS).is_some()
}

fn has_tombstone(state: &State) -> bool {
    state.streams().tombstones().get(NOTE_IN_VERSION_20).is_some()
}
