//! A folder in which a branch's terminals leave [sealed](super::sealing) pieces for one another.
//!
//! Each file has a subfolder, and each piece is named by its index. Nothing that is read here is trusted, and
//! whatever goes wrong with the folder only means that pieces come from elsewhere.

use std::fs::{self, File};
use std::io::{self, Read, Write};
#[cfg(unix)]
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use protocol::download::ModelFile;
use protocol::pieces::Digest;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::sealing::{self, TAG_BYTES};
use super::tally::Times;

const EXTENSION: &str = "pieces";
/// A file in each subfolder, which is written whenever a terminal uses that.
const LAST_USE: &str = "last-use";
/// A subfolder that has been unused for this long is deleted. That is longer than a library is closed for holidays.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
const TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct SharedFolder {
    path: PathBuf,
    /// A network drive can hang, so it is used from threads of its own, and only from a few.
    threads: Arc<Semaphore>,
    has_warned: AtomicBool,
}

impl SharedFolder {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, threads: Semaphore::new(2).into(), has_warned: AtomicBool::new(false) }
    }

    /// Those of `files` whose last piece is here, and so probably all the others.
    pub(super) async fn find(&self, files: &[ModelFile]) -> Vec<Digest> {
        let last =
            |&file: &ModelFile| (file.digest, self.piece(file, file.pieces().saturating_sub(1)));
        let lasts = Vec::from_iter(files.iter().map(last));
        let find =
            move || Ok(lasts.into_iter().filter(|it| it.1.exists()).map(|it| it.0).collect());
        self.run(find).await.unwrap_or_default()
    }

    /// Records that `file` is in use, and deletes the pieces of those that have long been unused.
    pub(super) async fn note_use(&self, file: ModelFile) {
        let (folder, subfolder) = (self.path.clone(), self.subfolder(file));
        self.run(move || {
            if !subfolder.exists() {
                // The folder itself is not made, since it may be a drive that has yet to be mounted.
                fs::create_dir(&subfolder)
                    .or_else(|error| subfolder.exists().then_some(()).ok_or(error))?;
                // Other terminals may have other accounts, so they get what the operator gave them on the folder.
                #[cfg(unix)]
                set_mode(&subfolder, folder.metadata()?.mode() & 0o777);
            }
            write_whole(&subfolder.join(LAST_USE), &[])?;
            // Both times are by the drive's clock, so a terminal whose own is wrong deletes nothing.
            let used_at = |subfolder: &Path| subfolder.join(LAST_USE).metadata()?.modified();
            let now = used_at(&subfolder)?;
            for other in folder.read_dir()?.flatten().map(|entry| entry.path()) {
                let is_ours = other.extension().is_some_and(|it| it == EXTENSION);
                if is_ours && used_at(&other).is_ok_and(|then| then + KEPT_FOR < now) {
                    fs::remove_dir_all(other).ok();
                }
            }
            Ok(())
        })
        .await;
    }

    /// A sealed piece, if it is here.
    pub(super) async fn read(&self, file: ModelFile, index: u32) -> Option<Vec<u8>> {
        let (path, length) = (self.piece(file, index), file.piece_bytes(index) + TAG_BYTES);
        let read = move || match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            opened => {
                let mut sealed = Vec::with_capacity(length);
                opened?.take(length as u64).read_to_end(&mut sealed).map(|_| Some(sealed))
            }
        };
        self.run(read).await?
    }

    /// Seals a piece and stores it, in place of any that is damaged.
    pub(super) async fn write(
        &self,
        file: ModelFile,
        index: u32,
        digest: Digest,
        piece: Vec<u8>,
    ) -> Times {
        let path = self.piece(file, index);
        let write = move || {
            let began = Instant::now();
            let sealed = sealing::seal(digest, piece);
            let hashing = began.elapsed();
            write_whole(&path, &sealed)?;
            Ok(Times { hashing, disk: began.elapsed() - hashing, ..Times::default() })
        };
        self.run(write).await.unwrap_or_default()
    }

    fn subfolder(&self, file: ModelFile) -> PathBuf {
        self.path.join(format!("{}.{EXTENSION}", blake3::Hash::from(file.digest)))
    }

    fn piece(&self, file: ModelFile, index: u32) -> PathBuf {
        self.subfolder(file).join(index.to_string())
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let running = async {
            let permit =
                self.threads.clone().try_acquire_owned().or(Err(io::ErrorKind::TimedOut))?;
            let (done, result) = oneshot::channel();
            std::thread::Builder::new().spawn(move || {
                let result = work();
                drop(permit);
                done.send(result).ok();
            })?;
            timeout(TIMEOUT, result).await?.map_err(io::Error::other)?
        };
        let result: io::Result<T> = running.await;
        if let Err(error) = &result
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(%error, "cannot use --shared-folder {}", self.path.display());
        }
        result.ok()
    }
}

/// A network drive may have no such permissions.
#[cfg(unix)]
fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).ok();
}

/// Writes a file that any terminal can read, and that none sees until it is whole.
fn write_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut new = tempfile::NamedTempFile::new_in(path.parent().expect("it is in a subfolder"))?;
    #[cfg(unix)]
    set_mode(new.path(), 0o644);
    new.write_all(bytes)?;
    Ok(new.persist(path).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1777. Every terminal of the branch then fetches its own copy.
    #[tokio::test]
    #[should_panic(expected = "the piece was not stored")]
    async fn a_folder_that_is_mounted_during_a_download_gets_the_pieces_that_follow() {
        let (parent, piece) = (tempfile::tempdir().unwrap(), b"weights".to_vec());
        let digest = blake3::hash(&piece).into();
        let file = ModelFile { digest, bytes: piece.len() as u64 };
        let folder = SharedFolder::new(parent.path().join("drive"));
        folder.note_use(file).await;
        fs::create_dir(&folder.path).unwrap();
        folder.write(file, 0, digest, piece).await;
        assert!(folder.read(file, 0).await.is_some(), "the piece was not stored");
    }
}
