//! One stream's draft tokens that may still be right, merged into one tree.

use std::ops::AddAssign;
use std::time::{Duration, Instant};

use model::Token;
use protocol::drafting::{Draft, MAX_CHOICES, MAX_DEPTH, Step};

use super::id::{Author, PeerId};
use crate::peers::constants::jobs::{MAX_TREE_NODES, MIN_LEAF_CHANCE};
use crate::reputation::{Claim, Reputation};
use crate::tree::{NodeId, Tree};

/// What became of the steps that peers sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepCounts {
    /// Steps that were added to a tree.
    pub merged: u64,
    /// Steps for a position that had already been verified, or whose path contradicted the verified
    /// text.
    pub late: u64,
    /// Steps that were not asked for, were impossible, or had already been drafted.
    pub unwanted: u64,
}

impl AddAssign for StepCounts {
    fn add_assign(&mut self, other: Self) {
        self.merged += other.merged;
        self.late += other.late;
        self.unwanted += other.unwanted;
    }
}

/// One draft token.
#[derive(Clone, Debug, Default)]
pub(crate) struct Node {
    /// Who drafted it, and how sure they said they were.
    by: Option<(Author, Claim)>,
    /// The chance that it is right if its parent is, by that peer's reputation.
    pub(crate) chance: f32,
    /// The member of a team that is to extend this leaf, and since when.
    pub(crate) holder: Option<(Author, Instant)>,
    /// The holder that extended it, and how long that took.
    extended_by: Option<(Author, Duration)>,
    /// A holder that failed to extend it, and how long the anchor waited.
    stalled_by: Option<(Author, Duration)>,
}

impl Node {
    pub(crate) fn peer(&self) -> Option<PeerId> {
        self.by.map(|(author, _)| author.peer)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DraftTree {
    tree: Tree<Node>,
    /// How many nodes it had when the running pass was planned. Later ones came too late for it.
    planned: usize,
}

/// Who sent a draft, and what they may add.
pub(crate) struct Sender<'a> {
    pub(crate) author: Author,
    pub(crate) reputation: &'a Reputation,
    /// How many more of this peer's steps the anchor will look at.
    pub(crate) allowance: &'a mut usize,
    /// How many of each step's choices it will take.
    pub(crate) choices: usize,
    pub(crate) vocabulary_size: u32,
    pub(crate) now: Instant,
}

/// What verified tokens show of a peer's work.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outcome {
    /// One of its draft tokens is now known to be right or wrong.
    Token { claim: Claim, right: bool, in_time: bool, depth: usize },
    /// The peer was the holder of a leaf that proved right. It held it for this long, and either
    /// drafted the next token or failed to.
    Held { time: Duration, delivered: bool },
}

impl DraftTree {
    pub(crate) fn tree(&self) -> &Tree<Node> {
        &self.tree
    }

    /// For each node, the chance that it and all its ancestors are right.
    pub(crate) fn chances(&self) -> Vec<f32> {
        self.tree.products(NodeId::ROOT, |node| node.chance)
    }

    pub(crate) fn is_extended(&self, node: NodeId) -> bool {
        self.tree.children(node).next().is_some()
    }

    /// Adds whatever in `draft` still continues `text`. A late draft keeps the tail that follows
    /// the tokens verified since its version; the rest is dropped here, by comparison alone.
    pub(crate) fn merge(&mut self, text: &[Token], draft: &Draft, sender: Sender) -> StepCounts {
        let allowed = draft.steps.len().min(*sender.allowance);
        *sender.allowance -= allowed;
        let mut counts = StepCounts::default();
        counts.unwanted += (draft.steps.len() - allowed) as u64;
        let verified_since = text.get(draft.version.index()..);
        for step in &draft.steps[..allowed] {
            match verified_since.map(|tokens| step.path.strip_prefix(tokens)) {
                Some(Some(path)) if self.graft(path, step, &sender) => counts.merged += 1,
                Some(None) => counts.late += 1,
                _ => counts.unwanted += 1,
            }
        }
        counts
    }

