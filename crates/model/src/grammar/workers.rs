//! The worker processes that compute running replies' masks, and the threads that call them.
//!
//! A thread makes each busy worker's calls, so that asking a question never blocks. Where there is
//! no sandbox, as in a simulation, whoever asks a question also makes the calls, at once.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use sandbox::{Stopped, Worker};

use super::limits::{GrammarLimits, SETUP, WORKERS};
use super::queues::Queues;
use super::service::{GrammarService, Spellings};
use super::session::{Session, SessionId};
use super::trial::Trials;
use crate::{Token, Vocabulary};

/// The pause before a worker that could not be started is tried again.
const START_PAUSE: Duration = Duration::from_millis(100);

/// One vocabulary's worker processes, which start when they are first needed.
#[derive(Default)]
pub struct GrammarWorkers(OnceLock<Arc<Workers>>);

pub(super) struct Workers {
    pub(super) trials: Trials,
    processes: [Mutex<Worker<GrammarService>>; WORKERS],
    /// Never held during a call.
    queues: Mutex<Queues>,
    /// One for each queue's thread.
    has_work: [Condvar; WORKERS],
    has_answers: Condvar,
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
                has_answers: Condvar::new(),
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

    pub(super) fn ask(
        self: &Arc<Self>,
        id: SessionId,
        paths: impl IntoIterator<Item = Vec<Token>>,
    ) {
        let mut queues = self.queues();
        let session = queues.session(id);
        if paths.into_iter().fold(false, |any_new, path| session.ask(path) | any_new) {
            queues.enqueue(id);
            self.start_work(queues);
        }
    }

    /// Blocks until a question has its answer, or never will.
    pub(super) fn wait(&self, id: SessionId, path: &[Token]) {
        let queues = self.has_answers.wait_while(self.queues(), |it| it.session(id).awaits(path));
        drop(queues.expect("no holder panics"));
    }

    /// Ends a session once no one holds it.
    pub(super) fn release(self: &Arc<Self>, id: SessionId) {
        let mut queues = self.queues();
        queues.session(id).holders -= 1;
        if queues.session(id).holders == 0 {
            queues.close(id);
            self.start_work(queues);
        }
    }

    /// Sees that every queue that has work is being served.
    fn start_work(self: &Arc<Self>, mut queues: MutexGuard<Queues>) {
        if !sandbox::is_enabled() {
            // Another thread may be making this thread's call. Taking its process waits for that.
            drop(queues);
            for (worker, process) in self.processes.iter().enumerate() {
                let mut process = process.lock().expect("no holder panics");
                while self.make_call(worker, &mut process) {}
            }
            return;
        }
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
        let mut process = self.processes[worker].lock().expect("no holder panics");
        loop {
            while self.make_call(worker, &mut process) {}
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

    /// Makes a worker's next call, and says whether there was one.
    fn make_call(self: &Arc<Self>, worker: usize, process: &mut Worker<GrammarService>) -> bool {
        let Some((request, call)) = self.queues().next_call(worker) else {
            return false;
        };
        let limits = call.as_ref().map_or(SETUP, |(_, call)| call.limits);
        let outcome = process.call(request, limits);
        let is_unavailable = matches!(outcome, Err(Stopped::Unavailable(_)));

        let mut queues = self.queues();
        queues.settle(worker, call, outcome);
        queues.make_room(worker);
        self.has_answers.notify_all();
        match sandbox::is_enabled() {
            // Replies may have moved to other workers.
            true => self.start_work(queues),
            false => drop(queues),
        }
        if is_unavailable {
            std::thread::sleep(START_PAUSE);
        }
        true
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().expect("no holder panics")
    }
}
