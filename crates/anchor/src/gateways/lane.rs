//! A bounded queue in front of a few threads, which callers take by turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use protocol::CallerId;
use tokio::sync::Semaphore;

pub(super) struct Lane {
    places: usize,
    width: usize,
    threads: Semaphore,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    taken: usize,
    callers: BTreeMap<CallerId, Share>,
}

struct Share {
    taken: usize,
    /// Lets no more of a caller's work wait for the threads than could run on them, so that the
    /// rest of it stands in no one else's way.
    turnstile: Arc<Semaphore>,
}

/// Dropping it leaves the queue.
struct Place<'a> {
    lane: &'a Lane,
    caller: CallerId,
    turnstile: Arc<Semaphore>,
}

impl Lane {
    /// Holds this many `places`, of which `width` are worked on at once.
    pub(super) fn new(places: usize, width: usize) -> Self {
        Self { places, width, threads: Semaphore::new(width), queue: Mutex::default() }
    }

    /// Does `work` when its turn comes. `None` if there is no place for this caller.
    pub(super) async fn run<T>(
        &self,
        caller: CallerId,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let place = self.enter(caller.account())?;
        let _turn = place.turnstile.acquire().await.expect("a turnstile is never closed");
        let _thread = self.threads.acquire().await.expect("a lane is never closed");
        Some(work.await)
    }

    /// A caller may take as many places as it leaves free: half of them, if it is alone.
    fn enter(&self, caller: CallerId) -> Option<Place<'_>> {
        let mut queue = self.queue();
        if queue.callers.get(&caller).map_or(0, |share| share.taken) >= self.places - queue.taken {
            return None;
        }
        queue.taken += 1;
        let newcomer = || Share { taken: 0, turnstile: Arc::new(Semaphore::new(self.width)) };
        let share = queue.callers.entry(caller).or_insert_with(newcomer);
        share.taken += 1;
        Some(Place { lane: self, caller, turnstile: share.turnstile.clone() })
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut queue = self.lane.queue();
        queue.taken -= 1;
        let share = queue.callers.get_mut(&self.caller).expect("it has entered");
        share.taken -= 1;
        if share.taken == 0 {
            queue.callers.remove(&self.caller);
        }
    }
}
