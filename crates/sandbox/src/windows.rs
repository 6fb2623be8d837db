//! Worker processes on Windows, which cannot fork, so each worker sets its service up itself. Only
//! peers run here, and a peer needs few workers.
//!
//! A worker talks to its parent over its standard input and output.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::windows::io::{AsHandle, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, Mutex, MutexGuard};

/// What a worker costs besides its heap and the setup of its service, if it uses all its stack.
pub(crate) const PROCESS_BYTES: usize = 12 << 20;
/// A worker that has held more than this is not used again. Starting another is slow.
pub(crate) const REUSED_BYTES: usize = 32 << 20;
const CREATE_NO_WINDOW: u32 = 0x0800_0000;

/// Standard input and output, without the standard library's buffers and locks.
static PIPES: LazyLock<[File; 2]> = LazyLock::new(|| {
    let (input, output) = (io::stdin(), io::stdout());
    let handles = [input.as_handle(), output.as_handle()];
    handles.map(|handle| handle.try_clone_to_owned().unwrap_or_else(|_| exit()).into())
});

/// A worker process, with the parent's ends of its pipes.
pub(crate) struct Connection {
    process: Mutex<Child>,
    input: File,
    output: File,
}

impl Connection {
    pub(crate) fn spawn(mut command: Command, _service: &str) -> io::Result<Self> {
        command.envs(std::env::var_os("SystemRoot").map(|it| ("SystemRoot", it)));
        command.creation_flags(CREATE_NO_WINDOW).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn()?;
        let input = OwnedHandle::from(process.stdin.take().expect("it is piped")).into();
        let output = OwnedHandle::from(process.stdout.take().expect("it is piped")).into();
        Ok(Self { process: process.into(), input, output })
    }

    pub(crate) fn input(&self) -> impl Write {
        &self.input
    }

    pub(crate) fn output(&self) -> impl Read {
        &self.output
    }

    /// Ends the process.
    pub(crate) fn hang_up(&self) {
        _ = self.process().kill();
    }

    // There is no template here, and a worker sends no heartbeats, so none is ever taken to have hung.
    pub(crate) fn note_start(&self) {}

    pub(crate) fn forks_ahead(&self) -> Option<u64> {
        None
    }

    pub(crate) fn note_hang(&self) {}

    pub(crate) fn have_siblings_hung(&self) -> bool {
        false
    }

    pub(crate) fn is_retired(&self) -> bool {
        false
    }

    /// Whether a process that ended without giving a reason had crashed. The exit code of an
    /// unhandled exception has its highest bit set.
    pub(crate) fn has_crashed(&self) -> bool {
        self.hang_up();
        self.process().wait().is_ok_and(|status| status.code().is_some_and(i32::is_negative))
    }

    fn process(&self) -> MutexGuard<'_, Child> {
        self.process.lock().expect("no holder panics")
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.hang_up();
    }
}

/// A worker's ends of its pipes. It does not allocate, so the allocator may use it.
pub(crate) struct Parent;

impl Read for Parent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&PIPES[0]).read(buffer)
    }
}

impl Write for Parent {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&PIPES[1]).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Does nothing, since these restrictions are needed only on a server.
pub(crate) fn restrict_process() {}

/// Does nothing, since a peer has no other callers to protect.
pub(crate) fn lower_priority() {}

pub(crate) use self::lower_priority as run_only_when_idle;

pub(crate) fn exit() -> ! {
    std::process::exit(0)
}
