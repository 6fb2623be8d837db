//! A semaphore whose permits go in turn to the oldest waiter and to the account whose work has lately
//! been quickest.
//!
//! So an account whose work is quick passes those with slow work, and is never passed itself, even by
//! accounts of which nothing is known. And an account that only seems slow, because the machine paused, is
//! never starved: at most one other goes ahead of it for each that came before it, and one more.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use protocol::AccountId;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The longest time for which an account has held a permit counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// Accounts whose times count for less than this are all alike, and are not remembered.
const QUICK: Duration = Duration::from_millis(50);

pub(super) struct FairSemaphore(Mutex<State>);

#[derive(Default)]
struct State {
    permits: usize,
    next_ticket: u64,
    waiting: BTreeMap<u64, (AccountId, oneshot::Sender<()>)>,
    /// When each holder got its permit.
    holding: BTreeMap<u64, Instant>,
    longest: BTreeMap<AccountId, Duration>,
    last_halved: Option<Instant>,
    is_turn_of_oldest: bool,
}

/// Dropping it gives up the permit, or the wait for one.
pub(super) struct Permit<'a> {
    semaphore: &'a FairSemaphore,
    account: AccountId,
    ticket: u64,
}

impl FairSemaphore {
    pub(super) fn new(permits: usize) -> Self {
        Self(Mutex::new(State { permits, ..State::default() }))
    }

    pub(super) async fn acquire(&self, account: AccountId) -> Permit<'_> {
        let (grant, granted) = oneshot::channel();
        let permit = Permit { semaphore: self, account, ticket: self.state().join(account, grant) };
        granted.await.expect("a waiter is only removed by its grant or by its own drop");
        permit
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl State {
    fn join(&mut self, account: AccountId, grant: oneshot::Sender<()>) -> u64 {
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        self.waiting.insert(ticket, (account, grant));
        self.grant_next();
        ticket
    }

    fn leave(&mut self, account: AccountId, ticket: u64) {
        self.waiting.remove(&ticket);
        let Some(began) = self.holding.remove(&ticket) else { return };
        self.decay();
        let held = began.elapsed();
        if held >= QUICK {
            let longest = self.longest.entry(account).or_default();
            *longest = held.max(*longest);
        }
        self.grant_next();
    }

    fn decay(&mut self) {
        let last_halved = self.last_halved.get_or_insert_with(Instant::now);
        let halvings = last_halved.elapsed().div_duration_f64(HALF_LIFE);
        if halvings >= 1.0 {
            *last_halved = Instant::now();
            self.longest.retain(|_, longest| {
                *longest = longest.mul_f64(0.5_f64.powf(halvings));
                *longest >= QUICK
            });
        }
    }

    fn grant_next(&mut self) {
        if self.holding.len() == self.permits {
            return;
        }
        let mut waiters = self.waiting.iter().map(|(ticket, (account, _))| (*ticket, account));
        let next = match self.is_turn_of_oldest {
            true => waiters.next(),
            false => waiters.min_by_key(|(_, account)| self.longest.get(account)),
        };
        let Some((ticket, _)) = next else { return };
        let (_, grant) = self.waiting.remove(&ticket).expect("it has just been found");
        self.is_turn_of_oldest = !self.is_turn_of_oldest;
        self.holding.insert(ticket, Instant::now());
        // If the waiter is being dropped, its `Permit` passes the grant on.
        _ = grant.send(());
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.semaphore.state().leave(self.account, self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use protocol::CallerId;
    use tokio::time::sleep;

    use super::*;

    /// Holds a permit for `millis`, and returns how long it waited for it.
    async fn hold(semaphore: &FairSemaphore, caller: u64, millis: u64) -> Duration {
        let began = Instant::now();
        let _permit = semaphore.acquire(CallerId(caller).into()).await;
        let wait = began.elapsed();
        sleep(Duration::from_millis(millis)).await;
        wait
    }

    #[tokio::test]
    async fn a_waiter_that_gives_up_before_or_after_its_grant_loses_no_permit() {
        let semaphore = FairSemaphore::new(1);
        let acquire = |caller| Box::pin(semaphore.acquire(CallerId(caller).into()));
        let holder = acquire(1).await;
        let [mut early, mut late, mut last] = [2, 3, 4].map(acquire);
        assert!(
            [&mut early, &mut late, &mut last].iter_mut().all(|it| it.now_or_never().is_none())
        );
        drop((early, holder));
        assert!((&mut last).now_or_never().is_none());
        drop(late);
        assert!(last.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn ever_new_accounts_do_not_starve_one_that_was_paused_while_it_held_a_permit() {
        let semaphore = &FairSemaphore::new(1);
        let newcomers = (1..4).map(async |client| {
            for request in 0..1000 {
                hold(semaphore, client * 1000 + request, 20).await;
            }
        });
        let paused = async {
            hold(semaphore, 1, 10_000).await;
            hold(semaphore, 1, 1).await
        };
        let wait = tokio::join!(join_all(newcomers), paused).1;
        assert!(wait <= Duration::from_millis(7 * 20), "{wait:?}");
        sleep(20 * HALF_LIFE).await;
        hold(semaphore, 1, 1).await;
        assert!(semaphore.state().longest.is_empty());
    }

    /// Bug 359.
    #[tokio::test(start_paused = true)]
    async fn new_accounts_do_not_pass_one_whose_work_is_quick_however_much_it_has_had() {
        for earlier_requests in [1, 500] {
            let semaphore = &FairSemaphore::new(1);
            for _ in 0..earlier_requests {
                hold(semaphore, 11, 20).await;
            }
            let millis = |caller| if caller == 11 { 20 } else { 300 };
            let waits = join_all((1..=30).map(|it| hold(semaphore, it, millis(it)))).await;
            assert_eq!(waits[10], Duration::from_millis(10 * 300));
        }
    }
}
