//! A file that is being fetched. It grows by whole pieces, each of which has been checked against its digest.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use protocol::download::ModelFile;
use protocol::pieces::{Digest, PIECE_BYTES};
use tokio::task::spawn_blocking;

use super::sealing;
use super::tally::{Tally, Times};
use crate::model_cache::{LOCK_EXTENSION, PART_EXTENSION};

/// A partial file that no other peer which shares the cache is writing.
pub(super) struct LockedPart {
    pub(super) file: File,
    whole: PathBuf,
    /// It is a file of its own, since on Windows a lock would keep the piece server from reading.
    _lock: File,
}

impl LockedPart {
    /// Opens the partial file for the path `whole`, unless another peer has it or has just finished it.
    pub(super) fn open(whole: PathBuf) -> io::Result<Option<Self>> {
        let open = |extension| {
            let path = whole.with_extension(extension);
            File::options().read(true).write(true).create(true).truncate(false).open(path)
        };
        let lock = open(LOCK_EXTENSION)?;
        // On a disk that has no locks, the digest still catches any mishap.
        if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(None);
        }
        if whole.exists() {
            fs::remove_file(whole.with_extension(LOCK_EXTENSION)).ok();
            return Ok(None);
        }
        Ok(Some(Self { file: open(PART_EXTENSION)?, whole, _lock: lock }))
    }

    /// Gives the file its final name if it was `written`. Otherwise the disk is probably full, and patrons
    /// need it more, so the file is deleted.
    pub(super) fn finish(&self, written: io::Result<()>) -> io::Result<()> {
        let partial = self.whole.with_extension(PART_EXTENSION);
        let renamed = written.and_then(|()| fs::rename(&partial, &self.whole));
        for leftover in [partial, self.whole.with_extension(LOCK_EXTENSION)] {
            fs::remove_file(leftover).ok();
        }
        renamed
    }
}

/// The bytes of the next piece, as some source gave them.
pub(super) enum Piece {
    Plain(Vec<u8>),
    Sealed(Vec<u8>),
}

pub(super) struct Part {
    pub(super) file: ModelFile,
    pub(super) locked: Arc<LockedPart>,
    digests: Vec<Digest>,
    /// How many pieces it has.
    pub(super) pieces: u32,
    /// What an anchor has sent of the next piece.
    pub(super) tail: Vec<u8>,
    pub(super) tally: Tally,
}

impl Part {
    /// Keeps as much of what an earlier download left as has the right digests.
    pub(super) async fn resume(
        file: ModelFile,
        digests: Vec<Digest>,
        locked: LockedPart,
        tally: Tally,
    ) -> io::Result<Self> {
        let mut part =
            Self { file, locked: locked.into(), digests, pieces: 0, tail: Vec::new(), tally };
        while let Some(digest) = part.next_digest() {
            let locked = part.locked.clone();
            let check = move || {
                let mut piece = Vec::new();
                (&locked.file).take(PIECE_BYTES).read_to_end(&mut piece)?;
                io::Result::Ok(blake3::hash(&piece) == digest)
            };
            if !spawn_blocking(check).await?? {
                break;
            }
            part.pieces += 1;
        }
        part.locked.file.set_len(part.offset())?;
        Ok(part)
    }

    /// `None` once the file is whole.
    pub(super) fn next_digest(&self) -> Option<Digest> {
        self.digests.get(self.pieces as usize).copied()
    }

    /// How many bytes it has, with the tail.
    pub(super) fn offset(&self) -> u64 {
        (u64::from(self.pieces) * PIECE_BYTES + self.tail.len() as u64).min(self.file.bytes)
    }

    /// Appends the next piece, and returns it. Returns `None` if it is not the piece that the anchors described.
    pub(super) async fn add(&mut self, piece: Piece) -> io::Result<Option<Vec<u8>>> {
        let Some(digest) = self.next_digest() else { return Ok(None) };
        let (locked, offset) = (self.locked.clone(), u64::from(self.pieces) * PIECE_BYTES);
        let check_and_write = move || {
            let began = Instant::now();
            let plain = match piece {
                Piece::Plain(bytes) => Some(bytes),
                Piece::Sealed(bytes) => sealing::open(digest, bytes),
            };
            let plain = plain.filter(|bytes| blake3::hash(bytes) == digest);
            let hashing = began.elapsed();
            if let Some(bytes) = &plain {
                (&locked.file).seek(SeekFrom::Start(offset))?;
                (&locked.file).write_all(bytes)?;
            }
            let times = Times { hashing, disk: began.elapsed() - hashing, ..Times::default() };
            io::Result::Ok((plain, times))
        };
        let (plain, times) = spawn_blocking(check_and_write).await??;
        self.tally.times += times;
        if plain.is_some() {
            self.pieces += 1;
            self.tail.clear();
        }
        Ok(plain)
    }
}
