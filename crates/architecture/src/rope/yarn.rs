//! YaRN (Peng et al., 2023), which stretches RoPE over a longer text than a model was first trained on.

use std::f64::consts::TAU;

use gguf::Error;
use serde_json::Value;

use crate::config::{LARGEST_SIZE, number};
use crate::keys::Keys;
use crate::refuse;

/// Only a converted file has this key.
pub(super) const TRUNCATE: &str = "rope.scaling.yarn_truncate";
const ORIGINAL_TOKENS: &str = "rope.scaling.original_context_length";
const FAST_TURNS: &str = "rope.scaling.yarn_beta_fast";
const SLOW_TURNS: &str = "rope.scaling.yarn_beta_slow";
const MAGNITUDE: &str = "rope.scaling.yarn_attn_factor";

/// A pair that turns fewer than `slow_turns` times in `original_tokens` is slowed by `factor`. One that
/// turns more than `fast_turns` times is left alone, and those between are blended.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Yarn {
    factor: f64,
    pub(super) original_tokens: f64,
    fast_turns: f64,
    slow_turns: f64,
    /// Whether the blend begins and ends at whole pairs.
    truncates: bool,
    /// Multiplies the rotated dimensions of each query and key.
    pub(super) magnitude: f64,
}

impl Yarn {
    pub(super) fn read(keys: &Keys, factor: f64, base: f64) -> Result<Self, Error> {
        let blend = keys.number("rope.scaling.yarn_ext_factor");
        refuse([
            (blend.is_some_and(|it| it != 1.0), "this yarn_ext_factor"),
            (base <= 1.0, "YaRN with a rope.freq_base of 1 or less"),
        ])?;
        let cancelled = keys.float("rope.scaling.yarn_log_multiplier").unwrap_or(0.0);
        let magnitude =
            keys.float(MAGNITUDE).unwrap_or(gain(factor, 1.0) / gain(factor, cancelled));
        Ok(Self {
            factor,
            original_tokens: keys.size(ORIGINAL_TOKENS).or(keys.size("context_length"))? as f64,
            fast_turns: keys.float(FAST_TURNS).unwrap_or(32.0),
            slow_turns: keys.float(SLOW_TURNS).unwrap_or(1.0),
            truncates: keys.flag(TRUNCATE).unwrap_or(true),
            magnitude: magnitude * keys.float("rope.scaling.attn_factor").unwrap_or(1.0),
        })
    }

    /// Reads an object of `config.json`.
    pub(super) fn of_config(object: &Value) -> Result<Self, Error> {
        let (factor, given) = (number(object, "factor")?, |key| number(object, key).ok());
        let usual = match (given("mscale"), given("mscale_all_dim")) {
            (Some(wanted), Some(cancelled)) => gain(factor, wanted) / gain(factor, cancelled),
            _ => gain(factor, 1.0),
        };
        Ok(Self {
            factor,
            original_tokens: number(object, "original_max_position_embeddings")?,
            fast_turns: given("beta_fast").unwrap_or(32.0),
            slow_turns: given("beta_slow").unwrap_or(1.0),
            truncates: object.get("truncate").is_none_or(|it| it == true),
            magnitude: given("attention_factor").unwrap_or(usual),
        })
    }

    /// Also lengthens the context, since Qwen tells users to add YaRN and change nothing else.
    pub(super) fn write(&self, keys: &mut Keys) {
        keys.set_text("rope.scaling.type", "yarn");
        keys.set_float("rope.scaling.factor", self.factor);
        keys.set_size(ORIGINAL_TOKENS, self.original_tokens as usize);
        keys.set_float(FAST_TURNS, self.fast_turns);
        keys.set_float(SLOW_TURNS, self.slow_turns);
        keys.set_flag(TRUNCATE, self.truncates);
        keys.set_float(MAGNITUDE, self.magnitude);
        let stretched = (self.original_tokens * self.factor).min(LARGEST_SIZE as f64) as usize;
        keys.set_size("context_length", keys.count("context_length").unwrap_or(0).max(stretched));
    }

    /// What multiplies the frequency of one `pair`.
    pub(super) fn slowing(&self, pair: usize, pairs: usize, base: f64) -> f64 {
        let pair_that_turns = |turns| {
            pairs as f64 * libm::log(self.original_tokens / (turns * TAU)) / libm::log(base)
        };
        let (mut first, mut last) =
            (pair_that_turns(self.fast_turns), pair_that_turns(self.slow_turns));
        if self.truncates {
            (first, last) = (first.floor(), last.ceil());
        }
        let (first, last) = (first.max(0.0), last.min((2 * pairs - 1) as f64));
        let span = if first == last { 0.001 } else { last - first };
        let share = ((pair as f64 - first) / span).clamp(0.0, 1.0);
        1.0 - share + share / self.factor
    }
}

/// The paper's correction to the size of queries and keys, which it gives a `weight` of 1.
fn gain(factor: f64, weight: f64) -> f64 {
    1.0 + 0.1 * weight * libm::log(factor.max(1.0))
}
