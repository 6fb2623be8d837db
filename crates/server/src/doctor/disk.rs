//! Whether the ledger's disk has room, and syncs quickly.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use super::findings::Findings;

const SYNCS: usize = 25;
/// A sync that takes longer than this is reported as slow. Every token waits for a sync, and a
/// solid-state disk takes a millisecond or two.
const SLOW_SYNC: Duration = Duration::from_millis(10);
const MIN_FREE_BYTES: u64 = 1 << 30;

pub(super) fn check(data: &Path, findings: &mut Findings) {
    // The data folder does not exist until the anchor's first start, so test its nearest ancestor
    // that does.
    let folder = data.ancestors().find(|folder| folder.exists()).unwrap_or(".".as_ref());
    let name = data.display();
    if let Ok(disk) = rustix::fs::statvfs(folder) {
        let free = disk.f_bavail * disk.f_frsize;
        let finding = format!("{name} has {:.1} GB free", free as f64 / 1e9);
        match free < MIN_FREE_BYTES {
            true => {
                findings.fail("disk", finding, "free at least 1 GB: a full disk stops the anchor")
            }
            false => findings.ok("disk", finding),
        }
    }
    match median_sync(folder) {
        Ok(time) => findings.warn_if(
            time > SLOW_SYNC,
            "disk",
            format!("a sync takes {time:.1?}"),
            "put `data` on a solid-state disk that nothing else writes much to",
        ),
        Err(error) => findings.fail(
            "disk",
            format!("cannot write in {name}: {error}"),
            "run this as root; if you did, free some space, or repair or replace the disk",
        ),
    }
}

/// A folder that cannot be written misses every later revocation, and may be on another disk than the ledger.
pub(super) fn check_secrets(secrets: &Path, findings: &mut Findings) {
    let written = tempfile::tempfile_in(secrets)
        .and_then(|mut file| file.write_all(&[0; 4096]).and_then(|()| file.sync_data()));
    if let Err(error) = written {
        let finding = format!("cannot write in {}: {error}", secrets.display());
        findings.fail("disk", finding, "run this as root; if you did, free some space");
    }
}

fn median_sync(folder: &Path) -> io::Result<Duration> {
    let mut file = tempfile::tempfile_in(folder)?;
    let sync = |_| {
        let began = Instant::now();
        file.write_all(&[0; 4096]).and_then(|()| file.sync_data()).map(|()| began.elapsed())
    };
    let mut times = (0..SYNCS).map(sync).collect::<io::Result<Vec<_>>>()?;
    Ok(*times.select_nth_unstable(SYNCS / 2).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secrets_folder_that_cannot_be_written_is_a_fault() {
        let (folder, mut findings) = (tempfile::tempdir().unwrap(), Findings::default());
        check_secrets(folder.path(), &mut findings);
        assert_eq!(findings.faults, 0);
        check_secrets("/proc".as_ref(), &mut findings);
        assert_eq!(findings.faults, 1);
    }
}
