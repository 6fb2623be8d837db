//! Notices that someone is using the keyboard or the mouse.
//!
//! The peer itself never sees input. A Windows service cannot, and on Linux the process that talks
//! to the network should not be able to. So `draftmesh-peer watch-input` runs apart from it, and
//! touches a file in a folder that the peer looks at.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
#[cfg(unix)]
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use std::{env, io, thread};

use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// On Linux one watcher sees the input of all users, and its file has this name.
const ONLY_USER: &str = "input";
const LOCK_EXTENSION: &str = "watching";

/// Touches a file in `folder` whenever `has_new_input` says so.
pub(crate) fn record(
    folder: &Path,
    mut has_new_input: impl FnMut() -> bool,
) -> io::Result<Infallible> {
    // On Windows each user runs a watcher, and may write only files of their own.
    let user = env::var("USERNAME").ok().filter(|_| cfg!(windows)).unwrap_or(ONLY_USER.into());
    let (file, lock) = (folder.join(&user), lock_file(folder, &user));
    let lock = File::options().read(true).append(cfg!(windows)).create(cfg!(windows)).open(lock)?;
    lock.lock_shared()?;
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
    /// A watcher has been seen to run. Until then, some other program may be what touches the folder.
    #[cfg(unix)]
    has_had_watcher: Arc<AtomicBool>,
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
        Self {
            folder,
            idle_after,
            #[cfg(unix)]
            has_had_watcher: Arc::default(),
            seen: Arc::default(),
        }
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
        let files = files.filter(|file| file.extension().is_none_or(|it| it != LOCK_EXTENSION));
        let touches = files.filter_map(touch).collect();
        let touches = seen.insert(touches);
        if self.lacks_a_watcher()? {
            return Err(io::Error::other("`draftmesh-peer watch-input` is not running"));
        }
        Ok(touches.values().any(|it| it.age.saturating_add(it.noticed.elapsed()) < self.idle_after))
    }

    #[cfg(unix)]
    fn lacks_a_watcher(&self) -> io::Result<bool> {
        let is_running = is_watching(&self.folder, ONLY_USER);
        Ok(self.has_had_watcher.fetch_or(is_running, Ordering::Relaxed) && !is_running)
    }

    /// Each user has a watcher, and can end it.
    #[cfg(windows)]
    fn lacks_a_watcher(&self) -> io::Result<bool> {
        let users = crate::windows::sessions::active_users()?;
        Ok(users.iter().any(|user| !is_watching(&self.folder, user)))
    }
}

/// The file on which a user's watcher holds a lock for as long as it runs. On Linux that is the folder itself.
fn lock_file(folder: &Path, user: &str) -> PathBuf {
    if cfg!(windows) { folder.join(format!("{user}.{LOCK_EXTENSION}")) } else { folder.into() }
}

fn is_watching(folder: &Path, user: &str) -> bool {
    let is_held = |file: File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    File::open(lock_file(folder, user)).is_ok_and(is_held)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_AFTER: Duration = Duration::from_secs(300);
    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    #[cfg(unix)]
    fn nothing_can_be_told_once_the_watcher_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let activity = Activity::new(folder.path().into(), IDLE_AFTER);
        let lock = File::open(folder.path()).unwrap();
        lock.lock_shared().unwrap();
        assert!(!activity.was_recent().unwrap());
        lock.unlock().unwrap();
        assert!(activity.was_recent().unwrap_err().to_string().contains("is not running"));
    }

    /// Bug 1779.
    #[test]
    #[cfg(unix)]
    #[should_panic(expected = "the restarted peer took the machine to be free")]
    fn nothing_can_be_told_after_a_restart_either_if_the_watcher_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let start = || Activity::new(folder.path().into(), IDLE_AFTER);
        let (before, lock) = (start(), File::open(folder.path()).unwrap());
        lock.lock_shared().unwrap();
        assert!(!before.was_recent().unwrap());
        lock.unlock().unwrap();
        assert!(before.was_recent().is_err());
        assert!(start().was_recent().is_err(), "the restarted peer took the machine to be free");
    }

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
