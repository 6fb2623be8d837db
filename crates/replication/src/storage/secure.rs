//! Making sure that the disk has what can be read of a file, before anything is built on it.
//!
//! When a sync fails, Linux keeps its pages in the cache and never writes them. For a file that an
//! operator has just copied into place, the cache may then hold the only copy. On some file systems
//! the difference shows only once the cache has been dropped, so the bytes are held across that.

use std::io;

use redb::StorageBackend;

use super::disk::Disk;
use super::unread::Unread;
use crate::Error;

const PIECE_BYTES: u64 = 64 << 10;

/// Writes again only what differs, and fills no holes, since the disk may be nearly full.
pub(super) fn secure(disk: &dyn Disk, name: &str) -> Result<(), Unread> {
    let file = disk.open(name).map_err(|error| Unread::Failed(error.into()))?;
    let cached =
        read_all(&*file).map_err(|it| Unread::Failed(Error::ReadFailed(it.to_string())))?;
    rewrite_what_is_lost(disk, name, &*file, cached).map_err(|error| Unread::Failed(error.into()))
}

/// The length of a file, and each of its pieces. One of zeros is not held, since much of a log's file is holes.
type Pieces = (u64, Vec<Option<Vec<u8>>>);

fn zeros(start: u64, length: u64) -> Vec<u8> {
    vec![0; (length - start).min(PIECE_BYTES) as usize]
}

fn read(file: &dyn StorageBackend, start: u64, length: u64) -> io::Result<Option<Vec<u8>>> {
    let mut piece = zeros(start, length);
    file.read(start, &mut piece)?;
    Ok(Some(piece).filter(|piece| *piece != zeros(start, length)))
}

fn read_all(file: &dyn StorageBackend) -> io::Result<Pieces> {
    let length = file.len()?;
    let pieces = (0..length).step_by(PIECE_BYTES as usize).map(|start| read(file, start, length));
    Ok((length, pieces.collect::<io::Result<_>>()?))
}

fn rewrite_what_is_lost(
    disk: &dyn Disk,
    name: &str,
    file: &dyn StorageBackend,
    (length, cached): Pieces,
) -> io::Result<()> {
    let has_failed = disk.write_back(name).is_err();
    if file.len()? != length {
        file.set_len(length)?;
    }
    for (start, piece) in (0..length).step_by(PIECE_BYTES as usize).zip(cached) {
        let is_stored = || read(file, start, length).is_ok_and(|stored| stored == piece);
        if (has_failed && piece.is_some()) || !is_stored() {
            file.write(start, &piece.unwrap_or_else(|| zeros(start, length)))?;
        }
    }
    Ok(file.sync_data()?)
}
