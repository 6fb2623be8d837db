//! A GGUF file's metadata and tensors, with errors that name the key or the tensor.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use gguf_rs_lib::format::{GGUFTensorType, MetadataValue};
use gguf_rs_lib::reader::GGUFFileReader;
use half::{bf16, f16};

use crate::Error;
use crate::kernels::GROUP;
use crate::matrix::{Format, Rows, round_to_q8_0};

/// The tensors that some quantized files leave in floats. They are rounded to Q8_0.
const MAY_BE_FLOATS: [&str; 2] = ["token_embd.weight", "output.weight"];

pub(crate) struct Gguf {
    reader: GGUFFileReader<BufReader<File>>,
    file: File,
    unread: BTreeSet<String>,
    buffer: Vec<u8>,
}

impl Gguf {
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let file = File::open(path)?;
        let mut magic = Vec::new();
        (&file).take(4).read_to_end(&mut magic)?;
        if magic != b"GGUF" {
            return Err(Error::NotGguf);
        }
        let reader = GGUFFileReader::new(BufReader::new(File::open(path)?))
            .map_err(|error| Error::Damaged(error.to_string()))?;
        if reader.metadata().get_u64("split.count").is_some_and(|parts| parts > 1) {
            let what = "a model in several files (join them with `llama-gguf-split --merge`)";
            return Err(Error::Unsupported(what.into()));
        }
        let unread = reader.tensor_names().into_iter().map(String::from).collect();
        Ok(Self { reader, file, unread, buffer: Vec::new() })
    }

    /// The value of `key`, if it has one that `read` accepts.
    pub(crate) fn get<'a, T>(
        &'a self,
        key: &str,
        read: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Option<T> {
        self.reader.metadata().get(key).and_then(read)
    }

    pub(crate) fn require<'a, T>(
        &'a self,
        key: &str,
        read: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Result<T, Error> {
        self.get(key, read).ok_or_else(|| Error::Damaged(format!("{key} is missing or malformed")))
    }

    pub(crate) fn array<'a, T>(
        &'a self,
        key: &str,
        read: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        self.require(key, |value| match value {
            MetadataValue::Array(array) => array.iter().map(&read).collect(),
            _ => None,
        })
    }

    pub(crate) fn has_tensor(&self, name: &str) -> bool {
        self.reader.get_tensor_info(name).is_some()
    }

    /// A tensor that nothing has asked for, which must belong to a feature that is not supported.
    pub(crate) fn unread_tensor(&self) -> Option<&str> {
        self.unread.first().map(String::as_str)
    }

    /// Enough lines for all its matrices.
    pub(crate) fn arena_lines(&self) -> usize {
        let lines = self.reader.tensor_infos().iter().map(|info| match *info.shape().dims() {
            [columns, rows] => {
                let format = Format::of(info.tensor_type()).unwrap_or(Format::Q8_0);
                (rows as usize).div_ceil(GROUP) * format.strip_lines(columns as usize / GROUP)
            }
            _ => 0,
        });
        lines.sum()
    }

    pub(crate) fn vector(&mut self, name: &str, length: usize) -> Result<Vec<f32>, Error> {
        let kind = self.read(name, &[length])?;
        floats(kind, &self.buffer).ok_or_else(|| unsupported(name, kind))
    }

    pub(crate) fn matrix(
        &mut self,
        name: &str,
        rows: usize,
        columns: usize,
    ) -> Result<Rows<'_>, Error> {
        let kind = self.read(name, &[columns, rows])?;
        let format = match Format::of(kind) {
            Some(format) => format,
            None if MAY_BE_FLOATS.contains(&name) => {
                let values = floats(kind, &self.buffer).ok_or_else(|| unsupported(name, kind))?;
                self.buffer = round_to_q8_0(&values);
                Format::Q8_0
            }
            None => return Err(unsupported(name, kind)),
        };
        if !columns.is_multiple_of(GROUP * format.superblock_groups()) {
            return Err(Error::Damaged(format!("{name} has rows that end inside a block")));
        }
        Ok(Rows { format, columns, bytes: &self.buffer })
    }

    /// The bytes of all its tensors. Opening the file checked that it really holds them.
    pub(crate) fn tensor_bytes(&self) -> usize {
        self.reader.tensor_infos().iter().map(|info| info.expected_data_size() as usize).sum()
    }

    /// Reads a tensor into the buffer.
    fn read(&mut self, name: &str, shape: &[usize]) -> Result<GGUFTensorType, Error> {
        let damaged = |fault: &str| Error::Damaged(format!("{name} {fault}"));
        let info = self.reader.get_tensor_info(name).ok_or_else(|| damaged("is missing"))?;
        let found = info.shape().dims();
        if !found.iter().map(|&size| size as usize).eq(shape.iter().copied()) {
            return Err(damaged(&format!("has the shape {found:?}, and not {shape:?}")));
        }
        self.buffer.resize(info.expected_data_size() as usize, 0);
        self.file.seek(SeekFrom::Start(self.reader.tensor_data_offset() + info.data_offset()))?;
        self.file.read_exact(&mut self.buffer)?;
        self.unread.remove(name);
        Ok(info.tensor_type())
    }
}

/// Reads a whole number, of any width, that fits in 32 bits.
pub(crate) fn count(value: &MetadataValue) -> Option<usize> {
    let number = value.as_u64().or_else(|| value.as_i64()?.try_into().ok())?;
    Some(u32::try_from(number).ok()? as usize)
}

fn unsupported(name: &str, kind: GGUFTensorType) -> Error {
    Error::Unsupported(format!("the type {kind:?}, of {name}"))
}

fn floats(kind: GGUFTensorType, bytes: &[u8]) -> Option<Vec<f32>> {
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
