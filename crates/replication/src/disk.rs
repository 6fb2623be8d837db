//! Where a replica keeps its files.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use redb::StorageBackend;
use redb::backends::FileBackend;

/// A flat set of named files. A change of names is durable once it returns.
pub trait Disk: Send + Sync + 'static {
    /// Opens a file, which is created empty if there is none.
    fn open(&self, name: &str) -> io::Result<Box<dyn StorageBackend>>;

    /// The names of all files.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Gives a file another name, atomically, replacing any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Deletes a file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// How the next piece of work on this disk is to be run.
    fn pace(&self) -> Pace {
        Pace::Thread
    }
}

/// How work on a disk is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// On a thread of its own, since it blocks.
    Thread,
    /// On the calling task, after this much time on tokio's clock.
    Inline(Duration),
}

/// A folder on a real disk. It is created when first used.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
}

impl Folder {
    /// The folder at `path`.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

impl Disk for Folder {
    fn open(&self, name: &str) -> io::Result<Box<dyn StorageBackend>> {
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).open(self.path.join(name))?;
        self.sync_names()?;
        Ok(Box::new(FileBackend::new(file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        fs::create_dir_all(&self.path)?;
        let names = fs::read_dir(&self.path)?;
        names.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))?;
        self.sync_names()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        self.sync_names()
    }
}
