//! The threads that make an account's calls to its workers, for an anchor, which never waits.
//!
//! Accounts share no queue, thread or worker, so one account's call never waits for another's. They
//! share only the processors, and an account with many replies gets no more of those than an account
//! with a few.
//!
//! Within an account, ordinary calls are short, and take turns. A reply that has overrun lately may make
//! a long call, for which no other may have to wait. So each such call begins at once, on a thread of its
//! own, and is run in [slices](super::slices). An ordinary call that proves long joins those, and gives up
//! its place. A reply that waits for a worker holds no thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use super::session::Session;
use super::slices::Slices;
use crate::reply::Reply;

/// The most ordinary calls that one account's replies make at once.
const ORDINARY_CALLS: usize = 4;
/// An ordinary call becomes a costly one at this many heartbeats. The first may come at any moment, since
/// a worker's timer runs on from call to call.
const ORDINARY_HEARTBEATS: u32 = 2;
/// A thread ends after it has had nothing to do for this long.
const IDLE_TIME: Duration = Duration::from_secs(2);

/// The queue of each account that has replies.
#[derive(Default)]
pub(super) struct AccountQueues(Mutex<BTreeMap<u64, Weak<AccountQueue>>>);

impl AccountQueues {
    pub(super) fn of(&self, account: u64) -> Arc<AccountQueue> {
        let mut queues = self.0.lock().expect("no holder panics");
        queues.get(&account).and_then(Weak::upgrade).unwrap_or_else(|| {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = Arc::default();
            queues.insert(account, Arc::downgrade(&queue));
            queue
        })
    }
}

/// One account's replies that have calls to make. They take turns, with one call in each turn.
#[derive(Default)]
pub(super) struct AccountQueue {
    state: Mutex<State>,
    has_work: Condvar,
    slices: Slices,
}

#[derive(Default)]
struct State {
    turns: VecDeque<Turn>,
    threads: usize,
    idle_threads: usize,
    /// How many calls of each kind are being made.
    ordinary_calls: usize,
    costly_calls: usize,
}

/// A reply's next call.
struct Turn {
    reply: Arc<Reply>,
    is_costly: bool,
    not_before: Instant,
}

impl Turn {
    fn new(reply: &Arc<Reply>, session: &Session) -> Self {
        let not_before = Instant::now() + session.pause();
        Self { reply: reply.clone(), is_costly: session.is_costly(), not_before }
    }
}

impl State {
    /// Takes the first turn that may begin.
    fn take_turn(&mut self, now: Instant) -> Option<Turn> {
        let has_room = self.ordinary_calls < ORDINARY_CALLS;
        let may_begin = |turn: &Turn| turn.not_before <= now && (turn.is_costly || has_room);
        let turn = self.turns.remove(self.turns.iter().position(may_begin)?)?;
        *self.calls(turn.is_costly) += 1;
        Some(turn)
    }

    fn calls(&mut self, are_costly: bool) -> &mut usize {
        if are_costly { &mut self.costly_calls } else { &mut self.ordinary_calls }
    }

    fn needs_a_thread(&self) -> bool {
        let costly = self.costly_calls + self.turns.iter().filter(|turn| turn.is_costly).count();
        self.turns.len() > self.idle_threads && self.threads < ORDINARY_CALLS + costly
    }
}

impl AccountQueue {
    /// Has the reply's calls made in the background, until it has none left.
    pub(super) fn push(self: &Arc<Self>, reply: &Arc<Reply>) {
        let mut session = reply.session();
        if std::mem::replace(&mut session.is_queued, true) {
            return;
        }
        let turn = Turn::new(reply, &session);
        drop(session);
        let mut state = self.state();
        state.turns.push_back(turn);
        if state.needs_a_thread() {
            self.add_thread(&mut state);
        }
        drop(state);
        self.has_work.notify_one();
    }

    /// Tries again to start a thread, if there are calls to make and none could be started.
    pub(super) fn ensure_a_thread(self: &Arc<Self>) {
        let mut state = self.state();
        if state.threads == 0 && !state.turns.is_empty() {
            self.add_thread(&mut state);
        }
    }

    /// If the system has no thread to spare, the replies stay in the queue.
    fn add_thread(self: &Arc<Self>, state: &mut State) {
        let (queue, thread) = (self.clone(), std::thread::Builder::new().name("grammar".into()));
        state.threads += usize::from(thread.spawn(move || queue.serve()).is_ok());
    }

    /// Takes in a reply that has ended. One that has a worker takes a last turn, to clear it. Any other
    /// leaves the queue now: no budget counts its memory, and a busy account's turns can be minutes apart.
    pub(super) fn close(self: &Arc<Self>, reply: &Arc<Reply>) {
        if reply.session().has_call() {
            self.push(reply);
        } else {
            self.state().turns.retain(|turn| !Arc::ptr_eq(&turn.reply, reply));
        }
    }

