//! Notices that someone is using the keyboard or the mouse.
//!
//! The peer itself never sees input. A Windows service cannot, and on Linux the process that talks
//! to the network should not be able to. So `draftmesh-peer watch-input` runs apart from it, and
//! touches a file in a folder that the peer looks at.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use std::{env, io, thread};

use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Touches a file in `folder` whenever `has_new_input` says so.
pub(crate) fn record(
    folder: &Path,
    mut has_new_input: impl FnMut() -> bool,
) -> io::Result<Infallible> {
    // On Windows each user runs a watcher, and may write only files of their own.
    let file = folder.join(env::var_os("USERNAME").unwrap_or("input".into()));
    loop {
        if has_new_input() {
            File::create(&file)?.set_modified(SystemTime::now())?;
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Tells from the files that `watch-input` touches whether the machine is in use.
#[derive(Clone, Debug)]
pub struct Activity {
    pub(crate) folder: PathBuf,
    idle_after: Duration,
    /// `None` before the first look.
    seen: Arc<Mutex<Option<BTreeMap<PathBuf, Touch>>>>,
}

/// The latest change of one file.
#[derive(Clone, Copy, Debug)]
struct Touch {
    modified: SystemTime,
    noticed: Instant,
    /// How long before that it happened.
    age: Duration,
}

impl Activity {
    /// The machine counts as in use until `idle_after` has passed with no change in `folder`.
    pub fn new(folder: PathBuf, idle_after: Duration) -> Self {
        Self { folder, idle_after, seen: Arc::default() }
    }

    /// The time since a file changed is measured on the monotonic clock, so setting the date cannot
    /// shorten it. Only the first look has to go by the date, and takes a time in the future as now.
    pub(crate) fn was_recent(&self) -> io::Result<bool> {
        let mut seen = self.seen.lock().expect("no holder panics");
        let touch = |file: PathBuf| {
            // Ask each file for its own time, since on Windows the times in a folder's listing can be
            // out of date.
            let modified = file.metadata().and_then(|it| it.modified()).ok()?;
            let earlier = seen.as_ref().and_then(|seen| seen.get(&file).copied());
            let age = modified.elapsed().ok().filter(|_| seen.is_none()).unwrap_or_default();
            let new = Touch { modified, noticed: Instant::now(), age };
            Some((file, earlier.filter(|it| it.modified == modified).unwrap_or(new)))
        };
        let files = self.folder.read_dir()?.flatten().map(|entry| entry.path());
        let touches = files.filter_map(touch).collect();
        Ok(seen.insert(touches).values().any(|it| it.age + it.noticed.elapsed() < self.idle_after))
    }
}

/// Says whether any of the event devices in `folder` has had an event since it was last asked. If it
/// may read none of them, it cannot tell, and so says yes.
#[cfg(unix)]
pub(crate) fn devices(folder: &Path) -> impl FnMut() -> bool {
    use std::io::Read;

    use rustix::fs::{Mode, OFlags};

    let (mut open, mut was_blind) = (BTreeMap::new(), false);
    move || {
        // Look for new devices each time, since a keyboard may be plugged in at any moment.
        let is_denial = |error: &io::Error| error.kind() == io::ErrorKind::PermissionDenied;
        let entries = folder.read_dir();
        let mut is_denied = entries.as_ref().is_err_and(is_denial);
        for entry in entries.into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(b"event")
                && !open.contains_key(&entry.path())
            {
                match rustix::fs::open(
                    entry.path(),
                    OFlags::RDONLY | OFlags::NONBLOCK,
                    Mode::empty(),
                ) {
                    Ok(device) => _ = open.insert(entry.path(), File::from(device)),
                    Err(error) => is_denied |= is_denial(&error.into()),
                }
            }
        }
        let is_blind = is_denied && open.is_empty();
        if !std::mem::replace(&mut was_blind, is_blind) && is_blind {
            tracing::error!(
                "cannot read any device in {}, so the peer stays paused; add this account to the \
                 group `input`",
                folder.display()
            );
        }
        let mut any = is_blind;
        open.retain(|_, device| match device.read(&mut [0; 16 * 1024]) {
            Ok(bytes) => {
                any |= bytes > 0;
                true
            }
            Err(error) => error.kind() == io::ErrorKind::WouldBlock,
        });
        any
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_AFTER: Duration = Duration::from_secs(300);
    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test(start_paused = true)]
    async fn input_pauses_a_peer_for_the_whole_time_however_the_date_is_set() {
        let folder = tempfile::tempdir().unwrap();
        let file = File::create(folder.path().join("input")).unwrap();
        file.set_modified(SystemTime::now() - 2 * HOUR).unwrap();
        let activity = Activity::new(folder.path().into(), IDLE_AFTER);
        assert!(!activity.was_recent().unwrap());
        for time in [SystemTime::now() + HOUR, SystemTime::now() - HOUR, SystemTime::now()] {
            file.set_modified(time).unwrap();
            for _ in 0..10 {
                assert!(activity.was_recent().unwrap());
                tokio::time::advance(IDLE_AFTER / 10).await;
            }
            assert!(!activity.was_recent().unwrap());
        }
    }
}
