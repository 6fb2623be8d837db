//! The memory that this process really holds, and returning to the system what it has freed.
//!
//! glibc gives each thread an arena of its own, and keeps there whatever is freed. Left alone, a
//! server would grow to the size of its largest request times its number of threads, and stay so.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::thread;
use std::time::{Duration, Instant};

const MEASURE_EVERY: Duration = Duration::from_millis(20);
/// Freed memory is returned whenever the process has grown by this much.
const TRIM_AFTER_BYTES: usize = 128 << 20;
/// How often it is returned while the process is larger than usual.
const TRIM_EVERY: Duration = Duration::from_secs(1);

/// Keeps the process close to the size of what it uses, and from now on tells `report` how many bytes
/// it holds. While that is over `usual_bytes`, freed memory is returned even if the process is not
/// growing. Call this before any other thread starts. Outside Linux nothing is reported.
pub fn watch_resident_memory(
    usual_bytes: usize,
    report: impl Fn(usize) + Send + 'static,
) -> io::Result<()> {
    allocator::limit_arenas();
    // The file stays open, since a flood of connections may take every file descriptor.
    let Ok(status) = File::open("/proc/self/status") else { return Ok(()) };
    let (mut least, mut trimmed) = (resident_bytes(&status).unwrap_or(0), Instant::now());
    let watch = move || {
        loop {
            thread::sleep(MEASURE_EVERY);
            let Some(mut bytes) = resident_bytes(&status) else { continue };
            least = least.min(bytes);
            let is_due = bytes > usual_bytes && trimmed.elapsed() > TRIM_EVERY;
            if is_due || bytes > least + TRIM_AFTER_BYTES {
                allocator::trim();
                bytes = resident_bytes(&status).unwrap_or(bytes);
                (least, trimmed) = (bytes, Instant::now());
            }
            report(bytes);
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Has the allocator keep little that [`return_freed_memory`] cannot return. Call it at the start.
pub fn keep_little_freed_memory() {
    allocator::fix_thresholds();
}

/// Returns to the system now whatever this process has freed.
pub fn return_freed_memory() {
    allocator::trim();
}

/// The process's resident memory, apart from mapped files.
fn resident_bytes(mut file: &File) -> Option<usize> {
    let mut status = String::new();
    file.rewind().and_then(|()| file.read_to_string(&mut status)).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<usize>().ok()? << 10)
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "glibc's allocator has no safe interface for this")]
mod allocator {
    /// Each arena can keep up to 64 MiB at its end, which trimming does not return.
    const ARENAS: libc::c_int = 4;

    pub(super) fn limit_arenas() {
        // SAFETY: it takes no pointer, and holds the allocator's lock while it changes the setting.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, ARENAS) };
    }

    /// glibc otherwise raises both thresholds whenever a large block is freed.
    pub(super) fn fix_thresholds() {
        for threshold in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
            // SAFETY: as in `limit_arenas`.
            unsafe { libc::mallopt(threshold, 2 << 20) };
        }
    }

    pub(super) fn trim() {
        // SAFETY: it takes no pointer, and touches only free blocks, under their arena's lock.
        unsafe { libc::malloc_trim(0) };
        crate::small_blocks::Heap::trim();
    }
}

/// Other allocators are left to return freed memory by themselves.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod allocator {
    pub(super) fn limit_arenas() {}

    pub(super) fn fix_thresholds() {}

    pub(super) fn trim() {}
}
