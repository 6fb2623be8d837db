//! Rotary position embeddings. The functions are `libm`'s, since a platform's own differ in their
//! last bit.

use serde::Serialize;

use crate::{Backend, Input};

/// Which two dimensions of a head are rotated together.
#[derive(Clone, Copy, Serialize)]
pub enum Pairing {
    /// The first and the second, the third and the fourth, and so on.
    Neighbours,
    /// One from each half of the head.
    Halves,
}

/// How queries and keys are rotated by their position.
#[derive(Serialize)]
pub struct Rope {
    /// Which dimensions make a pair.
    pub pairing: Pairing,
    /// The frequency of each pair, in radians for each position.
    pub frequencies: Vec<f64>,
}

/// One RoPE's rotations for the tokens of a micro-batch.
pub struct Rotations {
    pairing: Pairing,
    /// For each token, the sine and cosine of each pair.
    turns: Vec<Vec<(f32, f32)>>,
}

impl Rope {
    /// The rotations at the positions of these tokens.
    pub fn at(&self, backend: &Backend, batch: &[Input]) -> Rotations {
        let mut turns = vec![Vec::new(); batch.len()];
        backend.threads.for_each_chunk(&mut turns, 1, |token, turns| {
            let turn = |frequency: &f64| libm::sincos(batch[token].position() as f64 * frequency);
            let exact = self.frequencies.iter().map(turn);
            turns[0] = exact.map(|(sin, cos)| (sin as f32, cos as f32)).collect();
        });
        Rotations { pairing: self.pairing, turns }
    }
}

impl Rotations {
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