    /// Whether a draft that has been merged had a step that follows a token which this tree lacks.
    pub(crate) fn lacks_a_path_of(&self, text: &[Token], draft: &Draft) -> bool {
        let verified_since = text.get(draft.version.index()..);
        let mut paths = draft.steps.iter().filter_map(|it| it.path.strip_prefix(verified_since?));
        paths.any(|path| self.tree.find(path).is_none())
    }

    /// Adds one step to the tree. If some peer has already drafted at that position, the new step
    /// is dropped, since peers with the same model draft alike. If the author is the leaf's holder,
    /// it becomes the holder of its first choice.
    fn graft(&mut self, path: &[Token], step: &Step, sender: &Sender) -> bool {
        let Some(place) = self.tree.find(path) else { return false };
        let possible = (1..=MAX_CHOICES).contains(&step.choices.len())
            && step.choices.iter().all(|choice| choice.token.0 < sender.vocabulary_size);
        let room = path.len() <= MAX_DEPTH && self.tree.len() + MAX_CHOICES <= MAX_TREE_NODES;
        if !possible || !room || self.is_extended(place) {
            return false;
        }
        let (mut unclaimed, has_window) = (1.0_f32, sender.author.window.0.is_some());
        for (rank, choice) in step.choices.iter().take(sender.choices).enumerate() {
            let node = self.tree.grow(place, choice.token);
            if self.tree[node].by.is_none() {
                let claim = Claim::new(rank, choice.confidence).with_window(has_window);
                let chance = sender.reputation.chance(claim).min(unclaimed);
                unclaimed -= chance;
                self.tree[node] =
                    Node { by: Some((sender.author, claim)), chance, ..Node::default() };
            }
        }
        if let Some((author, since)) = self.tree[place].holder.take()
            && author == sender.author
        {
            self.tree[place].extended_by = Some((author, sender.now - since));
            let first_choice = self.tree.grow(place, step.choices[0].token);
            let goes_on = path.len() < MAX_DEPTH;
            self.tree[first_choice].holder = goes_on.then_some((author, sender.now));
        }
        true
    }

    /// Adds what the anchor has drafted after `path`, unless a peer has already drafted there. The
    /// holder of that place is then free to be sent further on.
    pub(crate) fn add_own_step(
        &mut self,
        path: &[Token],
        choices: impl Iterator<Item = (Token, f32)>,
    ) {
        let has_room = self.tree.len() + MAX_CHOICES <= MAX_TREE_NODES;
        let Some(place) = self.tree.find(path).filter(|&it| has_room && !self.is_extended(it))
        else {
            return;
        };
        self.tree[place].holder = None;
        for (token, chance) in choices.filter(|&(_, chance)| chance >= MIN_LEAF_CHANCE) {
            let node = self.tree.grow(place, token);
            self.tree[node].chance = chance;
        }
    }

    pub(crate) fn set_holder(&mut self, leaf: NodeId, holder: Option<(Author, Instant)>) {
        self.tree[leaf].holder = holder;
    }

    /// Frees any leaf that `author` holds, without blaming it.
    pub(crate) fn release_leaves(&mut self, author: Author) {
        for node in self.tree.nodes() {
            self.tree[node].holder.take_if(|(holder, _)| *holder == author);
        }
    }

    /// Takes a leaf away from a holder that is overdue. If the leaf proves right, the delay counts
    /// against that peer.
    pub(crate) fn give_up_on(&mut self, leaf: NodeId, now: Instant) {
        let node = &mut self.tree[leaf];
        node.stalled_by = node.holder.take().map(|(author, since)| (author, now - since));
    }

    /// A pass is being planned, from the tree as it is now.
    pub(crate) fn mark_planned(&mut self) {
        self.planned = self.tree.len();
    }

    /// Whether the tree held `path` when the running pass was planned.
    #[cfg(test)]
    pub(crate) fn was_planned(&self, path: &[Token]) -> bool {
        self.tree.find(path).is_some_and(|node| node.index() < self.planned)
    }

