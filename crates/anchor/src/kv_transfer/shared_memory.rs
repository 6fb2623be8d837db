//! Keeps the copies of KV blocks in a file in shared memory, so that they outlive a crash.
//!
//! A crashed anchor can be back within a second, while mirroring its streams again takes several. If
//! the others crash in that time, no running process has those blocks any more. With this file each
//! anchor comes back with all that it had. A machine that loses power loses the file too, but then
//! takes longer to boot than the others need to mirror everything again.
//!
//! The file is a preamble and then slots of equal size, each with a header and one block. A slot whose header
//! is all zeros holds nothing else, at every moment, so a crash never hides a part of a block.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, Read};
use std::iter::successors;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use model::Fingerprint;
use protocol::kv_transfer::{Block, BlockCopy};
use protocol::{BlockDigest, StreamId};
use rustix::fs::OFlags;
use speculation::BlockStore;

/// A file that has not been written for this long is of no use, since its streams have continued on
/// other anchors.
const STALE_AFTER: Duration = Duration::from_secs(300);
/// The size of the preamble and of each header. Each begins with a hash of the rest, by which a
/// partly written one is recognised.
const RECORD_BYTES: usize = 160;
const HASH_BYTES: usize = 16;
/// The header of a free slot, and that of one which is being filled or erased.
const EMPTY: [u8; RECORD_BYTES] = [0; RECORD_BYTES];
const CHANGING: [u8; RECORD_BYTES] = [0xff; RECORD_BYTES];

/// A block's stream, its index there, its digest, its parent's digest, and its checksum.
type Header = (StreamId, usize, BlockDigest, Option<BlockDigest>, [u8; 32]);

/// For each stream, the digests of its first blocks that are in the file, in order.
pub(crate) type Prefixes = BTreeMap<StreamId, Vec<BlockDigest>>;

/// Deletes the file when it is dropped, so only a crash leaves one behind. It is apart from the [`HostFile`],
/// which belongs to a thread that the program does not wait for as it exits.
pub(crate) struct DeleteOnExit(PathBuf);

/// An open file.
pub(crate) struct HostFile {
    file: File,
    model: Fingerprint,
    /// Zero until the first block has been seen.
    block_bytes: usize,
    /// Each block's slot and checksum.
    slots: HashMap<BlockDigest, (u64, [u8; 32])>,
    /// The free slots below `end`. All slots from `end` on are free too.
    free: Vec<u64>,
    end: u64,
    /// Blocks for which the file system had no room.
    overflow: HashMap<BlockDigest, BlockCopy>,
}

impl HostFile {
    /// Opens or makes the file, and says what an earlier run with this model left in it.
    pub(crate) fn open(
        path: &Path,
        model: Fingerprint,
    ) -> io::Result<(Self, Prefixes, DeleteOnExit)> {
        remove_stale_files(path)?;
        let (file, deletion) = (lock(path)?, DeleteOnExit(path.into()));
        let (slots, free, overflow) = Default::default();
        let mut host = Self { file, model, block_bytes: 0, slots, free, end: 0, overflow };
        let headers = host.read_headers()?;
        let prefixes = prefixes(&headers);
        let held: HashSet<_> = prefixes.values().flatten().collect();
        headers.keys().filter(|digest| !held.contains(digest)).for_each(|it| host.remove(it));
        Ok((host, prefixes, deletion))
    }

    fn read_headers(&mut self) -> io::Result<HashMap<BlockDigest, Header>> {
        let (mut reader, mut record) = (BufReader::new(&self.file), [0; RECORD_BYTES]);
        let mut headers = HashMap::new();
        let preamble = reader.read_exact(&mut record).ok().and_then(|()| unseal(&record));
        match preamble.and_then(|bytes| protocol::decode::<(Fingerprint, usize)>(bytes).ok()) {
            Some((model, block_bytes)) if model == self.model => self.block_bytes = block_bytes,
            _ => return self.file.set_len(0).map(|()| headers),
        }
        while reader.read_exact(&mut record).is_ok() {
            match unseal(&record).and_then(|bytes| protocol::decode::<Header>(bytes).ok()) {
                Some(header @ (_, _, digest, _, checksum)) => {
                    self.slots.insert(digest, (self.end, checksum));
                    headers.insert(digest, header);
                }
                None => {
                    if record != EMPTY {
                        self.erase(self.end);
                    }
                    self.free.push(self.end);
                }
            }
            self.end += 1;
            reader.seek_relative(self.block_bytes as i64)?;
        }
        Ok(headers)
    }

    fn offset(&self, slot: u64) -> u64 {
        RECORD_BYTES as u64 + slot * (RECORD_BYTES + self.block_bytes) as u64
    }

