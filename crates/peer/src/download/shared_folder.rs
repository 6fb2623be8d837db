//! A folder in which a branch's terminals leave [sealed](super::sealing) pieces for one another.
//!
//! Each file has a subfolder, and each piece is named by its index. Nothing that is read here is trusted, and
//! whatever goes wrong with the folder only means that pieces come from elsewhere.

mod subfolder;
#[cfg(all(test, unix))]
mod tests;

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use protocol::download::ModelFile;
use protocol::pieces::Digest;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use self::subfolder::Subfolder;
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
        let last = |&file: &ModelFile| {
            (file.digest, self.subfolder(file), file.pieces().saturating_sub(1))
        };
        let lasts = Vec::from_iter(files.iter().map(last));
        let find = move || {
            let here = lasts.into_iter().filter(|(_, path, last)| open_piece(path, *last).is_ok());
            Ok(here.map(|it| it.0).collect())
        };
        self.run(find).await.unwrap_or_default()
    }

    /// Records that `file` is in use, and deletes the pieces of those that have long been unused.
    pub(super) async fn note_use(&self, file: ModelFile) {
        let (folder, subfolder) = (self.path.clone(), self.subfolder(file));
        self.run(move || {
            let subfolder = Subfolder::open_or_make(&subfolder)?;
            subfolder.write_whole(LAST_USE, &[])?;
            // Both times are by the drive's clock, so a terminal whose own is wrong deletes nothing.
            let used_at = |it: &Subfolder| it.open_file(LAST_USE)?.metadata()?.modified();
            let now = used_at(&subfolder)?;
            let unused_for = |it: &Subfolder| now.duration_since(used_at(it).ok()?).ok();
            for path in folder.read_dir()?.flatten().map(|entry| entry.path()) {
                if path.extension().is_some_and(|it| it == EXTENSION)
                    && let Ok(other) = Subfolder::open(&path)
                    && unused_for(&other) > Some(KEPT_FOR)
                {
                    other.delete().ok();
                }
            }
            Ok(())
        })
        .await;
    }

    /// A sealed piece, if it is here.
    pub(super) async fn read(&self, file: ModelFile, index: u32) -> Option<Vec<u8>> {
        let (path, length) = (self.subfolder(file), file.piece_bytes(index) + TAG_BYTES);
        let read = move || match open_piece(&path, index) {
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
        let path = self.subfolder(file);
        let write = move || {
            let began = Instant::now();
            let sealed = sealing::seal(digest, piece);
            let hashing = began.elapsed();
            Subfolder::open_or_make(&path)?.write_whole(&index.to_string(), &sealed)?;
            Ok(Times { hashing, disk: began.elapsed() - hashing, ..Times::default() })
        };
        self.run(write).await.unwrap_or_default()
    }

    fn subfolder(&self, file: ModelFile) -> PathBuf {
        self.path.join(format!("{}.{EXTENSION}", blake3::Hash::from(file.digest)))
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

fn open_piece(subfolder: &Path, index: u32) -> io::Result<std::fs::File> {
    Subfolder::open(subfolder)?.open_file(&index.to_string())
}
