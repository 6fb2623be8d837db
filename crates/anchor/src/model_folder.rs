//! The folder in which a server keeps its models, so that one command can change them.
//!
//! ```text
//! current -> 5f0c...        a symbolic link, which is replaced in one step
//! 5f0c.../NAME.gguf         the target model, in one file or several. With none, the stand-in runs
//! 5f0c.../draft.gguf        a draft model. Any others are draft.gguf.2 and so on
//! 91ab.../                  a model that has been tried, named by its fingerprint
//! model-draft-c7d2.../      the draft models that were sent with a trial, named by their digest
//! model-copy/               the smaller copy of the current target, which can be made again
//! changing                  a note that is kept, with the old model, until most anchors have the new one
//! old-settings              the old model's settings, from the trial of a new one until that has replaced it
//! ```

mod room;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use model::Fingerprint;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};

pub(crate) use self::room::check_room;

/// The names of the draft models' files. A folder with fewer models has only the first of them.
pub const DRAFT_MODELS: [&str; 4] = ["draft.gguf", "draft.gguf.2", "draft.gguf.3", "draft.gguf.4"];
/// The prefix of the name of a file or a folder that is still being uploaded.
pub(crate) const STAGED: &str = "model-";
const CURRENT: &str = "current";
const CHANGING: &str = "changing";
const OLD_SETTINGS: &str = "old-settings";
/// How often an anchor is started with a new model, before it goes back to the old one.
const STARTS_OF_A_NEW_MODEL: u32 = 3;

/// A change of model that may yet be undone.
#[derive(Serialize, Deserialize)]
struct Change {
    old_model: Fingerprint,
    /// The names of the two models' folders.
    old: PathBuf,
    new: PathBuf,
    /// How often the anchor has been started since.
    starts: u32,
}

