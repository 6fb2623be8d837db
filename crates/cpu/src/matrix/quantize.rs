//! Rounds weights to GGUF's types of 4 to 6 bits, for a draft model.

use std::array::from_fn;

use gguf_rs_lib::format::GGUFTensorType;
use half::f16;

use super::{Format, Scaling};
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
    /// For rows of this many `columns`, which 32 must divide, and from 4 to 6 `bits`. Rows that no K-quant
    /// fits get at most 5.
    pub fn new(columns: usize, bits: usize) -> Self {
        let kind = match (columns.is_multiple_of(SUPERBLOCK_GROUPS * GROUP), bits) {
            (true, ..=4) => GGUFTensorType::Q4_K,
            (true, 5) => GGUFTensorType::Q5_K,
            (true, _) => GGUFTensorType::Q6_K,
            (false, ..=4) => GGUFTensorType::Q4_1,
            (false, _) => GGUFTensorType::Q5_1,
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
        let superblocks = groups.as_chunks().0.iter();
        match self.format.scaling() {
            Scaling::KHalves => superblocks.for_each(|groups| write_q6_k(groups, &mut bytes)),
            Scaling::KAffine => superblocks.for_each(|it| self.write_superblock(it, &mut bytes)),
            _ => groups.iter().for_each(|group| self.write_block(group, &mut bytes)),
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

/// Each 16 weights have levels from -32 to 31 steps, and their step is a 7-bit multiple of a unit.
fn write_q6_k(groups: &[[f32; GROUP]; SUPERBLOCK_GROUPS], bytes: &mut Vec<u8>) {
    let halves = groups.as_flattened().as_chunks::<16>().0;
    let steps: [f32; 16] =
        from_fn(|half| halves[half].map(f32::abs).into_iter().fold(0.0, f32::max) / 31.5);
    let unit = f16::from_f32(steps.into_iter().fold(0.0, f32::max) / 127.0);
    let factors = steps.map(|step| nearest(step, unit.to_f32(), 127.0));
    let quants: [[u8; 16]; 16] = from_fn(|half| {
        let step = f32::from(factors[half]) * unit.to_f32();
        halves[half].map(|value| nearest(value + 32.0 * step, step, 63.0))
    });
    let runs = quants.as_flattened().chunks(4 * GROUP);
    runs.clone().for_each(|run| write_nibbles(&run[..2 * GROUP], &run[2 * GROUP..], bytes));
    for run in runs {
        let high_bits = |column: usize| {
            (0..4).rfold(0, |bits, group| bits << 2 | run[group * GROUP + column] >> 4)
        };
        bytes.extend((0..GROUP).map(high_bits));
    }
    bytes.extend(factors.into_iter().chain(unit.to_le_bytes()));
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
