//! The library's own documents, from which the chat page answers. They are a part of the [page](crate::page).
//!
//! A document is known by the digest of its text. So a list of documents can be sent without the texts that its
//! receiver has, or will ask for.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::changes::ChangeId;

/// The first ledger version that holds documents.
pub const LEDGER_VERSION: u32 = 22;
/// The most text in all documents together. A founding imports them in one command, of at most 8 MiB.
pub const MAX_BYTES: usize = 4 << 20;
/// The most documents.
pub const MAX_DOCUMENTS: usize = 1000;
/// The longest name of one.
pub const MAX_NAME_BYTES: usize = 255;
/// A gateway reads a text in parts of this size, so that the tokens on its link do not wait long.
pub const PART_BYTES: usize = 128 << 10;

/// Names a document's text.
pub type TextDigest = [u8; 16];

/// Documents by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Documents(Arc<BTreeMap<String, Document>>);

/// One document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    /// The digest of its text.
    pub digest: TextDigest,
    /// The length of its text.
    pub bytes: usize,
    /// Its text, unless that was left out of a message. A ledger has every text.
    pub text: Option<Arc<str>>,
}

/// What an operator asks for through a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DocumentChange {
    /// Which request this is, and who made it.
    pub id: ChangeId,
    /// The document to add, replace or remove.
    pub name: String,
    /// What it is to be, or `None` to remove it.
    pub document: Option<Document>,
}

/// What a gateway adds to a patron's question, from the documents. Only the prompt has it. It is no part of the
/// request's digest or of the chat's id, since a repeat of the request may be given other passages or another date.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grounding {
    /// What goes before the question, in the same message.
    pub preamble: String,
    /// The stream's label, unless the request has one. Any gateway can then show the same sources.
    pub label: Bytes,
}

/// `text` with a space in each tag that could open or close a passage of a [`Grounding`].
pub fn without_passage_tags(text: &str) -> String {
    const NAME: &str = "passage";
    let is_tag = |after: &str| {
        let name = after.strip_prefix('/').unwrap_or(after).get(..NAME.len());
        name.is_some_and(|name| name.eq_ignore_ascii_case(NAME))
    };
    let with_space = |(at, it)| [Some(it), (it == '<' && is_tag(&text[at + 1..])).then_some(' ')];
    text.char_indices().flat_map(with_space).flatten().collect()
}

impl Document {
    /// The document that has this text.
    pub fn new(text: &str) -> Self {
        let digest = crate::digest("draftmesh document", &text);
        Self { digest, bytes: text.len(), text: Some(text.into()) }
    }
}

impl Documents {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each with its name, in the order of the names.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Document)> {
        self.0.iter()
    }

    /// The document with this name.
    pub fn get(&self, name: &str) -> Option<&Document> {
        self.0.get(name)
    }

    /// The length of all their texts.
    pub fn bytes(&self) -> usize {
        self.0.values().fold(0, |sum, it| sum.saturating_add(it.bytes))
    }

    /// Adds or replaces a document, or with `None`, removes one.
    pub fn set(&mut self, name: String, document: Option<Document>) {
        let documents = Arc::make_mut(&mut self.0);
        documents.remove(&name);
        documents.extend(document.map(|it| (name, it)));
    }

    /// Whether they are within the limits, and have their texts.
    pub fn are_valid(&self) -> bool {
        let is_whole = |(name, it): (&String, &Document)| {
            name.len() <= MAX_NAME_BYTES && it.text.as_deref().map(str::len) == Some(it.bytes)
        };
        self.0.len() <= MAX_DOCUMENTS && self.bytes() <= MAX_BYTES && self.iter().all(is_whole)
    }

    /// The texts that are here.
    pub fn texts(&self) -> BTreeMap<TextDigest, &Arc<str>> {
        self.0.values().filter_map(|it| Some((it.digest, it.text.as_ref()?))).collect()
    }

    /// The same list, without the texts that `known` has.
    pub fn without_texts_of(&self, known: &Self) -> Self {
        let known = known.texts();
        self.without_texts(|digest| known.contains_key(digest))
    }

    /// The same list, without each text that `is_known`.
    pub fn without_texts(&self, is_known: impl Fn(&TextDigest) -> bool) -> Self {
        self.with_texts(|it| it.text.clone().filter(|_| !is_known(&it.digest)))
    }

    /// The same list, with the texts that were left out of it. `None` if `known` lacks one of those.
    pub fn with_texts_of(&self, known: &Self) -> Option<Self> {
        let known = known.texts();
        let text = |it: &Document| it.text.as_ref().or(known.get(&it.digest).copied()).cloned();
        Some(self.with_texts(text)).filter(|all| all.0.values().all(|it| it.text.is_some()))
    }

    fn with_texts(&self, text: impl Fn(&Document) -> Option<Arc<str>>) -> Self {
        let changed = |it: &Document| Document { text: text(it), ..*it };
        Self(Arc::new(self.iter().map(|(name, it)| (name.clone(), changed(it))).collect()))
    }
}
