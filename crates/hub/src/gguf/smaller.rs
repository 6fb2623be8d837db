//! A copy of a model with 4 to 6 bits a weight, with which terminals draft for that model.

use std::path::Path;

use cpu::{ModelFile, Quantizer, StoredTensor};
use gguf_rs_lib::format::GGUFTensorType;

use super::writer::{Entry, Writer};
use super::{is_rounded, metadata};
use crate::{Error, files};

/// This is raised whenever the same model would get a copy with other bytes.
pub const SMALLER_COPY_VERSION: u32 = 1;
/// A model with fewer bits a weight than this would gain too little from a copy.
const LEAST_BITS: usize = 7;
const ROWS_AT_ONCE: usize = 32;

/// Writes a copy of the GGUF model `target` with 4 to 6 bits a weight, unless `out` exists already.
/// Returns false, and writes nothing, if the copy would not be much smaller.
///
/// The copy has the same bytes on any machine. Making it takes one thread and little memory.
pub fn smaller_copy(target: &Path, out: &Path) -> Result<bool, Error> {
    if out.exists() {
        return Ok(true);
    }
    let model = ModelFile::open(target).map_err(Error::Backend)?;
    let bytes: usize = model.tensors().map(|tensor| tensor.bytes()).sum();
    if 8 * bytes < LEAST_BITS * model.tensors().map(|tensor| weights(&tensor)).sum::<usize>() {
        return Ok(false);
    }
    files::make_once(out, |part| write(&model, part))?;
    Ok(true)
}

fn write(model: &ModelFile, path: &Path) -> Result<(), Error> {
    let mut keys = model.metadata().clone();
    for key in
        ["split.no", "split.count", "split.tensors.count", "general.file_type", "general.alignment"]
    {
        keys.remove(key);
    }
    // A terminal's KV cache then takes half the memory.
    metadata::ask_for_int8_cache(&mut keys);
    let is_tied = model.tensors().all(|tensor| tensor.name != "output.weight");
    let entries = Vec::from_iter(model.tensors().map(|it| entry(&it, quantizer(&it, is_tied))));
    let mut writer = Writer::create(path, "making a smaller copy of the model", &keys, &entries)?;
    for tensor in model.tensors() {
        let quantizer = quantizer(&tensor, is_tied);
        for first in (0..tensor.rows()).step_by(ROWS_AT_ONCE) {
            let rows = first..tensor.rows().min(first + ROWS_AT_ONCE);
            let values = tensor.read(rows).map_err(Error::Backend)?;
            writer.put(&match quantizer {
                Some(quantizer) => quantizer.round(&values),
                None => values.into_iter().flat_map(f32::to_le_bytes).collect(),
            })?;
        }
        writer.align()?;
    }
    Ok(())
}

fn weights(tensor: &StoredTensor) -> usize {
    tensor.shape.iter().product()
}

/// If the model `is_tied`, its embedding is its output matrix too.
fn quantizer(tensor: &StoredTensor, is_tied: bool) -> Option<Quantizer> {
    // The smaller matrices gain the most agreement with the target for each byte that they are given.
    let bits = match tensor.name.rsplit('.').nth(1) {
        Some("output" | "attn_v") => 6,
        Some("token_embd") if is_tied => 6,
        Some("token_embd" | "ffn_gate" | "ffn_up" | "ffn_gate_exps" | "ffn_up_exps") => 4,
        _ => 5,
    };
    (is_rounded(tensor.name, &tensor.shape) && tensor.shape[0].is_multiple_of(32))
        .then(|| Quantizer::new(tensor.shape[0], bits))
}

fn entry<'a>(tensor: &StoredTensor<'a>, quantizer: Option<Quantizer>) -> Entry<'a> {
    let (kind, bytes) = match quantizer {
        Some(quantizer) => (quantizer.kind(), quantizer.bytes(weights(tensor))),
        None => (GGUFTensorType::F32, weights(tensor) * size_of::<f32>()),
    };
    Entry { name: tensor.name, shape: tensor.shape.clone(), kind, bytes }
}
