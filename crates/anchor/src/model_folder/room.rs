//! Whether a model's files may be written. The ledger is usually on the same disk, and an anchor
//! stops if it cannot write there.

use std::io;
use std::path::Path;

/// What a model must leave free, unless that is over a quarter of the disk.
const KEPT_FREE_BYTES: u64 = 1 << 30;

/// Fails unless `bytes` can be written in `folder` with a margin to spare.
pub(crate) fn check_room(folder: &Path, bytes: u64) -> io::Result<()> {
    let name = folder.display();
    let disk = rustix::fs::statvfs(folder)
        .map_err(|error| io::Error::other(format!("cannot use {name}: {error}")))?;
    let [free, size] = [disk.f_bavail, disk.f_blocks].map(|blocks| blocks * disk.f_frsize);
    let margin = KEPT_FREE_BYTES.min(size / 4);
    if bytes.saturating_add(margin) <= free {
        return Ok(());
    }
    let [bytes, free, margin] = [bytes, free, margin].map(|bytes| bytes.div_ceil(1_000_000));
    Err(io::Error::other(format!(
        "there is no room for {bytes} MB in {name}: {free} MB are free, and {margin} MB must stay \
         free for the ledger"
    )))
}
