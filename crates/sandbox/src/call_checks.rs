//! What a worker process checks while a call runs, and how it ends itself when a check fails.

use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;

use crate::frame::tag;
#[cfg(any(doc, windows))]
use crate::periods::CHECK_PERIOD;
use crate::{Limits, system, system::Parent};

const NEVER: u64 = u64::MAX;
/// The process's CPU times, in microseconds, at which the running call loses its priority and at
/// which it is stopped.
static LOWER_AT: AtomicU64 = AtomicU64::new(NEVER);
static STOP_AT: AtomicU64 = AtomicU64::new(NEVER);
/// When the running call times out, in microseconds by the clock since [`STARTED`].
static TIME_OUT_AT: AtomicU64 = AtomicU64::new(NEVER);
static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);
/// False while an answer is being written, since a heartbeat must not land in the middle of one.
pub(crate) static IS_COMPUTING: AtomicBool = AtomicBool::new(false);
/// Whether the running call waits for the parent after each heartbeat.
pub(crate) static IS_SLICED: AtomicBool = AtomicBool::new(false);

/// Tells the parent why this process ends, and ends it. A signal handler may call this.
pub(crate) fn stop(reason: u8) -> ! {
    _ = Parent.write(&[reason]);
    system::exit()
}

/// Sets the limits for a call that `began` at this CPU time of the process.
pub(crate) fn set_time_limits(limits: &Limits, began: Duration) {
    TIME_OUT_AT.store(limits.timeout.map_or(NEVER, |it| micros(STARTED.elapsed() + it)), Relaxed);
    LOWER_AT.store(micros(began.saturating_add(limits.priority_time)), Relaxed);
    STOP_AT.store(micros(began.saturating_add(limits.cpu_time)), Relaxed);
}

pub(crate) fn lift_time_limits() {
    LOWER_AT.store(NEVER, Relaxed);
    STOP_AT.store(NEVER, Relaxed);
}

/// Applies the running call's limits on time. It is called once in each
/// [`CHECK_PERIOD`], on Unix from a signal handler, so it must not allocate or take a lock.
pub(crate) fn check_time() {
    let now = micros(ProcessTime::now().as_duration());
    if now > STOP_AT.load(Relaxed) {
        stop(tag::OUT_OF_TIME);
    } else if now > LOWER_AT.load(Relaxed) {
        match TIME_OUT_AT.load(Relaxed) {
            NEVER => system::lower_priority(),
            deadline if micros(STARTED.elapsed()) > deadline => stop(tag::TIMED_OUT),
            _ => system::run_only_when_idle(),
        }
    }
}

/// Starts a thread that checks the time of calls. It wakes even when the worker is idle, so it
/// checks less often than the timer on Unix does.
#[cfg(windows)]
pub(crate) fn start_checks() -> std::io::Result<()> {
    let watch = || {
        loop {
            std::thread::sleep(10 * CHECK_PERIOD);
            check_time();
        }
    };
    std::thread::Builder::new().spawn(watch).map(drop)
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(NEVER)
}
