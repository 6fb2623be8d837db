//! Reads a model's weights back as floats, a few rows at a time, so that it can be converted again.

use std::ops::Range;
use std::path::Path;

use bytemuck::Zeroable;
use gguf_rs_lib::format::Metadata;

use crate::Error;
use crate::kernels::{Floats, GROUP, InstructionSet, Line};
use crate::matrix::Encoding;
use gguf::{Gguf, Tensor, floats};

/// A GGUF model, in one file or several, whose weights stay on the disk.
pub struct ModelFile(Gguf);

/// One tensor of a [`ModelFile`].
pub struct StoredTensor<'a> {
    /// Its name in the file.
    pub name: &'a str,
    /// Its dimensions, in weights, with the number of columns first.
    pub shape: Vec<usize>,
    file: &'a Gguf,
    stored: &'a Tensor,
}

impl ModelFile {
    /// Opens a model's file. If the model is in several files, `path` must be the first.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Ok(Self(Gguf::open(path)?))
    }

    /// All its keys.
    pub fn metadata(&self) -> &Metadata {
        &self.0.metadata
    }

    /// All its tensors, in the order of their names.
    pub fn tensors(&self) -> impl Iterator<Item = StoredTensor<'_>> {
        self.0.tensors.iter().map(|(name, stored)| {
            let mut shape = stored.shape.clone();
            if let (Some(encoding), Some(length)) = (Encoding::of(stored.kind), shape.first_mut()) {
                *length = encoding.columns(*length);
            }
            StoredTensor { name, shape, file: &self.0, stored }
        })
    }
}

impl StoredTensor<'_> {
    /// Its size in the file.
    pub fn bytes(&self) -> usize {
        self.stored.bytes
    }

    /// A vector is one row, and the rows of experts follow one another.
    pub fn rows(&self) -> usize {
        self.shape.iter().skip(1).product()
    }

    /// The weights of some of its rows.
    pub fn read(&self, rows: Range<usize>) -> Result<Vec<f32>, Error> {
        let (kind, row_bytes) = (self.stored.kind, self.bytes() / self.rows());
        let mut bytes = vec![0; rows.len() * row_bytes];
        self.file.read_at(self.stored, rows.start * row_bytes, &mut bytes)?;
        if let Some(values) = floats(kind, &bytes) {
            return Ok(values);
        }
        let encoding =
            Encoding::of(kind).ok_or_else(|| gguf::Error::unsupported_type(self.name, kind))?;
        let (set, groups) = (InstructionSet::best(), self.shape[0] / GROUP);
        if groups == 0 || encoding.file_bytes(groups) != row_bytes {
            return Err(Error::Damaged(format!("{} has rows that end inside a block", self.name)));
        }
        // Each row goes by way of a strip, so that every type has only one decoder.
        let mut strip = vec![Line::zeroed(); encoding.strip_lines(groups)];
        let mut values = vec![Floats::default(); rows.len() * groups];
        for (bytes, values) in bytes.chunks(row_bytes).zip(values.chunks_mut(groups)) {
            encoding.pack_row(bytes, 0, &mut strip);
            encoding.unpack_row(set, &strip, 0, values);
        }
        Ok(bytemuck::cast_slice(&values).to_vec())
    }
}
