//! Which characters a vocabulary can spell. Some vocabularies have no token for a few bytes.

use std::collections::HashSet;

use crate::vocabulary::{Kind, Scheme, Vocabulary};

pub(crate) struct Alphabet {
    has_byte: [bool; 256],
    /// The characters that are tokens of SentencePiece, which then does not need their bytes.
    whole: HashSet<char>,
}

impl Alphabet {
    pub(crate) fn of(vocabulary: &Vocabulary) -> Self {
        let mut this = Self { has_byte: [false; 256], whole: HashSet::new() };
        for (_, bytes) in vocabulary.of_kinds(&[Kind::Normal, Kind::Byte]) {
            if let &[byte] = bytes {
                this.has_byte[usize::from(byte)] = true;
            } else if vocabulary.scheme == Scheme::SentencePiece {
                this.whole
                    .extend(str::from_utf8(bytes).ok().and_then(|it| it.parse::<char>().ok()));
            }
        }
        this
    }

    pub(crate) fn has(&self, character: char) -> bool {
        character.encode_utf8(&mut [0; 4]).bytes().all(|byte| self.has_byte[usize::from(byte)])
            || self.whole.contains(&character)
    }
}
