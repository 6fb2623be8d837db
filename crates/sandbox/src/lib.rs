//! Runs work of unknown cost in a child process, with limits on its time and memory.
//!
//! Compiling a caller's schema or rendering a model file's template can take any amount of either,
//! and a thread cannot be stopped. So such work is written as a [`Service`], and called through a
//! [`Worker`]: a second copy of this program, which exits as soon as a call exceeds its [`Limits`].
//! The caller gets an error. Workers come from a [`Pool`], which bounds the memory that they hold
//! together. On Unix they are forked, so each piece of work can have one to itself.
//!
//! A program lists its services in a call to [`init`], first thing in `main`. Without that call, a
//! service runs in the calling thread with no limits, which suits most tests. A test that needs the
//! limits calls [`init`] before `main`, as `tests/limits.rs` does.
//!
//! This crate holds the programs' allocator, so it is also where a server watches its own memory:
//! see [`watch_resident_memory`].
//!
//! The sandbox limits cost and contains crashes. It is not a security boundary against code that an
//! attacker controls.

mod budget;
mod call_checks;
mod child;
#[cfg(unix)]
mod forking;
mod frame;
mod memory;
mod periods;
mod pool;
mod resident;
mod silence;
mod small_blocks;
#[cfg(unix)]
mod stack;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;
mod worker;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::memory::heap_bytes;
pub use crate::pool::Pool;
pub use crate::resident::{keep_little_freed_memory, return_freed_memory, watch_resident_memory};
pub use crate::small_blocks::use_quick_allocator;
pub use crate::worker::{Canceller, Worker};

/// Tells a process that it is a worker, and for which service.
const SERVICE_VARIABLE: &str = "DRAFTMESH_SANDBOX";

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// A computation that a worker can run. It must not wait for anything, since only its CPU time is
/// limited, and must not print or start threads. Its messages are sent with postcard. Where the
/// sandbox is not enabled, each worker is a clone of one instance.
pub trait Service: Clone + Send + Sync + 'static {
    /// Differs from the name of every other service.
    const NAME: &str;
    /// What the service is given once, such as a vocabulary.
    type Setup: Serialize + DeserializeOwned + Send + Sync;
    /// What a call is given.
    type Request: Serialize + DeserializeOwned;
    /// What a call returns.
    type Response: Serialize + DeserializeOwned;

    /// Builds the state with which every worker starts.
    fn new(setup: &Self::Setup) -> Self;

    /// Answers one call.
    fn handle(&mut self, request: Self::Request) -> Self::Response;
}

/// The most that one call may cost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// Time on a processor, so a busy machine makes a call slower but does not make it fail.
    pub cpu_time: Duration,
    /// A call that takes longer than this lowers its worker's priority for good, so that costly work
    /// gives way to ordinary work when processors are short.
    pub priority_time: Duration,
    /// For work that can be refused instead of done. Once past its `priority_time`, such a call runs
    /// only on idle processors, and is stopped when it has lasted this long by the clock.
    pub timeout: Option<Duration>,
    /// On Unix, a worker that gets under 5 ms of a processor in this long is taken to have hung. Unless it
    /// runs only on idle processors, it gets a tenth of this, or three tenths once its priority is lowered.
    pub silence: Duration,
    /// How far the heap may grow during the call, its response included. A service that keeps memory
    /// from call to call needs a caller that adds up [`Usage::heap_growth`].
    pub heap_bytes: usize,
    /// The most [work](Usage::work) that the call may do.
    pub work: u64,
}

impl Limits {
    /// The usual [`silence`](Self::silence).
    pub const SILENCE: Duration = Duration::from_secs(10);

    /// Limits under which a call keeps its priority until it is stopped, and may do any amount of work.
    pub const fn new(cpu_time: Duration, heap_bytes: usize) -> Self {
        Self {
            cpu_time,
            priority_time: cpu_time,
            timeout: None,
            silence: Self::SILENCE,
            heap_bytes,
            work: u64::MAX,
        }
    }
}

/// What one call did cost. It is zero where there is no child process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Time on a processor.
    pub cpu_time: Duration,
    /// The bytes that the service allocated and kept, less those that it freed.
    pub heap_growth: isize,
    /// A count of its allocations, in which large ones weigh more. It does not depend on the machine's
    /// speed, but misses whatever a service computes without allocating.
    pub work: u64,
}

/// Why a call has no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stopped {
    /// The call exceeded [`Limits::cpu_time`].
    #[error("it takes too much time")]
    OutOfTime,
    /// The call exceeded [`Limits::heap_bytes`].
    #[error("it takes too much memory")]
    OutOfMemory,
    /// The call exceeded [`Limits::work`].
    #[error("it takes too much work")]
    OutOfWork,
    /// It panicked or overflowed its stack.
    #[error("it is nested too deeply, or crashes the code that reads it")]
    Crashed,
    /// The pool's memory was full, and this worker's account held the most. The request may succeed later.
    #[error("there is no memory for it now")]
    Evicted,
    /// The call exceeded [`Limits::timeout`]. The request may succeed when the machine is less busy.
    #[error("there is no processor for it now")]
    TimedOut,
    /// The process could not start, has hung, or was killed from outside. The request is not at fault.
    #[error("the worker process is unavailable: {0}")]
    Unavailable(String),
}

impl From<std::io::Error> for Stopped {
    fn from(error: std::io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// A service as [`init`] takes it.
#[derive(Clone, Copy)]
pub struct Entry {
    name: &'static str,
    serve: fn() -> !,
}

impl Entry {
    /// The entry for `S`.
    pub const fn of<S: Service>() -> Self {
        Self { name: S::NAME, serve: child::serve::<S> }
    }
}

/// In a worker process, runs its service and never returns. In any other process, makes workers use
/// child processes from now on. `services` must list every service that the program calls.
pub fn init(services: &[Entry]) {
    if let Some(name) = std::env::var_os(SERVICE_VARIABLE) {
        match services.iter().find(|entry| name == entry.name) {
            Some(entry) => (entry.serve)(),
            None => call_checks::stop(frame::tag::UNKNOWN_SERVICE),
        }
    }
    IS_ENABLED.store(true, Ordering::Relaxed);
}

/// Undoes [`init`], for a simulation, whose results must not depend on real time.
pub fn disable() {
    IS_ENABLED.store(false, Ordering::Relaxed);
}

/// The running program's file. On Linux it is that even after an upgrade has replaced it.
pub fn this_program() -> std::io::Result<std::path::PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// On Linux, lets every other thread interrupt this one, and any that it starts from now on.
pub fn run_only_when_idle() {
    system::run_only_when_idle();
}

/// Whether workers use child processes.
pub fn is_enabled() -> bool {
    IS_ENABLED.load(Ordering::Relaxed)
}
