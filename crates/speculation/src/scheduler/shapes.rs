//! What each shape of pass costs, for a model whose cost is no straight line: its kernels may do
//! four tokens sooner than three.

use std::collections::BTreeMap;

/// How far one pass moves what is believed of its shape.
const LEARNING_RATE: f64 = 0.15;
/// A shape that has not been used for this many passes is tried afresh, in case it was unlucky.
const MEMORY_PASSES: u64 = 500;

/// How much dearer than the straight line each shape of pass has proved.
///
/// A shape with guesses is remembered as a multiple of the plain one. Otherwise, when the machine
/// slows down, every shape that has not been timed since would look like a bargain.
#[derive(Debug, Default)]
pub(super) struct Shapes {
    timings: BTreeMap<(usize, usize), Timing>,
    passes: u64,
}

#[derive(Debug)]
struct Timing {
    ratio: f64,
    samples: u32,
    last_pass: u64,
}

impl Shapes {
    /// For a pass in which each of `streams` has `depth` guesses.
    pub(super) fn ratio(&self, streams: usize, depth: usize) -> f64 {
        let own = self.timings.get(&shape(streams, depth)).map_or(1.0, |timing| timing.ratio);
        own * self.base(streams, depth)
    }

    /// What a shape's timing is a multiple of.
    fn base(&self, streams: usize, depth: usize) -> f64 {
        if depth == 0 { 1.0 } else { self.ratio(streams, 0) }
    }

    pub(super) fn observe(&mut self, streams: usize, depth: usize, ratio: f64) {
        let ratio = ratio / self.base(streams, depth);
        self.passes += 1;
        self.timings.retain(|_, timing| timing.last_pass + MEMORY_PASSES > self.passes);
        let untimed = Timing { ratio: 1.0, samples: 1, last_pass: 0 };
        let timing = self.timings.entry(shape(streams, depth)).or_insert(untimed);
        timing.samples = timing.samples.saturating_add(1);
        timing.last_pass = self.passes;
        // A pass during which the process was stopped says little about its shape.
        let ratio = ratio.min(1.5 * timing.ratio);
        timing.ratio += LEARNING_RATE.max(1.0 / f64::from(timing.samples)) * (ratio - timing.ratio);
    }
}

/// Large batches whose sizes agree in their three leading bits count as one.
fn shape(streams: usize, depth: usize) -> (usize, usize) {
    let ignored_bits = streams.max(1).ilog2().saturating_sub(2);
    (streams >> ignored_bits << ignored_bits, depth)
}
