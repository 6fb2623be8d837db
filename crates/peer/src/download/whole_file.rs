//! Fetches a file from an anchor of release 0.3, which knows nothing of pieces.

use std::io::{self, SeekFrom};

use futures::{SinkExt, StreamExt};
use protocol::download::ModelFile;
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use super::SILENCE_TIMEOUT;
use super::part::LockedPart;
use crate::connection::Socket;

/// Appends to `part` until it has all of `file` or the connection ends. Returns whether it is whole.
pub(super) async fn receive(
    mut socket: Socket,
    part: &LockedPart,
    file: ModelFile,
) -> io::Result<bool> {
    let (ModelFile { digest, bytes }, mut part) = (file, File::from(part.file.try_clone()?));
    let mut offset = part.seek(SeekFrom::End(0)).await?;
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