    /// Called when the text has grown by `tokens`. Reports every draft token that they show to be
    /// right or wrong, whether or not it was in a pass, and then moves the root past them. No peer
    /// has been told these tokens yet, so no draft can have been copied from them.
    pub(crate) fn reveal(&mut self, tokens: &[Token], mut report: impl FnMut(Author, Outcome)) {
        let (mut place, mut overtaken) = (NodeId::ROOT, None);
        for (depth, &truth) in tokens.iter().enumerate() {
            for (node, token) in self.tree.children(place) {
                if let Some((author, claim)) = self.tree[node].by {
                    let (right, in_time) = (token == truth, node.index() < self.planned);
                    report(author, Outcome::Token { claim, right, in_time, depth });
                }
            }
            let (next, node) = (self.tree.child(place, truth), &self.tree[place]);
            for (held, delivered) in [(node.stalled_by, false), (node.extended_by, next.is_some())]
            {
                held.inspect(|&(author, time)| report(author, Outcome::Held { time, delivered }));
            }
            overtaken = node.holder;
            let Some(next) = next else { break };
            place = next;
        }
        self.tree.advance(tokens);
        self.planned = 0;
        // If the text has overtaken a holder's leaf, give that peer the new root: its next step is
        // already on its way.
        if overtaken.is_some() {
            self.tree[NodeId::ROOT].holder = overtaken;
        }
    }

    /// Drops a peer's draft tokens, and all that follows them.
    pub(crate) fn forget(&mut self, peer: PeerId) {
        self.tree.keep(NodeId::ROOT, |node| node.by.is_none_or(|(author, _)| author.peer != peer));
        self.planned = 0;
    }
}

#[cfg(test)]
mod tests {
    use model::DraftToken;
    use protocol::{JobId, Position};

    use super::*;
    use crate::fixtures::{assert_near, spell, tokens};

    /// Merges steps, each a path and its draft tokens, that were made when the text was `version` long.
    fn merge(
        drafts: &mut DraftTree,
        text: &str,
        version: u32,
        steps: &[(&str, &str)],
    ) -> StepCounts {
        let step = |&(path, choices): &(&str, &str)| Step {
            path: tokens(path),
            choices: tokens(choices)
                .into_iter()
                .map(|token| DraftToken { token, confidence: 0.5 })
                .collect(),
        };
        let draft = Draft {
            job: JobId(0),
            version: Position(version),
            steps: steps.iter().map(step).collect(),
        };
        let (slot, window) = Default::default();
        let sender = Sender {
            author: Author { peer: PeerId(0), slot, window },
            reputation: &Reputation::referred(0.8),
            now: Instant::now(),
            allowance: &mut 8,
            choices: MAX_CHOICES,
            vocabulary_size: 123,
        };
        drafts.merge(&tokens(text), &draft, sender)
    }

    fn paths(drafts: &DraftTree) -> Vec<String> {
        drafts.tree.nodes().skip(1).map(|node| spell(&drafts.tree.path(node))).collect()
    }

    #[test]
    fn a_late_draft_keeps_the_tail_that_still_fits() {
        let mut drafts = DraftTree::default();
        let counts =
            merge(&mut drafts, "abc", 2, &[("", "cx"), ("c", "d"), ("x", "y"), ("cd", "ef")]);
        assert_eq!(paths(&drafts), ["d", "de", "df"]);
        assert_eq!(counts, StepCounts { merged: 2, late: 2, unwanted: 0 });
    }

    #[test]
    fn nothing_that_contradicts_the_text_is_left_for_a_pass() {
        let mut drafts = DraftTree::default();
        merge(&mut drafts, "ab", 2, &[("", "cx"), ("c", "d"), ("x", "y")]);
        drafts.reveal(&tokens("x"), |_, _| {});
        assert_eq!(paths(&drafts), ["y"]);
        drafts.reveal(&tokens("z"), |_, _| {});
        assert!(paths(&drafts).is_empty());
    }

