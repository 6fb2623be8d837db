//! The worker processes that compute running replies' masks, and the threads that call them.
//!
//! A caller that waits for an answer makes the calls to the worker itself. An anchor never waits,
//! so for it a background thread makes each busy worker's calls.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use sandbox::{Stopped, Worker};

use super::limits::{GrammarLimits, SETUP, WORKERS};
use super::queues::Queues;
use super::service::{GrammarService, Next, Spellings};
use super::session::{Session, SessionId};
use super::trial_workers::Trials;
use crate::{Token, Vocabulary};

/// The pause before a worker that could not be started is tried again.
const START_PAUSE: Duration = Duration::from_millis(100);

/// One vocabulary's worker processes, which start when they are first needed.
#[derive(Default)]
pub struct GrammarWorkers(OnceLock<Arc<Workers>>);

pub(super) struct Workers {
    pub(super) trials: Trials,
    processes: [Mutex<Worker<GrammarService>>; WORKERS],
    /// This lock is never held during a call to a worker.
    queues: Mutex<Queues>,
    /// One for each queue's thread.
    has_work: [Condvar; WORKERS],
}

impl GrammarWorkers {
    pub(super) fn of(vocabulary: &dyn Vocabulary) -> &Arc<Workers> {
        vocabulary.grammar_workers().0.get_or_init(|| {
            let spellings = Arc::new(Spellings::of(vocabulary));
            let limits = GrammarLimits::new(vocabulary.vocabulary_size());
            Arc::new(Workers {
                processes: std::array::from_fn(|_| Worker::new(spellings.clone(), SETUP).into()),
                trials: Trials::new(spellings, limits),
                queues: Queues::new(limits).into(),
                has_work: Default::default(),
            })
        })
    }
}

impl Workers {
    pub(super) fn open(&self, source: &str) -> SessionId {
        self.queues().open(source)
    }

    pub(super) fn with<T>(&self, id: SessionId, act: impl FnOnce(&mut Session) -> T) -> T {
        act(self.queues().session(id))
    }

    /// Queues those of the questions that have not been asked before. If the session is one that
    /// waits, they are answered when it next waits.
    pub(super) fn ask(
        self: &Arc<Self>,
        id: SessionId,
        paths: impl IntoIterator<Item = Vec<Token>>,
    ) {
        let mut queues = self.queues();
        let session = queues.session(id);
        let waits = session.waits;
        if paths.into_iter().fold(false, |any_new, path| session.ask(path) | any_new) {
            queues.enqueue(id);
            if !waits {
                self.wake_threads(&mut queues);
            }
        }
    }

    /// The answer to a question that has been asked. If the session waits, this blocks until there is
    /// one, or never will be.
    pub(super) fn answer(self: &Arc<Self>, id: SessionId, path: &[Token]) -> Option<Arc<Next>> {
        let awaited = |session: &mut Session| {
            session.worker.filter(|_| session.waits && session.awaits(path))
        };
        while let Some(worker) = self.with(id, awaited) {
            // While this waits for the process, another caller may make the call.
            let mut process = self.process(worker);
            while self.with(id, awaited) == Some(worker) && self.make_call(worker, &mut process) {}
        }
        self.with(id, |session| session.answer(path))
    }

    /// Ends a session, and has its worker forget the text.
    pub(super) fn close(self: &Arc<Self>, id: SessionId) {
        let mut queues = self.queues();
        let worker = queues.session(id).worker;
        queues.close(id);
        if sandbox::is_enabled() {
            return self.wake_threads(&mut queues);
        }
        drop(queues);
        worker.inspect(|&worker| self.drain(worker));
    }

    /// Starts or wakes the thread of each queue that has work.
    fn wake_threads(self: &Arc<Self>, queues: &mut Queues) {
        for (worker, queue) in queues.of_workers.iter_mut().enumerate().filter(|it| it.1.has_work())
        {
            if !std::mem::replace(&mut queue.has_thread, true) {
                let workers = self.clone();
                let thread = std::thread::Builder::new().name("grammar".into());
                thread.spawn(move || workers.serve(worker)).expect("a thread can be started");
            }
            self.has_work[worker].notify_one();
        }
    }

    /// Makes a worker's calls for as long as it has any replies.
    fn serve(self: Arc<Self>, worker: usize) {
        loop {
            self.drain(worker);
            let is_between_calls = |queues: &mut Queues| {
                !queues.of_workers[worker].has_work() && queues.sessions_of(worker).next().is_some()
            };
            let queues = self.has_work[worker].wait_while(self.queues(), is_between_calls);
            let queue = &mut queues.expect("no holder panics").of_workers[worker];
            if !queue.has_work() {
                return queue.has_thread = false;
            }
        }
    }

    fn drain(self: &Arc<Self>, worker: usize) {
        let mut process = self.process(worker);
        while self.make_call(worker, &mut process) {}
    }

    /// Makes a worker's next call, and says whether there was one.
    fn make_call(self: &Arc<Self>, worker: usize, process: &mut Worker<GrammarService>) -> bool {
        let Some((request, call)) = self.queues().next_call(worker) else { return false };
        let limits = call.as_ref().map_or(SETUP, |(_, call)| call.enforced_limits());
        let outcome = process.call(request, limits);
        if let Err(Stopped::Unavailable(_)) = outcome {
            std::thread::sleep(START_PAUSE);
        }
        let mut queues = self.queues();
        queues.settle(worker, call, outcome);
        queues.make_room(worker);
        if std::mem::take(&mut queues.has_moved_replies) {
            self.wake_threads(&mut queues);
        }
        true
    }

    fn process(&self, worker: usize) -> MutexGuard<'_, Worker<GrammarService>> {
        self.processes[worker].lock().expect("no holder panics")
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().expect("no holder panics")
    }
}
