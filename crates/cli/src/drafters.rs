//! Which models terminals are offered, and how many of them fit a machine.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use gguf::Gguf;
use tokenizer::Translation;

/// The most draft models that an operator may give. The target and its copy come on top of these.
pub const MAX_DRAFT_MODELS: usize = 4;
/// A larger target is not shared. No desktop could draft with it, or with its copy, fast enough.
const MAX_SHARED_GIB: u64 = 16;

/// What terminals may fetch of the target's own weights.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Share {
    /// The model itself, and a smaller copy of it
    #[default]
    All,
    /// Only the smaller copy
    Copy,
    /// Nothing, so that its weights stay on the servers
    None,
}

impl std::fmt::Display for Share {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no value is skipped").get_name())
    }
}

impl Share {
    /// The files to offer for the model whose first or only file is `target`. `copy` gives its
    /// [`smaller_copy`]. Drafts are never needed, so whatever cannot be offered is only logged.
    pub fn files(
        self,
        target: &Path,
        copy: impl FnOnce() -> Result<Option<PathBuf>>,
    ) -> Vec<PathBuf> {
        if self == Self::None {
            return Vec::new();
        }
        if model_bytes(target) > MAX_SHARED_GIB << 30 {
            tracing::info!(
                "terminals are not offered the model, which is over {MAX_SHARED_GIB} GiB"
            );
            return Vec::new();
        }
        // No copy could be much smaller, and a terminal of release 0.3 would download the file in vain.
        if hub::has_four_bits(target) {
            tracing::info!("terminals are not offered the model, whose weights have 4 bits");
            return Vec::new();
        }
        let copy = copy().inspect_err(|error| {
            tracing::warn!("cannot make a smaller copy of the model for terminals: {error:#}");
        });
        let is_one_file = parts(target).is_ok_and(|parts| parts.len() == 1);
        let itself = (self == Self::All && is_one_file).then(|| target.into());
        copy.ok().flatten().into_iter().chain(itself).collect()
    }
}

/// A copy of `target` with fewer bits a weight, unless that would be hardly any smaller. It is made
/// once, and kept in `folder` or else with the converted models.
pub fn smaller_copy(target: &Path, folder: Option<PathBuf>) -> Result<Option<PathBuf>> {
    let folder = folder.map_or_else(copies_folder, Ok)?;
    let source = format!("{}-v{}", digest(target)?, hub::SMALLER_COPY_VERSION);
    let copy = folder.join(source).join(format!("{}-smaller.gguf", model::name(Some(target))));
    Ok(hub::smaller_copy(target, &copy)?.then_some(copy))
}

fn copies_folder() -> Result<PathBuf> {
    let assets = hub::Settings::from_env().assets.ok_or(hub::Error::NoCache)?;
    Ok(assets.join("draftmesh").join("copies"))
}

/// The file with which `drafter` drafts for `target`. If their vocabularies differ, that is a copy which
/// carries the target's too. It is made once, and kept in `folder` or else with the converted models.
/// A file that cannot be read is left for whatever loads it to report.
pub fn translated(drafter: &Path, target: &Path, folder: Option<PathBuf>) -> Result<PathBuf> {
    let (Ok(model), Ok(target)) = (Gguf::open(drafter), Gguf::open(target)) else {
        return Ok(drafter.into());
    };
    let Some(metadata) = Translation::metadata(&model, &target)? else { return Ok(drafter.into()) };
    let name = format!("{}-translated.gguf", model::name(Some(drafter)));
    Ok(hub::copy_with_metadata(&model, metadata, &folder.map_or_else(copies_folder, Ok)?, &name)?)
}

/// Whether anyone could download the model that the operator gave by this name.
pub fn is_public(given: &Path) -> bool {
    hub::is_public(given, &hub::Settings::from_env())
}

/// Names the weights of the model whose first or only file is `first`, unless it is too large to share.
pub fn shareable_digest(first: &Path) -> Option<String> {
    (model_bytes(first) <= MAX_SHARED_GIB << 30).then(|| digest(first).ok())?
}

fn digest(first: &Path) -> std::io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    for part in parts(first)? {
        hasher.update_reader(File::open(part)?)?;
    }
    Ok(hasher.finalize().to_hex()[..32].into())
}

/// Every file that an anchor with these models would offer to terminals, smallest first.
pub fn offered(target: &Path, draft_models: &[PathBuf], share: Share) -> Vec<PathBuf> {
    let mut files = [draft_models, &share.files(target, || smaller_copy(target, None))].concat();
    files.sort_by_key(|file| model_bytes(file));
    files.dedup();
    files
}

