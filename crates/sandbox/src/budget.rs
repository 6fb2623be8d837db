//! The memory that a pool's workers may hold together.
//!
//! A worker asks before its heap grows. It is charged for the most that it has ever asked for,
//! because a process seldom returns memory to the system. When the budget is exceeded, the largest
//! worker is ended. So a worker that holds no more than an equal share is never ended for another's
//! sake, and no worker waits for memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::memory::GRANT_BYTES;
use crate::system::{Connection, PROCESS_BYTES};

pub(crate) struct Budget {
    bytes: usize,
    charges: Mutex<Charges>,
}

#[derive(Default)]
struct Charges {
    total: usize,
    by_worker: BTreeMap<u64, (usize, Arc<Connection>)>,
    last_id: u64,
}

/// One worker's part of a budget. Dropping it gives that back.
pub(crate) struct Share {
    budget: Arc<Budget>,
    id: u64,
    /// The most that the worker's heap has been allowed to hold.
    pub(crate) heap_bytes: usize,
}

impl Budget {
    pub(crate) fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self { bytes, charges: Mutex::default() })
    }

    /// Whether a worker of this size could be admitted at the expense of larger ones only, and
    /// still leave an eighth of the budget for the rest to grow into.
    pub(crate) fn has_room_for(&self, heap_bytes: usize) -> bool {
        let (wanted, charges) = (PROCESS_BYTES + heap_bytes, self.charges());
        let kept: usize = charges.by_worker.values().map(|&(bytes, _)| bytes.min(wanted)).sum();
        kept + wanted <= self.bytes - self.bytes / 8
    }

    pub(crate) fn is_half_used(&self) -> bool {
        self.charges().total > self.bytes / 2
    }

    pub(crate) fn admit(self: &Arc<Self>, worker: Arc<Connection>) -> Share {
        let mut charges = self.charges();
        charges.last_id += 1;
        let id = charges.last_id;
        charges.by_worker.insert(id, (0, worker));
        drop(charges);
        let mut share = Share { budget: self.clone(), id, heap_bytes: 0 };
        share.grow_to(GRANT_BYTES);
        share
    }

    fn charges(&self) -> MutexGuard<'_, Charges> {
        self.charges.lock().expect("no holder panics")
    }
}

impl Charges {
    fn remove(&mut self, id: u64) -> Option<Arc<Connection>> {
        let (bytes, worker) = self.by_worker.remove(&id)?;
        self.total -= bytes;
        Some(worker)
    }
}

impl Share {
    /// Makes room for a heap of this size by ending the largest workers, which may include this one.
    pub(crate) fn grow_to(&mut self, heap_bytes: usize) {
        self.heap_bytes = self.heap_bytes.max(heap_bytes);
        let charges = &mut *self.budget.charges();
        let Some((bytes, _)) = charges.by_worker.get_mut(&self.id) else { return };
        charges.total += PROCESS_BYTES + self.heap_bytes - *bytes;
        *bytes = PROCESS_BYTES + self.heap_bytes;
        while charges.total > self.budget.bytes {
            let largest = charges.by_worker.iter().max_by_key(|(_, (bytes, _))| *bytes);
            let (&id, _) = largest.expect("the total is not zero");
            charges.remove(id).inspect(|worker| worker.hang_up());
        }
    }

    pub(crate) fn is_evicted(&self) -> bool {
        !self.budget.charges().by_worker.contains_key(&self.id)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.charges().remove(self.id);
    }
}
