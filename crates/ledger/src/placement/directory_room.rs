//! Whether a directory has room for what a request would have it keep.
//!
//! A claim lasts as long as its stream's tombstone and can no more be dropped early, so the room for
//! claims is [shared by the same rule](super::tombstones).

use std::time::Duration;

use protocol::cells::RouteRequest;
use protocol::cells::enrolment::{MissedTurn, PrivateChat};
use protocol::holdings::LOST_CHATS;
use protocol::serving::{Limit, Refusal};

use super::private_chats::PrivateChats;
use super::tombstones::Room;
use crate::Settings;
use crate::state::{BYTES_PER_CLAIM, State};

const FULL: Refusal = Refusal::Full { limit: Limit::Claims, retry_after: Duration::from_secs(60) };

pub(crate) fn check_room_in_directory(
    state: &State,
    settings: &Settings,
    request: &RouteRequest,
) -> Result<(), Refusal> {
    if let Some((directory, _)) = state.directory().zip(state.new_claim(request)?) {
        let charges = [directory.claims().charges()];
        let room = Room { capacity: settings.storage_bytes / 2, charges };
        if room.for_admission(request.account) < BYTES_PER_CLAIM {
            return Err(FULL);
        }
    }
    request
        .turn
        .map_or(Ok(()), |turn| PrivateChats::of(state, settings).check(turn, request.account))
}

/// The record to write for a turn that has run without the directory. The turn can no longer be refused, so if its
/// chat is private by another id and there is no room, that id's record is prolonged instead. Later turns look that up too.
pub(crate) fn record_within_room(
    state: &State,
    settings: &Settings,
    missed: &MissedTurn,
) -> Option<PrivateChat> {
    let (chat, privacy, account) = state.record_for(missed)?;
    let former_chat = missed.turn.former_chat;
    let must_share = former_chat != LOST_CHATS
        && state.settings().private_chats().get(former_chat) >= Some(privacy)
        && PrivateChats::of(state, settings).check(missed.turn, account).is_err();
    Some((if must_share { former_chat } else { chat }, privacy, account))
}
