//! The calls that one reply makes to its own worker process.

use std::sync::{Arc, Mutex, MutexGuard};

use sandbox::{Pool, Worker};

use crate::limits::GrammarLimits;
use crate::service::{GrammarService, Request};
use crate::session::{Session, Start};

/// A reply's session, and the worker process that serves it and no other.
pub(super) struct Reply {
    pool: Arc<Pool<GrammarService>>,
    /// This lock is never held during a call, so the pass loop can always take it.
    session: Mutex<Session>,
    worker: Mutex<Option<Worker<GrammarService>>>,
}

impl Reply {
    pub(super) fn new(
        source: &str,
        pool: Arc<Pool<GrammarService>>,
        limits: GrammarLimits,
    ) -> Self {
        let session = Session::new(source, limits).into();
        Self { pool, session, worker: Mutex::default() }
    }

    pub(super) fn session(&self) -> MutexGuard<'_, Session> {
        self.session.lock().expect("no holder panics")
    }

    /// Makes the session's next call, if it has one to make, and blocks until that has ended.
    pub(super) fn make_call(&self, between_slices: Option<&mut dyn FnMut()>) {
        let mut slot = self.worker.lock().expect("no holder panics");
        let Some((request, call)) = self.session().next_call() else { return };
        let (pool, is_last) = (&self.pool, matches!(request, Request::Close));
        let account = self.session().account;
        let new_worker = || match call.start {
            Start::Any => pool.take(account),
            Start::Fresh => pool.take_new(account),
            Start::WithRoom(bytes) => pool.take_with_room(account, bytes),
        };
        let Ok(mut worker) = slot.take().map_or_else(new_worker, Ok) else {
            return self.session().settle_failed_start();
        };
        // Only a fresh worker's calls are long. Any other worker is worth keeping for another reply.
        if !is_last && !matches!(call.start, Start::Any) {
            self.session().cancel_on_close(worker.canceller());
        }
        let outcome = worker.call_in_slices(request, call.limits, between_slices);
        if is_last {
            pool.put_back(worker);
        } else if self.session().settle(call, outcome, worker.charged_bytes()) {
            *slot = Some(worker);
        }
    }
}
