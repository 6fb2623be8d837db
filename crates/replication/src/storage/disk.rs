//! Where a replica keeps its files.

use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use redb::StorageBackend;
use redb::backends::FileBackend;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::descriptors::Descriptors;

const OWNER_ONLY: u32 = 0o600;
const CHUNK_BYTES: usize = 1 << 20;
/// A read that passes the cache by must be aligned to this.
const PAGE_BYTES: usize = 4096;

/// A flat set of named files. A change of names is durable once it returns.
pub trait Disk: Send + Sync + 'static {
    /// Opens a file, which is created empty if there is none.
    fn open(&self, name: &str) -> io::Result<Box<dyn StorageBackend>>;

    /// Makes what can be read of a file the same as what is on the disk, even if a sync has failed.
    fn write_back(&self, name: &str) -> io::Result<()>;

    /// The names of all files.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Gives a file another name, atomically, replacing any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Gives a second name to a file that will not be changed again. It may be copied instead.
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        copy(&*self.open(from)?, &*self.open(to)?)
    }

    /// Deletes a file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// How the next piece of work on this disk is to be run.
    fn io_mode(&self) -> IoMode {
        IoMode::Thread
    }
}

/// How work on a disk is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoMode {
    /// On a thread of its own, since it blocks.
    Thread,
    /// On the calling task, after this much time on tokio's clock.
    Inline(Duration),
}

impl IoMode {
    /// Runs work that would block the caller's thread.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self {
            Self::Thread => match tokio::task::spawn_blocking(work).await {
                Ok(result) => result,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Err(_runtime_is_ending) => std::future::pending().await,
            },
            Self::Inline(Duration::ZERO) => work(),
            Self::Inline(delay) => {
                tokio::time::sleep(delay).await;
                work()
            }
        }
    }

    /// The mode for long work that does not touch the disk.
    pub(crate) fn without_delay(self) -> Self {
        if self == Self::Thread { self } else { Self::Inline(Duration::ZERO) }
    }
}

/// Does some work on a disk, in that disk's mode.
pub(crate) async fn on_disk<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
) -> T {
    let disk = disk.clone();
    disk.io_mode().run(move || work(&*disk)).await
}

/// A folder on a real disk. It is created when first listed, and then locked until it is dropped.
/// Its files hold patrons' text, so only their owner can read them.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    lock: Mutex<Option<Arc<File>>>,
    descriptors: Descriptors,
}

impl Folder {
    /// The folder at `path`.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), lock: Mutex::default(), descriptors: Descriptors::default() }
    }

    /// Waits a little for the lock, since a process that was just killed may still hold it.
    fn claim(&self) -> io::Result<File> {
        fs::create_dir_all(&self.path)?;
        let folder = self.descriptors.obtain(|| File::open(&self.path))?;
        // This also hides the files of an earlier release. It fails if the folder is another user's.
        folder.set_permissions(Permissions::from_mode(0o700)).ok();
        for _ in 0..100 {
            match folder.try_lock() {
                Ok(()) => return Ok(folder),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
            }
        }
        Err(io::ErrorKind::ResourceBusy.into())
    }

    /// The log's writer calls this, and must not wait for a descriptor. So it uses the one that holds the lock.
    fn sync_names(&self) -> io::Result<()> {
        let claimed = crate::lock(&self.lock).clone();
        match claimed {
            Some(folder) => folder.sync_all(),
            None => self.descriptors.obtain(|| File::open(&self.path))?.sync_all(),
        }
    }
}

impl Disk for Folder {
    fn open(&self, name: &str) -> io::Result<Box<dyn StorageBackend>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(OWNER_ONLY);
        let file = self.descriptors.obtain(|| options.open(self.path.join(name)))?;
        // An earlier release may have made the file. Some file systems have no permissions to set.
        file.set_permissions(Permissions::from_mode(OWNER_ONLY)).ok();
        self.sync_names()?;
        Ok(Box::new(FileBackend::new(file)))
    }

    fn write_back(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        let file =
            self.descriptors.obtain(|| OpenOptions::new().read(true).write(true).open(&path))?;
        // This takes any error that an earlier run left behind.
        file.sync_data().ok();
        rewrite_differences(&file, open_uncached(&path).as_ref())?;
        file.sync_data()?;
        // Both steps are needed. On btrfs the comparison misses some pages, and ext4 may refuse to
        // read pages that were dropped without being written again.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        if let lock @ None = &mut *crate::lock(&self.lock) {
            *lock = Some(Arc::new(self.claim()?));
        }
        // The folder is listed at the start, and after each snapshot has closed the files that it replaces.
        self.descriptors.reserve(&self.path);
        let names = self.descriptors.obtain(|| fs::read_dir(&self.path))?;
        names.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))?;
        self.sync_names()
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        match fs::hard_link(self.path.join(from), self.path.join(to)) {
            Ok(()) => self.sync_names(),
            // Some file systems have no links.
            Err(_) => copy(&*self.open(from)?, &*self.open(to)?),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        self.sync_names()
    }
}

