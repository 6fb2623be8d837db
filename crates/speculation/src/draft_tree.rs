//! All that peers have guessed about one text, merged into one tree.

use model::Token;
use protocol::drafting::{Draft, MAX_DEPTH, MAX_GUESSES, Step};

use crate::peers::{Claim, PeerId, Reputation};
use crate::tree::{NodeId, Tree};

const MAX_NODES: usize = 1024;

/// What became of the steps that peers sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepCounts {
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
pub(crate) struct DraftTree {
    tree: Tree<Guessed>,
}

/// Who sent a draft, and what they may add.
pub(crate) struct Author<'a> {
    pub(crate) peer: PeerId,
    pub(crate) record: &'a Reputation,
    /// How many more of their steps will be looked at.
    pub(crate) allowance: &'a mut usize,
    pub(crate) vocabulary_size: u32,
}

impl DraftTree {
    pub(crate) fn tree(&self) -> &Tree<Guessed> {
        &self.tree
    }

    /// Adds whatever in `draft` still continues `text`. A late draft keeps the tail that follows
    /// the tokens verified since its version; the rest is dropped here, by comparison alone.
    pub(crate) fn merge(
        &mut self,
        text: &[Token],
        draft: &Draft,
        author: Author,
        fate: &mut StepCounts,
    ) {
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

#[cfg(test)]
mod tests {
    use model::DraftToken;
    use protocol::{JobId, Position};

    use super::*;

    fn tokens(text: &str) -> Vec<Token> {
        text.bytes().map(|byte| Token(byte.into())).collect()
    }

    /// Merges steps, each a path and its guesses, that were made when the text was `version` long.
    fn merge(
        drafts: &mut DraftTree,
        text: &str,
        version: u32,
        steps: &[(&str, &str)],
    ) -> StepCounts {
        let step = |&(path, guesses): &(&str, &str)| Step {
            path: tokens(path),
            guesses: tokens(guesses)
                .into_iter()
                .map(|token| DraftToken { token, confidence: 0.5 })
                .collect(),
        };
        let draft = Draft {
            job: JobId(0),
            version: Position(version),
            steps: steps.iter().map(step).collect(),
        };
        let author = Author {
            peer: PeerId(0),
            record: &Reputation::default(),
            allowance: &mut 8,
            vocabulary_size: 123,
        };
        let mut fate = StepCounts::default();
        drafts.merge(&tokens(text), &draft, author, &mut fate);
        fate
    }

    fn paths(drafts: &DraftTree) -> Vec<String> {
        let spell =
            |node| drafts.tree.path(node).iter().map(|token| token.0 as u8 as char).collect();
        drafts.tree.nodes().skip(1).map(spell).collect()
    }

    #[test]
    fn a_late_draft_keeps_the_tail_that_still_fits() {
        let mut drafts = DraftTree::default();
        let fate =
            merge(&mut drafts, "abc", 2, &[("", "cx"), ("c", "d"), ("x", "y"), ("cd", "ef")]);
        assert_eq!(paths(&drafts), ["d", "de", "df"]);
        assert_eq!(fate, StepCounts { merged: 2, late: 2, unwanted: 0 });
    }

    #[test]
    fn nothing_that_contradicts_the_text_is_left_for_a_pass() {
        let mut drafts = DraftTree::default();
        merge(&mut drafts, "ab", 2, &[("", "cx"), ("c", "d"), ("x", "y")]);
        drafts.reveal(&tokens("x"), |_, _, _| {});
        assert_eq!(paths(&drafts), ["y"]);
        drafts.reveal(&tokens("z"), |_, _, _| {});
        assert!(paths(&drafts).is_empty());
    }

    #[test]
    fn only_guesses_made_before_their_answer_are_scored() {
        let mut drafts = DraftTree::default();
        merge(
            &mut drafts,
            "abc",
            1,
            &[("", "b"), ("b", "c"), ("bc", "d"), ("bcd", "x"), ("bcdx", "f")],
        );
        let mut scores = Vec::new();
        drafts.reveal(&tokens("def"), |_, _, right| scores.push(right));
        assert_eq!(scores, [true, false]);
    }

    #[test]
    fn impossible_steps_and_steps_beyond_the_allowance_are_refused() {
        let mut drafts = DraftTree::default();
        assert_eq!(merge(&mut drafts, "ab", 3, &[("", "c")]).unwanted, 1);
        assert_eq!(
            merge(&mut drafts, "ab", 2, &[("", "~"), ("", ""), ("", "cdefg"), ("q", "r")]).unwanted,
            4
        );
        let chain: Vec<_> = (0..12).map(|depth| (&"aaaaaaaaaaaa"[..depth], "a")).collect();
        assert_eq!(
            merge(&mut drafts, "ab", 2, &chain),
            StepCounts { merged: 8, late: 0, unwanted: 4 }
        );
    }
}