/// Checks the number of an operator's draft models, [resolves](crate::models::resolve) each, and
/// [translates](translated) it if the file of its `target` is known.
pub fn resolve(flag: &str, models: &mut [PathBuf], target: Option<&Path>) -> Result<()> {
    ensure!(models.len() <= MAX_DRAFT_MODELS, "give at most {MAX_DRAFT_MODELS} draft models");
    crate::models::resolve(flag, &mut *models)?;
    let Some(target) = target else { return Ok(()) };
    for model in models {
        *model = translated(model, target, None).with_context(|| {
            format!("cannot translate {flag} {} to the model's vocabulary", model.display())
        })?;
    }
    Ok(())
}

/// All the files of the model whose first or only file is `first`.
pub fn parts(first: &Path) -> std::io::Result<Vec<PathBuf>> {
    let first_name = first.file_name().unwrap_or_default().to_string_lossy();
    let Some((stem, rest)) = first_name.split_once("-00001-of-") else {
        return Ok(vec![first.into()]);
    };
    let mut parts = Vec::new();
    for entry in first.with_file_name(".").read_dir()? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(stem) && name.len() == first_name.len() && name.ends_with(rest) {
            parts.push(first.with_file_name(name));
        }
    }
    parts.sort();
    Ok(parts)
}

/// The size of all of a model's files that can be read.
pub fn model_bytes(first: &Path) -> u64 {
    let parts = parts(first).unwrap_or_default();
    parts.iter().flat_map(|part| part.metadata()).map(|part| part.len()).sum()
}

/// The memory that a draft model needs if its file has `bytes`: a quarter more, for its KV caches.
pub fn memory_needed(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 4)
}

/// How many of the first of `sizes` fit in `limit` together.
pub fn count_within(sizes: impl IntoIterator<Item = u64>, limit: u64) -> usize {
    let take = |left: &mut u64, size| left.checked_sub(size).map(|rest| *left = rest);
    sizes.into_iter().scan(limit, take).count()
}

#[cfg(test)]
mod tests {
    use cpu::WeightFormat;

    use super::*;
    use crate::models::Choice;

    #[test]
    fn a_target_of_four_bits_is_recorded_as_such_and_is_not_offered_to_terminals() {
        let folder = tempfile::tempdir().unwrap();
        for (format, recorded) in
            [(WeightFormat::EightBits, None), (WeightFormat::FourBits, Some("4-bit"))]
        {
            let (file, entries) =
                (folder.path().join("model.gguf"), [format.entry("matrix", &[256, 1])]);
            let mut writer = hub::Writer::create(&file, "", &Default::default(), &entries).unwrap();
            writer.put(&format.encode(&[1.0; 256], &[256, 1])).unwrap();
            let settings =
                Choice { model: Some(file.clone()), ..Choice::default() }.recorded_settings();
            assert_eq!(settings.get("weights-format").map(String::as_str), recorded);
            assert_eq!(Share::All.files(&file, || Ok(None)).is_empty(), recorded.is_some());
        }
    }

    #[test]
    fn a_target_is_shared_as_far_as_its_operator_and_its_files_allow() {
        let folder = tempfile::tempdir().unwrap();
        let file = |name: &str, gib: u64| {
            File::create(folder.path().join(name)).unwrap().set_len(gib << 30).unwrap();
            folder.path().join(name)
        };
        let (plain, small) = (file("plain.gguf", 2), file("small.gguf", 1));
        let copy = || Ok(Some(small.clone()));
        assert_eq!(Share::All.files(&plain, copy), [&*small, &*plain]);
        assert_eq!(Share::Copy.files(&plain, copy), [&*small]);
        assert!(Share::None.files(&plain, || panic!("a copy is made")).is_empty());
        assert_eq!(Share::All.files(&plain, || Ok(None)), [&*plain]);
        assert!(Share::Copy.files(&plain, || Ok(None)).is_empty());
        assert_eq!(Share::All.files(&plain, || anyhow::bail!("no room")), [&*plain]);

        let split = file("split-00001-of-00002.gguf", 9);
        file("split-00002-of-00002.gguf", 1);
        assert_eq!(Share::All.files(&split, copy), [&*small]);
        file("split-00002-of-00002.gguf", 9);
        assert!(Share::All.files(&split, || panic!("a copy is made")).is_empty());
    }
}
