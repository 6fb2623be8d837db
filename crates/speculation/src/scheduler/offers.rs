//! All the draft tokens that are on offer for one stream, from every source, as one tree.

use model::Token;
use protocol::drafting::MAX_DEPTH;
use protocol::serving::DraftSource;

use crate::own_drafts::OwnDrafts;
use crate::peers::Peers;
use crate::stream::Stream;
use crate::tree::{NodeId, Tree};

/// One draft token.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Offer {
    /// The chance that it is right, if its parent is.
    pub(super) chance: f32,
    /// Who offered it first.
    pub(super) source: Option<DraftSource>,
    /// The anchor's own draft model has drafted the token after it.
    pub(super) is_extended_by_anchor: bool,
}

/// The peers' best tree, with the anchor's own drafts and the tokens that a grammar forces laid over it.
pub(super) fn gather(stream: &Stream, peers: &Peers, own: Option<&OwnDrafts>) -> Tree<Offer> {
    let mut tree = peers.of(stream).best_tree().tree().map(|node| Offer {
        chance: node.chance,
        source: Some(node.source()),
        is_extended_by_anchor: false,
    });
    let mut place = NodeId::ROOT;
    for token in stream.sampler.forced().into_iter().take(MAX_DEPTH) {
        overrule(&mut tree, place, [(token, 1.0)].into_iter());
        place = tree.grow(place, token);
    }
    let Some(own) = own else { return tree };
    for (path, choices) in own.steps(stream) {
        // The peer's token that this step follows may have gone since, with its peer.
        let Some(place) = tree.find(path) else { continue };
        tree[place].is_extended_by_anchor = true;
        overrule(&mut tree, place, choices);
    }
    tree
}

/// Gives `place` these children, at these chances. Any others share the chance that is left over.
fn overrule(tree: &mut Tree<Offer>, place: NodeId, children: impl Iterator<Item = (Token, f32)>) {
    let mut others: Vec<NodeId> = tree.children(place).map(|(child, _)| child).collect();
    let mut unclaimed = 1.0_f32;
    for (token, chance) in children {
        let child = tree.grow(place, token);
        others.retain(|&other| other != child);
        tree[child].source.get_or_insert(DraftSource::Anchor);
        tree[child].chance = chance.min(unclaimed);
        unclaimed -= tree[child].chance;
    }
    others.into_iter().for_each(|other| tree[other].chance *= unclaimed);
}
