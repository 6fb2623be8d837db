//! All the draft tokens that are on offer for one stream, from every source, as one tree.

use std::cell::RefCell;
use std::collections::BTreeMap;

use model::Token;
use protocol::StreamId;
use protocol::drafting::{MAX_CHOICES, MAX_DEPTH};

use crate::kv_cache::TableId;
use crate::own_drafts::OwnDrafts;
use crate::peers::{Node, PeerId, Peers};
use crate::stream::Stream;
use crate::tree::{NodeId, Tree};

/// One draft token.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Offer {
    /// The chance that it is right, if its parent is.
    pub(super) chance: f32,
    /// The peer that offered it first, or `None` if the anchor did. A forced token is always the anchor's.
    pub(super) peer: Option<PeerId>,
    /// The anchor has offered it and all the tokens before it, so it owes nothing to a peer.
    pub(super) is_own: bool,
    /// The anchor's own draft model has drafted the token after it.
    pub(super) is_extended_by_anchor: bool,
    /// It would pay, but a limit keeps it out of the next pass.
    pub(super) is_barred: bool,
}

/// The offers that have been gathered since the last pass of the target model. They are weighed again after each
/// pass of the draft model, while the model waits, so only what that pass has drafted is added to them.
#[derive(Debug, Default)]
pub(super) struct OfferCache(RefCell<BTreeMap<StreamId, Gathered>>);

#[derive(Debug)]
struct Gathered {
    basis: Basis,
    /// How many of the anchor's own steps the tree has.
    own_steps: usize,
    /// `None` while it is in use.
    tree: Option<Tree<Offer>>,
}

/// What the anchor's own drafts were laid over. If any of it changes, the offers are gathered afresh.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Basis {
    table: Option<TableId>,
    text_tokens: usize,
    forced_tokens: usize,
    peers_nodes: Option<usize>,
}

impl OfferCache {
    /// What [`gather`] would give.
    pub(super) fn take(&self, stream: &Stream, peers: &Peers, own: &OwnDrafts) -> Tree<Offer> {
        let best = peers.of(stream).best_tree();
        let basis = Basis {
            table: stream.table(),
            text_tokens: stream.text.len(),
            forced_tokens: stream.sampler.forced().len(),
            peers_nodes: best.map(|(tree, _)| tree.len()),
        };
        let latest = Gathered { basis, own_steps: own.steps(stream).len(), tree: None };
        let mut all = self.0.borrow_mut();
        match all.insert(stream.id, latest) {
            Some(Gathered { basis: earlier, own_steps, tree: Some(mut tree) })
                if earlier == basis =>
            {
                add_own_steps(&mut tree, own.steps(stream).skip(own_steps));
                tree
            }
            _ => lay_over(copy_of(best), stream, Some(own)),
        }
    }

    /// Keeps a tree that [`Self::take`] gave out, for the next time.
    pub(super) fn put_back(&mut self, stream: &Stream, mut tree: Tree<Offer>) {
        tree.nodes().for_each(|node| tree[node].is_barred = false);
        self.0.get_mut().entry(stream.id).and_modify(|gathered| gathered.tree = Some(tree));
    }

    pub(super) fn forget(&mut self, stream: &Stream) {
        self.0.get_mut().remove(&stream.id);
    }
}

/// The peers' best tree, with the anchor's own drafts and the tokens that a grammar forces laid over it.
pub(super) fn gather(stream: &Stream, peers: &Peers, own: Option<&OwnDrafts>) -> Tree<Offer> {
    lay_over(copy_of(peers.of(stream).best_tree()), stream, own)
}

/// The offers in a tree of peers' drafts, from its node for the end of the text on.
fn copy_of(drafts: Option<(&Tree<Node>, NodeId)>) -> Tree<Offer> {
    let offer = |node: &Node| Offer { chance: node.chance, peer: node.peer(), ..Offer::default() };
    drafts.map(|(tree, end)| tree.subtree(end, offer)).unwrap_or_default()
}

