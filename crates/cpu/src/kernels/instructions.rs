//! The few operations that differ between instruction sets. All of them are exact.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, i32x16, u8x64};
use half::slice::HalfFloatSliceExt;

#[cfg(target_arch = "x86_64")]
pub(super) use self::x86::{pair_products, unsigned_pair_products};
use super::Line;

pub(super) trait Instructions: Simd {
    /// Whether there are registers for both halves of a strip of weights at once.
    const IS_WIDE: bool;
    /// The most tokens whose products with a strip of rotated weights are kept in registers.
    const TILE_TOKENS: usize;
    /// The most queries whose sums attention keeps in registers.
    const TILE_QUERIES: usize;

    fn name(self) -> &'static str;

    /// In each lane, the dot product of 4 or 8 words of unsigned `weights` with as many of signed
    /// `inputs`, byte by byte. `offset` is added, and is what centres weights of `bits` bits on zero.
    fn dot(
        self,
        bits: usize,
        weights: &[i32x16<Self>],
        inputs: &[i32],
        offset: i32,
    ) -> i32x16<Self>;

    /// In each lane, adds the dot product of four unsigned `inputs` with four signed `weights`. These
    /// must keep to the [limit on pairs](crate::matrix::rotated).
    fn add_quad(self, sums: i32x16<Self>, inputs: i32, weights: i32x16<Self>) -> i32x16<Self>;

    /// In each lane, adds the dot product of two numbers of 16 bits with the two `factors`. No sum may overflow.
    #[inline(always)]
    fn add_pair(self, sums: i32x16<Self>, numbers: i16x32<Self>, factors: i32) -> i32x16<Self> {
        sums + numbers.pairwise_dot_product(i32x16::splat(self, factors).bitcast::<i16x32<Self>>())
    }

    /// Replaces each byte by the entry of `table` that its low four bits select. The table has its 16 entries
    /// four times over.
    #[inline(always)]
    fn look_up(self, table: &Line, indexes: i32x16<Self>) -> i32x16<Self> {
        let table: u8x64<Self> = table.words(self).bitcast();
        table.swizzle_dyn_within_blocks((indexes & 0x0f0f_0f0f).bitcast::<u8x64<Self>>()).bitcast()
    }

    fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self>;

    /// Prefetches a cache line into the L2 cache. The address need not be valid.
    #[inline(always)]
    fn prefetch(self, address: *const Line) {
        prefetch(portable(), address, false);
    }

    /// The same, into the L1 cache.
    #[inline(always)]
    fn prefetch_near(self, address: *const Line) {
        prefetch(portable(), address, true);
    }
}

/// The instructions that every processor of this architecture has.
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

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn prefetch(simd: Sse2, address: *const Line, is_near: bool) {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        match is_near {
            true => _mm_prefetch::<_MM_HINT_T0>(address.cast()),
            false => _mm_prefetch::<_MM_HINT_T1>(address.cast()),
        }
    }
);

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: Portable, _address: *const Line, _is_near: bool) {}

impl Instructions for Portable {
    const IS_WIDE: bool = false;
    const TILE_TOKENS: usize = 1;
    const TILE_QUERIES: usize = 1;

    fn name(self) -> &'static str {
        "portable"
    }

    #[inline(always)]
    fn dot(self, _: usize, weights: &[i32x16<Self>], inputs: &[i32], offset: i32) -> i32x16<Self> {
        let mut sums = i32x16::splat(self, offset);
        for (&weights, &inputs) in weights.iter().zip(inputs) {
            sums += portable_dot(weights, i32x16::splat(self, inputs));
        }
        sums
    }

    #[inline(always)]
    fn add_quad(self, sums: i32x16<Self>, inputs: i32, weights: i32x16<Self>) -> i32x16<Self> {
        sums + portable_dot(i32x16::splat(self, inputs), weights)
    }

    #[inline(always)]
    fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self> {
        let mut floats = [0.0; 16];
        bytemuck::cast_slice::<u16, half::f16>(halves).convert_to_f32_slice(&mut floats);
        floats.simd_into(self)
    }
}

