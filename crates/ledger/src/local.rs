//! This anchor's copy of the state, shared between the replica that writes it and those who read.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use std::time::UNIX_EPOCH;

use model::Fingerprint;
use protocol::cells::Layout;
use protocol::cluster::LedgerId;
use protocol::export::Export;
use protocol::integrity::Checked;
use protocol::keys::{Grant, Grants};
use protocol::page::Page;
use protocol::{Address, AnchorId};
use serde::Deserializer;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::Settings;
use crate::command::{Command, Heartbeat, LoadedModel, ModelRefusal, Outcome, Session};
use crate::metrics::Metrics;
use crate::outbox::Outbox;
use crate::placement::Planner;
use crate::state::{Event, State};

const WARN_OF_LEVELS_EVERY: Duration = Duration::from_secs(10);

pub(crate) type Replica = replication::Replica<Applier>;

pub(crate) struct Local {
    pub anchor: AnchorId,
    pub model: LoadedModel,
    pub model_record: Option<crate::ModelRecord>,
    /// The reason, once the ledger has refused this anchor for having another model.
    pub other_model: watch::Sender<Option<ModelRefusal>>,
    /// See [`Ledger::report_stall`](crate::Ledger::report_stall).
    pub is_stalled: AtomicBool,
    /// Whether commits take so long that a new request would time out.
    pub has_slow_commits: AtomicBool,
    pub outbox: Outbox,
    pub metrics: Metrics,
    pub draining: watch::Sender<bool>,
    /// See [`LedgerReport::drains`](protocol::report::LedgerReport::drains).
    pub drains: AtomicU32,
    /// See [`Ledger::full`](crate::Ledger::full).
    pub full: watch::Sender<bool>,
    pub grants: watch::Sender<Arc<Grants>>,
    pub page: watch::Sender<Arc<Checked<Page>>>,
    pub layout: watch::Sender<Option<Arc<Checked<Layout>>>>,
    /// See [`Ledger::note_exported`](crate::Ledger::note_exported).
    pub exported: watch::Sender<Option<u64>>,
    /// See [`Ledger::note_revocations`](crate::Ledger::note_revocations).
    pub reported_revocations: watch::Sender<Vec<Weak<Vec<Grant>>>>,
    /// What the secrets folder keeps from peers, until the ledger has taken that over.
    pub saved_access: watch::Sender<protocol::SavedAccess>,
    /// Whether this process has taken in a directory's record of what peers may have.
    pub has_heard_of_access: AtomicBool,
    /// Changes whenever the set of streams that this anchor should run may have changed.
    pub revision: watch::Sender<(Option<Session>, u64)>,
    /// Whether this process has been given a session. A witness needs none, and has only to catch up.
    pub has_joined: watch::Sender<bool>,
    /// Notified when streams may be waiting for the leader to give them owners.
    pub decision_needed: Notify,
    last_warning_of_level: Mutex<Option<Instant>>,
    /// The settings, and when the anchor started. Together they give the date.
    clock: (Settings, Instant),
    /// To avoid deadlock, lock this before `state`.
    planner: Mutex<Planner>,
    state: Mutex<State>,
    /// The session that this process was last given. Until it has one, the replica may still be
    /// replaying old entries, so the anchor must not act on the state. Sending on this channel is
    /// also how readers of the state are woken.
    session: watch::Sender<Option<Session>>,
}

impl Local {
    pub(crate) fn new(settings: &Settings, model: Fingerprint, metrics: Metrics) -> Self {
        let (anchor, planner) = (settings.id, Mutex::new(Planner::new(settings)));
        let (outbox, draining, revision, decision_needed, session) = Default::default();
        let state = Mutex::new(State::default().counted_in_blocks(settings.block_tokens));
        Self {
            anchor,
            model: LoadedModel {
                fingerprint: model,
                vocabulary: settings.vocabulary,
                name: settings.model_name.clone(),
                is_changeable: settings.changeable_model,
                tried: settings.tried_models.clone(),
                is_fallback: settings.gave_up_new_model,
            },
            model_record: settings.model_record.clone(),
            other_model: watch::Sender::default(),
            is_stalled: AtomicBool::new(false),
            has_slow_commits: AtomicBool::new(false),
            outbox,
            metrics,
            draining,
            drains: AtomicU32::default(),
            full: watch::Sender::default(),
            grants: watch::Sender::default(),
            page: watch::Sender::default(),
            layout: watch::Sender::default(),
            exported: watch::Sender::default(),
            reported_revocations: watch::Sender::default(),
            has_heard_of_access: AtomicBool::new(false),
            saved_access: watch::Sender::new(settings.saved_access),
            revision,
            has_joined: watch::Sender::default(),
            decision_needed,
            last_warning_of_level: Mutex::default(),
            clock: (settings.clone(), Instant::now()),
            planner,
            state,
            session,
        }
    }

