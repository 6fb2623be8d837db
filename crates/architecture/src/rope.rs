//! Rotary position embeddings, as a GGUF file describes them. The functions are `libm`'s, since a
//! platform's own differ in their last bit.

mod parameters;
mod yarn;

use gguf::{Error, Gguf};

pub(crate) use self::parameters::Parameters;
use self::yarn::Yarn;
use crate::keys::Keys;
use crate::refuse;

/// The tensor that says what each frequency is divided by. Llama 3 has one, for long texts.
pub(crate) const DIVISORS: &str = "rope_freqs.weight";
/// The divisor with which GGUF marks a pair that does not turn.
const STILL: f32 = 1e30;

/// Which two dimensions of a head are rotated together.
#[derive(Clone, Copy)]
pub enum Pairing {
    /// The first and the second, the third and the fourth, and so on.
    Neighbours,
    /// One from each half of the rotated dimensions, as in GPT-NeoX.
    Halves,
}

/// How queries and keys are rotated by their position.
pub struct Rope {
    /// Which dimensions make a pair.
    pub pairing: Pairing,
    /// How much a query grows with its position. Most models' do not.
    pub query_growth: Option<QueryGrowth>,
    /// These are at the start of a head. Any other dimensions are left alone.
    pairs: usize,
    base: f64,
    /// Divides every frequency.
    factor: f32,
    /// Each then divides one pair's frequency. Most models have none.
    divisors: Vec<f32>,
    yarn: Option<Yarn>,
}

/// A query at `position` is multiplied by `1 + rate * ln(1 + floor(position / period))`.
#[derive(Clone, Copy)]
pub struct QueryGrowth {
    /// How fast it grows.
    pub rate: f64,
    /// The number of tokens after which it takes each step.
    pub period: usize,
}

impl Rope {
    /// Rotates the first `width` dimensions of a head.
    pub(crate) fn new(pairing: Pairing, width: usize, base: f64) -> Self {
        let (pairs, divisors) = (width / 2, Vec::new());
        Self { pairing, query_growth: None, pairs, base, factor: 1.0, divisors, yarn: None }
    }

    /// For the layers that have no RoPE.
    pub(crate) fn none() -> Self {
        Self::new(Pairing::Neighbours, 0, 1.0)
    }

    pub(crate) fn read(keys: &Keys, pairing: Pairing, head_width: usize) -> Result<Self, Error> {
        let width = keys.count("rope.dimension_count").unwrap_or(head_width);
        let is_odd = width != head_width && !width.is_multiple_of(2);
        refuse([(width > head_width || is_odd, "this rope.dimension_count")])?;
        let rope = Self::new(pairing, width, keys.float("rope.freq_base").unwrap_or(10_000.0));
        let factor = keys.float("rope.scaling.factor").or(keys.float("rope.scale_linear"));
        let factor = factor.unwrap_or(1.0);
        match keys.text("rope.scaling.type") {
            Some("none") => Ok(rope),
            Some("linear") | None => Ok(Self { factor: factor as f32, ..rope }),
            Some("yarn") => Ok(Self { yarn: Some(Yarn::read(keys, factor, rope.base)?), ..rope }),
            Some(other) => Err(unsupported_scaling(other)),
        }
    }

    /// For a family whose YaRN has `truncate: false`, which a standard GGUF file has no key to say.
    /// Call it before [`read`](Self::read).
    pub(crate) fn assume_untruncated(keys: &mut Keys) {
        keys.set_flag(yarn::TRUNCATE, keys.flag(yarn::TRUNCATE).unwrap_or(false));
    }

    pub(crate) fn read_divisors(&mut self, file: &mut Gguf) -> Result<(), Error> {
        if file.has_tensor(DIVISORS) {
            self.divisors = file.floats(DIVISORS, &[self.pairs])?;
        }
        Ok(())
    }

    /// The frequency of each pair, in radians for each position.
    pub fn frequencies(&self) -> Vec<f64> {
        let frequency = |pair| {
            let unscaled = libm::pow(self.base, -(pair as f64) / self.pairs as f64);
            let divisor: f32 = self.divisors.get(pair).copied().unwrap_or(1.0);
            let slowed = self.yarn.map_or(1.0, |yarn| yarn.slowing(pair, self.pairs, self.base));
            match divisor {
                STILL.. => 0.0,
                _ => unscaled * slowed / f64::from(self.factor) / f64::from(divisor),
            }
        };
        (0..self.pairs).map(frequency).collect()
    }

    /// Multiplies the rotated dimensions of each query and key.
    pub fn magnitude(&self) -> f64 {
        self.yarn.map_or(1.0, |yarn| yarn.magnitude)
    }
}

fn unsupported_scaling(name: &str) -> Error {
    Error::Unsupported(format!("{name} scaling of RoPE"))
}
