//! The memory that a pool's workers may hold together.
//!
//! A worker asks before its heap or its stack grows. It is charged for all that it has asked for,
//! because a process seldom returns memory to the system. When the budget is exceeded, the account
//! that holds the most loses its largest worker. So no worker waits for memory, and an account
//! cannot push out one that holds less.
//!
//! In comparing accounts, the first part of each worker's memory is left out. Otherwise an account
//! with many ordinary workers would give way to many accounts with one large worker each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::memory::GRANT_BYTES;
use crate::system::{Connection, PROCESS_BYTES};

/// The part that is left out is the budget divided by this.
const ORDINARY_WORKERS: usize = 1024;

pub(crate) struct Budget {
    bytes: usize,
    charges: Mutex<Charges>,
}

#[derive(Default)]
struct Charges {
    total: usize,
    by_worker: BTreeMap<Key, (usize, Arc<Connection>)>,
    last_id: u64,
}

/// Names a worker. Sorting by it brings an account's workers together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    account: u64,
    id: u64,
}

/// What one account's workers hold. The greatest is the first to lose a worker.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Holding {
    /// What they hold beyond an ordinary worker's size.
    excess: usize,
    bytes: usize,
    account: u64,
}

/// One worker's part of a budget. Dropping it gives that back.
pub(crate) struct Share {
    budget: Arc<Budget>,
    key: Key,
    /// What the worker has asked for so far.
    asked: usize,
    /// What was set aside for it at its start.
    reserved: usize,
}

impl Budget {
    pub(crate) fn new(bytes: usize) -> Arc<Self> {
        Arc::new(Self { bytes, charges: Mutex::default() })
    }

    /// Whether `account` could have a new worker of this size at the expense only of accounts that
    /// hold more, and still leave an eighth of the budget for workers to grow into.
    pub(crate) fn has_room_for(&self, account: u64, bytes: usize) -> bool {
        let (wanted, holdings) = (PROCESS_BYTES + bytes, self.holdings(&self.charges()));
        let own = holdings.iter().find(|it| it.account == account).map_or(0, |it| it.excess);
        let level = own + self.excess(wanted);
        let kept: usize =
            holdings.iter().map(|it| it.bytes - it.excess.saturating_sub(level)).sum();
        kept + wanted <= self.bytes - self.bytes / 8
    }

    pub(crate) fn is_half_used(&self) -> bool {
        self.charges().total > self.bytes / 2
    }

    pub(crate) fn admit(
        self: &Arc<Self>,
        worker: Arc<Connection>,
        account: u64,
        reserved: usize,
    ) -> Share {
        let mut charges = self.charges();
        charges.last_id += 1;
        let key = Key { account, id: charges.last_id };
        charges.by_worker.insert(key, (0, worker));
        drop(charges);
        let mut share = Share { budget: self.clone(), key, asked: 0, reserved };
        share.grow(GRANT_BYTES);
        share
    }

    fn evict_one(&self, charges: &mut Charges) {
        let most = self.holdings(charges).into_iter().max().expect("the total is not zero");
        let workers = charges.by_worker.iter().filter(|(key, _)| key.account == most.account);
        let (&key, _) = workers.max_by_key(|(_, (bytes, _))| *bytes).expect("it holds something");
        charges.remove(key).inspect(|worker| worker.hang_up());
    }

    fn holdings(&self, charges: &Charges) -> Vec<Holding> {
        let mut holdings: Vec<Holding> = Vec::new();
        for (&Key { account, .. }, &(bytes, _)) in &charges.by_worker {
            let excess = self.excess(bytes);
            match holdings.last_mut().filter(|it| it.account == account) {
                Some(it) => (it.excess, it.bytes) = (it.excess + excess, it.bytes + bytes),
                None => holdings.push(Holding { excess, bytes, account }),
            }
        }
        holdings
    }

    fn excess(&self, worker_bytes: usize) -> usize {
        worker_bytes.saturating_sub(self.bytes / ORDINARY_WORKERS)
    }

    fn charges(&self) -> MutexGuard<'_, Charges> {
        self.charges.lock().expect("no holder panics")
    }
}

impl Charges {
    fn remove(&mut self, key: Key) -> Option<Arc<Connection>> {
        let (bytes, worker) = self.by_worker.remove(&key)?;
        self.total -= bytes;
        Some(worker)
    }
}

impl Share {
    /// What the worker is charged for, besides being a process.
    pub(crate) fn bytes(&self) -> usize {
        self.asked.max(self.reserved)
    }

    /// Makes room for this much more by ending workers, which may include this one.
    pub(crate) fn grow(&mut self, more_bytes: usize) {
        self.asked += more_bytes;
        let charges = &mut *self.budget.charges();
        let Some((bytes, _)) = charges.by_worker.get_mut(&self.key) else { return };
        charges.total += PROCESS_BYTES + self.bytes() - *bytes;
        *bytes = PROCESS_BYTES + self.bytes();
        while charges.total > self.budget.bytes {
            self.budget.evict_one(charges);
        }
    }

    /// Charges the worker to another account from now on.
    pub(crate) fn transfer(&mut self, account: u64) {
        let by_worker = &mut self.budget.charges().by_worker;
        let charge = by_worker.remove(&self.key);
        self.key.account = account;
        by_worker.extend(charge.map(|charge| (self.key, charge)));
    }

    pub(crate) fn is_evicted(&self) -> bool {
        !self.budget.charges().by_worker.contains_key(&self.key)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.charges().remove(self.key);
    }
}
