//! The SIMD code, written once over vectors of 16 lanes.
//!
//! Each lane always computes one output, and adds that output's terms in one fixed order. Integer
//! sums are exact, and IEEE 754 fixes the result of every float operation that is used. So no
//! output depends on which others are computed beside it, or on the instruction set.

/// Evaluates `$body` with `$simd` bound to the token of an [`InstructionSet`].
macro_rules! dispatch {
    ($set:expr, $simd:ident => $body:expr) => {
        match $set.0 {
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            $crate::kernels::Level::Amx($simd, _) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::kernels::Level::Avx512($simd) => $body,
            #[cfg(target_arch = "x86_64")]
            $crate::kernels::Level::Avx2($simd) => $body,
            $crate::kernels::Level::Portable($simd) => $body,
        }
    };
}

/// Compiles `$body`, and all that is inlined into it, with the instructions of `$simd`.
macro_rules! vectorize {
    ($simd:ident, $body:expr) => {
        fearless_simd::Simd::vectorize(
            $simd,
            #[inline(always)]
            || $body,
        )
    };
}

/// Runs `$body` with `$step` bound to each number below 8, and keeps the compiler from mixing the steps.
/// `$steps` comes from [`eight_steps`].
///
/// In straight code the compiler adds the products of several steps to each other before it adds them to their
/// sum, and runs out of registers. It moves nothing across these branches, which are never taken
/// (journal/further-tokens.md).
macro_rules! in_order {
    ($step:ident in $steps:expr => $body:block) => {
        'steps: {
            in_order!('steps, $step, $steps, $body, 0 1 2 3 4 5 6);
            let $step: usize = 7;
            $body
        }
    };
    ($label:lifetime, $step:ident, $steps:expr, $body:block, $($index:literal)*) => {$(
        let $step: usize = $index;
        $body
        if $steps == $index + 1 {
            break $label;
        }
    )*};
}

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod amx;
pub(crate) mod attention;
mod checksum;
pub(crate) mod codebook;
pub(crate) mod delta_rule;
pub(crate) mod elementwise;
pub(crate) mod five_bit_matmul;
pub(crate) mod five_bit_words;
mod instructions;
pub(crate) mod levels;
pub(crate) mod matmul;
#[cfg(target_arch = "x86_64")]
mod narrow_four_bits;
#[cfg(target_arch = "x86_64")]
mod narrow_matmul;
#[cfg(target_arch = "x86_64")]
mod narrow_tile;
mod rotated_matmul;
pub(crate) mod rotated_product;
#[cfg(test)]
mod rotated_tests;
pub(crate) mod rotation;
#[cfg(any(test, all(target_arch = "x86_64", target_os = "linux")))]
mod tile_matmul;
#[cfg(any(test, all(target_arch = "x86_64", target_os = "linux")))]
mod tiles;

use bytemuck::{Pod, Zeroable};
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};

use self::checksum::Fletcher;
pub(crate) use self::checksum::{RunningChecksum, checksum};
use self::instructions::{Instructions, Portable, portable};

/// The values that share a scale. Every dimension of a model is a multiple of this.
pub(crate) const GROUP: usize = 32;

/// One group of one token's activations.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Floats(pub [f32; GROUP]);

/// One group of one token's activations, rounded to 8 bits for a matrix product.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Quants {
    /// The values, from -127 to 127, packed four to a word.
    quads: [i32; GROUP / 4],
    scale: f32,
    /// `scale` times the values' sum.
    scaled_sum: f32,
    /// -8 times their sum, which corrects a dot product for weights that are stored plus 8.
    offset: i32,
    /// The first 16 values' share of `offset`.
    half_offset: i32,
}

/// A cache line of weights or of the KV cache.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub(crate) [u8; 64]);

/// Instructions that this machine has. The choice changes speed, and never a bit of any result.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet(Level);

