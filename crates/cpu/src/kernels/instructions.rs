//! The few operations that differ between instruction sets. All of them are exact.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, i32x16};
use half::slice::HalfFloatSliceExt;

pub(super) trait Instructions: Simd {
    /// Whether there are registers for both halves of a strip of weights at once.
    const IS_WIDE: bool;
    /// The most tokens whose sums a matrix product keeps in registers.
    const TILE_TOKENS: usize;
    /// The most queries whose sums attention keeps in registers.
    const TILE_QUERIES: usize;

    fn name(self) -> &'static str;

    /// Adds, in each lane, four unsigned weights of `bits` bits times the four signed bytes of
    /// `quad`. The sums start at zero, take at most 8 steps, and mean nothing until they are finished.
    fn dot(self, bits: usize, sums: i32x16<Self>, weights: i32x16<Self>, quad: i32)
    -> i32x16<Self>;

    /// The sums of [`Self::dot`], plus the `offset` that centres the weights on zero.
    #[inline(always)]
    fn finish_dot(self, _bits: usize, sums: i32x16<Self>, offset: i32x16<Self>) -> i32x16<Self> {
        sums + offset
    }

    fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self>;

    /// Asks for a cache line, which need not exist.
    #[inline(always)]
    fn prefetch(self, _address: *const u8) {}
}

/// What every machine of its kind has.
#[cfg(target_arch = "x86_64")]
pub(super) type Portable = fearless_simd::Sse2;
#[cfg(target_arch = "aarch64")]
pub(super) type Portable = fearless_simd::Neon;
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
pub(super) type Portable = fearless_simd::Fallback;

pub(super) fn portable() -> Portable {
    #[cfg(target_arch = "x86_64")]
    let token = fearless_simd::Level::baseline().as_sse2();
    #[cfg(target_arch = "aarch64")]
    let token = fearless_simd::Level::baseline().as_neon();
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let token = Some(Portable::new());
    token.expect("the architecture requires these instructions")
}

impl Instructions for Portable {
    const IS_WIDE: bool = false;
    const TILE_TOKENS: usize = 1;
    const TILE_QUERIES: usize = 1;

    fn name(self) -> &'static str {
        "portable"
    }

    #[inline(always)]
    fn dot(self, _: usize, sums: i32x16<Self>, weights: i32x16<Self>, quad: i32) -> i32x16<Self> {
        // Bytes 0 and 2 of each word, and then bytes 1 and 3, as pairs of 16-bit numbers.
        let quad: i16x32<Self> = i32x16::splat(self, quad).bitcast();
        let even: i16x32<Self> = (weights & 0x00ff_00ff).bitcast();
        let odd: i16x32<Self> = ((weights >> 8) & 0x00ff_00ff).bitcast();
        sums + even.pairwise_dot_product((quad << 8) >> 8) + odd.pairwise_dot_product(quad >> 8)
    }

    #[inline(always)]
    fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self> {
        let mut floats = [0.0; 16];
        bytemuck::cast_slice::<u16, half::f16>(halves).convert_to_f32_slice(&mut floats);
        floats.simd_into(self)
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use fearless_simd::{Avx2, Avx512, f32x8, i32x8, kernel};

    use super::*;

    impl Instructions for Avx512 {
        const IS_WIDE: bool = true;
        const TILE_TOKENS: usize = 6;
        const TILE_QUERIES: usize = 6;

        fn name(self) -> &'static str {
            "avx512"
        }

        #[inline(always)]
        fn dot(
            self,
            _: usize,
            sums: i32x16<Self>,
            weights: i32x16<Self>,
            quad: i32,
        ) -> i32x16<Self> {
            dot_512(self, sums.into(), weights.into(), quad).simd_into(self)
        }

        #[inline(always)]
        fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self> {
            widen_512(self, bytemuck::cast(*halves)).simd_into(self)
        }

        #[inline(always)]
        fn prefetch(self, address: *const u8) {
            prefetch_512(self, address);
        }
    }

    impl Instructions for Avx2 {
        const IS_WIDE: bool = false;
        const TILE_TOKENS: usize = 4;
        const TILE_QUERIES: usize = 3;

        fn name(self) -> &'static str {
            "avx2"
        }

        #[inline(always)]
        fn dot(
            self,
            bits: usize,
            sums: i32x16<Self>,
            weights: i32x16<Self>,
            quad: i32,
        ) -> i32x16<Self> {
            let (sums, weights) = (sums.split(), weights.split());
            let low = dot_256(self, bits, sums.0.into(), weights.0.into(), quad);
            let high = dot_256(self, bits, sums.1.into(), weights.1.into(), quad);
            i32x8::simd_from(self, low).combine(high)
        }

        #[inline(always)]
        fn finish_dot(self, bits: usize, sums: i32x16<Self>, offset: i32x16<Self>) -> i32x16<Self> {
            match bits {
                4 => {
                    let (low, high) = sums.split();
                    let low = i32x8::simd_from(self, add_pairs(self, low.into()));
                    low.combine(add_pairs(self, high.into())) + offset
                }
                8 => sums,
                _ => sums + offset,
            }
        }

        #[inline(always)]
        fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self> {
            let [low, high] = bytemuck::cast(*halves);
            f32x8::simd_from(self, widen_256(self, low)).combine(widen_256(self, high))
        }

        #[inline(always)]
        fn prefetch(self, address: *const u8) {
            prefetch_256(self, address);
        }
    }

    kernel!(
        #[inline(always)]
        fn dot_512(simd: Avx512, sums: __m512i, weights: __m512i, quad: i32) -> __m512i {
            _mm512_dpbusd_epi32(sums, weights, _mm512_set1_epi32(quad))
        }
    );

    kernel!(
        /// `maddubs` saturates at 16 bits, so each width of weight has its own way to stay below that.
        #[inline(always)]
        fn dot_256(simd: Avx2, bits: usize, sums: __m256i, weights: __m256i, quad: i32) -> __m256i {
            let quad = _mm256_set1_epi32(quad);
            let pairs = if bits == 8 {
                // Centred here, since 2 * 128 * 127 fits and 2 * 255 * 127 does not.
                let signed = _mm256_xor_si256(weights, _mm256_set1_epi8(i8::MIN));
                _mm256_maddubs_epi16(_mm256_abs_epi8(signed), _mm256_sign_epi8(quad, signed))
            } else {
                _mm256_maddubs_epi16(weights, quad)
            };
            match bits {
                // All 8 steps fit: 8 * 2 * 15 * 127 = 30,480.
                4 => _mm256_add_epi16(sums, pairs),
                _ => _mm256_add_epi32(sums, add_pairs(simd, pairs)),
            }
        }
    );

    kernel!(
        #[inline(always)]
        fn add_pairs(simd: Avx2, pairs: __m256i) -> __m256i {
            _mm256_madd_epi16(pairs, _mm256_set1_epi16(1))
        }
    );

    kernel!(
        #[inline(always)]
        fn widen_512(simd: Avx512, halves: __m256i) -> __m512 {
            _mm512_cvtph_ps(halves)
        }
    );

    kernel!(
        #[inline(always)]
        fn widen_256(simd: Avx2, halves: __m128i) -> __m256 {
            _mm256_cvtph_ps(halves)
        }
    );

    kernel!(
        #[inline(always)]
        fn prefetch_512(simd: Avx512, address: *const u8) {
            _mm_prefetch::<_MM_HINT_T1>(address.cast());
        }
    );

    kernel!(
        #[inline(always)]
        fn prefetch_256(simd: Avx2, address: *const u8) {
            _mm_prefetch::<_MM_HINT_T1>(address.cast());
        }
    );
}
