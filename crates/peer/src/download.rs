//! Asks the anchors which draft models they offer, and fetches them.
//!
//! | module | its part |
//! |---|---|
//! | `fetching` | finds the anchor that directs this terminal's branch, and asks it for a file |
//! | `session` | obeys that anchor, and takes each piece from it, a neighbour or the shared folder |
//! | `part` | checks each piece, and adds it to the file |
//! | `neighbours`, `piece_server` | serve pieces to neighbours, from a process of their own |

mod fetching;
mod neighbours;
mod part;
pub(crate) mod piece_server;
mod sealing;
mod session;
mod shared_folder;
mod tally;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use link::Network;
use protocol::Address;
use protocol::download::{Answer, Catalog, Holding, ModelFile, PATH, Source};
use protocol::drafting::VERSION;
use protocol::pieces::Purpose;
use tokio::fs::File;
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Bytes;

use self::neighbours::Serving;
use self::shared_folder::SharedFolder;
use crate::connection::{self, JOIN_TIMEOUT, Socket};
use crate::model_cache::ModelCache;
use crate::source::FollowedSource;
use crate::{Dialer, Disconnect, Refused};

/// An anchor sends something every two seconds to a peer that waits for its turn. It rests for
/// longer than this between chunks only if the link is choked.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// The longest pause between questions, while no anchor with the terminal's model answers.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Allows for a damaged file, a damaged part of one, and then a whole download.
const MAX_WRONG_DIGESTS: u32 = 3;
const HASHED_AT_ONCE_BYTES: usize = 256 * 1024;

/// Why a peer cannot have a draft model.
#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    /// Every anchor refuses its join token.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// There is nowhere to put it.
    #[error("cannot store it; give --cache a folder that has room")]
    Disk(#[from] io::Error),
    /// Even a fresh download has the wrong digest.
    #[error("it keeps arriving damaged; check this machine's disk and memory")]
    Damaged,
}

/// Gets draft models from the anchors.
pub struct Downloader {
    dialer: Dialer,
    pub(crate) cache: ModelCache,
    pub(crate) source: FollowedSource,
    sharing: Sharing,
    /// The anchor that directs this terminal's branch, as another last said.
    home: watch::Sender<Option<Address>>,
}

/// The ways in which a terminal shares pieces with the others of its branch.
#[derive(Default)]
struct Sharing {
    folder: Option<SharedFolder>,
    serving: Option<Serving>,
}

impl Downloader {
    /// Keeps models in `cache`, which is made only when one is offered.
    pub fn new(dialer: Dialer, cache: PathBuf) -> Self {
        Self {
            dialer,
            source: FollowedSource::new(cache.join("model")),
            cache: ModelCache::new(cache),
            sharing: Sharing::default(),
            home: watch::Sender::default(),
        }
    }

    /// Shares pieces through a `folder`, by serving neighbours at the address `listen`, or both.
    pub fn sharing(self, folder: Option<PathBuf>, listen: Option<SocketAddr>) -> Self {
        let serving =
            listen.map(|listen| Serving::new(listen, Vec::from_iter(self.dialer.all_anchors())));
        Self { sharing: Sharing { folder: folder.map(SharedFolder::new), serving }, ..self }
    }

    /// What some anchor offers, and any model in the cache that another still offers. So while
    /// anchors differ, a peer does not delete and fetch the same model over and over.
    pub async fn catalog(&self) -> Result<Catalog, Refused> {
        let mut catalog = self.ask_source(&mut self.dialer.another()).await?;
        let mut unlisted = self.cache.held();
        unlisted.retain(|held| catalog.files.iter().all(|file| file.digest != held.digest));
        if unlisted.is_empty() {
            return Ok(catalog);
        }
        let ask = |anchor| self.ask(self.dialer.network.clone(), anchor);
        let answers = join_all(self.dialer.all_anchors().into_iter().map(ask)).await;
        for (mut other, _) in answers.into_iter().flatten() {
            if other.vocabulary == catalog.vocabulary {
                other.files.retain(|file| unlisted.iter().any(|held| held.digest == file.digest));
                catalog.add(other.files);
                catalog.is_complete &= other.is_complete;
            }
        }
        Ok(catalog)
    }

