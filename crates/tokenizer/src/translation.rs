//! What lets a model draft for a target that has another vocabulary.
//!
//! Such a model's file carries the target's vocabulary beside its own. Here, a *token* is one of the
//! target's, and a *piece* is one of the drafter's. `text.rs` turns tokens into pieces, and this file says
//! which token a run of pieces begins.

mod text;

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use gguf::{Error, Gguf};
use gguf_rs_lib::format::Metadata;
use model::{Token, Vocabulary as _};

use crate::chat_tokenizer::{Verbatim, adds_bos, bos, pre_tokenizer};
use crate::merges::Merges;
use crate::vocabulary::{Kind, Vocabulary};

/// The target's keys are in the drafter's file with this before their names. Release 0.3.0 ignores them, and
/// so finds that the file has another vocabulary than its anchors.
const PREFIX: &str = "draftmesh.target.";
/// All the keys that decide a [`Vocabulary`]'s fingerprint and end tokens.
const VOCABULARY_KEYS: [&str; 10] = [
    gguf::ARCHITECTURE,
    "tokenizer.ggml.model",
    "tokenizer.ggml.pre",
    "tokenizer.ggml.tokens",
    "tokenizer.ggml.token_type",
    "tokenizer.ggml.eos_token_id",
    "tokenizer.ggml.eot_token_id",
    "tokenizer.ggml.eom_token_id",
    "draftmesh.end_token_ids",
    "draftmesh.lists_all_end_tokens",
];
/// Longer tokens are never drafted, which bounds the work that a file can cause.
const MAX_MATCH_BYTES: usize = 64;
const TEXT_KINDS: [Kind; 3] = [Kind::Normal, Kind::UserDefined, Kind::Byte];

/// The relation between a drafter's vocabulary and its target's.
pub struct Translation {
    target: Vocabulary,
    own: Arc<Vocabulary>,
    merges: Merges,
    /// The pieces that are matched whole before any merging.
    user_defined: Verbatim,
    /// The piece with which the drafter's texts must begin, if any.
    bos: Option<Token>,
    /// The pieces that are text, by their bytes.
    pieces: HashMap<Vec<u8>, Token>,
    /// The piece for each control token that has one.
    controls: HashMap<Token, Token>,
    /// The tokens that are text, by their bytes. Each comes with the length of its first piece.
    tokens: BTreeMap<Vec<u8>, (Token, usize)>,
    /// For each piece, the token that it begins with.
    first_tokens: Vec<Option<Token>>,
}

impl Translation {
    /// The metadata with which `drafter` can draft for `target`, unless it needs none or has a target already.
    /// A damaged vocabulary gives none either, and is reported by whatever loads that model.
    pub fn metadata(drafter: &Gguf, target: &Gguf) -> Result<Option<Metadata>, Error> {
        let (Ok(own), Ok(wanted)) = (Vocabulary::read(drafter), Vocabulary::read(target)) else {
            return Ok(None);
        };
        if is_translated(drafter) || own.fingerprint() == wanted.fingerprint() {
            return Ok(None);
        }
        read_merges(drafter, &own)?;
        let mut metadata = drafter.metadata.clone();
        for key in VOCABULARY_KEYS {
            if let Some(value) = target.metadata.get(key) {
                metadata.insert(format!("{PREFIX}{key}"), value.clone());
            }
        }
        Ok(Some(metadata))
    }

    /// Reads it, if the file has a target's vocabulary. `own` is the file's other vocabulary.
    pub fn read(file: &Gguf, own: Arc<Vocabulary>) -> Result<Option<Self>, Error> {
        if !is_translated(file) {
            return Ok(None);
        }
        let target = read_target(file)?;
        let pieces = own.of_kinds(&TEXT_KINDS).map(|(piece, it)| (it.to_vec(), piece)).collect();
        let mut this = Self {
            merges: read_merges(file, &own)?,
            user_defined: Verbatim::new(&own, &[Kind::UserDefined]),
            bos: adds_bos(file, &own).then(|| bos(file, &own)),
            controls: control_pieces(&target, &own),
            pieces,
            tokens: BTreeMap::new(),
            first_tokens: Vec::new(),
            target,
            own,
        };
        this.tokens = this.text_tokens();
        this.first_tokens = this.find_first_tokens();
        Ok(Some(this))
    }

    /// The target's vocabulary.
    pub fn target(&self) -> &Vocabulary {
        &self.target
    }

