//! Tells the name of a model on the hub from a path on this machine.

use std::path::Path;

use crate::Error;

/// `OWNER/NAME`, then perhaps `@REVISION`, and then perhaps `/FILE.gguf`.
#[derive(Debug, PartialEq)]
pub(crate) struct Name {
    /// `OWNER/NAME`.
    pub(crate) repository: String,
    pub(crate) revision: String,
    pub(crate) file: Option<String>,
}

impl Name {
    /// `None` if `given` is a path. It is taken for one if its first folder exists, so that a slip
    /// in the rest is not sent to the hub. The prefix `hf:` overrides that.
    pub(crate) fn parse(given: &Path) -> Result<Option<Self>, Error> {
        let Some(text) = given.to_str() else { return Ok(None) };
        if let Some(name) = text.strip_prefix("hf://").or(text.strip_prefix("hf:")) {
            return Self::split(name).map(Some).ok_or(Error::BadName);
        }
        let is_local = given.iter().next().is_some_and(|first| Path::new(first).exists());
        Ok(Self::split(text).filter(|_| !is_local))
    }

    fn split(text: &str) -> Option<Self> {
        let (owner, rest) = text.split_once('/')?;
        let (model, file) =
            rest.split_once('/').map_or((rest, None), |(it, file)| (it, Some(file)));
        let (model, revision) = model.split_once('@').unwrap_or((model, "main"));
        let is_word = |word: &str| {
            word.starts_with(|it: char| it.is_ascii_alphanumeric() || it == '_')
                && word.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
        };
        let is_name = [owner, model, revision].into_iter().all(is_word)
            && match file {
                Some(file) => file.ends_with(".gguf") && stays_inside(file),
                None => !model.ends_with(".gguf") && !model.ends_with(".safetensors"),
            };
        is_name.then(|| Self {
            repository: format!("{owner}/{model}"),
            revision: revision.into(),
            file: file.map(Into::into),
        })
    }

    /// The repository's name without its owner.
    pub(crate) fn model(&self) -> &str {
        self.repository.rsplit('/').next().unwrap_or_default()
    }

    /// What the hub's cache calls the repository's folder.
    pub(crate) fn cache_folder(&self) -> String {
        format!("models--{}", self.repository.replace('/', "--"))
    }

    /// The name of the file that records which commit this name means.
    pub(crate) fn pin(&self) -> String {
        let file = self.file.as_ref().map(|file| format!("@{}", file.replace('/', "@")));
        self.revision.clone() + &file.unwrap_or_default()
    }
}

/// Whether a relative path stays inside the folder that it is joined to, on any system.
pub(crate) fn stays_inside(path: &str) -> bool {
    !path.contains(['\\', ':']) && path.split('/').all(|part| !["", ".", ".."].contains(&part))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Option<Name> {
        Name::parse(text.as_ref()).unwrap()
    }

    #[test]
    fn a_name_may_have_a_revision_and_a_file() {
        let name = parse("owner/big-1.5@v2/q4/big.gguf").unwrap();
        assert_eq!((&*name.repository, &*name.revision), ("owner/big-1.5", "v2"));
        assert_eq!(name.file.as_deref(), Some("q4/big.gguf"));
        assert_eq!(parse("owner/big").unwrap().revision, "main");
    }

    #[test]
    fn a_mistyped_path_is_no_name() {
        let paths =
            ["big", "modles/big.gguf", "./a/b", "../a/b.gguf", "/a/b", "~/a", "a/b/", "a/b/c"];
        // Tests run in the crate's folder, which has a src.
        for path in paths.into_iter().chain(["src/big", "src/a/big.gguf", "a/b/../c.gguf"]) {
            assert_eq!(parse(path), None, "{path}");
        }
        assert_eq!(parse("hf:src/big").unwrap().repository, "src/big");
        assert!(Name::parse("hf:big".as_ref()).is_err());
    }
}
