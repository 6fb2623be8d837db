//! Quantized weights, rearranged without loss so that a SIMD lane holds a row.

mod format;
mod pack;

use std::ops::Range;

use gguf_rs_lib::format::GGUFTensorType;
use memmap2::MmapMut;

pub(crate) use self::format::{Format, IQ4_LEVELS, Scaling};
pub(crate) use self::pack::floats;
pub use self::pack::round_to_q8_0;
use crate::kernels::{GROUP, InstructionSet, Line, checksum};
use crate::threads::Threads;

/// Some columns of a tensor, stored in an [`Arena`] as strips of 32 rows.
#[derive(Clone)]
pub(crate) struct Matrix {
    format: Format,
    /// The groups of the input that it multiplies.
    pub(crate) groups: Range<usize>,
    /// A last strip that is not full has rows of zeros.
    pub(crate) strips: usize,
    first_line: usize,
    /// One for each strip, made as it was loaded.
    checksums: Vec<u64>,
}

/// Thirty-two rows of a matrix, which make one group of its output.
#[derive(Clone, Copy)]
pub(crate) struct Strip<'a> {
    pub(crate) format: Format,
    pub(crate) lines: &'a [Line],
}

/// A tensor as a GGUF file stores it: row after row.
pub(crate) struct Rows<'a> {
    pub(crate) kind: GGUFTensorType,
    /// The format in which it is stored in memory. That is the file's own, except that floats are
    /// rounded to Q8_0.
    pub(crate) format: Format,
    pub(crate) count: usize,
    pub(crate) bytes: &'a [u8],
}

impl Matrix {
    /// All that says how its strips are read, for a checksum.
    pub(crate) fn shape(&self) -> [usize; 4] {
        [self.format as usize, self.groups.start, self.groups.end, self.strips]
    }

    /// Splits its rows into `parts` equal matrices, as a tensor of experts needs.
    pub(crate) fn split(self, parts: usize) -> impl Iterator<Item = Self> {
        let strips = self.strips / parts;
        let lines = strips * self.format.strip_lines(self.groups.len());
        let part = move |index| Self {
            strips,
            first_line: self.first_line + index * lines,
            checksums: self.checksums[index * strips..][..strips].to_vec(),
            format: self.format,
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

    /// Copies in the columns of `groups`, which must not cut a K-quant's superblock.
    pub(crate) fn add(&mut self, threads: &Threads, rows: &Rows, groups: Range<usize>) -> Matrix {
        let Rows { kind, format, count, bytes } = *rows;
        let row_bytes = bytes.len() / count;
        let wanted = format.file_bytes(groups.start)..format.file_bytes(groups.end);
        let strips = count.div_ceil(GROUP);
        let strip_lines = format.strip_lines(groups.len());
        let first_line = self.used_lines;
        self.used_lines += strips * strip_lines;
        let lines = &mut bytemuck::cast_slice_mut(&mut self.memory)[first_line..self.used_lines];
        threads.for_each_chunk(lines, strip_lines, |strip, lines| {
            let rows = bytes[strip * GROUP * row_bytes..].chunks(row_bytes).take(GROUP);
            for (row, bytes) in rows.enumerate() {
                let rounded = floats(kind, bytes).as_deref().map(pack::round_to_q8_0);
                let bytes = rounded.as_deref().unwrap_or(bytes);
                pack::pack_row(format, &bytes[wanted.clone()], row, lines);
            }
        });
        let (mut checksums, set) = (vec![0; strips], InstructionSet::best());
        threads.for_each_chunk(&mut checksums, 1, |strip, sum| {
            sum[0] = checksum(set, &lines[strip * strip_lines..][..strip_lines]);
        });
        Matrix { format, groups, strips, first_line, checksums }
    }

    pub(crate) fn strip(&self, matrix: &Matrix, index: usize) -> Strip<'_> {
        let (format, groups) = (matrix.format, matrix.groups.len());
        let strip_lines = format.strip_lines(groups);
        let lines = &bytemuck::cast_slice(&self.memory)[matrix.first_line + index * strip_lines..];
        Strip { format, lines: &lines[..strip_lines] }
    }

    /// Whether a strip is as it was loaded.
    pub(crate) fn is_intact(&self, set: InstructionSet, matrix: &Matrix, index: usize) -> bool {
        checksum(set, self.strip(matrix, index).lines) == matrix.checksums[index]
    }

    /// Flips a bit in every strip of a matrix, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage(&mut self, matrix: &Matrix) {
        let lines = matrix.format.strip_lines(matrix.groups.len());
        for strip in 0..matrix.strips {
            self.memory[(matrix.first_line + (strip + 1) * lines) * size_of::<Line>() - 1] ^= 1;
        }
    }
}
