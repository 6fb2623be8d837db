//! Which call each worker makes next, and what follows when a call is stopped or a worker is full.

use std::collections::BTreeMap;
use std::time::Duration;

use sandbox::{Stopped, Usage};

use super::Tenant;
use super::limits::{GrammarLimits, WORKERS};
use super::placement::{self, Suspects};
use super::service::{CursorId, Request, Response};
use super::session::{Call, Session, SessionId};

/// A worker's replies fail once it could not be started this many times in a row.
const START_ATTEMPTS: u32 = 50;
/// A worker that is out of memory drops its largest reply's state. That counts as the reply
/// exceeding a limit only if it has quickly grown past the worker's memory divided by this.
/// Otherwise the worker was just crowded.
const LARGE_SHARE: usize = 8;

pub(super) struct Queues {
    limits: GrammarLimits,
    sessions: BTreeMap<SessionId, Session>,
    pub(super) of_workers: [Queue; WORKERS],
    /// A call has led to replies being placed again, perhaps on workers that are idle.
    pub(super) has_moved_replies: bool,
    suspects: Suspects,
    /// The last id given to a session or a cursor.
    last_id: u64,
}

/// One worker's queue, which uses self-clocked fair queueing. A session's turn comes at the
/// worker's clock plus the cost of its last call, so cheap replies go before costly ones and none
/// starves.
#[derive(Default)]
pub(super) struct Queue {
    /// The CPU time that the worker has used.
    clock: Duration,
    turns: BTreeMap<SessionId, Duration>,
    /// Cursors that are no longer needed, which hold text and memory until they are closed.
    to_close: Vec<CursorId>,
    /// The memory that all its cursors hold.
    heap_bytes: usize,
    /// How many calls in a row have failed because the process could not be started.
    failed_starts: u32,
    pub(super) has_thread: bool,
}

impl Queue {
    pub(super) fn has_work(&self) -> bool {
        !(self.turns.is_empty() && self.to_close.is_empty())
    }
}

impl Queues {
    pub(super) fn new(limits: GrammarLimits) -> Self {
        let (sessions, of_workers, suspects) = Default::default();
        Self { limits, sessions, of_workers, has_moved_replies: false, suspects, last_id: 0 }
    }

    pub(super) fn open(&mut self, source: &str) -> SessionId {
        let id = self.fresh_id();
        self.sessions.insert(id, Session::new(source));
        id
    }

    pub(super) fn close(&mut self, id: SessionId) {
        self.unplace(id);
        self.sessions.remove(&id);
    }

