//! The folder in which a server keeps its models, so that one command can change them.
//!
//! ```text
//! current -> 5f0c...        a symbolic link, which is replaced in one step
//! 5f0c.../NAME.gguf         the target model, in one file or several. With none, the stand-in runs
//! 5f0c.../draft.gguf        the draft model
//! 91ab.../                  a model that has been tried, named by its fingerprint
//! ```

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use model::Fingerprint;
use tempfile::TempDir;

/// The name of the draft model's file.
pub const DRAFT_MODEL: &str = "draft.gguf";
/// The prefix of the name of a file or a folder that is still being uploaded.
pub(crate) const STAGED: &str = "model-";
const CURRENT: &str = "current";

/// One server's models.
#[derive(Clone, Debug)]
pub struct ModelFolder(pub PathBuf);

impl ModelFolder {
    /// The folder whose files an anchor loads when it starts.
    pub fn current(&self) -> PathBuf {
        self.0.join(CURRENT)
    }

    /// The files in `folder`, by name.
    pub fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
        let files = folder.read_dir()?.map(|entry| Ok(entry?.path()));
        let mut files = files.collect::<io::Result<Vec<_>>>()?;
        files.sort();
        Ok(files)
    }

    /// The target model in `folder`, or the first of its files.
    pub fn target(folder: &Path) -> io::Result<Option<PathBuf>> {
        Ok(Self::files(folder)?.into_iter().find(|file| !file.ends_with(DRAFT_MODEL)))
    }

    /// An empty folder for files that are being uploaded. Dropping it deletes them.
    pub fn stage(&self) -> io::Result<TempDir> {
        tempfile::Builder::new().prefix(STAGED).tempdir_in(&self.0)
    }

    /// Where a model that has been tried is kept.
    pub fn tried(&self, model: Fingerprint) -> PathBuf {
        self.0.join(format!("{:032x}", u128::from_be_bytes(model.0)))
    }

    /// The models that have been tried here, and are still kept.
    pub fn tried_models(&self) -> io::Result<Vec<Fingerprint>> {
        Ok(Self::files(&self.0)?.iter().filter_map(|folder| named_model(folder)).collect())
    }

    /// Whether `model` has been tried here, and is not the current one already.
    pub fn can_switch_to(&self, model: Fingerprint) -> bool {
        self.tried(model)
            .canonicalize()
            .is_ok_and(|it| self.current().canonicalize().ok() != Some(it))
    }

    /// Keeps `staged` as the files of `model`, in place of any that an earlier attempt has left.
    pub(crate) fn keep(&self, staged: TempDir, model: Fingerprint) -> io::Result<()> {
        File::open(staged.path())?.sync_all()?;
        let discarded = self.stage()?;
        fs::rename(self.tried(model), discarded.path()).ok();
        fs::rename(staged.path(), self.tried(model))?;
        File::open(&self.0)?.sync_all()
    }

    /// Makes `folder` the current one, and deletes all other models and unfinished uploads.
    pub fn switch_to(&self, folder: &Path) -> io::Result<()> {
        let (name, link) = (folder.file_name().unwrap_or_default(), self.0.join("next"));
        File::open(folder)?.sync_all()?;
        fs::remove_file(&link).ok();
        symlink(name, &link)?;
        fs::rename(link, self.current())?;
        File::open(&self.0)?.sync_all()?;
        for other in Self::files(&self.0)?.iter().filter(|it| is_ours(it) && !it.ends_with(name)) {
            fs::remove_dir_all(other).or_else(|_| fs::remove_file(other)).ok();
        }
        Ok(())
    }
}

/// Whether it has a name that `stage` or `tried` gives. Anything else is the operator's own.
fn is_ours(folder: &Path) -> bool {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(STAGED) || named_model(folder).is_some()
}

/// The inverse of [`ModelFolder::tried`].
fn named_model(folder: &Path) -> Option<Fingerprint> {
    let name = folder.file_name()?.to_str().filter(|name| name.len() == 32)?;
    Some(Fingerprint(u128::from_str_radix(name, 16).ok()?.to_be_bytes()))
}
