//! The operator's settings for the chat page. The ledger holds them, so every gateway shows the
//! same page.

mod encoding;
mod revisions;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::revisions::{EraMark, next_revision};
use crate::CellId;
use crate::changes::ChangeId;
use crate::documents::Documents;

const MAX_LANGUAGES: usize = 32;
const MAX_TAG_BYTES: usize = 16;
const MAX_TEXT_BYTES: usize = 1 << 10;
const MAX_PROMPT_BYTES: usize = 32 << 10;
const MAX_TERMS_BYTES: usize = 64 << 10;
const MAX_LOGO_BYTES: usize = 128 << 10;

/// Texts by language tag, such as `es` or `pt-br`. The empty tag is for every other language.
pub type Translated = BTreeMap<String, String>;

/// The chat page's settings. Whatever is empty keeps its built-in value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Page {
    /// Rises with each change. See [`next_revision`].
    pub revision: u64,
    /// The page's title.
    pub name: Translated,
    /// What an empty chat shows.
    pub greeting: Translated,
    /// An image that is shown beside the name.
    pub logo: Bytes,
    /// Opens every patron's chat.
    pub system_prompt: String,
    /// The sampling settings that the page puts in its requests.
    pub sampling: Sampling,
    /// What the page answers from. A [`PageChange`] leaves them as they are.
    #[serde(skip_serializing_if = "Documents::is_empty")]
    pub documents: Documents,
    /// The terms of use, to which a patron agrees before each chat.
    #[serde(skip_serializing_if = "Translated::is_empty")]
    pub terms: Translated,
}

/// The fields of the same names in the page's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sampling {
    /// With none, the page asks for 0.7, or for 0.2 if it has documents.
    pub temperature: Option<f64>,
    /// With none, every token may be drawn.
    pub top_p: Option<f64>,
    /// With none, the API's default applies.
    pub max_tokens: Option<u32>,
}

/// What an operator asks for through a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageChange {
    /// Which request this is, and who made it.
    pub id: ChangeId,
    /// The revision that the change replaces, so that a form that was opened long ago cannot undo a
    /// newer change. With `None`, it replaces any.
    pub replaces: Option<u64>,
    /// The new settings. The ledger gives them their revision.
    pub page: Page,
}

/// Why a [`PageChange`], or a change of a document, was not made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageRefusal {
    /// The request's operator key is unknown or has been revoked.
    NotAnOperator,
    /// Another change was made first.
    Stale,
    /// It fails [`Page::check`].
    Invalid,
    /// The directory has the change, and will send it to these cells when they answer. From link version 15.
    Unconfirmed(Vec<CellId>),
    /// The documents would exceed their limits. From link version 16.
    Full,
    /// Only an anchor of release 0.4 says this, while it serves beside programs of 0.3.
    NotUpgraded,
}

impl Page {
    /// The sampling that the page asks for. A small model misreads passages far more often at the usual temperature.
    pub fn sampling_in_force(&self) -> Sampling {
        let for_documents = (!self.documents.is_empty()).then_some(0.2);
        Sampling { temperature: self.sampling.temperature.or(for_documents), ..self.sampling }
    }

    /// The page as a gateway is told of it. That asks for the documents' texts itself, and only for those it lacks.
    pub fn announced(&self) -> Self {
        Self { documents: self.documents.without_texts_of(&self.documents), ..self.clone() }
    }

    /// Whether it has documents or terms, which ledgers before version 22 cannot hold.
    pub fn has_additions(&self) -> bool {
        !(self.documents.is_empty() && self.terms.is_empty())
    }

    /// The logo's media type, by its first bytes. SVG is not among these, since it can carry script.
    pub fn logo_type(&self) -> Option<&'static str> {
        match &*self.logo {
            [0x89, b'P', b'N', b'G', ..] => Some("image/png"),
            [0xff, 0xd8, 0xff, ..] => Some("image/jpeg"),
            [b'R', b'I', b'F', b'F', _, _, _, _, b'W', b'E', b'B', b'P', ..] => Some("image/webp"),
            _ => None,
        }
    }

    /// Names the first field that is out of bounds, and says what it may be.
    pub fn check(&self) -> Result<(), (&'static str, &'static str)> {
        let has_few_tags = |texts: &Translated| {
            texts.len() <= MAX_LANGUAGES && texts.keys().all(|tag| tag.len() <= MAX_TAG_BYTES)
        };
        let is_short = |texts: &Translated| {
            has_few_tags(texts) && texts.values().all(|text| text.len() <= MAX_TEXT_BYTES)
        };
        let terms_bytes: usize = self.terms.values().map(String::len).sum();
        let is_image = self.logo_type().is_some() && self.logo.len() <= MAX_LOGO_BYTES;
        let Sampling { temperature, top_p, max_tokens } = self.sampling;
        let require = |holds: bool, field, rule| if holds { Ok(()) } else { Err((field, rule)) };
        require(is_short(&self.name), "name", "the name may take 1 KiB in each of 32 languages")?;
        require(
            is_short(&self.greeting),
            "greeting",
            "the greeting may take 1 KiB in each of 32 languages",
        )?;
        require(
            has_few_tags(&self.terms) && terms_bytes <= MAX_TERMS_BYTES,
            "terms",
            "the terms of use may take 64 KiB in all, in up to 32 languages",
        )?;
        require(
            self.logo.is_empty() || is_image,
            "logo",
            "the logo must be a PNG, JPEG or WebP image of at most 128 KiB",
        )?;
        require(
            self.system_prompt.len() <= MAX_PROMPT_BYTES,
            "system_prompt",
            "the system prompt may take 32 KiB",
        )?;
        require(
            temperature.is_none_or(|it| (0.0..=2.0).contains(&it)),
            "temperature",
            "the temperature must be from 0 to 2",
        )?;
        require(
            top_p.is_none_or(|it| it > 0.0 && it <= 1.0),
            "top_p",
            "top-p must be above 0, and at most 1",
        )?;
        require(self.documents.are_valid(), "documents", "the documents may have 4 MiB of text")?;
        require(max_tokens != Some(0), "max_tokens", "a reply must be allowed at least one token")
    }
}
