//! From an operator's file to its text. A parser can be made to take any time or memory, so it runs in the sandbox.

mod columns;
mod html;
mod markdown;
mod omissions;
mod pdf;
mod plain;

use std::time::Duration;

use bytes::Bytes;
use sandbox::{Limits, Pool, Stopped};
use serde::{Deserialize, Serialize};

use self::omissions::Omissions;
use crate::stored_text;

const LIMITS: Limits = Limits::new(Duration::from_secs(60), 256 << 20);

/// What was read from a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extracted {
    /// What a reader of the file sees, in the form in which it is stored.
    pub text: String,
    /// A sentence for the operator about each kind of thing that the file has and the text lacks.
    pub notes: Vec<String>,
}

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
    pub fn extract(&self, format: Format, file: Bytes) -> Result<Extracted, ExtractionError> {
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
    type Response = Result<Extracted, ExtractionError>;

    fn new((): &()) -> Self {
        Self
    }

    fn handle(&mut self, (format, file): Self::Request) -> Self::Response {
        let decoded = || text_file::from_bytes(file.clone()).map_err(unreadable);
        let mut omissions = Omissions::default();
        let text = stored_text::write(match format {
            Format::Text => plain::read(&decoded()?),
            Format::Markdown => markdown::read(&decoded()?, &mut omissions)?,
            Format::Html => html::read(&html::decode(&file)?, &mut omissions)?,
            Format::Pdf => pdf::read(file.to_vec(), &mut omissions)?,
        });
        match format {
            _ if text.contains(char::is_alphanumeric) => {
                Ok(Extracted { text, notes: omissions.into_notes() })
            }
            Format::Pdf => Err(ExtractionError::Scan),
            _ => Err(ExtractionError::Empty),
        }
    }
}

fn unreadable(error: impl ToString) -> ExtractionError {
    ExtractionError::Unreadable(error.to_string())
}

/// A digit as a raised one, so that "$5" and a footnote's mark do not become "$51".
fn raised(letter: char) -> char {
    letter.to_digit(10).and_then(|it| "⁰¹²³⁴⁵⁶⁷⁸⁹".chars().nth(it as usize)).unwrap_or(letter)
}
