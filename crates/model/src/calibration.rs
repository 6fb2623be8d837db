//! A first estimate of what passes cost, from passes that are run before any stream is.

use std::time::Duration;

use crate::{Clock, DraftNode, Model, Segment, Token, block_table, noise};

/// The sizes of pass to time, in tokens. The range is wide enough to show where a dense model's
/// cost turns upwards, and where that of a mixture of experts flattens.
const SIZES: [usize; 9] = [1, 2, 4, 8, 16, 32, 64, 128, 256];

/// For each of several sizes, the time of a pass that computes logits for that many tokens, with an
/// empty cache. Uses the first blocks, and leaves them empty.
pub fn time_passes(model: &mut dyn Model, clock: &Clock) -> Vec<(usize, Duration)> {
    let blocks = block_table(model, 0, 2);
    let vocabulary_size = model.tokenizer().vocabulary_size();
    // Use varied tokens, so that a mixture of experts routes them to different experts.
    let token = |index: usize| Token(noise::hash(0, index as u64) as u32 % vocabulary_size);
    let mut time = |size: usize| {
        let drafts =
            (1..size).map(|index| DraftNode { token: token(index), parent: None }).collect();
        let (blocks, tokens) = (blocks.clone(), vec![token(0)]);
        let began = clock.now();
        model.forward(&[Segment { blocks, cached: 0, tokens, drafts, samples: true }]);
        clock.now() - began
    };
    // Time each size twice and keep the quicker: the first pass of a size also allocates its
    // buffers, and any pass may be disturbed.
    let first = SIZES.map(&mut time);
    let best = SIZES.into_iter().zip(first).map(|(size, first)| (size, first.min(time(size))));
    let times = best.collect();
    blocks.into_iter().for_each(|block| model.free(block));
    times
}
