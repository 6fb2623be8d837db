//! Worker processes on Unix. One process, the *template*, sets the service up and then forks a
//! worker whenever the parent asks. Workers share the template's memory until they write to it, so
//! a new one takes about a millisecond, however large the service's setup is.
//!
//! Each process talks to the parent over a socket, which is its standard input. The parent ends a
//! process by hanging up.
//!
//! A process enforces its own limits, which it cannot do if it has been stopped or is stuck in the
//! kernel. So it sends heartbeats while it computes, and the parent gives up on one that is silent.

#![expect(unsafe_code, reason = "some system calls have no safe interface")]

use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use libc::c_int;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{self, Resource, Rlimit};
use rustix::stdio::stdin;

use crate::Limits;
use crate::periods::TICK;

/// What a worker costs besides its heap: its page tables, the start of its stack, and its copies of the
/// template's pages that it has written to.
pub(crate) const PROCESS_BYTES: usize = 384 << 10;
/// A worker that has held more than this is not used again, since forking another costs little.
pub(crate) const REUSED_BYTES: usize = 2 << 20;
/// Added to the parent's nice value. On Linux, a process with the first gets a third of the
/// processor time that its parent does, and nine times as much as a process with the second.
const NICE: i32 = 5;
const LOWERED_NICE: i32 = 15;

static LOWERED_PRIORITY: OnceLock<i32> = OnceLock::new();

/// The parent's end of a process's socket.
pub(crate) struct Connection {
    socket: UnixStream,
    family: Arc<Family>,
    has_started: AtomicBool,
    /// Only a template is a child of this process.
    template: Option<Child>,
}

/// What is known of a template and all the workers that it has been asked for.
#[derive(Default)]
struct Family {
    started: AtomicU64,
    hung: AtomicU64,
}

impl Connection {
    pub(crate) fn spawn(mut command: Command, service: &str) -> io::Result<Self> {
        let (socket, theirs) = socket_pair()?;
        command.arg0(format!("sandbox: {service}"));
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        let (family, has_started) = Default::default();
        Ok(Self { socket, family, has_started, template: Some(command.spawn()?) })
    }

    /// Asks this template for a worker, by sending it the worker's end of a new socket.
    pub(crate) fn fork(&self) -> io::Result<Self> {
        let (socket, theirs) = socket_pair()?;
        let sockets = [theirs.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&sockets));
        self.socket.set_write_timeout(Some(Limits::SILENCE))?;
        sendmsg(&self.socket, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
        Ok(Self { socket, family: self.family.clone(), has_started: false.into(), template: None })
    }

    pub(crate) fn input(&self) -> impl Write {
        &self.socket
    }

    pub(crate) fn output(&self) -> impl Read {
        &self.socket
    }

    /// Ends the process: at once if it is idle, and at its [next check](crate::periods::CHECK_PERIOD) if not.
    pub(crate) fn hang_up(&self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }

    /// Notes that the process has spoken.
    pub(crate) fn note_start(&self) {
        if !self.has_started.swap(true, Relaxed) {
            self.family.started.fetch_add(1, Relaxed);
        }
    }

    /// Until this worker has started, a count that grows for as long as its template forks others.
    pub(crate) fn forks_ahead(&self) -> Option<u64> {
        (!self.has_started.load(Relaxed)).then(|| self.family.started.load(Relaxed))
    }

    pub(crate) fn note_hang(&self) {
        self.family.hung.fetch_add(1, Relaxed);
    }

    /// Whether the pool should give no more work to this worker's template, or to its idle workers.
    /// Whatever has stopped one of them may have stopped the others too.
    pub(crate) fn is_retired(&self) -> bool {
        self.family.hung.load(Relaxed) > 0
    }

    /// Whether the busy ones should be given up too. Starting again costs less than waiting for each in turn.
    pub(crate) fn have_siblings_hung(&self) -> bool {
        self.family.hung.load(Relaxed) > 1
    }

    /// Whether a process that ended without giving a reason had crashed. Here it has not, since its
    /// signal handler would have said so.
    pub(crate) fn has_crashed(&self) -> bool {
        false
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(template) = &mut self.template {
            _ = template.kill().and_then(|()| template.wait());
        }
    }
}

/// The parent's end of a new socket, and the other process's.
fn socket_pair() -> io::Result<(UnixStream, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    ours.set_read_timeout(Some(TICK))?;
    ours.set_write_timeout(Some(TICK))?;
    Ok((ours, theirs))
}

/// A process's end of its socket. It neither allocates nor locks, so the allocator and signal
/// handlers may use it.
pub(crate) struct Parent;

impl Read for Parent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::io::read(stdin(), buffer)?)
    }
}

impl Write for Parent {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::io::write(stdin(), bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Keeps the text in this process out of core dumps, and gives the node priority over it when processors
/// or memory run short. Workers inherit all of this.
pub(crate) fn restrict_process() {
    // If the system refuses any of these, the limits on time and memory still apply.
    _ = process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    _ = LOWERED_PRIORITY.set(process::nice(NICE).unwrap_or(NICE) + LOWERED_NICE - NICE);
    #[cfg(target_os = "linux")]
    {
        _ = std::fs::write("/proc/self/oom_score_adj", "1000");
        // Linux ignores the limit above when it pipes dumps to a program such as systemd-coredump.
        _ = process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable);
    }
}

pub(crate) fn lower_priority() {
    LOWERED_PRIORITY.get().inspect(|&&nice| _ = process::setpriority_process(None, nice));
}

/// On Linux, lets every other thread interrupt this one at once, which no nice value does.
pub(crate) fn run_only_when_idle() {
    lower_priority();
    #[cfg(target_os = "linux")]
    // SAFETY: zeros are a valid `sched_param`, and the pointer is valid for the call.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

pub(crate) fn exit() -> ! {
    // SAFETY: this has no preconditions. Unlike `std::process::exit`, a signal handler may call it.
    unsafe { libc::_exit(0) }
}

pub(crate) fn check(result: c_int) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
