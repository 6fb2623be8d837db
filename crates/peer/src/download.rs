//! Asks the anchors which draft models they offer, and fetches them.

use std::fs::{self, TryLockError};
use std::io::{self, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use link::Network;
use protocol::Address;
use protocol::download::{Answer, Catalog, Holding, ModelFile, PATH, Source};
use protocol::drafting::VERSION;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::connection::{self, JOIN_TIMEOUT, Socket};
use crate::model_cache::ModelCache;
use crate::source::FollowedSource;
use crate::{Dialer, Disconnect, Refused};

/// An anchor sends something every two seconds to a peer that waits for its turn. It rests for
/// longer than this between chunks only if the link is choked.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// How often a peer looks whether another that shares its cache has finished a download.
const LOOK_EVERY: Duration = Duration::from_secs(1);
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
}

impl Downloader {
    /// Keeps models in `cache`, which is made only when one is offered.
    pub fn new(dialer: Dialer, cache: PathBuf) -> Self {
        Self {
            dialer,
            source: FollowedSource::new(cache.join("model")),
            cache: ModelCache::new(cache),
        }
    }

    /// What some anchor offers, and any model in the cache that another still offers. So while
    /// anchors differ, a peer does not delete and fetch the same model over and over.
    pub async fn catalog(&self) -> Result<Catalog, Refused> {
        let (_, mut catalog) = self.ask_source(&mut self.dialer.another()).await?;
        let mut unlisted = self.cache.held();
        unlisted.retain(|held| catalog.files.iter().all(|file| file.digest != held.digest));
        if unlisted.is_empty() {
            return Ok(catalog);
        }
        let ask = |anchor| self.ask(self.dialer.network.clone(), anchor);
        let answers = join_all(self.dialer.all_anchors().into_iter().map(ask)).await;
        for (_, mut other, _) in answers.into_iter().flatten() {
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
        for _ in 0..MAX_WRONG_DIGESTS {
            self.download(file).await?;
            let path = self.cache.path(file);
            if describe(&path).await.is_ok_and(|found| found == file) {
                self.cache.mark_in_use(file);
                return Ok(path);
            }
            tracing::warn!("{} has the wrong digest", path.display());
            self.cache.discard(file);
        }
        Err(DownloadError::Damaged)
    }

    async fn download(&self, file: ModelFile) -> Result<(), DownloadError> {
        let mut dialer = self.dialer.another();
        while !self.cache.path(file).exists() {
            self.cache.make_writable()?;
            let whole = self.cache.path(file);
            let partial = whole.with_extension("part");
            let Some(mut part) = open_locked(&partial)? else {
                sleep(LOOK_EVERY).await;
                continue;
            };
            // Another peer may have finished the file just before it released the lock.
            if whole.exists() {
                fs::remove_file(partial).ok();
                break;
            }
            let (socket, _) = self.ask_source(&mut dialer).await?;
            match receive(socket, &mut part, file).await {
                Ok(true) => fs::rename(partial, whole)?,
                Ok(false) => dialer.stagger(),
                Err(error) => {
                    // The disk is probably full, and patrons need it more.
                    fs::remove_file(partial).ok();
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }

    /// Asks an anchor that has the model for which this terminal is to draft.
    async fn ask_source(&self, dialer: &mut Dialer) -> Result<(Socket, Catalog), Refused> {
        let mut pause = Duration::ZERO;
        loop {
            dialer.try_first(self.source.next_anchor());
            let (socket, catalog, source) = dialer.dial(|to, at| self.ask(to, at)).await?;
            let is_here = source.as_ref().is_none_or(|source| source.is_here);
            self.source.follow(source);
            if is_here {
                return Ok((socket, catalog));
            }
            drop(socket);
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
    ) -> Result<(Socket, Catalog, Option<Source>), Disconnect> {
        let asking = async {
            let mut socket = connection::open_socket(&*network, &anchor, PATH).await?;
            let question =
                protocol::encode(&(&self.dialer.hello.join_token, VERSION, self.holding()));
            let answer = connection::ask(&mut socket, question, &self.dialer.book).await?;
            let answer = answer.ok_or(Disconnect::Closed)?;
            if let Ok(Err(reason)) = protocol::decode::<Answer>(&answer) {
                return Err(Disconnect::Refused { reason, lasting: true });
            }
            let parts = protocol::decode::<(Answer, Catalog)>(&answer);
            let source = protocol::decode::<(Answer, Catalog, Source)>(&answer).ok().map(|it| it.2);
            Ok((socket, parts.map_err(|_| Disconnect::ProtocolViolation)?.1, source))
        };
        timeout(JOIN_TIMEOUT, asking).await.map_err(|_| Disconnect::Unanswered)?
    }
}

/// Opens a partial download, unless another peer that shares the cache is writing it.
fn open_locked(path: &Path) -> io::Result<Option<File>> {
    let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        // On a disk that has no locks, the digest still catches any mishap.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(Some(file.into())),
    }
}

/// Appends to `part` until it has all of `file` or the connection ends. Returns whether it is whole.
async fn receive(mut socket: Socket, part: &mut File, file: ModelFile) -> io::Result<bool> {
    let ModelFile { digest, bytes } = file;
    let mut offset = part.seek(SeekFrom::End(0)).await?;
    tracing::info!("fetching a draft model, from byte {offset} of {bytes}");
    socket.send(Message::binary(protocol::encode(&(offset, digest)))).await.ok();
    while offset < bytes
        && let Ok(Some(Ok(message))) = timeout(SILENCE_TIMEOUT, socket.next()).await
    {
        if let Message::Binary(chunk) = message {
            part.write_all(&chunk).await?;
            offset += chunk.len() as u64;
        }
    }
    part.flush().await?;
    Ok(offset >= bytes)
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
