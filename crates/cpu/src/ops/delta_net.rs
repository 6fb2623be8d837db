//! A Gated DeltaNet: each head sums up the whole text in a matrix, its *state*, which every token updates.
//!
//! The tokens are applied one at a time, in the order of the text, and always by [`DeltaNet::walk`]. So a
//! state has the same bits whether its tokens came in a prompt, as drafts, or in a replay.

mod layout;
mod pass;
mod steps;

use std::ops::Range;

use architecture::DeltaShape;
use bumpalo::Bump;
use bytemuck::{cast_slice, cast_slice_mut};
use protocol::integrity;

pub(crate) use self::layout::Layout;
pub(crate) use self::steps::Step;
use super::Norm;
use crate::job_memory;
use crate::kernels::delta_rule::{self, Upcoming, Update};
use crate::kernels::{Floats, GROUP, InstructionSet, RunningChecksum, checksum, elementwise};

/// What is added to the sum of squares of a query or a key, before it is scaled to a length of one.
const LENGTH_EPSILON: f32 = 1e-6;
/// A state that decays faster than this is forgotten anyway, and products would turn subnormal and slow.
const LEAST_LOG_DECAY: f32 = -30.0;

/// The weights of a Gated DeltaNet, apart from its matrices.
///
/// A token's *row* is what those matrices make of it for the state: its queries, keys and values, then a
/// number for each head's decay, and then one for each head's beta.
pub struct DeltaNet {
    pub(crate) shape: DeltaShape,
    /// For each tap, oldest first, a weight for each dimension of the queries, keys and values.
    convolution: Vec<Floats>,
    /// For each head, what multiplies its time step to give the logarithm of its decay.
    rates: Vec<f32>,
    /// For each head, the bias of its time step.
    biases: Vec<f32>,
    /// Applied to each head's output.
    norm: Norm,
}

/// One head's [page](Layout::page_groups), as a walk finds it.
pub(crate) enum Page<'a> {
    /// It stays as it is.
    Kept(&'a [Floats]),
    /// It is left as the last step makes it.
    Advanced(&'a mut [Floats]),
}

impl Page<'_> {
    fn get(&self, groups: Range<usize>) -> &[Floats] {
        match self {
            Self::Kept(page) => &page[groups],
            Self::Advanced(page) => &page[groups],
        }
    }

    fn set(&mut self, groups: Range<usize>, values: &[Floats]) {
        if let Self::Advanced(page) = self {
            page[groups].copy_from_slice(values);
        }
    }
}

impl DeltaNet {
    /// `convolution` has all the taps of one dimension after another. `rates` and `biases` have a number
    /// for each head: the logarithm of its decay is the rate times the softplus of the biased input.
    pub fn new(
        shape: DeltaShape,
        convolution: &[f32],
        [rates, biases]: [Vec<f32>; 2],
        norm: Norm,
    ) -> Self {
        let tap = |tap| convolution[tap..].iter().step_by(shape.taps).copied();
        let by_tap = Vec::from_iter((0..shape.taps).flat_map(tap));
        let convolution = by_tap.as_chunks().0.iter().copied().map(Floats).collect();
        Self { shape, convolution, rates, biases, norm }
    }

    /// Changes if it goes bad in memory.
    pub fn checksum(&self, set: InstructionSet) -> u64 {
        let Self { shape, convolution, rates, biases, norm } = self;
        let floats = [convolution, &norm.weights].map(|it| checksum(set, cast_slice(it)));
        integrity::checksum(&(shape, floats, rates, biases, norm.epsilon))
    }

