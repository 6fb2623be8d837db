//! Where a pass puts each draft token's keys and values, and its logits.
//!
//! The first child of a tree's root, its own first child and so on are written straight into the
//! block table, as if they were text. The scheduler lists the likeliest drafts first, so most of the
//! accepted tokens are already in their places. The other nodes wait in the scratch space. A recurrent
//! model must tell its text from its drafts, so all its nodes wait there.

use std::borrow::Cow;

use cpu::{BLOCK_TOKENS, Input, KvCache, Slot};
use model::{BlockId, Segment};

/// Where the last pass left one segment's results.
pub(super) struct Output {
    table: Vec<BlockId>,
    /// The tokens cached, up to the end of the segment's own.
    known: usize,
    /// The scratch slot of each draft node, or `None` for one that is in the table.
    slots: Vec<Option<usize>>,
    /// The index, among the pass's logits, of those that follow its first draft node. The logits
    /// that follow its own tokens come just before.
    first_logits: usize,
}

/// The cache's blocks that make up some of the scheduler's, each of which is a whole span.
pub(super) fn blocks<'a>(cache: &KvCache, spans: &'a [BlockId]) -> Cow<'a, [BlockId]> {
    match (cache.span_tokens() / BLOCK_TOKENS) as u32 {
        1 => spans.into(),
        each => spans.iter().flat_map(|it| it.0 * each..(it.0 + 1) * each).map(BlockId).collect(),
    }
}

/// The inputs of a pass, and an [`Output`] for each of its segments. `tables` has each one's [`blocks`].
pub(super) fn place<'a>(
    batch: &'a [Segment],
    tables: &'a [Cow<[BlockId]>],
    is_recurrent: bool,
) -> (Vec<Input<'a>>, Vec<Output>) {
    let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
    let (mut used_slots, mut first_logits) = (0, 0);
    for segment in order(batch) {
        let (Segment { cached, tokens, drafts, samples, .. }, table) =
            (&batch[segment], &tables[segment]);
        inputs.extend(Input::text(table, *cached, tokens, *samples));
        let (known, first_node) = (cached + tokens.len(), inputs.len());
        let mut last_in_table = None;
        for (index, node) in drafts.iter().enumerate() {
            let parent: Option<&Input> = node.parent.map(|parent| &inputs[first_node + parent]);
            let (mut prefix, mut path) =
                parent.map_or((known, Vec::new()), |it| (it.prefix, it.path.clone()));
            if node.parent == last_in_table && !is_recurrent {
                (last_in_table, prefix) = (Some(index), prefix + 1);
            } else {
                path.push(used_slots);
                used_slots += 1;
            }
            inputs.push(Input { token: node.token, table, prefix, path, wants_logits: true });
        }
        first_logits += usize::from(*samples);
        let slots = inputs[first_node..].iter().map(|node| node.path.last().copied()).collect();
        outputs.push((segment, Output { table: table.to_vec(), known, slots, first_logits }));
        first_logits += drafts.len();
    }
    outputs.sort_unstable_by_key(|&(segment, _)| segment);
    (inputs, outputs.into_iter().map(|(_, output)| output).collect())
}

/// The segments with the most tokens go in the middle. Those with few read the most of the KV cache for each
/// token, so each half of the pass then reads about as much, and can do so while the other half multiplies.
fn order(batch: &[Segment]) -> Vec<usize> {
    let mut rising = Vec::from_iter(0..batch.len());
    rising.sort_by_key(|&segment| batch[segment].tokens.len() + batch[segment].drafts.len());
    let falling = rising.iter().skip(1).step_by(2).rev();
    rising.iter().step_by(2).chain(falling).copied().collect()
}

impl Output {
    /// The index, among the pass's logits, of those after a draft node or after the segment's tokens.
    pub(super) fn logits_index(&self, after: Option<usize>) -> usize {
        after.map_or_else(|| self.first_logits - 1, |node| self.first_logits + node)
    }

    /// Its table, and the length of its text once a path of `depth` draft nodes has been kept.
    pub(super) fn text(&self, depth: usize) -> (&[BlockId], usize) {
        (&self.table, self.known + depth)
    }

    /// The copies, from the scratch space to the table, that keeping a path of draft nodes takes.
    pub(super) fn moves(&self, path: &[usize]) -> impl Iterator<Item = (Slot, Slot)> {
        (self.known..).zip(path).filter_map(|(position, &node)| {
            Some((Slot::in_scratch(self.slots[node]?), Slot::in_table(&self.table, position)))
        })
    }
}

#[cfg(test)]
mod tests {
    use model::Token;

    use super::*;

    #[test]
    fn a_prompt_is_placed_between_two_halves_of_the_decoding_streams() {
        let batch = [1, 1, 1, 1, 9].map(|length| {
            let (tokens, drafts) = (vec![Token(0); length], Vec::new());
            Segment { blocks: Vec::new(), cached: 0, tokens, drafts, samples: true }
        });
        assert_eq!(order(&batch), [0, 2, 4, 3, 1]);
    }
}
