//! From a GGUF file's blocks to a strip.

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
            pack_scales(format, block, group, row, &mut strip[header..], start - header);
            let lines = &mut strip[start + format.scale_lines() + row / 16 * format.bits()..];
            pack_quants(format.bits(), quants(format, block, group), row % 16, lines);
        }
    }
}

/// `lines` begins at the header, and the group's own scales are at `start`.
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
            // The file subtracts its minimums.
            set_half(1, [block[2], block[3] ^ 0x80]);
            six_bit_factors(&block[4..16], group)
        }
        Scaling::KHalves => {
            set_half(0, [block[208], block[209]]);
            [block[192 + 2 * group], block[193 + 2 * group]]
        }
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
    let join = |low: [u8; GROUP], high: [u8; GROUP]| from_fn(|i| low[i] | high[i] << 4);
    match format {
        Format::Q4_0 => small(2, false),
        Format::Q4_1 => small(4, false),
        Format::Q5_0 => small(6, true),
        Format::Q5_1 => small(8, true),
        Format::Q8_0 => field(2, 0, 0xff).map(|signed| signed ^ 0x80),
        Format::Q4K => field(16 + group / 2 * 32, group % 2 * 4, 15),
        Format::Q5K => join(field(48 + group / 2 * 32, group % 2 * 4, 15), field(16, group, 1)),
        Format::Q6K => join(
            field(group / 4 * 64 + group % 2 * 32, group % 4 / 2 * 4, 15),
            field(128 + group / 4 * 32, group % 4 * 2, 3),
        ),
    }
}

fn pack_quants(bits: usize, quants: [u8; GROUP], lane: usize, lines: &mut [Line]) {
    let mut words: [u32; 8] = bytemuck::cast(quants);
    if bits < 8 {
        let quads = std::mem::take(&mut words);
        for (index, quad) in quads.into_iter().enumerate() {
            words[index / 2] |= (quad & 0x0f0f_0f0f) << (index % 2 * 4);
            let high_bit = index * (bits - 4);
            words[4 + high_bit / 8] |= (quad >> 4 & 0x0f0f_0f0f) << (high_bit % 8);
        }
    }
    for (line, word) in lines.iter_mut().zip(&words[..bits]) {
        line.0[4 * lane..][..4].copy_from_slice(&word.to_le_bytes());
    }
}

/// Floats as a file's Q8_0 blocks.
pub(crate) fn round_to_q8_0(values: &[f32]) -> Vec<u8> {
    let block = |group: &[f32; GROUP]| {
        let scale = group.iter().fold(0.0, |largest: f32, value| largest.max(value.abs())) / 127.0;
        let quants = group.map(|value| ((value / scale).round() as i8).cast_unsigned());
        f16::from_f32(scale).to_le_bytes().into_iter().chain(quants)
    };
    values.as_chunks().0.iter().flat_map(block).collect()
}
