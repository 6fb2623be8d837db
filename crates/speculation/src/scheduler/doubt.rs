//! What verifying a peer's token is worth beyond the pass that does it.
//!
//! A pass that verifies a token also yields the token after it. If the peer was unsure of that one, the pass
//! has carried the stream over a place at which the peer's draft would probably have broken. If the peer was
//! sure, a later pass would have had that token from the peer anyway.

use std::iter::successors;

use super::offers::Offer;
use crate::constants::passes::{DOUBT_LOOKAHEAD, DOUBTED_WORTH, SLIGHT_DOUBT, SURE_WORTH};
use crate::peers::constants::trust::GOOD_ACCURACY;
use crate::tree::{NodeId, Tree};

/// How often the likeliest draft token at one place is wrong, on this anchor.
#[derive(Clone, Copy)]
pub(super) struct UsualDoubt(f32);

impl UsualDoubt {
    /// The mean over the streams' next tokens. A good draft model's figure counts as one more, so that a
    /// lone stream is not compared only with itself.
    pub(super) fn of<'a>(trees: impl Iterator<Item = &'a Tree<Offer>>) -> Self {
        let chances = trees.filter_map(|tree| Some(tree[likeliest(tree, NodeId::ROOT)?].chance));
        let (sum, count) =
            chances.fold((GOOD_ACCURACY, 1.0), |(sum, count), chance| (sum + chance, count + 1.0));
        Self(1.0 - sum / count)
    }

    /// What the token that verifying `node` yields is worth, if an ordinary one is worth 1. A sure token may
    /// lead to a doubtful one, so this is the best mean over any run of likeliest tokens from there.
    pub(super) fn worth_of_verifying(self, tree: &Tree<Offer>, node: NodeId) -> f32 {
        // The anchor's own drafts last for one pass only.
        if tree[node].is_own {
            return 1.0;
        }
        let run = successors(Some(likeliest(tree, node)), |&next| Some(likeliest(tree, next?)));
        let (mut best, mut sum, mut reached) = (0.0_f32, 0.0, 1.0);
        for (length, next) in (1..=DOUBT_LOOKAHEAD).zip(run) {
            let doubt = next.map_or(self.0, |next| 1.0 - tree[next].chance);
            let surprise = 1.0 + (doubt - self.0) / self.0.max(SLIGHT_DOUBT);
            sum += reached * (SURE_WORTH + (1.0 - SURE_WORTH) * surprise).min(DOUBTED_WORTH);
            best = best.max(sum / length as f32);
            reached *= 1.0 - doubt;
        }
        best
    }
}

fn likeliest(tree: &Tree<Offer>, parent: NodeId) -> Option<NodeId> {
    let children = tree.children(parent).map(|(child, _)| child);
    children.max_by(|&a, &b| tree[a].chance.total_cmp(&tree[b].chance))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{assert_near, tokens};
    use crate::scheduler::tests::offers;

    fn worth_of_a(doubt: UsualDoubt, paths: &[(&str, f32)]) -> f32 {
        let tree = offers(paths);
        doubt.worth_of_verifying(&tree, tree.find(&tokens("a")).unwrap())
    }

    #[test]
    fn a_token_is_worth_more_the_less_sure_its_peer_is_of_what_follows() {
        let worth = |paths| worth_of_a(UsualDoubt(0.2), paths);
        assert_near(worth(&[("a", 0.9)]), 1.0);
        assert_near(worth(&[("a", 0.9), ("ab", 0.4)]), DOUBTED_WORTH);
        assert_near(worth(&[("a", 0.9), ("ab", 1.0)]), (SURE_WORTH + 1.0) / 2.0);
    }

    #[test]
    fn sure_tokens_are_ordinary_where_every_peer_is_nearly_always_right() {
        let sure = [("a", 0.98), ("ab", 0.98), ("abc", 0.98)];
        assert_near(worth_of_a(UsualDoubt::of(vec![offers(&sure); 400].iter()), &sure), 1.0);
    }
}
