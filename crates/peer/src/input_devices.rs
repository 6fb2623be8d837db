//! Finds a person's input on Linux: at the machine's own devices, or in a remote login.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{Mode, OFlags};

/// The kernel's `input_event` is a time of two words, and then a type, a code and a value.
const TYPE_OFFSET: usize = 2 * size_of::<usize>();
const EVENT_BYTES: usize = TYPE_OFFSET + 8;
/// `EV_KEY`, `EV_REL` and `EV_ABS`: keys and buttons, mice, and touch. The other types come from
/// switches, lights and sound cards.
const PERSONS_EVENTS: [u16; 3] = [1, 2, 3];
/// `INPUT_PROP_ACCELEROMETER`, among a device's properties.
const ACCELEROMETER: u64 = 1 << 6;

/// Says whether anyone has used the event devices in `folder`, or a pseudo-terminal in the folder `pts`
/// beside it, since it was last asked.
pub(crate) fn watch(folder: &Path) -> impl FnMut() -> bool {
    let (mut at_devices, pts) = (devices(folder), folder.with_file_name("pts"));
    let mut last_read = latest_read(&pts);
    move || {
        let earlier = std::mem::replace(&mut last_read, latest_read(&pts));
        at_devices() | (last_read > earlier)
    }
}

/// A terminal's time of access moves when its shell reads what was typed. `w` goes by the same time.
fn latest_read(pts: &Path) -> Option<SystemTime> {
    let terminals = pts.read_dir().ok()?.flatten().filter(|entry| entry.file_name() != "ptmx");
    terminals.filter_map(|entry| entry.metadata().ok()?.accessed().ok()).max()
}

/// If it may read no device, it cannot tell, and so says yes.
fn devices(folder: &Path) -> impl FnMut() -> bool {
    let (mut open, mut was_blind) = (BTreeMap::<PathBuf, File>::new(), false);
    move || {
        // Look for new devices each time, since a keyboard may be plugged in at any moment.
        let is_denial = |error: &io::Error| error.kind() == io::ErrorKind::PermissionDenied;
        let entries = folder.read_dir();
        let mut is_denied = entries.as_ref().is_err_and(is_denial);
        for entry in entries.into_iter().flatten().flatten() {
            let (name, path) = (entry.file_name(), entry.path());
            if name.as_encoded_bytes().starts_with(b"event")
                && !open.contains_key(&path)
                && !is_accelerometer(name.as_ref())
            {
                match rustix::fs::open(&path, OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty()) {
                    Ok(device) => _ = open.insert(path, File::from(device)),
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
        let (mut any, mut events) = (is_blind, [0; 512 * EVENT_BYTES]);
        open.retain(|_, device| match device.read(&mut events) {
            Ok(bytes) => {
                any |= events[..bytes].chunks_exact(EVENT_BYTES).any(is_a_persons);
                true
            }
            Err(error) => error.kind() == io::ErrorKind::WouldBlock,
        });
        any
    }
}

fn is_a_persons(event: &[u8]) -> bool {
    PERSONS_EVENTS.contains(&u16::from_ne_bytes([event[TYPE_OFFSET], event[TYPE_OFFSET + 1]]))
}

/// Such a device reports positions all the time, as a finger on a screen would.
fn is_accelerometer(name: &Path) -> bool {
    let path = Path::new("/sys/class/input").join(name).join("device/properties");
    let properties = fs::read_to_string(path).unwrap_or_default();
    u64::from_str_radix(properties.trim(), 16).is_ok_and(|bits| bits & ACCELEROMETER != 0)
}

#[cfg(test)]
mod tests {
    use std::fs::FileTimes;
    use std::io::Write;
    use std::time::Duration;

    use super::*;

    #[test]
    fn keys_mice_and_touch_are_a_persons_and_switches_and_lights_are_not() {
        let dev = tempfile::tempdir().unwrap();
        let folder = dev.path().join("input");
        fs::create_dir(&folder).unwrap();
        let mut device = File::create(folder.join("event-of-a-test")).unwrap();
        let mut has_input = watch(&folder);
        for (kind, counts) in [(5_u16, false), (1, true), (0x11, false), (2, true), (3, true)] {
            let mut events = [0; 2 * EVENT_BYTES];
            events[TYPE_OFFSET..][..2].copy_from_slice(&kind.to_ne_bytes());
            device.write_all(&events).unwrap();
            assert_eq!(has_input(), counts, "{kind}");
        }
    }

    #[test]
    fn typing_in_a_remote_login_is_input_and_an_idle_one_is_not() {
        let dev = tempfile::tempdir().unwrap();
        fs::create_dir(dev.path().join("pts")).unwrap();
        let terminal = File::create(dev.path().join("pts/0")).unwrap();
        let folder = dev.path().join("input");
        let mut has_input = watch(&folder);
        assert!(!has_input());
        let later = SystemTime::now() + Duration::from_secs(8);
        terminal.set_times(FileTimes::new().set_accessed(later)).unwrap();
        assert_eq!([has_input(), has_input()], [true, false]);
    }
}
