//! Holds all peers together to a share of the anchor's processors, while those are short.
//!
//! Every peer's connection is served by one thread, whose processor time the kernel counts. So the limit covers
//! whatever peers make that thread do: handshakes, pings, drafts, floods and downloads. Beyond their share, the
//! anchor first admits no more connections and pauses downloads. If that is not enough it hangs up on peers,
//! those that have proved least first. Time that no other thread wanted costs no one anything, and is free.

use std::num::NonZero;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::PeerEvent;

/// The share of the processors that peers may take. Promise 4 allows a fifth, but three anchors may share
/// a machine, and each message also makes some work for the pass loop.
const SHARE: f64 = 0.04;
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

/// A token bucket of processor time, in seconds.
struct Budget {
    /// The processors that peers may keep busy.
    allowed: f64,
    credit: f64,
    /// How long admission has been closed since the last measure, and what peers have taken in that time.
    closed: (Duration, f64),
    paced_for: Duration,
}

impl Budget {
    fn new(processors: usize) -> Self {
        let allowed = SHARE * processors as f64;
        let (closed, paced_for) = Default::default();
        Self { allowed, credit: allowed * CREDIT_S, closed, paced_for }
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
    fn review(&mut self, period: Duration, took: ThreadTime) -> Option<f64> {
        let is_short = took.waited > took.ran.mul_f64(SHORTAGE);
        let cost = if is_short { took.ran.as_secs_f64() } else { 0.0 };
        let was_closed = self.admission() == Admission::Closed;
        let credit = self.credit + self.allowed * period.as_secs_f64() - cost;
        self.credit = credit.clamp(-self.allowed * DEBT_S, self.allowed * CREDIT_S);
        if !was_closed {
            self.paced_for = self.paced_for.saturating_sub(period);
            self.closed = Default::default();
            return None;
        }
        self.paced_for = PACED_FOR;
        self.closed = (self.closed.0 + period, self.closed.1 + cost);
        let (time, cost) = (self.closed.0 >= SETTLING).then(|| std::mem::take(&mut self.closed))?;
        // Leave a tenth of the share unused, so that the debt is repaid and others get a turn.
        Some(1.0 - 0.9 * self.allowed * time.as_secs_f64() / cost).filter(|&excess| excess > 0.0)
    }
}

/// Keeps the limit. It must run on the thread that serves the peers, which must do nothing else.
pub(super) async fn enforce(admission: watch::Sender<Admission>, events: mpsc::Sender<PeerEvent>) {
    let mut budget = Budget::new(std::thread::available_parallelism().map_or(1, NonZero::get));
    let mut last = None;
    loop {
        if let Some(total) = ThreadTime::of_this_thread()
            && let Some((then, earlier)) = last.replace((Instant::now(), total))
        {
            let ran = total.ran.saturating_sub(earlier.ran);
            let waited = total.waited.saturating_sub(earlier.waited);
            let excess = budget.review(then.elapsed(), ThreadTime { ran, waited });
            admission.send_replace(budget.admission());
            if let Some(share) = excess {
                events.send(PeerEvent::TooCostly { share }).await.ok();
            }
        }
        sleep(REVIEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs five minutes in which a `crowd` joins as fast as it is let in, and each peer keeps `each` of a processor
    /// busy. Returns the share of the processors that they took, and the fewest peers after the first two.
    fn besiege(processors: usize, crowd: f64, each: f64, is_short: bool) -> (f64, f64) {
        let (mut budget, period) = (Budget::new(processors), REVIEW_EVERY.as_secs_f64());
        let (mut peers, mut fewest, mut taken) = (0.0, crowd, 0.0);
        for review in 0..3_000 {
            let room = match budget.admission() {
                Admission::Open => 50.0,
                Admission::Paced(pause) => period / pause.as_secs_f64(),
                Admission::Closed => 0.0,
            };
            let joined = f64::min(room, crowd - peers);
            peers += joined;
            let ran = JOINING_COST.mul_f64(joined) + REVIEW_EVERY.mul_f64(peers * each);
            taken += ran.as_secs_f64();
            let took = ThreadTime { ran, waited: ran * u32::from(is_short) };
            peers *= 1.0 - budget.review(REVIEW_EVERY, took).unwrap_or(0.0);
            fewest = if review < 1_200 { peers } else { fewest.min(peers) };
        }
        (taken / 300.0 / processors as f64, fewest)
    }

    #[test]
    fn any_crowd_is_held_near_its_share_of_scarce_processors_and_some_of_it_stays() {
        for processors in [1, 4, 8] {
            for (crowd, each) in [(12_000.0, 5e-5), (3_000.0, 3e-4), (200.0, 4e-3)] {
                let (taken, fewest) = besiege(processors, crowd, each, true);
                let affordable = SHARE * processors as f64 / each;
                assert!(taken < 1.25 * SHARE, "{crowd} took {taken} of {processors}");
                assert!(fewest > 0.8 * affordable, "{fewest} of {crowd} stayed on {processors}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "honest peers were dropped")]
    fn an_anchor_on_two_busy_cores_keeps_its_usual_200_working_peers() {
        assert!(besiege(2, 200.0, 1e-3, true).1 > 190.0, "honest peers were dropped");
    }

    #[test]
    fn no_peer_is_dropped_while_processors_are_idle_or_peers_are_within_their_share() {
        assert_eq!(besiege(2, 3_000.0, 3e-4, false).1, 3_000.0);
        assert_eq!(besiege(8, 3_000.0, 5e-5, true).1.round(), 3_000.0);
    }
}
