//! Chooses the kernel that multiplies by rotated weights, and takes it through a strip's blocks.

use bytemuck::Zeroable;

use super::checksum::Fletcher;
use super::five_bit_matmul::{self, FEW_TOKENS, PACKED_LINES};
use super::rotation::Rounded;
use super::{Floats, InstructionSet, Line, rotated_matmul};
use crate::matrix::rotated::{BLOCK_LINES, Block};

/// Does what [`rotated_matmul::add_block`] does.
pub(super) type AddBlock<'a> =
    &'a mut dyn FnMut(Block, bool, &[Rounded], &mut [Floats], Option<&mut Fletcher>);

/// Multiplies by a strip of rotated weights. `outputs` has an entry for each token. `inputs` has one for
/// each token of the strip's first block, then for each token of its second, and so on.
///
/// If it `verifies`, it returns the strip's checksum, as of each line's last use. The lines are in
/// registers or the L1 cache then, so that costs little.
pub(crate) fn multiply_rotated(
    set: InstructionSet,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    with_kernel(set, |add_block| add_blocks(add_block, strip, inputs, outputs, verifies))
}

pub(super) fn add_blocks(
    add_block: AddBlock,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    let mut checksum = verifies.then(Fletcher::default);
    let blocks = strip.chunks(BLOCK_LINES).zip(inputs.chunks(outputs.len()));
    for (index, (lines, inputs)) in blocks.enumerate() {
        add_block(Block::new(lines, lines), index == 0, inputs, outputs, checksum.as_mut());
    }
    checksum.map(Fletcher::finish)
}

/// Like [`multiply_rotated`], for weights of 5 bits.
pub(crate) fn multiply_five_bits(
    set: InstructionSet,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    if outputs.len() <= FEW_TOKENS {
        return dispatch!(set, simd => five_bit_matmul::multiply(simd, strip, inputs, outputs));
    }
    let mut room = [Line::zeroed(); BLOCK_LINES];
    with_kernel(set, |add_block| {
        let blocks = strip.chunks(PACKED_LINES).zip(inputs.chunks(outputs.len()));
        for (index, (lines, inputs)) in blocks.enumerate() {
            let block = Block::new(five_bit_matmul::widen(set, lines, &mut room), lines);
            add_block(block, index == 0, inputs, outputs, None);
        }
    });
}

fn with_kernel<R>(set: InstructionSet, work: impl FnOnce(AddBlock) -> R) -> R {
    macro_rules! with {
        ($add_block:path, $($first:expr),+) => {
            work(&mut |block, is_first, inputs, outputs, checksum| {
                $add_block($($first),+, block, is_first, inputs, outputs, checksum)
            })
        };
    }
    match set.0 {
        #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
        super::Level::Amx(simd, amx) => {
            let mut tiles = amx.configure();
            with!(super::tile_matmul::add_block, simd, &mut tiles)
        }
        #[cfg(target_arch = "x86_64")]
        super::Level::Avx2(simd) => with!(super::narrow_matmul::add_block, simd),
        _ => dispatch!(set, simd => with!(rotated_matmul::add_block, simd)),
    }
}
