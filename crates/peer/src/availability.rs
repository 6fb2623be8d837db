//! When a peer may work, and at what priority. Patrons' use of the machine always comes first.

use std::path::PathBuf;
use std::time::Duration;

use jiff::ZonedDateTime;
use protocol::terminals::Notice;
use tokio::time::sleep;

#[cfg(unix)]
use crate::battery::is_discharging;
#[cfg(windows)]
use crate::windows::is_discharging;
use crate::{Activity, Hours};

/// How often the reasons to pause are checked. Polling works the same on every system, and copes
/// with a clock that is reset or a machine that has slept.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// When a peer must pause. By default it never does.
#[derive(Clone, Debug, Default)]
pub struct Availability {
    /// In local time. With none, any time will do.
    pub hours: Vec<Hours>,
    /// While this file exists, a patron has the machine.
    pub pause_file: Option<PathBuf>,
    /// The input that `watch-input` records.
    pub activity: Option<Activity>,
}

impl Availability {
    /// Resolves once the peer must pause.
    pub(crate) async fn until_busy(&self) {
        while self.reason_to_pause().is_none() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Resolves once the peer may work.
    pub(crate) async fn until_free(&self) {
        while self.reason_to_pause().is_some() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Why the peer may not work now, if it may not: what its anchor is told, and what its log says.
    pub(crate) fn reason_to_pause(&self) -> Option<(Notice, String)> {
        // Input is timed from when it is noticed, so look for it even while there is another reason.
        let input = self.activity.as_ref().map(|it| (&it.folder, it.was_recent()));
        if let Some(file) = &self.pause_file {
            match file.try_exists() {
                Ok(false) => {}
                Ok(true) => return Some((Notice::PauseFile, format!("{} exists", file.display()))),
                // If in doubt, assume that a patron is there.
                Err(error) => {
                    let why = format!("cannot look for {}: {error}", file.display());
                    return Some((Notice::CannotWatch, why));
                }
            }
        }
        if let Some((folder, was_recent)) = input {
            match was_recent {
                Ok(false) => {}
                Ok(true) => return Some((Notice::InUse, "someone is using this machine".into())),
                Err(error) => {
                    let why = format!("cannot watch for input in {}: {error}", folder.display());
                    return Some((Notice::CannotWatch, why));
                }
            }
        }
        // Only a machine that people use is watched for input, and they need its charge.
        if self.activity.is_some() && is_discharging() {
            return Some((Notice::OutsideHours, "this machine is on its battery".into()));
        }
        if self.hours.is_empty() {
            return None;
        }
        let now = ZonedDateTime::now();
        let open = self.hours.iter().any(|hours| hours.contain(now.datetime()));
        let why = || format!("{} is outside this peer's hours", now.strftime("%a %H:%M %Z"));
        (!open).then(|| (Notice::OutsideHours, why()))
    }
}

/// Gives this process the lowest CPU priority. On Linux a priority belongs to a thread, and to those
/// that it starts later, so each thread that is already running is given it too.
#[cfg(unix)]
pub fn lower_priority() -> std::io::Result<()> {
    const NICEST: i32 = 19;
    #[cfg(target_os = "linux")]
    for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let id = thread.file_name().to_str().and_then(|id| id.parse().ok());
        // The thread may have ended meanwhile.
        _ = rustix::process::setpriority_process(
            id.and_then(rustix::process::Pid::from_raw),
            NICEST,
        );
    }
    Ok(rustix::process::setpriority_process(None, NICEST)?)
}
