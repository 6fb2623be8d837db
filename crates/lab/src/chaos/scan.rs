//! Looks for patrons' words in every byte of the anchors' files, as text and as tokens.

use std::fs;
use std::path::PathBuf;

use aho_corasick::AhoCorasick;
use anyhow::Result;
use model::{Message, Role};
use stand_in::Weights;

use super::disks;
use crate::history::Chat;

/// The length of the pieces that are searched for. It is long enough that none appears by chance.
const PIECE_TOKENS: usize = 12;
const PIECE_BYTES: usize = 40;

/// A piece of each chat's prompt and reply, in every likely encoding.
pub(super) struct Pieces(AhoCorasick);

impl Pieces {
    pub(super) fn of(chats: &[Chat]) -> Result<Self> {
        let tokenizer = Weights::built_in().tokenizer();
        let mut pieces = Vec::new();
        for chat in chats {
            let Some(attempt) = chat.accepted().next() else { continue };
            let prompt = chat.body["messages"][1]["content"].as_str().unwrap_or_default();
            let message = Message::new(Role::User, prompt);
            let tokens: Vec<u32> = tokenizer.encode_chat(&[message]).iter().map(|t| t.0).collect();
            pieces.extend(encodings(prompt, &tokens));

            let text: String = attempt.events.iter().map(|event| event.text.as_str()).collect();
            let tokens: Vec<u32> = attempt.events.iter().map(|event| event.token).collect();
            pieces.extend(encodings(&text, &tokens));
        }
        Ok(Self(AhoCorasick::new(pieces)?))
    }

    /// Each file that holds some, with how many.
    pub(super) fn find(&self, folders: &[PathBuf]) -> Result<Vec<(PathBuf, usize)>> {
        let mut found = Vec::new();
        for folder in folders {
            for path in disks::files(folder)? {
                // Ignore a file that cannot be read: the anchors are running, and may have just
                // deleted it.
                let count = self.0.find_iter(&fs::read(&path).unwrap_or_default()).count();
                found.extend((count > 0).then_some((path, count)));
            }
        }
        Ok(found)
    }
}

/// A piece of a text as UTF-8, and a piece of its tokens in four encodings. The pieces come from
/// the middle, since the start is a template that all chats share.
fn encodings(text: &str, tokens: &[u32]) -> Vec<Vec<u8>> {
    let mut pieces = Vec::new();
    pieces.extend(text.as_bytes()[text.len() / 2..].get(..PIECE_BYTES).map(<[u8]>::to_vec));
    if let Some(tokens) = tokens[tokens.len() / 2..].get(..PIECE_TOKENS) {
        let decimal: Vec<String> = tokens.iter().map(u32::to_string).collect();
        pieces.extend([
            tokens.iter().flat_map(|&token| varint(token)).collect(),
            tokens.iter().flat_map(|&token| token.to_le_bytes()).collect(),
            tokens.iter().flat_map(|&token| (token as u16).to_le_bytes()).collect(),
            decimal.join(",").into_bytes(),
        ]);
    }
    pieces
}

fn varint(mut value: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}
