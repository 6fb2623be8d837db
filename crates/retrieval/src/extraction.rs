//! From an operator's file to its text. A parser can be made to take any time or memory, so it runs in the sandbox.

use std::time::Duration;

use bytes::Bytes;
use pulldown_cmark::{Options, Parser};
use sandbox::{Limits, Pool, Stopped};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use unpdf::model::Block;
use unpdf::{ErrorMode, ParseOptions};

use crate::PAGE_END;

const LIMITS: Limits = Limits::new(Duration::from_secs(60), 256 << 20);
/// Wide enough that a paragraph, or a table's row, stays on one line.
const HTML_COLUMNS: usize = 4000;

/// The kinds of file that can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// Plain text.
    Text,
    /// CommonMark, with tables.
    Markdown,
    /// A web page. Its scripts do not run, and nothing that it refers to is fetched.
    Html,
    /// A PDF file that has text, and not only pictures of it.
    Pdf,
}

impl Format {
    /// The format that a file's name ends in.
    pub fn of(name: &str) -> Result<Self, ExtractionError> {
        match &*name.rsplit_once('.').unwrap_or_default().1.to_ascii_lowercase() {
            "txt" => Ok(Self::Text),
            "md" | "markdown" => Ok(Self::Markdown),
            "html" | "htm" => Ok(Self::Html),
            "pdf" => Ok(Self::Pdf),
            _ => Err(ExtractionError::UnknownFormat),
        }
    }
}

/// Why a file gives no text. Each message completes a sentence that names the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ExtractionError {
    /// Its name has no known ending.
    #[error("its name must end in .txt, .md, .html or .pdf; save it in one of those formats")]
    UnknownFormat,
    /// It is empty.
    #[error("it has no text")]
    Empty,
    /// It is a PDF file with no text.
    #[error("it has no text; if it is a scan, run text recognition (OCR) on it first")]
    Scan,
    /// It is a PDF file that needs a password.
    #[error("it is protected by a password; save a copy without one")]
    Encrypted,
    /// The parser refused it, or was stopped.
    #[error("{0}")]
    Unreadable(String),
    /// The file is not at fault.
    #[error("{0}; try again")]
    Unavailable(String),
}

/// Extracts files, each in a process of its own.
pub struct Extractor(Pool<ExtractionService>);

impl Default for Extractor {
    fn default() -> Self {
        Self(Pool::new((), LIMITS, 2 * LIMITS.heap_bytes))
    }
}

impl Extractor {
    /// The text of a file. This blocks until it has been read.
    pub fn extract(&self, format: Format, file: Bytes) -> Result<String, ExtractionError> {
        let outcome = self.0.take_new(0).and_then(|mut it| it.call((format, file), LIMITS));
        let (text, _) = outcome.map_err(|stopped| match stopped {
            Stopped::Evicted | Stopped::TimedOut | Stopped::Unavailable(_) => {
                ExtractionError::Unavailable(stopped.to_string())
            }
            _ => ExtractionError::Unreadable(format!("{stopped}; save its text as a .txt file")),
        })?;
        text
    }
}

/// What an [`Extractor`] runs. A program must list it in its call of [`sandbox::init`].
#[derive(Clone)]
pub struct ExtractionService;

impl sandbox::Service for ExtractionService {
    const NAME: &str = "documents";
    type Setup = ();
    type Request = (Format, Bytes);
    type Response = Result<String, ExtractionError>;

    fn new((): &()) -> Self {
        Self
    }

    fn handle(&mut self, (format, file): Self::Request) -> Self::Response {
        let decoded = || text_file::from_bytes(file.clone()).map_err(unreadable);
        let text = tidy(&match format {
            Format::Text => decoded()?,
            Format::Markdown => from_markdown(&decoded()?)?,
            Format::Html => from_html(&decoded()?)?,
            Format::Pdf => from_pdf(&file)?,
        });
        match format {
            _ if text.contains(char::is_alphanumeric) => Ok(text),
            Format::Pdf => Err(ExtractionError::Scan),
            _ => Err(ExtractionError::Empty),
        }
    }
}

fn unreadable(error: impl ToString) -> ExtractionError {
    ExtractionError::Unreadable(error.to_string())
}

/// Markdown may have HTML in it, so it is read by way of that.
fn from_markdown(markdown: &str) -> Result<String, ExtractionError> {
    let options = Options::ENABLE_TABLES
        | Options::ENABLE_STRIKETHROUGH
        | Options::ENABLE_YAML_STYLE_METADATA_BLOCKS;
    let mut html = String::new();
    pulldown_cmark::html::push_html(&mut html, Parser::new_ext(markdown, options));
    from_html(&html)
}

/// Each row of a table becomes a line, with a bar between its cells.
fn from_html(html: &str) -> Result<String, ExtractionError> {
    let renderer = html2text::config::plain_no_decorate().allow_width_overflow();
    let text = renderer.string_from_read(html.as_bytes(), HTML_COLUMNS).map_err(unreadable)?;
    let is_border = |it: char| ('─'..='╿').contains(&it) || it == ' ';
    let lines = text.lines().filter(|line| line.is_empty() || !line.chars().all(is_border));
    Ok(Vec::from_iter(lines).join("\n").replace('│', " | "))
}

/// A page or a word that cannot be read fails the whole file, since no one would notice that it was missing.
fn from_pdf(file: &[u8]) -> Result<String, ExtractionError> {
    let options = ParseOptions::new().sequential().with_error_mode(ErrorMode::Strict);
    let pdf = unpdf::parse_bytes_with_options(file, options).map_err(|error| match error {
        unpdf::Error::Encrypted | unpdf::Error::InvalidPassword => ExtractionError::Encrypted,
        _ => unreadable(format!("it is damaged, or is not a PDF file ({error})")),
    })?;
    // Even in its strict mode, the parser reads what is left of a file, and skips text whose font it cannot use.
    let quality = &pdf.extraction_quality;
    if quality.xref_reconstructed || quality.pages_incomplete {
        return Err(unreadable("it is damaged or cut short; copy it again, or save it again"));
    }
    if quality.suppressed_text_runs > 0 {
        return Err(unreadable("one of its fonts cannot be read; save its text as a .txt file"));
    }
    let mut text = String::new();
    for page in &pdf.pages {
        for block in &page.elements {
            if let Block::Paragraph(paragraph) = block
                && let Some(level) = paragraph.heading_level()
            {
                text += &format!("{} ", "#".repeat(level.into()));
            }
            block.append_plain_text(&mut text);
            text += "\n\n";
        }
        text.push(PAGE_END);
    }
    Ok(text.replace('\t', " | "))
}

/// Gives the same words one spelling, and drops the spaces and empty lines that only laid them out.
fn tidy(text: &str) -> String {
    // A typesetter's ligatures, such as "ﬁ", become their letters.
    let plain =
        text.chars().filter(|&it| it != '\u{ad}' && (it.is_whitespace() || !it.is_control()));
    let mut letters = String::new();
    for letter in plain.nfc() {
        match letter {
            'ﬀ'..='ﬆ' => letters.extend(letter.nfkc()),
            _ => letters.push(letter),
        }
    }
    let tidy_page = |page: &str| {
        let words = |line: &str| Vec::from_iter(line.split_whitespace()).join(" ");
        let mut lines = Vec::from_iter(page.trim().lines().map(words));
        lines.dedup_by(|line, last| line.is_empty() && last.is_empty());
        lines.join("\n")
    };
    Vec::from_iter(letters.split(PAGE_END).map(tidy_page)).join(&PAGE_END.to_string())
}
