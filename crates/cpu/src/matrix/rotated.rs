//! Rotated 8-bit weights, which are draftmesh's own format, in a file and in a strip.
//!
//! A row is cut into blocks of 256 columns, and each block is [rotated](crate::kernels::rotation).
//! In a file, a block is a scale in bfloat16 and then a signed byte for each column. GGUF has no such
//! type, so the tensor is one of plain bytes (I8), whose rows are longer by the scales.
//!
//! AVX2 adds products in 16 bits, and two limits keep those sums exact. The quants of a pair of
//! neighbouring columns add up to at most 128 in magnitude, and [`WEIGHT_LENGTH`] limits each group.

use bytemuck::{cast_slice, cast_slice_mut};
use half::bf16;

use crate::kernels::rotation::{
    BLOCK, BLOCK_GROUPS, ROUNDING_LENGTH, WEIGHT_LENGTH, restore_weights, rotate_weights,
};
use crate::kernels::{Floats, GROUP, InstructionSet, Line};

pub(crate) const BITS: usize = 8;
pub(super) const SCALE_BYTES: usize = size_of::<bf16>();
/// With smaller weights, the squares that make up a length would underflow.
pub(crate) const LEAST_SCALE: f32 = 1e-18;
pub(crate) const HEADER_LINES: usize = 2;
pub(crate) const GROUP_LINES: usize = 2 * BITS;
pub(crate) const BLOCK_LINES: usize = strip_lines(BITS, BLOCK_GROUPS);

/// One block of a strip. In each pair of lines, the first has a word for each of rows 0 to 15, and the
/// second for rows 16 to 31.
#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    pub(crate) lines: &'a [Line],
    /// A word's upper half is the row's scale, and its lower half is minus the sum of the row's quants.
    pub(crate) header: &'a [Line; HEADER_LINES],
    /// The lines that the strip has for this block, which show where the next one is.
    pub(crate) stored: &'a [Line],
}

impl<'a> Block<'a> {
    /// The `lines` are those that are `stored` in the strip, or were widened from them.
    #[inline(always)]
    pub(crate) fn new(lines: &'a [Line], stored: &'a [Line]) -> Self {
        Self { lines, header: lines.first_chunk().expect("a block has a header"), stored }
    }

    /// The words of each group, if a weight has this many bits. With 8, a word has the quants of four
    /// neighbouring columns.
    #[inline(always)]
    pub(crate) fn groups<const BITS: usize>(self) -> &'a [[[Line; 2]; BITS]] {
        self.lines[HEADER_LINES..].as_chunks().0.as_chunks().0
    }
}

pub(crate) const fn strip_lines(bits: usize, groups: usize) -> usize {
    groups.div_ceil(BLOCK_GROUPS) * HEADER_LINES + groups * 2 * bits
}

pub(super) const fn row_bytes(bits: usize, columns: usize) -> usize {
    columns.div_ceil(BLOCK) * SCALE_BYTES + columns / 8 * bits
}

/// The size in a file of a rotated row with this many columns.
pub const fn rotated_row_bytes(columns: usize) -> usize {
    row_bytes(BITS, columns)
}

/// The inverse of [`row_bytes`].
pub(super) fn columns(bits: usize, bytes: usize) -> usize {
    bytes.saturating_sub(bytes.div_ceil(row_bytes(bits, BLOCK)) * SCALE_BYTES) / bits * 8
}

pub(super) fn for_each_rotated_block(
    values: &[f32],
    columns: usize,
    mut work: impl FnMut(&[Floats]),
) {
    let set = InstructionSet::best();
    for values in values.chunks(columns).flat_map(|row| row.chunks(BLOCK)) {
        let block = &mut [Floats::default(); BLOCK_GROUPS][..values.len() / GROUP];
        cast_slice_mut(block).copy_from_slice(values);
        rotate_weights(set, block);
        work(block);
    }
}

