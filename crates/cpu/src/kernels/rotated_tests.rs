//! The products of rotated weights, against plain arithmetic and against each other.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use model::noise::{bell, hash};

use super::rotated_product::{
    add_blocks, multiply_five_bits, multiply_four_bits, multiply_rotated, widen_four_bits,
};
use super::rotation::{self, BLOCK_GROUPS, Rounded};
use super::tiles::{TILE_ROW_BYTES, TILE_ROWS, Tiles};
use super::{
    Floats, GROUP, InstructionSet, Line, checksum, codebook, five_bit_matmul, tile_matmul,
};
use crate::matrix::Encoding;
use crate::matrix::rotated::{BITS, BLOCK_LINES, strip_lines};
use crate::{round_to_five_bits, round_to_four_bits, round_to_rotated};

/// AMX's instructions, as Intel's manual defines them.
struct SoftwareTiles([[[u8; TILE_ROW_BYTES]; TILE_ROWS]; 8]);

impl Tiles for SoftwareTiles {
    fn zero<const TILE: usize>(&mut self) {
        self.0[TILE] = Zeroable::zeroed();
    }

    fn load<const TILE: usize, const STRIDE: usize>(&mut self, bytes: &[u8]) {
        for (index, row) in self.0[TILE].iter_mut().enumerate() {
            row.copy_from_slice(&bytes[index * STRIDE..][..TILE_ROW_BYTES]);
        }
    }

    fn store<const TILE: usize, const STRIDE: usize>(&mut self, bytes: &mut [u8]) {
        for (index, row) in self.0[TILE].iter().enumerate() {
            bytes[index * STRIDE..][..TILE_ROW_BYTES].copy_from_slice(row);
        }
    }

    fn add_product<const SUMS: usize, const UNSIGNED: usize, const SIGNED: usize>(&mut self) {
        assert!(SUMS != UNSIGNED && SUMS != SIGNED && UNSIGNED != SIGNED);
        let (unsigned, signed) = (self.0[UNSIGNED], self.0[SIGNED]);
        for (sums, unsigned) in self.0[SUMS].iter_mut().zip(unsigned) {
            for (word, sum) in sums.as_chunks_mut().0.iter_mut().enumerate() {
                let weight = |byte: usize| signed[byte / 4][4 * word + byte % 4].cast_signed();
                let product = |byte| i32::from(unsigned[byte]) * i32::from(weight(byte));
                let dot: i32 = (0..TILE_ROW_BYTES).map(product).sum();
                *sum = i32::from_le_bytes(*sum).wrapping_add(dot).to_le_bytes();
            }
        }
    }
}

/// A strip, from its rows as a file has them.
fn pack(encoding: Encoding, rows: &[u8], groups: usize) -> Vec<Line> {
    let mut strip = vec![Line::zeroed(); encoding.strip_lines(groups)];
    for (row, bytes) in rows.chunks(rows.len() / GROUP).enumerate() {
        encoding.pack_row(bytes, row, &mut strip);
    }
    strip
}

/// The product, on which every kernel must agree. Each must also find the strip's checksum.
fn product(strip: &[Line], inputs: &[Rounded], tokens: usize) -> Vec<Floats> {
    let (stale, mut results) = (vec![Floats([f32::NAN; GROUP]); tokens], Vec::new());
    for set in InstructionSet::available().into_iter().chain(InstructionSet::named("amx")) {
        let (mut checked, mut unchecked) = (stale.clone(), stale.clone());
        assert_eq!(
            multiply_rotated(set, strip, inputs, &mut checked, true),
            Some(checksum(set, strip))
        );
        assert_eq!(multiply_rotated(set, strip, inputs, &mut unchecked, false), None);
        results.extend([checked, unchecked]);
    }
    let (set, mut modelled) = (InstructionSet::best(), stale);
    let tiles = &mut SoftwareTiles([[[0x5a; TILE_ROW_BYTES]; TILE_ROWS]; 8]);
    let found = dispatch!(set, simd => add_blocks(
        &mut |block, is_first, inputs, outputs, checksum| {
            tile_matmul::add_block(simd, tiles, block, is_first, inputs, outputs, checksum);
        },
        BITS,
        strip,
        inputs,
        &mut modelled,
        true,
    ));
    assert_eq!(found, Some(checksum(set, strip)));
    assert!(results.iter().all(|it| cast_slice::<_, u32>(it) == cast_slice::<_, u32>(&modelled)));
    modelled
}

