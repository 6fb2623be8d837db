//! The kernels against attention in double precision.

use bytemuck::{Zeroable, cast_slice};
use model::noise;

use super::*;

const PRECISIONS: [Precision; 2] = [Precision::Half, Precision::Int8];

type Head = Vec<Floats>;

fn random_head(seed: usize, groups: usize, deviation: f32) -> Head {
    let number = |at: usize| deviation * noise::bell(noise::hash(seed as u64, at as u64));
    (0..groups).map(|group| Floats(std::array::from_fn(|it| number(group * GROUP + it)))).collect()
}

/// A key and a value for each token.
fn random_text(tokens: usize, groups: usize) -> Vec<[Head; 2]> {
    (1..=tokens).map(|it| [2 * it, 2 * it + 1].map(|seed| random_head(seed, groups, 1.0))).collect()
}

/// Stores all of `text`, and returns the attention of `query` to its first `seen` tokens.
fn attend(precision: Precision, query: &Head, text: &[[Head; 2]], seen: usize) -> Vec<f32> {
    attend_all(precision, std::slice::from_ref(query), text, seen, &[])
}

/// The same for several queries, which may each have a sink.
fn attend_all(
    precision: Precision,
    queries: &[Head],
    text: &[[Head; 2]],
    seen: usize,
    sinks: &[f32],
) -> Vec<f32> {
    let attend_with = |set| {
        let page =
            precision.page_lines(queries[0].len() * GROUP).map(|it| vec![Line::zeroed(); it]);
        let mut pages = vec![(page, vec![0; queries.len()]); text.len().div_ceil(GROUP)];
        for (position, [mut key, mut value]) in text.iter().cloned().enumerate() {
            let ([keys, values], masks) = &mut pages[position / GROUP];
            precision.store(set, [&mut key, &mut value], [keys, values], position % GROUP);
            masks.iter_mut().for_each(|it| *it |= u32::from(position < seen) << (position % GROUP));
        }
        let blocks = Vec::from_iter(pages.iter().enumerate().map(|(index, (page, masks))| {
            let span = index * GROUP / precision.span_tokens();
            MaskedBlock { lines: [&page[0], &page[1]], masks, span }
        }));
        let (mut head, checksums) = (queries.concat(), &mut vec![[0; 2]; blocks.len()]);
        precision.attend(
            set,
            &mut head,
            Job {
                blocks: &blocks,
                kv_heads: 1,
                sinks,
                checksums,
                spans: Spans::AddedTo(&[]),
                memory: &Bump::new(),
            },
        );
        for (block, found) in blocks.iter().zip(checksums) {
            assert_eq!(*found, block.lines.map(|lines| crate::kernels::checksum(set, lines)));
        }
        cast_slice::<_, f32>(&head).to_vec()
    };
    let mut results = InstructionSet::available().into_iter().map(attend_with);
    let best = results.next().unwrap();
    // Printed numbers are equal if their bits are, or if both are NaN.
    results.for_each(|other| assert_eq!(format!("{other:?}"), format!("{best:?}")));
    best
}

/// The length of the kernel's error, as a share of the length of the exact result.
fn error(precision: Precision, query: &Head, text: &[[Head; 2]]) -> f64 {
    let doubles = |head: &Head| Vec::from_iter(head.iter().flat_map(|it| it.0.map(f64::from)));
    let (mut sums, mut total) = (vec![0.0; query.len() * GROUP], 0.0);
    for [key, value] in text {
        let weight = doubles(key).iter().zip(doubles(query)).map(|(x, y)| x * y).sum::<f64>().exp();
        sums.iter_mut().zip(doubles(value)).for_each(|(sum, value)| *sum += weight * value);
        total += weight;
    }
    let found = attend(precision, query, text, text.len());
    let errors = sums.iter().zip(found).map(|(sum, found)| sum - total * f64::from(found));
    errors.fold(0.0, f64::hypot) / sums.iter().copied().fold(0.0, f64::hypot)
}

#[test]
fn attention_is_nearly_exact_for_any_width_of_head_and_length_of_text() {
    for groups in [1, 2, 3, 4, 8, 16] {
        for tokens in [1, 33, 700] {
            let query = random_head(0, groups, 2.0 / ((groups * GROUP) as f32).sqrt());
            let [half, int8] = PRECISIONS.map(|it| error(it, &query, &random_text(tokens, groups)));
            assert!(half < 0.001 && int8 < 0.02, "{groups}, {tokens}: {half}, {int8}");
        }
    }
}

#[test]
fn a_query_gets_the_same_bits_in_a_tile_of_any_size() {
    let text = random_text(300, 2);
    let queries = Vec::from_iter((1000..1021).map(|seed| random_head(seed, 2, 0.25)));
    for precision in PRECISIONS {
        let alone = Vec::from_iter(queries.iter().flat_map(|it| attend(precision, it, &text, 290)));
        for count in 2..=queries.len() {
            let found = attend_all(precision, &queries[..count], &text, 290, &[]);
            assert!(found == alone[..count * 2 * GROUP], "{precision:?}, {count}");
        }
    }
}

#[test]
fn a_long_texts_small_weights_are_not_lost_beside_one_large_weight() {
    let even = |number| vec![Floats([number; GROUP])];
    // The first token weighs 160,000 times as much as another, and the others are 5% of the total.
    let mut text = vec![[even(0.0), even(-1.0)]; 8192];
    text[0] = [even(12.0 / GROUP as f32), even(1.0)];
    assert!(error(Precision::Int8, &even(1.0), &text) < 0.005);
}

#[test]
fn a_sink_weighs_as_much_as_a_key_of_that_score_whose_value_is_zero() {
    let even = |number| vec![Floats([number; GROUP])];
    let text = vec![[even(1.0 / GROUP as f32), even(1.0)]; 300];
    for precision in PRECISIONS {
        for sink in [-1e4, 0.0, 6.5, 9.0, 1e4] {
            let found = attend_all(precision, &[even(1.0)], &text, 300, &[sink])[0];
            let expected = 300.0 / (300.0 + (sink - 1.0).exp());
            assert!((found - expected).abs() < 0.005, "{precision:?}, {sink}: {found}");
        }
        assert!(attend_all(precision, &[even(1.0)], &text, 300, &[f32::NAN])[0].is_nan());
    }
}

#[test]
fn a_token_that_is_masked_changes_no_bit_whatever_it_holds() {
    let (query, mut text) = (random_head(0, 2, 0.25), random_text(300, 2));
    for precision in PRECISIONS {
        let expected = attend(precision, &query, &text[..250], 250);
        for number in [1e-30, 1e30, f32::MAX, f32::NEG_INFINITY, f32::NAN] {
            text[250..].iter_mut().flatten().for_each(|head| head[1].0.fill(number));
            assert_eq!(attend(precision, &query, &text, 250), expected, "{precision:?}, {number}");
        }
    }
}

#[test]
fn a_nan_in_a_query_or_in_a_key_or_value_that_it_sees_reaches_its_result() {
    for (precision, place) in PRECISIONS.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let (mut query, mut text) = (random_head(0, 2, 0.25), random_text(600, 2));
        text[270].get_mut(place).unwrap_or(&mut query)[1].0[7] = f32::NAN;
        let result = attend(precision, &query, &text, 600);
        assert!(result.iter().all(|number| number.is_nan()), "{precision:?}, {place}");
    }
}
