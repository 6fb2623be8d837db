//! The folder in which a terminal keeps draft models, each under the name of its digest.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::{fs, io};

use protocol::download::ModelFile;
use tempfile::TempDir;

/// The extension of a model that is being fetched.
pub(crate) const PART_EXTENSION: &str = "part";
/// The extension of the file that the peer which is fetching it keeps locked.
pub(crate) const LOCK_EXTENSION: &str = "lock";
/// What models leave free by default, unless that is over a tenth of the disk.
const KEPT_FREE_BYTES: u64 = 10 << 30;

pub(crate) struct ModelCache {
    folder: PathBuf,
    /// A temporary folder that is used if `folder` cannot be written. It is deleted when this
    /// process ends.
    scratch: OnceLock<TempDir>,
    /// Models in `folder` that are damaged, and cannot be deleted.
    damaged: Mutex<HashSet<ModelFile>>,
    /// A shared lock on each model that this peer uses, which others that share the folder respect.
    in_use: Mutex<HashMap<ModelFile, fs::File>>,
}

/// A whole or partial model in the cache.
pub(crate) struct Held {
    pub(crate) digest: [u8; 32],
    path: PathBuf,
    bytes: u64,
}

impl ModelCache {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            scratch: OnceLock::new(),
            damaged: Mutex::default(),
            in_use: Mutex::default(),
        }
    }

    fn folder(&self) -> &Path {
        self.scratch.get().map_or(&self.folder, TempDir::path)
    }

    /// Where `file` is, or will be once all of it has come.
    pub(crate) fn path(&self, file: ModelFile) -> PathBuf {
        let name = format!("{}.gguf", blake3::Hash::from(file.digest));
        // A folder that cannot be written may still hold models, from when the image was made.
        let usual = self.folder.join(&name);
        let is_usable = usual.exists() && !lock(&self.damaged).contains(&file);
        if is_usable { usual } else { self.folder().join(name) }
    }

    /// Deletes a damaged model. If it cannot be deleted, it is fetched to the temporary folder.
    pub(crate) fn discard(&self, file: ModelFile) {
        let path = self.path(file);
        if fs::remove_file(&path).is_err()
            && path.exists()
            && let Ok(scratch) = tempfile::tempdir()
        {
            self.scratch.get_or_init(|| scratch);
            lock(&self.damaged).insert(file);
        }
    }

    pub(crate) fn mark_in_use(&self, file: ModelFile) {
        let opened = fs::File::open(self.path(file)).ok();
        lock(&self.in_use)
            .extend(opened.filter(|it| it.try_lock_shared().is_ok()).map(|it| (file, it)));
    }

    /// The models whose digests this peer has checked, and that it still keeps.
    pub(crate) fn in_use(&self) -> BTreeSet<ModelFile> {
        lock(&self.in_use).keys().copied().collect()
    }

    /// How many of the first of `offered` there is a folder for. A temporary folder may be in memory,
    /// and is filled anew at every start, so it takes only the smallest.
    pub(crate) fn count_storable(&self, offered: &[ModelFile]) -> usize {
        if self.make_writable().is_ok() && self.scratch.get().is_none() {
            return offered.len();
        }
        let has_place = |&(index, &file): &(usize, _)| index == 0 || self.path(file).exists();
        offered.iter().enumerate().take_while(has_place).count()
    }

    /// Makes the folder, or else changes to a temporary one.
    pub(crate) fn make_writable(&self) -> io::Result<()> {
        let folder = self.folder();
        if let Err(error) = fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder))
        {
            tracing::warn!(%error, "cannot keep draft models in {}", folder.display());
            self.scratch.set(tempfile::tempdir()?).map_err(|_| error)?;
        }
        Ok(())
    }

    pub(crate) fn held(&self) -> Vec<Held> {
        let held = |entry: fs::DirEntry| {
            let path = entry.path();
            let digest = blake3::Hash::from_hex(path.file_stem()?.as_encoded_bytes()).ok()?.into();
            Some(Held { digest, bytes: path.metadata().ok()?.len(), path })
        };
        self.folder().read_dir().into_iter().flatten().flatten().filter_map(held).collect()
    }

    /// The most that models may take if the operator has set no limit. It is never less than they
    /// take now, so that a disk that fills and empties does not have them fetched again and again.
    pub(crate) fn usual_limit(&self) -> u64 {
        let held: u64 = self.held().iter().map(|held| held.bytes).sum();
        if self.scratch.get().is_some() {
            return u64::MAX;
        }
        let disk = self.folder.ancestors().find_map(|folder| fs4::statvfs(folder.join(".")).ok());
        held + disk.map_or(0, |disk| spare_bytes(disk.available_space(), disk.total_space()))
    }

    /// Deletes the models that are not `kept`, except for as many as fit in `spare_bytes`. One that is
    /// still `offered` also stays while another peer, with higher limits, is using or fetching it.
    pub(crate) fn delete_others(
        &self,
        kept: &[ModelFile],
        offered: &[ModelFile],
        mut spare_bytes: u64,
    ) {
        lock(&self.in_use).retain(|file, _| kept.contains(file));
        for Held { digest, path, bytes } in self.held() {
            let is_among = |files: &[ModelFile]| files.iter().any(|file| file.digest == digest);
            let is_in_use = || is_locked(&path) || is_locked(&path.with_extension(LOCK_EXTENSION));
            if is_among(kept) || is_among(offered) && is_in_use() {
                continue;
            }
            match spare_bytes.checked_sub(bytes) {
                Some(left) => spare_bytes = left,
                None => drop(fs::remove_file(path)),
            }
        }
    }
}

