//! Turns what a user gives as a model into a file that the CPU backend loads.
//!
//! | given | result |
//! |---|---|
//! | `OWNER/NAME` | the hub's safetensors, downloaded and converted |
//! | `OWNER/NAME/FILE.gguf` | that file of the hub's, downloaded |
//! | a folder of safetensors | the folder, converted |
//! | any other path | the same path |
//!
//! `client.rs` speaks to the hub, and `repository.rs` keeps its files in the cache that other Hugging
//! Face programs use. `checkpoint.rs` reads a model as `transformers` saves it, and knows no output
//! format. `gguf.rs` writes one, and [`smaller_copy`] makes a draft model from that or any other.

mod checkpoint;
mod client;
mod digests;
mod error;
mod files;
mod gguf;
mod name;
mod progress;
mod repository;
mod settings;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use checkpoint::Checkpoint;
pub use error::Error;
use gguf::Earlier;
pub use gguf::{
    Rounding, SMALLER_COPY_VERSION, Writer, copy_with_metadata, has_four_bits, outlier_neurons,
    outline, smaller_copy,
};
use name::Name;
use repository::Repository;
pub use settings::Settings;

/// How long the hub may be silent when asked whether a model is public. A start waits for that.
const PUBLIC_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// The file to load for `given`. Only the first call for a model converts it, or uses the network.
///
/// A conversion that the previous release made is kept, since a cluster's running replies and its other
/// anchors need a model with the same fingerprint.
pub fn resolve(given: &Path, settings: &Settings) -> Result<PathBuf, Error> {
    resolve_with(Earlier::Keep, given, settings)
}

/// As [`resolve`], for a change of model: a conversion by the previous release is superseded.
pub fn resolve_afresh(given: &Path, settings: &Settings) -> Result<PathBuf, Error> {
    resolve_with(Earlier::Supersede, given, settings)
}

fn resolve_with(earlier: Earlier, given: &Path, settings: &Settings) -> Result<PathBuf, Error> {
    if checkpoint::is_in(given) {
        return convert_folder(given, earlier, settings);
    }
    match Name::parse(given)? {
        Some(name) => fetch(&name, earlier, settings),
        None => Ok(given.into()),
    }
}

/// Whether anyone could download the weights that `given` means: they are on the hub, and it serves them
/// without a token. The hub is asked only once for a model, and any failure counts as no.
pub fn is_public(given: &Path, settings: &Settings) -> bool {
    let Ok(Some(name)) = Name::parse(given) else { return false };
    let anonymous = Settings {
        token: None,
        timeout: PUBLIC_CHECK_TIMEOUT,
        metadata_timeout: PUBLIC_CHECK_TIMEOUT,
        longest_wait: Duration::ZERO,
        ..settings.clone()
    };
    let answer = pinned(&name, &anonymous, |repository, own_files| {
        let answer = own_files.join("is-public");
        files::make_once(&answer, |part| match repository.try_weights() {
            Err(Error::Offline) => Err(Error::Offline),
            tried => fs::write(part, tried.is_ok().to_string()).map_err(Error::at(part)),
        })?;
        Ok(answer)
    });
    answer.is_ok_and(|answer| fs::read(answer).is_ok_and(|answer| answer == b"true"))
}

/// `OWNER/NAME`, if `given` means a model on the hub.
pub fn repository(given: &Path) -> Option<String> {
    Some(Name::parse(given).ok()??.repository)
}

/// The folder that `given` means, for a model that needs no conversion. If it is on the hub, its `wanted`
/// files are downloaded. Only the first call for a model uses the network.
pub fn folder(
    given: &Path,
    wanted: fn(&str) -> bool,
    settings: &Settings,
) -> Result<PathBuf, Error> {
    let Some(name) = Name::parse(given)? else { return Ok(given.into()) };
    pinned(&name, settings, |repository, own_files| {
        // The list shows, with no network, whether a download is whole.
        let list = own_files.join("files.txt");
        if settings.is_offline && !list.exists() {
            return repository.offline_folder(wanted);
        }
        files::make_once(&list, |part| {
            fs::write(part, repository.paths(wanted)?.join("\n")).map_err(Error::at(part))
        })?;
        repository.files(fs::read_to_string(&list).map_err(Error::at(&list))?.lines())
    })
}

fn fetch(name: &Name, earlier: Earlier, settings: &Settings) -> Result<PathBuf, Error> {
    pinned(name, settings, |repository, own_files| {
        if let Some(file) = &name.file {
            return repository.gguf(file);
        }
        // This refuses a model that cannot be run, before any weights are downloaded.
        let describe =
            || Checkpoint::read(&repository.description()?, repository.has(checkpoint::WEIGHTS)?);
        let (place, rules) = ((own_files, name.model()), (earlier, settings.rounding));
        gguf::convert_once(place, rules, describe, |checkpoint, rounding, part| {
            settings.check_memory(rounding.least_bytes(&checkpoint.conversion))?;
            repository.weights(&checkpoint.shards)?;
            gguf::write(checkpoint, rounding, part)
        })
    })
}

/// Runs `fetch` on the commit that `name` means, with a folder for what is made from that commit.
///
/// A name keeps meaning the commit that it meant when it was first fetched. Otherwise a push to the
/// hub would change an anchor's model at its next restart.
fn pinned(
    name: &Name,
    settings: &Settings,
    fetch: impl Fn(&Repository, &Path) -> Result<PathBuf, Error>,
) -> Result<PathBuf, Error> {
    let folder = settings.converted()?.join(name.cache_folder());
    let pin = folder.join("pins").join(name.pin());
    let fetch_commit = |commit: &str| {
        let (own_files, is_first_use) = (folder.join(commit), !pin.exists());
        let repository = Repository::new(name, commit, settings, &own_files, is_first_use)?;
        let fetched = fetch(&repository, &own_files)?;
        // A read-only cache must not keep the model from being used.
        repository.record_download().ok();
        Ok(fetched)
    };
    files::make_once(&pin, |part| {
        let commit = repository::commit(name, settings)?;
        fetch_commit(&commit)?;
        fs::write(part, commit).map_err(Error::at(part))
    })?;
    fetch_commit(fs::read_to_string(&pin).map_err(Error::at(&pin))?.trim())
}

fn convert_folder(folder: &Path, earlier: Earlier, settings: &Settings) -> Result<PathBuf, Error> {
    let folder = folder.canonicalize().map_err(Error::at(folder))?;
    checkpoint::check_weights_are_unambiguous(&folder)?;
    let stamp = || files::stamp(&folder, checkpoint::is_source).map_err(Error::at(&folder));
    let before = stamp()?;
    let name = folder.file_name().map_or("model".into(), |name| name.to_string_lossy());
    let own_files = settings.converted()?.join("folders").join(&before);
    let describe = || Checkpoint::read(&folder, folder.join(checkpoint::WEIGHTS).exists());
    let (place, rules) = ((&*own_files, &*name), (earlier, settings.rounding));
    gguf::convert_once(place, rules, describe, |checkpoint, rounding, part| {
        gguf::write(checkpoint, rounding, part)?;
        if stamp()? == before { Ok(()) } else { Err(Error::Changed) }
    })
}
