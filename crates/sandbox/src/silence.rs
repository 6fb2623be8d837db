//! How long the parent waits for a worker that says nothing.
//!
//! A worker that has hung and one that waits for a processor are both silent. At its usual priority a
//! worker never waits long, so it is given up soon enough for its work to be done again in time. One whose
//! priority has been lowered gets longer.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::time::Duration;

use crate::Limits;
use crate::periods::{CHECK_PERIOD, TICK};
use crate::system::Connection;

/// The state in which a process begins a call.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    /// The program has yet to be read from the disk.
    Starting,
    Usual,
    Lowered,
}

/// Watches one call.
pub(crate) struct Silence<'a> {
    process: &'a Connection,
    limits: Limits,
    priority: Priority,
    heartbeats: Cell<u32>,
}

/// A reader or writer that fails once its process has been silent for too long.
pub(crate) struct Watched<'a, T>(T, &'a Silence<'a>);

impl<'a> Silence<'a> {
    pub(crate) fn new(process: &'a Connection, limits: Limits, priority: Priority) -> Self {
        Self { process, limits, priority, heartbeats: Cell::new(0) }
    }

    pub(crate) fn watch<T>(&self, end: T) -> Watched<'_, T> {
        Watched(end, self)
    }

    pub(crate) fn note_heartbeat(&self) {
        self.heartbeats.update(|count| count.saturating_add(1));
    }

    /// Whether the worker's priority is lowered, or will be by its next heartbeat.
    fn is_lowered(&self) -> bool {
        self.priority == Priority::Lowered
            || CHECK_PERIOD * self.heartbeats.get() + CHECK_PERIOD > self.limits.priority_time
    }

    fn allowed(&self) -> Duration {
        let Limits { silence, timeout, .. } = self.limits;
        match (self.is_lowered(), timeout) {
            _ if self.priority == Priority::Starting => silence,
            (false, _) if self.heartbeats.get() == 0 => silence / 10,
            // Heartbeats follow processor time, which the kernel counts unevenly on a busy machine.
            (false, _) | (true, None) => silence / 10 * 3,
            // It runs only on idle processors.
            (true, Some(_)) => silence,
        }
    }

    fn retry(&self, mut transfer: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        let (mut waited, mut silent) = (Duration::ZERO, Duration::ZERO);
        let mut forks = self.process.forks_ahead();
        loop {
            if self.process.have_siblings_hung() {
                return Err(io::Error::other("others that were started with it have hung"));
            }
            match transfer() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            // A worker cannot speak until it has been forked, and a burst of others may be ahead of it.
            let earlier = std::mem::replace(&mut forks, self.process.forks_ahead());
            silent = if forks == earlier { silent + TICK } else { Duration::ZERO };
            waited += TICK;
            if silent >= self.allowed() || waited >= self.limits.silence {
                // A costly call that has begun is more likely to have been starved.
                if !self.is_lowered() || self.heartbeats.get() == 0 {
                    self.process.note_hang();
                }
                return Err(io::Error::other("it has hung"));
            }
        }
    }
}

impl<T: Read> Read for Watched<'_, T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.retry(|| self.0.read(buffer))
    }
}

impl<T: Write> Write for Watched<'_, T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.retry(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
