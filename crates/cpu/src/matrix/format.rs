//! The quantization formats, and where a strip keeps each part of them.
//!
//! A strip is a run of groups of 32 columns. Each group has its scales, then the quants of rows 0 to
//! 15, then those of rows 16 to 31. A K-quant also has a header before every 8 groups. MXFP4 has one
//! before every 2 groups, which holds all their scales.
//!
//! A line of quants has a word of 4 bytes for each row, and byte `i` serves column `4 * quad + i`.
//! With 8 bits, line `n` holds quad `n`. With fewer, the first lines hold the [`Format::low_bits`]
//! of all eight quads, in order, and the lines after them hold their higher bits.

use gguf_rs_lib::format::GGUFTensorType;

use crate::kernels::Line;

/// Thirty-two rows of a matrix in one of GGUF's formats, which make one group of its output.
#[derive(Clone, Copy)]
pub(crate) struct Strip<'a> {
    pub(crate) format: Format,
    pub(crate) lines: &'a [Line],
}

/// A tensor's type, by the name that GGUF gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Format {
    Q4_0,
    Q4_1,
    Q5_0,
    Q5_1,
    Q8_0,
    Q4K,
    Q5K,
    Q6K,
    Q3K,
    Iq4Nl,
    Iq4Xs,
    Mxfp4,
}

/// The quants of IQ4_NL and IQ4_XS are indices into these unevenly spaced levels.
const IQ4_LEVELS: [i8; 16] =
    [-127, -104, -83, -65, -49, -35, -22, -10, 1, 13, 25, 38, 53, 69, 89, 113];
/// Those of MXFP4 are floats of four bits. These are twice their values.
const MXFP4_LEVELS: [i8; 16] = [0, 1, 2, 3, 4, 6, 8, 12, 0, -1, -2, -3, -4, -6, -8, -12];

/// How a quant becomes a weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scaling {
    /// `scale * (quant - zero)`. A line holds the 32 rows' scales, in half precision.
    Symmetric,
    /// `scale * quant + minimum`. A second line holds the minimums.
    Affine,
    /// Like `Affine`, but the scale and the minimum are each a number from the header times a byte
    /// from the group's one line of scales. Word `i` of that line has the scales of rows `i` and
    /// `16 + i`, and then their minimums.
    KAffine,
    /// `scale * (quant - zero)`, with a second scale, for the last 16 columns, in the minimum's place.
    KHalves,
    /// `2^(exponent - 128) * (quant - zero)`. Word `i` of the header has the exponents of rows `i` and
    /// `16 + i` in its first group, and then in its second.
    PowerOfTwo,
}

impl Format {
    /// In the order of their discriminants.
    pub(crate) const ALL: [Self; 12] = [
        Self::Q4_0,
        Self::Q4_1,
        Self::Q5_0,
        Self::Q5_1,
        Self::Q8_0,
        Self::Q4K,
        Self::Q5K,
        Self::Q6K,
        Self::Q3K,
        Self::Iq4Nl,
        Self::Iq4Xs,
        Self::Mxfp4,
    ];

    pub(crate) fn of(kind: GGUFTensorType) -> Option<Self> {
        Some(match kind {
            GGUFTensorType::Q4_0 => Self::Q4_0,
            GGUFTensorType::Q4_1 => Self::Q4_1,
            GGUFTensorType::Q5_0 => Self::Q5_0,
            GGUFTensorType::Q5_1 => Self::Q5_1,
            GGUFTensorType::Q8_0 => Self::Q8_0,
            GGUFTensorType::Q4_K => Self::Q4K,
            GGUFTensorType::Q5_K => Self::Q5K,
            GGUFTensorType::Q6_K => Self::Q6K,
            GGUFTensorType::Q3_K => Self::Q3K,
            GGUFTensorType::IQ4_NL => Self::Iq4Nl,
            GGUFTensorType::IQ4_XS => Self::Iq4Xs,
            GGUFTensorType::MXFP4 => Self::Mxfp4,
            _ => return None,
        })
    }

    /// The size of a quant in a strip.
    #[inline(always)]
    pub(crate) const fn bits(self) -> usize {
        match self {
            Self::Q3K => 3,
            Self::Q4_0 | Self::Q4_1 | Self::Q4K | Self::Iq4Nl | Self::Iq4Xs | Self::Mxfp4 => 4,
            Self::Q5_0 | Self::Q5_1 | Self::Q5K => 5,
            Self::Q6K => 6,
            Self::Q8_0 => 8,
        }
    }

    /// How many of a quant's bits are stored together: 2, 4 or 8, so that they divide a byte.
    #[inline(always)]
    pub(crate) const fn low_bits(self) -> usize {
        1 << self.bits().ilog2()
    }

