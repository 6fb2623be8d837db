//! A disk in memory, on which a test can simulate power loss, corruption, slowness and other
//! failures.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use redb::{BackendError, StorageBackend};

use super::disk::{Disk, IoMode};
use crate::lock;

/// A simulated disk. Its clones are the same disk.
///
/// To cut a host's power, call [`lose_power`](Self::lose_power) and then crash the host: in that
/// order, since a database that is dropped tries to close its file cleanly.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<Drive>>);

/// What was durable on a [`MemoryDisk`] at one moment.
#[derive(Clone, Debug, Default)]
pub struct DiskCopy(BTreeMap<String, Vec<u8>>);

#[derive(Debug, Default)]
struct Drive {
    files: BTreeMap<String, Arc<Mutex<File>>>,
    /// How many times power has been lost. A file that was opened before the last loss can no
    /// longer be used.
    power_losses: u64,
    delay: Duration,
    changes_until_failure: Option<u64>,
    ignores_syncs: bool,
    fails_next_sync: bool,
}

#[derive(Debug, Default)]
struct File {
    bytes: Vec<u8>,
    /// How to take back each change since the last sync.
    unsynced: Vec<Undo>,
    /// What is durable, if a failed sync has left changes in `bytes` that will never be written.
    behind_cache: Option<Vec<u8>>,
    is_unreadable: bool,
}

#[derive(Debug)]
struct Undo {
    length: usize,
    offset: usize,
    bytes: Vec<u8>,
}

impl File {
    fn durable(&self) -> Vec<u8> {
        if let Some(durable) = &self.behind_cache {
            return durable.clone();
        }
        let mut bytes = self.bytes.clone();
        for undo in self.unsynced.iter().rev() {
            bytes.resize(undo.length, 0);
            bytes[undo.offset..][..undo.bytes.len()].copy_from_slice(&undo.bytes);
        }
        bytes
    }

    fn sync(&mut self) {
        if let Some(durable) = &mut self.behind_cache {
            durable.resize(self.bytes.len(), 0);
            for Undo { offset, bytes, .. } in &self.unsynced {
                let changed = durable.iter_mut().zip(&self.bytes).skip(*offset).take(bytes.len());
                changed.for_each(|(durable, cached)| *durable = *cached);
            }
        }
        self.unsynced.clear();
    }

    fn about_to_change(&mut self, start: usize, end: usize) {
        let length = self.bytes.len();
        let offset = start.min(length);
        let bytes = self.bytes[offset..end.min(length)].to_vec();
        self.unsynced.push(Undo { length, offset, bytes });
    }
}

impl Drive {
    fn allow_change(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.changes_until_failure {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }
}

impl MemoryDisk {
    /// An empty disk on which work takes no time.
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes each piece of work from now on, such as a commit, take this long.
    pub fn set_delay(&self, delay: Duration) {
        lock(&self.0).delay = delay;
    }

    /// Lets this many more writes, syncs and changes of name succeed, and fails all that follow.
    pub fn fail_after(&self, changes: u64) {
        lock(&self.0).changes_until_failure = Some(changes);
    }

    /// Fails one sync. As on Linux, its changes can still be read, but no later sync writes them.
    pub fn fail_next_sync(&self) {
        lock(&self.0).fails_next_sync = true;
    }

    /// Drops what a failed sync has left in the cache. As on ext4, such a file cannot be read until a reboot.
    pub fn evict_cache(&self) {
        for file in lock(&self.0).files.values() {
            let mut file = lock(file);
            file.is_unreadable = file.behind_cache.is_some();
        }
    }

    /// Ends a failure.
    pub fn repair(&self) {
        lock(&self.0).changes_until_failure = None;
    }

    /// Makes the disk claim to sync without doing so, to show that a check would notice.
    pub fn ignore_syncs(&self) {
        lock(&self.0).ignores_syncs = true;
    }

    /// Drops every write that was not synced.
    pub fn lose_power(&self) {
        self.roll_back(&self.copy());
    }

    /// Loses power and erases the disk.
    pub fn wipe(&self) {
        self.roll_back(&DiskCopy::default());
    }

    /// What would be left if power were lost now.
    pub fn copy(&self) -> DiskCopy {
        let drive = lock(&self.0);
        DiskCopy(
            drive.files.iter().map(|(name, file)| (name.clone(), lock(file).durable())).collect(),
        )
    }

