//! One strip of quantized weights times any number of tokens.
//!
//! Each output is an exact integer dot product for each group of 32 columns, and then a fused
//! multiply-add for each group, from the first to the last.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};

use super::{Floats, GROUP, InstructionSet, Instructions, Line, Quants, even_ranges};
use crate::matrix::{Format, Scaling, Strip};

/// How far ahead of the arithmetic weights are always fetched.
const PREFETCH_BYTES: usize = 4096;

/// Fills `outputs`, which has an entry for each token. `inputs` has one for each token of the
/// strip's first group, then for each token of its second, and so on.
pub(crate) fn multiply(
    set: InstructionSet,
    strip: Strip,
    inputs: &[Quants],
    outputs: &mut [Floats],
) {
    macro_rules! by_format {
        ($simd:ident: $($index:literal)*) => {
            match strip.format as usize {
                $($index => multiply_as::<_, $index>($simd, strip, inputs, outputs),)*
                _ => unreachable!(),
            }
        };
    }
    dispatch!(set, simd => by_format!(simd: 0 1 2 3 4 5 6 7));
}

/// The weights of one row in one group, as an embedding table is read.
pub(crate) fn dequantize(strip: Strip, row: usize, group: usize) -> Floats {
    let simd = super::portable();
    let (weights, half, lane) =
        (Weights::new(strip.format, strip.lines, group), row / 16, row % 16);
    let minimum =
        if strip.format.has_minimums() { weights.minimums(simd, half)[lane] } else { 0.0 };
    let mut values = Floats::default();
    for (quad, values) in values.0.chunks_mut(4).enumerate() {
        let scale = weights.scales(simd, half, quad / 4)[lane];
        for (value, quant) in
            values.iter_mut().zip(weights.quad(simd, half, quad)[lane].to_le_bytes())
        {
            *value = scale * (f32::from(quant) - f32::from(strip.format.zero())) + minimum;
        }
    }
    values
}

/// `FORMAT` indexes [`Format::ALL`].
fn multiply_as<S: Instructions, const FORMAT: usize>(
    simd: S,
    strip: Strip,
    inputs: &[Quants],
    outputs: &mut [Floats],
) {
    let tokens = outputs.len();
    let tiles = even_ranges(tokens, S::TILE_TOKENS);
    let halves = if S::IS_WIDE { 0..1 } else { 0..2 };
    let mut prefetch = Prefetch::new(strip, tiles.len() * halves.len());
    for tile in tiles {
        for half in halves.clone() {
            let (inputs, outputs) = (&inputs[tile.start..], &mut outputs[tile.clone()]);
            let tile = Tile { strip, half, inputs, stride: tokens, outputs, prefetch };
            macro_rules! by_size {
                ($($size:literal)*) => {
                    match tile.outputs.len() {
                        $($size if const { $size <= S::TILE_TOKENS } => {
                            if const { S::IS_WIDE } {
                                vectorize!(simd, tile.run::<S, FORMAT, 2, $size>(simd))
                            } else {
                                vectorize!(simd, tile.run::<S, FORMAT, 1, $size>(simd))
                            }
                        })*
                        _ => unreachable!(),
                    }
                };
            }
            prefetch = by_size!(1 2 3 4 5 6);
        }
    }
}

/// Fetches the next strip at an even rate through all the sweeps over this one.
///
/// Otherwise the first sweep would wait for memory and the others would leave it idle, and a pass
/// would take the sum of its memory time and its arithmetic time instead of the greater.
#[derive(Clone, Copy)]
struct Prefetch {
    next: *const u8,
    bytes_per_group: usize,
}

impl Prefetch {
    fn new(strip: Strip, sweeps: usize) -> Self {
        let bytes = size_of_val(strip.lines);
        let lead = bytes - bytes / sweeps + PREFETCH_BYTES;
        let next = strip.lines.as_ptr().cast::<u8>().wrapping_add(lead);
        Self { next, bytes_per_group: bytes.div_ceil(strip.groups * sweeps) }
    }

    #[inline(always)]
    fn advance<S: Instructions>(&mut self, simd: S) {
        let mut offset = 0;
        while offset < self.bytes_per_group {
            simd.prefetch(self.next.wrapping_add(offset));
            offset += size_of::<Line>();
        }
        self.next = self.next.wrapping_add(self.bytes_per_group);
    }
}

/// As many outputs as fit in registers: one or both halves of a strip, for a few tokens.
struct Tile<'a> {
    strip: Strip<'a>,
    /// The first half.
    half: usize,
    inputs: &'a [Quants],
    stride: usize,
    outputs: &'a mut [Floats],
    prefetch: Prefetch,
}

impl Tile<'_> {
    #[inline(always)]
    #[expect(clippy::needless_range_loop, reason = "constant indices keep the sums in registers")]
    fn run<S: Instructions, const FORMAT: usize, const HALVES: usize, const TOKENS: usize>(
        mut self,
        simd: S,
    ) -> Prefetch {
        let format = const { Format::ALL[FORMAT] };
        let first = if HALVES == 2 { 0 } else { self.half & 1 };
        let mut sums = [[f32x16::splat(simd, 0.0); HALVES]; TOKENS];
        for group in 0..self.strip.groups {
            self.prefetch.advance(simd);
            let weights = Weights::new(format, self.strip.lines, group);
            let inputs =
                self.inputs[group * self.stride..].first_chunk().expect("each token has one");
            if format.scaling() == Scaling::KHalves {
                weights.accumulate::<S, HALVES, TOKENS, 0, 4>(simd, first, inputs, &mut sums);
                weights.accumulate::<S, HALVES, TOKENS, 4, 8>(simd, first, inputs, &mut sums);
            } else {
                weights.accumulate::<S, HALVES, TOKENS, 0, 8>(simd, first, inputs, &mut sums);
            }
        }
        for token in 0..TOKENS {
            for half in 0..HALVES {
                sums[token][half]
                    .store_slice(&mut self.outputs[token].0[(first + half) * 16..][..16]);
            }
        }
        self.prefetch
    }
}

