//! A gated feed-forward network.

use gguf::Error;

use super::Activation;
use crate::config::Config;
use crate::keys::Keys;
use crate::tensors::Source;

/// Computes `down(activation(gate(x)) * up(x))`.
#[derive(Clone, Copy)]
pub struct Dense {
    /// The width of its hidden layer.
    pub width: usize,
    /// What it applies to its gate.
    pub activation: Activation,
}

impl Dense {
    /// What most checkpoints call its tensors.
    pub(crate) const TENSORS: &[Source] = &[
        Source::new("ffn_gate.weight", "mlp.gate_proj.weight"),
        Source::new("ffn_up.weight", "mlp.up_proj.weight"),
        Source::new("ffn_down.weight", "mlp.down_proj.weight"),
    ];

    pub(crate) fn convert(config: &Config, keys: &mut Keys) -> Result<(), Error> {
        keys.set_size("feed_forward_length", config.size("intermediate_size")?);
        Ok(())
    }

    pub(super) fn shape(&self, part: &str, width: usize) -> Option<Vec<usize>> {
        match part {
            "ffn_gate.weight" | "ffn_up.weight" => Some(vec![width, self.width]),
            "ffn_down.weight" => Some(vec![self.width, width]),
            _ => None,
        }
    }
}