    /// For each piece, the token that it begins with.
    pub fn first_tokens(&self) -> &[Option<Token>] {
        &self.first_tokens
    }

    /// The longest token that `text` begins with. That is nearly always the one which the target would write.
    pub fn first_token(&self, text: &[u8]) -> Option<Token> {
        prefixes(text).find_map(|prefix| Some(self.tokens.get(prefix)?.0))
    }

    /// Roughly how likely it is that the target's token is longer than `text`, if the drafter has written
    /// `text` in whole pieces. A token is taken to be rarer the higher its number is, as in Zipf's law.
    pub fn chance_of_longer(&self, text: &[u8]) -> f32 {
        let frequency = |Token(id)| 1.0 / (id as f32 + 256.0);
        let longer = self.tokens.range::<[u8], _>((Excluded(text), Unbounded));
        let longer: f32 = longer
            .take_while(|(bytes, _)| bytes.starts_with(text))
            .filter(|(_, (_, first_piece))| *first_piece <= text.len())
            .map(|(_, &(token, _))| frequency(token))
            .sum();
        longer / (longer + self.first_token(text).map_or(f32::MIN_POSITIVE, frequency))
    }

    /// The longest piece that `text` begins with, and its length.
    fn first_piece(&self, text: &[u8]) -> Option<(Token, usize)> {
        prefixes(text).find_map(|prefix| Some((*self.pieces.get(prefix)?, prefix.len())))
    }

    fn text_tokens(&self) -> BTreeMap<Vec<u8>, (Token, usize)> {
        let entry = |token| {
            let bytes = self.target.bytes(token);
            // A drafter may write a blank line as two pieces, even if it has one piece for it.
            let is_blank = bytes.trim_ascii().is_empty();
            let first_piece = self.first_piece(bytes).filter(|_| !is_blank).map_or(1, |it| it.1);
            let is_matched = (1..=MAX_MATCH_BYTES).contains(&bytes.len());
            is_matched.then(|| (bytes.to_vec(), (token, first_piece)))
        };
        // Of two tokens with the same bytes the later stays, since tokens for lone bytes come first.
        (0..self.target.size() as u32).map(Token).filter_map(entry).collect()
    }

    fn find_first_tokens(&self) -> Vec<Option<Token>> {
        let pieces = (0..self.own.size() as u32).map(Token);
        let mut first = Vec::from_iter(pieces.map(|piece| self.first_token(self.own.bytes(piece))));
        for (token, _) in self.target.of_kinds(&[Kind::Control]) {
            if let Some(piece) = self.controls.get(&token) {
                first[piece.0 as usize] = Some(token);
            }
        }
        first[self.own.end_of_reply().0 as usize] = Some(self.target.end_of_reply());
        first
    }
}

fn is_translated(file: &Gguf) -> bool {
    file.metadata.keys().any(|key| key.starts_with(PREFIX))
}

fn read_target(file: &Gguf) -> Result<Vocabulary, Error> {
    let mut metadata = Metadata::new();
    for key in VOCABULARY_KEYS {
        if let Some(value) = file.metadata.get(&format!("{PREFIX}{key}")) {
            metadata.insert(key.into(), value.clone());
        }
    }
    let target = Gguf { paths: Vec::new(), is_abandoned: None, metadata, tensors: BTreeMap::new() };
    Vocabulary::read(&target)
        .map_err(|error| Error::Damaged(format!("in its target's vocabulary, {error}")))
}

fn read_merges(file: &Gguf, own: &Vocabulary) -> Result<Merges, Error> {
    Ok(Merges::read(file, own, pre_tokenizer(file))?.0)
}

/// A control token becomes the piece of the same spelling, and any that ends a reply becomes the drafter's end.
fn control_pieces(target: &Vocabulary, own: &Vocabulary) -> HashMap<Token, Token> {
    let spelt = own.of_kinds(&[Kind::Control, Kind::UserDefined]);
    let spelt: HashMap<_, _> = spelt.map(|(piece, bytes)| (bytes, piece)).collect();
    let pair = |(token, bytes)| {
        let end = target.ends_reply(token).then(|| own.end_of_reply());
        Some((token, end.or(spelt.get(bytes).copied())?))
    };
    target.of_kinds(&[Kind::Control]).filter_map(pair).collect()
}

/// The beginnings of `text`, longest first.
fn prefixes(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    (1..=text.len().min(MAX_MATCH_BYTES)).rev().map(|length| &text[..length])
}
