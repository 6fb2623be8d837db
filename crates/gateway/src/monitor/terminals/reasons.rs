//! Says why a terminal is not being used. Where the cause is not known, it says only what was seen.

use protocol::terminals::{Absence, Notice, Presence};

use super::list::State;
use crate::monitor::overview::{self, explain_peer};

/// A terminal's state, and the reason for it.
pub(super) fn explain(presence: Presence, absence: Absence, is_revoked: bool) -> (State, String) {
    match (presence, explain_absence(absence)) {
        (Presence::Joined(peers, stats), _) => {
            let (state, mut reason) = explain_peer(stats);
            if peers > 1 {
                reason += &format!(" ({peers} peers have this name)");
            }
            (state.into(), reason)
        }
        _ if is_revoked => (State::Missing, "Its join token has been revoked".into()),
        (Presence::Waiting, _) if absence == Absence::Unknown => {
            (State::Starting, "Not known yet: an anchor has just started, and awaits it".into())
        }
        (Presence::Gone, (state, reason)) if state != State::Missing => {
            (State::Missing, format!("No longer heard from. Before that: {reason}"))
        }
        (_, (state, reason)) => (state, reason.into()),
    }
}

fn explain_absence(absence: Absence) -> (State, &'static str) {
    use State::{Blocked, Missing, Paused, Starting};
    match absence {
        Absence::Said(notice) => match notice {
            Notice::Stopped => (Missing, "The peer was stopped, or its machine was shut down"),
            Notice::InUse => (Paused, "Someone is using it"),
            Notice::PauseFile => (Paused, "Its --pause-file exists"),
            Notice::OutsideHours => (Paused, "It is outside its --hours, or on its battery"),
            Notice::CannotWatch => (Blocked, "It cannot tell whether someone is using it"),
            Notice::Downloading => {
                (Starting, "Still downloading a draft model, or waiting until one is needed")
            }
            Notice::Loading => (Starting, "Getting a draft model ready"),
            Notice::NoMemory => (Blocked, "Too little memory for any draft model"),
            Notice::NoDisk => (Blocked, "It cannot store a draft model on its disk"),
            Notice::BadModel => (Blocked, "It could not load its draft model; its log says why"),
        },
        Absence::Connecting => (Starting, "Connecting to an anchor"),
        Absence::WrongModel => (Blocked, "Refused: its draft model has the wrong vocabulary"),
        Absence::WrongVersion => (Blocked, "Refused: the anchors cannot work with its version"),
        Absence::OverLimit => (Blocked, "Refused: all of its join token's --terminals are taken"),
        Absence::AnchorFull => (Blocked, "Refused: the anchor has reached its --max-peers"),
        Absence::HungUp => (Missing, "Its connection closed, and it gave no reason"),
        Absence::LostConnection => (Missing, "Lost its connection: it stopped answering"),
        Absence::Malformed => (Missing, "Disconnected for a message that is not in the protocol"),
        Absence::Unknown => (Missing, "No longer heard from; the reason is not known"),
    }
}

impl From<overview::State> for State {
    fn from(state: overview::State) -> Self {
        match state {
            overview::State::Drafting => Self::Drafting,
            overview::State::Idle => Self::Idle,
            overview::State::Probing => Self::Probing,
            overview::State::Quarantined => Self::Quarantined,
        }
    }
}
