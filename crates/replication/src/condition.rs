//! What may keep this replica from doing a leader's work, as its owner and `health` have found.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;

/// Whether this replica leads, and how well. Only `health` has the sender.
#[derive(Clone, Copy, Default)]
pub(crate) enum Role {
    #[default]
    NotLeading,
    Leading {
        /// It has been unable to commit.
        is_stalled: bool,
        /// Most voters have not called it lately.
        is_unreached: bool,
        /// Its commits keep waiting for one slow voter.
        has_slow_quorum: bool,
    },
}

impl Role {
    pub(crate) fn is_stalled(self) -> bool {
        matches!(self, Self::Leading { is_stalled: true, .. })
    }

    pub(crate) fn is_unreached(self) -> bool {
        matches!(self, Self::Leading { is_unreached: true, .. })
    }

    pub(crate) fn has_slow_quorum(self) -> bool {
        matches!(self, Self::Leading { has_slow_quorum: true, .. })
    }
}

pub(crate) struct Condition {
    role: watch::Receiver<Role>,
    is_witness: bool,
    is_vetoed: AtomicBool,
    is_stopping: AtomicBool,
}

impl Condition {
    pub(crate) fn new(role: watch::Receiver<Role>, is_witness: bool) -> Self {
        Self { role, is_witness, is_vetoed: false.into(), is_stopping: false.into() }
    }

    pub(crate) fn role(&self) -> Role {
        *self.role.borrow()
    }

    /// Whether this replica could do a leader's work, if it could win an election.
    pub(crate) fn is_fit(&self) -> bool {
        !self.is_witness && !self.is_vetoed() && !self.role().is_unreached()
    }

    /// See [`Replica::set_vetoed`](crate::Replica::set_vetoed).
    pub(crate) fn is_vetoed(&self) -> bool {
        self.is_vetoed.load(Ordering::Relaxed)
    }

    pub(crate) fn set_vetoed(&self, is_vetoed: bool) {
        self.is_vetoed.store(is_vetoed, Ordering::Relaxed);
    }

    /// Whether this replica has been told that it is about to be stopped.
    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub(crate) fn set_stopping(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}