    fn fresh_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.get_mut(&id).expect("a session lasts as long as its `Grammar`")
    }

    pub(super) fn sessions_of(
        &self,
        worker: usize,
    ) -> impl Iterator<Item = (&SessionId, &Session)> {
        self.sessions.iter().filter(move |(_, session)| session.worker == Some(worker))
    }

    /// Queues a session that has unanswered questions, and assigns it a worker if it has none.
    pub(super) fn enqueue(&mut self, id: SessionId) {
        let session = &self.sessions[&id];
        if session.has_questions() {
            let choose =
                || placement::choose(session, self.sessions.values(), &self.suspects, self.limits);
            let worker = session.worker.unwrap_or_else(choose);
            // Compiling may take a while, so replies that are already running go first.
            let cost =
                session.cursor.as_ref().map_or(self.limits.ordinary_time(), |_| session.last_cost);
            let queue = &mut self.of_workers[worker];
            queue.turns.entry(id).or_insert(queue.clock + cost);
            self.session(id).worker = Some(worker);
        }
    }

    /// Takes a session off its worker. Its next question will place it again.
    fn unplace(&mut self, id: SessionId) {
        let session = self.session(id);
        let cursor = session.cursor.take().map(|cursor| cursor.id);
        if let Some(worker) = session.worker.take() {
            self.of_workers[worker].turns.remove(&id);
            self.of_workers[worker].to_close.extend(cursor);
        }
    }

    /// A worker's next request, with the session that it is for, if any.
    pub(super) fn next_call(
        &mut self,
        worker: usize,
    ) -> Option<(Request, Option<(SessionId, Call)>)> {
        let queue = &mut self.of_workers[worker];
        if let Some(cursor) = queue.to_close.pop() {
            return Some((Request::Close { cursor }, None));
        }
        let (&id, _) = queue.turns.iter().min_by_key(|&(_, turn)| turn)?;
        queue.turns.remove(&id);
        let (fresh, limits) = (self.fresh_id(), self.limits);
        let (request, mut call) = self.session(id).next_call(fresh, limits);
        if !self.suspects.contains(call.tenant) {
            call.cut_to(limits.ordinary_time());
        }
        Some((request, Some((id, call))))
    }

    pub(super) fn settle(
        &mut self,
        worker: usize,
        call: Option<(SessionId, Call)>,
        outcome: Result<(Response, Usage), Stopped>,
    ) {
        let is_costly = match &outcome {
            Ok((_, usage)) => usage.cpu_time > self.limits.ordinary_time(),
            Err(stopped) => !matches!(stopped, Stopped::Unavailable(_)),
        };
        // The account answers for the call even if the reply has ended meanwhile. Otherwise it
        // could stop a shared worker again and again, with replies that end just in time.
        let suspect = call.as_ref().filter(|_| is_costly).map(|(_, call)| call.tenant);
        self.settle_reply(worker, call, outcome);
        suspect.inspect(|&tenant| self.isolate(tenant));
    }

    fn settle_reply(
        &mut self,
        worker: usize,
        call: Option<(SessionId, Call)>,
        outcome: Result<(Response, Usage), Stopped>,
    ) {
        // The session may have ended or moved during the call.
        let call = call.filter(|(id, call)| {
            let cursor = self.sessions.get(id).and_then(|session| session.cursor.as_ref());
            cursor.is_some_and(|cursor| cursor.id == call.cursor)
        });
        match &outcome {
            Ok((_, usage)) => {
                let queue = &mut self.of_workers[worker];
                queue.heap_bytes = queue.heap_bytes.saturating_add_signed(usage.heap_growth);
                (queue.clock, queue.failed_starts) = (queue.clock + usage.cpu_time, 0);
            }
            Err(_) => self.lose_process(worker),
        }
        let Some((id, call)) = call else { return };
        let is_within_limits = match outcome {
            Ok((response, usage)) => self.session(id).settle(call, response, usage),
            Err(Stopped::Unavailable(_)) => {
                self.of_workers[worker].failed_starts += 1;
                if self.of_workers[worker].failed_starts > START_ATTEMPTS {
                    self.session(id).fail();
                }
                true
            }
            // The call is made again with its whole limit, once its account has been moved.
            Err(Stopped::OutOfTime) if call.time_slice.is_some() => true,
            Err(Stopped::OutOfTime | Stopped::OutOfMemory | Stopped::Crashed) => false,
        };
        let session = &self.sessions[&id];
        if !is_within_limits {
            self.demote(id);
        } else if session.heap_bytes() > self.limits.reply_bytes / 2 && session.may_rebuild() {
            self.rebuild(id);
        } else {
            self.enqueue(id);
        }
    }

    /// Handles the end of a worker's process, which loses all its cursors.
    fn lose_process(&mut self, worker: usize) {
        let queue = &mut self.of_workers[worker];
        (queue.heap_bytes, queue.to_close) = Default::default();
        let sessions = self.sessions.values_mut().filter(|it| it.worker == Some(worker));
        sessions.for_each(|session| session.cursor = None);
    }

    /// Drops a worker's largest cursor if they hold too much together.
    pub(super) fn make_room(&mut self, worker: usize) {
        let queue = &self.of_workers[worker];
        if queue.heap_bytes <= self.limits.worker_bytes() || !queue.to_close.is_empty() {
            return;
        }
        let size = |(&id, it): (&SessionId, &Session)| (it.heap_bytes(), it.has_questions(), id);
        let sizes: Vec<_> = self.sessions_of(worker).map(size).filter(|it| it.0 > 0).collect();
        let large = sizes.iter().max().filter(|it| it.0 > self.limits.worker_bytes() / LARGE_SHARE);
        // Among ordinary replies, prefer to drop one that is not waiting for an answer. A waiting
        // one could be dropped again and again, and never get it.
        let ordinary = || sizes.iter().max_by_key(|&&(bytes, is_busy, _)| (!is_busy, bytes));
        let Some(&(_, _, id)) = large.or_else(ordinary) else { return };
        if large.is_some() && !self.session(id).may_rebuild() {
            self.demote(id);
        } else {
            self.rebuild(id);
        }
    }

    fn rebuild(&mut self, id: SessionId) {
        self.unplace(id);
        self.enqueue(id);
        self.has_moved_replies = true;
    }

    /// Handles a session that has exceeded a limit.
    fn demote(&mut self, id: SessionId) {
        self.session(id).demote();
        self.unplace(id);
        self.isolate(self.sessions[&id].tenant);
        self.enqueue(id);
    }

    /// Makes an account a suspect, and moves its replies off the workers that they share with others.
    fn isolate(&mut self, tenant: Tenant) {
        self.suspects.add(tenant);
        let is_shared: [bool; WORKERS] = std::array::from_fn(|worker| {
            worker != placement::QUARANTINE
                && self.sessions_of(worker).any(|(_, other)| other.tenant != tenant)
        });
        let must_move =
            |it: &Session| it.tenant == tenant && it.worker.is_some_and(|at| is_shared[at]);
        let moving: Vec<_> =
            self.sessions.iter().filter(|it| must_move(it.1)).map(|it| *it.0).collect();
        moving.iter().for_each(|&id| self.unplace(id));
        moving.iter().for_each(|&id| self.enqueue(id));
        self.has_moved_replies = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: Tenant = Tenant { account: 100, group: 0 };

    fn limits() -> GrammarLimits {
        GrammarLimits::new(1000)
    }

    /// Opens a reply that asks for its first mask, and returns it with its worker.
    fn ask(queues: &mut Queues, tenant: Tenant) -> (SessionId, usize) {
        let id = queues.open("");
        queues.session(id).tenant = tenant;
        queues.session(id).ask(Vec::new());
        queues.enqueue(id);
        (id, queues.session(id).worker.unwrap())
    }

    /// The hostile account has a reply, and then many other patrons come to share its worker.
    fn crowded() -> (Queues, SessionId, usize) {
        let mut queues = Queues::new(limits());
        let (id, worker) = ask(&mut queues, HOSTILE);
        (200..220).for_each(|account| _ = ask(&mut queues, Tenant { account, group: 0 }));
        assert!(queues.sessions_of(worker).count() > 1);
        (queues, id, worker)
    }

    #[test]
    fn a_slow_call_is_stopped_early_and_made_again_in_full_where_no_one_waits_behind_it() {
        let (mut queues, id, shared) = crowded();
        let (_, call) = queues.next_call(shared).unwrap();
        assert_eq!(call.as_ref().unwrap().1.enforced_limits().cpu_time, limits().ordinary_time());
        queues.settle(shared, call, Err(Stopped::OutOfTime));

        let own = queues.session(id).worker.unwrap();
        assert_eq!(queues.sessions_of(own).count(), 1);
        let (_, call) = queues.next_call(own).unwrap().1.unwrap();
        assert_eq!(call.enforced_limits().cpu_time, limits().compile_time());
        assert!(queues.session(id).ask(vec![crate::Token(1)]), "it may still have drafts");
    }

    #[test]
    fn an_account_whose_reply_ends_during_its_costly_call_stops_sharing_workers_all_the_same() {
        let (mut queues, id, shared) = crowded();
        let (_, call) = queues.next_call(shared).unwrap();
        queues.close(id);
        queues.settle(shared, call, Err(Stopped::OutOfMemory));
        let (_, next) = ask(&mut queues, HOSTILE);
        assert_eq!(queues.sessions_of(next).count(), 1);
    }
}
