//! One commit of a model on the hub, as the cache of `huggingface_hub` keeps it. With that library's
//! layout and locks, neither it nor draftmesh downloads what the other has.
//!
//! ```text
//! models--OWNER--NAME/blobs/DIGEST              a file's bytes
//! models--OWNER--NAME/snapshots/COMMIT/PATH     a link to them
//! models--OWNER--NAME/refs/REVISION             the commit that a branch or a tag meant
//! .locks/models--OWNER--NAME/DIGEST.lock        held while they are downloaded
//! ```

mod offline;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::client::{Client, Entry};
use crate::digests::{Condition, condition, has_digest, is_digest, is_hex};
use crate::name::{Name, stays_inside};
use crate::{Error, Settings, checkpoint, files, gguf};

/// A GGUF file names its architecture among its first keys, well within this many bytes.
const GGUF_BEGINNING: u64 = 64 << 10;

pub(crate) struct Repository<'a> {
    name: &'a Name,
    commit: &'a str,
    settings: &'a Settings,
    /// The model's folder in the cache.
    folder: PathBuf,
    snapshot: PathBuf,
    /// Our copy of the digests that the hub listed, for a cache that has no blobs to name them.
    digests_file: PathBuf,
    digests: OnceCell<BTreeMap<String, String>>,
    is_first_use: bool,
    /// After the first use, the hub is asked only if something is missing or damaged.
    listing: OnceCell<(Client<'a>, Vec<Entry>)>,
}

/// The commit that a name means now. Offline, it is the one that another program last downloaded.
pub(crate) fn commit(name: &Name, settings: &Settings) -> Result<String, Error> {
    if is_hex(&name.revision, 40) {
        return Ok(name.revision.clone());
    }
    if settings.is_offline {
        let refs = settings.downloads()?.join(name.cache_folder()).join("refs");
        let commit = fs::read_to_string(refs.join(&name.revision)).map_err(|_| Error::Offline)?;
        return Ok(commit.trim().into());
    }
    Client::new(&name.repository, settings).commit(&name.revision)
}

impl<'a> Repository<'a> {
    pub(crate) fn new(
        name: &'a Name,
        commit: &'a str,
        settings: &'a Settings,
        own_files: &Path,
        is_first_use: bool,
    ) -> Result<Self, Error> {
        if !is_hex(commit, 40) {
            return Err(Error::damaged("the model's commit", "it is not 40 hexadecimal digits"));
        }
        let folder = settings.downloads()?.join(name.cache_folder());
        let snapshot = folder.join("snapshots").join(commit);
        Ok(Self {
            name,
            commit,
            settings,
            folder,
            snapshot,
            digests_file: own_files.join("digests.json"),
            digests: OnceCell::new(),
            is_first_use,
            listing: OnceCell::new(),
        })
    }

    /// Fetches the small files that describe a model in safetensors, and returns their folder.
    pub(crate) fn description(&self) -> Result<PathBuf, Error> {
        if self.settings.is_offline {
            return self.offline_description();
        }
        let (_, entries) = self.listing()?;
        if !entries.iter().any(|entry| entry.path.ends_with(".safetensors")) {
            return Err(self.lacks("weights in safetensors or GGUF"));
        }
        for entry in entries.iter().filter(|it| checkpoint::DESCRIPTION.contains(&&*it.path)) {
            self.fetch(entry)?;
        }
        Ok(self.snapshot.clone())
    }

    pub(crate) fn weights(&self, shards: &[String]) -> Result<(), Error> {
        if self.settings.is_offline {
            return self.files(shards.iter().map(String::as_str)).map(drop);
        }
        let entries: Result<Vec<_>, _> = shards.iter().map(|shard| self.entry(shard)).collect();
        entries?.into_iter().try_for_each(|entry| self.fetch(entry))
    }

    /// The `wanted` ones among the repository's files.
    pub(crate) fn paths(&self, wanted: fn(&str) -> bool) -> Result<Vec<&str>, Error> {
        let paths = self.listing()?.1.iter().map(|entry| &*entry.path);
        Ok(paths.filter(|path| stays_inside(path) && wanted(path)).collect())
    }

    /// Whether the repository has this file. Offline, only the cache can say.
    pub(crate) fn has(&self, path: &str) -> Result<bool, Error> {
        if self.settings.is_offline {
            return Ok(self.is_cached(path) || self.known_paths().iter().any(|it| it == path));
        }
        Ok(self.listing()?.1.iter().any(|entry| entry.path == path))
    }

