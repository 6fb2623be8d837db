//! Quantized weights, rearranged without loss so that a SIMD lane holds a row.

pub(crate) mod five_bits;
pub(crate) mod format;
pub(crate) mod four_bits;
pub(crate) mod pack;
pub(crate) mod rotated;

use std::ops::Range;

use gguf::{Error, Gguf, Tensor, floats};
use gguf_rs_lib::format::GGUFTensorType;
use memmap2::MmapMut;

use self::format::{Format, Scaling, Strip};
use crate::kernels::rotation::BLOCK_GROUPS;
use crate::kernels::{
    Floats, GROUP, InstructionSet, Line, checksum, codebook, five_bit_words, matmul,
};
use crate::threads::Threads;

/// How a matrix's weights are quantized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Encoding {
    Gguf(Format),
    /// As [`rotated`] describes.
    Rotated,
    /// As [`five_bits`] describes.
    FiveBits,
    /// As [`four_bits`] describes.
    FourBits,
}

impl Encoding {
    /// How a tensor of this type is kept in memory. Floats are rounded to Q8_0.
    pub(crate) fn of(kind: GGUFTensorType) -> Option<Self> {
        let rounded = floats(kind, &[]).map(|_| Format::Q8_0);
        match kind {
            GGUFTensorType::I8 => Some(Self::Rotated),
            GGUFTensorType::I16 => Some(Self::FiveBits),
            GGUFTensorType::I32 => Some(Self::FourBits),
            _ => Format::of(kind).or(rounded).map(Self::Gguf),
        }
    }

    pub(crate) fn is_rotated(self) -> bool {
        !matches!(self, Self::Gguf(_))
    }

    /// The first dimension that a file gives for a tensor with this many columns.
    pub(crate) fn row_length(self, columns: usize) -> usize {
        match self {
            Self::Gguf(_) => columns,
            Self::Rotated => rotated::rotated_row_bytes(columns),
            Self::FiveBits => five_bits::five_bit_row_bytes(columns) / size_of::<i16>(),
            Self::FourBits => four_bits::row_bytes(columns) / size_of::<i32>(),
        }
    }

    /// The inverse of [`Self::row_length`].
    pub(crate) fn columns(self, row_length: usize) -> usize {
        match self {
            Self::Gguf(_) => row_length,
            Self::Rotated => rotated::columns(rotated::BITS, row_length),
            Self::FiveBits => rotated::columns(five_bit_words::BITS, row_length * size_of::<i16>()),
            Self::FourBits => four_bits::columns(row_length * size_of::<i32>()),
        }
    }

    /// A row can be cut only at multiples of this many groups.
    pub(crate) fn block_groups(self) -> usize {
        match self {
            Self::Gguf(format) => format.header_groups(),
            Self::Rotated | Self::FiveBits | Self::FourBits => BLOCK_GROUPS,
        }
    }

    pub(crate) fn strip_lines(self, groups: usize) -> usize {
        match self {
            Self::Gguf(format) => format.strip_lines(groups),
            Self::Rotated => rotated::strip_lines(rotated::BITS, groups),
            Self::FiveBits => rotated::strip_lines(five_bit_words::BITS, groups),
            Self::FourBits => rotated::strip_lines(codebook::BITS, groups),
        }
    }

    /// Writes one of a strip's 32 rows, from that row's bytes in the file.
    pub(crate) fn pack_row(self, bytes: &[u8], row: usize, strip: &mut [Line]) {
        match self {
            Self::Gguf(format) => pack::pack_row(format, bytes, row, strip),
            Self::Rotated => rotated::pack_row(bytes, row, strip),
            Self::FiveBits => five_bits::pack_row(bytes, row, strip),
            Self::FourBits => four_bits::pack_row(bytes, row, strip),
        }
    }

