//! The matrix multiplication kernel for GGUF's formats: one strip (32 rows) times any number of
//! tokens.
//!
//! Each output is an exact integer dot product for each group of 32 columns, and then a fused
//! multiply-add for each group, from the first to the last.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u8x64};

use super::{Floats, InstructionSet, Instructions, Line, Quants, even_ranges};
use crate::matrix::format::{Format, Scaling, Strip};

/// How far ahead of the arithmetic weights are fetched.
const PREFETCH_BYTES: usize = 4096;
/// The most tokens whose sums are kept in the L1 cache. More take several sweeps of the strip.
const TILE_TOKENS: usize = 96;

/// Fills `outputs`, which has an entry for each token. `inputs` has one for each token of the
/// strip's first group, then for each token of its second, and so on.
pub(crate) fn multiply(
    set: InstructionSet,
    strip: Strip,
    inputs: &[Quants],
    outputs: &mut [Floats],
) {
    macro_rules! by_format {
        ($simd:ident, $tile:ident: $($index:literal)*) => {
            match strip.format as usize {
                $($index => multiply_as::<_, $index>($simd, strip, inputs, $tile, outputs),)*
                _ => unreachable!(),
            }
        };
    }
    for tile in even_ranges(outputs.len(), TILE_TOKENS) {
        dispatch!(set, simd => by_format!(simd, tile: 0 1 2 3 4 5 6 7 8 9 10 11));
    }
}

/// The weights of one row in one group, as an embedding table is read.
pub(crate) fn dequantize(strip: Strip, row: usize, group: usize) -> Floats {
    let rows = Weights::new(strip.format, strip.lines, group).unpack(super::portable(), row / 16);
    let (lane, zero) = (row % 16, f32::from(strip.format.zero()));
    let minimum = rows.minimums.map_or(0.0, |minimums| minimums[lane]);
    Floats(std::array::from_fn(|column| {
        let quant = rows.quads[column / 4][lane].to_le_bytes()[column % 4];
        rows.scales[column / 16][lane] * (f32::from(quant) - zero) + minimum
    }))
}

/// `FORMAT` indexes [`Format::ALL`].
///
/// Each group is unpacked into registers once, and then multiplied by every token. The next groups
/// are fetched meanwhile, so a pass takes the greater of its memory time and its arithmetic time.
fn multiply_as<S: Instructions, const FORMAT: usize>(
    simd: S,
    strip: Strip,
    inputs: &[Quants],
    tile: Range<usize>,
    outputs: &mut [Floats],
) {
    if let [output] = outputs {
        return multiply_one::<S, FORMAT>(simd, strip, inputs, output);
    }
    let (tokens, outputs) = (outputs.len(), &mut outputs[tile.clone()]);
    vectorize!(simd, {
        let format = const { Format::ALL[FORMAT] };
        super::align_stack_frame();
        outputs.fill(Floats::default());
        for (group, inputs) in inputs.chunks_exact(tokens).enumerate() {
            let (weights, inputs) =
                (Weights::new(format, strip.lines, group), &inputs[tile.start..]);
            weights.prefetch(simd, 0);
            weights.prefetch(simd, 1);
            if const { S::IS_WIDE } {
                let (low, high) = (weights.unpack(simd, 0), weights.unpack(simd, 1));
                for (input, output) in inputs.iter().zip(&mut *outputs) {
                    let sums = output.load(simd);
                    output
                        .store([low.add_product(input, sums[0]), high.add_product(input, sums[1])]);
                }
            } else {
                for half in 0..2 {
                    let rows = weights.unpack(simd, half);
                    for (input, output) in inputs.iter().zip(&mut *outputs) {
                        let sums = &mut output.0[16 * half..][..16];
                        rows.add_product(input, f32x16::from_slice(simd, sums)).store_slice(sums);
                    }
                }
            }
        }
    });
}

/// The same for one token, whose sums stay in registers.
fn multiply_one<S: Instructions, const FORMAT: usize>(
    simd: S,
    strip: Strip,
    inputs: &[Quants],
    output: &mut Floats,
) {
    vectorize!(simd, {
        super::align_stack_frame();
        let [mut low, mut high] = [f32x16::splat(simd, 0.0); 2];
        for (group, input) in inputs.iter().enumerate() {
            let weights = Weights::new(const { Format::ALL[FORMAT] }, strip.lines, group);
            weights.prefetch(simd, 0);
            low = weights.unpack(simd, 0).add_product(input, low);
            weights.prefetch(simd, 1);
            // Loading the input again is quicker than keeping it, for which AVX2 lacks the registers.
            high = weights.unpack(simd, 1).add_product(std::hint::black_box(input), high);
        }
        output.store([low, high]);
    });
}

/// Sixteen rows of a group, in registers.
struct Unpacked<S: Simd> {
    format: Format,
    /// For each row, the quants of four neighbouring columns, a byte each.
    quads: [i32x16<S>; 8],
    /// For the first 16 columns, and for the others.
    scales: [f32x16<S>; 2],
    minimums: Option<f32x16<S>>,
}

impl<S: Instructions> Unpacked<S> {
    #[inline(always)]
    fn add_product(&self, input: &Quants, sums: f32x16<S>) -> f32x16<S> {
        if self.format.scaling() == Scaling::KHalves {
            let sums = self.add_part::<0, 4>(input, input.half_offset, sums);
            return self.add_part::<4, 8>(input, input.offset - input.half_offset, sums);
        }
        let sums = self.add_part::<0, 8>(input, input.offset, sums);
        match self.minimums {
            Some(minimums) => minimums.mul_add_precise(input.scaled_sum, sums),
            None => sums,
        }
    }