    /// Fetches whichever of these files are missing or damaged, and returns their folder.
    pub(crate) fn files<'p>(&self, paths: impl Iterator<Item = &'p str>) -> Result<PathBuf, Error> {
        for path in paths {
            let condition = self.condition(path);
            // If nothing says what its bytes should be, it is taken as a file of a folder is.
            if matches!(condition, Condition::Intact | Condition::Unrecorded) {
                continue;
            }
            match (self.listing(), condition) {
                (Ok(_), _) => self.fetch(self.entry(path)?)?,
                (Err(_), Condition::Damaged) => {
                    return Err(Error::DamagedInCache(self.snapshot.join(path)));
                }
                (Err(error), _) => return Err(error),
            }
        }
        Ok(self.snapshot.clone())
    }

    /// Checks a file against its blob's name, or else against the digest that the hub once listed.
    fn condition(&self, path: &str) -> Condition {
        let file = self.snapshot.join(path);
        match condition(&file, &self.folder.join("blobs")) {
            Condition::Unrecorded => match self.digests().get(path) {
                Some(digest) if has_digest(&file, digest) => Condition::Intact,
                Some(_) => Condition::Damaged,
                None => Condition::Unrecorded,
            },
            known => known,
        }
    }

    /// The digest of each path. It is empty if the hub's list has never been saved.
    fn digests(&self) -> &BTreeMap<String, String> {
        self.digests.get_or_init(|| {
            if self.is_first_use && !self.digests_file.exists() {
                self.listing().ok();
            }
            let saved = fs::read(&self.digests_file).unwrap_or_default();
            serde_json::from_slice(&saved).unwrap_or_default()
        })
    }

    fn save_digests(&self, entries: &[Entry]) -> Result<(), Error> {
        files::make_once(&self.digests_file, |part| {
            let digests = entries.iter().map(|entry| (&*entry.path, digest_of(entry)));
            fs::write(part, serde_json::Value::from_iter(digests).to_string())
                .map_err(Error::at(part))
        })
    }

    /// Fetches a GGUF file, with its other parts if it is split, and returns the first.
    pub(crate) fn gguf(&self, file: &str) -> Result<PathBuf, Error> {
        let parts = gguf_parts(file);
        if !parts.iter().all(|part| self.snapshot.join(part).exists()) {
            let add =
                |sum: u64, part: &String| self.entry(part).map(|it| sum.saturating_add(it.size));
            self.settings.check_memory(parts.iter().try_fold(0, add)?)?;
            let (client, _) = self.listing()?;
            let beginning = client.beginning(self.commit, &parts[0], GGUF_BEGINNING)?;
            gguf::check_beginning(&parts[0], &beginning)?;
        }
        Ok(self.files(parts.iter().map(String::as_str))?.join(&parts[0]))
    }

    /// Asks the hub for the first byte of the weights, even if they are in the cache.
    pub(crate) fn try_weights(&self) -> Result<(), Error> {
        let shards = self.paths(|path| path.ends_with(".safetensors"))?;
        let file = self.name.file.as_deref().or(shards.first().copied());
        let file = file.ok_or_else(|| self.lacks("weights"))?;
        self.listing()?.0.beginning(self.commit, file, 1).map(drop)
    }

    /// Records beside a download what `huggingface_hub` would have recorded.
    pub(crate) fn record_download(&self) -> Result<(), Error> {
        if !self.snapshot.exists() {
            return Ok(());
        }
        if let Some((_, entries)) = self.listing.get() {
            self.note_absent(entries)?;
        }
        self.write_ref()
    }

    /// Has a ref name the snapshot. `hf cache prune` deletes one that no ref names, and offline
    /// `transformers` finds a model only by its ref.
    fn write_ref(&self) -> Result<(), Error> {
        let refs = self.folder.join("refs");
        let usual = refs.join(&self.name.revision);
        // If another program has since followed the branch further, its ref stays.
        let may_take_usual =
            self.name.revision != self.commit && (self.is_first_use || !usual.exists());
        let own = refs.join("draftmesh").join(self.commit);
        let names_it = |path| fs::read(path).is_ok_and(|it| it == self.commit.as_bytes());
        if names_it(&usual) || (!may_take_usual && names_it(&own)) {
            return Ok(());
        }
        let path = if may_take_usual { usual } else { own };
        // Whatever is in `refs` is taken for a ref, so the file is written beside that folder.
        let part = self.folder.join(format!("ref.{}.incomplete", std::process::id()));
        files::make_parent(&path)?;
        fs::write(&part, self.commit).map_err(Error::at(&part))?;
        files::publish(&part, &path)
    }

    fn listing(&self) -> Result<&(Client<'a>, Vec<Entry>), Error> {
        if let Some(listing) = self.listing.get() {
            return Ok(listing);
        }
        let client = Client::new(&self.name.repository, self.settings);
        let entries = client.list(self.commit)?;
        // A read-only folder must not keep the model from being used.
        self.save_digests(&entries).ok();
        Ok(self.listing.get_or_init(|| (client, entries)))
    }

    fn entry(&self, path: &str) -> Result<&Entry, Error> {
        let found = self.listing()?.1.iter().find(|entry| entry.path == path);
        found.ok_or_else(|| self.lacks(path))
    }

    fn lacks(&self, what: &str) -> Error {
        let paths = self.listing.get().into_iter().flat_map(|it| &it.1).map(|entry| &entry.path);
        let is_first_part =
            |path: &&String| path.ends_with(".gguf") && gguf_parts(path)[0] == **path;
        let choices = Vec::from_iter(paths.filter(is_first_part).cloned());
        if choices.is_empty() || choices.iter().any(|it| gguf_parts(it).contains(&what.into())) {
            return Error::NoFile(what.into());
        }
        Error::WhichGguf(choices)
    }

    /// Puts a file in the snapshot. One that is cached already is checked too.
    fn fetch(&self, entry: &Entry) -> Result<(), Error> {
        let digest = digest_of(entry);
        if !is_digest(digest) {
            return Err(Error::damaged("the hub's list", format!("{} has no digest", entry.path)));
        }
        let (cache, folder) = (self.settings.downloads()?, self.name.cache_folder());
        let _lock =
            files::lock(&cache.join(".locks").join(&folder).join(format!("{digest}.lock")))?;
        let blob = cache.join(folder).join("blobs").join(digest);
        let is_intact = |path: &Path| has_digest(path, digest);
        let link = self.snapshot.join(&entry.path);
        if is_intact(&link) {
            return Ok(());
        }
        if !is_intact(&blob) {
            files::make_parent(&blob)?;
            let part = files::with_suffix(&blob, ".incomplete");
            // What an earlier run left may be at fault, so a resumed download gets a second try.
            let mut tries = 1 + u8::from(part.exists());
            loop {
                self.listing()?.0.download(self.commit, entry, &part)?;
                if is_intact(&part) {
                    break;
                }
                fs::remove_file(&part).map_err(Error::at(&part))?;
                tries -= 1;
                if tries == 0 {
                    return Err(Error::WrongDigest(entry.path.clone()));
                }
            }
            files::publish(&part, &blob)?;
        }
        files::make_parent(&link)?;
        fs::remove_file(&link).ok();
        // The link is relative so that the cache can be moved. Windows lets few users make one.
        #[cfg(unix)]
        if self.settings.uses_symlinks {
            let up = "../".repeat(1 + entry.path.split('/').count());
            let linked = std::os::unix::fs::symlink(format!("{up}blobs/{digest}"), &link);
            return linked.map_err(Error::at(&link));
        }
        fs::hard_link(&blob, &link).map_err(Error::at(&link))
    }
}

fn digest_of(entry: &Entry) -> &str {
    entry.lfs.as_ref().map_or(&entry.oid, |large| &large.oid)
}

/// All the parts of a file such as `big-00002-of-00003.gguf`, or else the file alone.
fn gguf_parts(file: &str) -> Vec<String> {
    let split = || {
        let (numbered, count) = file.strip_suffix(".gguf")?.rsplit_once("-of-")?;
        let (stem, _) = numbered.rsplit_once('-')?;
        let name = |part| format!("{stem}-{part:05}-of-{count}.gguf");
        let parts = Vec::from_iter((1..=count.parse::<u16>().ok()?).map(name));
        parts.iter().any(|part| part == file).then_some(parts)
    };
    split().unwrap_or_else(|| vec![file.into()])
}