    /// Applies `steps` to one head's `page`, and returns the checksum of the page as it was read. `rows` has one
    /// row for each step. `output` gets what the query reads, for each step that has a token.
    pub(crate) fn walk(
        &self,
        set: InstructionSet,
        head: usize,
        mut page: Page,
        (steps, rows): (&[Step], &[&[Floats]]),
        mut output: impl FnMut(usize, &mut [Floats]),
    ) -> u64 {
        let DeltaShape { key_width, value_width, .. } = self.shape;
        let (key_groups, value_groups) = (key_width / GROUP, value_width / GROUP);
        let last_tokens = key_width * value_groups..self.shape.page_groups();
        job_memory::lend(|memory| {
            let old = &*memory.alloc_slice_copy(page.get(last_tokens.clone()));
            let recent = memory.alloc_slice_copy(old);
            let tokens = self.convolve(set, head, recent, (steps, rows), memory);
            page.set(last_tokens, recent);
            let mut checksum = RunningChecksum::default();
            let gates = memory.alloc_slice_fill_iter(rows.iter().map(|row| self.gates(head, row)));
            let reads = memory.alloc_slice_fill_default(steps.len() * value_groups);
            let levels = steps.iter().map(|step| step.level + 1).max().unwrap_or(0);
            let copies = memory.alloc_slice_fill_default(levels * key_width);
            // Each 32 columns go through all the steps alone, since they fit in the L1 cache.
            for group in 0..value_groups {
                let columns = group * key_width..(group + 1) * key_width;
                copies[..key_width].copy_from_slice(page.get(columns.clone()));
                checksum.add(set, cast_slice(&copies[..key_width]));
                let mut upcoming = Upcoming::after(page.get(columns.clone()), steps.len());
                let tokens = tokens.chunks(self.shape.head_groups());
                for (index, (step, token)) in steps.iter().zip(tokens).enumerate() {
                    let first = step.level * key_width;
                    if step.branches {
                        copies.copy_within(first - key_width..first, first);
                    }
                    let (query, key) = cast_slice(&token[..2 * key_groups]).split_at(key_width);
                    let [decay, beta] = gates[index];
                    reads[index * value_groups + group] = delta_rule::advance(
                        set,
                        &mut copies[first..][..key_width],
                        Update { key, decay, beta },
                        &token[2 * key_groups + group],
                        step.token.map(|_| query),
                        &mut upcoming,
                    );
                }
                page.set(columns, &copies[..key_width]);
            }
            for (step, read) in steps.iter().zip(reads.chunks_mut(value_groups)) {
                step.token.inspect(|&token| output(token, read));
            }
            checksum.add(set, cast_slice(old));
            checksum.finish()
        })
    }

    /// One head's query, key and value for each step, convolved and scaled. `recent` has them unconvolved for
    /// the tokens before the steps, and is left with those up to the last step.
    fn convolve<'a>(
        &self,
        set: InstructionSet,
        head: usize,
        recent: &mut [Floats],
        (steps, rows): (&[Step], &[&[Floats]]),
        memory: &'a Bump,
    ) -> &'a [Floats] {
        let Self { shape, convolution, .. } = self;
        let (groups, earlier) = (shape.head_groups(), shape.taps - 1);
        let gather = |first: usize, rows: &mut dyn ExactSizeIterator<Item = &[Floats]>| {
            let copies = memory.alloc_slice_fill_default((first + rows.len()) * groups);
            let rows = rows.zip(copies.chunks_mut(groups).skip(first));
            rows.for_each(|(row, copy)| shape.gather(head, row, copy));
            copies
        };
        let weights = &*gather(0, &mut convolution.chunks(shape.channel_groups()));
        let inputs = gather(earlier, &mut rows.iter().copied());
        inputs[..recent.len()].copy_from_slice(recent);
        // The inputs of a step's token and of all before it, newest first.
        let history = |step: usize| {
            let steps = std::iter::successors(Some(step), |&step| steps[step].parent);
            let indexes = steps.map(|step| earlier + step).chain((0..earlier).rev());
            indexes.map(|index| &inputs[index * groups..][..groups])
        };
        let outputs = memory.alloc_slice_fill_default(steps.len() * groups);
        let taps = memory.alloc_slice_fill_iter(weights.rchunks(groups).map(|it| [it, it]));
        for (step, output) in outputs.chunks_mut(groups).enumerate() {
            taps.iter_mut().zip(history(step)).for_each(|(tap, input)| tap[1] = input);
            delta_rule::convolve(set, taps, output);
            let lengths = [1.0 / (shape.key_width as f32).sqrt(), 1.0];
            for (part, length) in output.chunks_mut(shape.key_width / GROUP).zip(lengths) {
                let factor =
                    length / (elementwise::dot_product(set, part, part) + LENGTH_EPSILON).sqrt();
                cast_slice_mut::<_, f32>(part).iter_mut().for_each(|value| *value *= factor);
            }
        }
        let kept = recent.rchunks_mut(groups).zip(history(steps.len() - 1));
        kept.for_each(|(kept, input)| kept.copy_from_slice(input));
        outputs
    }

    /// A head's decay and beta. `libm` gives the same bits on every machine.
    fn gates(&self, head: usize, row: &[Floats]) -> [f32; 2] {
        let numbers: &[f32] = cast_slice(&row[self.shape.channel_groups()..]);
        let (step, beta) = (numbers[head] + self.biases[head], numbers[numbers.len() / 2 + head]);
        let softplus = if step > 20.0 { step } else { libm::log1pf(libm::expf(step)) };
        let log_decay = (self.rates[head] * softplus).clamp(LEAST_LOG_DECAY, f32::INFINITY);
        [libm::expf(log_decay), 1.0 / (1.0 + libm::expf(-beta))]
    }
}
