//! Repacks weights from a GGUF file's blocks into the layout of a strip.

use std::array::from_fn;

use half::f16;

use super::{Format, Scaling};
use crate::kernels::{GROUP, Line};

/// Writes one of a strip's 32 rows, from that row's bytes in the file.
pub(super) fn pack_row(format: Format, bytes: &[u8], row: usize, strip: &mut [Line]) {
    let each = format.superblock_groups();
    for (index, block) in bytes.chunks_exact(format.file_bytes(each)).enumerate() {
        for group in 0..each {
            let (header, start) = format.locate(index * each + group);
            let place = (index * each + group) % format.header_groups();
            pack_scales(format, block, place, row, &mut strip[header..], start - header);
            let lines = &mut strip[start + format.scale_lines() + row / 16 * format.bits()..];
            pack_quants(format, quants(format, block, group), row % 16, lines);
        }
    }
}

/// `group` counts from the header, at which `lines` begins, and the group's own scales are at `start`.
fn pack_scales(
    format: Format,
    block: &[u8],
    group: usize,
    row: usize,
    lines: &mut [Line],
    start: usize,
) {
    let mut set_half =
        |line: usize, bytes: [u8; 2]| lines[line].0[2 * row..][..2].copy_from_slice(&bytes);
    let factors = match format.scaling() {
        Scaling::Symmetric => return set_half(0, [block[0], block[1]]),
        Scaling::Affine => {
            set_half(0, [block[0], block[1]]);
            return set_half(1, [block[2], block[3]]);
        }
        Scaling::KAffine => {
            set_half(0, [block[0], block[1]]);
            // Flip the sign, because the file's minimums are subtracted and a strip's are added.
            set_half(1, [block[2], block[3] ^ 0x80]);
            six_bit_factors(&block[4..16], group)
        }
        Scaling::KHalves => {
            let (scale, factors) = scale_and_half_factors(format, block, group);
            set_half(0, [block[scale], block[scale + 1]]);
            factors
        }
        Scaling::PowerOfTwo => return lines[0].0[row % 16 * 4 + 2 * group + row / 16] = block[0],
    };
    let byte = row % 16 * 4 + row / 16;
    [lines[start].0[byte], lines[start].0[byte + 2]] = factors;
}

/// A group's scale and minimum. Those of the last four groups borrow the top bits of the others.
fn six_bit_factors(bytes: &[u8], group: usize) -> [u8; 2] {
    if group < 4 {
        return [bytes[group] & 63, bytes[group + 4] & 63];
    }
    let nibbles = bytes[group + 4];
    [nibbles & 15 | bytes[group - 4] >> 6 << 4, nibbles >> 4 | bytes[group] >> 6 << 4]
}

/// Where a block's scale is, and the signed factors of the two halves of one of its groups.
fn scale_and_half_factors(format: Format, block: &[u8], group: usize) -> (usize, [u8; 2]) {
    // Six bits, which are stored plus 32, as a nibble and two higher bits.
    let signed = |low: u8, high: u8| (low & 15 | (high & 3) << 4).wrapping_sub(32);
    let halves = [2 * group, 2 * group + 1];
    match format {
        Format::Q3K => {
            let factor = |half: usize| {
                signed(
                    block[96 + half % 8] >> (half / 8 * 4),
                    block[104 + half % 4] >> (half / 4 * 2),
                )
            };
            (108, halves.map(factor))
        }
        // It has one factor for the whole group.
        Format::Iq4Xs => {
            let low = block[4 + group / 2] >> (group % 2 * 4);
            (0, [signed(low, block[2 + group / 4] >> (group % 4 * 2)); 2])
        }
        _ => (208, halves.map(|half| block[192 + half])),
    }
}

/// A group's unsigned quants, in the order of their columns.
fn quants(format: Format, block: &[u8], group: usize) -> [u8; GROUP] {
    // Small blocks keep columns `i` and `16 + i` in one byte, and any fifth bits just before.
    let small = |start: usize, has_fifth_bits: bool| {
        let nibbles = &block[start..][..16];
        let mut quants: [u8; GROUP] = from_fn(|i| nibbles[i % 16] >> (i / 16 * 4) & 15);
        for (i, quant) in quants.iter_mut().enumerate().filter(|_| has_fifth_bits) {
            *quant |= (block[start - 4 + i / 8] >> (i % 8) & 1) << 4;
        }
        quants
    };
    // K-quants keep a field of each of several groups in every byte of a run of 32.
    let field = |start: usize, shift: usize, mask: u8| {
        let bytes = &block[start..][..GROUP];
        from_fn::<u8, GROUP, _>(|i| bytes[i] >> shift & mask)
    };
    let join =
        |low: [u8; GROUP], high: [u8; GROUP]| from_fn(|i| low[i] | high[i] << format.low_bits());
    match format {
        Format::Q4_0 | Format::Iq4Nl => small(2, false),
        Format::Mxfp4 => small(1, false),
        Format::Iq4Xs => small(8 + 16 * group, false),
        Format::Q4_1 => small(4, false),
        Format::Q5_0 => small(6, true),
        Format::Q5_1 => small(8, true),
        Format::Q8_0 => field(2, 0, 0xff).map(|signed| signed ^ 0x80),
        Format::Q3K => join(field(32 + group / 4 * 32, group % 4 * 2, 3), field(0, group, 1)),
        Format::Q4K => field(16 + group / 2 * 32, group % 2 * 4, 15),
        Format::Q5K => join(field(48 + group / 2 * 32, group % 2 * 4, 15), field(16, group, 1)),
        Format::Q6K => join(
            field(group / 4 * 64 + group % 2 * 32, group % 4 / 2 * 4, 15),
            field(128 + group / 4 * 32, group % 4 * 2, 3),
        ),
    }
}

fn pack_quants(format: Format, quants: [u8; GROUP], lane: usize, lines: &mut [Line]) {
    let (bits, low_bits) = (format.bits(), format.low_bits());
    let low_mask = u32::from_ne_bytes([u8::MAX >> (8 - low_bits); 4]);
    let mut words = [0u32; 8];
    for (index, quad) in bytemuck::cast::<_, [u32; 8]>(quants).into_iter().enumerate() {
        let (low, high) = (index * low_bits, 8 * low_bits + index * (bits - low_bits));
        words[low / 8] |= (quad & low_mask) << (low % 8);
        if bits > low_bits {
            words[high / 8] |= (quad & !low_mask) >> low_bits << (high % 8);
        }
    }
    for (line, word) in lines.iter_mut().zip(&words[..bits]) {
        line.0[4 * lane..][..4].copy_from_slice(&word.to_le_bytes());
    }
}

/// Quantizes floats to Q8_0 blocks, as a file would store them. A block that contains a NaN gets
/// NaN as its scale.
pub(crate) fn round_to_q8_0(values: &[f32]) -> Vec<u8> {
    let block = |group: &[f32; GROUP]| {
        let largest = group.iter().map(|value| value.abs()).max_by(f32::total_cmp);
        let scale = largest.unwrap_or(0.0) / 127.0;
        let quants = group.map(|value| ((value / scale).round() as i8).cast_unsigned());
        f16::from_f32(scale).to_le_bytes().into_iter().chain(quants)
    };
    values.as_chunks().0.iter().flat_map(block).collect()
}