#[derive(Clone, Copy, Debug)]
enum Level {
    /// AVX-512, with tiles for the products of rotated weights.
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    Amx(fearless_simd::Avx512, amx::Amx),
    #[cfg(target_arch = "x86_64")]
    Avx512(fearless_simd::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(fearless_simd::Avx2),
    Portable(Portable),
}

impl InstructionSet {
    /// Every set that this machine has, fastest first, apart from AMX. See [`Self::named`].
    pub fn available() -> Vec<Self> {
        let levels = [
            #[cfg(target_arch = "x86_64")]
            instructions::avx512().map(Level::Avx512),
            #[cfg(target_arch = "x86_64")]
            fearless_simd::Level::new().as_avx2().map(Level::Avx2),
            Some(Level::Portable(portable())),
        ];
        levels.into_iter().flatten().map(Self).collect()
    }

    /// The fastest of them.
    pub fn best() -> Self {
        Self::available()[0]
    }

    /// The set with this [name](Self::name), if this machine has it.
    ///
    /// This is the only way to get `amx`. A prototype in C multiplied two to three times as fast with
    /// it as with AVX-512, from 128 tokens up, but the speed of this code has not been measured.
    /// Try it on a Xeon from Sapphire Rapids on. `journal/rotated-weights.md` has more.
    pub fn named(name: &str) -> Option<Self> {
        #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
        if name == "amx" {
            return Some(Self(Level::Amx(instructions::avx512()?, amx::Amx::request()?)));
        }
        Self::available().into_iter().find(|set| set.name() == name)
    }

    /// The set that every machine has.
    pub fn portable() -> Self {
        Self(Level::Portable(portable()))
    }

    /// Whether it is the set that every machine has, which is several times slower than the others.
    pub fn is_portable(self) -> bool {
        matches!(self.0, Level::Portable(_))
    }

    /// `amx`, `avx512`, `avx2` or `portable`.
    pub fn name(self) -> &'static str {
        #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
        if let Level::Amx(..) = self.0 {
            return "amx";
        }
        dispatch!(self, simd => simd.name())
    }
}

impl Floats {
    #[inline(always)]
    fn load<S: Simd>(&self, simd: S) -> [f32x16<S>; 2] {
        [f32x16::from_slice(simd, &self.0[..16]), f32x16::from_slice(simd, &self.0[16..])]
    }

    #[inline(always)]
    fn store<S: Simd>(&mut self, [low, high]: [f32x16<S>; 2]) {
        low.store_slice(&mut self.0[..16]);
        high.store_slice(&mut self.0[16..]);
    }
}

impl Line {
    #[inline(always)]
    fn words<S: Simd>(&self, simd: S) -> i32x16<S> {
        i32x16::load_array_ref(simd, bytemuck::cast_ref(self))
    }

    /// The first or the second 16 of its 32 half-precision floats.
    #[inline(always)]
    fn widen<S: Instructions>(&self, simd: S, half: usize) -> f32x16<S> {
        simd.widen_f16(&bytemuck::cast_ref::<Self, [[u16; 16]; 2]>(self)[half])
    }
}

/// Without this, half the vectors that an AVX2 kernel spills would straddle two cache lines.
#[inline(always)]
fn align_stack_frame() {
    std::hint::black_box(&mut Line([0; 64]));
}

/// The number of steps that `in_order!` runs, which the compiler must not know.
#[inline(always)]
fn eight_steps() -> usize {
    std::hint::black_box(8)
}

/// Runs plain code that the compiler can vectorize. The closure must be marked `#[inline(always)]`.
#[inline(always)]
pub(crate) fn with_instructions(set: InstructionSet, work: impl FnOnce()) {
    dispatch!(set, simd => vectorize!(simd, work()));
}

/// Asks the processor to fetch all of `value` into its cache.
#[inline(always)]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let first = std::ptr::from_ref(value).cast::<Line>();
    for line in 0..size_of_val(value).div_ceil(size_of::<Line>()) {
        portable().prefetch(first.wrapping_add(line));
    }
}

/// Cuts `0..count` into the fewest ranges of at most `most`, as evenly as can be.
pub(crate) fn even_ranges(
    count: usize,
    most: usize,
) -> impl ExactSizeIterator<Item = std::ops::Range<usize>> {
    let ranges = count.div_ceil(most);
    (0..ranges).map(move |index| count * index / ranges..count * (index + 1) / ranges)
}
