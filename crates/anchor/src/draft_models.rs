//! The draft models that an anchor offers to peers. Any file may appear, be replaced or go at any time.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::num::NonZeroU32;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use link::RateLimiter;
use model::Fingerprint;
use protocol::download::{Catalog, ModelFile, Offer, SharedWeights};
use protocol::drafting::DrafterId;
use protocol::pieces::{Digest, PIECE_BYTES};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::branches::Branches;
use crate::fair_places::FairPlaces;

/// The most downloads of one file at once, by terminals that do not ask for pieces. It is small so that the first terminals get a whole
/// model, and can start drafting, while the rest wait.
const CONCURRENT_DOWNLOADS: usize = 8;
/// Downloads may get this far ahead of the rate, since timers are not exact.
const RATE_BURST: Duration = Duration::from_millis(5);
/// A file that has changed more lately than this may still be being copied.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// The files that peers may fetch.
pub struct DraftModels {
    /// Those that the operator gave as draft models.
    given: Vec<WatchedPath>,
    /// Whether `draftmesh draft-model` may write over those.
    is_writable: bool,
    /// Those that hold the target's own weights. It is unset while they are being prepared.
    shared: OnceLock<Vec<WatchedPath>>,
    /// The rate of all downloads together.
    mbit_per_s: NonZeroU32,
    limiter: RateLimiter,
    branches: std::sync::Mutex<Branches>,
}

struct WatchedPath {
    path: PathBuf,
    /// The strictest choice under which peers may still fetch it.
    needs: SharedWeights,
    hashed: Mutex<Option<Arc<OpenFile>>>,
    /// What `hashed` holds, for readers that cannot wait while a file is being hashed.
    latest: watch::Sender<Option<ModelFile>>,
}

/// A file as it was when it was hashed.
pub(crate) struct OpenFile {
    path: PathBuf,
    needs: SharedWeights,
    pub(crate) offer: Offer,
    pub(crate) piece_digests: Vec<Digest>,
    file: File,
    /// Each file has a queue of its own, so that a terminal with no model yet does not wait behind
    /// those that are fetching a large one.
    pub(crate) turns: FairPlaces,
}

impl OpenFile {
    /// Whether peers may fetch it. If it is not known what is `shared`, nothing of the target is.
    pub(crate) fn is_allowed(&self, shared: Option<SharedWeights>) -> bool {
        shared.unwrap_or(SharedWeights::None) <= self.needs
    }

    /// At most `length` bytes of it, from `offset`.
    pub(crate) async fn read(self: Arc<Self>, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut chunk = vec![0; length.min(self.offer.file.bytes - offset) as usize];
        spawn_blocking(move || self.file.read_exact_at(&mut chunk, offset).map(|()| chunk)).await?
    }
}

/// The files that are at some paths now.
pub(crate) struct Listing {
    pub(crate) files: Vec<Arc<OpenFile>>,
    /// False if any was left out because it is unreadable, or is still being written.
    pub(crate) is_complete: bool,
}

impl DraftModels {
    /// Offers the files at `paths`, at no more than `mbit_per_s` to all peers together.
    pub fn new(paths: Vec<PathBuf>, mbit_per_s: NonZeroU32) -> Self {
        let given = paths.into_iter().map(|it| WatchedPath::new(it, SharedWeights::None)).collect();
        Self {
            given,
            is_writable: true,
            shared: Vec::new().into(),
            mbit_per_s,
            limiter: RateLimiter::new(RATE_BURST),
            branches: Branches::new(mbit_per_s.get()).into(),
        }
    }

    /// Keeps `draftmesh draft-model` from replacing the files, which other programs may rely on.
    pub fn read_only(self) -> Self {
        Self { is_writable: false, ..self }
    }

    /// Has peers told that more may follow, until [`Self::share`] is called.
    pub fn awaiting_target(self) -> Self {
        Self { shared: OnceLock::new(), ..self }
    }

    /// Completes the offer with the target's own file, a smaller copy of it, both or neither.
    pub async fn share(&self, itself: Option<PathBuf>, copy: Option<PathBuf>) {
        let copy = copy.map(|path| WatchedPath::new(path, SharedWeights::Copy));
        let itself = itself.map(|path| WatchedPath::new(path, SharedWeights::All));
        let paths = Vec::from_iter(copy.into_iter().chain(itself));
        // Hashing a large file takes seconds, for which no peer should have to wait.
        if !Listing::of(&paths).await.is_complete {
            sleep(SETTLING_TIME).await;
            Listing::of(&paths).await;
        }
        self.shared.get_or_init(|| paths);
    }

    /// The path and the digest of the smallest file that the operator gave as a draft model.
    pub async fn smallest(&self) -> Option<(PathBuf, [u8; 32])> {
        let given = self.given().await;
        let smallest = given.files.iter().min_by_key(|open| open.offer.file.bytes)?;
        given.is_complete.then(|| (smallest.path.clone(), smallest.offer.file.digest))
    }

    pub(crate) fn writable_paths(&self) -> Vec<&Path> {
        self.given
            .iter()
            .filter(|_| self.is_writable)
            .map(|watched| watched.path.as_path())
            .collect()
    }