/// The settings that a model's fingerprint depends on, besides its files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelSettings {
    /// The most tokens in one chat, if that was set.
    pub context_tokens: Option<usize>,
    /// The text of the chat template, if it is not the model's own.
    pub chat_template: Option<String>,
}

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
        let is_draft = |file: &Path| DRAFT_MODELS.iter().any(|name| file.ends_with(name));
        Ok(Self::files(folder)?.into_iter().find(|file| !is_draft(file)))
    }

    /// The folder for a smaller copy of the current target, which a change of model deletes. Fails if
    /// the copy has yet to be made, and there is no room for `bytes`.
    pub fn copy_folder(&self, bytes: u64) -> io::Result<PathBuf> {
        let folder = self.0.join(format!("{STAGED}copy"));
        if !folder.exists() {
            check_room(&self.0, bytes)?;
        }
        Ok(folder)
    }

    /// An empty folder for files that are being uploaded. Dropping it deletes them.
    pub fn stage(&self) -> io::Result<TempDir> {
        tempfile::Builder::new().prefix(STAGED).tempdir_in(&self.0)
    }

    /// Where a model that has been tried is kept.
    pub fn tried(&self, model: Fingerprint) -> PathBuf {
        self.0.join(model.to_string())
    }

    /// The models that have been tried here, and are still kept.
    pub fn tried_models(&self) -> io::Result<Vec<Fingerprint>> {
        Ok(Self::files(&self.0)?.iter().filter_map(|folder| named_model(folder)).collect())
    }

    fn sent_drafts(&self, digest: [u8; 32]) -> PathBuf {
        self.0.join(format!("{STAGED}draft-{}", blake3::Hash::from(digest)))
    }

    /// Does [`Self::keep`] after a trial. Several commands may try one model, so any draft models among
    /// the staged files are kept apart until an order names their digest, `draft`. The folder gets the
    /// present draft models instead, if the present vocabulary `fits` the new model.
    pub(crate) fn keep_trial(
        &self,
        staged: TempDir,
        model: Fingerprint,
        draft: Option<[u8; 32]>,
        fits: bool,
    ) -> io::Result<()> {
        // The folder of `model` is missing for a moment while another trial replaces it.
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(sent) = draft.map(|digest| self.sent_drafts(digest)) {
            fs::create_dir_all(&sent)?;
            move_drafts(staged.path(), &sent)?;
        }
        for name in DRAFT_MODELS.iter().filter(|name| fits && self.current().join(name).exists()) {
            fs::hard_link(self.current().join(name), staged.path().join(name))?;
        }
        self.keep(staged, model)
    }

    /// Whether `model` has been tried here, and is not the current one already.
    fn can_switch_to(&self, model: Fingerprint) -> bool {
        self.tried(model)
            .canonicalize()
            .is_ok_and(|it| self.current().canonicalize().ok() != Some(it))
    }

    /// Keeps `staged` as the files of `model`, in place of any that an earlier attempt has left.
    pub(crate) fn keep(&self, staged: TempDir, model: Fingerprint) -> io::Result<()> {
        File::open(staged.path())?.sync_all()?;
        if self.current().read_link().is_ok_and(|it| self.0.join(it) == self.tried(model)) {
            self.rename_current()?;
        }
        let discarded = self.stage()?;
        fs::rename(self.tried(model), discarded.path()).ok();
        fs::rename(staged.path(), self.tried(model))?;
        File::open(&self.0)?.sync_all()
    }

    /// Gives the current files a folder that is named after no model. Their own can have the name of
    /// one that they were under other settings.
    fn rename_current(&self) -> io::Result<()> {
        let renamed = self.stage()?.keep();
        for file in Self::files(&self.current())? {
            fs::hard_link(&file, renamed.join(file.file_name().unwrap_or_default()))?;
        }
        self.make_current(Path::new(renamed.file_name().unwrap_or_default()))
    }

    /// Keeps the settings with which the current files are `model`. The operator edits them before a
    /// change, and yet an anchor that crashes must load `model` again if replies are unfinished.
    pub(crate) fn keep_settings(
        &self,
        model: Fingerprint,
        settings: &ModelSettings,
    ) -> io::Result<()> {
        self.write(OLD_SETTINGS, &protocol::encode(&(model, settings)))
    }

    /// The settings to load the current files with, if those are the old model's. Edited settings
    /// belong to the files that were tried with them.
    pub fn old_settings(&self) -> Option<ModelSettings> {
        let bytes = fs::read(self.0.join(OLD_SETTINGS)).ok()?;
        let (kept_for, settings): (Fingerprint, _) = protocol::decode(&bytes).ok()?;
        let Some(change) = self.change() else { return Some(settings) };
        // They may also be the new model's, if a third one has been tried since.
        let folder = if kept_for == change.old_model { change.old } else { change.new };
        (self.current().read_link().ok()? == folder).then_some(settings)
    }

    /// Any [old settings](Self::old_settings), for a server that is sent the current files.
    pub fn export_old_settings(&self) -> Option<Vec<u8>> {
        self.old_settings().and_then(|_| fs::read(self.0.join(OLD_SETTINGS)).ok())
    }

    /// Keeps what [`Self::export_old_settings`] gave on the server that sent the current files.
    pub fn import_old_settings(&self, exported: &[u8]) -> io::Result<()> {
        self.write(OLD_SETTINGS, exported)
    }

    /// Makes `folder` the current one, and deletes all other models and unfinished uploads.
    pub fn switch_to(&self, folder: &Path) -> io::Result<()> {
        let name = Path::new(folder.file_name().unwrap_or_default());
        fs::remove_file(self.0.join(CHANGING)).ok();
        fs::remove_file(self.0.join(OLD_SETTINGS)).ok();
        self.make_current(name)?;
        self.delete_all_but(&[name])
    }

    /// Has the anchor, which runs `from`, load `to` when it next starts, with the draft models whose digest
    /// is `draft`. The old model is kept until [`Self::finish_change`]. Returns `false` if there
    /// are no files for `to`.
    pub fn begin_change(
        &self,
        from: Fingerprint,
        to: Fingerprint,
        draft: Option<[u8; 32]>,
    ) -> io::Result<bool> {
        let current = self.current().read_link()?;
        if let Some(change) = self.change().filter(|it| it.old_model == to && it.old != current) {
            // The cluster has gone back, since the new model would not start on another anchor.
            return self.make_current(&change.old).map(|()| true);
        }
        if !self.can_switch_to(to) {
            return Ok(false);
        }
        if let Some(digest) = draft {
            move_drafts(&self.sent_drafts(digest), &self.tried(to))?;
        }
        let new = self.tried(to).file_name().unwrap_or_default().into();
        let change = Change { old_model: from, old: current, new, starts: 0 };
        self.note(&change)?;
        self.make_current(&change.new)?;
        self.delete_all_but(&[&change.old, &change.new]).map(|()| true)
    }

    /// Counts a start of the anchor. If a new model has failed to start too often, this makes the old
    /// one current again, and returns `true`.
    pub fn count_start(&self) -> io::Result<bool> {
        let Some(mut change) = self.change() else { return Ok(false) };
        if change.starts >= STARTS_OF_A_NEW_MODEL {
            return self.make_current(&change.old).map(|()| true);
        }
        change.starts += 1;
        self.note(&change).map(|()| false)
    }

    /// Notes that the current model has started, so that no earlier start counts against it.
    pub fn forget_starts(&self) -> io::Result<()> {
        self.change().map_or(Ok(()), |change| self.note(&Change { starts: 0, ..change }))
    }

    /// Deletes the model that a change has left unused. Call it once the ledger has settled on the
    /// current one.
    pub fn finish_change(&self) -> io::Result<()> {
        let Some(Change { old, new, .. }) = self.change() else { return Ok(()) };
        let unused = if self.current().read_link()? == old { new } else { old };
        // A model that has come back still needs its settings, since the operator has edited them.
        if self.old_settings().is_none() {
            fs::remove_file(self.0.join(OLD_SETTINGS)).ok();
        }
        fs::remove_file(self.0.join(CHANGING))?;
        File::open(&self.0)?.sync_all()?;
        let unused = self.0.join(unused);
        if is_ours(&unused) { fs::remove_dir_all(unused) } else { Ok(()) }
    }

    fn change(&self) -> Option<Change> {
        protocol::decode(&fs::read(self.0.join(CHANGING)).ok()?).ok()
    }

    fn note(&self, change: &Change) -> io::Result<()> {
        self.write(CHANGING, &protocol::encode(change))
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = NamedTempFile::with_prefix_in(STAGED, &self.0)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.0.join(name))?;
        File::open(&self.0)?.sync_all()
    }

    fn make_current(&self, name: &Path) -> io::Result<()> {
        let link = self.0.join("next");
        File::open(self.0.join(name))?.sync_all()?;
        fs::remove_file(&link).ok();
        symlink(name, &link)?;
        fs::rename(link, self.current())?;
        File::open(&self.0)?.sync_all()
    }

    fn delete_all_but(&self, kept: &[&Path]) -> io::Result<()> {
        let is_kept = |folder: &Path| kept.iter().any(|name| folder.ends_with(name));
        for other in Self::files(&self.0)?.iter().filter(|it| is_ours(it) && !is_kept(it)) {
            fs::remove_dir_all(other).or_else(|_| fs::remove_file(other)).ok();
        }
        Ok(())
    }
}