/// Rotates and quantizes rows of finite weights, as a file would store them. The number of `columns`
/// must be a multiple of 32. The bytes are the same on any machine.
pub fn round_to_rotated(values: &[f32], columns: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    for_each_rotated_block(values, columns, |block| {
        let (pair, squared_length) = extremes(block.iter().map(|group| group.0));
        let largest =
            cast_slice(block).iter().fold(pair, |most, value: &f32| most.max(value.abs()));
        let for_length = squared_length.sqrt() / (f32::from(WEIGHT_LENGTH) - ROUNDING_LENGTH);
        // The scale is rounded up. Rounding a pair's two quants then adds at most 1 to their 127.
        let scale = (largest / 127.0).max(for_length).max(LEAST_SCALE);
        let scale = bf16::from_bits(scale.to_bits().div_ceil(1 << 16) as u16);
        bytes.extend(scale.to_le_bytes());
        let quant = |value: &f32| ((value / scale.to_f32()).round() as i8).cast_unsigned();
        bytes.extend(cast_slice(block).iter().map(quant));
    });
    bytes
}

/// The quants of a block in a file.
fn quants(block: &[u8]) -> &[i8] {
    cast_slice(&block[SCALE_BYTES..])
}

/// The two quantities that are limited: the greatest magnitude of a pair's sum, and the greatest squared
/// length.
fn extremes(groups: impl Iterator<Item = [f32; GROUP]>) -> (f32, f32) {
    // This is `f32::max` without its rule for NaN, which would keep the loops from being vectorized.
    let max = |left: f32, right: f32| if left > right { left } else { right };
    let (mut pairs, mut squared_length) = ([0.0; GROUP / 2], 0.0);
    for group in groups {
        pairs = std::array::from_fn(|it| max(pairs[it], (group[2 * it] + group[2 * it + 1]).abs()));
        let add = |sums: [f32; 4], quad: &[f32; 4]| {
            std::array::from_fn(|it| sums[it] + quad[it] * quad[it])
        };
        let [first, second, third, fourth] = group.as_chunks().0.iter().fold([0.0; 4], add);
        squared_length = max(squared_length, max(first + second, third + fourth));
    }
    (pairs.into_iter().fold(0.0, max), squared_length)
}

/// Whether a file's row keeps to the limits.
pub(super) fn is_valid(bytes: &[u8]) -> bool {
    let groups = bytes.chunks(rotated_row_bytes(BLOCK)).flat_map(|it| quants(it).as_chunks().0);
    let (pair, squared_length) = extremes(groups.map(|quants| quants.map(f32::from)));
    pair <= 128.0 && squared_length <= f32::from(WEIGHT_LENGTH.pow(2))
}

/// Writes one of a strip's 32 rows, from that row's bytes in the file.
pub(super) fn pack_row(bytes: &[u8], row: usize, strip: &mut [Line]) {
    for (bytes, lines) in bytes.chunks(rotated_row_bytes(BLOCK)).zip(strip.chunks_mut(BLOCK_LINES))
    {
        pack_block(bytes, quants(bytes).iter().copied().map(i32::from).sum(), row, lines);
    }
}

/// The same for one block, whose quants add up to `sum`.
pub(super) fn pack_block(bytes: &[u8], sum: i32, row: usize, lines: &mut [Line]) {
    let (words, [low, high, ..]) =
        (cast_slice_mut::<_, [[u8; 4]; GROUP]>(lines), (-sum).to_le_bytes());
    words[0][row] = [low, high, bytes[0], bytes[1]];
    for (words, &word) in words[1..].iter_mut().zip(bytes[SCALE_BYTES..].as_chunks().0) {
        words[row] = word;
    }
}

/// The weights of one of a strip's rows, as they were before the rotation.
pub(super) fn unpack_row(set: InstructionSet, strip: &[Line], row: usize, weights: &mut [Floats]) {
    for (lines, block) in strip.chunks(BLOCK_LINES).zip(weights.chunks_mut(BLOCK_GROUPS)) {
        let words = cast_slice::<_, [[i8; 4]; GROUP]>(lines);
        let scale = f32::from_bits(bytemuck::cast::<_, u32>(words[0][row]) & !0xffff);
        for (quad, words) in cast_slice_mut::<_, [f32; 4]>(block).iter_mut().zip(&words[1..]) {
            *quad = words[row].map(|quant| f32::from(quant) * scale);
        }
        restore_weights(set, block);
    }
}
