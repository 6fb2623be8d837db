//! Which format each of a model's tensors gets.

use std::path::Path;

use architecture::{Conversion, EMBEDDING, OUTPUT, is_quantized};
use cpu::WeightFormat;
use gguf::Gguf;

/// How finely a model's matrices are rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// All have 8 bits.
    EightBits,
    /// Most have 5 bits.
    FiveBits,
    /// Most have 4 bits.
    FourBits,
}

impl Rounding {
    /// A model with more weights than this is usually rounded to 4 bits. A smaller one suffers more from that,
    /// and fits in a server's memory anyway.
    pub const LARGE_MODEL_WEIGHTS: u64 = 16_000_000_000;

    /// For a model whose tensors have these `names`, gives the format of each from its name and its shape.
    pub fn formats(self, names: &[&str]) -> impl Fn(&str, &[usize]) -> WeightFormat + use<> {
        let is_expert = |name: &str| name.ends_with("_exps.weight");
        let (is_tied, is_mixture) =
            (!names.contains(&OUTPUT), names.iter().copied().any(is_expert));
        move |name, shape| {
            // These small matrices gain the most accuracy for each byte that they are given.
            let is_sensitive = matches!(
                name.rsplit('.').nth(1),
                Some("output" | "attn_v" | "ssm_alpha" | "ssm_beta")
            ) || is_tied && name == EMBEDDING;
            match self {
                _ if !is_quantized(name, shape) || !shape[0].is_multiple_of(32) => {
                    WeightFormat::Floats
                }
                Self::FiveBits if !is_sensitive => WeightFormat::FiveBits,
                // A mixture's other matrices are a twentieth of it, but would cause two fifths of its error.
                Self::FourBits if !is_sensitive && (!is_mixture || is_expert(name)) => {
                    WeightFormat::FourBits
                }
                _ => WeightFormat::EightBits,
            }
        }
    }

    /// The bits of most weights.
    pub fn bits(self) -> u64 {
        match self {
            Self::EightBits => 8,
            Self::FiveBits => 5,
            Self::FourBits => 4,
        }
    }

    /// What a model gets if the choice is left open.
    pub(crate) fn usual(conversion: &Conversion) -> Self {
        let is_large = !conversion.is_mxfp4 && conversion.least_bytes() > Self::LARGE_MODEL_WEIGHTS;
        if is_large { Self::FourBits } else { Self::EightBits }
    }

    /// About the size of a conversion. Rounding does not change a model whose experts are in MXFP4.
    pub(crate) fn least_bytes(self, conversion: &Conversion) -> u64 {
        conversion.least_bytes() / 8 * if conversion.is_mxfp4 { 8 } else { self.bits() }
    }
}

/// Whether `file` is a model that has [weights of 4 bits](Rounding::FourBits), which release 0.3 cannot load.
pub fn has_four_bits(file: &Path) -> bool {
    Gguf::open(file).is_ok_and(|file| WeightFormat::FourBits.is_in(&file))
}
