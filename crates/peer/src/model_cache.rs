//! The folder in which a terminal keeps draft models, each under the name of its digest.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

use protocol::download::ModelFile;
use tempfile::TempDir;

/// What models leave free by default, unless that is over a tenth of the disk.
const KEPT_FREE_BYTES: u64 = 10 << 30;

pub(crate) struct ModelCache {
    folder: PathBuf,
    /// A temporary folder that is used if `folder` cannot be written. It is deleted when this
    /// process ends.
    scratch: OnceLock<TempDir>,
}

/// A whole or partial model in the cache.
pub(crate) struct Held {
    pub(crate) digest: [u8; 32],
    path: PathBuf,
    bytes: u64,
}

impl ModelCache {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self { folder, scratch: OnceLock::new() }
    }

    fn folder(&self) -> &Path {
        self.scratch.get().map_or(&self.folder, TempDir::path)
    }

    /// Where `file` is, or will be once all of it has come.
    pub(crate) fn path(&self, file: ModelFile) -> PathBuf {
        let name = format!("{}.gguf", blake3::Hash::from(file.digest));
        // A folder that cannot be written may still hold models, from when the image was made.
        let usual = self.folder.join(&name);
        if usual.exists() { usual } else { self.folder().join(name) }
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
        // A temporary folder may be in memory, and is filled anew at every start.
        if self.scratch.get().is_some() {
            return held;
        }
        let disk = self.folder.ancestors().find_map(|folder| fs4::statvfs(folder.join(".")).ok());
        let spare = |disk: fs4::FsStats| {
            disk.available_space().saturating_sub(KEPT_FREE_BYTES.min(disk.total_space() / 10))
        };
        held + disk.map_or(0, spare)
    }

    /// Deletes the models that are not `kept`, except for as many as fit in `spare_bytes`.
    pub(crate) fn delete_others(&self, kept: &[ModelFile], mut spare_bytes: u64) {
        for Held { digest, path, bytes } in self.held() {
            if kept.iter().all(|file| file.digest != digest) {
                match spare_bytes.checked_sub(bytes) {
                    Some(left) => spare_bytes = left,
                    None => drop(fs::remove_file(path)),
                }
            }
        }
    }
}
