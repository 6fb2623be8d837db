//! Writes a model whose tensors repeat a few rows, which are rounded only once.
//!
//! The repeats are written out in full, so a pass reads as much memory as if they all differed.

use std::path::PathBuf;

use anyhow::{Context, Result};
use gguf_rs_lib::format::Metadata;
use hub::{Rounding, Writer};

#[derive(clap::Args)]
pub(crate) struct Output {
    /// The GGUF file to write
    #[arg(value_name = "OUTPUT")]
    path: PathBuf,
    /// The bits of most weights
    #[arg(long, value_name = "8|5|4", default_value = "8", value_parser = rounding)]
    bits: Rounding,
}

pub(crate) struct Tensor<'a> {
    pub(crate) name: String,
    /// The number of columns comes first.
    pub(crate) shape: Vec<usize>,
    /// The columns whose inputs may be massive.
    pub(crate) outliers: Vec<usize>,
    /// Makes its first rows. They are repeated until the tensor is full.
    pub(crate) rows: Box<dyn FnOnce() -> Result<Vec<f32>> + 'a>,
}

impl Output {
    pub(crate) fn write(&self, keys: &Metadata, tensors: Vec<Tensor>) -> Result<()> {
        let formats = self.bits.formats(&Vec::from_iter(tensors.iter().map(|it| &*it.name)));
        let format = |it: &Tensor| formats(&it.name, &it.shape);
        let entries =
            Vec::from_iter(tensors.iter().map(|it| format(it).entry(&it.name, &it.shape)));
        let mut writer = Writer::create(&self.path, "writing the model", keys, &entries)?;
        let sizes = Vec::from_iter(entries.iter().map(|entry| entry.bytes));
        for (tensor, bytes) in tensors.into_iter().zip(sizes) {
            let format = format(&tensor);
            let rows = (tensor.rows)().with_context(|| tensor.name.clone())?;
            let rows = format.encode_with_outliers(&rows, &tensor.shape, &tensor.outliers);
            for first in (0..bytes).step_by(rows.len()) {
                writer.put(&rows[..rows.len().min(bytes - first)])?;
            }
            writer.align()?;
        }
        Ok(())
    }
}

fn rounding(bits: &str) -> Result<Rounding, &'static str> {
    match bits {
        "8" => Ok(Rounding::EightBits),
        "5" => Ok(Rounding::FiveBits),
        "4" => Ok(Rounding::FourBits),
        _ => Err("give 8, 5 or 4"),
    }
}
