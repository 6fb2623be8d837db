//! The 16 levels that a [weight of 4 bits](crate::matrix::four_bits) can have.

/// Rotated weights are nearly Gaussian. These levels round such values within 2% of the least squared error
/// that any 16 can have, and are small enough for AVX2 to add up two groups in 16 bits.
pub(crate) const LEVELS: [i8; 16] = [1, 3, 5, 7, 9, 12, 15, 20, -1, -3, -5, -7, -9, -12, -15, -20];
/// The number of positive levels, and the bit that makes an index negative.
pub(super) const NEGATIVE: usize = 8;
/// The greatest level.
pub(super) const PEAK: i8 = LEVELS[NEGATIVE - 1];
