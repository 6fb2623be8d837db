//! Writes the small files that a peer keeps beside its models.

use std::io::{self, Write};
use std::path::Path;
use std::{fs, process};

/// Replaces `file` in one step, so that neither a power cut nor a peer that shares the folder finds
/// half of it.
pub(crate) fn replace(file: &Path, text: &str) -> io::Result<()> {
    let part = file.with_extension(format!("{}.new", process::id()));
    let write = || {
        let mut opened = fs::File::create(&part)?;
        opened.write_all(text.as_bytes())?;
        opened.sync_all()
    };
    write().and_then(|()| fs::rename(&part, file)).inspect_err(|_| drop(fs::remove_file(&part)))
}
