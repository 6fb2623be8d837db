//! The flags of `draftmesh gateway` for the chat page. Its other settings are in the ledger.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gateway::PageOptions;

/// The page warns for the last 30 s, which leaves as long again to read a reply.
const SHORTEST_IDLE_TIME: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[group(id = "page")]
#[command(
    next_help_heading = "The chat page (the dashboard sets its name, logo, system prompt and sampling)"
)]
pub(crate) struct Flags {
    /// The page erases a chat that has been left alone for this long
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration, value_name = "TIME")]
    erase_idle_chats: Duration,
    /// The page's texts in another language, in a file named for it, such as fr.json
    #[arg(long, value_name = "FILE")]
    language: Vec<PathBuf>,
}

impl Flags {
    pub(crate) fn read(&self) -> Result<PageOptions> {
        ensure!(
            self.erase_idle_chats >= SHORTEST_IDLE_TIME,
            "--erase-idle-chats must be at least 1m"
        );
        let language = |path: &PathBuf| {
            let tag = path.file_stem().unwrap_or_default().to_string_lossy().to_lowercase();
            let text =
                text_file::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            let texts: BTreeMap<String, String> = serde_json::from_str(&text)
                .with_context(|| format!("{} is not an object of texts", path.display()))?;
            if let Some(name) = texts.keys().find(|name| !PageOptions::has_text(name)) {
                bail!("{} has `{name}`, which is not one of the page's texts", path.display());
            }
            Ok((tag, texts))
        };
        Ok(PageOptions {
            erase_after: self.erase_idle_chats,
            languages: self
                .language
                .iter()
                .map(language)
                .collect::<Result<_>>()
                .context("cannot use --language")?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_misspelt_name_in_a_language_is_an_error_that_names_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |json| {
            std::fs::write(&file, json).unwrap();
            Flags { erase_idle_chats: SHORTEST_IDLE_TIME, language: vec![file.path().into()] }
                .read()
        };
        read(r#"{"greeting": "Salaam", "direction": "rtl"}"#).unwrap();
        assert!(
            format!("{:#}", read(r#"{"greting": "Salaam"}"#).unwrap_err()).contains("`greting`")
        );
    }
}