#[test]
fn every_kernel_gives_the_same_product_and_it_is_near_that_of_floats_despite_an_outlier() {
    assert_products_are_near(0.025, |weights, groups, inputs, tokens| {
        product(
            &pack(Encoding::Rotated, &round_to_rotated(weights, groups * GROUP), groups),
            inputs,
            tokens,
        )
    });
}

#[test]
fn weights_of_five_bits_give_the_product_of_their_widened_form_and_it_is_near_that_of_floats() {
    assert_products_are_near(0.09, |weights, groups, inputs, tokens| {
        let strip = pack(Encoding::FiveBits, &round_to_five_bits(weights, groups * GROUP), groups);
        let (mut widened, mut room) = (Vec::new(), [Line::zeroed(); BLOCK_LINES]);
        for block in strip.chunks(five_bit_matmul::PACKED_LINES) {
            widened.extend(five_bit_matmul::widen(InstructionSet::portable(), block, &mut room));
        }
        let expected = product(&widened, inputs, tokens);
        for set in InstructionSet::available() {
            let mut found = vec![Floats([f32::NAN; GROUP]); tokens];
            multiply_five_bits(set, &strip, inputs, &mut found);
            assert!(cast_slice::<_, u32>(&found) == cast_slice::<_, u32>(&expected), "{set:?}");
        }
        expected
    });
}

/// The product of a strip of 4 bits, for which every kernel must give that of its widened form, and find its checksum.
fn four_bit_product(strip: &[Line], inputs: &[Rounded], tokens: usize) -> Vec<Floats> {
    let (mut widened, mut room) = (Vec::new(), [Line::zeroed(); BLOCK_LINES]);
    for block in strip.chunks(strip_lines(codebook::BITS, BLOCK_GROUPS)) {
        widened.extend(widen_four_bits(InstructionSet::portable(), block, &mut room));
    }
    let expected = product(&widened, inputs, tokens);
    for set in InstructionSet::available().into_iter().chain(InstructionSet::named("amx")) {
        for sum in [None, Some(checksum(set, strip))] {
            let mut found = vec![Floats([f32::NAN; GROUP]); tokens];
            assert_eq!(multiply_four_bits(set, strip, inputs, &mut found, sum.is_some()), sum);
            assert!(cast_slice::<_, u32>(&found) == cast_slice::<_, u32>(&expected), "{set:?}");
        }
    }
    expected
}

#[test]
fn weights_of_four_bits_give_the_product_of_their_widened_form_and_it_is_near_that_of_floats() {
    assert_products_are_near(0.16, |weights, groups, inputs, tokens| {
        let rows = round_to_four_bits(weights, groups * GROUP, &[]);
        four_bit_product(&pack(Encoding::FourBits, &rows, groups), inputs, tokens)
    });
}

/// Equal inputs and the greatest level give the largest sums that any file can.
#[test]
fn no_sum_of_four_bits_overflows_for_few_tokens_or_many() {
    let (mut values, mut input) = ([Floats([1.0; GROUP]); BLOCK_GROUPS], [Rounded::zeroed()]);
    rotation::restore_weights(InstructionSet::best(), &mut values);
    rotation::round(InstructionSet::best(), &values, &mut input, 1);
    for (indexes, level) in [(0x77, 20.0), (0xff, -20.0)] {
        // The scale is 1.
        let row = [&1_f32.to_le_bytes()[..], &[indexes; 128]].concat();
        let strip = pack(Encoding::FourBits, &row.repeat(GROUP), BLOCK_GROUPS);
        for tokens in [1, 4, 5, 100] {
            let found = four_bit_product(&strip, &input.repeat(tokens), tokens)[0].0[0];
            assert!((found / (level * 256.0 * 256.0) - 1.0).abs() < 0.02, "{found}");
        }
    }
}

#[test]
fn every_instruction_set_rounds_weights_and_inputs_alike() {
    let group = |index: u64| Floats(std::array::from_fn(|lane| bell(hash(index, lane as u64))));
    for (seed, groups) in (0..64).zip((1..=BLOCK_GROUPS as u64).cycle()) {
        let block = Vec::from_iter((0..groups).map(|it| group(seed * 8 + it)));
        let rounded = |set| {
            let (scale, mut indexes) =
                (codebook::best_scale(set, &block), [[0; GROUP]; BLOCK_GROUPS]);
            let mut input = [Rounded::zeroed()];
            codebook::round(set, &block, scale.to_f32(), &mut indexes);
            rotation::round(set, &block, &mut input, 1);
            (scale, indexes, cast_slice::<_, u8>(&input).to_vec())
        };
        let expected = rounded(InstructionSet::portable());
        assert!(InstructionSet::available().into_iter().all(|set| rounded(set) == expected));
    }
}

