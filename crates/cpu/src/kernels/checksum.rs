//! A checksum that is fast enough to verify weights and KV pages each time that a pass reads them.

use fearless_simd::prelude::*;
use fearless_simd::{i32x16, u64x8};

use super::{InstructionSet, Line};

/// Fletcher's checksum, with a pair of sums for each of a line's eight words. A change to any one
/// word always changes it. It is zero for lines of zeros, and the same with any instruction set.
pub(crate) fn checksum(set: InstructionSet, lines: &[Line]) -> u64 {
    let mut checksum = RunningChecksum::default();
    checksum.add(set, lines);
    checksum.finish()
}

/// A [`checksum`] of lines that come in several parts.
#[derive(Default)]
pub(crate) struct RunningChecksum(Fletcher);

impl RunningChecksum {
    pub(crate) fn add(&mut self, set: InstructionSet, lines: &[Line]) {
        dispatch!(set, simd => vectorize!(simd, self.0.add_lines(simd, lines)));
    }

    pub(crate) fn finish(self) -> u64 {
        self.0.finish()
    }
}

const EVEN: u64 = 0x9e37_79b9_7f4a_7c16;

/// The sums of the lines so far, in arrays or in registers.
#[derive(Clone, Copy, Default)]
pub(super) struct Fletcher<Lanes = [u64; 8]> {
    sums: Lanes,
    sums_of_sums: Lanes,
}

impl Fletcher {
    #[inline(always)]
    pub(super) fn load<S: Simd>(self, simd: S) -> Fletcher<u64x8<S>> {
        Fletcher {
            sums: self.sums.simd_into(simd),
            sums_of_sums: self.sums_of_sums.simd_into(simd),
        }
    }

    #[inline(always)]
    pub(super) fn store<S: Simd>(&mut self, running: Fletcher<u64x8<S>>) {
        (self.sums, self.sums_of_sums) = (running.sums.to_array(), running.sums_of_sums.to_array());
    }

    #[inline(always)]
    pub(super) fn add_lines<S: Simd>(&mut self, simd: S, lines: &[Line]) {
        let mut running = self.load(simd);
        for line in lines {
            running.add(line.words(simd));
        }
        self.store(running);
    }

    #[inline(always)]
    pub(super) fn finish(self) -> u64 {
        // One word moves its lane's two sums by `d` and `n * d`. With these factors the result moves
        // by an odd multiple of `d`, which is never zero.
        let lane =
            |(sum, sum_of_sums): (u64, u64)| sum.wrapping_add(sum_of_sums.wrapping_mul(EVEN));
        let lanes = self.sums.into_iter().zip(self.sums_of_sums).map(lane);
        lanes.fold(0, |so_far: u64, lane| so_far.rotate_left(7).wrapping_add(lane))
    }
}

impl<S: Simd> Fletcher<u64x8<S>> {
    #[inline(always)]
    pub(super) fn add(&mut self, line: i32x16<S>) {
        self.sums += line.bitcast::<u64x8<S>>();
        self.sums_of_sums += self.sums;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_changes_the_checksum_with_every_instruction_set() {
        let sound = [0, 0xff, 0x5a, 0, 1].map(|byte| Line([byte; 64]));
        let expected = checksum(InstructionSet::best(), &sound);
        for set in InstructionSet::available() {
            assert_eq!(checksum(set, &sound), expected);
            for bit in 0..8 * size_of_val(&sound) {
                let mut lines = sound;
                lines[bit / 512].0[bit / 8 % 64] ^= 1 << (bit % 8);
                assert_ne!(checksum(set, &lines), expected, "{bit}");
            }
        }
    }
}
