//! The threads that make an account's calls to its workers, for an anchor, which never waits.
//!
//! Accounts share no queue, thread or worker, so one account's call never waits for another's. They
//! share only the processors, and an account with many replies gets no more of those than an account
//! with [`THREADS`] replies.
//!
//! Within an account, replies that rebuild often get only some of the threads, those whose time has been
//! extended get only one of these, and a reply that waits for a worker holds none. So no kind delays the
//! account's less costly replies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use super::session::Session;
use super::workers::Reply;

/// The most calls that one account's replies make at once.
const THREADS: usize = 4;
/// How many of those calls may be for replies that have overrun lately.
const COSTLY_CALLS: usize = 2;
/// How many of those in turn may be for replies whose time has been extended.
const EXTENDED_CALLS: usize = 1;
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
}

#[derive(Default)]
struct State {
    turns: VecDeque<Turn>,
    threads: usize,
    idle_threads: usize,
    costly_calls: usize,
    extended_calls: usize,
}

/// A reply's next call.
struct Turn {
    reply: Arc<Reply>,
    is_costly: bool,
    is_extended: bool,
    not_before: Instant,
}

impl Turn {
    fn new(reply: &Arc<Reply>, session: &Session) -> Self {
        let not_before = Instant::now() + session.pause();
        let (is_costly, is_extended) = (session.is_costly(), session.is_extended());
        Self { reply: reply.clone(), is_costly, is_extended, not_before }
    }
}

impl State {
    /// Takes the first turn that may begin.
    fn take_turn(&mut self, now: Instant) -> Option<Turn> {
        let has_room = |turn: &Turn| {
            (!turn.is_costly || self.costly_calls < COSTLY_CALLS)
                && (!turn.is_extended || self.extended_calls < EXTENDED_CALLS)
        };
        let at = self.turns.iter().position(|turn| turn.not_before <= now && has_room(turn))?;
        self.turns.remove(at).inspect(|turn| {
            self.costly_calls += usize::from(turn.is_costly);
            self.extended_calls += usize::from(turn.is_extended);
        })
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
        if state.turns.len() > state.idle_threads && state.threads < THREADS {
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

    fn serve(&self) {
        let mut next = self.next_turn(self.state());
        while let Some(Turn { reply, is_costly, is_extended, .. }) = next {
            reply.make_call();
            let mut session = reply.session();
            session.is_queued = session.has_call();
            let unfinished = session.is_queued.then(|| Turn::new(&reply, &session));
            drop(session);
            drop(reply);
            let mut state = self.state();
            state.costly_calls -= usize::from(is_costly);
            state.extended_calls -= usize::from(is_extended);
            state.turns.extend(unfinished);
            next = self.next_turn(state);
        }
    }

    /// Waits for a turn that may begin. `None` if the thread should end.
    fn next_turn(&self, mut state: MutexGuard<'_, State>) -> Option<Turn> {
        let mut is_idle = false;
        loop {
            let now = Instant::now();
            if let Some(turn) = state.take_turn(now) {
                // The turn that this thread has just put back may be free for an idle one to take.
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
    use crate::grammar::{Grammar, GrammarWorkers};
    use crate::{Token, Vocabulary};

    #[derive(Default)]
    struct OneLetter(GrammarWorkers);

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

        fn grammar_workers(&self) -> &GrammarWorkers {
            &self.0
        }
    }

    #[test]
    fn a_reply_that_ends_before_its_turn_does_not_stay_in_the_queue() {
        let queue = Arc::<AccountQueue>::default();
        // No further thread will start, as if all were busy with the account's other replies.
        queue.state().threads = THREADS;
        let mut grammar = Grammar::new("start: /a+/", &OneLetter::default());
        grammar.queue = Some(queue.clone());
        grammar.prefetch([Vec::new()]);
        let reply = Arc::downgrade(&grammar.reply);
        assert_eq!(queue.state().turns.len(), 1);
        drop(grammar);
        assert!(reply.upgrade().is_none());
    }

    #[test]
    fn replies_that_rebuild_or_wait_for_a_worker_leave_threads_for_the_others() {
        let (grammar, now) = (Grammar::new("start: /a+/", &OneLetter::default()), Instant::now());
        let turn = |is_costly, not_before| Turn {
            reply: grammar.reply.clone(),
            is_costly,
            is_extended: false,
            not_before,
        };
        let mut state = State::default();
        state.turns.extend((0..THREADS).map(|_| turn(true, now)));
        state.turns.extend([turn(false, now + IDLE_TIME), turn(false, now)]);
        let begun = std::iter::from_fn(|| state.take_turn(now)).map(|turn| turn.is_costly);
        assert_eq!(begun.collect::<Vec<_>>(), [true, true, false]);
    }

    #[test]
    fn replies_whose_time_has_been_extended_leave_a_thread_for_those_that_only_rebuild() {
        let (grammar, now) = (Grammar::new("start: /a+/", &OneLetter::default()), Instant::now());
        let turn = |is_extended| Turn {
            reply: grammar.reply.clone(),
            is_costly: true,
            is_extended,
            not_before: now,
        };
        let mut state = State::default();
        state.turns.extend([true, true, true, false].map(turn));
        let begun = std::iter::from_fn(|| state.take_turn(now)).map(|turn| turn.is_extended);
        assert_eq!(begun.collect::<Vec<_>>(), [true, false]);
    }

    #[test]
    #[should_panic(expected = "it waits for the new costly replies")]
    fn a_reply_that_only_rebuilds_does_not_wait_while_new_costly_replies_use_their_first_time() {
        let [costly, cheap] = [(); 2].map(|()| Grammar::new("start: /a+/", &OneLetter::default()));
        let (mut state, now) = (State::default(), Instant::now());
        for grammar in [&costly; 30].into_iter().chain([&cheap]) {
            let reply = grammar.reply.clone();
            state.turns.push_back(Turn {
                reply,
                is_costly: true,
                is_extended: false,
                not_before: now,
            });
        }
        // In each round, every call that has begun runs until its time is up.
        let rounds = (0..).position(|_| {
            (state.costly_calls, state.extended_calls) = (0, 0);
            let mut begun = std::iter::from_fn(|| state.take_turn(now));
            begun.any(|turn| Arc::ptr_eq(&turn.reply, &cheap.reply))
        });
        assert!(rounds <= Some(1), "it waits for the new costly replies, for {rounds:?} rounds");
    }

    #[test]
    fn a_reply_for_which_no_thread_could_start_is_served_once_one_can() {
        let queue = Arc::<AccountQueue>::default();
        let mut grammar = Grammar::new("start: /a+/", &OneLetter::default());
        grammar.queue = Some(queue.clone());
        queue.state().threads = THREADS;
        grammar.prefetch([Vec::new()]);
        queue.state().threads = 0;
        let context = std::task::Context::from_waker(std::task::Waker::noop());
        let deadline = Instant::now() + Duration::from_secs(60);
        while grammar.poll_mask(&context).is_pending() && Instant::now() < deadline {
            std::thread::yield_now();
        }
        assert!(grammar.next(&[]).is_some());
    }
}
