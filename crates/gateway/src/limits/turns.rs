//! Shares the threads that serve clients between accounts.
//!
//! The runtime serves connections in the order in which they become ready, so an account with
//! thousands of busy connections would put thousands of tasks ahead of everyone else's. Instead, a
//! connection runs only while it holds one of its account's turns, and an account has turns for half
//! of the threads. This needs no estimate of what the work costs: whether it is parsing, encoding or
//! encrypting, the turn is held for as long as it really takes.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};

use protocol::AccountId;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::swept_map::SweptMap;

/// Whose turns a connection uses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Payer {
    Account(AccountId),
    /// The client's address, while the connection serves no request of an account.
    Origin(IpAddr),
}

#[derive(Default)]
pub(crate) struct Turns(Mutex<SweptMap<Payer, Weak<Semaphore>>>);

impl Turns {
    /// The turns that all of this payer's connections share.
    pub(super) fn of(&self, payer: Payer) -> Arc<Semaphore> {
        let threads = Handle::current().metrics().num_workers();
        self.with_count(payer, (threads / 2).max(1))
    }

    /// The payer's turns, of which it is given `count` if it has none yet.
    pub(crate) fn with_count(&self, payer: Payer, count: usize) -> Arc<Semaphore> {
        let mut payers = self.0.lock().expect("no holder panics");
        let shared = payers.swept(|shared| shared.strong_count() == 0).entry(payer).or_default();
        shared.upgrade().unwrap_or_else(|| {
            let new = Arc::new(Semaphore::new(count));
            *shared = Arc::downgrade(&new);
            new
        })
    }
}

/// Runs `work`. Whenever it can go on, it first waits for one of the turns that `turns` then gives.
pub(super) async fn take<T>(
    turns: impl Fn() -> Arc<Semaphore>,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    loop {
        let turn = turns().acquire_owned().await.expect("the semaphore is never closed");
        if let std::task::Poll::Ready(outcome) = futures::poll!(&mut work) {
            return outcome;
        }
        drop(turn);
        // `work` has arranged for this task to be woken.
        futures::pending!();
    }
}
