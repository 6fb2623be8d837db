//! This anchor's copy of the state, shared between the replica that writes it and those who read.

use std::sync::{Arc, Mutex, MutexGuard};

use protocol::AnchorId;
use tokio::sync::watch;

use crate::command::{Command, Outcome, Tenure};
use crate::meters::Meters;
use crate::outbox::Outbox;
use crate::state::{Event, State};

pub(crate) type Replica = replication::Replica<Applier>;

pub(crate) struct Local {
    pub anchor: AnchorId,
    pub outbox: Outbox,
    pub meters: Meters,
    pub draining: watch::Sender<bool>,
    /// Changes when the streams that this anchor is to run may have.
    pub revision: watch::Sender<(Option<Tenure>, u64)>,
    state: Mutex<State>,
    /// The tenure that this run of the anchor was last given. Until there is one, the state may be
    /// history that is being replayed, and nothing is done on its word. Also wakes the readers.
    tenure: watch::Sender<Option<Tenure>>,
}

impl Local {
    pub(crate) fn new(anchor: AnchorId, meters: Meters) -> Self {
        let (outbox, draining, revision, state, tenure) = Default::default();
        Self { anchor, outbox, meters, draining, revision, state, tenure }
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a command was left half applied")
    }

    pub(crate) fn tenure(&self) -> Option<Tenure> {
        *self.tenure.borrow()
    }

    pub(crate) fn begin_tenure(&self, tenure: Tenure) {
        self.tenure.send_replace(Some(tenure));
        self.revision.send_modify(|_| {});
    }

    /// Signals every change of the state or of the tenure.
    pub(crate) fn changes(&self) -> watch::Receiver<Option<Tenure>> {
        self.tenure.subscribe()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state();
        let result = change(&mut state);
        self.meters.observe(&state);
        let (seats, anchor) = (state.seats(), self.anchor);
        announce(&self.draining, seats.is_draining(anchor));
        announce(&self.revision, (seats.tenure(anchor), seats.revision(anchor)));
        drop(state);
        self.tenure.send_modify(|_| {});
        result
    }

    fn report(&self, event: Event) {
        self.meters.count(event);
        match event {
            Event::Joined(anchor) => tracing::info!(%anchor, "joined"),
            Event::Left(anchor) => tracing::info!(%anchor, "left and handed its streams over"),
            Event::Evicted(anchor) => tracing::warn!(%anchor, "evicted for its silence"),
            Event::Moved(stream) => tracing::debug!(%stream, "moved to another anchor"),
            Event::Abandoned(stream) => tracing::debug!(%stream, "abandoned"),
            Event::Alarm(anchor, stream, alarm) => {
                tracing::error!(%anchor, %stream, ?alarm, "refused an append that cannot be right");
            }
        }
    }
}

fn announce<T: Copy + PartialEq>(watched: &watch::Sender<T>, new: T) {
    watched.send_if_modified(|value| std::mem::replace(value, new) != new);
}

/// The ledger as the replica sees it.
pub(crate) struct Applier(pub Arc<Local>);

impl replication::Machine for Applier {
    type Command = Command;
    type Outcome = Outcome;
    type Image = State;

    fn apply(&mut self, command: Command) -> Outcome {
        let mut events = Vec::new();
        let outcome = self.0.change(|state| state.apply(command, &mut events));
        if self.0.tenure().is_some() {
            events.into_iter().for_each(|event| self.0.report(event));
        }
        outcome
    }

    fn image(&self) -> State {
        self.0.state().clone()
    }

    fn restore(&mut self, image: State) {
        // Freeing the old state takes a while, and readers need not wait for that.
        drop(self.0.change(|state| std::mem::replace(state, image)));
    }
}
