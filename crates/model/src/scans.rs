//! Loops over a whole vocabulary's logits, written so that the compiler vectorises them.

use fearless_simd::{Level, dispatch};

use crate::Token;

/// Compiles `work`, and all that is inlined into it, for the widest SIMD instructions that the
/// machine has. That changes no result, since the compiler never reorders float operations.
#[inline(always)]
pub(crate) fn vectorized<T>(work: impl FnOnce() -> T) -> T {
    dispatch!(Level::new(), _ => work())
}

/// Whether no logit is NaN or infinite, as those of a damaged model can be.
pub(crate) fn are_finite(logits: &[(Token, f32)]) -> bool {
    // `fold` and not `all`, because a loop with an early exit is not vectorised.
    vectorized(
        #[inline(always)]
        || logits.iter().fold(true, |so_far, (_, logit)| so_far & logit.is_finite()),
    )
}

/// The highest logit, or minus infinity if there is none.
#[inline(always)]
pub(crate) fn highest(logits: &[(Token, f32)]) -> f32 {
    // This maps a float's bits to an integer of the same order, and back again.
    let flip = |bits: i32| bits ^ (bits >> 31 & i32::MAX);
    let rank = |logit: f32| flip(logit.to_bits().cast_signed());
    let mut most = rank(f32::NEG_INFINITY);
    for &(_, logit) in logits {
        most = most.max(rank(logit));
    }
    f32::from_bits(flip(most).cast_unsigned())
}
