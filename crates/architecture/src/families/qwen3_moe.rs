//! Qwen 3 with a mixture of experts in every layer.

use gguf::Error;

use super::Family;
use super::qwen3::ATTENTION;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;
use crate::{Activation, Architecture, Attention, Experts, Layer, Pairing, refuse};

pub(super) const EXPERTS: &[Source] = &[
    Source::new("ffn_gate_exps.weight", "mlp.experts.*.gate_proj.weight"),
    Source::new("ffn_up_exps.weight", "mlp.experts.*.up_proj.weight"),
    Source::new("ffn_down_exps.weight", "mlp.experts.*.down_proj.weight"),
    Source::new("ffn_gate_inp.weight", "mlp.gate.weight"),
];

pub(super) struct Qwen3Moe;

impl Family for Qwen3Moe {
    fn name(&self) -> &'static str {
        "qwen3moe"
    }

    fn describe(&self, keys: &mut Keys) -> Result<Architecture, Error> {
        Architecture::usual(keys, Pairing::Halves, Activation::Silu)
    }

    fn model_types(&self) -> &'static [&'static str] {
        &["qwen3_moe"]
    }

    fn convert(&self, config: &mut Config, keys: &mut Keys) -> Result<(), Error> {
        refuse([(config["norm_topk_prob"] != true, "a router without norm_topk_prob")])?;
        Attention::convert(config, keys)?;
        Experts::convert(config, keys, "moe_intermediate_size")
    }

    fn tensors(&self, _: &Layer) -> Vec<Source> {
        [ATTENTION, EXPERTS].concat()
    }
}
