//! Keeps the copies of KV blocks in a file in shared memory, so that they outlive a crash.
//!
//! A crashed anchor can be back within a second, while mirroring its streams again takes several. If
//! the others crash in that time, no running process has those blocks any more. With this file each
//! anchor comes back with all that it had. A machine that loses power loses the file too, but then
//! takes longer to boot than the others need to mirror everything again.
//!
//! The file is a preamble and then slots of equal size, each with a header and one block.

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

/// A block's stream, its index there, its digest, its parent's digest, and its checksum.
type Header = (StreamId, usize, BlockDigest, Option<BlockDigest>, [u8; 32]);

/// For each stream, the digests of its first blocks that are in the file, in order.
pub(crate) type Prefixes = BTreeMap<StreamId, Vec<BlockDigest>>;

/// An open file. Dropping this deletes it, so only a crash leaves one behind.
pub(crate) struct HostFile {
    path: PathBuf,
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
    pub(crate) fn open(path: &Path, model: Fingerprint) -> io::Result<(Self, Prefixes)> {
        remove_stale_files(path)?;
        let (file, path) = (lock(path)?, path.to_owned());
        let (slots, free, overflow) = Default::default();
        let mut host = Self { path, file, model, block_bytes: 0, slots, free, end: 0, overflow };
        let headers = host.read_headers()?;
        let prefixes = prefixes(&headers);
        let held: HashSet<_> = prefixes.values().flatten().collect();
        headers.keys().filter(|digest| !held.contains(digest)).for_each(|it| host.remove(it));
        Ok((host, prefixes))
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
                None => self.free.push(self.end),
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
        self.file.write_all_at(bytes, self.offset(slot) + RECORD_BYTES as u64)?;
        let header: Header = (*stream, *index, *digest, parent, *checksum);
        self.file.write_all_at(&seal(protocol::encode(&header)), self.offset(slot))
    }
}

impl BlockStore for HostFile {
    fn put(&mut self, block: Block, parent: Option<BlockDigest>) {
        let slot = self.free.last().copied().unwrap_or(self.end);
        if self.write(slot, &block, parent).is_err() {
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
            let zeros = vec![0; RECORD_BYTES + self.block_bytes];
            _ = self.file.write_all_at(&zeros, self.offset(slot));
            self.free.push(slot);
        }
    }
}

impl Drop for HostFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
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

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;
    use std::time::SystemTime;

    use super::*;

    const MODEL: Fingerprint = Fingerprint([1; 16]);

    fn digest(name: u8) -> BlockDigest {
        BlockDigest([name; 32])
    }

    fn copy(name: u8) -> BlockCopy {
        BlockCopy::new(&digest(name), vec![name; 300])
    }

    /// Writes two streams that share block 1, runs `then`, and leaves the file as a crash would.
    fn crashed(folder: &Path, then: impl FnOnce(&mut HostFile)) -> PathBuf {
        let (mut host, _) = HostFile::open(&folder.join("running"), MODEL).unwrap();
        for (stream, index, name) in [(u128::MAX, 0, 1), (u128::MAX, 1, 2), (8, 1, 3)] {
            let (stream, parent) = (StreamId(stream), (index > 0).then_some(digest(1)));
            host.put(Block { stream, index, digest: digest(name), copy: copy(name) }, parent);
        }
        then(&mut host);
        let name = folder.join("crashed");
        fs::copy(&host.path, &name).unwrap();
        name
    }

    #[test]
    fn after_a_crash_each_stream_has_its_blocks_but_for_those_that_were_erased() {
        let folder = tempfile::tempdir().unwrap();
        let name = crashed(folder.path(), |host| host.remove(&digest(2)));
        let (host, prefixes) = HostFile::open(&name, MODEL).unwrap();
        assert_eq!(prefixes[&StreamId(8)], [digest(1), digest(3)]);
        assert_eq!(prefixes[&StreamId(u128::MAX)], [digest(1)]);
        assert_eq!(host.get(&digest(3)), copy(3));
        assert!(!fs::read(&host.path).unwrap().windows(8).any(|bytes| bytes == [2; 8]));
        drop(host);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0, "an orderly exit leaves nothing");
    }

    #[test]
    fn nothing_is_restored_for_another_model_or_after_a_torn_header() {
        let folder = tempfile::tempdir().unwrap();
        let name = crashed(folder.path(), |_| {});
        assert!(HostFile::open(&name, Fingerprint([2; 16])).unwrap().1.is_empty());
        let tear =
            |host: &mut HostFile| host.file.write_all_at(&[0; 40], host.offset(0) + 60).unwrap();
        let (host, prefixes) = HostFile::open(&crashed(folder.path(), tear), MODEL).unwrap();
        assert!(prefixes.is_empty() && host.slots.is_empty());
    }

    #[test]
    fn the_stale_file_of_an_anchor_that_never_came_back_is_deleted_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let leave = |name, age| {
            let file = lock(&folder.path().join(name)).unwrap();
            file.set_modified(SystemTime::now() - age).unwrap();
            file
        };
        drop((leave("stale.kv", 2 * STALE_AFTER), leave("fresh.kv", Duration::ZERO)));
        drop(leave("other.txt", 2 * STALE_AFTER));
        let _running = leave("idle.kv", 2 * STALE_AFTER);
        drop(HostFile::open(&folder.path().join("new.kv"), MODEL).unwrap());
        assert!(!folder.path().join("stale.kv").exists());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 3);
    }

    #[test]
    fn a_file_that_others_can_write_or_that_is_in_use_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let name = crashed(folder.path(), |_| {
            assert!(HostFile::open(&folder.path().join("running"), MODEL).is_err());
        });
        fs::set_permissions(&name, Permissions::from_mode(0o666)).unwrap();
        assert!(HostFile::open(&name, MODEL).is_err());
    }
}
