//! Rounds weights for a file, and turns a file's weights back into floats, with the kernels that a pass
//! uses. So the rotation and each format's decoder exist only once.

use std::ops::Range;

use bytemuck::Zeroable;
use gguf_rs_lib::format::GGUFTensorType;

use crate::kernels::{Floats, GROUP, InstructionSet, Line};
use crate::matrix::Encoding;
use crate::matrix::pack::round_to_q8_0;
use crate::{round_to_five_bits, round_to_four_bits, round_to_rotated};
use gguf::{Entry, Error, Gguf, Tensor, floats};

/// How a conversion stores a tensor. A file cannot mix rotated formats with GGUF's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WeightFormat {
    /// In single precision.
    Floats,
    /// Rotated, as a target model's matrices are.
    EightBits,
    /// Rotated, as most matrices of a model's smaller copy are.
    FiveBits,
    /// Rotated, as most matrices of a large target are.
    FourBits,
    /// In GGUF's own format of 8 bits.
    Q8_0,
}

impl WeightFormat {
    /// The bytes of some whole rows of a tensor of this `shape`.
    pub fn encode(self, values: &[f32], shape: &[usize]) -> Vec<u8> {
        self.encode_with_outliers(values, shape, &[])
    }

    /// The same, but with 4 bits the columns of the `outliers` are [made more exact](round_to_four_bits).
    pub fn encode_with_outliers(
        self,
        values: &[f32],
        shape: &[usize],
        outliers: &[usize],
    ) -> Vec<u8> {
        match self {
            Self::Floats => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
            Self::EightBits => round_to_rotated(values, shape[0]),
            Self::FiveBits => round_to_five_bits(values, shape[0]),
            Self::FourBits => round_to_four_bits(values, shape[0], outliers),
            Self::Q8_0 => round_to_q8_0(values),
        }
    }

    /// What a file's header says of such a tensor.
    pub fn entry<'a>(self, name: &'a str, shape: &[usize]) -> Entry<'a> {
        let (kind, mut shape) = (self.kind(), shape.to_vec());
        if let (Some(encoding), Some(columns)) = (Encoding::of(kind), shape.first_mut()) {
            *columns = encoding.row_length(*columns);
        }
        Entry::new(name, shape, kind)
    }

    /// Whether any tensor of a `file` is stored so.
    pub fn is_in(self, file: &Gguf) -> bool {
        file.tensors.values().any(|tensor| tensor.kind == self.kind())
    }

    fn kind(self) -> GGUFTensorType {
        match self {
            Self::Floats => GGUFTensorType::F32,
            Self::EightBits => GGUFTensorType::I8,
            Self::FiveBits => GGUFTensorType::I16,
            Self::FourBits => GGUFTensorType::I32,
            Self::Q8_0 => GGUFTensorType::Q8_0,
        }
    }
}

/// One tensor of a file, whose weights stay on the disk.
pub struct StoredTensor<'a> {
    /// Its name in the file.
    pub name: &'a str,
    /// Its dimensions, in weights, with the number of columns first.
    pub shape: Vec<usize>,
    file: &'a Gguf,
    stored: &'a Tensor,
}

impl<'a> StoredTensor<'a> {
    /// All of a file's tensors, in the order of their names.
    pub fn all(file: &'a Gguf) -> impl Iterator<Item = Self> {
        file.tensors.iter().map(move |(name, stored)| {
            let mut shape = stored.shape.clone();
            if let (Some(encoding), Some(length)) = (Encoding::of(stored.kind), shape.first_mut()) {
                *length = encoding.columns(*length);
            }
            Self { name, shape, file, stored }
        })
    }

    /// A vector is one row, and the rows of experts follow one another.
    pub fn rows(&self) -> usize {
        self.shape.iter().skip(1).product()
    }

    /// The weights of some of its rows.
    pub fn read(&self, rows: Range<usize>) -> Result<Vec<f32>, Error> {
        let (kind, row_bytes) = (self.stored.kind, self.stored.bytes / self.rows());
        let mut bytes = vec![0; rows.len() * row_bytes];
        self.file.read_at(self.stored, rows.start * row_bytes, &mut bytes)?;
        if let Some(values) = floats(kind, &bytes) {
            return Ok(values);
        }
        let encoding =
            Encoding::of(kind).ok_or_else(|| Error::unsupported_type(self.name, kind))?;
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
