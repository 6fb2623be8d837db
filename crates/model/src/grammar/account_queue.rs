//! The threads that make an account's calls to its workers, for an anchor, which never waits.
//!
//! Accounts share no queue, thread or worker, so one account's call never waits for another's. They
//! share only the processors, and an account with many replies gets no more of those than an account
//! with [`THREADS`] replies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::Duration;

use super::workers::Reply;

/// The most calls that one account's replies make at once.
const THREADS: usize = 4;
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
    replies: VecDeque<Arc<Reply>>,
    threads: usize,
    idle_threads: usize,
}

impl AccountQueue {
    /// Has the reply's calls made in the background, until it has none left.
    pub(super) fn push(self: &Arc<Self>, reply: &Arc<Reply>) {
        if std::mem::replace(&mut reply.session().is_queued, true) {
            return;
        }
        let mut state = self.state();
        state.replies.push_back(reply.clone());
        if state.replies.len() <= state.idle_threads {
            drop(state);
            self.has_work.notify_one();
        } else if state.threads < THREADS {
            let (queue, thread) =
                (self.clone(), std::thread::Builder::new().name("grammar".into()));
            match thread.spawn(move || queue.serve()) {
                Ok(_) => state.threads += 1,
                Err(_) if state.threads > 0 => {}
                // The system has no thread to spare. That ends these replies, and not the node.
                Err(_) => state.replies.drain(..).for_each(|reply| reply.session().fail()),
            }
        }
    }

    /// Takes in a reply that has ended. One that has a worker takes a last turn, to clear it. Any other
    /// leaves the queue now: no budget counts its memory, and a busy account's turns can be minutes apart.
    pub(super) fn close(self: &Arc<Self>, reply: &Arc<Reply>) {
        if reply.session().has_call() {
            self.push(reply);
        } else {
            self.state().replies.retain(|queued| !Arc::ptr_eq(queued, reply));
        }
    }

    fn serve(&self) {
        let mut unfinished = None;
        while let Some(reply) = self.next_turn(unfinished) {
            reply.make_call();
            let mut session = reply.session();
            session.is_queued = session.has_call();
            unfinished = session.is_queued.then(|| reply.clone());
        }
    }

    /// Puts `unfinished` at the back of the queue, and waits for a reply to be at its front. `None`
    /// if the thread should end.
    fn next_turn(&self, unfinished: Option<Arc<Reply>>) -> Option<Arc<Reply>> {
        let mut state = self.state();
        state.replies.extend(unfinished);
        state.idle_threads += 1;
        let waited = self.has_work.wait_timeout_while(state, IDLE_TIME, |it| it.replies.is_empty());
        let (mut state, _) = waited.expect("no holder panics");
        state.idle_threads -= 1;
        let reply = state.replies.pop_front();
        state.threads -= usize::from(reply.is_none());
        reply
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
        assert_eq!(queue.state().replies.len(), 1);
        drop(grammar);
        assert!(reply.upgrade().is_none());
    }
}