    /// Adds the quads `FROM..TO`, which share a scale. `offset` is -8 times the sum of their inputs.
    #[inline(always)]
    fn add_part<const FROM: usize, const TO: usize>(
        &self,
        input: &Quants,
        offset: i32,
        sums: f32x16<S>,
    ) -> f32x16<S> {
        let zero = i32::from(self.format.zero());
        let offset = if zero == 4 { offset >> 1 } else { offset * (zero / 8) };
        let dot = sums.simd.dot(
            self.format.unpacked_bits(),
            &self.quads[FROM..TO],
            &input.quads[FROM..TO],
            offset,
        );
        dot.to_float::<f32x16<S>>().mul_add_precise(self.scales[FROM / 4] * input.scale, sums)
    }
}

/// One group of a strip: 32 rows by 32 columns, laid out as [`Format`] describes.
#[derive(Clone, Copy)]
struct Weights<'a> {
    format: Format,
    header: &'a [Line],
    /// Its place among the groups that share the header.
    place: usize,
    scales: &'a [Line],
    quants: &'a [Line],
}

impl<'a> Weights<'a> {
    #[inline(always)]
    fn new(format: Format, strip: &'a [Line], group: usize) -> Self {
        let (header, start) = format.locate(group);
        let (scales, quants) =
            strip[start..][..format.group_lines()].split_at(format.scale_lines());
        let header = &strip[header..][..format.header_lines()];
        Self { format, header, place: group % format.header_groups(), scales, quants }
    }

    /// Prefetches one half of a later group, and its share of a header.
    #[inline(always)]
    fn prefetch<S: Instructions>(self, simd: S, half: usize) {
        let lines = self.format.group_lines() + self.format.header_lines();
        let first = self.scales.as_ptr().wrapping_byte_add(PREFETCH_BYTES);
        for line in half * lines / 2..(half + 1) * lines / 2 {
            simd.prefetch_near(first.wrapping_add(line));
        }
    }

    /// Rows 0 to 15, or 16 to 31.
    #[inline(always)]
    fn unpack<S: Instructions>(self, simd: S, half: usize) -> Unpacked<S> {
        macro_rules! quads {
            ($($quad:literal)*) => { [$(self.quad(simd, half, $quad)),*] };
        }
        Unpacked {
            format: self.format,
            quads: quads!(0 1 2 3 4 5 6 7),
            scales: [self.scales(simd, half, 0), self.scales(simd, half, 1)],
            minimums: self.minimums(simd, half),
        }
    }

    #[inline(always)]
    fn quad<S: Simd>(self, simd: S, half: usize, quad: usize) -> i32x16<S> {
        let (bits, low_bits) = (self.format.bits(), self.format.low_bits());
        let lines = &self.quants[half * bits..][..bits];
        let mut quants = bit_field(simd, lines, quad * low_bits, low_bits, 0);
        if bits > low_bits {
            let high_bits = bits - low_bits;
            quants |= bit_field(simd, &lines[low_bits..], quad * high_bits, high_bits, low_bits);
        }
        if let Some(levels) = self.format.levels() {
            let levels = u8x64::load_array_ref(simd, levels);
            quants = levels.swizzle_dyn_within_blocks(quants.bitcast::<u8x64<S>>()).bitcast();
        }
        quants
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
            // The least exponent gives zero, since its weights would be subnormal. The greatest
            // stands for NaN, which adding zero times infinity makes.
            Scaling::PowerOfTwo => {
                let words = self.header[0].words(simd) >> (16 * self.place + 8 * half) as u32;
                let powers: f32x16<S> = ((words & 0xff) << 23).bitcast();
                powers.mul_add_precise(0.0, powers * 0.5)
            }
        }
    }

    #[inline(always)]
    fn minimums<S: Instructions>(self, simd: S, half: usize) -> Option<f32x16<S>> {
        match self.format.scaling() {
            Scaling::Symmetric | Scaling::KHalves | Scaling::PowerOfTwo => None,
            Scaling::Affine => Some(self.scales[1].widen(simd, half)),
            Scaling::KAffine => {
                Some(self.header[1].widen(simd, half) * self.factors(simd, 2 + half))
            }
        }
    }

    /// One signed byte from each word of a K-quant's line of scales.
    #[inline(always)]
    fn factors<S: Simd>(self, simd: S, byte: usize) -> f32x16<S> {
        ((self.scales[0].words(simd) << (24 - 8 * byte as u32)) >> 24).to_float()
    }
}

/// In every byte, the `width` bits that begin at bit `from` of `lines`, moved to begin at bit `to`.
/// The first line holds bits 0 to 7, the second 8 to 15, and so on.
#[inline(always)]
fn bit_field<S: Simd>(simd: S, lines: &[Line], from: usize, width: usize, to: usize) -> i32x16<S> {
    let (words, from, to) = (lines[from / 8].words(simd), from as u32 % 8, to as u32);
    let moved = if from < to { words << (to - from) } else { words >> (from - to) };
    moved & i32::from_ne_bytes([u8::MAX >> (8 - width) << to; 4])
}
