//! What runs inside a template and its workers on Unix: the loop that forks, and the handler of signals, which
//! checks each call and sends its heartbeats.

#![expect(unsafe_code, reason = "forking and signal handlers have no safe interface")]

use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;

use libc::c_int;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::stdio::{dup2_stdin, stdin};

use crate::frame::tag;
use crate::periods::CHECK_PERIOD;
use crate::system::{Parent, check, exit};
use crate::{call_checks, stack};

const SIGNAL_STACK_BYTES: usize = 256 << 10;

/// Forks a worker for each socket that the parent sends. This returns `Ok` only in a new worker.
/// The calling thread has a stack of `stack_bytes`.
pub(crate) fn fork_workers(stack_bytes: usize) -> io::Result<()> {
    stack::protect(stack_bytes)?;
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(stdin(), &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?;
        let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = control.drain().next() else {
            return Err(io::ErrorKind::UnexpectedEof.into());
        };
        let socket = sockets.next().ok_or(io::ErrorKind::UnexpectedEof)?;
        // SAFETY: the only other thread is waiting in `child::serve` for this one to end, so it
        // holds no lock that the worker could need. If the fork fails, the socket is closed, and the
        // parent sees a worker that has ended.
        if unsafe { libc::fork() } == 0 {
            dup2_stdin(socket).unwrap_or_else(|_| exit());
            return start_timer();
        }
    }
}

/// Starts checking the time of calls, and reporting crashes.
pub(crate) fn start_checks() -> io::Result<()> {
    handle_signals()?;
    start_timer()
}

/// Raises `SIGPROF` once in each [`CHECK_PERIOD`] of CPU time, so an idle process is never woken.
fn start_timer() -> io::Result<()> {
    let period = libc::timeval { tv_sec: 0, tv_usec: CHECK_PERIOD.as_micros() as _ };
    let timer = libc::itimerval { it_interval: period, it_value: period };
    // SAFETY: the first pointer is valid for the call, and the second may be null.
    check(unsafe { libc::setitimer(libc::ITIMER_PROF, &timer, null_mut()) })
}

/// Gives this thread's signal handlers a stack of their own, so that they can run when the usual one
/// is full.
pub(crate) fn add_signal_stack() -> io::Result<()> {
    let memory = vec![0_u8; SIGNAL_STACK_BYTES].leak();
    let signal_stack =
        libc::stack_t { ss_sp: memory.as_mut_ptr().cast(), ss_size: memory.len(), ss_flags: 0 };
    // SAFETY: the memory is never freed or used for anything else.
    check(unsafe { libc::sigaltstack(&signal_stack, null_mut()) })
}

fn handle_signals() -> io::Result<()> {
    // SAFETY: zeros are a valid `sigaction`, and `on_signal` only reads atomics and makes system
    // calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_signal as extern "C" fn(c_int) as libc::sighandler_t;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESTART;
        for signal in [libc::SIGPROF, libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL] {
            check(libc::sigaction(signal, &action, null_mut()))?;
        }
        // This has the system reap the workers that end.
        libc::signal(libc::SIGCHLD, libc::SIG_IGN);
    }
    Ok(())
}

extern "C" fn on_signal(signal: c_int) {
    match signal {
        libc::SIGPROF => {}
        libc::SIGSEGV | libc::SIGBUS if stack::grow() => return,
        _ => call_checks::stop(tag::CRASHED),
    }
    let mut socket = [PollFd::from_borrowed_fd(stdin(), PollFlags::IN)];
    _ = poll(&mut socket, Some(&Timespec::default()));
    if socket[0].revents().contains(PollFlags::HUP) {
        exit();
    }
    call_checks::check_time();
    if call_checks::IS_COMPUTING.load(Relaxed) {
        _ = Parent.write(&[tag::HEARTBEAT]);
        if call_checks::IS_SLICED.load(Relaxed) && Parent.read_exact(&mut [0]).is_err() {
            exit();
        }
    }
}
