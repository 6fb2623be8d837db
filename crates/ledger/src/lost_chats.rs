//! How a ledger notes that it may lack records of private chats.
//!
//! Version 21 commits the record of [`LOST_CHATS`], which lasts a day. Version 20 has no command for that, so
//! the note is the tombstone of an id that no stream has. Release 0.2 stores it like any other.

use std::time::Duration;

use protocol::holdings::{LOST_CHATS, lost_chats};
use protocol::serving::StreamAction;
use protocol::{AccountId, Privacy, StreamId};

use crate::StreamRequest;
use crate::command::Command;
use crate::state::State;

/// Streams' ids are random or are digests, so no caller can erase this one.
pub(crate) const NOTE_IN_VERSION_20: StreamId =
    StreamId(u128::from_be_bytes(*b"\0lost chats note"));
/// Well within a tombstone's life.
const RENEW_AFTER: Duration = Duration::from_secs(10 * 60);

/// The command that makes the note.
pub(crate) fn note(version: u32) -> Command {
    match version {
        21.. => Command::KeepPrivate(lost_chats()),
        _ => Command::Act(NOTE_IN_VERSION_20, StreamAction::Erase, AccountId::default(), None),
    }
}

/// Has a later turn run as private if its chat's record may have been lost. That leaves the chat no new record,
/// or every open chat would stay private for as long as it went on. In a service, the directory decides this.
pub(crate) fn allow_for(state: &State, request: &mut StreamRequest) {
    let is_in_doubt = std::mem::take(&mut request.is_later_turn)
        && request.routing.is_none()
        && (has_record(state) || age_of_tombstone(state).is_some());
    if is_in_doubt && state.version() >= 21 {
        request.privacy = state.settings().level_of(request.turn());
        request.former_chat = LOST_CHATS;
    } else if is_in_doubt {
        // Version 20 records every private turn, so this one counts as a turn of the chat that stands for all.
        if !state.settings().is_stricter_than_its_key(request.turn(), request.account) {
            request.chat = LOST_CHATS;
        }
        request.privacy = Privacy::Private;
    }
}

/// The command that is due, if any. A tombstone is renewed until the upgrade lets the record take its place.
pub(crate) fn renewal(state: &State) -> Option<Command> {
    let age = age_of_tombstone(state)?;
    let is_due = match state.version() {
        21.. => !has_record(state),
        // A cluster that has become a cell refuses the command.
        _ => age >= RENEW_AFTER && state.check_routing(None).is_ok(),
    };
    is_due.then(|| note(state.version()))
}

fn has_record(state: &State) -> bool {
    state.settings().private_chats().get(LOST_CHATS).is_some()
}

fn age_of_tombstone(state: &State) -> Option<Duration> {
    let entry = state.streams().tombstones().entry(NOTE_IN_VERSION_20)?;
    Some(state.clocks().expiry().saturating_sub(entry.written))
}
