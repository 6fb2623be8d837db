//! A bounded queue in front of a few threads, which accounts get in round-robin order.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use protocol::AccountId;
use tokio::sync::Semaphore;

pub(super) struct FairQueue {
    places: usize,
    width_per_account: usize,
    threads: Semaphore,
    occupancy: Mutex<Occupancy>,
}

#[derive(Default)]
struct Occupancy {
    taken: usize,
    accounts: BTreeMap<AccountId, Share>,
}

struct Share {
    taken: usize,
    /// Lets no more of an account's work wait for the threads than could run on them, so that the
    /// rest of it stands in no one else's way.
    in_flight: Arc<Semaphore>,
}

/// Dropping it leaves the queue.
struct Place<'a> {
    queue: &'a FairQueue,
    account: AccountId,
    in_flight: Arc<Semaphore>,
}

impl FairQueue {
    /// Holds this many `places`, of which `width` are worked on at once.
    pub(super) fn new(places: usize, width: usize) -> Self {
        let (threads, occupancy) = (Semaphore::new(width), Mutex::default());
        Self { places, width_per_account: width, threads, occupancy }
    }

    /// Lets one account use only half of the threads. That is for work which can take so long that
    /// another account should not have to wait for any of it.
    pub(super) fn half_per_account(self) -> Self {
        Self { width_per_account: self.width_per_account / 2, ..self }
    }

    /// Does `work` when its turn comes. `None` if there is no place for this account.
    pub(super) async fn run<T>(
        &self,
        account: AccountId,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let place = self.enter(account)?;
        let _turn = place.in_flight.acquire().await.expect("a semaphore is never closed");
        let _thread = self.threads.acquire().await.expect("a semaphore is never closed");
        Some(work.await)
    }

    /// An account may take as many places as it leaves free: half of them, if it is alone.
    fn enter(&self, account: AccountId) -> Option<Place<'_>> {
        let mut occupancy = self.occupancy();
        if occupancy.accounts.get(&account).map_or(0, |share| share.taken)
            >= self.places - occupancy.taken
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
