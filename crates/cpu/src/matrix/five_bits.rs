//! Rotated weights of 5 bits, which the smaller copy of a model has.
//!
//! They are laid out as [`rotated`] weights of 8 bits are, except that a group's eight words of quants are
//! packed into five. In a file, the tensor has the type I16, which only tells the two formats apart.

use bytemuck::{Zeroable, cast_slice};
use half::bf16;

use super::rotated::{self, BLOCK_LINES, LEAST_SCALE, SCALE_BYTES};
use crate::kernels::five_bit_words::{BITS, ZERO, pack, unpack};
use crate::kernels::rotation::{BLOCK, BLOCK_GROUPS};
use crate::kernels::{Floats, GROUP, InstructionSet, Line, five_bit_matmul};

/// The quants that are tried for a block's largest weight. Clipping it makes the steps finer for the rest.
const PEAKS: [f32; 6] = [-15.8, -16.3, -17.0, -18.0, -19.3, -21.0];

/// The size in a file of a row with this many columns.
pub const fn five_bit_row_bytes(columns: usize) -> usize {
    rotated::row_bytes(BITS, columns)
}

/// Does what [`round_to_rotated`](rotated::round_to_rotated) does, with 5 bits for each weight.
pub fn round_to_five_bits(values: &[f32], columns: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    rotated::for_each_rotated_block(values, columns, |block| {
        let scale = best_scale(block);
        bytes.extend(scale.to_le_bytes());
        let inverse = scale.to_f32().recip();
        for group in block {
            let stored = group.0.map(|value| (nearest(value * inverse) + f32::from(ZERO)) as u8);
            bytes.extend(pack(bytemuck::cast(stored)).map(i32::to_le_bytes).as_flattened());
        }
    });
    bytes
}

/// The scale that gives the least squared error. Its sign puts the largest weight on the side that has
/// one more level.
fn best_scale(block: &[Floats]) -> bf16 {
    let larger = |most: f32, &value: &f32| if value.abs() > most.abs() { value } else { most };
    let largest = cast_slice(block).iter().fold(LEAST_SCALE, larger);
    let error = |scale: &bf16| {
        let (scale, inverse, mut squares) = (scale.to_f32(), scale.to_f32().recip(), [0.0; GROUP]);
        for group in block {
            for (squares, value) in squares.iter_mut().zip(&group.0) {
                let error = nearest(value * inverse) * scale - value;
                *squares += error * error;
            }
        }
        squares.into_iter().sum::<f32>().to_bits()
    };
    let scales = PEAKS.into_iter().map(|peak| bf16::from_f32(largest / peak));
    scales.min_by_key(error).expect("there are peaks")
}

/// Adding and subtracting a large number rounds without a call, so the compiler vectorizes this.
fn nearest(quant: f32) -> f32 {
    const LARGE: f32 = (3 << 22) as f32;
    quant.clamp(f32::from(-ZERO), f32::from(ZERO - 1)) + LARGE - LARGE
}

/// Writes one of a strip's 32 rows, from that row's bytes in the file.
pub(super) fn pack_row(bytes: &[u8], row: usize, strip: &mut [Line]) {
    let blocks = strip.chunks_mut(rotated::strip_lines(BITS, BLOCK_GROUPS));
    for (bytes, lines) in bytes.chunks(five_bit_row_bytes(BLOCK)).zip(blocks) {
        let groups = bytes[SCALE_BYTES..].as_chunks().0.as_chunks().0.iter();
        let stored = groups.map(|words| unpack(words.map(i32::from_le_bytes)));
        let sum = |stored: [i8; GROUP]| stored.iter().map(|it| i32::from(it - ZERO)).sum::<i32>();
        rotated::pack_block(bytes, stored.map(bytemuck::cast).map(sum).sum(), row, lines);
    }
}

/// The weights of one of a strip's rows, as they were before the rotation.
pub(super) fn unpack_row(set: InstructionSet, strip: &[Line], row: usize, weights: &mut [Floats]) {
    let blocks = strip.chunks(rotated::strip_lines(BITS, BLOCK_GROUPS));
    let mut room = [Line::zeroed(); BLOCK_LINES];
    for (lines, weights) in blocks.zip(weights.chunks_mut(BLOCK_GROUPS)) {
        rotated::unpack_row(set, five_bit_matmul::widen(set, lines, &mut room), row, weights);
    }
}
