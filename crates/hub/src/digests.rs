//! Checks cached files with no network. The cache names each blob after the digest that the hub lists.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use ring::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA256};

/// What the cache itself shows of a file in a snapshot.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Condition {
    Missing,
    Intact,
    Damaged,
    /// The cache has no blob for it, as when `huggingface_hub` could make no links.
    Unrecorded,
}

pub(crate) fn condition(file: &Path, blobs: &Path) -> Condition {
    let Ok(metadata) = file.symlink_metadata() else { return Condition::Missing };
    let candidates: Vec<PathBuf> = match fs::read_link(file) {
        Ok(blob) => vec![blob],
        // A hard link, or a copy of a link, does not name its blob, but has the same size.
        Err(_) => (blobs.read_dir().into_iter().flatten().flatten().map(|blob| blob.path()))
            .filter(|blob| blob.metadata().is_ok_and(|blob| blob.len() == metadata.len()))
            .collect(),
    };
    let names = candidates.iter().filter_map(|blob| blob.file_name()?.to_str());
    let digests = Vec::from_iter(names.filter(|name| is_digest(name)));
    if digests.is_empty() {
        Condition::Unrecorded
    } else if digests.iter().any(|digest| has_digest(file, digest)) {
        Condition::Intact
    } else {
        Condition::Damaged
    }
}

/// The hub lists a large file's SHA-256, and Git's SHA-1 of any other.
pub(crate) fn is_digest(text: &str) -> bool {
    is_hex(text, 40) || is_hex(text, 64)
}

pub(crate) fn has_digest(path: &Path, expected: &str) -> bool {
    let compute = || -> io::Result<String> {
        let mut file = File::open(path)?;
        let mut digest = Context::new(&SHA256);
        if is_hex(expected, 40) {
            digest = Context::new(&SHA1_FOR_LEGACY_USE_ONLY);
            digest.update(format!("blob {}\0", file.metadata()?.len()).as_bytes());
        }
        let mut buffer = vec![0; 1 << 20];
        while let bytes @ 1.. = file.read(&mut buffer)? {
            digest.update(&buffer[..bytes]);
        }
        Ok(digest.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
    };
    compute().is_ok_and(|found| found == expected)
}

pub(crate) fn is_hex(text: &str, digits: usize) -> bool {
    text.len() == digits && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}