/// What would be on offer if the stream had no peers.
pub(super) fn gather_without_peers(stream: &Stream, own: Option<&OwnDrafts>) -> Tree<Offer> {
    lay_over(Tree::default(), stream, own)
}

fn lay_over(mut tree: Tree<Offer>, stream: &Stream, own: Option<&OwnDrafts>) -> Tree<Offer> {
    tree[NodeId::ROOT].is_own = true;
    let mut place = NodeId::ROOT;
    for token in stream.sampler.forced().into_iter().take(MAX_DEPTH) {
        overrule(&mut tree, place, [(token, 1.0)].into_iter());
        place = tree.grow(place, token);
        // Peers' tokens are verified less deeply, so a peer must not make this one its own by echoing it.
        tree[place].peer = None;
    }
    add_lookup(&mut tree, stream.lookup.offers());
    own.inspect(|own| add_own_steps(&mut tree, own.steps(stream)));
    tree
}

/// Adds a chain of tokens that were looked up. Each is believed only if it is likelier than any other token at
/// its place, since a drafter has read the same text.
fn add_lookup(tree: &mut Tree<Offer>, chain: impl Iterator<Item = (Token, f32)>) {
    let mut place = NodeId::ROOT;
    for (token, chance) in chain {
        if tree.children(place).all(|(child, _)| tree[child].chance < chance) {
            overrule(tree, place, [(token, chance)].into_iter());
        }
        let Some(child) = tree.child(place, token) else { return };
        place = child;
    }
}

fn add_own_steps<'a>(
    tree: &mut Tree<Offer>,
    steps: impl ExactSizeIterator<Item = (&'a [Token], impl Iterator<Item = (Token, f32)>)>,
) {
    tree.reserve(steps.len() * MAX_CHOICES);
    for (path, choices) in steps {
        // The peer's token that this step follows may have gone since, with its peer.
        let Some(place) = tree.find(path) else { continue };
        tree[place].is_extended_by_anchor = true;
        overrule(tree, place, choices);
    }
}

