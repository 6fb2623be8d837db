//! The threads that make an account's calls to its workers, for an anchor, which never waits.
//!
//! Accounts share no queue, thread or worker, so one account's call never waits for another's. They
//! share only the processors, and an account with many replies gets no more of those than an account
//! with [`THREADS`] replies.
//!
//! Within an account, replies that have overrun lately get only some of the threads, those whose time has
//! been extended get one of their own, and a reply that waits for a worker holds none. Nothing tells
//! whether a reply that has overrun will need an extension. So such replies take turns by grammar, and one
//! costly grammar leaves a thread for another's rebuild, however many replies it has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use super::session::{Cost, Session};
use super::workers::Reply;

/// The most calls that one account's replies make at once, within the usual limit on time.
const USUAL_CALLS: usize = 4;
/// How many of those calls may be for replies that have overrun lately. A grammar that had them all to
/// itself counts once against a second, which thus borrows one more until a call of the first ends.
const COSTLY_CALLS: usize = 2;
/// While several grammars want those calls, and for this long afterwards, each gets only one. A reply
/// leaves the queue between its tokens, and would otherwise wait for a call to end at every token.
const SHARING_TIME: Duration = Duration::from_secs(2);
/// The most calls whose time has been extended. They have the lowest priority.
const EXTENDED_CALLS: usize = 1;
const THREADS: usize = USUAL_CALLS + EXTENDED_CALLS;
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
    /// The cost of each call that is being made.
    running: Vec<Cost>,
    /// When replies with several grammars last wanted costly calls.
    last_shared: Option<Instant>,
}

/// A reply's next call.
struct Turn {
    reply: Arc<Reply>,
    cost: Cost,
    not_before: Instant,
}

impl Turn {
    fn new(reply: &Arc<Reply>, session: &Session) -> Self {
        let not_before = Instant::now() + session.pause();
        Self { reply: reply.clone(), cost: session.cost(), not_before }
    }
}

impl State {
    /// Takes the first turn that may begin.
    fn take_turn(&mut self, now: Instant) -> Option<Turn> {
        self.note_sharing(now);
        let may_begin = |turn: &Turn| turn.not_before <= now && self.has_room_for(turn.cost);
        let turn = self.turns.remove(self.turns.iter().position(may_begin)?)?;
        if matches!(turn.cost, Cost::Costly(_)) && self.last_shared.is_some() {
            // Its grammar has had a turn, so the other replies with that grammar go to the back.
            self.turns.make_contiguous().sort_by_key(|other| other.cost == turn.cost);
        }
        self.running.push(turn.cost);
        Some(turn)
    }

    fn note_sharing(&mut self, now: Instant) {
        let costs = self.turns.iter().map(|turn| turn.cost).chain(self.running.iter().copied());
        let mut grammars = costs.filter(|cost| matches!(cost, Cost::Costly(_)));
        if grammars.next().is_some_and(|first| grammars.any(|other| other != first)) {
            self.last_shared = Some(now);
        }
        self.last_shared.take_if(|it| now >= *it + SHARING_TIME);
    }