    /// If its quants are indices into levels, those levels plus its [zero](Self::zero), repeated for each
    /// 16 bytes of a vector.
    #[inline(always)]
    pub(crate) const fn levels(self) -> Option<&'static [u8; 64]> {
        match self {
            Self::Iq4Nl | Self::Iq4Xs => Some(&const { Self::Iq4Nl.unsigned(IQ4_LEVELS) }),
            Self::Mxfp4 => Some(&const { Self::Mxfp4.unsigned(MXFP4_LEVELS) }),
            _ => None,
        }
    }

    const fn unsigned(self, levels: [i8; 16]) -> [u8; 64] {
        let (mut unsigned, mut index) = ([0; 64], 0);
        while index < 64 {
            unsigned[index] = self.zero().wrapping_add_signed(levels[index % 16]);
            index += 1;
        }
        unsigned
    }

    /// The size of a quant once it is unpacked, and replaced by its level if it has one.
    #[inline(always)]
    pub(crate) const fn unpacked_bits(self) -> usize {
        match self {
            Self::Iq4Nl | Self::Iq4Xs => 8,
            Self::Mxfp4 => 5,
            _ => self.bits(),
        }
    }

    #[inline(always)]
    pub(crate) const fn scaling(self) -> Scaling {
        match self {
            Self::Q4_0 | Self::Q5_0 | Self::Q8_0 | Self::Iq4Nl => Scaling::Symmetric,
            Self::Q4_1 | Self::Q5_1 => Scaling::Affine,
            Self::Q4K | Self::Q5K => Scaling::KAffine,
            Self::Q3K | Self::Q6K | Self::Iq4Xs => Scaling::KHalves,
            Self::Mxfp4 => Scaling::PowerOfTwo,
        }
    }

    #[inline(always)]
    pub(crate) const fn has_minimums(self) -> bool {
        matches!(self.scaling(), Scaling::Affine | Scaling::KAffine)
    }

    /// What is subtracted from an unpacked quant before scaling.
    #[inline(always)]
    pub(crate) const fn zero(self) -> u8 {
        if self.has_minimums() { 0 } else { 1 << (self.unpacked_bits() - 1) }
    }

    /// The groups in one of a file's blocks.
    #[inline(always)]
    pub(crate) const fn superblock_groups(self) -> usize {
        if matches!(self.scaling(), Scaling::KAffine | Scaling::KHalves) { 8 } else { 1 }
    }

    /// The groups that share a header in a strip.
    #[inline(always)]
    pub(crate) const fn header_groups(self) -> usize {
        if matches!(self.scaling(), Scaling::PowerOfTwo) { 2 } else { self.superblock_groups() }
    }

    #[inline(always)]
    pub(crate) const fn header_lines(self) -> usize {
        match self.scaling() {
            Scaling::Symmetric | Scaling::Affine => 0,
            Scaling::KHalves | Scaling::PowerOfTwo => 1,
            Scaling::KAffine => 2,
        }
    }

    #[inline(always)]
    pub(crate) const fn scale_lines(self) -> usize {
        match self.scaling() {
            Scaling::PowerOfTwo => 0,
            Scaling::Symmetric | Scaling::KAffine | Scaling::KHalves => 1,
            Scaling::Affine => 2,
        }
    }

    #[inline(always)]
    pub(crate) const fn group_lines(self) -> usize {
        self.scale_lines() + 2 * self.bits()
    }

    /// The size of a strip of whole superblocks.
    #[inline(always)]
    pub(crate) const fn strip_lines(self, groups: usize) -> usize {
        groups.div_ceil(self.header_groups()) * self.header_lines() + groups * self.group_lines()
    }

    /// The lines of a strip at which a group's header begins, and the group itself.
    #[inline(always)]
    pub(crate) const fn locate(self, group: usize) -> (usize, usize) {
        let each = self.header_groups();
        let header = group / each * self.strip_lines(each);
        (header, header + self.header_lines() + group % each * self.group_lines())
    }

    /// The size in a file of one row of whole superblocks.
    pub(crate) const fn file_bytes(self, groups: usize) -> usize {
        let scale_bytes = match self {
            Self::Q4_0 | Self::Q5_0 | Self::Q8_0 | Self::Iq4Nl => 2,
            Self::Mxfp4 => 1,
            Self::Q4_1 | Self::Q5_1 => 4,
            Self::Iq4Xs => 8,
            Self::Q3K => 14,
            Self::Q4K | Self::Q5K => 16,
            Self::Q6K => 18,
        };
        groups / self.superblock_groups() * scale_bytes + groups * 4 * self.bits()
    }
}