    /// The command that sends `heartbeat` now.
    pub(crate) fn command_for(&self, heartbeat: Heartbeat) -> Command {
        let (settings, started) = &self.clock;
        let time = settings.date(started.elapsed()).duration_since(UNIX_EPOCH).unwrap_or_default();
        Command::heartbeat(heartbeat, time.as_secs(), self.state().version())
    }

    pub(crate) fn planner(&self) -> MutexGuard<'_, Planner> {
        self.planner.lock().expect("a round was left half planned")
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        let state = self.unverified_state();
        state.verify_checksum();
        state
    }

    fn unverified_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a command was left half applied")
    }

    pub(crate) fn export(&self, ledger: Option<LedgerId>) -> Export {
        let (keys, page) = (self.grants.borrow().clone(), self.page.borrow().clone());
        Export { ledger, keys: Grants::clone(&keys), page: page.verified().clone() }
    }

    pub(crate) fn session(&self) -> Option<Session> {
        *self.session.borrow()
    }

    /// Replicas with different models may share a ledger if the model is changeable. An anchor with
    /// the wrong one would exit as soon as it had the vote, so its model is checked first.
    pub(crate) fn may_vote(&self, anchor: AnchorId) -> bool {
        !self.model.is_changeable || self.state().settings().target().holders.contains(&anchor)
    }

    pub(crate) fn begin_session(&self, session: Session) {
        self.session.send_replace(Some(session));
        self.revision.send_modify(|_| {});
        self.has_joined.send_replace(true);
    }

    /// Signals every change of the state or of the session.
    pub(crate) fn changes(&self) -> watch::Receiver<Option<Session>> {
        self.session.subscribe()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.unverified_state();
        let result = change(&mut state);
        let (anchors, anchor) = (state.anchors(), self.anchor);
        if anchors.is_draining(anchor) && !*self.draining.borrow() && *self.has_joined.borrow() {
            self.drains.fetch_add(1, Ordering::Relaxed);
        }
        announce(&self.draining, anchors.is_draining(anchor));
        announce(&self.revision, (anchors.session(anchor), anchors.revision(anchor)));
        let (grants, page) = (state.settings().grants(), state.settings().page());
        // Comparing pointers is enough: the channel holds a reference to the grants, so the state
        // has to copy them before it can change them.
        if !Arc::ptr_eq(&self.grants.borrow(), grants) {
            self.grants.send_replace(grants.clone());
        }
        if self.page.borrow().revision != page.revision {
            self.page.send_replace(page.clone());
        }
        if self.layout.borrow().as_ref().map(Arc::as_ptr) != state.layout().map(Arc::as_ptr) {
            self.layout.send_replace(state.layout().cloned());
        }
        drop(state);
        self.session.send_modify(|_| {});
        result
    }

    /// While the directory is down this happens to every request, so the log gets only some of them.
    fn warn_of_missing_level(&self) {
        let mut last = self.last_warning_of_level.lock().expect("no holder panics");
        if last.is_none_or(|it| it.elapsed() >= WARN_OF_LEVELS_EVERY) {
            *last = Some(Instant::now());
            tracing::warn!(
                "a request runs as private, with no peers, since the directory gave no level for its chat in \
                 time; draftmesh_ledger_private_by_default_total counts all such requests"
            );
        }
    }

    fn report(&self, event: Event) {
        self.metrics.count(event);
        match event {
            Event::Joined(anchor) => tracing::info!(%anchor, "joined"),
            Event::Left(anchor) => tracing::info!(%anchor, "left"),
            Event::Evicted(anchor) => tracing::warn!(%anchor, "evicted, as dead or silent"),
            Event::Moved(stream) => tracing::debug!(%stream, "migrated"),
            Event::TimedOut(stream) => {
                tracing::warn!(%stream, "ended, since no anchor has been able to run it for a long time");
            }
            Event::NoLevel => self.warn_of_missing_level(),
            Event::Aborted(stream) => {
                tracing::error!(%stream, "ended, since it crashes its owners; please report this");
            }
            Event::Appended(anchor, stream, epoch, end) if anchor == self.anchor => {
                self.outbox.note_committed(stream, epoch, end)
            }
            Event::Appended(..) => {}
            Event::Alarm(anchor, stream, alarm) => {
                tracing::error!(%anchor, %stream, ?alarm, "refused an append that cannot be right");
            }
        }
    }
}

