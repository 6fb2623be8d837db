//! Rotary position embeddings, and the ways to stretch them over a longer text. The functions are
//! `libm`'s, since a platform's own differ in their last bit.

use std::f64::consts::TAU;

use gguf::{Error, Gguf};
use serde_json::Value;

use crate::config::{Config, is_partial, number};
use crate::keys::Keys;
use crate::refuse;

/// The tensor that says what each frequency is divided by. Llama 3 has one, for long texts.
pub(crate) const DIVISORS: &str = "rope_freqs.weight";

/// Which two dimensions of a head are rotated together.
#[derive(Clone, Copy)]
pub enum Pairing {
    /// The first and the second, the third and the fourth, and so on.
    Neighbours,
    /// One from each half of the head, as in GPT-NeoX.
    Halves,
}

/// How queries and keys are rotated by their position.
pub struct Rope {
    /// Which dimensions make a pair.
    pub pairing: Pairing,
    pairs: usize,
    base: f64,
    /// Divides every frequency.
    factor: f32,
    /// Each then divides one pair's frequency. Most models have none.
    divisors: Vec<f32>,
}

impl Rope {
    pub(crate) fn new(pairing: Pairing, head_width: usize, base: f64) -> Self {
        Self { pairing, pairs: head_width / 2, base, factor: 1.0, divisors: Vec::new() }
    }

    pub(crate) fn read(keys: &Keys, pairing: Pairing, head_width: usize) -> Result<Self, Error> {
        let is_partial = keys.count("rope.dimension_count").is_some_and(|it| it != head_width);
        refuse([(is_partial, "RoPE on part of a head")])?;
        let rope = Self::new(pairing, head_width, keys.float("rope.freq_base").unwrap_or(10_000.0));
        let factor = keys.float("rope.scaling.factor").or(keys.float("rope.scale_linear"));
        match keys.text("rope.scaling.type") {
            Some("none") => Ok(rope),
            Some("linear") | None => Ok(Self { factor: factor.unwrap_or(1.0) as f32, ..rope }),
            Some(other) => Err(unsupported_scaling(other)),
        }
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
            unscaled / f64::from(self.factor) / f64::from(divisor)
        };
        (0..self.pairs).map(frequency).collect()
    }
}

/// A RoPE as `config.json` gives it.
#[derive(PartialEq)]
pub(crate) struct Parameters {
    pub(crate) base: f64,
    scaling: Scaling,
}

#[derive(PartialEq)]
enum Scaling {
    None,
    Linear(f64),
    /// Waves that are longer than `original_tokens / low` are slowed by `factor`. Those shorter than
    /// `original_tokens / high` are left alone, and those between are blended.
    Llama3 {
        factor: f64,
        low: f64,
        high: f64,
        original_tokens: f64,
    },
}

impl Parameters {
    /// The RoPE of the layers that see the whole text. Where keys contradict each other, releases of
    /// `transformers` obey different ones, so the model is refused.
    pub(crate) fn of_model(config: &Config) -> Result<Self, Error> {
        let is_given = |value: &Value| value.as_object().is_some_and(|keys| !keys.is_empty());
        let (older, newer) = (&config["rope_scaling"], &config["rope_parameters"]);
        let newer = newer.get("full_attention").unwrap_or(newer);
        let base = config.number("rope_theta").or(number(newer, "rope_theta"))?;
        let rope = Self::read(if is_given(older) { older } else { newer }, base)?;
        let outer_length = config["original_max_position_embeddings"].as_f64();
        let has_two_lengths = matches!(rope.scaling, Scaling::Llama3 { original_tokens, .. }
            if outer_length.is_some_and(|outer| outer != original_tokens));
        refuse([
            (
                is_given(newer) && Self::read(newer, base)? != rope,
                "a rope_scaling that contradicts rope_parameters",
            ),
            (has_two_lengths, "a second original_max_position_embeddings"),
        ])?;
        Ok(rope)
    }

    pub(crate) fn read(object: &Value, usual_base: f64) -> Result<Self, Error> {
        refuse([(is_partial(object), "RoPE on part of a head")])?;
        let scaling = match object["rope_type"].as_str().or(object["type"].as_str()) {
            None | Some("default") => Scaling::None,
            Some("linear") => Scaling::Linear(number(object, "factor")?),
            Some("llama3") => Scaling::Llama3 {
                factor: number(object, "factor")?,
                low: number(object, "low_freq_factor")?,
                high: number(object, "high_freq_factor")?,
                original_tokens: number(object, "original_max_position_embeddings")?,
            },
            Some(other) => return Err(unsupported_scaling(other)),
        };
        Ok(Self { base: number(object, "rope_theta").unwrap_or(usual_base), scaling })
    }

    pub(crate) fn is_scaled(&self) -> bool {
        self.scaling != Scaling::None
    }

    pub(crate) fn write(&self, keys: &mut Keys) {
        keys.set_float("rope.freq_base", self.base);
        if let Scaling::Linear(factor) = self.scaling {
            keys.set_text("rope.scaling.type", "linear");
            keys.set_float("rope.scaling.factor", factor);
        }
    }

    /// The values of the tensor [`DIVISORS`] for `rope`, if this scaling needs it.
    pub(crate) fn divisors(&self, rope: &Rope) -> Option<Vec<f32>> {
        let Scaling::Llama3 { factor, low, high, original_tokens } = self.scaling else {
            return None;
        };
        let divisor = |pair| {
            let wavelength = TAU * libm::pow(self.base, pair as f64 / rope.pairs as f64);
            let turns = original_tokens / wavelength;
            let kept = if turns >= high { 1.0 } else { ((turns - low) / (high - low)).max(0.0) };
            (1.0 / ((1.0 - kept) / factor + kept)) as f32
        };
        Some((0..rope.pairs).map(divisor).collect())
    }
}

fn unsupported_scaling(name: &str) -> Error {
    Error::Unsupported(format!("{name} scaling of RoPE"))
}
