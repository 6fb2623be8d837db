//! Makes files safely while other processes want the same ones, or when one is killed.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::Error;

/// Makes `path` unless it exists. `make` writes the file that it is given, which then becomes `path`
/// in one step.
pub(crate) fn make_once(
    path: &Path,
    make: impl FnOnce(&Path) -> Result<(), Error>,
) -> Result<(), Error> {
    // A finished file needs no lock, so a cache may be read-only.
    if path.exists() {
        return Ok(());
    }
    let _lock = lock(&with_suffix(path, ".lock"))?;
    if path.exists() {
        return Ok(());
    }
    let part = with_suffix(path, ".incomplete");
    let made = make(&part).and_then(|()| publish(&part, path));
    if made.is_err() {
        fs::remove_file(part).ok();
    }
    made
}

/// Renames a file once it is on the disk, so that a power cut cannot leave half of it in use.
pub(crate) fn publish(part: &Path, path: &Path) -> Result<(), Error> {
    let synced = File::options().append(true).open(part).and_then(|file| file.sync_all());
    synced.and_then(|()| fs::rename(part, path)).map_err(Error::at(path))
}

/// Waits for a lock, which lasts until the file is dropped or this process ends.
pub(crate) fn lock(path: &Path) -> Result<File, Error> {
    make_parent(path)?;
    let file = File::options().append(true).read(true).create(true).open(path);
    let file = file.map_err(Error::at(path))?;
    let locked = match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            tracing::info!("waiting for another process that is preparing the same model");
            file.lock()
        }
        other => other.map_err(io::Error::from),
    };
    locked.map(|()| file).map_err(Error::at(path))
}

pub(crate) fn make_parent(path: &Path) -> Result<(), Error> {
    path.parent().map_or(Ok(()), |parent| fs::create_dir_all(parent).map_err(Error::at(parent)))
}

pub(crate) fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// What is in a folder, or one level below it.
pub(crate) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let list = |folder: &Path| -> io::Result<Vec<_>> {
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
    };
    let mut paths = list(folder)?;
    paths.extend(paths.clone().iter().flat_map(|path| list(path).unwrap_or_default()));
    Ok(paths)
}

/// A short text that changes when any of the `wanted` files in a folder, or one level below it, is
/// written or replaced. No file is read, since a large model would take minutes.
pub(crate) fn stamp(folder: &Path, wanted: fn(&Path) -> bool) -> io::Result<String> {
    let mut paths = list(folder)?;
    paths.retain(|path| wanted(path));
    paths.sort();
    let mut digest = blake3::Hasher::new();
    for path in paths {
        let Ok(file) = path.metadata() else { continue };
        digest.update(format!("{:?}", (path, file.len(), file.modified()?)).as_bytes());
        // Archives and images set the time of modification, but nothing can set this one.
        #[cfg(unix)]
        {
            use std::os::unix::fs::MetadataExt;
            digest.update(&file.ctime().to_le_bytes()).update(&file.ctime_nsec().to_le_bytes());
        }
    }
    Ok(digest.finalize().to_hex()[..32].into())
}