/// In each lane, the dot product of four unsigned bytes with four signed ones.
#[inline(always)]
fn portable_dot(unsigned: i32x16<Portable>, signed: i32x16<Portable>) -> i32x16<Portable> {
    // Bytes 0 and 2 of each word, and then bytes 1 and 3, as pairs of 16-bit numbers.
    let signed: i16x32<Portable> = signed.bitcast();
    let even: i16x32<Portable> = (unsigned & 0x00ff_00ff).bitcast();
    let odd: i16x32<Portable> = ((unsigned >> 8) & 0x00ff_00ff).bitcast();
    even.pairwise_dot_product((signed << 8) >> 8) + odd.pairwise_dot_product(signed >> 8)
}

/// AVX-512 as Ice Lake and Zen 4 have it, if this machine does.
///
/// `fearless_simd` would ask for every feature of an Ice Lake. Hypervisors and kernels hide some of
/// those, such as XSAVES and RDSEED, and the kernels would then fall back to AVX2 for no reason.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the library has no safe way to ask for fewer features")]
pub(super) fn avx512() -> Option<fearless_simd::Avx512> {
    macro_rules! has {
        ($($feature:tt)*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
    }
    let is_supported = fearless_simd::Level::new().as_avx2().is_some()
        && has!("avx512f" "avx512bw" "avx512cd" "avx512dq" "avx512vl" "avx512vnni")
        && has!("avx512vbmi" "avx512vbmi2" "avx512bitalg" "avx512ifma" "avx512vpopcntdq" "gfni");
    // SAFETY: these are all the features from which a compiler chooses instructions by itself. The
    // token also stands for ADX, AES, PCLMULQDQ, RDRAND, RDSEED, SHA and the XSAVE extensions. Their
    // instructions come only from their own intrinsics, which no kernel calls.
    is_supported.then(|| unsafe { fearless_simd::Avx512::assume_supported() })
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use fearless_simd::{Avx2, Avx512, f32x8, i16x16, kernel};

    use super::*;

    impl Instructions for Avx512 {
        const IS_WIDE: bool = true;
        const TILE_TOKENS: usize = 8;
        const TILE_QUERIES: usize = 6;

        fn name(self) -> &'static str {
            "avx512"
        }

        #[inline(always)]
        fn dot(
            self,
            _: usize,
            weights: &[i32x16<Self>],
            inputs: &[i32],
            offset: i32,
        ) -> i32x16<Self> {
            let mut sums = i32x16::splat(self, offset).into();
            for (&weights, &inputs) in weights.iter().zip(inputs) {
                sums = dot_512(self, sums, weights.into(), i32x16::splat(self, inputs).into());
            }
            sums.simd_into(self)
        }

        #[inline(always)]
        fn add_quad(self, sums: i32x16<Self>, inputs: i32, weights: i32x16<Self>) -> i32x16<Self> {
            let inputs = i32x16::splat(self, inputs).into();
            dot_512(self, sums.into(), inputs, weights.into()).simd_into(self)
        }

        /// The compiler would split the instruction that does not saturate into a multiplication and an addition.
        #[inline(always)]
        fn add_pair(self, sums: i32x16<Self>, numbers: i16x32<Self>, factors: i32) -> i32x16<Self> {
            let factors = i32x16::splat(self, factors).into();
            add_pair_512(self, sums.into(), numbers.into(), factors).simd_into(self)
        }

        /// This shuffle reads six bits of each byte, so it needs no mask.
        #[inline(always)]
        fn look_up(self, table: &Line, indexes: i32x16<Self>) -> i32x16<Self> {
            look_up_512(self, table.words(self).into(), indexes.into()).simd_into(self)
        }

        #[inline(always)]
        fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self> {
            widen_512(self, bytemuck::cast(*halves)).simd_into(self)
        }
    }

    impl Instructions for Avx2 {
        const IS_WIDE: bool = false;
        const TILE_TOKENS: usize = 2;
        const TILE_QUERIES: usize = 3;

        fn name(self) -> &'static str {
            "avx2"
        }

        /// AVX2 yields products as 16-bit sums of pairs. As many as cannot overflow are added in
        /// that form before they are widened.
        #[inline(always)]
        fn dot(
            self,
            bits: usize,
            weights: &[i32x16<Self>],
            inputs: &[i32],
            offset: i32,
        ) -> i32x16<Self> {
            let run = (128 >> bits).clamp(1, weights.len());
            let mut sums = i32x16::splat(self, if bits == 8 { 0 } else { offset });
            let mut pairs = i16x32::splat(self, 0);
            for (index, (weights, &inputs)) in weights.iter().zip(inputs).enumerate() {
                let (low, high) = weights.split();
                let low = i16x16::simd_from(self, pairs_256(self, bits, low.into(), inputs));
                pairs += low.combine(pairs_256(self, bits, high.into(), inputs));
                if (index + 1) % run == 0 {
                    sums += pairs.pairwise_dot_product(i16x32::splat(self, 1));
                    pairs = i16x32::splat(self, 0);
                }
            }
            sums
        }

        #[inline(always)]
        fn add_quad(self, sums: i32x16<Self>, inputs: i32, weights: i32x16<Self>) -> i32x16<Self> {
            sums + pair_products(self, inputs, weights).pairwise_dot_product(i16x32::splat(self, 1))
        }

        #[inline(always)]
        fn widen_f16(self, halves: &[u16; 16]) -> f32x16<Self> {
            let [low, high] = bytemuck::cast(*halves);
            f32x8::simd_from(self, widen_256(self, low)).combine(widen_256(self, high))
        }
    }

    /// The products of [`Instructions::add_quad`], added only in pairs.
    #[inline(always)]
    pub(crate) fn pair_products(simd: Avx2, inputs: i32, weights: i32x16<Avx2>) -> i16x32<Avx2> {
        let (low, high) = weights.split();
        let low = i16x16::simd_from(simd, limited_pairs_256(simd, inputs, low.into()));
        low.combine(limited_pairs_256(simd, inputs, high.into()))
    }

    /// The same for `weights` that are unsigned and less than 128, and signed `inputs`.
    #[inline(always)]
    pub(crate) fn unsigned_pair_products(
        simd: Avx2,
        weights: i32x16<Avx2>,
        inputs: i32,
    ) -> i16x32<Avx2> {
        let (low, high) = weights.split();
        let low = i16x16::simd_from(simd, pairs_256(simd, 7, low.into(), inputs));
        low.combine(pairs_256(simd, 7, high.into(), inputs))
    }

    kernel!(
        #[inline(always)]
        fn look_up_512(simd: Avx512, table: __m512i, indexes: __m512i) -> __m512i {
            _mm512_permutexvar_epi8(indexes, table)
        }
    );

    kernel!(
        #[inline(always)]
        fn dot_512(simd: Avx512, sums: __m512i, unsigned: __m512i, signed: __m512i) -> __m512i {
            _mm512_dpbusd_epi32(sums, unsigned, signed)
        }
    );

    kernel!(
        #[inline(always)]
        fn add_pair_512(simd: Avx512, sums: __m512i, left: __m512i, right: __m512i) -> __m512i {
            _mm512_dpwssds_epi32(sums, left, right)
        }
    );

    kernel!(
        #[inline(always)]
        fn pairs_256(simd: Avx2, bits: usize, weights: __m256i, inputs: i32) -> __m256i {
            let inputs = _mm256_set1_epi32(inputs);
            if bits < 8 {
                return _mm256_maddubs_epi16(weights, inputs);
            }
            // Make the weights signed here, instead of correcting by an offset later: a pair's sum
            // of 2 * 128 * 127 fits in 16 bits, and 2 * 255 * 127 does not.
            let signed = _mm256_xor_si256(weights, _mm256_set1_epi8(i8::MIN));
            _mm256_maddubs_epi16(_mm256_abs_epi8(signed), _mm256_sign_epi8(inputs, signed))
        }
    );

    kernel!(
        #[inline(always)]
        fn limited_pairs_256(simd: Avx2, inputs: i32, weights: __m256i) -> __m256i {
            _mm256_maddubs_epi16(_mm256_set1_epi32(inputs), weights)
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
}
