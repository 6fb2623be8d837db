//! Which format each of a model's tensors gets.

use architecture::{EMBEDDING, is_quantized};
use cpu::WeightFormat;

/// How finely a model's matrices are rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// All have 8 bits.
    EightBits,
    /// Most have 5 bits.
    FiveBits,
}

impl Rounding {
    /// The format of one tensor. If the model `is_tied`, its embedding is its output matrix too.
    pub fn format(self, name: &str, shape: &[usize], is_tied: bool) -> WeightFormat {
        if !is_quantized(name, shape) || !shape[0].is_multiple_of(32) {
            return WeightFormat::Floats;
        }
        // These small matrices gain the most agreement with the target for each byte that they are given.
        let is_sensitive = matches!(name.rsplit('.').nth(1), Some("output" | "attn_v"))
            || is_tied && name == EMBEDDING;
        match self {
            Self::FiveBits if !is_sensitive => WeightFormat::FiveBits,
            _ => WeightFormat::EightBits,
        }
    }
}
