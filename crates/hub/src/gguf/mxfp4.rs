//! Copies a checkpoint's experts that are in MXFP4, and changes none of their weights.
//!
//! A block is 32 weights of four bits, and an exponent that they share. A checkpoint has the exponents in a
//! tensor of their own, and neighbouring weights in one byte. GGUF has each exponent before its weights, and
//! weights `i` and `16 + i` in one byte.

use super::writer::Writer;
use crate::Error;
use crate::checkpoint::tensors::{Tensor, Tensors};

const BLOCK_WEIGHTS: usize = 32;
const BLOCK_BYTES: usize = BLOCK_WEIGHTS / 2;
/// The exponent that stands for NaN.
const NAN: u8 = u8::MAX;

/// The weights and the exponents of a tensor that has this `shape` in GGUF.
pub(super) fn take(
    tensors: &mut Tensors,
    name: &str,
    shape: &[usize],
) -> Result<Vec<Tensor>, Error> {
    let saved = [shape[2], shape[1], shape[0] / BLOCK_WEIGHTS, BLOCK_BYTES];
    let blocks = tensors.take_bytes(&format!("{name}_blocks"), &saved)?;
    Ok(vec![blocks, tensors.take_bytes(&format!("{name}_scales"), &saved[..3])?])
}

/// Writes what [`take`] returned. If the rows are interleaved, each expert's even rows are written first.
pub(super) fn write(
    writer: &mut Writer,
    [blocks, scales]: [&Tensor; 2],
    shape: &[usize],
    is_interleaved: bool,
) -> Result<(), Error> {
    let (row_blocks, rows) = (shape[0] / BLOCK_WEIGHTS, shape[1]);
    let (expert_blocks, step) = (rows * row_blocks, 1 + usize::from(is_interleaved));
    for expert in 0..shape[2] {
        let weights = blocks.read_bytes(expert * expert_blocks..(expert + 1) * expert_blocks)?;
        let exponents = scales.read_bytes(expert * rows..(expert + 1) * rows)?;
        if exponents.contains(&NAN) {
            return Err(Error::damaged(&scales.name, "a weight is NaN or infinite"));
        }
        let mut bytes = Vec::with_capacity(expert_blocks * (1 + BLOCK_BYTES));
        for row in (0..step).flat_map(|first| (first..rows).step_by(step)) {
            for block in row * row_blocks..(row + 1) * row_blocks {
                let weight = |at: usize| weights[block * BLOCK_BYTES + at / 2] >> (at % 2 * 4) & 15;
                bytes.push(exponents[block]);
                bytes.extend((0..BLOCK_BYTES).map(|at| weight(at) | weight(BLOCK_BYTES + at) << 4));
            }
        }
        writer.put(&bytes)?;
    }
    Ok(())
}