    /// Loses power, and comes back as `copy`.
    pub fn roll_back(&self, copy: &DiskCopy) {
        let file = |bytes: &Vec<u8>| Mutex::new(File { bytes: bytes.clone(), ..File::default() });
        let mut drive = lock(&self.0);
        drive.files =
            copy.0.iter().map(|(name, bytes)| (name.clone(), file(bytes).into())).collect();
        drive.power_losses += 1;
    }

    /// Loses power, and flips one bit of a byte that is in use. `choice` picks the file and the bit.
    pub fn corrupt(&self, choice: u64) {
        let mut copy = self.copy();
        let choice = choice as usize;
        let mut filled = Vec::from_iter(copy.0.values_mut().filter(|file| !file.is_empty()));
        let files = filled.len().max(1);
        if let Some(file) = filled.get_mut(choice % files) {
            let mut used: Vec<_> = file.iter_mut().filter(|byte| **byte != 0).collect();
            let place = choice / files / 8 % used.len().max(1);
            if let Some(byte) = used.get_mut(place) {
                **byte ^= 1 << (choice / files % 8);
            }
        }
        self.roll_back(&copy);
    }

    /// Whether `needle` is anywhere in any file, synced or not.
    pub fn contains(&self, needle: &[u8]) -> bool {
        let holds = |bytes: &[u8]| bytes.windows(needle.len()).any(|window| window == needle);
        lock(&self.0).files.values().any(|file| holds(&lock(file).bytes))
    }

    /// The size of all files together.
    pub fn bytes_used(&self) -> usize {
        lock(&self.0).files.values().map(|file| lock(file).bytes.len()).sum()
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Box<dyn StorageBackend>> {
        let mut drive = lock(&self.0);
        if !drive.files.contains_key(name) {
            drive.allow_change()?;
        }
        let file = drive.files.entry(name.to_owned()).or_default().clone();
        Ok(Box::new(Handle { disk: self.clone(), file, power_losses: drive.power_losses }))
    }

    fn write_back(&self, name: &str) -> io::Result<()> {
        let drive = lock(&self.0);
        let mut file = lock(drive.files.get(name).ok_or(io::ErrorKind::NotFound)?);
        if !drive.ignores_syncs {
            file.sync();
        }
        // The worst that a real disk does: the pages of a failed sync are dropped, and not written.
        if let Some(durable) = file.behind_cache.take() {
            file.bytes = durable;
        }
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).files.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut drive = lock(&self.0);
        drive.allow_change()?;
        let file = drive.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        drive.files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut drive = lock(&self.0);
        drive.allow_change()?;
        drive.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn io_mode(&self) -> IoMode {
        IoMode::Inline(lock(&self.0).delay)
    }
}

#[derive(Debug)]
struct Handle {
    disk: MemoryDisk,
    file: Arc<Mutex<File>>,
    power_losses: u64,
}

impl Handle {
    fn change(&self, change: impl FnOnce(&mut File, &Drive)) -> Result<(), BackendError> {
        let mut drive = lock(&self.disk.0);
        if drive.power_losses != self.power_losses {
            return Err(io::Error::other("the power is off").into());
        }
        drive.allow_change()?;
        change(&mut lock(&self.file), &drive);
        Ok(())
    }
}

impl StorageBackend for Handle {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(lock(&self.file).bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let file = lock(&self.file);
        if file.is_unreadable {
            return Err(io::Error::other("its pages cannot be read").into());
        }
        let bytes = file.bytes.get(offset as usize..).and_then(|rest| rest.get(..out.len()));
        out.copy_from_slice(bytes.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.change(|file, _| {
            file.about_to_change(length as usize, usize::MAX);
            file.bytes.resize(length as usize, 0);
        })
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if std::mem::take(&mut lock(&self.disk.0).fails_next_sync) {
            let mut file = lock(&self.file);
            file.behind_cache = Some(file.durable());
            file.unsynced.clear();
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        self.change(|file, drive| {
            if !drive.ignores_syncs {
                file.sync();
            }
        })
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (start, end) = (offset as usize, offset as usize + data.len());
        self.change(|file, _| {
            file.about_to_change(start, end);
            file.bytes.resize(file.bytes.len().max(end), 0);
            file.bytes[start..end].copy_from_slice(data);
        })
    }
}