    fn serve(self: &Arc<Self>) {
        let mut next = self.next_turn(self.state());
        while let Some(Turn { reply, is_costly, .. }) = next {
            let is_costly = self.make_call(&reply, is_costly);
            let mut session = reply.session();
            session.is_queued = session.has_call();
            let unfinished = session.is_queued.then(|| Turn::new(&reply, &session));
            drop(session);
            drop(reply);
            let mut state = self.state();
            *state.calls(is_costly) -= 1;
            state.turns.extend(unfinished);
            next = self.next_turn(state);
        }
    }

    /// Makes a reply's next call, and says whether that ended as a costly one.
    fn make_call(self: &Arc<Self>, reply: &Reply, is_costly: bool) -> bool {
        let (had, mut heartbeats) = (reply.session().slices, 0);
        let mut slice = is_costly.then(|| self.slices.wait(had));
        reply.make_call(Some(&mut || {
            heartbeats += 1;
            if let Some(slice) = &mut slice {
                reply.session().slices += 1;
                slice.wait_for_next();
            } else if heartbeats == ORDINARY_HEARTBEATS {
                self.give_up_ordinary_place();
                slice = Some(self.slices.wait(had));
            }
        }));
        slice.is_some()
    }

    fn give_up_ordinary_place(self: &Arc<Self>) {
        let mut state = self.state();
        state.ordinary_calls -= 1;
        state.costly_calls += 1;
        if state.needs_a_thread() {
            self.add_thread(&mut state);
        }
        self.has_work.notify_one();
    }

    /// Waits for a turn that may begin. `None` if the thread should end.
    fn next_turn(self: &Arc<Self>, mut state: MutexGuard<'_, State>) -> Option<Turn> {
        let mut is_idle = false;
        loop {
            let now = Instant::now();
            if let Some(turn) = state.take_turn(now) {
                // The turn that this thread has just put back may be free for another to take.
                if state.needs_a_thread() {
                    self.add_thread(&mut state);
                }
                if !state.turns.is_empty() {
                    self.has_work.notify_one();
                }
                return Some(turn);
            } else if is_idle && state.turns.is_empty() {
                state.threads -= 1;
                return None;
            }
            let pauses = state.turns.iter().filter(|turn| turn.not_before > now);
            let wait = pauses.map(|turn| turn.not_before - now).min().unwrap_or(IDLE_TIME);
            state.idle_threads += 1;
            let waited;
            (state, waited) = self.has_work.wait_timeout(state, wait).expect("no holder panics");
            state.idle_threads -= 1;
            is_idle = waited.timed_out();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GrammarWorkers, SandboxedGrammar};
    use model::{Grammar, Grammars, Token, Vocabulary};

    #[derive(Default)]
    struct OneLetter(GrammarWorkers);

    impl OneLetter {
        fn grammar(&self) -> SandboxedGrammar {
            SandboxedGrammar::new("start: /a+/", self.0.started(self).clone())
        }
    }

    impl Vocabulary for OneLetter {
        fn bytes(&self, _: Token) -> &[u8] {
            b"a"
        }

        fn end_of_reply(&self) -> Token {
            Token(0)
        }

        fn vocabulary_size(&self) -> u32 {
            2
        }

        fn grammars(&self) -> &dyn Grammars {
            &self.0
        }
    }

    #[test]
    fn a_reply_that_ends_before_its_turn_does_not_stay_in_the_queue() {
        let queue = Arc::<AccountQueue>::default();
        // No further thread will start, as if all were busy with the account's other replies.
        queue.state().threads = ORDINARY_CALLS;
        let mut grammar = OneLetter::default().grammar();
        grammar.queue = Some(queue.clone());
        grammar.prefetch(vec![Vec::new()]);
        let reply = Arc::downgrade(&grammar.reply);
        assert_eq!(queue.state().turns.len(), 1);
        drop(grammar);
        assert!(reply.upgrade().is_none());
    }

    #[test]
    fn every_costly_call_begins_at_once_and_takes_no_ordinary_ones_turn() {
        let (vocabulary, now) = (OneLetter::default(), Instant::now());
        let turn = |is_costly| {
            let reply = vocabulary.grammar().reply.clone();
            Turn { reply, is_costly, not_before: now }
        };
        let turns = [true; 31].into_iter().chain([false; 30]).map(turn).collect();
        let mut state = State { turns, ..State::default() };
        // The first has to wait for a worker.
        state.turns[0].not_before += IDLE_TIME;
        while state.needs_a_thread() && state.take_turn(now).is_some() {
            state.threads += 1;
        }
        assert_eq!((state.costly_calls, state.ordinary_calls), (30, ORDINARY_CALLS));
    }

    #[test]
    fn a_reply_for_which_no_thread_could_start_is_served_once_one_can() {
        let queue = Arc::<AccountQueue>::default();
        let mut grammar = OneLetter::default().grammar();
        grammar.queue = Some(queue.clone());
        queue.state().threads = ORDINARY_CALLS;
        grammar.prefetch(vec![Vec::new()]);
        queue.state().threads = 0;
        let context = std::task::Context::from_waker(std::task::Waker::noop());
        let deadline = Instant::now() + Duration::from_secs(60);
        while grammar.poll_mask(&context).is_pending() && Instant::now() < deadline {
            std::thread::yield_now();
        }
        assert!(grammar.next(&[]).is_some());
    }
}
