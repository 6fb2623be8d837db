//! Measures what the thread that serves peers spends its processor time on, and what replies get for it.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use speculation::TokenCounts;

/// Why a task of the thread ran. If it had several causes, the last of these counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// A handshake, a download or a closing connection. Dropping peers would save none of this.
    #[default]
    NoPeer,
    /// Anything of a joined peer's that is not part of a job.
    JoinedPeer,
    /// A job was sent, or a draft that the anchor had ordered was read.
    Job,
    /// A joined peer sent what no one had asked for, which a job in the same poll must not excuse.
    Unasked,
}

/// What was measured in one period.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    pub(super) for_joined_peers: Duration,
    pub(super) for_jobs: Duration,
    /// The tokens that all replies got.
    pub(super) tokens: usize,
    /// How many of those were peers' drafts.
    pub(super) supplied: usize,
}

/// Shared by the thread that serves peers and by the pass loop.
#[derive(Clone, Default)]
pub(crate) struct CostMeter(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    reading: Reading,
    /// Why the present task is running.
    cause: Cause,
    /// The thread's processor time when the last task yielded. No clock is read until a first reading is taken.
    yielded_at: Option<Duration>,
}

impl CostMeter {
    /// Charges each poll of `task` with the thread's time since the poll before, which includes waking for it.
    pub(super) fn measure<T>(self, task: impl Future<Output = T>) -> impl Future<Output = T> {
        let mut task = Box::pin(task);
        poll_fn(move |context| {
            let outcome = task.as_mut().poll(context);
            self.state().charge();
            outcome
        })
    }

    /// Gives the cause of the present poll.
    pub(super) fn note(&self, cause: Cause) {
        let mut state = self.state();
        state.cause = state.cause.max(cause);
    }

    /// Gives the cause of every poll that reaches this future. It never ends.
    pub(super) async fn keep_noting<T>(&self, cause: Cause) -> T {
        poll_fn(|_| {
            self.note(cause);
            Poll::Pending
        })
        .await
    }

    pub(crate) fn count_pass(&self, counts: &TokenCounts) {
        let reading = &mut self.state().reading;
        reading.tokens += counts.decode + counts.draft_accepted;
        reading.supplied += counts.draft_accepted - counts.own_accepted;
    }

    /// What has been measured since the last call, which must be made on the thread that serves peers.
    pub(super) fn take(&self) -> Reading {
        let mut state = self.state();
        state.yielded_at = Some(processor_time());
        std::mem::take(&mut state.reading)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while holding this")
    }
}

impl State {
    fn charge(&mut self) {
        let cause = std::mem::take(&mut self.cause);
        let Some(yielded_at) = &mut self.yielded_at else { return };
        let now = processor_time();
        let time = now.saturating_sub(std::mem::replace(yielded_at, now));
        match cause {
            Cause::NoPeer => {}
            Cause::JoinedPeer | Cause::Unasked => self.reading.for_joined_peers += time,
            Cause::Job => self.reading.for_jobs += time,
        }
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn each_poll_is_charged_to_its_own_cause_and_to_no_other() {
        let meter = CostMeter::default();
        // Returns the time that the poll took, as seen from inside it.
        let poll = |causes: &[Cause]| {
            let task = async {
                let began = processor_time();
                causes.iter().for_each(|&cause| meter.note(cause));
                while processor_time() < began + Duration::from_millis(20) {}
                processor_time() - began
            };
            meter.clone().measure(task).now_or_never().unwrap()
        };
        let began = processor_time();
        meter.take();
        let job = poll(&[Cause::Job, Cause::JoinedPeer]);
        let (handshake, flood) = (poll(&[]), poll(&[Cause::Unasked, Cause::Job]));
        let (reading, all) = (meter.take(), processor_time() - began);
        assert!(reading.for_jobs >= job && reading.for_joined_peers >= flood, "{reading:?}");
        assert!(reading.for_jobs + reading.for_joined_peers <= all - handshake, "{reading:?}");
    }
}
