//! A replica's own part in the foundings that are under way. Only `orders` and `pause` change it.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::{mpsc, oneshot, watch};

use crate::ancestry::LogSummary;
use crate::lock;
use crate::rpc::messages::Order;
use crate::storage::pledges::{Pledge, Pledges};

/// An order that finds the queue full is dropped, and its sender repeats it.
const QUEUED_ORDERS: usize = 4;

/// Orders that have arrived, each with the means to say that it has been obeyed.
pub(crate) type Orders = mpsc::Receiver<(Order, oneshot::Sender<()>)>;

pub(crate) struct Foundings {
    pub(super) orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    pub(super) pledges: Pledges,
    pub(super) is_founding: AtomicBool,
    pub(super) former: Mutex<Option<LogSummary>>,
    pub(crate) is_paused: watch::Sender<bool>,
}

impl Foundings {
    pub(crate) fn new(pledges: Pledges) -> (Self, Orders) {
        let (orders, ordered) = mpsc::channel(QUEUED_ORDERS);
        let (is_founding, former, is_paused) = Default::default();
        (Self { orders, pledges, is_founding, former, is_paused }, ordered)
    }

    pub(crate) fn pledges(&self) -> BTreeSet<Pledge> {
        self.pledges.given()
    }

    /// Whether this replica is gathering pledges, and may yet found a ledger with them.
    pub(crate) fn is_founding(&self) -> bool {
        self.is_founding.load(Ordering::Relaxed)
    }

    /// The log that was set aside in this run, until its files have been deleted.
    pub(crate) fn former(&self) -> Option<LogSummary> {
        lock(&self.former).clone()
    }

    pub(crate) fn forget_former(&self) {
        *lock(&self.former) = None;
    }
}
