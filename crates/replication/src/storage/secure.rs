//! Making sure that the disk has what can be read of a file, before anything is built on it.
//!
//! When a sync fails, Linux keeps its pages in the cache and never writes them. For a file that an
//! operator has just copied into place, the cache may then hold the only copy. On some file systems
//! the difference shows only once the cache has been dropped, so the bytes are held across that.

use std::io;

use super::disk::Disk;
use super::unread::Unread;

const PIECE_BYTES: u64 = 64 << 10;

/// Writes again only what differs, and fills no holes, since the disk may be nearly full.
pub(super) fn secure(disk: &dyn Disk, name: &str) -> Result<(), Unread> {
    rewrite_what_is_lost(disk, name).map_err(|error| Unread::Failed(error.into()))
}

fn rewrite_what_is_lost(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let file = disk.open(name)?;
    let length = file.len()?;
    let starts = (0..length).step_by(PIECE_BYTES as usize);
    let zeros = |start: u64| vec![0; (length - start).min(PIECE_BYTES) as usize];
    // A piece of zeros is not held, since much of a log's file is holes.
    let read = |start: u64| {
        let mut piece = zeros(start);
        file.read(start, &mut piece)?;
        io::Result::Ok(Some(piece).filter(|piece| *piece != zeros(start)))
    };
    let cached: Vec<_> = starts.clone().map(read).collect::<io::Result<_>>()?;
    let has_failed = disk.write_back(name).is_err();
    if file.len()? != length {
        file.set_len(length)?;
    }
    for (start, piece) in starts.zip(cached) {
        if (has_failed && piece.is_some()) || !read(start).is_ok_and(|stored| stored == piece) {
            file.write(start, &piece.unwrap_or_else(|| zeros(start)))?;
        }
    }
    Ok(file.sync_data()?)
}
