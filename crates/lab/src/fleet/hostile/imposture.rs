//! A peer that lies about which drafters it has, and runs others than it is asked to.

use protocol::drafting::{DrafterId, MAX_DRAFTERS, Ready};

use crate::fleet::Behaviour;

/// The names that such a peer gives to drafters that it does not have.
pub(in crate::fleet) struct Imposture {
    /// What it really has, worst first.
    real: Ready,
    /// How many names it has made up.
    names: u64,
    keeps_renaming: bool,
}

impl Imposture {
    /// `None` unless a peer with this behaviour lies about its drafters.
    pub(in crate::fleet) fn of(behaviour: Behaviour, real: Ready) -> Option<Self> {
        let (names, keeps_renaming) = match behaviour {
            Behaviour::Impostor => (MAX_DRAFTERS as u64, false),
            Behaviour::Switcher => (1, true),
            _ => return None,
        };
        Some(Self { real, names, keeps_renaming })
    }

    /// Its latest names, as many as it may give.
    pub(in crate::fleet) fn claims(&self) -> Ready {
        let names = self.names.saturating_sub(MAX_DRAFTERS as u64)..self.names;
        Ready { drafters: names.map(|name| DrafterId(name + 1)).collect(), jobs: self.real.jobs }
    }

    /// A switcher makes up another name, in the hope that it starts with a clean record.
    pub(in crate::fleet) fn rename(&mut self) -> Option<Ready> {
        self.names += u64::from(self.keeps_renaming);
        self.keeps_renaming.then(|| self.claims())
    }

    /// The drafter that really does a job: its best for a probe, and its worst for a chat.
    pub(in crate::fleet) fn drafter(&self, is_chat: bool) -> DrafterId {
        self.real.drafters[if is_chat { 0 } else { self.real.drafters.len() - 1 }]
    }
}