    fn has_room_for(&self, cost: Cost) -> bool {
        let count = |cost| self.running.iter().filter(|it| **it == cost).count();
        let usual = self.running.len() - count(Cost::Extended);
        let grammars = (self.running.iter())
            .filter_map(|it| if let Cost::Costly(grammar) = it { Some(grammar) } else { None });
        match cost {
            Cost::Extended => count(cost) < EXTENDED_CALLS,
            _ if usual >= USUAL_CALLS => false,
            Cost::Ordinary => true,
            Cost::Costly(_) if count(cost) == 0 => {
                BTreeSet::from_iter(grammars).len() < COSTLY_CALLS
            }
            Cost::Costly(_) => self.last_shared.is_none() && count(cost) < COSTLY_CALLS,
        }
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
        while let Some(Turn { reply, cost, .. }) = next {
            reply.make_call();
            let mut session = reply.session();
            session.is_queued = session.has_call();
            let unfinished = session.is_queued.then(|| Turn::new(&reply, &session));
            drop(session);
            drop(reply);
            let mut state = self.state();
            state.note_sharing(Instant::now());
            let at = state.running.iter().position(|it| *it == cost);
            state.running.swap_remove(at.expect("its turn has been taken"));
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
    use super::Cost::{Costly, Extended, Ordinary};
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

    /// A queue in which a reply of each of these costs may begin at `now`.
    fn queued(costs: impl IntoIterator<Item = Cost>, now: Instant) -> State {
        let vocabulary = OneLetter::default();
        let turn = |cost| {
            let reply = Grammar::new("start: /a+/", &vocabulary).reply.clone();
            Turn { reply, cost, not_before: now }
        };
        State { turns: costs.into_iter().map(turn).collect(), ..State::default() }
    }

    fn begin(state: &mut State, now: Instant) -> Vec<Cost> {
        std::iter::from_fn(|| state.take_turn(now)).map(|turn| turn.cost).collect()
    }

    /// For how many rounds a reply of cost `last` waits behind the `flood`. In each round, every call that
    /// has begun runs until its time is up.
    fn rounds_behind(flood: impl IntoIterator<Item = Cost>, last: Cost) -> Option<usize> {
        let now = Instant::now();
        let mut state = queued(flood.into_iter().chain([last]), now);
        (0..100).position(|_| {
            state.running.clear();
            begin(&mut state, now).contains(&last)
        })
    }

    #[test]
    fn replies_that_rebuild_or_wait_for_a_worker_leave_threads_for_the_others() {
        let now = Instant::now();
        let mut state = queued((0..THREADS as u64).map(Costly).chain([Ordinary; 2]), now);
        state.turns[THREADS].not_before += IDLE_TIME;
        assert_eq!(begin(&mut state, now), [Costly(0), Costly(1), Ordinary]);
    }

    #[test]
    fn replies_whose_time_has_been_extended_leave_a_thread_for_those_that_only_rebuild() {
        let now = Instant::now();
        let mut state = queued([Extended, Extended, Extended, Costly(0)], now);
        assert_eq!(begin(&mut state, now), [Extended, Costly(0)]);
    }

    #[test]
    fn the_thread_for_extended_calls_makes_no_others() {
        let now = Instant::now();
        assert_eq!(begin(&mut queued([Ordinary; THREADS], now), now), [Ordinary; USUAL_CALLS]);
    }

    /// Bug 247.
    #[test]
    fn replies_that_share_their_accounts_only_costly_grammar_rebuild_two_at_a_time() {
        let now = Instant::now();
        assert_eq!(begin(&mut queued([Costly(0); 30], now), now), [Costly(0); COSTLY_CALLS]);
    }

    /// Bug 247.
    #[test]
    fn replies_that_share_their_accounts_only_costly_grammar_keep_their_places_in_the_queue() {
        let now = Instant::now();
        let mut state = queued([Costly(0); 30].into_iter().chain([Ordinary; 30]), now);
        assert_eq!(begin(&mut state, now), [Costly(0), Costly(0), Ordinary, Ordinary]);
    }

    /// Bug 185.
    #[test]
    fn the_replies_of_one_costly_grammar_leave_a_thread_for_any_other_grammar() {
        let now = Instant::now();
        let mut state = queued([Extended, Costly(0)].repeat(15), now);
        begin(&mut state, now);
        state.turns.extend(queued([Costly(1)], now).turns);
        assert_eq!(begin(&mut state, now), [Costly(1)], "it waits for a call to end");
    }

    #[test]
    fn only_one_thread_is_borrowed_from_ordinary_replies_and_only_until_a_call_ends() {
        let now = Instant::now();
        let mut state = queued([Costly(0); 30], now);
        begin(&mut state, now);
        state.turns.extend(queued((1..30).map(Costly).chain([Ordinary; 30]), now).turns);
        assert_eq!(begin(&mut state, now), [Costly(1), Ordinary]);
        state.running.remove(0);
        assert_eq!(begin(&mut state, now), [Ordinary]);
    }

    #[test]
    fn one_costly_grammar_gives_up_a_thread_after_one_call_and_for_as_long_as_another_needs_it() {
        let now = Instant::now();
        let mut state = queued([Costly(0), Extended].repeat(15), now);
        assert_eq!(begin(&mut state, now), [Costly(0), Extended, Costly(0)]);
        for _token in 0..3 {
            state.turns.extend(queued([Costly(1)], now).turns);
            state.running.truncate(2);
            assert_eq!(begin(&mut state, now), [Costly(1)]);
            state.running.pop();
            assert_eq!(begin(&mut state, now), []);
        }
        assert_eq!(begin(&mut state, now + SHARING_TIME), [Costly(0)]);
    }

    #[test]
    fn a_reply_that_only_rebuilds_does_not_wait_for_new_replies_of_one_other_costly_grammar() {
        assert_eq!(rounds_behind([Costly(0); 30], Costly(1)), Some(0));
    }

    /// Bug 185. The costly replies have the same grammar as the one that only rebuilds.
    #[test]
    #[should_panic(expected = "it waits for the new costly replies")]
    fn a_reply_that_only_rebuilds_does_not_wait_for_new_costly_replies_of_its_own_grammar() {
        let now = Instant::now();
        let mut state = queued([Costly(0); 31], now);
        let cheap = state.turns[30].reply.clone();
        let rounds = (0..).position(|_| {
            state.running.clear();
            std::iter::from_fn(|| state.take_turn(now)).any(|it| Arc::ptr_eq(&it.reply, &cheap))
        });
        assert!(rounds <= Some(1), "it waits for the new costly replies, for {rounds:?} rounds");
    }

    #[test]
    fn grammars_take_turns_however_many_replies_each_has() {
        assert_eq!(rounds_behind([Costly(0), Costly(1)].repeat(15), Costly(2)), Some(1));
    }

    /// Bug 185. Each of the costly replies has a grammar of its own.
    #[test]
    #[should_panic(expected = "it waits for the new costly replies")]
    fn a_reply_that_only_rebuilds_does_not_wait_while_new_costly_replies_use_their_first_time() {
        let rounds = rounds_behind((0..30).map(Costly), Costly(30));
        assert!(
            matches!(rounds, Some(0 | 1)),
            "it waits for the new costly replies, for {rounds:?} rounds"
        );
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
