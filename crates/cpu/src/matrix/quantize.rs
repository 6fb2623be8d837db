//! Rounds weights to GGUF's types of 4 and 5 bits, for a draft model.

use std::array::from_fn;

use gguf_rs_lib::format::GGUFTensorType;
use half::f16;

use super::Format;
use crate::kernels::{GROUP, InstructionSet, fit};

const SUPERBLOCK_GROUPS: usize = Format::Q4K.superblock_groups();

/// Rounds a matrix to a few bits a weight. The bytes are the same on any machine.
#[derive(Clone, Copy)]
pub struct Quantizer {
    kind: GGUFTensorType,
    format: Format,
    set: InstructionSet,
}

impl Quantizer {
    /// For rows of this many `columns`, which 32 must divide. It makes a K-quant if the rows allow one.
    pub fn new(columns: usize, has_fifth_bit: bool) -> Self {
        let kind = match (columns.is_multiple_of(SUPERBLOCK_GROUPS * GROUP), has_fifth_bit) {
            (true, false) => GGUFTensorType::Q4_K,
            (true, true) => GGUFTensorType::Q5_K,
            (false, false) => GGUFTensorType::Q4_1,
            (false, true) => GGUFTensorType::Q5_1,
        };
        let format = Format::of(kind).expect("these types can be run");
        Self { kind, format, set: InstructionSet::best() }
    }

    /// The type of tensor that it makes.
    pub fn kind(self) -> GGUFTensorType {
        self.kind
    }

    /// The size in a file of this many weights.
    pub fn bytes(self, weights: usize) -> usize {
        self.format.file_bytes(weights / GROUP)
    }

    /// Whole rows, as a file stores them.
    pub fn round(self, values: &[f32]) -> Vec<u8> {
        let (groups, mut bytes) = (values.as_chunks().0, Vec::new());
        if self.format.superblock_groups() == 1 {
            groups.iter().for_each(|group| self.write_block(group, &mut bytes));
        } else {
            groups
                .as_chunks()
                .0
                .iter()
                .for_each(|groups| self.write_superblock(groups, &mut bytes));
        }
        bytes
    }

    fn top(self) -> f32 {
        ((1 << self.format.bits()) - 1) as f32
    }

    fn quants(self, values: &[f32; GROUP], step: f32, first: f32) -> [u8; GROUP] {
        values.map(|value| nearest(value - first, step, self.top()))
    }

    fn write_block(self, values: &[f32; GROUP], bytes: &mut Vec<u8>) {
        let (step, first) = fit::levels(self.set, values, self.top());
        let [step, first] = [step, first].map(|number| write_half(number, bytes));
        let quants = self.quants(values, step, first);
        if self.format.bits() == 5 {
            bytes.extend(quants.as_chunks().0.iter().copied().map(fifth_bits));
        }
        write_nibbles(&quants[..GROUP / 2], &quants[GROUP / 2..], bytes);
    }

    /// Each group's step and first level are stored as 6-bit multiples of two units.
    fn write_superblock(self, groups: &[[f32; GROUP]; SUPERBLOCK_GROUPS], bytes: &mut Vec<u8>) {
        let fits = groups.each_ref().map(|values| fit::levels(self.set, values, self.top()));
        let [(step_unit, steps), (depth_unit, depths)] =
            [fits.map(|it| it.0.abs()), fits.map(|it| it.1.abs())].map(|numbers| {
                let unit = write_half(numbers.into_iter().fold(0.0, f32::max) / 63.0, bytes);
                (unit, numbers.map(|number| nearest(number, unit, 63.0)))
            });
        for factors in [steps, depths] {
            bytes.extend((0..4).map(|group| factors[group] | factors[group + 4] >> 4 << 6));
        }
        write_nibbles(&steps[4..], &depths[4..], bytes);

        let quants: [_; SUPERBLOCK_GROUPS] = from_fn(|group| {
            let (step, depth) = (f32::from(steps[group]), f32::from(depths[group]));
            self.quants(&groups[group], step * step_unit, -depth * depth_unit)
        });
        if self.format.bits() == 5 {
            bytes.extend(
                (0..GROUP).map(|column| fifth_bits(from_fn(|group| quants[group][column]))),
            );
        }
        quants.chunks(2).for_each(|pair| write_nibbles(&pair[0], &pair[1], bytes));
    }
}

/// The multiple of `step` that is nearest to `value`, from 0 to `top`.
fn nearest(value: f32, step: f32, top: f32) -> u8 {
    ((value / step).clamp(0.0, top) + 0.5) as u8
}

/// Returns the number as it will be read back.
fn write_half(number: f32, bytes: &mut Vec<u8>) -> f32 {
    let half = f16::from_f32(number);
    bytes.extend(half.to_le_bytes());
    half.to_f32()
}

fn write_nibbles(low: &[u8], high: &[u8], bytes: &mut Vec<u8>) {
    bytes.extend(low.iter().zip(high).map(|(low, high)| low & 15 | high << 4));
}

fn fifth_bits(quants: [u8; 8]) -> u8 {
    quants.into_iter().rfold(0, |bits, quant| bits << 1 | quant >> 4)
}