/// `product` gets the weights, their number of groups, the inputs and their number of tokens.
fn assert_products_are_near(
    tolerance: f32,
    product: impl Fn(&[f32], usize, &[Rounded], usize) -> Vec<Floats>,
) {
    let groups = (1..=9).chain([18, 30]).cycle();
    for (tokens, groups) in
        (1..=66).flat_map(|tokens| [tokens; 2]).zip(groups.flat_map(|it| [it, 19]))
    {
        let columns = groups * GROUP;
        let weights = Vec::from_iter((0..GROUP * columns).map(|it| bell(hash(1, it as u64))));
        let value = |token: usize, column: usize| {
            bell(hash(2, (token * columns + column) as u64)) * if column == 7 { 300.0 } else { 1.0 }
        };
        let cell =
            |it| Floats(std::array::from_fn(|lane| value(it % tokens, it / tokens * GROUP + lane)));
        let values = Vec::from_iter((0..groups * tokens).map(cell));
        let mut inputs = vec![Rounded::zeroed(); groups.div_ceil(BLOCK_GROUPS) * tokens];
        for (values, inputs) in values.chunks(BLOCK_GROUPS * tokens).zip(inputs.chunks_mut(tokens))
        {
            rotation::round(InstructionSet::best(), values, inputs, tokens);
        }

        let outputs = product(&weights, groups, &inputs, tokens);
        for (token, outputs) in outputs.iter().enumerate() {
            let values = Vec::from_iter((0..columns).map(|column| value(token, column)));
            let dot = |row: &[f32]| row.iter().zip(&values).map(|(a, b)| a * b).sum::<f32>();
            let errors =
                weights.chunks(columns).zip(outputs.0).map(|(row, found)| found - dot(row));
            let squares = errors.map(|error| error * error).sum::<f32>() / GROUP as f32;
            assert!(
                (squares / dot(&values)).sqrt() < tolerance,
                "{tokens} tokens, {groups} groups"
            );
        }
    }
}

/// Weights that are parallel to the inputs give the largest sums that the limits allow.
#[test]
fn no_sum_overflows_when_weights_and_inputs_are_parallel() {
    for (length, period) in [(1, 1), (2, 1), (3, 4), (5, 2), (8, 4), (16, 1), (256, 1)] {
        // These values are rotated into `length` equal ones, at every `period`th column.
        let mut values = [Floats::default(); BLOCK_GROUPS];
        cast_slice_mut(&mut values)
            .iter_mut()
            .step_by(period)
            .take(length)
            .for_each(|it| *it = 1_f32);
        rotation::restore_weights(InstructionSet::best(), &mut values);
        let mut input = [Rounded::zeroed()];
        rotation::round(InstructionSet::best(), &values, &mut input, 1);

        let values: &[f32] = cast_slice(&values);
        let expected: f32 = values.iter().map(|value| value * value).sum();
        for sign in [1.0, -1.0] {
            let row =
                round_to_rotated(&Vec::from_iter(values.iter().map(|it| it * sign)), values.len());
            let outputs = product(
                &pack(Encoding::Rotated, &row.repeat(GROUP), BLOCK_GROUPS),
                &input.repeat(5),
                5,
            );
            assert!((outputs[0].0[0] * sign / expected - 1.0).abs() < 0.03, "{length}, {period}");
        }
    }
}

/// The order of the stages decides the last bits of every logit.
#[test]
fn the_hadamard_transform_has_the_bits_of_plain_butterflies_from_the_nearest_pairs_on() {
    for groups in 1..=BLOCK_GROUPS {
        let mut block = vec![Floats::default(); groups];
        let values = (0..).zip(cast_slice_mut::<_, f32>(&mut block));
        values.for_each(|(index, value)| *value = bell(hash(3, index)));
        let mut expected = cast_slice::<_, f32>(&block).to_vec();
        for stage in 0..rotation::hadamard_points(groups).ilog2() {
            for pairs in expected.chunks_mut(2 << stage) {
                let (left, right) = pairs.split_at_mut(1 << stage);
                left.iter_mut().zip(right).for_each(|(x, y)| (*x, *y) = (*x + *y, *x - *y));
            }
        }
        for set in InstructionSet::available() {
            let mut found = block.clone();
            dispatch!(set, simd => vectorize!(simd, rotation::hadamard(simd, &mut found)));
            assert_eq!(cast_slice::<_, u32>(&found), cast_slice::<_, u32>(&expected), "{set:?}");
        }
    }
}
