//! A set of strings in a Merkle tree, so that two sets are compared without reading what they share.

use std::collections::BTreeSet;
use std::sync::Arc;

/// Each level of the tree divides its members by this many more bits of their hashes.
const BITS_PER_LEVEL: u32 = 4;
const BRANCHES: usize = 1 << BITS_PER_LEVEL;
/// A leaf that has more members becomes a branch.
const MEMBERS_PER_LEAF: usize = 16;
const OUTLINE_GROUPS: usize = 256;

/// The set only grows. Clones share their nodes.
#[derive(Clone, Debug, Default)]
pub(super) struct MerkleSet {
    /// The sum of its members' hashes, which does not depend on the order in which they came.
    hash: u128,
    len: u64,
    node: Arc<Node>,
}

#[derive(Clone, Debug)]
enum Node {
    Leaf(Vec<Member>),
    Branch(Box<[MerkleSet; BRANCHES]>),
}

#[derive(Clone, Debug)]
struct Member {
    hash: u128,
    text: Arc<str>,
}

impl Default for Node {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

impl Member {
    fn group(&self) -> usize {
        self.hash as usize % OUTLINE_GROUPS
    }

    fn branch_at(&self, depth: u32) -> usize {
        (self.hash >> (depth * BITS_PER_LEVEL)) as usize % BRANCHES
    }
}

impl PartialEq for MerkleSet {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for MerkleSet {}

impl MerkleSet {
    pub(super) fn hash(&self) -> u128 {
        self.hash
    }

    pub(super) fn len(&self) -> u64 {
        self.len
    }

    pub(super) fn insert(&mut self, text: &str) {
        let hash = blake3::hash(text.as_bytes());
        let hash = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        let member = Member { hash, text: text.into() };
        if !self.has(&member, 0) {
            self.add(member, 0);
        }
    }

    /// Its members that `other` lacks.
    pub(super) fn difference(&self, other: &Self) -> BTreeSet<&str> {
        let mut found = BTreeSet::new();
        self.collect_difference(other, 0, &mut found);
        found
    }

    /// Divides the members into a fixed number of groups, and gives a hash of each.
    pub(super) fn outline(&self) -> Vec<u64> {
        let mut hashes = vec![0_u128; OUTLINE_GROUPS];
        self.for_each_member(&mut |it| {
            hashes[it.group()] = hashes[it.group()].wrapping_add(it.hash)
        });
        hashes.into_iter().map(|hash| (hash >> u64::BITS) as u64).collect()
    }

    /// The members of every group that differs from another set's `outline`.
    pub(super) fn beyond(&self, outline: &[u64]) -> BTreeSet<&str> {
        let (own, mut found) = (self.outline(), BTreeSet::new());
        self.for_each_member(&mut |member| {
            if own.get(member.group()) != outline.get(member.group()) {
                found.insert(&*member.text);
            }
        });
        found
    }

    fn for_each_member<'a>(&'a self, visit: &mut impl FnMut(&'a Member)) {
        match &*self.node {
            Node::Leaf(members) => members.iter().for_each(visit),
            Node::Branch(parts) => parts.iter().for_each(|part| part.for_each_member(visit)),
        }
    }

    fn has(&self, member: &Member, depth: u32) -> bool {
        match &*self.node {
            Node::Leaf(members) => members.iter().any(|it| it.hash == member.hash),
            Node::Branch(parts) => parts[member.branch_at(depth)].has(member, depth + 1),
        }
    }

    fn add(&mut self, member: Member, depth: u32) {
        (self.hash, self.len) = (self.hash.wrapping_add(member.hash), self.len + 1);
        let node = Arc::make_mut(&mut self.node);
        match node {
            Node::Branch(parts) => parts[member.branch_at(depth)].add(member, depth + 1),
            Node::Leaf(members) if members.len() < MEMBERS_PER_LEAF => members.push(member),
            Node::Leaf(members) => {
                let mut parts = Box::<[Self; BRANCHES]>::default();
                for member in members.drain(..).chain([member]) {
                    parts[member.branch_at(depth)].add(member, depth + 1);
                }
                *node = Node::Branch(parts);
            }
        }
    }

    fn collect_difference<'a>(&'a self, other: &Self, depth: u32, found: &mut BTreeSet<&'a str>) {
        match (&*self.node, &*other.node) {
            _ if self == other => {}
            (Node::Leaf(members), _) => {
                found.extend(members.iter().filter(|it| !other.has(it, depth)).map(|it| &*it.text));
            }
            (Node::Branch(parts), Node::Leaf(_)) => {
                parts.iter().for_each(|part| part.collect_difference(other, depth + 1, found));
            }
            (Node::Branch(parts), Node::Branch(others)) => {
                for (part, other) in parts.iter().zip(others.iter()) {
                    part.collect_difference(other, depth + 1, found);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_difference_is_that_of_plain_sets(lists in [vec(0..600, 0..900), vec(0..600, 0..900)]) {
            let lists = lists.map(|list| Vec::from_iter(list.iter().map(i32::to_string)));
            let plain = lists.each_ref().map(|it| BTreeSet::from_iter(it.iter().map(String::as_str)));
            let mut sets = [MerkleSet::default(), MerkleSet::default()];
            for (set, list) in sets.iter_mut().zip(&lists) {
                list.iter().for_each(|text| set.insert(text));
            }
            prop_assert_eq!(sets[0].len(), plain[0].len() as u64);
            prop_assert_eq!(sets[0].difference(&sets[1]), &plain[0] - &plain[1]);
        }
    }
}