    pub(crate) async fn given(&self) -> Listing {
        Listing::of(&self.given).await
    }

    pub(crate) async fn all(&self) -> Listing {
        let mut all = self.given().await;
        let Some(shared) = self.shared.get() else { return Listing { is_complete: false, ..all } };
        let shared = Listing::of(shared).await;
        all.files.extend(shared.files);
        all.is_complete &= shared.is_complete;
        all
    }

    /// What peers may fetch, if the service shares this much of the target. While that is not known
    /// the list is incomplete, so that terminals keep what they have.
    pub(crate) async fn allowed(&self, shared: Option<SharedWeights>) -> Listing {
        let mut listing = self.all().await;
        let withheld = listing.files.extract_if(.., |open| !open.is_allowed(shared)).count();
        listing.is_complete &= shared.is_some() || withheld == 0;
        listing
    }

    /// The name and size of each file, as it was when it was last hashed. This does not touch the disk.
    pub(crate) fn names(&self) -> BTreeMap<DrafterId, String> {
        let watched = self.given.iter().chain(self.shared.get().into_iter().flatten());
        let describe = |watched: &WatchedPath| {
            let ModelFile { digest, bytes } = (*watched.latest.borrow())?;
            let (name, megabytes) =
                (watched.path.file_name()?.display(), bytes.div_ceil(1_000_000));
            Some((DrafterId::of(digest), format!("{name} ({megabytes} MB)")))
        };
        watched.filter_map(describe).collect()
    }

    /// Waits until the rate allows so many more bytes to be sent.
    pub(crate) async fn pace(&self, bytes: usize) {
        let time = Duration::from_micros(bytes as u64 * 8) / self.mbit_per_s.get();
        if let Some(allowed) = self.limiter.charge(time, Instant::now()) {
            sleep_until(allowed).await;
        }
    }

    pub(crate) fn branches(&self) -> MutexGuard<'_, Branches> {
        self.branches.lock().expect("no holder panics")
    }
}

impl Listing {
    pub(crate) const EMPTY: Self = Self { files: Vec::new(), is_complete: true };

    async fn of(paths: &[WatchedPath]) -> Self {
        let mut listing = Self::EMPTY;
        for watched in paths {
            match watched.current().await {
                Ok(file) => listing.files.extend(file),
                Err(error) => {
                    listing.is_complete = false;
                    if error.kind() != io::ErrorKind::ResourceBusy {
                        tracing::warn!(%error, "cannot offer {} to peers", watched.path.display());
                    }
                }
            }
        }
        listing
    }

    /// Those of its files that have any of these digests.
    pub(crate) fn among(&self, digests: &[Digest]) -> Vec<Arc<OpenFile>> {
        self.files
            .iter()
            .filter(|open| digests.contains(&open.offer.file.digest))
            .cloned()
            .collect()
    }

    pub(crate) fn catalog(&self, vocabulary: Fingerprint) -> Catalog {
        let mut catalog = Catalog { vocabulary, files: Vec::new(), is_complete: self.is_complete };
        catalog.add(self.files.iter().map(|open| open.offer.file));
        catalog
    }
}

impl WatchedPath {
    fn new(path: PathBuf, needs: SharedWeights) -> Self {
        Self { path, needs, hashed: Mutex::default(), latest: watch::Sender::default() }
    }

    /// The file as it is now, which is hashed again only if it has changed.
    async fn current(&self) -> io::Result<Option<Arc<OpenFile>>> {
        let mut hashed = self.hashed.lock().await;
        let (path, needs, known) = (self.path.clone(), self.needs, hashed.clone());
        *hashed = spawn_blocking(move || {
            let file = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                opened => opened?,
            };
            let metadata = file.metadata()?;
            let (bytes, changed) = (metadata.len(), changed_at(&metadata));
            let installed_ms = changed.as_millis() as u64;
            if known.as_ref().is_some_and(|known| known.offer.installed_ms == installed_ms) {
                return Ok(known);
            }
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            if now.abs_diff(changed) < SETTLING_TIME {
                return Err(io::ErrorKind::ResourceBusy.into());
            }
            let (digest, piece_digests) = digests_of(&file)?;
            let offer = Offer { file: ModelFile { digest, bytes }, installed_ms };
            let turns = FairPlaces::new(CONCURRENT_DOWNLOADS);
            io::Result::Ok(Some(Arc::new(OpenFile {
                path,
                needs,
                offer,
                piece_digests,
                file,
                turns,
            })))
        })
        .await??;
        self.latest.send_replace(hashed.as_ref().map(|open| open.offer.file));
        Ok(hashed.clone())
    }
}

/// The digest of the whole file, and those of its pieces.
fn digests_of(file: &File) -> io::Result<(Digest, Vec<Digest>)> {
    let (mut whole, mut digests, mut piece) = (blake3::Hasher::new(), Vec::new(), Vec::new());
    while file.take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
        whole.update(&piece);
        digests.push(blake3::hash(&piece).into());
        piece.clear();
    }
    Ok((whole.finalize().into(), digests))
}

/// When the file last changed. This is its ctime, which unlike the modification time is not
/// preserved by `mv` and `cp -p`.
fn changed_at(metadata: &Metadata) -> Duration {
    Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
}
