//! A bounded queue for a few worker threads, in which accounts take turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use protocol::AccountId;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// Work that takes this long is costly. An ordinary short prompt takes a few milliseconds.
const COSTLY: Duration = Duration::from_millis(200);
/// How long an account is remembered for its costly work.
const COSTLY_MEMORY: Duration = Duration::from_secs(60);

pub(super) struct FairQueue {
    places: usize,
    places_per_account: usize,
    width_per_account: usize,
    threads: Semaphore,
    /// The threads that may be used by costly accounts, all together.
    costly_threads: Semaphore,
    occupancy: Mutex<Occupancy>,
}

#[derive(Default)]
struct Occupancy {
    taken: usize,
    accounts: BTreeMap<AccountId, Share>,
    /// The accounts that have had costly work lately, and when the last of it ended.
    costly: BTreeMap<AccountId, (Standing, Instant)>,
}

/// A pause of the machine can make anyone's work look costly, so an account is forgiven once.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// Costly until its next cheap work.
    Costly,
    Forgiven,
    /// Costly until it is forgotten, whatever cheap work it has meanwhile.
    Relapsed,
}

struct Share {
    taken: usize,
    /// Limits how much of this account's work waits for the threads to as much as they could run at
    /// once. The rest waits here, so it is not ahead of any other account's.
    in_flight: Arc<Semaphore>,
}

/// Dropping it leaves the queue.
struct Place<'a> {
    queue: &'a FairQueue,
    account: AccountId,
    in_flight: Arc<Semaphore>,
}

impl FairQueue {
    /// A queue with room for `places` pieces of work, of which `width` run at once.
    pub(super) fn new(places: usize, width: usize) -> Self {
        let (threads, occupancy) = (Semaphore::new(width), Mutex::default());
        let costly_threads = Semaphore::new(width);
        let (places_per_account, width_per_account) = (places, width);
        Self { places, places_per_account, width_per_account, threads, costly_threads, occupancy }
    }

    /// Lets one account take only this many `places`, however many are free.
    pub(super) fn with_places_per_account(self, places: usize) -> Self {
        Self { places_per_account: places, ..self }
    }

    /// Lets one account use only `width` of the threads. That is for work which can take so long that
    /// another account should not have to wait for any of it.
    pub(super) fn with_width_per_account(self, width: usize) -> Self {
        Self { width_per_account: width, ..self }
    }

    /// Lets the accounts that have had costly work use only `width` of the threads between them. That
    /// is for work whose size does not tell how long it will take.
    pub(super) fn with_width_for_costly(self, width: usize) -> Self {
        Self { costly_threads: Semaphore::new(width), ..self }
    }

    /// Does `work` when its turn comes. `None` if there is no place for this account.
    pub(super) async fn run<T>(
        &self,
        account: AccountId,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let place = self.enter(account)?;
        let _turn = place.in_flight.acquire().await.expect("a semaphore is never closed");
        let is_costly =
            self.occupancy().costly.get(&account).is_some_and(|it| it.0 != Standing::Forgiven);
        let _costly = if is_costly { self.costly_threads.acquire().await.ok() } else { None };
        let _thread = self.threads.acquire().await.expect("a semaphore is never closed");
        let began = Instant::now();
        let outcome = work.await;
        self.note_cost(account, began.elapsed());
        Some(outcome)
    }

    fn note_cost(&self, account: AccountId, took: Duration) {
        let costly = &mut self.occupancy().costly;
        costly.retain(|_, (_, ended)| ended.elapsed() < COSTLY_MEMORY);
        if took >= COSTLY {
            let was_forgiven = costly.get(&account).is_some_and(|it| it.0 != Standing::Costly);
            let standing = if was_forgiven { Standing::Relapsed } else { Standing::Costly };
            costly.insert(account, (standing, Instant::now()));
        } else if let Some((standing @ Standing::Costly, _)) = costly.get_mut(&account) {
            *standing = Standing::Forgiven;
        }
    }

    /// Takes a place in the queue, if the account holds no more than are still free. So one account
    /// alone can take half of them.
    fn enter(&self, account: AccountId) -> Option<Place<'_>> {
        let mut occupancy = self.occupancy();
        if occupancy.accounts.get(&account).map_or(0, |share| share.taken)
            >= self.places_per_account.min(self.places - occupancy.taken)
        {
            return None;
        }
        occupancy.taken += 1;
        let newcomer =
            || Share { taken: 0, in_flight: Arc::new(Semaphore::new(self.width_per_account)) };
        let share = occupancy.accounts.entry(account).or_insert_with(newcomer);
        share.taken += 1;
        Some(Place { queue: self, account, in_flight: share.in_flight.clone() })
    }

    fn occupancy(&self) -> MutexGuard<'_, Occupancy> {
        self.occupancy.lock().expect("no holder panics")
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut occupancy = self.queue.occupancy();
        occupancy.taken -= 1;
        let share = occupancy.accounts.get_mut(&self.account).expect("it has entered");
        share.taken -= 1;
        if share.taken == 0 {
            occupancy.accounts.remove(&self.account);
        }
    }
}
