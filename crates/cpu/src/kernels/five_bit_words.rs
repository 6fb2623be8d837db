//! How a group's quants of 5 bits are packed into five words.

use std::ops::{BitAnd, BitXor, Shr};

use super::GROUP;

pub(crate) const BITS: usize = 5;
/// A quant, from -16 to 15, is stored plus this.
pub(crate) const ZERO: i8 = 16;
const EACH_BYTE: i32 = 0x0101_0101;

/// A group's eight words of stored quants, from its five packed words. The first five are the low bits
/// of those words' bytes. The other three are exclusive ors, in which [`pack`] has allowed for the bits that
/// belong to other quants. So one mask serves for all, and AVX2 has the registers for it.
#[inline(always)]
pub(crate) fn unpack<W>([a, b, c, d, e]: [W; BITS]) -> [W; GROUP / 4]
where
    W: Copy + Shr<u32, Output = W> + BitAnd<i32, Output = W> + BitXor<Output = W>,
{
    const MASK: i32 = 0b11111 * EACH_BYTE;
    let (f, g, h) = ((a >> 3) ^ (d >> 5), (b >> 3) ^ (e >> 5), (c >> 3) ^ (d >> 7) ^ (e >> 6));
    [a & MASK, b & MASK, c & MASK, d & MASK, e & MASK, f & MASK, g & MASK, h & MASK]
}

/// The inverse of [`unpack`].
pub(crate) fn pack(quants: [i32; GROUP / 4]) -> [i32; BITS] {
    let mut words: [i32; BITS] = std::array::from_fn(|word| quants[word]);
    // Each call corrects some bits of a quant by flipping spare bits of a word, and undoes no earlier one.
    let mut correct = |quant: usize, bits: i32, word: usize, shift: u32| {
        words[word] ^= ((unpack(words)[quant] ^ quants[quant]) & (bits * EACH_BYTE)) << shift;
    };
    correct(5, 0b00011, 3, 5);
    correct(6, 0b00011, 4, 5);
    correct(7, 0b00001, 3, 7);
    correct(7, 0b00010, 4, 6);
    (0..3).for_each(|word| correct(BITS + word, 0b11100, word, 3));
    words
}