pub(crate) fn announce<T: Copy + PartialEq>(watched: &watch::Sender<T>, new: T) {
    watched.send_if_modified(|value| std::mem::replace(value, new) != new);
}

/// Adapts [`Local`] to the state machine interface that the replica drives.
pub(crate) struct Applier(pub Arc<Local>);

impl replication::Machine for Applier {
    const VERSION: u32 = crate::VERSION;
    const OLDEST_VERSION: u32 = crate::OLDEST_VERSION;
    const OLDEST_SERVED_VERSION: u32 = crate::OLDEST_SERVED_VERSION;

    type Command = Command;
    type Outcome = Outcome;
    type Snapshot = State;

    fn apply(&mut self, command: Command) -> Outcome {
        let mut events = Vec::new();
        let outcome = self.0.change(|state| state.apply(command, &mut events));
        let orphans =
            |event: &Event| matches!(event, Event::Joined(_) | Event::Left(_) | Event::Evicted(_));
        if events.iter().any(orphans) {
            self.0.decision_needed.notify_one();
        }
        if self.0.session().is_some() {
            events.into_iter().for_each(|event| self.0.report(event));
        }
        outcome
    }

    fn set_version(&mut self, version: u32) {
        self.0.change(|state| state.set_version(version));
    }

    fn may_vote(&self, anchor: AnchorId) -> bool {
        self.0.may_vote(anchor)
    }

    fn has_own_model(&self) -> bool {
        let state = self.0.state();
        let target = state.settings().target();
        target.model == Some(self.0.model_id(target))
    }

    fn partners(&self) -> Vec<Vec<Address>> {
        let layout = self.0.layout.borrow();
        layout.iter().flat_map(|it| it.parts()).map(|(_, addresses)| addresses.into()).collect()
    }

    fn is_worth_salvaging(command: &Command) -> bool {
        command.is_worth_salvaging()
    }

    fn is_worth_repeating(command: &Command) -> bool {
        command.is_a_withdrawal()
    }

    fn may_repeat(&self, command: &Command, entries_since: u64) -> bool {
        command.may_be_repeated(self.0.state().settings().change_count(), entries_since)
    }

    fn history(&self) -> Option<protocol::history::History> {
        Some(self.0.state().history().clone())
    }

    fn snapshot(&self) -> State {
        self.0.state().clone()
    }

    fn make_room(&mut self) {
        drop(self.0.change(State::shed));
    }

    fn restore(&mut self, snapshot: State) {
        let block_tokens = self.0.state().streams().totals().block_tokens;
        let snapshot = snapshot.counted_in_blocks(block_tokens);
        // Freeing the old state takes a while, and readers need not wait for that.
        drop(self.0.change(|state| std::mem::replace(state, snapshot)));
    }

    fn write_snapshot(snapshot: &State, version: u32, sink: impl Write) -> io::Result<()> {
        snapshot.write(version, sink)
    }

    fn read_snapshot<'de, D: Deserializer<'de>>(
        source: D,
        version: u32,
    ) -> Result<State, D::Error> {
        State::read(source, version)
    }

    fn twin(&self) -> impl replication::Machine<Command = Command, Snapshot = State> {
        Replay::empty_like(&self.0.state())
    }
}

/// A state that a disk is replayed into. Nothing is told of what its commands do.
pub(crate) struct Replay(pub State);

impl Replay {
    /// It counts in the same blocks as `state`, since that decides which streams are stranded.
    fn empty_like(state: &State) -> Self {
        Self(State::default().counted_in_blocks(state.streams().totals().block_tokens))
    }
}

impl replication::Machine for Replay {
    type Command = Command;
    type Outcome = Outcome;
    type Snapshot = State;

    fn apply(&mut self, command: Command) -> Outcome {
        self.0.apply(command, &mut Vec::new())
    }

    fn set_version(&mut self, version: u32) {
        self.0.set_version(version);
    }

    fn history(&self) -> Option<protocol::history::History> {
        Some(self.0.history().clone())
    }

    fn snapshot(&self) -> State {
        self.0.clone()
    }

    fn restore(&mut self, snapshot: State) {
        self.0 = snapshot.counted_in_blocks(self.0.streams().totals().block_tokens);
    }

    fn write_snapshot(snapshot: &State, version: u32, sink: impl Write) -> io::Result<()> {
        snapshot.write(version, sink)
    }

    fn read_snapshot<'de, D: Deserializer<'de>>(
        source: D,
        version: u32,
    ) -> Result<State, D::Error> {
        State::read(source, version)
    }

    fn twin(&self) -> impl replication::Machine<Command = Command, Snapshot = State> {
        Self::empty_like(&self.0)
    }
}
