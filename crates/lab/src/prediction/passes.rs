//! Times real models' passes as an anchor would run them: with a KV cache of a typical length for
//! each stream, and with the sampling that follows.

use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use cost::Curve;
use model::{BatchDraftModel, BlockId, DraftNode, Model, Sampling, Segment, SequenceId, Token};
use serde::{Deserialize, Serialize};

use super::recording::draft_after;

/// Each size of pass is timed this often.
const ROUNDS: usize = 12;
/// The draft tokens that each stream has when their cost is measured.
const DRAFTS: usize = 3;
/// The most streams whose KV caches are filled, which bounds the time and memory of measuring. The
/// times of larger passes are extrapolated.
const MOST_STREAMS: usize = 64;
const SAMPLING: Sampling =
    Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

/// The load that passes are timed for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub(crate) prompt_tokens: usize,
    pub(crate) reply_tokens: usize,
    /// The most streams that one anchor will have.
    pub(crate) streams: usize,
}

impl Shape {
    pub(crate) const PROMPT_TOKENS: RangeInclusive<i64> = 32..=4000;
    pub(crate) const REPLY_TOKENS: RangeInclusive<i64> = 16..=1000;

    /// What a stream has cached halfway through its reply.
    pub(crate) fn context_tokens(self) -> usize {
        self.prompt_tokens + self.reply_tokens / 2
    }
}

/// Times passes over these real `texts`, since a mixture of experts reads more weights for tokens that differ
/// more. Leaves the model's cache full of them.
pub(crate) fn time_target(model: &mut dyn Model, shape: Shape, texts: &[Vec<Token>]) -> Curve {
    let shape = Shape { streams: shape.streams.min(MOST_STREAMS), ..shape };
    let full_blocks = shape.context_tokens().div_ceil(model.block_tokens());
    let cached = full_blocks * model.block_tokens();
    let largest = (shape.streams.max(8) * (1 + DRAFTS)).next_power_of_two();
    let distinct = shape.streams.min(texts.len());
    let text = |stream: usize, positions: Range<usize>| -> Vec<Token> {
        let text = &texts[stream % distinct];
        positions.map(|position| text[position % text.len()]).collect()
    };
    // Passes with more streams than the load has share its full blocks, which saves memory.
    let segment = |stream: usize, position: usize, drafts: usize| {
        let shared = stream % shape.streams * full_blocks;
        let blocks = (shared..shared + full_blocks).chain([shape.streams * full_blocks + stream]);
        let chain = (0..).zip(text(stream, position + 1..position + 1 + drafts));
        let node = |(depth, token): (usize, _)| DraftNode { token, parent: depth.checked_sub(1) };
        Segment {
            blocks: blocks.map(|block| BlockId(block as u32)).collect(),
            cached,
            tokens: text(stream, position..position + 1),
            drafts: chain.map(node).collect(),
            samples: true,
        }
    };
    let prefill = |stream, tokens| {
        [Segment { cached: 0, tokens: text(stream, 0..tokens), ..segment(stream, 0, 0) }]
    };

    let prompt_time =
        mean((0..5).map(|it| run(model, &prefill(it % distinct, shape.prompt_tokens))));
    // This comes last, since a block that a shorter prompt has overwritten is no longer full.
    for stream in 0..distinct {
        run(model, &prefill(stream, cached));
    }
    for block in distinct * full_blocks..shape.streams * full_blocks {
        let copy = model.export(BlockId((block % (distinct * full_blocks)) as u32));
        model.import(BlockId(block as u32), &copy).expect("a model takes its own blocks");
    }
    let mut position = cached;
    let mut pass = |streams: usize, drafts| {
        let next = |stream| {
            position += 1;
            segment(stream, position, drafts)
        };
        run(model, &(0..streams).map(next).collect::<Vec<_>>())
    };
    let mut curve = measure(largest, |streams| pass(streams, 0));
    let streams = largest / (1 + DRAFTS);
    // The machine's speed may have drifted since the curve was timed, so this pass takes turns with one of those.
    let pairs = Vec::from_iter((0..ROUNDS).map(|_| [pass(streams, DRAFTS), pass(largest, 0)]));
    let [drafted, plain] = [0, 1].map(|kind| mean(pairs.iter().map(|pair| pair[kind])));
    let time = curve.pass(largest, 0, 0).mul_f64(drafted.div_duration_f64(plain));
    curve.fit_drafts(streams, streams * DRAFTS, time);
    curve.fit_prompts(shape.prompt_tokens, prompt_time);
    curve
}

