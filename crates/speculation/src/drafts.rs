//! All that peers have guessed about one text, merged into one tree.

use model::Token;
use protocol::drafting::{Draft, MAX_DEPTH, MAX_GUESSES, Step};

use crate::peers::{Claim, PeerId, Record};
use crate::tree::{NodeId, Tree};

const MAX_NODES: usize = 1024;

/// What became of the steps that peers sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fate {
    /// They joined a tree.
    pub merged: u64,
    /// Their place had been passed, or their path contradicted the verified text.
    pub late: u64,
    /// They were unasked for, impossible or already guessed.
    pub unwanted: u64,
}

/// A node of the tree: one guess.
#[derive(Debug, Default)]
pub(crate) struct Guessed {
    /// Who guessed this token, and how sure they said they were.
    by: Option<(PeerId, Claim)>,
    /// The chance that it is right if its parent is, going by that peer's record.
    pub(crate) chance: f32,
}

/// The guesses that are still alive for one text.
#[derive(Debug, Default)]
pub(crate) struct Drafts {
    tree: Tree<Guessed>,
}

/// Who sent a draft, and what they may add.
pub(crate) struct Author<'a> {
    pub(crate) peer: PeerId,
    pub(crate) record: &'a Record,
    /// How many more of their steps will be looked at.
    pub(crate) allowance: &'a mut usize,
    pub(crate) vocabulary_size: u32,
}

impl Drafts {
    pub(crate) fn tree(&self) -> &Tree<Guessed> {
        &self.tree
    }

    /// Adds whatever in `draft` still continues `text`. A late draft keeps the tail that follows
    /// the tokens verified since its version; the rest is dropped here, by comparison alone.
    pub(crate) fn merge(&mut self, text: &[Token], draft: &Draft, author: Author, fate: &mut Fate) {
        let allowed = draft.steps.len().min(*author.allowance);
        *author.allowance -= allowed;
        fate.unwanted += (draft.steps.len() - allowed) as u64;
        let verified_since = text.get(draft.version.index()..);
        for step in &draft.steps[..allowed] {
            match verified_since.map(|tokens| step.path.strip_prefix(tokens)) {
                Some(Some(path)) if self.graft(path, step, &author) => fate.merged += 1,
                Some(None) => fate.late += 1,
                _ => fate.unwanted += 1,
            }
        }
    }

    /// The first peer to guess at a place has it: a second opinion is worth next to nothing.
    fn graft(&mut self, path: &[Token], step: &Step, author: &Author) -> bool {
        let Some(place) = self.tree.find(path) else { return false };
        let possible = (1..=MAX_GUESSES).contains(&step.guesses.len())
            && step.guesses.iter().all(|guess| guess.token.0 < author.vocabulary_size);
        let room = path.len() <= MAX_DEPTH && self.tree.len() + MAX_GUESSES <= MAX_NODES;
        if !possible || !room || self.is_extended(place) {
            return false;
        }
        let mut unspoken_for = 1.0_f32;
        for (rank, guess) in step.guesses.iter().enumerate() {
            let node = self.tree.grow(place, guess.token);
            if self.tree[node].by.is_none() {
                let claim = Claim::new(rank, guess.confidence);
                let chance = author.record.chance(claim).min(unspoken_for);
                unspoken_for -= chance;
                self.tree[node] = Guessed { by: Some((author.peer, claim)), chance };
            }
        }
        true
    }

    pub(crate) fn is_extended(&self, node: NodeId) -> bool {
        self.tree.children(node).next().is_some()
    }

    /// The leaf that is reached by going down `path`, and then by first choices.
    pub(crate) fn end_of_chain(&self, path: &[Token]) -> Option<NodeId> {
        let is_first_choice =
            |&node: &NodeId| self.tree[node].by.is_some_and(|(_, claim)| claim.is_first_choice());
        let next =
            |&node: &NodeId| self.tree.children(node).map(|(child, _)| child).find(is_first_choice);
        std::iter::successors(self.tree.find(path), next)
            .last()
            .filter(|&leaf| !self.is_extended(leaf))
    }

    /// The text has grown by `tokens`. Calls `score` with each guess that they prove right or
    /// wrong, whether or not it was in a pass, then moves the root.
    ///
    /// No peer has heard of these tokens yet, so every guess scored here was a real one.
    pub(crate) fn reveal(&mut self, tokens: &[Token], mut score: impl FnMut(PeerId, Claim, bool)) {
        let mut place = NodeId::ROOT;
        for &truth in tokens {
            for (node, token) in self.tree.children(place) {
                if let Some((peer, claim)) = self.tree[node].by {
                    score(peer, claim, token == truth);
                }
            }
            let Some(next) = self.tree.child(place, truth) else { break };
            place = next;
        }
        self.tree.advance(tokens);
    }

    /// Drops a peer's guesses, and all that hangs on them.
    pub(crate) fn forget(&mut self, peer: PeerId) {
        self.tree.keep(NodeId::ROOT, |guess| guess.by.is_none_or(|(author, _)| author != peer));
    }
}