/// Gives `place` these children, at these chances. Any others share the chance that is left over.
fn overrule(tree: &mut Tree<Offer>, place: NodeId, children: impl Iterator<Item = (Token, f32)>) {
    let mut others: Vec<NodeId> = tree.children(place).map(|(child, _)| child).collect();
    let mut unclaimed = 1.0_f32;
    for (token, chance) in children {
        let child = tree.grow(place, token);
        others.retain(|&other| other != child);
        tree[child].is_own = tree[place].is_own;
        tree[child].chance = chance.min(unclaimed);
        unclaimed -= tree[child].chance;
    }
    others.into_iter().for_each(|other| tree[other].chance *= unclaimed);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use protocol::serving::DraftSource;

    use super::*;
    use crate::fixtures::{assert_near, owned, spell, tokens};
    use crate::peers::scene::Scene;
    use crate::verify::source_of;

    /// A peer offers "a" or "b", and then "c" after "a". The anchor has drafted `choices` after `path`.
    fn offers(path: &str, choices: &[(char, f32)]) -> impl Fn(&str) -> Option<Offer> + use<> {
        let (mut scene, mut own) = (Scene::new(1), OwnDrafts::new(10_000));
        let peer = scene.hire(0);
        scene.draft(peer, &[("", "ab"), ("a", "c")]);
        let stream = &scene.streams[&StreamId(0)];
        own.add_step(stream, path, choices);
        let tree = gather(stream, &scene.peers, Some(&own));
        move |path| tree.find(&tokens(path)).map(|node| tree[node])
    }

    #[test]
    fn the_anchor_can_go_on_from_a_peers_draft_and_each_token_keeps_its_first_source() {
        let offer = offers("a", &[('c', 0.8), ('d', 0.2)]);
        let sources = ["a", "ac", "ad"].map(|path| source_of(offer(path).unwrap().peer));
        assert_eq!(sources, [DraftSource::Peer, DraftSource::Peer, DraftSource::Anchor]);
        assert_eq!(["", "a"].map(|path| offer(path).unwrap().is_extended_by_anchor), [false, true]);
    }

    #[test]
    fn where_they_disagree_the_anchor_is_believed_and_the_peer_has_the_chance_that_is_left() {
        let (before, after) = (offers("a", &[]), offers("", &[('x', 0.9)]));
        let left = 1.0 - after("x").unwrap().chance;
        assert!(left < 0.5);
        assert_near(after("a").unwrap().chance, left * before("a").unwrap().chance);
        assert_eq!(after("ac").unwrap().chance, before("ac").unwrap().chance);
    }

    #[test]
    fn the_chances_of_one_places_tokens_never_add_up_to_more_than_one() {
        let offer = offers("", &[('x', 1.0), ('y', 1.0), ('a', 1.0)]);
        assert_near(["x", "y", "a", "b"].map(|it| offer(it).unwrap().chance).iter().sum(), 1.0);
    }

    #[test]
    fn forced_tokens_stay_the_anchors_when_a_peer_echoes_them() {
        let (mut scene, mut stream) = (Scene::new(0), owned(0, 20));
        Arc::make_mut(&mut stream.request).processors.grammar = Some(r#"start: "~^~^~^""#.into());
        scene.add_stream(stream);
        let peer = scene.hire(0);
        scene.draft(peer, &[("", "~"), ("~", "^")]);
        let stream = &scene.streams[&StreamId(0)];
        assert!(stream.sampler.lend(|sampler| sampler.can_sample()));
        assert!(spell(&stream.sampler.forced()).starts_with("~^"));
        let tree = gather(stream, &scene.peers, None);
        let source = |path| tree.find(&tokens(path)).map(|node| source_of(tree[node].peer));
        assert_eq!(["~", "~^"].map(source), [Some(DraftSource::Anchor); 2]);
    }

    #[test]
    fn cached_offers_equal_fresh_ones_whoever_has_drafted_meanwhile() {
        let (mut scene, mut own) = (Scene::new(1), OwnDrafts::new(10_000));
        let (peer, mut cache) = (scene.hire(0), OfferCache::default());
        for (is_own, path, token) in [
            (true, "", 'a'),
            (false, "", 'b'),
            (true, "b", 'c'),
            (true, "a", 'd'),
            (false, "b", 'e'),
        ] {
            match is_own {
                true => own.add_step(&scene.streams[&StreamId(0)], path, &[(token, 0.5)]),
                false => scene.draft(peer, &[(path, &token.to_string())]),
            }
            let stream = &scene.streams[&StreamId(0)];
            let mut cached = cache.take(stream, &scene.peers, &own);
            let fresh = gather(stream, &scene.peers, Some(&own));
            assert_eq!(format!("{cached:?}"), format!("{fresh:?}"));
            let newest = cached.find(&tokens(&format!("{path}{token}"))).unwrap();
            cached[newest].is_barred = true;
            cache.put_back(stream, cached);
        }
    }

    #[test]
    fn a_token_that_was_looked_up_is_the_anchors_own_only_where_it_is_the_likeliest() {
        let mut tree = crate::scheduler::tests::offers(&[("a", 0.5), ("ab", 0.8)]);
        tree[NodeId::ROOT].is_own = true;
        add_lookup(&mut tree, tokens("abc").into_iter().zip([0.9, 0.3, 0.6]));
        let offer = |path| tree[tree.find(&tokens(path)).unwrap()];
        let offers = ["a", "ab", "abc"].map(|path| (offer(path).chance, offer(path).is_own));
        assert_eq!(offers, [(0.9, true), (0.8, false), (0.6, false)]);
    }

    #[test]
    fn a_step_is_dropped_if_the_token_that_it_follows_has_gone() {
        assert!(offers("z", &[('x', 0.9)])("z").is_none());
    }
}