    /// The path of `file`, once it is whole and its digest has been checked. This keeps trying for as
    /// long as no anchor sends it, and cancelling it loses no progress.
    pub async fn fetch(&self, file: ModelFile) -> Result<PathBuf, DownloadError> {
        loop {
            if let Some((_, path)) = self.fetch_one_of(&[file], Purpose::Regardless).await? {
                return Ok(path);
            }
        }
    }

    /// The same for one of `files` that is in the cache, or else the one that the anchors choose. `None` if
    /// they need none for this `purpose`.
    pub async fn fetch_one_of(
        &self,
        files: &[ModelFile],
        purpose: Purpose,
    ) -> Result<Option<(ModelFile, PathBuf)>, DownloadError> {
        for _ in 0..MAX_WRONG_DIGESTS {
            let Some(file) = self.download(files, purpose).await? else { return Ok(None) };
            let path = self.cache.path(file);
            if describe(&path).await.is_ok_and(|found| found == file) {
                self.cache.mark_in_use(file);
                return Ok(Some((file, path)));
            }
            tracing::warn!("{} has the wrong digest", path.display());
            self.cache.discard(file);
        }
        Err(DownloadError::Damaged)
    }

    /// Asks an anchor that has the model for which this terminal is to draft.
    async fn ask_source(&self, dialer: &mut Dialer) -> Result<Catalog, Refused> {
        let mut pause = Duration::ZERO;
        loop {
            dialer.try_first(self.source.next_anchor());
            let (catalog, source) = dialer.dial(|to, at| self.ask(to, at)).await?;
            let is_here = source.as_ref().is_none_or(|source| source.is_here);
            self.source.follow(source);
            if is_here {
                return Ok(catalog);
            }
            sleep(pause).await;
            pause = (2 * pause).clamp(Duration::from_secs(1), LONGEST_PAUSE);
        }
    }

    fn holding(&self) -> Holding {
        match self.source.model() {
            Some(model) => Holding::Model(model),
            None if self.cache.held().is_empty() => Holding::Nothing,
            None => Holding::Unknown,
        }
    }

    async fn ask(
        &self,
        network: Arc<dyn Network>,
        anchor: Address,
    ) -> Result<(Catalog, Option<Source>), Disconnect> {
        catalog_in(&self.exchange(network, anchor, &[]).await?.1)
    }

    /// Asks what is offered, with any `request` after the question, and returns the answer.
    async fn exchange(
        &self,
        network: Arc<dyn Network>,
        anchor: Address,
        request: &[u8],
    ) -> Result<(Socket, Bytes), Disconnect> {
        let asking = async {
            let mut socket = connection::open_socket(&*network, &anchor, PATH).await?;
            let mut question =
                protocol::encode(&(&self.dialer.hello.join_token, VERSION, self.holding()));
            question.extend(request);
            let answer = connection::ask(&mut socket, question, &self.dialer.book).await?;
            Ok((socket, answer.ok_or(Disconnect::Closed)?))
        };
        timeout(JOIN_TIMEOUT, asking).await.map_err(|_| Disconnect::Unanswered)?
    }
}

fn catalog_in(answer: &[u8]) -> Result<(Catalog, Option<Source>), Disconnect> {
    if let Ok(Err(reason)) = protocol::decode::<Answer>(answer) {
        return Err(Disconnect::Refused { reason, lasting: true });
    }
    let parts = protocol::decode::<(Answer, Catalog)>(answer);
    let source = protocol::decode::<(Answer, Catalog, Source)>(answer).ok().map(|it| it.2);
    Ok((parts.map_err(|_| Disconnect::ProtocolViolation)?.1, source))
}

/// The digest and the length of a file. It is read in small parts, so that cancelling this stops
/// the work at once.
pub(crate) async fn describe(path: &Path) -> io::Result<ModelFile> {
    let (mut file, mut hasher) = (File::open(path).await?, blake3::Hasher::new());
    let mut buffer = vec![0; HASHED_AT_ONCE_BYTES];
    while let read @ 1.. = file.read(&mut buffer).await? {
        hasher.update(&buffer[..read]);
    }
    Ok(ModelFile { digest: hasher.finalize().into(), bytes: hasher.count() })
}
