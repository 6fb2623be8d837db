//! Whose streams may share KV blocks, and the names of those blocks.

use model::{Fingerprint, Token};
use serde::{Deserialize, Serialize};

/// Streams share KV blocks only within one scope, so that no caller can tell from its TTFT what
/// another has asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheScope {
    /// A digest of the API key or the patron's session, and of the request's `cache_salt`.
    pub id: u128,
    /// How many of the first tokens are the operator's system prompt. That is not secret, so its
    /// blocks are shared between all scopes.
    pub common_tokens: u32,
}

/// Names a full KV block, by the model's fingerprint, the scope, and every token up to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockDigest(pub [u8; 32]);

impl CacheScope {
    /// The scope of blocks that hold nothing but the operator's system prompt.
    pub const COMMON: u128 = u128::MAX;

    /// A scope whose blocks are shared with no other scope.
    pub fn new(id: u128) -> Self {
        Self { id, common_tokens: 0 }
    }

    /// The scope of the block that ends at position `end`.
    fn of_block(&self, end: usize) -> u128 {
        if end <= self.common_tokens as usize { Self::COMMON } else { self.id }
    }
}

impl BlockDigest {
    /// The digest of the empty text, from which the chain of block digests starts.
    pub fn root(model: Fingerprint) -> Self {
        Self(blake3::derive_key("draftmesh KV block", &model.0))
    }

    /// The digest of each whole block of `text` from position `start` on. `self` must be the digest
    /// of the text before `start`. Each digest includes the one before it, so comparing two digests
    /// compares the whole prefixes.
    pub fn chain(
        self,
        text: &[Token],
        start: usize,
        block_tokens: usize,
        scope: CacheScope,
    ) -> impl Iterator<Item = Self> {
        let mut bytes = Vec::new();
        let blocks = text.get(start..).unwrap_or_default().chunks_exact(block_tokens);
        blocks.zip(1..).scan(self, move |digest, (tokens, count)| {
            bytes.clear();
            bytes.extend(scope.of_block(start + count * block_tokens).to_le_bytes());
            bytes.extend(tokens.iter().flat_map(|token| token.0.to_le_bytes()));
            *digest = Self(blake3::keyed_hash(&digest.0, &bytes).into());
            Some(*digest)
        })
    }

    /// The digests of a text's whole blocks, cut to 64 bits and for no particular model. That is
    /// enough to guess which anchor or peer has a prefix cached, where a mistake costs only time.
    pub fn hints(text: &[Token], block_tokens: usize, scope: CacheScope) -> Vec<u64> {
        let digests = Self([0; 32]).chain(text, 0, block_tokens, scope);
        digests.map(|Self(bytes)| u64::from_le_bytes(std::array::from_fn(|at| bytes[at]))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TOKENS: usize = 4;

    /// For each of three blocks, whether its digest is the same in both scopes.
    fn shared_blocks(one: CacheScope, other: CacheScope) -> Vec<bool> {
        let digests = |scope| BlockDigest::hints(&[Token(7); 14], BLOCK_TOKENS, scope);
        digests(one).into_iter().zip(digests(other)).map(|(one, other)| one == other).collect()
    }

    #[test]
    fn the_same_text_has_other_digests_in_another_scope_but_for_the_operators_prompt() {
        let (ours, theirs) = (CacheScope::new(1), CacheScope::new(2));
        assert_eq!(shared_blocks(ours, ours), [true; 3]);
        assert_eq!(shared_blocks(ours, theirs), [false; 3]);
        let with_prompt = |scope| CacheScope { common_tokens: 7, ..scope };
        assert_eq!(shared_blocks(with_prompt(ours), with_prompt(theirs)), [true, false, false]);
    }

    #[test]
    fn a_chain_can_be_continued_and_each_digest_covers_all_the_text_before_it() {
        let (root, scope) = (BlockDigest([1; 32]), CacheScope { id: 1, common_tokens: 4 });
        let mut text: Vec<_> = (0..12).map(Token).collect();
        let whole: Vec<_> = root.chain(&text, 0, BLOCK_TOKENS, scope).collect();
        assert!(whole[0].chain(&text, 4, BLOCK_TOKENS, scope).eq(whole[1..].iter().copied()));
        text[0] = Token(99);
        assert_ne!(root.chain(&text, 0, BLOCK_TOKENS, scope).last(), Some(whole[2]));
    }
}
