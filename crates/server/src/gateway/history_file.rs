//! The file in which a gateway keeps what it has seen of each ledger, so that a restart hides no rollback.
//!
//! It changes with every reply. So it is overwritten in place, and without the folder's lock, which a gateway
//! that hangs would otherwise be likely to hold. A checksum shows whether a write was cut short.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use gateway::Histories;
use protocol::integrity::checksum;
use rustix::fs::OFlags;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const NAME: &str = "gateway-history.json";
const BETWEEN_WRITES: Duration = Duration::from_millis(100);

/// Reads the histories from `folder`, and writes them there whenever they change.
pub(super) fn keep_in(folder: &Path) -> watch::Sender<Histories> {
    let path = folder.join(NAME);
    let (histories, changes) = watch::channel(read(&path).unwrap_or_default());
    tokio::spawn(record(changes, path));
    histories
}

async fn record(mut changes: watch::Receiver<Histories>, path: PathBuf) {
    let mut has_warned = false;
    while changes.changed().await.is_ok() {
        let (histories, path) = (changes.borrow_and_update().clone(), path.clone());
        if let Ok(Err(error)) = spawn_blocking(move || write(&path, &histories)).await
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(%error, "cannot write {NAME} in the secrets folder");
        }
        sleep(BETWEEN_WRITES).await;
    }
}

fn read(path: &Path) -> Option<Histories> {
    let (sum, histories): (u64, Histories) = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    (sum == checksum(&histories)).then_some(histories)
}

fn write(path: &Path, histories: &Histories) -> io::Result<()> {
    let bytes = serde_json::to_vec(&(checksum(histories), histories))?;
    let mut options = OpenOptions::new();
    // Root must not follow a link that the folder's owner has planted.
    options
        .write(true)
        .create(true)
        .mode(0o644)
        .custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
    let mut file = options.open(path).or_else(|_| {
        fs::remove_file(path).ok();
        options.open(path)
    })?;
    file.write_all(&bytes)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use protocol::cluster::LedgerId;
    use protocol::history::History;

    use super::*;

    #[test]
    fn a_shorter_history_replaces_a_longer_one_and_a_damaged_one_is_ignored() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut history) = (folder.path().join(NAME), History::default());
        for writes in [u64::MAX, 7] {
            history.writes = writes;
            let histories = vec![(LedgerId::default(), history.clone())];
            write(&path, &histories).unwrap();
            assert_eq!(read(&path), Some(histories));
        }
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(":7", ":8")).unwrap();
        assert_eq!(read(&path), None);
    }
}
