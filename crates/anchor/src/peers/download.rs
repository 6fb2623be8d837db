//! Sends peers the draft model, at a rate that leaves the network and the processor to streams.

use std::fs::{File, Metadata};
use std::io;
use std::num::NonZeroU32;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{SinkExt, StreamExt};
use protocol::download::{Answer, Offer};
use secrets::Kind;
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use super::{CloseReason, JoinRules, Socket};

const CHUNK_BYTES: u64 = 64 * 1024;
/// The most downloads at once. It is small so that the first terminals get a whole model, and can
/// start drafting, while the rest wait.
const CONCURRENT_DOWNLOADS: usize = 8;
/// A download that has had a slot for this long gives it up, so that slow readers block no one.
const TURN: Duration = Duration::from_secs(60);
const KEEPALIVE_EVERY: Duration = Duration::from_secs(2);
const IO_TIMEOUT: Duration = Duration::from_secs(10);
/// A file that has changed more lately than this may still be being copied.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// The draft model that an anchor offers. The file may appear, or be replaced, at any time.
pub struct DraftModelFile {
    path: PathBuf,
    hashed: Mutex<Option<(Offer, Arc<File>)>>,
    slots: Semaphore,
    /// One tick for each chunk, of all downloads together.
    pace: Mutex<Interval>,
}

impl DraftModelFile {
    /// Offers the file at `path`, at no more than `mbit_per_s` to all peers together.
    pub fn new(path: PathBuf, mbit_per_s: NonZeroU32) -> Self {
        let mut pace = interval(Duration::from_micros(CHUNK_BYTES * 8) / mbit_per_s.get());
        pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let slots = Semaphore::new(CONCURRENT_DOWNLOADS);
        Self { path, hashed: Mutex::default(), slots, pace: Mutex::new(pace) }
    }

    /// Where the file is.
    pub fn path(&self) -> &PathBuf {
        &self.path
    }

    /// The digest of the file, unless it is missing, unreadable or still being written.
    pub async fn digest(&self) -> Option<[u8; 32]> {
        Some(self.current().await.ok()??.0.digest)
    }

    /// The file as it is now, which is hashed again only if it has changed.
    pub(crate) async fn current(&self) -> io::Result<Option<(Offer, Arc<File>)>> {
        let mut hashed = self.hashed.lock().await;
        let (path, known) = (self.path.clone(), hashed.clone());
        *hashed = spawn_blocking(move || {
            let file = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                opened => opened?,
            };
            let metadata = file.metadata()?;
            let (bytes, changed) = (metadata.len(), changed_at(&metadata));
            let installed_ms = changed.as_millis() as u64;
            if known.as_ref().is_some_and(|(offer, _)| offer.installed_ms == installed_ms) {
                return Ok(known);
            }
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            if now.abs_diff(changed) < SETTLING_TIME {
                return Err(io::ErrorKind::ResourceBusy.into());
            }
            let digest = blake3::Hasher::new().update_reader(&file)?.finalize().into();
            io::Result::Ok(Some((Offer { digest, bytes, installed_ms }, Arc::new(file))))
        })
        .await??;
        Ok(hashed.clone())
    }

    async fn send(
        &self,
        socket: &mut Socket,
        file: Arc<File>,
        range: std::ops::Range<u64>,
    ) -> Result<(), CloseReason> {
        let mut queued = std::pin::pin!(self.slots.acquire());
        let _slot = loop {
            tokio::select! {
                slot = &mut queued => break slot,
                // Keep the waiting connection alive with a pong, which unlike a ping needs no
                // answer.
                () = sleep(KEEPALIVE_EVERY) => write(socket, Message::Pong(<_>::default())).await?,
            }
        };
        let turn_ends = Instant::now() + TURN;
        for offset in range.clone().step_by(CHUNK_BYTES as usize) {
            if Instant::now() > turn_ends {
                break;
            }
            self.pace.lock().await.tick().await;
            let (file, length) = (file.clone(), CHUNK_BYTES.min(range.end - offset));
            let chunk = spawn_blocking(move || {
                let mut chunk = vec![0; length as usize];
                file.read_exact_at(&mut chunk, offset).map(|()| chunk)
            });
            let Ok(Ok(chunk)) = chunk.await else { break };
            write(socket, Message::binary(chunk)).await?;
        }
        Ok(())
    }
}

/// When the file last changed. This is its ctime, which unlike the modification time is not
/// preserved by `mv` and `cp -p`.
fn changed_at(metadata: &Metadata) -> Duration {
    Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
}

/// Answers a peer whose first message was `join_token`, and sends the file if it asks for it.
pub(super) async fn serve(
    mut socket: Socket,
    join_token: &[u8],
    rules: &JoinRules,
) -> Result<(), CloseReason> {
    let join_token: String = protocol::decode(join_token).map_err(|_| CloseReason::Malformed)?;
    let answer = |answer: Answer| Message::binary(protocol::encode(&answer));
    let Some(grant) = rules.keyring.find(Kind::JoinToken, &join_token) else {
        write(&mut socket, answer(Err(super::handshake::WRONG_TOKEN.into()))).await?;
        return Err(CloseReason::Refused);
    };
    let Some(model) = &rules.draft_model else { return write(&mut socket, answer(Ok(None))).await };
    let current = model.current().await.map_err(|error| {
        if error.kind() != io::ErrorKind::ResourceBusy {
            tracing::warn!(%error, "cannot read --draft-model {}", model.path.display());
        }
        CloseReason::Dismissed
    })?;
    write(&mut socket, answer(Ok(current.as_ref().map(|(offer, _)| *offer)))).await?;
    let Some((offer, file)) = current else { return Ok(()) };
    let Ok(Some(Ok(Message::Binary(offset)))) = timeout(IO_TIMEOUT, socket.next()).await else {
        return Ok(());
    };
    let offset = protocol::decode(&offset).map_err(|_| CloseReason::Malformed)?;
    tokio::select! {
        sent = model.send(&mut socket, file, offset..offer.bytes) => sent,
        () = rules.keyring.until_revoked(&grant) => Err(CloseReason::Revoked),
    }
}

async fn write(socket: &mut Socket, message: Message) -> Result<(), CloseReason> {
    Ok(timeout(IO_TIMEOUT, socket.send(message)).await.map_err(|_| CloseReason::Unresponsive)??)
}
