//! The log, which never stops or holds up the program, and which no caller can fill.
//!
//! Lines go through a queue to a thread that writes them. If the log is closed, full or not being
//! read, lines are lost and the program goes on.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::{Level, Metadata};
use tracing_subscriber::filter::{EnvFilter, LevelFilter, Targets};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

const QUEUED_LINES: usize = 8192;
/// How long a program that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// One statement may log this many lines at once, and after that one in each [`LINE_EVERY`]. The
/// debug and trace levels have no such limit.
const BURST_LINES: u32 = 100;
const LINE_EVERY: Duration = Duration::from_secs(3);

static LOG: OnceLock<Log> = OnceLock::new();

pub(crate) fn start() {
    let filter =
        EnvFilter::try_from_env("DRAFTMESH_LOG").unwrap_or_else(|_| "info,openraft=off".into());
    // Apply the level only to this project's crates. At debug level libraries log their payloads,
    // which hold patrons' text and join tokens.
    let ours =
        Targets::new().with_target("draftmesh", LevelFilter::TRACE).with_default(LevelFilter::WARN);
    let writer = LOG.get_or_init(|| Log::new(io::stderr()));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    let log = log.log_internal_errors(false).with_ansi(io::stderr().is_terminal());
    log.finish().with(ours).init();
}

/// Waits briefly for what has been logged to be written. Call it before the program ends or is
/// replaced.
pub fn flush() {
    LOG.get().inspect(|log| log.flush());
}

/// Logs the reason for which the program is ending, and flushes.
pub(crate) fn end_with(reason: String) {
    LOG.get().inspect(|log| log.enqueue(reason.into()));
    flush();
}

struct Log {
    queue: SyncSender<Vec<u8>>,
    /// How many lines are queued or being written.
    unwritten: Arc<(Mutex<usize>, Condvar)>,
    allowances: Mutex<HashMap<Identifier, Allowance>>,
}

/// How much one statement has logged lately.
struct Allowance {
    /// When it may log a whole burst again.
    restored: Instant,
    left_out: u64,
}

impl Log {
    fn new(mut sink: impl Write + Send + 'static) -> Self {
        let (queue, lines) = mpsc::sync_channel::<Vec<u8>>(QUEUED_LINES);
        let unwritten = Arc::<(Mutex<usize>, Condvar)>::default();
        let log = Self { queue, unwritten: unwritten.clone(), allowances: Mutex::default() };
        std::thread::spawn(move || {
            for line in lines {
                _ = sink.write_all(&line);
                *unwritten.0.lock().unwrap() -= 1;
                unwritten.1.notify_all();
            }
        });
        log
    }

    fn enqueue(&self, line: Vec<u8>) {
        let mut unwritten = self.unwritten.0.lock().unwrap();
        *unwritten += usize::from(self.queue.try_send(line).is_ok());
    }

    fn flush(&self) {
        let (unwritten, written) = &*self.unwritten;
        _ = written.wait_timeout_while(unwritten.lock().unwrap(), FLUSH_TIMEOUT, |it| *it > 0);
    }

    /// `None` if the statement has logged too much. Otherwise, how many of its lines have been left
    /// out since its last.
    fn admit(&self, statement: Identifier, now: Instant) -> Option<u64> {
        let mut allowances = self.allowances.lock().unwrap();
        let it = allowances.entry(statement).or_insert(Allowance { restored: now, left_out: 0 });
        let restored = it.restored.max(now) + LINE_EVERY;
        if restored > now + LINE_EVERY * BURST_LINES {
            it.left_out += 1;
            return None;
        }
        it.restored = restored;
        Some(std::mem::take(&mut it.left_out))
    }
}

/// Takes one line, which arrives in a single write.
struct Line {
    log: &'static Log,
    /// As [`Log::admit`] returns it.
    left_out: Option<u64>,
}

impl MakeWriter<'_> for &'static Log {
    type Writer = Line;

    fn make_writer(&self) -> Line {
        Line { log: self, left_out: Some(0) }
    }

    fn make_writer_for(&self, statement: &Metadata<'_>) -> Line {
        if *statement.level() > Level::INFO {
            return self.make_writer();
        }
        Line { log: self, left_out: self.admit(statement.callsite(), Instant::now()) }
    }
}

impl Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match self.left_out {
            None => {}
            Some(0) => self.log.enqueue(line.into()),
            Some(count) => {
                let note = format!(" ({count} lines like this were left out)\n");
                self.log.enqueue([line.trim_ascii_end(), note.as_bytes()].concat());
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_up_no_one() {
        let (_reader, writer) = io::pipe().unwrap();
        let log = Log::new(writer);
        (0..10 * QUEUED_LINES).for_each(|_| log.enqueue(vec![b'x'; 100]));
        log.flush();
        assert!(*log.unwritten.0.lock().unwrap() <= QUEUED_LINES + 1);
    }
}
