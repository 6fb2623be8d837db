//! A first estimate of what passes cost, from passes that are run before any stream is.

use std::time::Duration;

use crate::{Clock, DraftNode, Model, Segment, Token, block_table, noise};

/// The sizes of pass to time, in tokens. The range is wide enough to show where a dense model's
/// cost turns upwards, and where that of a mixture of experts flattens.
const SIZES: [usize; 9] = [1, 2, 4, 8, 16, 32, 64, 128, 256];
/// If twice the tokens take this many times as long, arithmetic is the limit. The larger passes then lie on
/// the same line, and timing them would only delay the start. That must show twice in a row: after one disturbed
/// pass, a mixture's anchor would take large passes to be dear, and so never run one and learn better.
const PROPORTIONAL_GROWTH: f64 = 1.8;
/// A mixture's cost also grows like that at first, while each token brings new experts to be read.
const LEAST_PROPORTIONAL: usize = 32;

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
    let is_proportional = |half: Duration, whole| whole >= half.mul_f64(PROPORTIONAL_GROWTH);
    let mut times: Vec<(usize, Duration)> = Vec::new();
    for size in SIZES {
        let time = match times[..] {
            [.., (_, earliest), (_, earlier), (tokens, last)]
                if tokens >= LEAST_PROPORTIONAL
                    && is_proportional(earliest, earlier)
                    && is_proportional(earlier, last) =>
            {
                last + (last - earlier) * 2
            }
            // The first pass of a size also allocates its buffers, and any pass may be disturbed.
            _ => time(size).min(time(size)),
        };
        times.push((size, time));
    }
    blocks.into_iter().for_each(|block| model.free(block));
    times
}
