//! Reads and writes GGUF files, whatever model they hold.

mod error;
mod header;
mod hyphens;
mod reader;

use gguf_rs_lib::format::GGUFTensorType;
use half::{bf16, f16};

pub use error::Error;
pub use header::{ALIGNMENT, Entry, architecture_in, header};
pub use reader::{Gguf, Tensor, count};

/// The key that names a model's family.
pub const ARCHITECTURE: &str = "general.architecture";

/// The values in the bytes of a tensor, unless it is quantized.
pub fn floats(kind: GGUFTensorType, bytes: &[u8]) -> Option<Vec<f32>> {
    let halves = bytes.as_chunks().0.iter().copied();
    Some(match kind {
        GGUFTensorType::F32 => {
            bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect()
        }
        GGUFTensorType::F16 => halves.map(|half| f16::from_le_bytes(half).to_f32()).collect(),
        GGUFTensorType::BF16 => halves.map(|half| bf16::from_le_bytes(half).to_f32()).collect(),
        _ => return None,
    })
}
