//! A dense row is surveyed once, and what the survey found must stay true as tokens are removed.

use draftmesh_model::{Logits, Sampling, Token, noise};

const TOKENS: usize = 1000;
/// The row is interleaved with two others, whose scores are all NaN.
const STRIDE: usize = 3;

fn interleaved_row(key: u64) -> Vec<[f32; 32]> {
    let mut row = vec![[f32::NAN; 32]; TOKENS.div_ceil(32) * STRIDE];
    for (token, logit) in (0..).zip(row.iter_mut().step_by(STRIDE).flatten()) {
        *logit = 3.0 * noise::bell(noise::hash(key, token));
    }
    row
}

#[test]
fn a_dense_row_gives_the_leaders_of_its_list_as_each_winner_is_removed() {
    for (key, temperature) in (0..).zip([0.0, 0.7, 2.0]) {
        let sampling = Sampling { key, temperature, top_k: 0, top_p: 1.0, banned: None };
        let row = interleaved_row(key);
        let mut dense = Logits::dense(&row, STRIDE, TOKENS);
        for index in 0..50 {
            assert!(dense.are_finite());
            let leaders = sampling.leaders(&dense, index, 3);
            assert_eq!(leaders, sampling.leaders(&dense.to_vec().into(), index, 3));
            dense.remove(leaders[0].0);
        }
    }
}

#[test]
fn a_nan_no_longer_counts_once_its_token_is_removed() {
    let mut row = interleaved_row(0);
    row[20 * STRIDE][5] = f32::NAN;
    let mut dense = Logits::dense(&row, STRIDE, TOKENS);
    assert!(!dense.are_finite());
    dense.remove(Token(20 * 32 + 5));
    assert!(dense.are_finite());
}
