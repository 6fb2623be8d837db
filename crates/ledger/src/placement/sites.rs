//! What placement does differently when the anchors are on several sites.
//!
//! Tokens cross sites, but KV blocks never do: they are thousands of times as large. So a lost site takes
//! its streams' standbys with it, and the other sites prefill those streams again. Only an anchor that is
//! alone on its site has standbys elsewhere, which compute the blocks themselves as its streams run.

use std::collections::BTreeMap;

use protocol::AnchorId;

use crate::state::{Anchor, Running, State};

/// An anchor gives peers to one on another site only while that has under this fraction of its share. A
/// peer dials the nearest anchor, and from further away its drafts come later.
pub(super) const FAR_SHARE_OF_PEERS: f32 = 2.0 / 3.0;
/// A stream leaves a site on which it has lost this many owners since its last token. One more would make
/// it a [suspect](super::crashing_streams).
const LOSSES_TO_LEAVE: usize = 2;

pub(crate) fn are_apart(state: &State, one: AnchorId, other: AnchorId) -> bool {
    let both = state.anchors().get(one).zip(state.anchors().get(other));
    both.is_some_and(|(one, other)| one.member.site.is_apart_from(&other.member.site))
}

/// The most that the loss of a site would take from the sum of the anchors' `size`. It is zero if there is
/// only one site, since nothing would then be left to provide for.
pub(super) fn largest_site<'a>(
    anchors: impl Iterator<Item = &'a Anchor>,
    size: fn(&Anchor) -> u64,
) -> u64 {
    let mut sizes = BTreeMap::<_, u64>::new();
    for anchor in anchors.filter(|anchor| anchor.member.site.is_named()) {
        let sum = sizes.entry(&anchor.member.site).or_default();
        *sum = sum.saturating_add(size(anchor));
    }
    sizes.values().max().filter(|_| sizes.len() > 1).map_or(0, |&largest| largest)
}

/// Whether `anchor` is on a site that seems to have been lost under the stream. A site's anchors are
/// evicted a moment apart, and a stream would otherwise be given to each of them in turn.
pub(super) fn is_on_failing_site(state: &State, stream: &Running, anchor: AnchorId) -> bool {
    stream.crashes.count(|loss| loss.is_recent && !are_apart(state, loss.anchor, anchor))
        >= LOSSES_TO_LEAVE
}
