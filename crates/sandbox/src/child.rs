//! The worker process: it answers its parent's calls, and enforces their limits itself.
//!
//! The first call sets the service up. The parent sends each call as its limits and its request, and
//! gets back a response and the call's usage.

use std::convert::Infallible;
use std::io::{self, BufReader, Read, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use cpu_time::{ProcessTime, ThreadTime};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[cfg(windows)]
use crate::call_checks::start_checks;
use crate::call_checks::{IS_COMPUTING, IS_SLICED, lift_time_limits, set_time_limits, stop};
#[cfg(unix)]
use crate::forking::{self, start_checks};
use crate::frame::{self, tag};
use crate::system::{self, Parent};
use crate::{Limits, Service, Usage, memory};

/// Deeper recursion than this allows crashes the call.
const STACK_BYTES: usize = 8 << 20;

pub(crate) fn serve<S: Service>() -> ! {
    // A panic's message could quote a patron's text, so it is not printed.
    std::panic::set_hook(Box::new(|_| stop(tag::CRASHED)));
    system::restrict_process();
    _ = start_checks().and_then(|()| on_new_thread(answer_calls::<S>));
    stop(tag::CANNOT_CONTINUE)
}

/// Runs `work` on a thread with a stack of known size, and waits for it.
fn on_new_thread<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let work = || {
        #[cfg(unix)]
        forking::add_signal_stack()?;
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
    forking::fork_workers(STACK_BYTES)?;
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
    set_time_limits(&limits, began);
    let call = || frame::append(vec![tag::ANSWER], &handle(request));
    IS_COMPUTING.store(true, Relaxed);
    let (answer, work) = memory::within(limits.heap_bytes, limits.work, call);
    IS_COMPUTING.store(false, Relaxed);
    let answer = answer?;
    lift_time_limits();

    let heap_growth = memory::heap_bytes() - heap_before - memory::block_bytes(answer.capacity());
    let usage = Usage { cpu_time: clock.elapsed(), heap_growth, work };
    if usage.cpu_time > limits.priority_time {
        system::lower_priority();
    }
    Parent.write_all(&frame::append(answer, &usage)?)
}