/// Runs a pass, and samples as if every draft token were right.
fn run(model: &mut dyn Model, batch: &[Segment]) -> Duration {
    let began = Instant::now();
    model.forward(batch);
    model.verify_each(batch, &|index, logits| {
        let path = Vec::from_iter(0..batch[index].drafts.len());
        for node in [None].into_iter().chain(path.iter().copied().map(Some)) {
            SAMPLING.sample(&logits.after(node), 0);
        }
        path
    });
    model.synchronize();
    began.elapsed()
}

/// Leaves the model's cache empty.
pub(crate) fn time_draft_model(model: &mut dyn BatchDraftModel, shape: Shape) -> Curve {
    let largest = shape.streams.clamp(4, MOST_STREAMS).next_power_of_two();
    let mut pass = |sequences: Range<usize>, tokens: usize| {
        let segment = |id| draft_after(id as u64, &any_text(id..id + tokens));
        let (batch, began) = (sequences.map(segment).collect::<Vec<_>>(), Instant::now());
        model.forward(&batch);
        let mut samplers: Vec<_> = batch.iter().map(|_| SAMPLING.into()).collect();
        model.all_candidates(samplers.iter_mut().collect());
        model.synchronize();
        began.elapsed()
    };
    let prompt_time = mean((0..largest).map(|id| pass(id..id + 1, shape.prompt_tokens)));
    pass(0..largest, shape.reply_tokens.div_ceil(2));
    let mut curve = measure(largest, |streams| pass(0..streams, 1));
    curve.fit_prompts(shape.prompt_tokens, prompt_time);
    (0..largest as u64).for_each(|id| model.free(SequenceId(id)));
    curve
}

/// Times passes of 1, 2, 3, 4, 6, 8, 12 and so on up to `largest` streams. The sizes take turns, so
/// that a moment's disturbance cannot spoil every timing of one of them.
///
/// A reply waits for the slow passes too, but any size might have met a disturbance. So each size's time
/// is its median, raised by the share that disturbances added to all the passes together.
fn measure(largest: usize, mut pass: impl FnMut(usize) -> Duration) -> Curve {
    let is_timed = |size: &usize| matches!(size >> size.trailing_zeros(), 1 | 3);
    let sizes: Vec<usize> = (1..=largest).filter(is_timed).collect();
    let rounds: Vec<Vec<Duration>> =
        (0..ROUNDS).map(|_| sizes.iter().map(|&size| pass(size)).collect()).collect();
    let times = |at: usize| rounds.iter().map(move |round| round[at]);
    let medians = Vec::from_iter((0..sizes.len()).map(|at| median(times(at).collect())));
    let means: Duration = (0..sizes.len()).map(|at| mean(times(at))).sum();
    let disturbance = means.div_duration_f64(medians.iter().sum());
    let mut curve = Curve::new(sizes.into_iter().zip(medians));
    curve.stretch(disturbance);
    curve
}

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times[times.len() / 2]
}

/// Leaves out the first, which also pays for its buffers.
fn mean(times: impl Iterator<Item = Duration>) -> Duration {
    let times: Vec<_> = times.collect();
    times[1..].iter().sum::<Duration>() / (times.len() - 1) as u32
}

/// Tokens that every vocabulary has.
fn any_text(positions: Range<usize>) -> Vec<Token> {
    positions.map(|position| Token((32 + 37 * position % 223) as u32)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stalled_pass_lengthens_every_size_a_little() {
        let mut passes = 0;
        let curve = measure(4, |streams| {
            passes += 1;
            Duration::from_millis(10 * streams as u64 + if passes == 10 { 110 } else { 0 })
        });
        let ms = |streams| (1e3 * curve.pass(streams, 0, 0).as_secs_f64()).round();
        assert_eq!([1, 2, 3, 4].map(ms), [11.0, 22.0, 33.0, 44.0]);
    }
}
