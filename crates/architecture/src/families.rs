//! The families of models that can be run, and what each must say of itself.

mod gemma3;
mod gemma4;
mod gpt_oss;
mod granite;
mod llama;
mod mistral3;
mod qwen2;
mod qwen3;
mod qwen35;
mod qwen3_moe;
mod smollm3;

use gguf::{Error, Gguf};
use serde_json::{Value, json};

use crate::Architecture;
use crate::config::Config;
use crate::keys::Keys;
use crate::layers::Layer;
use crate::tensors::{OUTPUT_NORM, Source};

const FAMILIES: &[&dyn Family] = &[
    // One on each line, in the order in which messages list them.
    &llama::Llama,
    &mistral3::Mistral3,
    &smollm3::SmolLm3,
    &granite::Granite::Dense,
    &granite::Granite::Experts,
    &qwen2::Qwen2,
    &qwen3::Qwen3,
    &qwen3_moe::Qwen3Moe,
    &qwen35::Qwen35 { has_experts: false },
    &qwen35::Qwen35 { has_experts: true },
    &gemma3::Gemma3,
    &gemma4::Gemma4,
    &gpt_oss::GptOss,
];

/// The models that share one value of GGUF's `general.architecture`.
///
/// Some settings are refused for every family, after it has read its own. A family that implements
/// one takes it out first, with [`Config::take`] or [`Keys::take`].
pub(crate) trait Family: Sync {
    /// GGUF's name for it, with which its keys begin.
    fn name(&self) -> &'static str;

    /// The layers of the model that has these GGUF keys.
    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error>;

    /// Adds the keys for what a standard file shows only by the tensors that it has.
    fn infer_keys(&self, _file: &Gguf, _keys: &mut Keys) {}

    /// Its values of `model_type` in `config.json`.
    fn model_types(&self) -> &'static [&'static str];

    /// The values that `transformers` gives to the keys that `config.json` leaves out.
    fn defaults(&self, _model_type: &str) -> Value {
        json!({})
    }

    /// Writes GGUF's keys for a checkpoint. Those for its width, depth and context are already there.
    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error>;

    /// The tensors of one of a checkpoint's layers, in the order in which they are written.
    fn tensors(&self, layer: &Layer) -> Vec<Source>;

    /// The same for a checkpoint that `transformers` has saved again, if it then has other tensors.
    fn resaved_tensors(&self, _layer: &Layer) -> Option<Vec<Source>> {
        None
    }

    /// The norm that follows a checkpoint's last layer.
    fn output_norm(&self) -> Source {
        Source::new(OUTPUT_NORM, "norm.weight")
    }

    /// A checkpoint's other tensors that are in no layer, each with its shape.
    fn other_tensors(
        &self,
        _: &Architecture,
        _vocabulary_size: usize,
    ) -> Vec<(Source, Vec<usize>)> {
        Vec::new()
    }

    /// The tensors that a checkpoint may have in such a layer, and that `transformers` ignores.
    fn unused_tensors(&self, _: &Layer) -> &'static [&'static str] {
        &[]
    }

    /// How the names of the tensors that text does not need begin, such as those that see images.
    fn unused_prefixes(&self) -> &'static [&'static str] {
        &["vision_tower.", "multi_modal_projector."]
    }
}

/// What GGUF calls the architectures that can be run.
pub fn names() -> impl Iterator<Item = &'static str> {
    FAMILIES.iter().map(|family| family.name())
}

pub(crate) fn named(name: &str) -> Result<&'static dyn Family, Error> {
    find(name, |family| family.name() == name)
}

pub(crate) fn of_model_type(kind: &str) -> Result<&'static dyn Family, Error> {
    find(kind, |family| family.model_types().contains(&kind))
}

fn find(name: &str, is_it: impl Fn(&dyn Family) -> bool) -> Result<&'static dyn Family, Error> {
    let found = FAMILIES.iter().copied().find(|&family| is_it(family));
    found.ok_or_else(|| Error::Unsupported(format!("the architecture {name}")))
}
