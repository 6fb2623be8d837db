//! Where the hub and its cache are, by the variables that all Hugging Face programs read.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::{Error, Rounding};

const USUAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Twice the window in which huggingface.co counts requests.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// About the least that an anchor needs besides its weights, for its buffers and a few short chats.
const WORKING_BYTES: u64 = 256 << 20;

/// Where the hub and its cache are.
#[derive(Clone)]
pub struct Settings {
    /// The hub's URL, with no slash at its end.
    pub endpoint: String,
    /// The account's token, for private and gated models.
    pub token: Option<String>,
    /// The folder of downloads, which other programs share.
    pub downloads: Option<PathBuf>,
    /// The folder in which programs keep what they make from downloads.
    pub assets: Option<PathBuf>,
    /// Whether only the cache may be used.
    pub is_offline: bool,
    /// Whether a snapshot's files may be symbolic links to their blobs, rather than hard ones.
    pub uses_symlinks: bool,
    /// How long the hub may be silent before a request for a file is made again.
    pub timeout: Duration,
    /// The same for a request for a commit, or for its list of files.
    pub metadata_timeout: Duration,
    /// The longest wait that is accepted from a hub which limits the rate of requests.
    pub longest_wait: Duration,
    /// The bytes of memory that a model may take. One that needs more is not downloaded.
    pub memory: Option<u64>,
    /// How a checkpoint is rounded. With `None`, its size decides.
    pub rounding: Option<Rounding>,
}

impl Settings {
    /// The settings that this process's environment gives.
    pub fn from_env() -> Self {
        Self::from_variables(|name| env::var_os(name))
    }

