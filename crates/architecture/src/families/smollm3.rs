//! SmolLM3, which is Llama with no RoPE in every fourth layer.

use gguf::Error;
use serde_json::{Value, json};

use super::Family;
use super::llama::ATTENTION;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{Activation, Architecture, Attention, Dense, Layer, Pairing, Rope, refuse};

/// GGUF has no key for this.
const PERIOD: usize = 4;

pub(super) struct SmolLm3;

impl Family for SmolLm3 {
    fn name(&self) -> &'static str {
        "smollm3"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        let mut model = Architecture::usual(keys, Pairing::Neighbours, Activation::Silu)?;
        let unrotated = Attention { rope: model.ropes.len(), ..Attention::read(keys)? };
        model.ropes.push(Rope::none());
        for layer in model.layers.iter_mut().skip(PERIOD - 1).step_by(PERIOD) {
            layer.mixer = unrotated.into();
        }
        Ok(model)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["smollm3"]
    }

    fn defaults(&self, _: &str) -> Value {
        json!({"num_key_value_heads": 4, "rope_theta": 2e6, "tie_word_embeddings": true})
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        let layers = keys.size("block_count")?;
        // Despite its name, this list has a 1 for each layer that does have RoPE.
        let is_usual = match config["no_rope_layers"].as_array() {
            Some(listed) => (1..=layers)
                .all(|it| listed.get(it - 1) == Some(&u8::from(it % PERIOD != 0).into())),
            None => !config.differs("no_rope_layer_interval", PERIOD),
        };
        refuse([(!is_usual, "this pattern of no_rope_layers")])?;
        Attention::convert(config, keys)?;
        Dense::convert(config, keys)
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        [ATTENTION, Dense::TENSORS].concat()
    }
}