    /// The weights of one of a strip's rows, as an embedding table is read.
    pub(crate) fn unpack_row(
        self,
        set: InstructionSet,
        lines: &[Line],
        row: usize,
        weights: &mut [Floats],
    ) {
        match self {
            Self::Gguf(format) => {
                for (group, weights) in weights.iter_mut().enumerate() {
                    *weights = matmul::dequantize(Strip { format, lines }, row, group);
                }
            }
            Self::Rotated => rotated::unpack_row(set, lines, row, weights),
            Self::FiveBits => five_bits::unpack_row(set, lines, row, weights),
            Self::FourBits => four_bits::unpack_row(set, lines, row, weights),
        }
    }

    pub(crate) fn file_bytes(self, groups: usize) -> usize {
        match self {
            Self::Gguf(format) => format.file_bytes(groups),
            Self::Rotated => rotated::rotated_row_bytes(groups * GROUP),
            Self::FiveBits => five_bits::five_bit_row_bytes(groups * GROUP),
            Self::FourBits => four_bits::row_bytes(groups * GROUP),
        }
    }
}

/// Some columns of a tensor, stored as strips of 32 rows.
#[derive(Clone)]
pub struct Matrix {
    pub(crate) encoding: Encoding,
    /// The groups of the input that it multiplies.
    pub(crate) groups: Range<usize>,
    /// A last strip that is not full has rows of zeros.
    pub(crate) strips: usize,
    first_line: usize,
    /// One for each strip, made as it was loaded.
    pub(crate) checksums: Vec<u64>,
}

/// A tensor as a GGUF file stores it: row after row.
pub(crate) struct Rows<'a> {
    pub(crate) encoding: Encoding,
    count: usize,
    file: &'a Gguf,
    tensor: Tensor,
}

impl<'a> Rows<'a> {
    /// `shape` has the columns, the rows, and for a tensor of experts their number.
    pub(crate) fn read(file: &'a mut Gguf, name: &str, shape: &[usize]) -> Result<Self, Error> {
        let mut stored = shape.to_vec();
        if let Some(encoding) = file.tensors.get(name).and_then(|it| Encoding::of(it.kind)) {
            stored[0] = encoding.row_length(shape[0]);
        }
        let tensor = file.take(name, &stored)?;
        let kind = tensor.kind;
        let encoding = Encoding::of(kind).ok_or_else(|| Error::unsupported_type(name, kind))?;
        if let Encoding::Gguf(format) = encoding
            && !shape[0].is_multiple_of(GROUP * format.superblock_groups())
        {
            return Err(Error::Damaged(format!("{name} has rows that end inside a block")));
        }
        Ok(Rows { encoding, count: shape[1..].iter().product(), file, tensor })
    }
}

impl Matrix {
    /// How many groups of 32 values its product has.
    pub fn output_groups(&self) -> usize {
        self.strips
    }

    /// All that says how its strips are read, for a checksum.
    pub fn shape(&self) -> [usize; 4] {
        let encoding = match self.encoding {
            Encoding::Gguf(format) => format as usize,
            Encoding::Rotated => Format::ALL.len(),
            Encoding::FiveBits => Format::ALL.len() + 1,
            Encoding::FourBits => Format::ALL.len() + 2,
        };
        [encoding, self.groups.start, self.groups.end, self.strips]
    }

    /// Splits its rows into `parts` equal matrices, as a tensor of experts needs.
    pub(crate) fn split(self, parts: usize) -> impl Iterator<Item = Self> {
        let strips = self.strips / parts;
        let lines = strips * self.encoding.strip_lines(self.groups.len());
        let part = move |index| Self {
            strips,
            first_line: self.first_line + index * lines,
            checksums: self.checksums[index * strips..][..strips].to_vec(),
            encoding: self.encoding,
            groups: self.groups.clone(),
        };
        (0..parts).map(part)
    }
}

/// One mapping for all of a model's matrices, so that even small ones get huge pages.
pub(crate) struct Arena {
    memory: MmapMut,
    used_lines: usize,
}

