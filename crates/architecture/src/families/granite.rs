//! Granite 3, which is Llama with four multipliers. GGUF has one name for its dense models, and another
//! for those with experts.

use gguf::Error;
use serde_json::{Value, json};

use super::Family;
use super::llama::ATTENTION;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{
    Activation, Architecture, Attention, Dense, Experts, FeedForward, Layer, Pairing, refuse,
};

/// Each multiplier's name in `config.json`, and in GGUF.
const MULTIPLIERS: [(&str, &str); 4] = [
    ("attention_multiplier", "attention.scale"),
    ("embedding_multiplier", "embedding_scale"),
    ("residual_multiplier", "residual_scale"),
    ("logits_scaling", "logit_scale"),
];

const EXPERTS: &[Source] = &[
    Source::new("ffn_gate_exps.weight", "block_sparse_moe.input_linear.weight").half(0),
    Source::new("ffn_up_exps.weight", "block_sparse_moe.input_linear.weight").half(1),
    Source::new("ffn_down_exps.weight", "block_sparse_moe.output_linear.weight"),
    Source::new("ffn_gate_inp.weight", "block_sparse_moe.router.layer.weight"),
];

pub(super) enum Granite {
    Dense,
    Experts,
}

impl Family for Granite {
    fn name(&self) -> &'static str {
        self.model_types()[0]
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        // llama.cpp takes this key as Granite's switch for RoPE.
        refuse([(keys.flag("rope.scaling.finetuned") == Some(false), "a Granite with no RoPE")])?;
        let mut model = Architecture::usual(keys, Pairing::Neighbours, Activation::Silu)?;
        let mut attention = Attention::read(keys)?;
        let [query, embedding, residual, logit] = MULTIPLIERS.map(|(_, key)| keys.float(key));
        attention.query_scale = query.map_or(attention.query_scale, |it| it as f32);
        model.layers.iter_mut().for_each(|layer| layer.mixer = attention.into());

        // Each step's output is multiplied by `residual` before it joins the residual stream. Dividing the
        // whole stream by that number removes those products. Only RMSNorms read the stream, and they give
        // the same results if their epsilon is divided by its square.
        let residual = residual.unwrap_or(1.0);
        model.embedding_scale = (embedding.unwrap_or(1.0) / residual) as f32;
        model.norm_epsilon = (f64::from(model.norm_epsilon) / (residual * residual)) as f32;
        model.logit_scale = (1.0 / logit.unwrap_or(1.0)) as f32;
        Ok(model)
    }

    fn model_types(&self) -> &'static [&'static str] {
        match self {
            Self::Dense => &["granite"],
            Self::Experts => &["granitemoe"],
        }
    }

    fn defaults(&self, _: &str) -> Value {
        let mut defaults = json!({"max_position_embeddings": 2048});
        MULTIPLIERS.iter().for_each(|&(name, _)| defaults[name] = 1.into());
        defaults
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        for (name, key) in MULTIPLIERS {
            keys.set_float(key, config.number(name)?);
        }
        Attention::convert(config, keys)?;
        match self {
            Self::Dense => Dense::convert(config, keys),
            Self::Experts => Experts::convert(config, keys, "intermediate_size"),
        }
    }

    fn tensors(&self, layer: &Layer) -> Vec<Source> {
        let is_dense = matches!(layer.feed_forward, FeedForward::Dense(_));
        [ATTENTION, if is_dense { Dense::TENSORS } else { EXPERTS }].concat()
    }
}