    /// Writes a block into a slot. The header is written last, so a crash in the middle leaves the
    /// slot free.
    fn write(&mut self, slot: u64, block: &Block, parent: Option<BlockDigest>) -> io::Result<()> {
        let Block { stream, index, digest, copy: BlockCopy { checksum, bytes } } = block;
        if self.block_bytes == 0 {
            self.file.write_all_at(&seal(protocol::encode(&(self.model, bytes.len()))), 0)?;
            self.block_bytes = bytes.len();
        }
        if bytes.len() != self.block_bytes {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        self.file.write_all_at(&CHANGING, self.offset(slot))?;
        self.file.write_all_at(bytes, self.offset(slot) + RECORD_BYTES as u64)?;
        let header: Header = (*stream, *index, *digest, parent, *checksum);
        self.file.write_all_at(&seal(protocol::encode(&header)), self.offset(slot))
    }

    /// Errors can be ignored: where the file system has no room for zeros, it had none for the block.
    fn erase(&self, slot: u64) {
        let offset = self.offset(slot);
        _ = self.file.write_all_at(&CHANGING, offset);
        _ = self.file.write_all_at(&vec![0; self.block_bytes], offset + RECORD_BYTES as u64);
        _ = self.file.write_all_at(&EMPTY, offset);
    }
}

impl BlockStore for HostFile {
    fn put(&mut self, block: Block, parent: Option<BlockDigest>) {
        let slot = self.free.last().copied().unwrap_or(self.end);
        if self.write(slot, &block, parent).is_err() {
            self.erase(slot);
            return self.overflow.put(block, parent);
        }
        self.end += u64::from(self.free.pop().is_none());
        self.slots.insert(block.digest, (slot, block.copy.checksum));
    }

    fn get(&self, digest: &BlockDigest) -> BlockCopy {
        let Some(&(slot, checksum)) = self.slots.get(digest) else {
            return self.overflow[digest].clone();
        };
        let mut bytes = vec![0; self.block_bytes];
        // An error can be ignored: the bytes will then fail their checksum.
        _ = self.file.read_exact_at(&mut bytes, self.offset(slot) + RECORD_BYTES as u64);
        BlockCopy { checksum, bytes: bytes.into() }
    }

    fn remove(&mut self, digest: &BlockDigest) {
        self.overflow.remove(digest);
        if let Some((slot, _)) = self.slots.remove(digest) {
            self.erase(slot);
            self.free.push(slot);
        }
    }
}

impl Drop for DeleteOnExit {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

/// Works out which blocks belong to each stream. A shared block's header names only one of its
/// streams, so each stream's blocks are found by following parent digests back from its last block.
fn prefixes(headers: &HashMap<BlockDigest, Header>) -> Prefixes {
    let mut last = BTreeMap::new();
    for &(stream, index, digest, ..) in headers.values() {
        let entry = last.entry(stream).or_insert((index, digest));
        *entry = (index, digest).max(*entry);
    }
    let whole = last.into_iter().filter_map(|(stream, (index, digest))| {
        let back = successors(headers.get(&digest), |(.., parent, _)| headers.get(&(*parent)?));
        let mut digests: Vec<_> = back.take(index + 1).map(|&(_, _, digest, ..)| digest).collect();
        digests.reverse();
        (digests.len() == index + 1).then_some((stream, digests))
    });
    whole.collect()
}

fn seal(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.resize(RECORD_BYTES - HASH_BYTES, 0);
    [&blake3::hash(&bytes).as_bytes()[..HASH_BYTES], &bytes].concat()
}

/// `None` if the record was erased, or only partly written.
fn unseal(record: &[u8; RECORD_BYTES]) -> Option<&[u8]> {
    let (hash, bytes) = record.split_at(HASH_BYTES);
    blake3::hash(bytes).as_bytes().starts_with(hash).then_some(bytes)
}

/// Opens and locks the file, and checks that no other user can write it. Any user may create files
/// in shared memory, and whoever could write this one could change replies.
fn lock(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
    let metadata = file.metadata()?;
    let is_ours = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.nlink() == 1;
    if !is_ours || metadata.mode() & 0o077 != 0 {
        return Err(io::Error::other("another user can read or write it"));
    }
    file.try_lock()?;
    Ok(file)
}

/// Deletes what was left by anchors that crashed and were not started again: the stale files that have
/// the same folder and extension as `own`.
fn remove_stale_files(own: &Path) -> io::Result<()> {
    for entry in fs::read_dir(own.parent().unwrap_or(own))?.flatten() {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        if entry.path().extension().is_some_and(|it| Some(it) == own.extension())
            && age > Some(STALE_AFTER)
            && let Ok(_unused) = lock(&entry.path())
        {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}