/// One group of a strip: 32 rows by 32 columns, laid out as [`Format`] describes.
#[derive(Clone, Copy)]
struct Weights<'a> {
    format: Format,
    header: &'a [Line],
    scales: &'a [Line],
    quants: &'a [Line],
}

impl<'a> Weights<'a> {
    #[inline(always)]
    fn new(format: Format, strip: &'a [Line], group: usize) -> Self {
        let (header, start) = format.locate(group);
        let (scales, quants) =
            strip[start..][..format.group_lines()].split_at(format.scale_lines());
        Self { format, header: &strip[header..][..format.header_lines()], scales, quants }
    }

    /// Adds the products of the quads `FROM..TO`, which share a scale, to `sums`.
    #[inline(always)]
    fn accumulate<S, const HALVES: usize, const TOKENS: usize, const FROM: usize, const TO: usize>(
        self,
        simd: S,
        first: usize,
        inputs: &[Quants; TOKENS],
        sums: &mut [[f32x16<S>; HALVES]; TOKENS],
    ) where
        S: Instructions,
    {
        let bits = self.format.bits();
        let mut dots = [[i32x16::splat(simd, 0); HALVES]; TOKENS];
        macro_rules! for_quads {
            ($($quad:literal)*) => {$(
                if (FROM..TO).contains(&$quad) {
                    for half in 0..HALVES {
                        let weights = self.quad(simd, first + half, $quad);
                        for token in 0..TOKENS {
                            let dot = &mut dots[token][half];
                            *dot = simd.dot(bits, *dot, weights, inputs[token].quads[$quad]);
                        }
                    }
                }
            )*};
        }
        for_quads!(0 1 2 3 4 5 6 7);

        for half in 0..HALVES {
            let scales = self.scales(simd, first + half, FROM / 4);
            for token in 0..TOKENS {
                let (input, sum) = (&inputs[token], &mut sums[token][half]);
                let dot =
                    simd.finish_dot(bits, dots[token][half], self.offset(simd, input, FROM, TO));
                *sum = dot.to_float::<f32x16<S>>().mul_add_precise(scales * input.scale, *sum);
                if self.format.has_minimums() {
                    *sum =
                        self.minimums(simd, first + half).mul_add_precise(input.scaled_sum, *sum);
                }
            }
        }
    }

    /// Minus the format's zero point, times the sum of the inputs in the quads `from..to`.
    #[inline(always)]
    fn offset<S: Simd>(self, simd: S, input: &Quants, from: usize, to: usize) -> i32x16<S> {
        let whole = i32x16::splat(simd, input.offset);
        let half = i32x16::splat(simd, input.half_offset);
        let offset = match (from, to * 4) {
            (0, GROUP) => whole,
            (0, _) => half,
            _ => whole - half,
        };
        offset * i32::from(self.format.zero() / 8)
    }

    /// For each of 16 rows, the quants of four neighbouring columns, a byte each.
    #[inline(always)]
    fn quad<S: Simd>(self, simd: S, half: usize, quad: usize) -> i32x16<S> {
        let bits = self.format.bits();
        let lines = &self.quants[half * bits..][..bits];
        if bits == 8 {
            return words(simd, &lines[quad]);
        }
        let low = (words(simd, &lines[quad / 2]) >> (4 * (quad as u32 % 2))) & 0x0f0f_0f0f;
        if bits == 4 {
            return low;
        }
        let (high_bits, mask) = if bits == 5 { (1, 0x1010_1010) } else { (2, 0x3030_3030) };
        let (high, shift) = (words(simd, &lines[4 + quad * high_bits / 8]), quad * high_bits % 8);
        let high = if shift < 4 { high << (4 - shift as u32) } else { high >> (shift as u32 - 4) };
        low | (high & mask)
    }

    /// `part` is 0 for the group's first 16 columns, and 1 for the others.
    #[inline(always)]
    fn scales<S: Instructions>(self, simd: S, half: usize, part: usize) -> f32x16<S> {
        match self.format.scaling() {
            Scaling::Symmetric | Scaling::Affine => self.scales[0].widen(simd, half),
            Scaling::KAffine => self.header[0].widen(simd, half) * self.factors(simd, half),
            Scaling::KHalves => {
                self.header[0].widen(simd, half) * self.factors(simd, 2 * part + half)
            }
        }
    }

    #[inline(always)]
    fn minimums<S: Instructions>(self, simd: S, half: usize) -> f32x16<S> {
        match self.format.scaling() {
            Scaling::KAffine => self.header[1].widen(simd, half) * self.factors(simd, 2 + half),
            _ => self.scales[1].widen(simd, half),
        }
    }

    /// One signed byte from each word of a K-quant's line of scales.
    #[inline(always)]
    fn factors<S: Simd>(self, simd: S, byte: usize) -> f32x16<S> {
        ((words(simd, &self.scales[0]) << (24 - 8 * byte as u32)) >> 24).to_float()
    }
}

#[inline(always)]
fn words<S: Simd>(simd: S, line: &Line) -> i32x16<S> {
    i32x16::load_array_ref(simd, bytemuck::cast_ref(line))
}
