//! Turns a target's tokens into the pieces that the drafter's own tokenizer would give for their text.
//!
//! The text is cut into *words* at places where no tokenizer merges, and each word is encoded by itself.
//! So only the last word's pieces can change as the text grows, and the rest can stay in a cache.

use model::{Token, Vocabulary as _};

use super::Translation;

/// A word is cut after this many tokens, as in a language without spaces, or at most three later if that
/// completes a character.
const WORD_TOKENS: usize = 8;

impl Translation {
    /// How many of `tokens` are in their first word. If that is all of them, the word may yet grow.
    pub fn word_length(&self, tokens: &[Token]) -> usize {
        let ends_at = |&length: &usize| {
            let [before, after] = [length - 1, length].map(|it| self.target.bytes(tokens[it]));
            let (Some(&last), Some(&next)) = (before.last(), after.first()) else { return true };
            let is_inside_character = next & 0xc0 == 0x80;
            tokens[length - 1..=length].iter().any(|it| self.controls.contains_key(it))
                || (next == b' ' && !last.is_ascii_whitespace())
                || (last == b'\n' && !next.is_ascii_whitespace())
                || length >= WORD_TOKENS + 3 * usize::from(is_inside_character)
        };
        (1..tokens.len()).find(ends_at).unwrap_or(tokens.len())
    }

    /// The pieces of a text's first token. There is always at least one.
    pub fn opening(&self, token: Token) -> Vec<Token> {
        let mut pieces = self.encode(&[token]);
        if pieces.first().is_none_or(|&first| self.bos.is_some_and(|bos| bos != first)) {
            pieces.insert(0, self.bos.unwrap_or(self.own.end_of_reply()));
        }
        pieces
    }

    /// The pieces of `tokens`, which begin at the start of a word.
    pub fn encode(&self, mut tokens: &[Token]) -> Vec<Token> {
        let mut pieces = Vec::new();
        while !tokens.is_empty() {
            let word;
            (word, tokens) = tokens.split_at(self.word_length(tokens));
            let text = Vec::from_iter(word.iter().flat_map(|&it| self.target.bytes(it)).copied());
            match (word, &text[..]) {
                ([token], _) if let Some(&piece) = self.controls.get(token) => pieces.push(piece),
                // A control token that the drafter lacks still parts the texts on either side.
                (_, []) => self.encode_bytes(b"\n", &mut pieces),
                _ => self.encode_bytes(&text, &mut pieces),
            }
        }
        pieces
    }

    fn encode_bytes(&self, text: &[u8], pieces: &mut Vec<Token>) {
        for chunk in text.utf8_chunks() {
            self.encode_text(chunk.valid(), pieces);
            // These are the bytes of an unfinished character.
            let mut rest = chunk.invalid();
            while let Some((piece, length)) = self.first_piece(rest) {
                pieces.push(piece);
                rest = &rest[length..];
            }
        }
    }

    /// Some tokenizers cut the newlines at the end of a text otherwise than those before more text.
    /// So a letter is put after them, and its piece is then dropped.
    fn encode_text(&self, text: &str, pieces: &mut Vec<Token>) {
        if text.ends_with('\n') {
            let mut padded = Vec::new();
            self.merge(&format!("{text}x"), &mut padded);
            if padded.pop().is_some_and(|last| self.own.bytes(last) == b"x") {
                return pieces.extend(padded);
            }
        }
        self.merge(text, pieces);
    }

    fn merge(&self, text: &str, pieces: &mut Vec<Token>) {
        let mut done = 0;
        for found in self.user_defined.finder.find_iter(text) {
            self.merges.encode(&text[done..found.start()], pieces);
            pieces.push(self.user_defined.tokens[found.pattern()]);
            done = found.end();
        }
        self.merges.encode(&text[done..], pieces);
    }
}
