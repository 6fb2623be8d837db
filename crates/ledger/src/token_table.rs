//! The bytes of every token of one vocabulary.
//!
//! The ledger stores replies as tokens. It keeps their table too, so that any anchor can deliver a reply,
//! whichever model that anchor has loaded.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use model::{Token, Vocabulary};
use protocol::integrity::Checked;
use serde::{Deserialize, Serialize};

/// This many tokens share a checksum, which is verified whenever one of them is looked up.
const PAGE_TOKENS: usize = 32;

/// The bytes of a vocabulary's tokens. Its clones share their memory.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenTable(Arc<[Checked<Page>]>);

#[derive(PartialEq, Serialize, Deserialize)]
struct Page {
    lengths: Box<[u32]>,
    bytes: Bytes,
}

impl TokenTable {
    /// The table of a model's tokens.
    pub fn of(vocabulary: &dyn Vocabulary) -> Self {
        (0..vocabulary.vocabulary_size()).map(|token| vocabulary.bytes(Token(token))).collect()
    }

    /// A token beyond the table has no bytes. Models that share a vocabulary pad it with such tokens to
    /// different sizes.
    pub(crate) fn bytes(&self, token: Token) -> &[u8] {
        let (page, index) = (token.0 as usize / PAGE_TOKENS, token.0 as usize % PAGE_TOKENS);
        let Some(Page { lengths, bytes }) = self.0.get(page).map(Checked::verified) else {
            return &[];
        };
        let start: u32 = lengths.iter().take(index).sum();
        &bytes[start as usize..][..lengths.get(index).map_or(0, |&length| length as usize)]
    }
}

impl<'a> FromIterator<&'a [u8]> for TokenTable {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(tokens: I) -> Self {
        let page = |tokens: &[&[u8]]| {
            let lengths = tokens.iter().map(|bytes| bytes.len() as u32).collect();
            Checked::new(Page { lengths, bytes: tokens.concat().into() })
        };
        Self(Vec::from_iter(tokens).chunks(PAGE_TOKENS).map(page).collect())
    }
}

impl fmt::Debug for TokenTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "TokenTable({} pages)", self.0.len())
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    /// Token n is made of its own digits, so the tokens are about as long as a real vocabulary's.
    fn numbers(tokens: u32) -> TokenTable {
        let texts = Vec::from_iter((0..tokens).map(|token| format!(" {token} ")));
        texts.iter().map(String::as_bytes).collect()
    }

    #[test]
    fn the_largest_vocabularies_fit_in_one_command_and_give_every_tokens_bytes() {
        const TOKENS: u32 = 262_150;
        let encoded = protocol::encode(&numbers(TOKENS));
        assert!(encoded.len() < 3 << 20, "it takes {} bytes", encoded.len());
        let table: TokenTable = protocol::decode(&encoded).unwrap();
        for token in 0..TOKENS {
            assert_eq!(table.bytes(Token(token)), format!(" {token} ").as_bytes());
        }
        assert!([TOKENS, TOKENS + 1000].iter().all(|&it| table.bytes(Token(it)).is_empty()));
    }

    #[test]
    fn bytes_that_have_gone_bad_are_never_looked_up() {
        let mut table = numbers(100);
        Arc::get_mut(&mut table.0).unwrap()[1].damage().lengths[0] += 1;
        assert!(catch_unwind(AssertUnwindSafe(|| table.bytes(Token(40)).len())).is_err());
    }
}
