//! What the two AVX2 kernels for rotated weights share: the sums of a tile of tokens with half of a strip's rows.
//!
//! AVX2 yields products as 16-bit sums of pairs, and widening those takes a second multiplication. So a kernel
//! adds up a *run* of columns in 16 bits, and puts the sums aside. They are widened when the block is done.

use std::cell::RefCell;

use bytemuck::{Zeroable, cast_mut};
use fearless_simd::prelude::*;
use fearless_simd::{Avx2, i16x32, i32x16};

use super::rotated_matmul::Sweep;
use super::rotation::{BLOCK_GROUPS, Rounded};
use super::{Floats, GROUP, Line};

/// The most tokens whose sums leave a register each for the weights, an input and a product.
pub(super) const MOST_TOKENS: usize = 6;
pub(super) const QUADS: usize = GROUP / 4;

/// Two sums for each of 16 rows: one of the even pairs of columns, and one of the odd pairs.
pub(super) type PairSums = i16x32<Avx2>;

thread_local! {
    /// Clearing this for each strip would take as long as multiplying by a block.
    pub(super) static ROOM: RefCell<Box<Room>> = RefCell::new(Box::new(Room::zeroed()));
}

/// A kernel's temporary values, which stay in the L1 cache.
#[derive(Zeroable)]
pub(super) struct Room {
    pub(super) sums: RunSums,
    /// What corrects the sums of each group of 8 bits, for inputs that are stored plus 128.
    pub(super) offsets: [[Line; 2]; BLOCK_GROUPS],
    /// The levels of a block of 4 bits, laid out as weights of 8 bits are.
    pub(super) levels: [[[Line; 2]; QUADS]; BLOCK_GROUPS],
    /// A tile's inputs as signed bytes, by group and then by token.
    pub(super) signed: [[[i32; QUADS]; MOST_TOKENS]; BLOCK_GROUPS],
}

/// A tile's sums, by run, then by token, and then by half of the rows.
#[derive(Zeroable)]
pub(super) struct RunSums([[[Line; 2]; MOST_TOKENS]; BLOCK_GROUPS]);

impl RunSums {
    #[inline(always)]
    pub(super) fn set<const TOKENS: usize>(
        &mut self,
        run: usize,
        half: usize,
        sums: [PairSums; TOKENS],
    ) {
        for (sums, lines) in sums.into_iter().zip(&mut self.0[run]) {
            sums.store_array(cast_mut(&mut lines[half]));
        }
    }

    /// Adds the sums of a block that has this many `runs` to the `outputs`.
    #[inline(always)]
    pub(super) fn add_to(
        &self,
        simd: Avx2,
        sweep: &Sweep,
        runs: usize,
        inputs: &[Rounded],
        outputs: &mut [Floats],
    ) {
        for (token, (input, output)) in (0..MOST_TOKENS).zip(inputs.iter().zip(outputs)) {
            let mut dots = [i32x16::splat(simd, 0); 2];
            for run in &self.0[..runs] {
                for half in 0..2 {
                    let sums: PairSums = run[token][half].words(simd).bitcast();
                    dots[half] += sums.pairwise_dot_product(i16x32::splat(simd, 1));
                }
            }
            sweep.add_scaled(dots, input, output);
        }
    }
}