pub(super) fn copy(from: &dyn StorageBackend, to: &dyn StorageBackend) -> io::Result<()> {
    let (length, mut buffer) = (from.len()?, vec![0; CHUNK_BYTES]);
    to.set_len(length)?;
    for start in (0..length).step_by(CHUNK_BYTES) {
        let piece = &mut buffer[..CHUNK_BYTES.min((length - start) as usize)];
        from.read(start, piece)?;
        to.write(start, piece)?;
    }
    Ok(to.sync_data()?)
}

/// Opens a file so that reading it passes the cache by, if the system can do that.
fn open_uncached(path: &Path) -> Option<File> {
    #[cfg(target_os = "linux")]
    let flags = Some(rustix::fs::OFlags::DIRECT.bits());
    #[cfg(not(target_os = "linux"))]
    let flags: Option<u32> = None;
    OpenOptions::new().read(true).custom_flags(flags?.cast_signed()).open(path).ok()
}

/// Writes a file's bytes again where they are, except those that `on_disk` can be seen to have. Its
/// holes are left too, since the disk may be nearly full.
fn rewrite_differences(file: &File, on_disk: Option<&File>) -> io::Result<()> {
    let (mut cached, mut stored) = (vec![0; CHUNK_BYTES], vec![0; CHUNK_BYTES + PAGE_BYTES]);
    let aligned = stored.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    let (stored, mut end) = (&mut stored[aligned..], 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(()),
            start => start?,
        };
        end = seek(file, SeekFrom::Hole(start))?.min(start + CHUNK_BYTES as u64);
        let cached = &mut cached[..(end - start) as usize];
        file.read_exact_at(cached, start)?;
        let pages = &mut stored[..cached.len().next_multiple_of(PAGE_BYTES)];
        let length = on_disk.and_then(|it| it.read_at(pages, start).ok()).unwrap_or(0);
        if !pages[..length].starts_with(cached) {
            file.write_all_at(cached, start)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;
    use std::time::UNIX_EPOCH;

    use super::*;

    /// A file with holes, whose two stretches of data end in `last`.
    fn sparse(last: u8) -> File {
        let file = tempfile::tempfile().unwrap();
        file.set_len(32 << 20).unwrap();
        let data = Vec::from_iter((0..3_000_000_u32).map(|at| (at % 251) as u8).chain([last]));
        [5, 16 << 20].into_iter().for_each(|offset| file.write_all_at(&data, offset).unwrap());
        file.sync_all().unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
        file
    }

    fn bytes_of(file: &File) -> Vec<u8> {
        let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }

    /// Bug 575. The comparison cannot see every difference on every file system.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_leaves_the_cache_although_no_difference_was_seen() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        let fetched = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counts.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
        };
        let is_read_from_the_disk = || {
            let before = fetched();
            fs::read(&path).unwrap();
            fetched() != before
        };
        fs::write(&path, vec![7; 8 << 20]).unwrap();
        let file = File::open(&path).unwrap();
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        // A file system in memory has no cache to leave.
        let has_a_cache = is_read_from_the_disk();
        let flags = open_uncached(&path).map(|it| rustix::fs::fcntl_getfl(it).unwrap());
        assert!(flags.is_none_or(|it| it.contains(rustix::fs::OFlags::DIRECT)));
        Folder::new(folder.path()).write_back("log").unwrap();
        assert!(is_read_from_the_disk() || !has_a_cache);
    }

    /// Bugs 553 and 567. Only a privileged test could make a real sync fail, so a second file stands
    /// for what is on the disk.
    #[test]
    fn a_file_is_written_again_only_if_the_disk_is_not_seen_to_have_it() {
        let unreadable = File::open(std::env::temp_dir()).unwrap();
        let disks = [Some(sparse(2)), Some(unreadable), None, Some(sparse(1))];
        for (on_disk, needs_writing) in disks.iter().zip([true, true, true, false]) {
            let file = sparse(1);
            let (bytes, blocks) = (bytes_of(&file), file.metadata().unwrap().blocks());
            rewrite_differences(&file, on_disk.as_ref()).unwrap();
            let after = file.metadata().unwrap();
            assert_eq!(after.modified().unwrap() > UNIX_EPOCH, needs_writing);
            assert!(bytes_of(&file) == bytes);
            assert!(after.blocks() < 2 * blocks, "the holes were filled");
        }
    }
}
