//! Counter-based noise that is the same, bit for bit, on every machine.
//!
//! Only integer arithmetic, the operations that IEEE 754 fixes, and `libm` may be used here: the
//! last bit of a platform's own logarithm differs from one system to the next.

/// Sixty-four bits that look random, and are fixed by `key` and `counter`.
#[inline]
pub fn hash(key: u64, counter: u64) -> u64 {
    scramble(key ^ scramble(counter.wrapping_add(0x9e37_79b9_7f4a_7c15)))
}

/// The output function of SplitMix64.
#[inline]
fn scramble(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// A standard Gumbel variate, always finite.
pub fn gumbel(bits: u64) -> f32 {
    // Adding a half keeps this strictly between 0 and 1. Double precision matters only here,
    // because a rare token is drawn when this is very near 1.
    let uniform = ((bits >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    -libm::logf(-libm::log(uniform) as f32)
}

/// An upper bound on [`gumbel`]`(bits)` that is cheap to compute, since it needs no logarithm.
#[inline]
pub(crate) fn gumbel_bound(bits: u64) -> f32 {
    // The variate is at most -ln(1 - uniform), and each leading one halves 1 - uniform. The factor
    // is ln 2, with a margin for rounding.
    0.7 * (bits.leading_ones() + 1) as f32
}

/// A bell-shaped variate with mean 0 and variance 1: the sum of four uniform ones.
pub fn bell(bits: u64) -> f32 {
    const MEAN: f32 = 131_070.0;
    const DEVIATION: f32 = 37_837.227;
    let sum: u32 = [0, 16, 32, 48].iter().map(|shift| u32::from((bits >> shift) as u16)).sum();
    (sum as f32 - MEAN) / DEVIATION
}
