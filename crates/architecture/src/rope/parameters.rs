//! A RoPE as `config.json` gives it, and the keys and the tensor that it becomes in a GGUF file.

use std::f64::consts::TAU;

use gguf::Error;
use serde_json::{Value, json};

use super::{Rope, STILL, Yarn, unsupported_scaling};
use crate::config::{Config, is_given, number};
use crate::keys::Keys;
use crate::refuse;

const ORIGINAL_TOKENS: &str = "original_max_position_embeddings";
const SHARE: &str = "partial_rotary_factor";

#[derive(PartialEq)]
pub(crate) struct Parameters {
    pub(crate) base: f64,
    /// The share of each head that is rotated.
    share: f64,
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
    Yarn(Yarn),
    /// The pairs and their frequencies are those of a whole head, but only the fastest `share` of them
    /// turn. Those are slowed by `factor`.
    Proportional {
        factor: f64,
        share: f64,
    },
}

impl Parameters {
    /// The RoPE of the layers that see the whole text. Where keys contradict each other, releases of
    /// `transformers` obey different ones, so the model is refused.
    pub(crate) fn of_model(config: &Config) -> Result<Self, Error> {
        let (older, newer) = (&config["rope_scaling"], &config["rope_parameters"]);
        let newer = newer.get("full_attention").unwrap_or(newer);
        let base = config.number("rope_theta").or(number(newer, "rope_theta"))?;
        let read = |object: &Value| {
            let mut keys =
                json!({SHARE: config[SHARE], ORIGINAL_TOKENS: config["max_position_embeddings"]});
            for (key, value) in object.as_object().into_iter().flatten() {
                keys[key] = value.clone();
            }
            Self::read_any_share(&keys, base)
        };
        let rope = read(if is_given(older) { older } else { newer })?;
        let lengths = config[ORIGINAL_TOKENS].as_f64().zip(rope.original_tokens());
        refuse([
            (rope.share != 1.0 && !config.has_default(SHARE), "RoPE on part of a head"),
            (
                is_given(newer) && read(newer)? != rope,
                "a rope_scaling that contradicts rope_parameters",
            ),
            (
                lengths.is_some_and(|(outer, inner)| outer != inner),
                "a second original_max_position_embeddings",
            ),
        ])?;
        Ok(rope)
    }

    /// Another RoPE of the model, such as that of its sliding windows.
    pub(crate) fn read(object: &Value, usual_base: f64) -> Result<Self, Error> {
        let rope = Self::read_any_share(object, usual_base)?;
        refuse([(rope.share != 1.0, "RoPE on part of a head")])?;
        Ok(rope)
    }

    fn read_any_share(object: &Value, usual_base: f64) -> Result<Self, Error> {
        let mut share = if object[SHARE].is_null() { 1.0 } else { number(object, SHARE)? };
        refuse([(share > 1.0, "a partial_rotary_factor above 1")])?;
        let scaling = match object["rope_type"].as_str().or(object["type"].as_str()) {
            None | Some("default") => Scaling::None,
            Some("linear") => Scaling::Linear(number(object, "factor")?),
            Some("llama3") => Scaling::Llama3 {
                factor: number(object, "factor")?,
                low: number(object, "low_freq_factor")?,
                high: number(object, "high_freq_factor")?,
                original_tokens: number(object, ORIGINAL_TOKENS)?,
            },
            Some("yarn") => Scaling::Yarn(Yarn::of_config(object)?),
            Some("proportional") => Scaling::Proportional {
                factor: number(object, "factor").unwrap_or(1.0),
                share: std::mem::replace(&mut share, 1.0),
            },
            Some(other) => return Err(unsupported_scaling(other)),
        };
        Ok(Self { base: number(object, "rope_theta").unwrap_or(usual_base), share, scaling })
    }

    pub(crate) fn is_scaled(&self) -> bool {
        self.scaling != Scaling::None
    }

    fn original_tokens(&self) -> Option<f64> {
        match self.scaling {
            Scaling::Llama3 { original_tokens, .. } => Some(original_tokens),
            Scaling::Yarn(yarn) => Some(yarn.original_tokens),
            _ => None,
        }
    }

    /// The `keys` must already have the width of a head.
    pub(crate) fn write(&self, keys: &mut Keys) {
        keys.set_float("rope.freq_base", self.base);
        if let Some(head_width) = keys.count("attention.key_length").filter(|_| self.share != 1.0) {
            // Zero would mean the whole head, whereas one is refused.
            let width = ((head_width as f64 * self.share) as usize).max(1);
            keys.set_size("rope.dimension_count", width);
        }
        match self.scaling {
            Scaling::Linear(factor) | Scaling::Proportional { factor, .. } => {
                keys.set_text("rope.scaling.type", "linear");
                keys.set_float("rope.scaling.factor", factor);
            }
            Scaling::Yarn(yarn) => yarn.write(keys),
            Scaling::None | Scaling::Llama3 { .. } => {}
        }
    }

    /// The values of the tensor [`DIVISORS`](super::DIVISORS) for `rope`, if this scaling needs it.
    pub(crate) fn divisors(&self, rope: &Rope) -> Option<Vec<f32>> {
        let divisor = |pair| match self.scaling {
            Scaling::Llama3 { factor, low, high, original_tokens } => {
                let wavelength = TAU * libm::pow(self.base, pair as f64 / rope.pairs as f64);
                let turns = original_tokens / wavelength;
                let kept =
                    if turns >= high { 1.0 } else { ((turns - low) / (high - low)).max(0.0) };
                Some((1.0 / ((1.0 - kept) / factor + kept)) as f32)
            }
            Scaling::Proportional { share, .. } => {
                Some(if pair < (share * rope.pairs as f64) as usize { 1.0 } else { STILL })
            }
            _ => None,
        };
        (0..rope.pairs).map(divisor).collect()
    }
}