fn is_locked(path: &Path) -> bool {
    fs::File::open(path).is_ok_and(|it| matches!(it.try_lock(), Err(fs::TryLockError::WouldBlock)))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

/// How much of a disk's free space models may take by default.
fn spare_bytes(free_bytes: u64, disk_bytes: u64) -> u64 {
    free_bytes.saturating_sub(KEPT_FREE_BYTES.min(disk_bytes / 10))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILES: [ModelFile; 2] =
        [ModelFile { digest: [1; 32], bytes: 1 }, ModelFile { digest: [2; 32], bytes: 2 }];

    #[test]
    fn models_leave_ten_gib_free_or_a_tenth_of_a_small_disk() {
        for (free_gib, disk_gib, spare_gib) in [(50, 500, 40), (9, 500, 0), (9, 30, 6), (2, 30, 0)]
        {
            assert_eq!(spare_bytes(free_gib << 30, disk_gib << 30), spare_gib << 30);
        }
    }

    #[test]
    fn a_damaged_model_that_cannot_be_deleted_is_fetched_elsewhere() {
        let folder = tempfile::tempdir().unwrap();
        let cache = ModelCache::new(folder.path().into());
        // Not even root can delete a folder as if it were a file.
        fs::create_dir(cache.path(FILES[0])).unwrap();
        fs::write(cache.path(FILES[1]), "ok").unwrap();
        cache.discard(FILES[0]);
        assert!(!cache.path(FILES[0]).exists() && cache.path(FILES[1]).exists());
        assert_eq!(cache.count_storable(&FILES), 2);
    }

    #[test]
    fn a_temporary_folder_takes_only_the_smallest_model() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert_eq!(ModelCache::new(file.path().join("cache")).count_storable(&FILES), 1);
    }

    #[test]
    fn a_model_that_another_peer_uses_is_deleted_only_once_it_is_withdrawn() {
        let folder = tempfile::tempdir().unwrap();
        let [roomy, tight] = [(); 2].map(|()| ModelCache::new(folder.path().into()));
        fs::write(roomy.path(FILES[1]), "ok").unwrap();
        roomy.mark_in_use(FILES[1]);
        tight.delete_others(&FILES[..1], &FILES, 0);
        assert!(roomy.path(FILES[1]).exists());
        tight.delete_others(&FILES[..1], &FILES[..1], 0);
        assert!(!roomy.path(FILES[1]).exists());
    }
}