    fn from_variables(variable: impl Fn(&str) -> Option<OsString>) -> Self {
        let value = |name: &str| variable(name).filter(|value| !value.is_empty());
        let text = |name: &str| value(name)?.into_string().ok();
        let path = |name| value(name).map(|value| expand(value, text));
        let is_on = |name| text(name).is_some_and(|value| means_yes(&value));
        let seconds =
            |name| Some(Duration::from_secs(text(name)?.parse::<u32>().ok()?.max(1).into()));

        let caches = path("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
        let home = path("HF_HOME").or_else(|| Some(caches?.join("huggingface")));
        let in_home = |name, usual| path(name).or_else(|| Some(home.as_ref()?.join(usual)));
        let token_file = in_home("HF_TOKEN_PATH", "token");
        let token = match text("HF_PROFILE") {
            _ if is_on("HF_HUB_DISABLE_IMPLICIT_TOKEN") => None,
            Some(profile) => token_file.and_then(|file| token_of_profile(&profile, &file)),
            None => (text("HF_TOKEN").or_else(|| text("HUGGING_FACE_HUB_TOKEN")))
                .or_else(|| text_file::read(token_file?).ok()),
        };
        let endpoint = text("HF_ENDPOINT").unwrap_or("https://huggingface.co".into());
        let offline = text("HF_HUB_OFFLINE").or_else(|| text("TRANSFORMERS_OFFLINE"));
        let timeout = seconds("HF_HUB_DOWNLOAD_TIMEOUT").unwrap_or(USUAL_TIMEOUT);
        Self {
            endpoint: endpoint.trim_end_matches('/').into(),
            token: token.map(|token| token.trim().to_owned()).filter(|token| !token.is_empty()),
            downloads: path("HF_HUB_CACHE").or_else(|| in_home("HUGGINGFACE_HUB_CACHE", "hub")),
            assets: (path("HF_ASSETS_CACHE"))
                .or_else(|| in_home("HUGGINGFACE_ASSETS_CACHE", "assets")),
            is_offline: offline.is_some_and(|value| means_yes(&value)),
            uses_symlinks: !is_on("HF_HUB_DISABLE_SYMLINKS"),
            timeout,
            metadata_timeout: seconds("HF_HUB_ETAG_TIMEOUT").unwrap_or(timeout),
            longest_wait: LONGEST_WAIT,
            memory: None,
            rounding: Some(Rounding::EightBits),
        }
    }

    /// Refuses a model whose weights have so many `bytes`, if it could not be run.
    pub(crate) fn check_memory(&self, bytes: u64) -> Result<(), Error> {
        let needed = bytes.saturating_add(WORKING_BYTES);
        match self.memory {
            Some(present) if needed > present => Err(Error::TooLarge { needed, present }),
            _ => Ok(()),
        }
    }

    pub(crate) fn downloads(&self) -> Result<&Path, Error> {
        self.downloads.as_deref().ok_or(Error::NoCache)
    }

    pub(crate) fn converted(&self) -> Result<PathBuf, Error> {
        Ok(self.assets.as_ref().ok_or(Error::NoCache)?.join("draftmesh"))
    }
}

/// Whether a bar may be drawn. A conversion has no [`Settings`], and draws one too.
pub(crate) fn allows_progress_bars() -> bool {
    !env::var("HF_HUB_DISABLE_PROGRESS_BARS").is_ok_and(|value| means_yes(&value))
}

fn means_yes(value: &str) -> bool {
    ["1", "on", "yes", "true"].contains(&&*value.to_lowercase())
}

/// `hf auth login` saves each profile as a section of an INI file, beside the file of the usual token.
fn token_of_profile(profile: &str, token_file: &Path) -> Option<String> {
    let saved = text_file::read(token_file.with_file_name("stored_tokens")).ok()?;
    let (_, section) = saved.split_once(&format!("[oauth-{profile}]"))?;
    let lines = section.lines().take_while(|line| !line.starts_with('['));
    let mut fields = lines.filter_map(|line| line.split_once('='));
    fields.find(|(name, _)| name.trim() == "hf_token").map(|(_, token)| token.into())
}

/// Expands variables and a leading `~`, as `huggingface_hub` does. No shell does so for a service.
fn expand(value: OsString, variable: impl Fn(&str) -> Option<String>) -> PathBuf {
    let path = match value.to_str() {
        Some(text) => shellexpand::env_with_context_no_errors(text, variable).into_owned().into(),
        None => PathBuf::from(value),
    };
    let expanded = path.strip_prefix("~").ok().and_then(|rest| Some(env::home_dir()?.join(rest)));
    expanded.unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(variables: &[(&str, &str)]) -> Settings {
        Settings::from_variables(|name| Some(variables.iter().find(|it| it.0 == name)?.1.into()))
    }

    #[test]
    fn a_path_may_have_variables_and_a_leading_tilde() {
        let downloads = |path| settings(&[("HF_HUB_CACHE", path), ("DISK", "/big")]).downloads;
        assert_eq!(downloads("~/models"), Some(env::home_dir().unwrap().join("models")));
        assert_eq!(downloads("${DISK}/~/$UNSET"), Some("/big/~/$UNSET".into()));
    }

    #[test]
    fn the_older_names_of_variables_count() {
        let older = settings(&[("TRANSFORMERS_OFFLINE", "1"), ("HUGGINGFACE_ASSETS_CACHE", "/a")]);
        assert!(older.is_offline);
        assert_eq!(older.assets, Some("/a".into()));
    }

    #[test]
    fn the_token_is_the_one_that_the_hubs_own_library_would_send() {
        let home = tempfile::tempdir().unwrap();
        let profiles = "[oauth-desk]\nhf_token = of-desk\n\n[oauth-van]\nhf_token = of-van\n";
        std::fs::write(home.path().join("token"), "saved\n").unwrap();
        std::fs::write(home.path().join("stored_tokens"), profiles).unwrap();
        for (variable, expected) in [
            (("HF_TOKEN", ""), Some("saved")),
            (("HF_TOKEN", "given"), Some("given")),
            (("HF_PROFILE", "van"), Some("of-van")),
            (("HF_PROFILE", "annex"), None),
            (("HF_HUB_DISABLE_IMPLICIT_TOKEN", "1"), None),
        ] {
            let settings = settings(&[("HF_HOME", home.path().to_str().unwrap()), variable]);
            assert_eq!(settings.token.as_deref(), expected, "{variable:?}");
        }
    }
}
