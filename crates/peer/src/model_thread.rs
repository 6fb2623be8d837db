//! The thread that runs a peer's draft models, so that the connection is served however long a step takes.

use std::sync::Arc;
use std::sync::mpsc::{self as blocking, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use model::{DraftLimits, DraftModel};
use protocol::drafting::{Draft, DrafterId, Job, Slot};
use speculation::Slots;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Disconnect;

/// The most job messages that may wait for the models. The anchor renews each job after every pass,
/// and a step on a starved machine may take many seconds.
const QUEUED_JOBS: usize = 4096;
const QUEUED_DRAFTS: usize = 16;
/// The shortest mean time between drafts. An anchor reads only 500 messages a second, and any more would
/// queue up until they were too late to use. Steps that are made meanwhile go into the next draft.
const DRAFT_GAP: Duration = Duration::from_micros(2_500);
/// How far a burst of drafts may run ahead of that rate. An anchor allows more than twice as much.
const DRAFT_BURST: Duration = Duration::from_millis(100);

/// A handle to the thread, which ends when the last handle is dropped.
#[derive(Clone)]
pub(crate) struct ModelThread {
    commands: blocking::Sender<Command>,
    room_for_jobs: Arc<Semaphore>,
    /// Every real model on the thread obeys these.
    pub(crate) limits: Arc<DraftLimits>,
}

enum Command {
    Insert(DrafterId, Box<dyn DraftModel>),
    Remove(DrafterId),
    Connect(mpsc::Sender<Draft>),
    Job { slot: Slot, job: Job, _room: OwnedSemaphorePermit },
    StopJobs,
    Forget,
}

impl ModelThread {
    pub(crate) fn start() -> Self {
        let ((commands, queued), limits) = (blocking::channel(), Arc::<DraftLimits>::default());
        let shared = limits.clone();
        thread::spawn(move || run(&queued, &shared));
        Self { commands, room_for_jobs: Arc::new(Semaphore::new(QUEUED_JOBS)), limits }
    }

    pub(crate) fn insert(&self, drafter: DrafterId, model: Box<dyn DraftModel>) {
        self.send(Command::Insert(drafter, model));
    }

    /// Unloads a drafter, and gives its memory back to the system.
    pub(crate) fn remove(&self, drafter: DrafterId) {
        self.send(Command::Remove(drafter));
    }

    /// The drafts for the jobs that follow. Each connection has a queue of its own, so that no draft
    /// reaches an anchor that did not ask for it.
    pub(crate) fn connect(&self) -> mpsc::Receiver<Draft> {
        let (drafts, queued) = mpsc::channel(QUEUED_DRAFTS);
        self.send(Command::Connect(drafts));
        queued
    }

    pub(crate) fn handle(&self, slot: Slot, job: Job) -> Result<(), Disconnect> {
        let room = self.room_for_jobs.clone().try_acquire_owned();
        self.send(Command::Job { slot, job, _room: room.map_err(|_| Disconnect::Behind)? });
        Ok(())
    }

    /// Ends every job, and keeps their texts.
    pub(crate) fn stop_jobs(&self) {
        self.send(Command::StopJobs);
    }

    /// Abandons the present step, ends every job and drops their texts.
    pub(crate) fn forget(&self) {
        self.limits.set_interrupted(true);
        self.send(Command::Forget);
    }

    fn send(&self, command: Command) {
        self.commands.send(command).expect("a draft model does not panic");
    }
}

fn run(commands: &blocking::Receiver<Command>, limits: &DraftLimits) {
    let (mut slots, mut rest) = (Slots::default(), Duration::MAX);
    let (mut drafts, _) = mpsc::channel(1);
    let mut paid_until = Instant::now();
    loop {
        // Handle every waiting message before the next step, so that the step does not extend a
        // text that has since grown.
        match commands.recv_timeout(rest) {
            Ok(Command::Insert(drafter, model)) => slots.insert(drafter, model),
            Ok(Command::Remove(drafter)) => {
                slots.remove(drafter);
                sandbox::return_freed_memory();
            }
            Ok(Command::Connect(connection)) => drafts = connection,
            Ok(Command::Job { slot, job, .. }) => slots.handle(slot, job, Instant::now()),
            Ok(Command::StopJobs) => slots.stop_all(),
            Ok(Command::Forget) => {
                slots.forget();
                limits.set_interrupted(false);
            }
            Err(RecvTimeoutError::Timeout) => {
                rest = step(&mut slots, &drafts, &mut paid_until);
                continue;
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
        rest = Duration::ZERO;
    }
}

/// Runs one step if there is any to run, and sends the drafts that are due. Returns how long the
/// thread may sleep if no message comes. `paid_until` is when the drafts so far would all have been
/// sent, at one for each [`DRAFT_GAP`].
fn step(slots: &mut Slots, drafts: &mpsc::Sender<Draft>, paid_until: &mut Instant) -> Duration {
    let began = Instant::now();
    let worked = slots.begin_step(began).is_some();
    let now = Instant::now();
    if worked {
        slots.end_step(now);
    }
    // If a draft would fall due during the next step, send it now: that step would not finish in
    // time to be part of it.
    while *paid_until <= now + DRAFT_BURST
        && let Some(draft) = slots.poll_draft_before(now - began, now)
    {
        *paid_until = now.max(*paid_until) + DRAFT_GAP;
        // This fails once the connection has ended, and then a message that ends the jobs follows.
        drafts.blocking_send(draft).ok();
    }
    match slots.due() {
        _ if worked => Duration::ZERO,
        Some(due) => {
            (due + DRAFT_BURST).max(*paid_until).saturating_duration_since(now + DRAFT_BURST)
        }
        None => Duration::MAX,
    }
}
