//! Holds all peers together to a share of the anchor's processors, while those are short.
//!
//! Every peer's connection is served by one thread, whose processor time the kernel counts. So the limit covers
//! whatever peers make that thread do: handshakes, pings, drafts, floods and downloads. Beyond their share, the
//! anchor first admits no more connections and pauses downloads. If that is not enough it hangs up on peers,
//! those that have proved least first. Time that no other thread wanted costs no one anything, and is free.
//!
//! Jobs have a further share, which peers earn by the tokens that they supply. Nothing else may use it.

use std::num::NonZero;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::PeerEvent;
use super::cost_meter::{CostMeter, Reading};

/// The share of the processors that peers may take for nothing. Promise 4 allows a fifth more time, but three
/// anchors may share a machine, and each message also makes some work for the pass loop.
const SHARE: f64 = 0.04;
/// Peers that supply a share of the tokens save that share of the passes. Their jobs may take this much of the
/// saving, so that three anchors on one machine together take no more than all of it.
const JOBS_SHARE_OF_SAVING: f64 = 1.0 / 3.0;
/// With `SHARE` this is under a sixth, whose loss would make a reply that has no drafts take a fifth longer.
/// That holds only for an anchor that has its processors to itself. A limit low enough for three would not pay
/// for the jobs of an anchor's usual 200 honest peers on two cores.
const MAX_JOBS_SHARE: f64 = 0.12;
/// Processors are short while the thread waits for one for this share of the time that it runs.
const SHORTAGE: f64 = 0.5;
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// Peers can save up their share for this many seconds, and owe it for this many.
const CREDIT_S: f64 = 1.0;
const DEBT_S: f64 = 3.0;
/// How long the effect of one measure is watched before any more peers are dropped.
const SETTLING: Duration = Duration::from_secs(1);
/// About what a new peer's handshake and probe take of the thread.
const JOINING_COST: Duration = Duration::from_millis(2);
/// After a debt, connections are admitted only as fast as the share pays for them, for this long.
const PACED_FOR: Duration = Duration::from_secs(10);

/// Whether the anchor takes on more work for peers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Admission {
    #[default]
    Open,
    /// New connections must be this far apart.
    Paced(Duration),
    Closed,
}

/// What a thread has had of the processors.
#[derive(Clone, Copy)]
struct ThreadTime {
    ran: Duration,
    /// The time in which it was ready to run, and had no processor.
    waited: Duration,
}

impl ThreadTime {
    /// `None` on a system that does not tell, which is any but Linux.
    fn of_this_thread() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times = text.split(' ').map(|it| it.parse().ok().map(Duration::from_nanos));
        Some(Self { ran: times.next()??, waited: times.next()?? })
    }
}

/// A token bucket of the processor time that jobs have earned, in seconds.
#[derive(Default)]
struct Earnings {
    processors: f64,
    credit: f64,
    /// Exponentially decaying counts of the replies' tokens, and of those that peers supplied.
    tokens: f64,
    supplied: f64,
}

impl Earnings {
    /// Accounts for a `period` whose jobs had this `cost`. Returns how much of that they have earned.
    fn cover(&mut self, period: f64, reading: Reading, cost: f64) -> f64 {
        // A slow model's pass spans many periods, and its jobs go on meanwhile.
        if reading.tokens > 0 {
            let kept = (-period / CREDIT_S).exp();
            self.tokens = kept * self.tokens + reading.tokens as f64;
            self.supplied = kept * self.supplied + reading.supplied as f64;
        }
        let saving = self.supplied / self.tokens.max(1.0);
        let allowed = self.processors * MAX_JOBS_SHARE.min(JOBS_SHARE_OF_SAVING * saving);
        let credit = self.credit + allowed * period;
        let covered = cost.min(credit);
        self.credit = (credit - covered).min(allowed * CREDIT_S);
        covered
    }
}

/// A token bucket of the processor time that peers have not earned, in seconds.
struct Budget {
    /// The processors that peers may keep busy.
    allowed: f64,
    credit: f64,
    earnings: Earnings,
    /// How long admission has been closed since the last measure, and what joined peers have taken in that time.
    closed: (Duration, f64),
    paced_for: Duration,
}

impl Budget {
    fn new(processors: usize) -> Self {
        let allowed = SHARE * processors as f64;
        let (closed, paced_for) = Default::default();
        let earnings = Earnings { processors: processors as f64, ..Earnings::default() };
        Self { allowed, credit: allowed * CREDIT_S, earnings, closed, paced_for }
    }

    fn admission(&self) -> Admission {
        if self.credit < 0.0 {
            Admission::Closed
        } else if self.paced_for.is_zero() {
            Admission::Open
        } else {
            Admission::Paced(JOINING_COST.div_f64(self.allowed))
        }
    }

    /// Accounts for a `period` in which the thread `took` some time. Returns the share of the peers to drop.
    fn review(&mut self, period: Duration, took: ThreadTime, reading: Reading) -> Option<f64> {
        let is_short = took.waited > took.ran.mul_f64(SHORTAGE);
        let cost_of = |time: Duration| if is_short { time.as_secs_f64() } else { 0.0 };
        let earned = self.earnings.cover(period.as_secs_f64(), reading, cost_of(reading.for_jobs));
        let cost = cost_of(took.ran) - earned;
        let cost_of_joined = cost_of(reading.for_joined_peers + reading.for_jobs) - earned;
        let was_closed = self.admission() == Admission::Closed;
        let credit = self.credit + self.allowed * period.as_secs_f64() - cost;
        self.credit = credit.clamp(-self.allowed * DEBT_S, self.allowed * CREDIT_S);
        if !was_closed {
            self.paced_for = self.paced_for.saturating_sub(period);
            self.closed = Default::default();
            return None;
        }
        self.paced_for = PACED_FOR;
        self.closed = (self.closed.0 + period, self.closed.1 + cost_of_joined);
        let (time, cost) = (self.closed.0 >= SETTLING).then(|| std::mem::take(&mut self.closed))?;
        // Leave a tenth of the share unused, so that the debt is repaid and others get a turn.
        let affordable = 0.9 * self.allowed * time.as_secs_f64();
        (cost > affordable).then(|| 1.0 - affordable / cost)
    }
}

/// Keeps the limit. It must run on the thread that serves the peers, which must do nothing else.
pub(super) async fn enforce(
    admission: watch::Sender<Admission>,
    events: mpsc::Sender<PeerEvent>,
    meter: CostMeter,
) {
    let mut budget = Budget::new(std::thread::available_parallelism().map_or(1, NonZero::get));
    let mut last = None;
    loop {
        if let Some(total) = ThreadTime::of_this_thread()
            && let Some((then, earlier)) = last.replace((Instant::now(), total))
        {
            let ran = total.ran.saturating_sub(earlier.ran);
            let waited = total.waited.saturating_sub(earlier.waited);
            let excess = budget.review(then.elapsed(), ThreadTime { ran, waited }, meter.take());
            admission.send_replace(budget.admission());
            if let Some(share) = excess {
                events.send(PeerEvent::TooCostly { share }).await.ok();
            }
        }
        sleep(REVIEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests;
