//! A bounded queue in front of a few threads, which callers get in round-robin order.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use protocol::CallerId;
use tokio::sync::Semaphore;

pub(super) struct FairQueue {
    places: usize,
    width: usize,
    threads: Semaphore,
    occupancy: Mutex<Occupancy>,
}

#[derive(Default)]
struct Occupancy {
    taken: usize,
    callers: BTreeMap<CallerId, Share>,
}

struct Share {
    taken: usize,
    /// Lets no more of a caller's work wait for the threads than could run on them, so that the
    /// rest of it stands in no one else's way.
    in_flight: Arc<Semaphore>,
}

/// Dropping it leaves the queue.
struct Place<'a> {
    queue: &'a FairQueue,
    caller: CallerId,
    in_flight: Arc<Semaphore>,
}

impl FairQueue {
    /// Holds this many `places`, of which `width` are worked on at once.
    pub(super) fn new(places: usize, width: usize) -> Self {
        Self { places, width, threads: Semaphore::new(width), occupancy: Mutex::default() }
    }

    /// Does `work` when its turn comes. `None` if there is no place for this caller.
    pub(super) async fn run<T>(
        &self,
        caller: CallerId,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let place = self.enter(caller.account())?;
        let _turn = place.in_flight.acquire().await.expect("a semaphore is never closed");
        let _thread = self.threads.acquire().await.expect("a semaphore is never closed");
        Some(work.await)
    }

    /// A caller may take as many places as it leaves free: half of them, if it is alone.
    fn enter(&self, caller: CallerId) -> Option<Place<'_>> {
        let mut occupancy = self.occupancy();
        if occupancy.callers.get(&caller).map_or(0, |share| share.taken)
            >= self.places - occupancy.taken
        {
            return None;
        }
        occupancy.taken += 1;
        let newcomer = || Share { taken: 0, in_flight: Arc::new(Semaphore::new(self.width)) };
        let share = occupancy.callers.entry(caller).or_insert_with(newcomer);
        share.taken += 1;
        Some(Place { queue: self, caller, in_flight: share.in_flight.clone() })
    }

    fn occupancy(&self) -> MutexGuard<'_, Occupancy> {
        self.occupancy.lock().expect("no holder panics")
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut occupancy = self.queue.occupancy();
        occupancy.taken -= 1;
        let share = occupancy.callers.get_mut(&self.caller).expect("it has entered");
        share.taken -= 1;
        if share.taken == 0 {
            occupancy.callers.remove(&self.caller);
        }
    }
}
