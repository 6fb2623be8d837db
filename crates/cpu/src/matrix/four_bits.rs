//! Rotated weights of 4 bits, each of which is the index of one of 16 [levels](LEVELS).
//!
//! They are laid out as [`rotated`] weights of 8 bits are, except that a word has eight columns: four in the
//! low halves of its bytes, and the next four in the high halves. In a file, the tensor has the type I32,
//! which only tells the formats apart. So that a row is a whole number of words, each block begins with two
//! bytes of zeros. Any other bytes are valid.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::rotated::{self, BLOCK_LINES, SCALE_BYTES};
use crate::kernels::codebook::{BITS, best_scale, round};
use crate::kernels::levels::LEVELS;
use crate::kernels::rotated_product::widen_four_bits;
use crate::kernels::rotation::{BLOCK, BLOCK_GROUPS, restore_weights, rotate_weights};
use crate::kernels::{Floats, GROUP, InstructionSet, Line};

const PADDING: [u8; 2] = [0; 2];
const HEADER_BYTES: usize = PADDING.len() + SCALE_BYTES;
/// The share of an outlier's error that each try makes up for, and the most tries.
const FEEDBACK: f32 = 0.75;
const FEEDBACK_TRIES: usize = 16;

/// The sum of the two levels that a byte stands for.
const BYTE_SUMS: [i8; 256] = {
    let (mut sums, mut byte) = ([0; 256], 0);
    while byte < sums.len() {
        sums[byte] = LEVELS[byte % 16] + LEVELS[byte / 16];
        byte += 1;
    }
    sums
};

/// The size in a file of a row with this many columns.
pub(super) const fn row_bytes(columns: usize) -> usize {
    columns.div_ceil(BLOCK) * HEADER_BYTES + columns / 2
}

/// The inverse of [`row_bytes`].
pub(super) fn columns(bytes: usize) -> usize {
    bytes.saturating_sub(bytes.div_ceil(row_bytes(BLOCK)) * HEADER_BYTES) * 2
}

/// Does what [`round_to_rotated`](rotated::round_to_rotated) does, with 4 bits for each weight.
///
/// The `outliers` are the few columns whose inputs may be hundreds of times larger than the rest. Their weights
/// are made several times more exact than the others, which lose almost nothing by it.
pub fn round_to_four_bits(values: &[f32], columns: usize, outliers: &[usize]) -> Vec<u8> {
    let (set, mut bytes) = (InstructionSet::best(), Vec::new());
    let mut outliers_by_block = vec![Vec::new(); columns.div_ceil(BLOCK)];
    outliers.iter().for_each(|column| outliers_by_block[column / BLOCK].push(column % BLOCK));
    let mut outliers = outliers_by_block.iter().cycle();
    rotated::for_each_rotated_block(values, columns, |block| {
        let (scale, indexes) =
            (best_scale(set, block), &mut [[0; GROUP]; BLOCK_GROUPS][..block.len()]);
        match outliers.next().filter(|it| !it.is_empty()) {
            Some(outliers) => round_with_feedback(set, block, scale.to_f32(), outliers, indexes),
            None => round(set, block, scale.to_f32(), indexes),
        }
        bytes.extend(PADDING);
        bytes.extend(scale.to_le_bytes());
        for &[low, high] in cast_slice::<_, [[u8; 4]; 2]>(indexes) {
            bytes
                .extend((u32::from_le_bytes(low) | u32::from_le_bytes(high) << BITS).to_le_bytes());
        }
    });
    bytes
}

/// Rounds a block again and again, each time with the weights of the `outliers` moved against their last errors,
/// and keeps the best try. The rotation spreads such a move over the whole block, so it changes only the few
/// values that were nearly halfway between two levels.
fn round_with_feedback(
    set: InstructionSet,
    block: &[Floats],
    scale: f32,
    outliers: &[usize],
    best: &mut [[u8; GROUP]],
) {
    let (mut moved, mut errors, mut indexes) = (block.to_vec(), block.to_vec(), best.to_vec());
    let mut least = f32::INFINITY;
    for tries in 0..FEEDBACK_TRIES {
        round(set, &moved, scale, &mut indexes);
        let rounded =
            indexes.as_flattened().iter().map(|&it| f32::from(LEVELS[usize::from(it)]) * scale);
        let pairs = rounded.zip(cast_slice::<_, f32>(block));
        let each = cast_slice_mut::<_, f32>(&mut errors).iter_mut().zip(pairs);
        each.for_each(|(error, (rounded, value))| *error = rounded - value);
        restore_weights(set, &mut errors);

        let (errors, moves) =
            (cast_slice::<_, f32>(&errors), &mut [Floats::default(); BLOCK_GROUPS][..block.len()]);
        let squares: f32 = outliers.iter().map(|&it| errors[it] * errors[it]).sum();
        if tries == 0 || squares < least {
            least = squares;
            best.copy_from_slice(&indexes);
        }
        // Changing one level moves every weight by at least twice the scale, so no try can do much better.
        if least <= scale * scale * outliers.len() as f32 {
            return;
        }
        outliers
            .iter()
            .for_each(|&it| cast_slice_mut::<_, f32>(moves)[it] = errors[it] * -FEEDBACK);
        rotate_weights(set, moves);
        let each = cast_slice_mut::<_, f32>(&mut moved).iter_mut().zip(cast_slice::<_, f32>(moves));
        each.for_each(|(value, change)| *value += change);
    }
}

/// Writes one of a strip's 32 rows, from that row's bytes in the file.
pub(super) fn pack_row(bytes: &[u8], row: usize, strip: &mut [Line]) {
    let blocks = strip.chunks_mut(rotated::strip_lines(BITS, BLOCK_GROUPS));
    for (bytes, lines) in bytes.chunks(row_bytes(BLOCK)).zip(blocks) {
        let sums =
            bytes[HEADER_BYTES..].iter().map(|&byte| i32::from(BYTE_SUMS[usize::from(byte)]));
        rotated::pack_block(&bytes[PADDING.len()..], sums.sum(), row, lines);
    }
}

/// The weights of one of a strip's rows, as they were before the rotation.
pub(super) fn unpack_row(set: InstructionSet, strip: &[Line], row: usize, weights: &mut [Floats]) {
    let blocks = strip.chunks(rotated::strip_lines(BITS, BLOCK_GROUPS));
    let mut room = [Line::zeroed(); BLOCK_LINES];
    for (lines, weights) in blocks.zip(weights.chunks_mut(BLOCK_GROUPS)) {
        rotated::unpack_row(set, widen_four_bits(set, lines, &mut room), row, weights);
    }
}
