//! Ministral 3, which is Llama with YaRN, and with queries that grow with their position.

use gguf::Error;
use serde_json::{Value, json};

use super::Family;
use super::llama::{ATTENTION, fit_context_in_window};
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{Activation, Architecture, Attention, Dense, Layer, Pairing, QueryGrowth, refuse};

const RATE: &str = "attention.temperature_scale";
const PERIOD: &str = "attention.temperature_length";

pub(super) struct Mistral3;

impl Family for Mistral3 {
    fn name(&self) -> &'static str {
        "mistral3"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        let mut model = Architecture::usual(keys, Pairing::Neighbours, Activation::Silu)?;
        let period = keys.count(PERIOD).or(keys.count("rope.scaling.original_context_length"));
        let period = period.unwrap_or(model.context_tokens);
        model.ropes[0].query_growth = keys.number(RATE).map(|rate| QueryGrowth { rate, period });
        Ok(model)
    }

    /// The second is that of a checkpoint which also sees images.
    fn model_types(&self) -> &'static [&'static str] {
        &["ministral3", "mistral3"]
    }

    fn defaults(&self, _: &str) -> Value {
        json!({
            "num_key_value_heads": 8, "head_dim": 128, "max_position_embeddings": 262_144,
            "rms_norm_eps": 1e-5,
            "rope_parameters": {
                "rope_type": "yarn", "rope_theta": 1e6, "factor": 16.0, "mscale": 1.0, "mscale_all_dim": 1.0,
                "original_max_position_embeddings": 16_384, "llama_4_scaling_beta": 0.1,
            },
        })
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        let is_other = config["model_type"] != "ministral3";
        refuse([(is_other, "a mistral3 whose text_config is not ministral3")])?;
        let given =
            |key| config["rope_scaling"].get(key).unwrap_or(&config["rope_parameters"][key]);
        let (rate, period) = ("llama_4_scaling_beta", "original_max_position_embeddings");
        keys.set_float(RATE, given(rate).as_f64().ok_or_else(|| Error::malformed(rate))?);
        let tokens = given(period).as_u64().and_then(|it| u32::try_from(it).ok());
        keys.set_size(PERIOD, tokens.ok_or_else(|| Error::malformed(period))? as usize);
        Attention::convert(config, keys)?;
        fit_context_in_window(config, keys)?;
        Dense::convert(config, keys)
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        [ATTENTION, Dense::TENSORS].concat()
    }
}
