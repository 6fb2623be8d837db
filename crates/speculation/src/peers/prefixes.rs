//! Which idle peers still hold the start of a text in their own KV caches.

use std::collections::BTreeSet;

use model::Token;
use protocol::{BlockDigest, CacheScope};

use super::id::PeerId;

const STRIDE: usize = 32;

/// A text, as digests of its prefixes. The digests include the cache scope, so that a peer's speed
/// tells a caller no more about others' texts than the anchor's own prefix cache does.
#[derive(Clone, Debug, Default)]
pub(crate) struct Prefixes(Vec<u64>);

impl Prefixes {
    pub(crate) fn of(text: &[Token], scope: CacheScope) -> Self {
        Self(BlockDigest::hints(text, STRIDE, scope))
    }

    /// How many tokens both texts begin with.
    pub(super) fn shared_with(&self, other: &Self) -> usize {
        STRIDE * self.0.iter().zip(&other.0).take_while(|(ours, theirs)| ours == theirs).count()
    }

    /// The digests of the prefixes whose lengths are powers of two, longest first.
    fn keys(&self) -> impl Iterator<Item = u64> {
        let doublings = self.0.len().checked_ilog2().unwrap_or(0);
        (1..=doublings).rev().map(|doubling| self.0[(1 << doubling) - 1])
    }
}

#[derive(Default)]
pub(super) struct PrefixIndex(BTreeSet<(u64, u32, PeerId)>);

impl PrefixIndex {
    pub(super) fn insert(&mut self, prefixes: &Prefixes, rank: u32, peer: PeerId) {
        self.0.extend(prefixes.keys().map(|key| (key, rank, peer)));
    }

    pub(super) fn remove(&mut self, prefixes: &Prefixes, rank: u32, peer: PeerId) {
        prefixes.keys().for_each(|key| _ = self.0.remove(&(key, rank, peer)));
    }

    /// The best-ranked of the peers that hold roughly the longest prefix of a text.
    pub(super) fn find(&self, text: &Prefixes) -> Option<PeerId> {
        let holders = |key| self.0.range((key, 0, PeerId(0))..=(key, u32::MAX, PeerId(u64::MAX)));
        text.keys().find_map(|key| holders(key).next_back()).map(|&(_, _, peer)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_holds_a_text_is_not_found_for_the_same_text_in_another_scope() {
        let in_scope = |scope| Prefixes::of(&[Token(7); 4 * STRIDE], CacheScope::new(scope));
        let mut index = PrefixIndex::default();
        index.insert(&in_scope(1), 0, PeerId(5));
        assert_eq!([1, 2].map(|scope| index.find(&in_scope(scope))), [Some(PeerId(5)), None]);
        assert_eq!([1, 2].map(|it| in_scope(1).shared_with(&in_scope(it))), [4 * STRIDE, 0]);
    }
}
