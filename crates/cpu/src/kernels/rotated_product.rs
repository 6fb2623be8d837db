//! Chooses the kernel that multiplies by rotated weights, and takes it through a strip's blocks.

use bytemuck::Zeroable;

use super::checksum::Fletcher;
use super::five_bit_matmul::{self, FEW_TOKENS, PACKED_LINES};
use super::rotation::{BLOCK_GROUPS, Rounded};
use super::{Floats, InstructionSet, Line, codebook, rotated_matmul};
use crate::matrix::rotated::{BITS, BLOCK_LINES, Block, strip_lines};

/// With AVX-512, weights of 4 bits are widened for this many tokens. A Zen 4 looks up levels beside its
/// multiplications for nothing, and loses 3% by widening at this number. A Xeon uses the same ports for both.
#[cfg(target_arch = "x86_64")]
const MANY_TOKENS: usize = 96;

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
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = for_lone_tile(set, outputs.len()) {
        return rotated_matmul::multiply_lone_tile::<_, BITS>(
            simd, strip, inputs, outputs, verifies,
        );
    }
    with_kernel(set, |add_block| add_blocks(add_block, BITS, strip, inputs, outputs, verifies))
}

/// The instructions of `set`, if they are AVX-512 and can hold this many tokens in one tile.
#[cfg(target_arch = "x86_64")]
fn for_lone_tile(set: InstructionSet, tokens: usize) -> Option<fearless_simd::Avx512> {
    match set.0 {
        super::Level::Avx512(simd) if tokens <= rotated_matmul::LONE_TOKENS => Some(simd),
        _ => None,
    }
}

pub(super) fn add_blocks(
    add_block: AddBlock,
    bits: usize,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    let mut checksum = verifies.then(Fletcher::default);
    let blocks = strip.chunks(strip_lines(bits, BLOCK_GROUPS)).zip(inputs.chunks(outputs.len()));
    for (index, (lines, inputs)) in blocks.enumerate() {
        add_block(Block::new(lines, lines), index == 0, inputs, outputs, checksum.as_mut());
    }
    checksum.map(Fletcher::finish)
}

/// Like [`multiply_rotated`], for weights of 4 bits. Every tile of a few tokens looks up their levels. For many
/// tokens that is done once, by widening each block to 8 bits.
pub(crate) fn multiply_four_bits(
    set: InstructionSet,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    let tokens = outputs.len();
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = for_lone_tile(set, tokens) {
        let multiply = rotated_matmul::multiply_lone_tile::<_, { codebook::BITS }>;
        return multiply(simd, strip, inputs, outputs, verifies);
    }
    let mut run = |add_block: AddBlock| {
        add_blocks(add_block, codebook::BITS, strip, inputs, outputs, verifies)
    };
    match set.0 {
        #[cfg(target_arch = "x86_64")]
        super::Level::Avx2(simd) => super::narrow_tile::ROOM.with_borrow_mut(|room| {
            run(&mut |block, is_first, inputs, outputs, checksum| {
                let add_block = super::narrow_four_bits::add_block;
                add_block(simd, room, block, is_first, inputs, outputs, checksum);
            })
        }),
        #[cfg(target_arch = "x86_64")]
        super::Level::Avx512(simd) if tokens < MANY_TOKENS => {
            run(&mut |block, is_first, inputs, outputs, checksum| {
                let add_block = rotated_matmul::add_block::<_, { codebook::BITS }>;
                add_block(simd, block, is_first, inputs, outputs, checksum);
            })
        }
        _ => with_kernel(set, |add_block| {
            let room = &mut [Line::zeroed(); BLOCK_LINES];
            run(&mut |block, is_first, inputs, outputs, checksum| {
                let wide = Block::new(widen_four_bits(set, block.lines, room), block.lines);
                add_block(wide, is_first, inputs, outputs, None);
                add_to_checksum(set, block, checksum);
            })
        }),
    }
}

#[inline(always)]
fn add_to_checksum(set: InstructionSet, block: Block, checksum: Option<&mut Fletcher>) {
    if let Some(checksum) = checksum {
        dispatch!(set, simd => vectorize!(simd, checksum.add_lines(simd, block.lines)));
    }
}

/// Turns a block of 4 bits into one of 8 with the same weights, which it returns.
pub(crate) fn widen_four_bits<'a>(
    set: InstructionSet,
    block: &[Line],
    room: &'a mut [Line; BLOCK_LINES],
) -> &'a [Line] {
    dispatch!(set, simd => codebook::widen(simd, block, room))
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
        super::Level::Avx2(simd) => super::narrow_tile::ROOM
            .with_borrow_mut(|room| with!(super::narrow_matmul::add_block, simd, &mut **room)),
        _ => dispatch!(set, simd => with!(rotated_matmul::add_block::<_, BITS>, simd)),
    }
}
