//! Rotary position embeddings. The functions are `libm`'s, since a platform's own differ in their
//! last bit.

use serde::Serialize;

use crate::{Backend, Input};

/// Which two dimensions of a head are rotated together.
#[derive(Clone, Copy, Serialize)]
pub enum Pairing {
    /// The first and the second, the third and the fourth, and so on.
    Neighbours,
    /// One from each half of the rotated dimensions.
    Halves,
}

/// How queries and keys are rotated by their position.
#[derive(Serialize)]
pub struct Rope {
    /// Which dimensions make a pair.
    pub pairing: Pairing,
    /// The frequency of each pair, in radians for each position. The pairs are at the start of a head,
    /// and any other dimensions are left alone.
    pub frequencies: Vec<f64>,
    /// Multiplies the rotated dimensions.
    pub magnitude: f64,
    /// A rate and a period, with which a query is multiplied by `1 + rate * ln(1 + floor(position / period))`.
    pub query_growth: Option<(f64, usize)>,
}

/// One RoPE's rotations for the tokens of a micro-batch.
pub struct Rotations {
    pairing: Pairing,
    /// For each token, the sine and cosine of each pair.
    turns: Vec<Vec<(f32, f32)>>,
    /// For each token, what its queries are multiplied by.
    query_scales: Vec<f32>,
}

impl Rope {
    /// The rotations at the positions of these tokens.
    pub fn at(&self, backend: &Backend, batch: &[Input]) -> Rotations {
        let mut turns = vec![Vec::new(); batch.len()];
        let scale = |value: f64| (value * self.magnitude) as f32;
        backend.threads.for_each_chunk(&mut turns, 1, |token, turns| {
            let turn = |frequency: &f64| libm::sincos(batch[token].position() as f64 * frequency);
            let exact = self.frequencies.iter().map(turn);
            turns[0] = exact.map(|(sin, cos)| (scale(sin), scale(cos))).collect();
        });
        let query_scale = |input: &Input| {
            let growth = |(rate, period): (f64, usize)| {
                rate * libm::log((1 + input.position() / period) as f64)
            };
            (1.0 + self.query_growth.map_or(0.0, growth)) as f32
        };
        Rotations {
            pairing: self.pairing,
            turns,
            query_scales: batch.iter().map(query_scale).collect(),
        }
    }
}

impl Rotations {
    pub(crate) fn query_scale(&self, token: usize) -> f32 {
        self.query_scales[token]
    }

    #[inline(always)]
    pub(crate) fn rotate(&self, token: usize, head: &mut [f32]) {
        let turns = &self.turns[token];
        let turn = |((x, y), &(sin, cos)): ((&mut f32, &mut f32), &(f32, f32))| {
            (*x, *y) = (*x * cos - *y * sin, *x * sin + *y * cos);
        };
        match self.pairing {
            Pairing::Neighbours => {
                let pairs = head.as_chunks_mut().0.iter_mut().map(|[x, y]| (x, y));
                pairs.zip(turns).for_each(turn);
            }
            Pairing::Halves => {
                let (first, second) = head.split_at_mut(turns.len());
                first.iter_mut().zip(second).zip(turns).for_each(turn);
            }
        }
    }
}
