//! When the gateway gives a request up, and when it doubts what the anchors last told it.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::cluster::{SWEEP_EVERY, Upstream};
use super::shared::Shared;

/// How long a new request waits for a quorum: several elections' worth.
pub(crate) const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// A request and one retry of it pass from node to node about this many times, and can meet a delay
/// each time.
const HOPS: u32 = 24;
/// It is an outage if no anchor has served for this long.
const OUTAGE_AFTER: Duration = Duration::from_secs(1);
/// A stock SDK sends a request three times, and each waits for [`QUORUM_TIMEOUT`].
const SDK_RETRIES_LAST: Duration = Duration::from_secs(15);
/// A shorter pause leaves a status young enough for the 3 s that `/health` promises.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// By this long after a pause, every link has brought news or been closed as silent.
const SETTLES_IN: Duration = Duration::from_secs(1);

impl Upstream {
    /// The outcome of `work`, unless this cluster's anchors take too long.
    pub(super) async fn before_giving_up<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.shared.before_giving_up(|| self.anchors_serving() > 0, work).await
    }

    /// Whether no anchor has served for longer than a request would wait for one.
    pub(crate) fn is_down(&self) -> bool {
        let since = self.router().unserved_since;
        since.is_some_and(|since| !self.shared.delays.is_within(QUORUM_TIMEOUT, since))
    }

    /// Returns once a directory has routed none of this gateway's requests for so long, counted from now at the earliest.
    pub(crate) async fn until_silent_for(&self, silence: Duration) {
        let mut heard = Instant::now();
        loop {
            sleep_until(heard + silence).await;
            let Some(later) = self.router().last_routed.filter(|&it| it > heard) else { return };
            heard = later;
        }
    }

    /// Whether a client had better try another gateway. An anchor that is linked and does not serve may
    /// be cut off with this gateway, or the whole cluster may be out. A client cannot connect again in
    /// the second case, so it is first given the time that its retries could outlast.
    pub(crate) fn seems_cut_off(&self) -> bool {
        let router = self.router();
        (router.unserved_since)
            .is_some_and(|since| !router.has_a_link() || since.elapsed() >= SDK_RETRIES_LAST)
    }
}

impl Shared {
    /// The outcome of `work`, unless the anchors take too long. An outage must be reported promptly,
    /// but anchors that are serving and only delayed are given longer.
    pub(crate) async fn before_giving_up<T>(
        &self,
        is_served: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let began = Instant::now();
        let giving_up = async {
            self.delays.expiry(QUORUM_TIMEOUT - OUTAGE_AFTER, began).await;
            let mut served = Instant::now();
            while self.delays.uptime_since(served) < OUTAGE_AFTER
                && self.delays.uptime_since(began) < QUORUM_TIMEOUT + HOPS * self.delays.allowance()
            {
                sleep(SWEEP_EVERY).await;
                if is_served() {
                    served = Instant::now();
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = giving_up => None,
        }
    }

    /// Whether this gateway has just been paused, as a virtual machine or a stopped process is. The
    /// statuses that it holds are then as old as the pause, and so may be those in its sockets.
    pub(crate) fn has_just_woken(&self) -> bool {
        self.delays.last_stall_over(LONG_PAUSE).is_some_and(|woke| woke.elapsed() < SETTLES_IN)
    }
}
