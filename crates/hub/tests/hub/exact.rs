//! Undoes a conversion's rounding, which would hide a small mistake in the rest of the conversion.

use std::collections::HashMap;
use std::fs;
use std::io::Cursor;
use std::path::Path;

use gguf_rs_lib::builder::GGUFBuilder;
use gguf_rs_lib::format::GGUFTensorType;
use gguf_rs_lib::reader::GGUFFileReader;
use safetensors::SafeTensors;

use crate::checkpoints::{Files, random};

/// Copies a `converted` file as a standard GGUF file. Each rotated row is replaced by the row of the
/// `checkpoint` that it was made from.
pub(crate) fn write_exact_copy(converted: &Path, checkpoint: &Files, copy: &Path) {
    let mut originals = HashMap::new();
    for shard in checkpoint.values().filter_map(|bytes| SafeTensors::deserialize(bytes).ok()) {
        for (name, tensor) in shard.iter().filter(|(name, _)| !name.contains("conv1d")) {
            let &[.., _, columns] = tensor.shape() else { continue };
            if !columns.is_multiple_of(32) {
                continue;
            }
            let values = random(name, tensor.shape(), 0.0);
            let mut rows = Vec::from_iter(values.chunks(columns).map(Vec::from));
            // gpt-oss saves each expert with its columns as rows.
            if name.contains("mlp.experts.") && tensor.shape().len() == 3 {
                for expert in values.chunks(tensor.shape()[1] * columns) {
                    let column =
                        |at: usize| expert[at..].iter().step_by(columns).copied().collect();
                    rows.extend((0..columns).map(column));
                }
            }
            for row in rows {
                let bytes = Vec::from_iter(row.iter().flat_map(|value| value.to_le_bytes()));
                originals.insert(cpu::round_to_rotated(&row, row.len()), bytes);
            }
        }
    }

    let bytes = fs::read(converted).unwrap();
    let reader = GGUFFileReader::new(Cursor::new(&bytes)).unwrap();
    let mut builder = GGUFBuilder::new();
    for (key, value) in
        reader.metadata().iter().filter(|it| it.0 != architecture::INT8_ARITHMETIC.0)
    {
        builder = builder.add_metadata(key, value.clone());
    }
    for info in reader.tensor_infos() {
        let (mut shape, mut kind) = (info.shape().dims().to_vec(), info.tensor_type());
        let start = (reader.tensor_data_offset() + info.data_offset()) as usize;
        let mut data = bytes[start..][..info.expected_data_size() as usize].to_vec();
        if kind == GGUFTensorType::I8 {
            let rows =
                Vec::from_iter(data.chunks(shape[0] as usize).map(|row| &originals[row][..]));
            (shape[0], kind, data) = (rows[0].len() as u64 / 4, GGUFTensorType::F32, rows.concat());
        }
        builder = builder.add_tensor(info.name(), shape, kind, data).unwrap();
    }
    builder.build_to_file(copy).unwrap();
}
