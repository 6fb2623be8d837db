//! Keeps a shortage of file descriptors from being taken for a failure of the disk.
//!
//! A folder holds a few descriptors that it does not need, and closes one whenever the process has no other.
//! If that is not enough, the work waits. The log's file is open already, so commits go on meanwhile.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use rustix::io::Errno;

use crate::lock;

/// Enough to receive one snapshot while another is stored with its new log.
const SPARES: usize = 6;
const RETRY_AFTER: Duration = Duration::from_millis(20);
const RETRIES_PER_WARNING: u64 = 500;

#[derive(Debug, Default)]
pub(super) struct Descriptors {
    spares: Mutex<Vec<File>>,
}

impl Descriptors {
    /// Takes as many spares as are missing and can be had, by opening `folder`.
    pub(super) fn reserve(&self, folder: &Path) {
        let mut spares = lock(&self.spares);
        let missing = spares.len()..SPARES;
        spares.extend(missing.map_while(|_| File::open(folder).ok()));
    }

    /// Repeats `open` for as long as it fails for want of a descriptor.
    pub(super) fn obtain<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut retries = 0;
        loop {
            match open() {
                Err(error) if is_shortage(&error) => {}
                outcome => return outcome,
            }
            if lock(&self.spares).pop().is_some() {
                continue;
            }
            if retries % RETRIES_PER_WARNING == 0 {
                tracing::warn!(
                    "the ledger is waiting for a file descriptor, and cannot delete erased text \
                     meanwhile; raise the limit on open files"
                );
            }
            retries += 1;
            std::thread::sleep(RETRY_AFTER);
        }
    }
}

fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
