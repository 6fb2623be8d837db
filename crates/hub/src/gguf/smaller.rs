//! A copy of a model with about 4 bits a weight, with which terminals draft for that model.

use std::path::Path;

use cpu::{ModelFile, Quantizer, StoredTensor};
use gguf_rs_lib::format::GGUFTensorType;

use super::writer::{Entry, Writer};
use super::{is_rounded, metadata};
use crate::{Error, files};

/// This is raised whenever the same model would get a copy with other bytes.
pub const SMALLER_COPY_VERSION: u32 = 1;
/// A model with fewer bits a weight than this would gain too little from a copy.
const LEAST_BITS: usize = 6;
const ROWS_AT_ONCE: usize = 32;

/// Writes a copy of the GGUF model `target` with about 4 bits a weight, unless `out` exists already.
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
    let entries = Vec::from_iter(model.tensors().map(|tensor| entry(&tensor)));
    let mut writer = Writer::create(path, "making a 4-bit copy of the model", &keys, &entries)?;
    for tensor in model.tensors() {
        let quantizer = quantizer(&tensor);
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

fn quantizer(tensor: &StoredTensor) -> Option<Quantizer> {
    let has_fifth_bit = false;
    (is_rounded(tensor.name, &tensor.shape) && tensor.shape[0].is_multiple_of(32))
        .then(|| Quantizer::new(tensor.shape[0], has_fifth_bit))
}

fn entry<'a>(tensor: &StoredTensor<'a>) -> Entry<'a> {
    let (kind, bytes) = match quantizer(tensor) {
        Some(quantizer) => (quantizer.kind(), quantizer.bytes(weights(tensor))),
        None => (GGUFTensorType::F32, weights(tensor) * size_of::<f32>()),
    };
    Entry { name: tensor.name, shape: tensor.shape.clone(), kind, bytes }
}