/// Replaces the draft models in the folder `to` with those in `from`, if that has any. After a crash
/// it can be called again, since the last of the files is also the last to be moved.
fn move_drafts(from: &Path, to: &Path) -> io::Result<()> {
    let Some(last) = DRAFT_MODELS.iter().rposition(|name| from.join(name).exists()) else {
        return Ok(());
    };
    let (moved, surplus) = DRAFT_MODELS.split_at(last + 1);
    for name in surplus.iter().filter(|name| to.join(name).exists()) {
        fs::remove_file(to.join(name))?;
    }
    for name in moved.iter().filter(|name| from.join(name).exists()) {
        fs::rename(from.join(name), to.join(name))?;
    }
    File::open(to)?.sync_all()
}

/// Whether it has a name that `stage` or `tried` gives. Anything else is the operator's own.
fn is_ours(folder: &Path) -> bool {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(STAGED) || named_model(folder).is_some()
}

/// The inverse of [`ModelFolder::tried`].
fn named_model(folder: &Path) -> Option<Fingerprint> {
    folder.file_name()?.to_str().filter(|name| name.len() == 32)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// Bug 583. The current files once had the new fingerprint, under other settings.
    #[test]
    fn a_change_is_made_although_the_current_folder_is_named_after_the_new_model() {
        let root = tempfile::tempdir().unwrap();
        let folder = ModelFolder(root.path().into());
        let (old, new) = (Fingerprint([1; 16]), Fingerprint([2; 16]));
        let keep = |text: &str| {
            let staged = folder.stage().unwrap();
            fs::write(staged.path().join("model.gguf"), text).unwrap();
            folder.keep(staged, new).unwrap();
        };
        let loaded = || fs::read_to_string(folder.current().join("model.gguf")).unwrap();
        keep("running");
        folder.switch_to(&folder.tried(new)).unwrap();

        let settings = ModelSettings { context_tokens: None, chat_template: None };
        folder.keep_settings(old, &settings).unwrap();
        keep("tried");
        assert_eq!(loaded(), "running");
        assert!(folder.begin_change(old, new, None).unwrap());
        assert_eq!(loaded(), "tried");
        assert!(folder.old_settings().is_none());
        folder.finish_change().unwrap();
        assert_eq!(ModelFolder::files(root.path()).unwrap(), [folder.tried(new), folder.current()]);
    }

    /// Bugs 585 and 589.
    #[test]
    fn of_simultaneous_trials_of_one_model_the_order_decides_whose_draft_model_is_installed() {
        let orders = [(Some([1; 32]), "1"), (Some([3; 32]), "3 3 3"), (None, "present present")];
        for (ordered, expected) in orders {
            let root = tempfile::tempdir().unwrap();
            let folder = ModelFolder(root.path().into());
            let (old, new) = (Fingerprint([6; 16]), Fingerprint([7; 16]));
            let present = folder.stage().unwrap().keep();
            let write = |folder: &Path, count: usize, text: &str| {
                DRAFT_MODELS[..count]
                    .iter()
                    .for_each(|it| fs::write(folder.join(it), text).unwrap());
            };
            write(&present, 2, "present");
            folder.switch_to(&present).unwrap();

            let try_often = |command: u8| {
                for _ in 0..10 {
                    let (staged, draft) = (folder.stage().unwrap(), Some([command; 32]));
                    let draft = draft.filter(|_| command % 2 == 1);
                    if draft.is_some() {
                        write(staged.path(), usize::from(command % 4), &command.to_string());
                    }
                    folder.keep_trial(staged, new, draft, true).unwrap();
                }
            };
            thread::scope(|scope| {
                for command in 0..8 {
                    scope.spawn(move || try_often(command));
                }
            });
            assert!(folder.begin_change(old, new, ordered).unwrap());
            let installed = ModelFolder::files(&folder.current()).unwrap();
            let installed = Vec::from_iter(installed.iter().flat_map(fs::read_to_string));
            assert_eq!(installed.join(" "), expected);
            folder.finish_change().unwrap();
            let left = ModelFolder::files(root.path()).unwrap();
            assert_eq!(left, [folder.tried(new), folder.current()]);
        }
    }
}
