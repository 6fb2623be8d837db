//! Where the hub and its cache are, by the variables that all Hugging Face programs read.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::Error;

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
    /// How long the hub may be silent before a request is made again.
    pub timeout: Duration,
}

impl Settings {
    /// The settings that this process's environment gives.
    pub fn from_env() -> Self {
        let text = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let path = |name| env::var_os(name).filter(|value| !value.is_empty()).map(expand_home);
        let caches = path("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
        let home = path("HF_HOME").or_else(|| Some(caches?.join("huggingface")));
        let in_home = |name, usual| path(name).or_else(|| Some(home.as_ref()?.join(usual)));
        let saved_token = || text_file::read(in_home("HF_TOKEN_PATH", "token")?).ok();
        let token = text("HF_TOKEN").or_else(|| text("HUGGING_FACE_HUB_TOKEN"));
        let token = token.or_else(saved_token).map(|token| token.trim().to_owned());
        let endpoint = text("HF_ENDPOINT").unwrap_or("https://huggingface.co".into());
        let is_on = |value: String| ["1", "on", "yes", "true"].contains(&&*value.to_lowercase());
        let seconds = text("HF_HUB_DOWNLOAD_TIMEOUT").and_then(|value| value.parse::<u32>().ok());
        Self {
            endpoint: endpoint.trim_end_matches('/').into(),
            token: token.filter(|token| !token.is_empty()),
            downloads: path("HF_HUB_CACHE").or_else(|| in_home("HUGGINGFACE_HUB_CACHE", "hub")),
            assets: in_home("HF_ASSETS_CACHE", "assets"),
            is_offline: text("HF_HUB_OFFLINE").is_some_and(is_on),
            timeout: Duration::from_secs(seconds.unwrap_or(30).max(1).into()),
        }
    }

    pub(crate) fn downloads(&self) -> Result<&Path, Error> {
        self.downloads.as_deref().ok_or(Error::NoCache)
    }

    pub(crate) fn converted(&self) -> Result<PathBuf, Error> {
        Ok(self.assets.as_ref().ok_or(Error::NoCache)?.join("draftmesh"))
    }
}

/// Expands a leading `~`, as `huggingface_hub` does. No shell does so for a service's variables.
fn expand_home(value: OsString) -> PathBuf {
    let path = PathBuf::from(value);
    let expanded = path.strip_prefix("~").ok().and_then(|rest| Some(env::home_dir()?.join(rest)));
    expanded.unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leading_tilde_means_the_home_folder() {
        assert_eq!(expand_home("~/models".into()), env::home_dir().unwrap().join("models"));
        assert_eq!(expand_home("a/~/models".into()), Path::new("a/~/models"));
    }
}
