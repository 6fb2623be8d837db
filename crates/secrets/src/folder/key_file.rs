//! The format of `keys.json` and `gateway-keys.json`, and how a running node keeps one up to date.
//!
//! Such a file is a JSON object with a whole export. A large one may go on with one line for each later change,
//! so that a change costs no more among many keys. It is written afresh once it has doubled in size.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use super::Folder;
use super::restoring::Overruled;
use crate::{Error, Export};

/// A smaller file takes about as long to replace as to append to.
const LEAST_BYTES_TO_APPEND_TO: u64 = 64 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stored {
    /// A founding has read it, so an edit could come too late to be imported.
    pub(super) is_closed: bool,
    pub(super) export: Export,
    /// It comes from a backup, and no ledger has replaced it yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_restored: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) overruled: Option<Overruled>,
}

impl Stored {
    pub(super) fn of(export: Export) -> Self {
        Self { export, ..Self::default() }
    }

    pub(super) fn text(&self) -> String {
        line(self)
    }

    pub(super) fn parse(text: &str) -> serde_json::Result<Self> {
        let mut values = serde_json::Deserializer::from_str(text).into_iter::<Self>();
        let mut stored = values.next().unwrap_or_else(|| serde_json::from_str(text))?;
        let changes = &text[values.byte_offset()..];
        // A line that has no end was never confirmed: a crash cut it short, or it is being written.
        stored.apply(&changes[..changes.rfind('\n').unwrap_or(0)]).map(|()| stored)
    }

    fn apply(&mut self, changes: &str) -> serde_json::Result<()> {
        let mut changes = serde_json::Deserializer::from_str(changes).into_iter();
        changes.try_for_each(|change: serde_json::Result<Export>| {
            let whole = change?.completed_from(&self.export.page);
            let lack = || serde::de::Error::custom("it lacks the text of a document");
            whole.map(|it| self.export.absorb(it)).ok_or_else(lack)
        })
    }
}

fn line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("it is plain data") + "\n"
}

/// The file's text. A power cut can leave its last change with zeros or half a character, and that is left out.
pub(super) fn read(path: &Path) -> io::Result<String> {
    text_file::read(path).or_else(|error| {
        let bytes = fs::read(path)?;
        let last_start = bytes[..bytes.len().saturating_sub(1)].iter().rposition(|&it| it == b'\n');
        let (whole, last) = bytes.split_at(last_start.map_or(0, |it| it + 1));
        let is_torn = !last.ends_with(b"\n") || last.contains(&0);
        let text = str::from_utf8(whole).ok().filter(|it| is_torn && !it.is_empty());
        text.map(String::from).ok_or(error)
    })
}

/// What a folder remembers of its files of keys. Its clones share that.
#[derive(Clone, Default)]
pub(super) struct KeyFiles {
    open: Arc<Mutex<BTreeMap<&'static str, OpenFile>>>,
}

impl std::fmt::Debug for KeyFiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("KeyFiles(..)")
    }
}

/// A file and what it holds. While it is open, no other file can be given its inode.
struct OpenFile {
    file: File,
    stored: Stored,
    /// As it was when the file held that.
    metadata: Metadata,
    /// The length at which it is written afresh.
    max_bytes: u64,
}

impl OpenFile {
    /// `None` unless lines can be appended to the file at `path`, which holds `stored`.
    fn new(path: &Path, stored: Stored) -> Option<Self> {
        let mut file = OpenOptions::new().read(true).append(true).open(path).ok()?;
        let metadata = file.metadata().ok().filter(|it| is_only_name(path, it))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok()?;
        let is_whole = bytes.ends_with(b"\n") && !bytes.contains(&0);
        let max_bytes = 2 * bytes.iter().position(|&it| it == b'\n').filter(|_| is_whole)? as u64;
        Some(Self { file, stored, metadata, max_bytes })
    }

    /// Reads what other nodes have appended. `None` if anything else has happened to the file.
    fn caught_up(mut self, path: &Path) -> Option<Self> {
        let now = self.file.metadata().ok().filter(|it| is_only_name(path, it))?;
        if (now.len(), now.modified().ok()) != (self.metadata.len(), self.metadata.modified().ok())
        {
            self.file.seek(SeekFrom::Start(self.metadata.len())).ok()?;
            let changes = io::read_to_string(&self.file).ok().filter(|it| it.ends_with('\n'))?;
            self.stored.apply(&changes).ok()?;
        }
        Some(Self { metadata: now, ..self })
    }

    /// `None` unless the file now durably holds `export`.
    fn appended(mut self, export: &Export) -> Option<Self> {
        let present = &self.stored.export;
        // The text of a document that has been removed must not stay in the file.
        let keeps = |(name, it): (&String, _)| export.page.documents.get(name) == Some(it);
        let continues = export.ledger == present.ledger
            && export.covers(present)
            && present.page.documents.iter().all(keeps);
        let has_room = (LEAST_BYTES_TO_APPEND_TO..self.max_bytes).contains(&self.metadata.len());
        if !continues || !has_room || !self.stored.is_closed || self.stored.is_restored {
            return None;
        }
        self.file.write_all(line(&export.since(present)).as_bytes()).ok()?;
        self.file.sync_data().ok()?;
        self.stored.export = export.clone();
        Some(Self { metadata: self.file.metadata().ok()?, ..self })
    }
}

/// Whether `path` names the file that has this `metadata`, and nothing else does. Otherwise the folder's owner
/// could have root append to a file of its choice.
#[cfg_attr(not(unix), expect(unused_variables))]
fn is_only_name(path: &Path, metadata: &Metadata) -> bool {
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        let is_same = |it: Metadata| (it.dev(), it.ino()) == (metadata.dev(), metadata.ino());
        metadata.nlink() == 1 && path.symlink_metadata().is_ok_and(is_same)
    }
    #[cfg(not(unix))]
    false
}

impl Folder {
    /// Has a file hold `export`, if that `is_news` beside what it holds. The caller holds the folder's lock.
    pub(super) fn update_key_file(
        &self,
        name: &'static str,
        export: Export,
        is_news: impl FnOnce(&Export, &Export) -> bool,
    ) -> Result<(), Error> {
        let (path, mut open) = (self.0.join(name), self.2.open.lock().expect("no holder panics"));
        let mut file = open.remove(name).and_then(|it| it.caught_up(&path));
        let stored = file.is_none().then(|| self.stored_in(name).ok()).flatten();
        let present = file.as_ref().map(|it| &it.stored).or(stored.as_ref());
        let is_news = is_news(&export, &present.map(|it| it.export.clone()).unwrap_or_default());
        file = file.or_else(|| OpenFile::new(&path, stored?));
        if is_news {
            file = file.and_then(|it| it.appended(&export));
            if file.is_none() {
                let stored = Stored { is_closed: true, ..Stored::of(export) };
                self.store(name, &stored)?;
                file = OpenFile::new(&path, stored);
            }
        }
        open.extend(file.map(|it| (name, it)));
        Ok(())
    }
}
