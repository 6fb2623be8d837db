//! The flags of `draftmesh gateway` that make the chat page the operator's own.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gateway::{Assistant, Logo, Translated};

/// The page warns for the last 30 s, which leaves as long again to read a reply.
const SHORTEST_IDLE_TIME: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[group(id = "assistant")]
#[command(next_help_heading = "The chat page")]
pub(crate) struct Flags {
    /// Its title. Repeat it as LANGUAGE=TEXT, such as "es=Pregunte", for other languages
    #[arg(long, value_name = "TEXT")]
    page_name: Vec<String>,
    /// What an empty chat shows, with other languages as for --page-name
    #[arg(long, value_name = "TEXT")]
    greeting: Vec<String>,
    /// An SVG, PNG, JPEG or WebP image to show beside the title
    #[arg(long, value_name = "FILE")]
    logo: Option<PathBuf>,
    /// A text that opens every patron's chat, such as the library's hours and rules
    #[arg(long, value_name = "FILE")]
    system_prompt_file: Option<PathBuf>,
    /// The page erases a chat that has been left alone for this long
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration, value_name = "TIME")]
    erase_idle_chats: Duration,
    /// The page's texts in another language, in a file named for it, such as fr.json
    #[arg(long, value_name = "FILE")]
    language: Vec<PathBuf>,
}

impl Flags {
    pub(crate) fn read(&self) -> Result<Assistant> {
        ensure!(
            self.erase_idle_chats >= SHORTEST_IDLE_TIME,
            "--erase-idle-chats must be at least 1m"
        );
        let language = |path: &PathBuf| {
            let tag = path.file_stem().unwrap_or_default().to_string_lossy().to_lowercase();
            let texts = serde_json::from_str(&read_text(path)?);
            Ok((
                tag,
                texts.with_context(|| format!("{} is not an object of texts", path.display()))?,
            ))
        };
        let system_prompt = self.system_prompt_file.as_deref().map(read_text).transpose();
        Ok(Assistant {
            name: translated(&self.page_name),
            greeting: translated(&self.greeting),
            logo: self.logo.as_deref().map(logo).transpose().context("cannot use --logo")?,
            system_prompt: system_prompt.context("cannot use --system-prompt-file")?,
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

/// Without the byte order mark that Windows editors add.
fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read {} as UTF-8", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().into())
}

fn logo(path: &Path) -> Result<Logo> {
    let content_type = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("svg") => "image/svg+xml",
        Some("png") => "image/png",
        Some("jpg" | "jpeg") => "image/jpeg",
        Some("webp") => "image/webp",
        _ => bail!("its name must end in .svg, .png, .jpg or .webp"),
    };
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Logo { content_type, bytes })
}

fn translated(values: &[String]) -> Translated {
    let is_tag = |tag: &str| {
        let primary = tag.split('-').next().unwrap_or_default();
        (2..=3).contains(&primary.len())
            && primary.bytes().all(|it| it.is_ascii_lowercase())
            && !tag.contains(' ')
    };
    let split = |value: &String| match value.split_once('=') {
        Some((tag, text)) if is_tag(tag) => (tag.to_lowercase(), text.to_owned()),
        _ => (String::new(), value.clone()),
    };
    values.iter().map(split).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_language_tag_before_an_equals_sign_marks_a_translation() {
        let texts = translated(&["Books = fun".into(), "pt-BR=Olá".into()]);
        assert_eq!(
            texts,
            [("", "Books = fun"), ("pt-br", "Olá")].map(|(a, b)| (a.into(), b.into())).into()
        );
    }
}
