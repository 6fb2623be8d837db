//! The worker process: it answers its parent's calls, and enforces their limits itself.
//!
//! The first call sets the service up. The parent sends each call as its limits and its request, and
//! gets back a response and the call's usage.

use std::convert::Infallible;
use std::io::{self, BufReader, Read, Write};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::{self, tag};
use crate::system::{self, Parent};
use crate::{Limits, Service, Usage, memory};

/// How often a running call is checked, and so how far it can overrun.
pub(crate) const CHECK_PERIOD: Duration = Duration::from_millis(5);
/// Deeper recursion than this allows crashes the call.
pub(crate) const STACK_BYTES: usize = 8 << 20;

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

pub(crate) fn serve<S: Service>() -> ! {
    // A panic's message could quote a patron's text, so it is not printed.
    std::panic::set_hook(Box::new(|_| stop(tag::CRASHED)));
    _ = system::restrict_process().and_then(|()| on_new_thread(answer_calls::<S>));
    stop(tag::CANNOT_CONTINUE)
}

/// Tells the parent why this process ends, and ends it. A signal handler may call this.
pub(crate) fn stop(reason: u8) -> ! {
    _ = Parent.write(&[reason]);
    system::exit()
}

/// Applies the running call's limits on time. The system's part of this crate calls it once in each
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

/// Runs `work` on a thread with a stack of known size, and waits for it.
fn on_new_thread<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let work = || {
        #[cfg(unix)]
        system::add_signal_stack()?;
        work()
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work)?;
        thread.join().expect("a panic ends the process")
    })
}

fn answer_calls<S: Service>() -> io::Result<Infallible> {
    let (mut input, mut service) = (BufReader::new(Parent), None);
    // The allocator gives each thread an arena, so setting up on another thread leaves this one's
    // empty. Otherwise a forked worker would fill the gaps that the setup left, and so copy
    // megabytes of the pages that it shares.
    on_new_thread(|| answer_call(&mut input, |setup| service = Some(S::new(&setup))))?;
    let mut service = service.expect("the first call has made it");
    #[cfg(unix)]
    system::fork_workers()?;
    memory::start_counting();
    loop {
        answer_call(&mut input, |request| service.handle(request))?;
    }
}

fn answer_call<Request: DeserializeOwned, Response: Serialize>(
    input: &mut impl Read,
    handle: impl FnOnce(Request) -> Response,
) -> io::Result<()> {
    let heap_before = memory::heap_bytes();
    let (limits, is_sliced, request): (Limits, bool, Request) = frame::read(input)?;
    IS_SLICED.store(is_sliced, Relaxed);

    // While a timer runs, only the thread's clock is precise enough to measure a short call.
    let (began, clock) = (ProcessTime::now().as_duration(), ThreadTime::now());
    TIME_OUT_AT.store(limits.timeout.map_or(NEVER, |it| micros(STARTED.elapsed() + it)), Relaxed);
    LOWER_AT.store(micros(began.saturating_add(limits.priority_time)), Relaxed);
    STOP_AT.store(micros(began.saturating_add(limits.cpu_time)), Relaxed);
    let call = || frame::append(vec![tag::ANSWER], &handle(request));
    IS_COMPUTING.store(true, Relaxed);
    let (answer, work) = memory::within(limits.heap_bytes, limits.work, call);
    IS_COMPUTING.store(false, Relaxed);
    let answer = answer?;
    LOWER_AT.store(NEVER, Relaxed);
    STOP_AT.store(NEVER, Relaxed);

    let heap_growth = memory::heap_bytes() - heap_before - memory::block_bytes(answer.capacity());
    let usage = Usage { cpu_time: clock.elapsed(), heap_growth, work };
    if usage.cpu_time > limits.priority_time {
        system::lower_priority();
    }
    Parent.write_all(&frame::append(answer, &usage)?)
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(NEVER)
}
