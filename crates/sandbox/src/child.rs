//! The worker process: it answers calls from its standard input, and enforces their limits itself.
//!
//! The first call sets the service up. The parent sends each call as its limits and its request, and
//! gets back a response and the call's usage.

use std::convert::Infallible;
use std::io::{self, BufWriter, Write};
use std::sync::Mutex;
use std::thread::{self, Thread};
use std::time::Duration;

use cpu_time::ProcessTime;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::exit::Exit;
use crate::{Limits, Service, Usage, frame, memory};

/// How often a running call is checked, and so how far it can overrun.
const CHECK_PERIOD: Duration = Duration::from_millis(10);

/// The process's CPU time at which the running call is stopped. `None` between calls.
static DEADLINE: Mutex<Option<Duration>> = Mutex::new(None);

pub(crate) fn serve<S: Service>() -> ! {
    #[cfg(unix)]
    restrict_process();
    // A panic's message could quote a patron's text, so it is not printed.
    std::panic::set_hook(Box::new(|_| Exit::Panicked.now()));
    let watchdog = thread::current();
    let answer = move || {
        let Err(_closed) = answer_calls::<S>(&watchdog);
        Exit::ParentGone.now()
    };
    match thread::Builder::new().stack_size(S::STACK_BYTES).spawn(answer) {
        Ok(_) => watch(),
        Err(_) => Exit::NoThread.now(),
    }
}

/// Keeps the text in this process out of core dumps, and gives the node priority over it when
/// processors or memory run short. If the system refuses any of this, the limits on time and memory
/// still apply.
#[cfg(unix)]
fn restrict_process() {
    use rustix::process::{self, Resource, Rlimit};
    _ = process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    _ = process::nice(5);
    #[cfg(target_os = "linux")]
    {
        _ = std::fs::write("/proc/self/oom_score_adj", "1000");
        // Linux ignores the limit above when it pipes dumps to a program such as systemd-coredump.
        _ = process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable);
    }
}

/// Ends the process if a call runs out of time, or if the parent dies during a call. Between calls
/// this thread sleeps, and the thread that answers calls notices the parent's death when its input
/// ends.
fn watch() -> ! {
    #[cfg(unix)]
    let parent = std::os::unix::process::parent_id();
    loop {
        let now = cpu_time();
        let deadline = *DEADLINE.lock().expect("no holder panics");
        match deadline {
            None => thread::park(),
            Some(deadline) if now > deadline => Exit::OutOfTime.now(),
            #[cfg(unix)]
            Some(_) if std::os::unix::process::parent_id() != parent => Exit::ParentGone.now(),
            Some(_) => {}
        }
        thread::sleep(CHECK_PERIOD);
    }
}

fn answer_calls<S: Service>(watchdog: &Thread) -> io::Result<Infallible> {
    let (mut output, mut service) = (BufWriter::new(output()?), None);
    answer_call(&mut output, watchdog, |setup| service = Some(S::new(&setup)))?;
    let mut service = service.expect("the first call has made it");
    loop {
        answer_call(&mut output, watchdog, |request| service.handle(request))?;
    }
}

/// Standard output without the standard library's buffer, which would write at every newline byte.
fn output() -> io::Result<std::fs::File> {
    #[cfg(unix)]
    let handle = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned();
    #[cfg(windows)]
    let handle = std::os::windows::io::AsHandle::as_handle(&io::stdout()).try_clone_to_owned();
    Ok(handle?.into())
}

fn answer_call<Request: DeserializeOwned, Response: Serialize>(
    output: &mut impl Write,
    watchdog: &Thread,
    handle: impl FnOnce(Request) -> Response,
) -> io::Result<()> {
    let mut input = io::stdin().lock();
    memory::limit_growth(usize::MAX);
    let heap_before = memory::heap_bytes();
    let (limits, request): (Limits, Request) = frame::read(&mut input)?;

    let began = cpu_time();
    memory::limit_growth(limits.heap_bytes);
    *DEADLINE.lock().expect("no holder panics") = Some(began.saturating_add(limits.cpu_time));
    watchdog.unpark();
    frame::write(output, &handle(request))?;
    *DEADLINE.lock().expect("no holder panics") = None;

    let heap_growth = memory::heap_bytes() - heap_before;
    memory::limit_growth(usize::MAX);
    frame::write(output, &Usage { cpu_time: cpu_time() - began, heap_growth })?;
    output.flush()
}

fn cpu_time() -> Duration {
    ProcessTime::now().as_duration()
}
