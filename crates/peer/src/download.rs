//! Fetches the cluster's draft model, and keeps it in a folder, under the name of its digest.

use std::fs::{self, File};
use std::io::{self, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use link::Network;
use protocol::Address;
use protocol::download::{Answer, Offer, PATH};
use tempfile::TempDir;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use crate::connection::{self, JOIN_TIMEOUT, Socket};
use crate::{Availability, Dialer, Disconnect, Refused};

/// An anchor sends something every two seconds, even to a peer that waits for its turn.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

/// Why a peer cannot have the draft model.
#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    /// Every anchor refuses its join token.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// There is nowhere to put it.
    #[error("cannot store the draft model: {0}; give --cache a folder that has room")]
    Disk(#[from] io::Error),
}

/// Keeps this peer's copy of the draft model the same as the one that the anchors offer.
pub struct Downloader {
    dialer: Dialer,
    availability: Availability,
    cache: PathBuf,
    /// A temporary folder that is used if the cache cannot be written. It is deleted when this
    /// process ends.
    scratch: Option<TempDir>,
    held: Option<Offer>,
}

impl Downloader {
    /// Keeps models in `cache`, which is made only if one is offered.
    pub fn new(dialer: Dialer, availability: Availability, cache: PathBuf) -> Self {
        Self { dialer, availability, cache, scratch: None, held: None }
    }

    /// Downloads the model on offer, and returns its file. `None` if no model is offered, or none
    /// newer than the last that this returned. A download pauses while the machine is busy, and
    /// cancelling this loses no progress.
    pub async fn fetch(&mut self) -> Result<Option<PathBuf>, DownloadError> {
        let availability = self.availability.clone();
        loop {
            if let Some(reason) = availability.reason_to_pause() {
                if self.held.is_none() {
                    tracing::info!("paused: {reason}");
                }
                availability.until_free().await;
                self.dialer.stagger();
            }
            tokio::select! {
                fetched = self.fetch_now() => return fetched,
                () = availability.until_busy() => {}
            }
        }
    }

    /// Makes the next fetch like the first, which takes whichever model is on offer, however old.
    pub fn allow_older(&mut self) {
        self.held = None;
    }

    async fn fetch_now(&mut self) -> Result<Option<PathBuf>, DownloadError> {
        loop {
            let token = self.dialer.hello.join_token.clone();
            let (socket, offer) = self.dialer.dial(|to, at| ask(to, at, token.clone())).await?;
            let Some(offer) = offer.filter(|offer| self.is_new(offer)) else { return Ok(None) };
            let name = blake3::Hash::from(offer.digest).to_string();
            let mut path = self.cache.join(&name).with_extension("gguf");
            if !path.exists() {
                path = self.writable_folder()?.join(&name).with_extension("part");
                if !receive(socket, &path, offer.bytes).await? {
                    self.dialer.stagger();
                    continue;
                }
            }
            if has_digest(path.clone(), offer.digest).await {
                let whole = path.with_extension("gguf");
                if path != whole {
                    fs::rename(&path, &whole)?;
                }
                remove_other_models(&whole);
                self.held = Some(offer);
                return Ok(Some(whole));
            }
            tracing::warn!("{} has the wrong digest; fetching it again", path.display());
            fs::remove_file(path)?;
            self.dialer.stagger();
        }
    }

    fn is_new(&self, offer: &Offer) -> bool {
        self.held.is_none_or(|held| {
            offer.digest != held.digest && offer.installed_ms > held.installed_ms
        })
    }

    fn writable_folder(&mut self) -> io::Result<&Path> {
        let probe =
            fs::create_dir_all(&self.cache).and_then(|()| tempfile::tempfile_in(&self.cache));
        if let Err(error) = probe {
            tracing::warn!(%error, "cannot keep the draft model in {}", self.cache.display());
            self.cache = self.scratch.insert(tempfile::tempdir()?).path().into();
        }
        Ok(&self.cache)
    }
}

async fn ask(
    network: Arc<dyn Network>,
    anchor: Address,
    join_token: String,
) -> Result<(Socket, Option<Offer>), Disconnect> {
    let asking = async {
        let mut socket = connection::open_socket(&*network, &anchor, PATH).await?;
        socket.send(Message::binary(protocol::encode(&join_token))).await?;
        let answer = socket.next().await.ok_or(Disconnect::Closed)??.into_data();
        match protocol::decode::<Answer>(&answer).map_err(|_| Disconnect::ProtocolViolation)? {
            Ok(offer) => Ok((socket, offer)),
            Err(reason) => Err(Disconnect::Refused { reason, lasting: true }),
        }
    };
    timeout(JOIN_TIMEOUT, asking).await.map_err(|_| Disconnect::Unanswered)?
}

/// Appends to the file at `path` until it is `bytes` long or the connection ends. Returns whether
/// it is complete.
async fn receive(mut socket: Socket, path: &Path, bytes: u64) -> io::Result<bool> {
    let mut file =
        tokio::fs::File::options().write(true).create(true).truncate(false).open(path).await?;
    let mut offset = file.seek(SeekFrom::End(0)).await?;
    tracing::info!("fetching the draft model, from byte {offset} of {bytes}");
    socket.send(Message::binary(protocol::encode(&offset))).await.ok();
    while offset < bytes
        && let Ok(Some(Ok(message))) = timeout(SILENCE_TIMEOUT, socket.next()).await
    {
        if let Message::Binary(chunk) = message {
            file.write_all(&chunk).await?;
            offset += chunk.len() as u64;
        }
    }
    file.flush().await?;
    Ok(offset >= bytes)
}

async fn has_digest(path: PathBuf, digest: [u8; 32]) -> bool {
    let hash = || blake3::Hasher::new().update_reader(File::open(path)?).map(|it| it.finalize());
    matches!(tokio::task::spawn_blocking(hash).await, Ok(Ok(found)) if found == digest)
}

/// Deletes every model except `kept`. Windows cannot delete one that is in use, so that is deleted
/// at the next start.
fn remove_other_models(kept: &Path) {
    let entries = kept.parent().and_then(|folder| folder.read_dir().ok()).into_iter().flatten();
    for path in entries.flatten().map(|entry| entry.path()).filter(|path| path != kept) {
        if blake3::Hash::from_hex(path.file_stem().unwrap_or_default().as_encoded_bytes()).is_ok() {
            fs::remove_file(path).ok();
        }
    }
}
