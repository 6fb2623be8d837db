//! A checksum that is fast enough to verify weights and KV pages each time that a pass reads them.

use super::{InstructionSet, Line};

/// Fletcher's checksum, with a pair of sums for each of a line's eight words. A change to any one
/// word always changes it. It is zero for lines of zeros, and the same with any instruction set.
pub(crate) fn checksum(set: InstructionSet, lines: &[Line]) -> u64 {
    let (sums, sums_of_sums) = dispatch!(set, simd => vectorize!(simd, add_up(lines)));
    // One word moves its lane's two sums by `d` and `n * d`. With these factors the result moves by
    // an odd multiple of `d`, which is never zero.
    let lane = |(sum, sum_of_sums): (u64, u64)| sum.wrapping_add(sum_of_sums.wrapping_mul(EVEN));
    let lanes = sums.into_iter().zip(sums_of_sums).map(lane);
    lanes.fold(0, |so_far: u64, lane| so_far.rotate_left(7).wrapping_add(lane))
}

const EVEN: u64 = 0x9e37_79b9_7f4a_7c16;

#[inline(always)]
fn add_up(lines: &[Line]) -> ([u64; 8], [u64; 8]) {
    let (mut sums, mut sums_of_sums) = ([0_u64; 8], [0_u64; 8]);
    for words in bytemuck::cast_slice::<Line, [u64; 8]>(lines) {
        sums = std::array::from_fn(|lane| sums[lane].wrapping_add(words[lane]));
        sums_of_sums = std::array::from_fn(|lane| sums_of_sums[lane].wrapping_add(sums[lane]));
    }
    (sums, sums_of_sums)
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
