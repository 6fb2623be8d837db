//! A vocabulary's worker processes, and the calls that one reply makes to its own.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use sandbox::{Pool, Stopped, Worker};

use super::account_queue::AccountQueues;
use super::limits::{GrammarLimits, SETUP};
use super::service::{GrammarService, Request, Spellings};
use super::session::Session;
use super::trial::Trials;
use crate::Vocabulary;

/// The pause before a reply that could not get a worker asks again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// One vocabulary's worker processes, which start when they are first needed.
#[derive(Default)]
pub struct GrammarWorkers(OnceLock<Arc<Workers>>);

pub(super) struct Workers {
    pub(super) pool: Pool<GrammarService>,
    pub(super) limits: GrammarLimits,
    pub(super) trials: Trials,
    pub(super) queues: AccountQueues,
}

impl GrammarWorkers {
    pub(super) fn of(vocabulary: &dyn Vocabulary) -> &Arc<Workers> {
        vocabulary.grammar_workers().0.get_or_init(|| {
            let limits = GrammarLimits::new(vocabulary.vocabulary_size());
            let pool = Pool::new(Spellings::of(vocabulary), SETUP, limits.total_bytes());
            Arc::new(Workers {
                pool,
                limits,
                trials: Trials::default(),
                queues: Default::default(),
            })
        })
    }
}

/// A reply's session, and the worker process that serves it and no other.
pub(super) struct Reply {
    pub(super) workers: Arc<Workers>,
    /// This lock is never held during a call, so the pass loop can always take it.
    session: Mutex<Session>,
    worker: Mutex<Option<Worker<GrammarService>>>,
}

impl Reply {
    pub(super) fn new(source: &str, workers: Arc<Workers>) -> Self {
        let session = Session::new(source, workers.limits).into();
        Self { workers, session, worker: Mutex::default() }
    }

    pub(super) fn session(&self) -> MutexGuard<'_, Session> {
        self.session.lock().expect("no holder panics")
    }

    /// Makes the session's next call, if it has one to make, and blocks until that has ended.
    pub(super) fn make_call(&self) {
        let mut slot = self.worker.lock().expect("no holder panics");
        let Some((request, call)) = self.session().next_call() else { return };
        let (pool, is_last) = (&self.workers.pool, matches!(request, Request::Close));
        let account = self.session().account.unwrap_or_default();
        let new_worker = || match call.room {
            Some(bytes) => pool.take_with_room(account, bytes),
            None => pool.take(account),
        };
        let mut worker = match slot.take().map_or_else(new_worker, Ok) {
            Ok(worker) => worker,
            Err(stopped) => {
                self.session().settle_failed_start(&stopped);
                return std::thread::sleep(RETRY_PAUSE);
            }
        };
        let outcome = worker.call(request, call.limits);
        let has_died = matches!(outcome, Err(Stopped::Unavailable(_)));
        if is_last {
            pool.put_back(worker);
        } else if self.session().settle(call, outcome, worker.charged_bytes()) {
            *slot = Some(worker);
        } else if has_died {
            std::thread::sleep(RETRY_PAUSE);
        }
    }
}
