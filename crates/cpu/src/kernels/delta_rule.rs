//! The arithmetic of a Gated DeltaNet: its short convolution, and the update of its state.

use fearless_simd::f32x16;
use fearless_simd::prelude::*;

use super::elementwise::Activation;
use super::{Floats, InstructionSet, Instructions, Line};

/// A sum over a key's dimensions is split between this many partial sums, which take the dimensions in
/// turn, so that no addition waits for the one before. Changing this changes the last bits of the logits.
const PARTIAL_SUMS: usize = 2;

/// What one token does to one head's state.
#[derive(Clone, Copy)]
pub(crate) struct Update<'a> {
    pub(crate) key: &'a [f32],
    /// Multiplies the old state.
    pub(crate) decay: f32,
    /// How far the key's old value moves towards its new one.
    pub(crate) beta: f32,
}

/// The next columns of a state, which are fetched from memory while these take their steps.
#[derive(Clone, Copy)]
pub(crate) struct Upcoming {
    next: *const Line,
    end: *const Line,
    /// How many lines are fetched with each few rows that are written.
    each: usize,
}

impl Upcoming {
    /// Those that follow `columns`, which will take this many `steps`.
    pub(crate) fn after(columns: &[Floats], steps: usize) -> Self {
        let next = columns.as_ptr_range().end;
        let each = (size_of::<[Floats; PARTIAL_SUMS]>() / size_of::<Line>()).div_ceil(steps);
        Self { next: next.cast(), end: next.wrapping_add(columns.len()).cast(), each }
    }

    #[inline(always)]
    fn prefetch<S: Instructions>(&mut self, simd: S) {
        let end = self.next.wrapping_add(self.each).min(self.end);
        while self.next < end {
            simd.prefetch(self.next);
            self.next = self.next.wrapping_add(1);
        }
    }
}

/// Fills `output` with the SiLU of a weighted sum. Each of `taps` has weights and the values that they multiply.
pub(crate) fn convolve(set: InstructionSet, taps: &[[&[Floats]; 2]], output: &mut [Floats]) {
    dispatch!(set, simd => vectorize!(simd, {
        for (group, output) in output.iter_mut().enumerate() {
            let mut sums = [f32x16::splat(simd, 0.0); 2];
            for [weights, values] in taps {
                let ([low, high], values) = (weights[group].load(simd), values[group].load(simd));
                sums = [
                    low.mul_add_precise(values[0], sums[0]),
                    high.mul_add_precise(values[1], sums[1]),
                ];
            }
            let (silu, one) = (Activation::Silu, f32x16::splat(simd, 1.0));
            output.store([silu.apply(sums[0], one), silu.apply(sums[1], one)]);
        }
    }));
}

/// Applies the gated delta rule to 32 columns of a state, which has a row for each dimension of the key.
/// `value` has the token's value in those columns. Returns what the `query` reads from the new state, or
/// zeros if there is none.
pub(crate) fn advance(
    set: InstructionSet,
    state: &mut [Floats],
    update: Update,
    value: &Floats,
    query: Option<&[f32]>,
    upcoming: &mut Upcoming,
) -> Floats {
    dispatch!(set, simd => vectorize!(simd, {
        let (rows, key) = (state.as_chunks_mut().0, update.key.as_chunks().0);
        let mut old = Sums::new(simd);
        for (rows, key) in rows.iter().zip(key) {
            old.add(load(simd, rows), key);
        }
        let (old, value) = (old.total(), value.load(simd));
        let change = [
            (value[0] - old[0] * update.decay) * update.beta,
            (value[1] - old[1] * update.decay) * update.beta,
        ];
        let (mut read, mut ahead) = (Sums::new(simd), *upcoming);
        if let Some(query) = query {
            for ((rows, key), query) in rows.iter_mut().zip(key).zip(query.as_chunks().0) {
                ahead.prefetch(simd);
                read.add(write(simd, rows, key, update.decay, change), query);
            }
        } else {
            for (rows, key) in rows.iter_mut().zip(key) {
                ahead.prefetch(simd);
                write(simd, rows, key, update.decay, change);
            }
        }
        *upcoming = ahead;
        let mut output = Floats::default();
        output.store(read.total());
        output
    }))
}

/// One row for each partial sum, in registers.
type Rows<S> = [[f32x16<S>; 2]; PARTIAL_SUMS];

#[inline(always)]
fn load<S: Simd>(simd: S, [first, second]: &[Floats; PARTIAL_SUMS]) -> Rows<S> {
    [first.load(simd), second.load(simd)]
}

/// Decays some rows, adds each one's share of the `change`, and returns them.
#[inline(always)]
fn write<S: Simd>(
    simd: S,
    rows: &mut [Floats; PARTIAL_SUMS],
    key: &[f32; PARTIAL_SUMS],
    decay: f32,
    change: [f32x16<S>; 2],
) -> Rows<S> {
    let mut new = load(simd, rows);
    for index in 0..PARTIAL_SUMS {
        for half in 0..2 {
            new[index][half] = change[half].mul_add_precise(key[index], new[index][half] * decay);
        }
        rows[index].store(new[index]);
    }
    new
}

/// A weighted sum of rows.
struct Sums<S: Simd>(Rows<S>);

impl<S: Simd> Sums<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        Self([[f32x16::splat(simd, 0.0); 2]; PARTIAL_SUMS])
    }

    #[inline(always)]
    fn add(&mut self, rows: Rows<S>, weights: &[f32; PARTIAL_SUMS]) {
        for ((sums, [low, high]), &weight) in self.0.iter_mut().zip(rows).zip(weights) {
            *sums = [low.mul_add_precise(weight, sums[0]), high.mul_add_precise(weight, sums[1])];
        }
    }

    #[inline(always)]
    fn total(self) -> [f32x16<S>; 2] {
        let [first, second] = self.0;
        [first[0] + second[0], first[1] + second[1]]
    }
}
