//! Notices when the model is far overdue, or when this process has been paused.
//!
//! Heartbeats do not come from the model's thread, so an anchor whose model hangs still looks alive.
//! It must tell the ledger itself, which then moves its streams. That is cheap to undo, and so it
//! is done long before the [watchdog](super::watchdog) gives the model up.

use std::pin::pin;
use std::time::Duration;

use ledger::Ledger;
use tokio::time::{Instant, sleep};

/// No work is overdue before this. With a failover on top, replies pause for under 5 s.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
/// Nor is it overdue before this many times its expected duration, or that of the pass before it.
const SLACK: u32 = 4;
/// How often the clock is read while the model works.
const TICK: Duration = Duration::from_millis(100);
/// If a tick takes this long, the process was not running.
const PAUSE: Duration = Duration::from_millis(500);
/// If the model is overdue twice within this time, and finishes both times, it may just be slow.
const MEMORY: Duration = Duration::from_secs(60);

/// What the detector needs of the ledger, whose methods of the same names these are.
pub(super) trait Cluster {
    fn report_stall(&self, is_stalled: bool);
    fn can_rely_on_others(&self, period: Duration, longest_pass: Duration) -> bool;
}

impl Cluster for Ledger {
    fn report_stall(&self, is_stalled: bool) {
        self.report_stall(is_stalled);
    }

    fn can_rely_on_others(&self, period: Duration, longest_pass: Duration) -> bool {
        self.can_rely_on_others(period, longest_pass)
    }
}

pub(super) struct StallDetector<C = Ledger> {
    cluster: C,
    last_pass: Duration,
    /// When the model last finished work that was overdue, and how long that had taken.
    last_stall: Option<(Instant, Duration)>,
    /// Until when the model is taken to be slow, and how long it may then take.
    leniency: Option<(Instant, Duration)>,
}

/// How some work of the model went.
pub(super) struct Watched<T> {
    pub outcome: T,
    /// Later work must not be expected to take as long.
    pub was_disturbed: bool,
    /// Its duration counts towards the speed that this anchor reports.
    pub shows_speed: bool,
}

impl<C: Cluster> StallDetector<C> {
    pub(super) fn new(cluster: C) -> Self {
        Self { cluster, last_pass: Duration::from_secs(1), last_stall: None, leniency: None }
    }

    /// Waits for a pass of the target model, which has just begun and should take `expected`. It is
    /// watched from this call on, since the pass loop does other work before it awaits the future.
    pub(super) fn watch_pass<F: Future>(
        &mut self,
        expected: Duration,
        pass: F,
    ) -> impl Future<Output = Watched<F::Output>> {
        let began = Instant::now();
        async move {
            let watched = self.wait(began, expected.max(self.last_pass), pass).await;
            if !watched.was_disturbed {
                self.last_pass = began.elapsed();
            }
            watched
        }
    }

    /// Waits for work that should take no longer than a pass: drafting, or copying KV blocks.
    pub(super) async fn watch<F: Future>(&mut self, work: F) -> Watched<F::Output> {
        self.wait(Instant::now(), self.last_pass, work).await
    }

    async fn wait<F: Future>(
        &mut self,
        mut tick_began: Instant,
        expected: Duration,
        work: F,
    ) -> Watched<F::Output> {
        let leniency = self.leniency.filter(|&(until, _)| Instant::now() < until);
        let patience =
            (expected * SLACK).max(leniency.map_or(LEAST_PATIENCE, |(_, patience)| patience));
        let (mut work, mut uptime, mut was_paused) = (pin!(work), Duration::ZERO, false);
        let mut is_overdue = false;
        let outcome = loop {
            let outcome = tokio::select! {
                biased;
                outcome = &mut work => Some(outcome),
                () = sleep(TICK) => None,
            };
            let tick = tick_began.elapsed();
            tick_began += tick;
            was_paused |= tick >= PAUSE;
            uptime += tick.min(PAUSE);
            match outcome {
                Some(outcome) => break outcome,
                None if uptime >= patience && !is_overdue => {
                    tracing::warn!("the model is overdue, so this anchor gives up its streams");
                    is_overdue = true;
                    self.cluster.report_stall(true);
                }
                None => {}
            }
        };
        let (is_repeated, is_tolerated) =
            if is_overdue { self.end_stall(uptime) } else { (true, true) };
        Watched {
            outcome,
            was_disturbed: was_paused || !is_tolerated,
            shows_speed: !was_paused && is_repeated,
        }
    }

    /// Notes that overdue work has finished after `time`. Returns whether that has happened before lately,
    /// and whether the model is therefore given longer. It is only if the other anchors would do no better,
    /// since its streams would then move for ever and never finish.
    fn end_stall(&mut self, time: Duration) -> (bool, bool) {
        self.cluster.report_stall(false);
        let now = Instant::now();
        let earlier = self.last_stall.replace((now, time));
        let Some((ended, earlier)) = earlier.filter(|&(ended, _)| now < ended + MEMORY + time)
        else {
            return (false, false);
        };
        let (since_it_began, shorter) = (now - ended + earlier, earlier.min(time));
        let is_tolerated = !self.cluster.can_rely_on_others(since_it_began, shorter / SLACK);
        if is_tolerated {
            self.leniency = Some((now + MEMORY, 2 * shorter));
        }
        (true, is_tolerated)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A cluster with no other anchor, which gives its reports to this function.
    impl<F: Fn(bool)> Cluster for F {
        fn report_stall(&self, is_stalled: bool) {
            self(is_stalled);
        }

        fn can_rely_on_others(&self, _: Duration, _: Duration) -> bool {
            false
        }
    }

    /// For each pass, given by its expected and its real seconds, whether it was reported as overdue
    /// and whether it was disturbed.
    async fn verdicts(passes: &[(u32, u32)]) -> Vec<(bool, bool)> {
        let reports = RefCell::new(Vec::new());
        let mut detector = StallDetector::new(|is_stalled| reports.borrow_mut().push(is_stalled));
        let mut verdicts = Vec::new();
        for &(expected, real) in passes {
            detector.watch_pass(Duration::ZERO, sleep(SECOND / 50)).await;
            let watched = detector.watch_pass(expected * SECOND, sleep(real * SECOND)).await;
            verdicts.push((reports.take() == [true, false], watched.was_disturbed));
        }
        verdicts
    }

    #[tokio::test(start_paused = true)]
    async fn a_pass_is_overdue_only_after_some_seconds_and_far_beyond_what_was_expected() {
        let verdicts = verdicts(&[(0, 2), (10, 30), (0, 4)]).await;
        assert_eq!(verdicts, [(false, false), (false, false), (true, true)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_model_that_is_often_overdue_is_believed_to_be_slow() {
        assert_eq!(verdicts(&[(0, 5); 3]).await, [(true, true), (true, false), (false, false)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_process_disturbs_a_pass_and_is_not_held_against_the_model() {
        let mut detector = StallDetector::new(|_| panic!("it was reported"));
        for rest_of_pass in [Duration::ZERO, SECOND] {
            let pass = async {
                advance(3600 * SECOND).await;
                sleep(rest_of_pass).await;
            };
            assert!(detector.watch_pass(Duration::ZERO, pass).await.was_disturbed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_after_work_has_begun_and_before_it_is_awaited_disturbs_it_too() {
        let mut detector = StallDetector::new(|_| panic!("it was reported"));
        let pass = detector.watch_pass(Duration::ZERO, sleep(SECOND));
        advance(20 * SECOND).await;
        assert!(pass.await.was_disturbed);
    }
}
