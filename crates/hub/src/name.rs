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
        let (model, rest) = rest.split_at(rest.find(['@', '/']).unwrap_or(rest.len()));
        let (revision, file) = match rest.strip_prefix('@') {
            Some(rest) => split_revision(rest),
            None => ("main", rest.strip_prefix('/')),
        };
        let revision = revision.replace("%2F", "/").replace("%2f", "/");
        let is_word = |word: &str| {
            word.starts_with(|it: char| it.is_ascii_alphanumeric() || it == '_')
                && word.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
        };
        let is_name = [owner, model].into_iter().chain(revision.split('/')).all(is_word)
            && match file {
                Some(file) => file.ends_with(".gguf") && stays_inside(file),
                None => !model.ends_with(".gguf") && !model.ends_with(".safetensors"),
            };
        is_name.then(|| Self {
            repository: format!("{owner}/{model}"),
            revision,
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
        self.revision.replace('/', "%2F") + &file.unwrap_or_default()
    }
}

/// Splits `REVISION` or `REVISION/FILE.gguf`. Both parts may have slashes, so before a file the
/// revision ends at the first, unless it is a pull request's. `%2F` spells any other, as in the hub's URLs.
fn split_revision(text: &str) -> (&str, Option<&str>) {
    let start = if text.starts_with("refs/pr/") { "refs/pr/".len() } else { 0 };
    match text[start..].find('/').filter(|_| text.ends_with(".gguf")) {
        Some(slash) => (&text[..start + slash], Some(&text[start + slash + 1..])),
        None => (text, None),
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
    fn a_revision_may_have_slashes() {
        for (text, revision, file) in [
            ("a/b@release/autumn", "release/autumn", None),
            ("a/b@release%2Fautumn/q4/c.gguf", "release/autumn", Some("q4/c.gguf")),
            ("a/b@refs/pr/7/c.gguf", "refs/pr/7", Some("c.gguf")),
        ] {
            let name = parse(text).unwrap();
            assert_eq!((&*name.revision, name.file.as_deref()), (revision, file));
            assert!(!name.pin().contains('/'));
        }
        assert_eq!(parse("a/b@..%2F..%2Fc"), None);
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