/// How many cache lines of memory all of a file's matrices need.
pub(crate) fn arena_lines(file: &Gguf) -> usize {
    let lines = file.tensors.values().map(|tensor| match &tensor.shape[..] {
        [] | [_] => 0,
        [length, rows @ ..] => {
            let lines = Encoding::of(tensor.kind)
                .map_or(0, |it| it.strip_lines(it.columns(*length) / GROUP));
            rows.iter().product::<usize>().div_ceil(GROUP) * lines
        }
    });
    lines.sum()
}

/// Maps room for `lines` cache lines, in huge pages where the system has them.
pub(crate) fn map_lines(lines: usize) -> std::io::Result<MmapMut> {
    let memory = MmapMut::map_anon(lines.max(1) * size_of::<Line>())?;
    // An error is ignored: this is only a hint, which a kernel without huge pages refuses.
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    Ok(memory)
}

impl Arena {
    /// Maps room for `lines` cache lines. The system commits the memory only as it is written.
    pub(crate) fn new(lines: usize) -> std::io::Result<Self> {
        Ok(Self { memory: map_lines(lines)?, used_lines: 0 })
    }

    /// Copies in the columns of `groups`, which must not cut a block.
    pub(crate) fn add(
        &mut self,
        threads: Threads,
        rows: &Rows,
        groups: Range<usize>,
    ) -> Result<Matrix, Error> {
        let Rows { encoding, count, file, ref tensor } = *rows;
        let row_bytes = tensor.bytes / count;
        let wanted = encoding.file_bytes(groups.start)..encoding.file_bytes(groups.end);
        let strips = count.div_ceil(GROUP);
        let strip_lines = encoding.strip_lines(groups.len());
        let (first_line, set) = (self.used_lines, InstructionSet::best());
        self.used_lines += strips * strip_lines;
        let lines = &mut bytemuck::cast_slice_mut(&mut self.memory)[first_line..self.used_lines];
        let mut jobs = Vec::from_iter(lines.chunks_mut(strip_lines).map(|lines| (lines, Ok(0))));
        threads.for_each_chunk(&mut jobs, 1, |strip, job| {
            let (lines, sum) = &mut job[0];
            // Each thread reads its own strip, which is then still in its cache as it is packed.
            let mut bytes = vec![0; GROUP.min(count - strip * GROUP) * row_bytes];
            if let Err(error) = file.read_at(tensor, strip * GROUP * row_bytes, &mut bytes) {
                *sum = Err(Error::from(error));
                return;
            }
            for (row, bytes) in bytes.chunks(row_bytes).enumerate() {
                let rounded = floats(tensor.kind, bytes).as_deref().map(pack::round_to_q8_0);
                let bytes = &rounded.as_deref().unwrap_or(bytes)[wanted.clone()];
                if encoding == Encoding::Rotated && !rotated::is_valid(bytes) {
                    *sum = Err(Error::Damaged("a rotated weight is out of range".into()));
                    return;
                }
                encoding.pack_row(bytes, row, lines);
            }
            *sum = Ok(checksum(set, lines));
        });
        let checksums = jobs.into_iter().map(|(_, sum)| sum).collect::<Result<_, _>>()?;
        Ok(Matrix { encoding, groups, strips, first_line, checksums })
    }

    pub(crate) fn strip(&self, matrix: &Matrix, index: usize) -> &[Line] {
        let lines = matrix.encoding.strip_lines(matrix.groups.len());
        &bytemuck::cast_slice(&self.memory)[matrix.first_line + index * lines..][..lines]
    }

    /// Whether a strip is as it was loaded.
    pub(crate) fn is_intact(&self, set: InstructionSet, matrix: &Matrix, index: usize) -> bool {
        checksum(set, self.strip(matrix, index)) == matrix.checksums[index]
    }

    /// Flips a bit in every strip of a matrix, as faulty memory would.
    pub(crate) fn damage(&mut self, matrix: &Matrix) {
        let lines = matrix.encoding.strip_lines(matrix.groups.len());
        for strip in 0..matrix.strips {
            self.memory[(matrix.first_line + (strip + 1) * lines) * size_of::<Line>() - 1] ^= 1;
        }
    }
}
