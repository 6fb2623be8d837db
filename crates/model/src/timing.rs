//! A first estimate of what passes cost, from passes that are run before any stream is.

use std::time::Duration;

use crate::{BlockId, Clock, DraftNode, Model, Segment, Token, block_table};

/// A CPU's curve is flat while it waits for memory, and turns upwards somewhere among these.
const SIZES: [usize; 8] = [1, 4, 8, 12, 16, 24, 32, 64];
/// The first pass of a size also pays for its buffers.
const REPEATS: usize = 2;

/// For some sizes from 1 to 64, the time of a pass that computes logits for that many tokens, with
/// an empty cache. Uses the first blocks, and leaves them empty.
pub fn time_passes(model: &mut dyn Model, clock: &Clock) -> Vec<(usize, Duration)> {
    let blocks: Vec<BlockId> = block_table(model, 0, SIZES[SIZES.len() - 1]);
    let mut time = |tokens: usize| {
        let node = |index: usize| DraftNode { token: Token(0), parent: index.checked_sub(1) };
        let drafts = (0..tokens - 1).map(node).collect();
        let segment = Segment {
            blocks: blocks.clone(),
            cached: 0,
            tokens: vec![Token(0)],
            drafts,
            samples: true,
        };
        clock.time(model, |model| model.forward(&[segment])).1
    };
    let best = |tokens| (tokens, (0..REPEATS).map(|_| time(tokens)).min().unwrap_or_default());
    let times = SIZES.map(best).to_vec();
    blocks.into_iter().for_each(|block| model.free(block));
    times
}