    #[test]
    fn only_tokens_drafted_before_their_answer_are_scored() {
        let mut drafts = DraftTree::default();
        merge(
            &mut drafts,
            "abc",
            1,
            &[("", "b"), ("b", "c"), ("bc", "d"), ("bcd", "x"), ("bcdx", "f")],
        );
        assert_eq!(scores(&mut drafts, "def"), [(true, false), (false, false)]);
    }

    /// For each draft token that `text` decides: whether it was right, and whether it was in time.
    fn scores(drafts: &mut DraftTree, text: &str) -> Vec<(bool, bool)> {
        let mut scores = Vec::new();
        drafts.reveal(&tokens(text), |_, outcome| {
            if let Outcome::Token { right, in_time, .. } = outcome {
                scores.push((right, in_time));
            }
        });
        scores
    }

    #[test]
    fn a_token_that_came_after_its_pass_was_planned_was_not_in_time() {
        let mut drafts = DraftTree::default();
        merge(&mut drafts, "ab", 2, &[("", "c")]);
        drafts.mark_planned();
        merge(&mut drafts, "ab", 2, &[("c", "d")]);
        assert_eq!(scores(&mut drafts, "cd"), [(true, true), (true, false)]);
    }

    #[test]
    fn impossible_steps_and_steps_beyond_the_allowance_are_refused() {
        let mut drafts = DraftTree::default();
        assert_eq!(merge(&mut drafts, "ab", 3, &[("", "c")]).unwanted, 1);
        assert_eq!(
            merge(
                &mut drafts,
                "ab",
                2,
                &[("", "{"), ("", ""), ("", "cdefghijklmnopqrs"), ("q", "r")]
            )
            .unwanted,
            4
        );
        let chain: Vec<_> = (0..12).map(|depth| (&"aaaaaaaaaaaa"[..depth], "a")).collect();
        assert_eq!(
            merge(&mut drafts, "ab", 2, &chain),
            StepCounts { merged: 8, late: 0, unwanted: 4 }
        );
    }

    #[test]
    fn a_peer_cannot_grow_a_tree_beyond_its_bounds() {
        let (mut deep, mut wide) = (DraftTree::default(), DraftTree::default());
        (0..2 * MAX_DEPTH)
            .for_each(|depth| _ = merge(&mut deep, "", 0, &[(&"a".repeat(depth), "a")]));
        assert_eq!(paths(&deep).len(), MAX_DEPTH + 1);
        let mut next = 0;
        while let Some(node) = wide.tree.nodes().nth(next).filter(|_| next < 2 * MAX_TREE_NODES) {
            let path = spell(&wide.tree.path(node));
            match next % 2 {
                0 => _ = merge(&mut wide, "", 0, &[(&path, "abcd")]),
                _ => wide.add_own_step(&tokens(&path), tokens("abcd").into_iter().zip([0.2; 4])),
            }
            next += 1;
        }
        assert!((MAX_TREE_NODES - MAX_CHOICES..=MAX_TREE_NODES).contains(&wide.tree.len()));
    }

    #[test]
    fn a_peer_cannot_claim_more_than_certainty_for_one_steps_choices_together() {
        let mut drafts = DraftTree::default();
        merge(&mut drafts, "", 0, &[("", "abcd")]);
        assert_near(drafts.chances()[1..].iter().sum(), 1.0);
    }

    #[test]
    fn a_peer_alone_or_the_anchor_alone_can_fill_a_tree() {
        for is_own in [false, true] {
            let mut drafts = DraftTree::default();
            for next in 0..MAX_TREE_NODES / 2 {
                let Some(node) = drafts.tree.nodes().nth(next) else { break };
                let path = drafts.tree.path(node);
                if is_own {
                    drafts.add_own_step(&path, tokens("abcd").into_iter().zip([0.2; 4]));
                } else {
                    merge(&mut drafts, "", 0, &[(&spell(&path), "abcd")]);
                }
            }
            assert!((MAX_TREE_NODES - MAX_CHOICES..=MAX_TREE_NODES).contains(&drafts.tree.len()));
        }
    }
}
