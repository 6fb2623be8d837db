//! A copy of a model with about 5 bits a weight, with which terminals draft for that model.

use std::path::Path;

use cpu::StoredTensor;
use gguf::Gguf;

use super::{Rounding, Writer, metadata};
use crate::{Error, files};

/// This is raised whenever the same model would get a copy with other bytes.
pub const SMALLER_COPY_VERSION: u32 = 2;
/// A model with fewer bits a weight than this would gain too little from a copy.
const LEAST_BITS: usize = 7;
const ROWS_AT_ONCE: usize = 32;

/// Writes a copy of the GGUF model `target` with about 5 bits a weight, unless `out` exists already.
/// Returns false, and writes nothing, if the copy would not be much smaller.
///
/// The copy has the same bytes on any machine. Making it takes one thread and little memory.
pub fn smaller_copy(target: &Path, out: &Path) -> Result<bool, Error> {
    if out.exists() {
        return Ok(true);
    }
    let model = Gguf::open(target).map_err(Error::Gguf)?;
    let weights: usize = StoredTensor::all(&model).map(|tensor| weights(&tensor)).sum();
    if 8 * model.tensor_bytes() < LEAST_BITS * weights {
        return Ok(false);
    }
    files::make_once(out, |part| write(&model, part))?;
    Ok(true)
}

fn write(model: &Gguf, path: &Path) -> Result<(), Error> {
    let mut keys = model.metadata.clone();
    super::forget_layout(&mut keys);
    // A terminal's KV cache then takes half the memory.
    metadata::ask_for_int8_cache(&mut keys);
    let formats =
        Rounding::FiveBits.formats(&Vec::from_iter(StoredTensor::all(model).map(|it| it.name)));
    let format = |it: &StoredTensor| formats(it.name, &it.shape);
    let entries =
        Vec::from_iter(StoredTensor::all(model).map(|it| format(&it).entry(it.name, &it.shape)));
    let mut writer = Writer::create(path, "making a smaller copy of the model", &keys, &entries)?;
    for tensor in StoredTensor::all(model) {
        let format = format(&tensor);
        for first in (0..tensor.rows()).step_by(ROWS_AT_ONCE) {
            let rows = first..tensor.rows().min(first + ROWS_AT_ONCE);
            let values = tensor.read(rows).map_err(Error::Gguf)?;
            writer.put(&format.encode(&values, &tensor.shape))?;
        }
        writer.align()?;
    }
    Ok(())
}

fn weights(tensor: &StoredTensor) -> usize {
    tensor.shape.iter().product()
}
