//! Notices that someone is using the keyboard or the mouse.
//!
//! The peer itself never sees input. A Windows service cannot, and on Linux the process that talks
//! to the network should not be able to. So `draftmesh-peer watch-input` runs apart from it, and
//! touches a file in a folder that the peer looks at.

use std::convert::Infallible;
use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{env, io, thread};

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

/// Whether any file in `folder` was touched within `period`.
pub(crate) fn was_recent(folder: &Path, period: Duration) -> io::Result<bool> {
    // Ask each file for its own time, since on Windows the times in a folder's listing can be out
    // of date.
    let files = folder.read_dir()?.flatten().map(|entry| entry.path());
    let times = files.filter_map(|file| file.metadata().and_then(|it| it.modified()).ok());
    // A file's time may be in the future, if the clock has been set back.
    let mut ages = times.map(|time| time.elapsed().unwrap_or_else(|ahead| ahead.duration()));
    Ok(ages.any(|age| age < period))
}

/// Says whether any of the event devices in `folder` has had an event since it was last asked.
#[cfg(unix)]
pub(crate) fn devices(folder: &Path) -> impl FnMut() -> bool {
    use std::collections::BTreeMap;
    use std::io::Read;

    use rustix::fs::{Mode, OFlags};

    let mut open = BTreeMap::new();
    move || {
        // Look for new devices each time, since a keyboard may be plugged in at any moment.
        for entry in folder.read_dir().into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(b"event")
                && !open.contains_key(&entry.path())
                && let Ok(device) =
                    rustix::fs::open(entry.path(), OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty())
            {
                open.insert(entry.path(), File::from(device));
            }
        }
        let mut any = false;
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
