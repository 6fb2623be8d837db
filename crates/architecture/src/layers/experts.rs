//! A mixture of experts.

use gguf::Error;

use super::Dense;
use crate::config::Config;
use crate::keys::Keys;
use crate::{MOST_REPEATS, check_width, refuse};

/// Many networks, of which each token uses those that a router scores highest. Their outputs are
/// weighted by the softmax of those scores.
///
/// As in llama.cpp, the router and the experts have biases, and each expert's output has a scale, if the
/// file has those tensors. It may also hold `ffn_gate_exps` and `ffn_up_exps` as one `ffn_gate_up_exps`.
#[derive(Clone, Copy)]
pub struct Experts {
    /// How many there are.
    pub count: usize,
    /// How many of them serve each token.
    pub active: usize,
    /// What each of them is.
    pub network: Dense,
    /// A network that serves every token as well.
    pub shared: Option<SharedExpert>,
}

/// A dense network whose output is added to that of a mixture's chosen experts.
#[derive(Clone, Copy)]
pub enum SharedExpert {
    /// It has the same input as the experts, and a sigmoid gate on that input multiplies its output. Its
    /// tensors' names end with `_shexp`.
    Gated(Dense),
    /// Its tensors have the names of a dense layer's. The router and the experts each read a norm of their
    /// own. Its output is normalized, and so is the experts', and then their sum.
    Normalized(Dense),
}

impl SharedExpert {
    /// What it computes.
    pub fn network(self) -> Dense {
        let (Self::Gated(network) | Self::Normalized(network)) = self;
        network
    }

    fn shape(self, part: &str, width: usize) -> Option<Vec<usize>> {
        match (self, part) {
            (Self::Gated(_), "ffn_gate_inp_shexp.weight") => Some(vec![width, 1]),
            (Self::Gated(network), _) => network.shape(&part.replace("_shexp", ""), width),
            (
                Self::Normalized(_),
                "ffn_gate_inp.scale"
                | "pre_ffw_norm_2.weight"
                | "post_ffw_norm_1.weight"
                | "post_ffw_norm_2.weight",
            ) => Some(vec![width]),
            (Self::Normalized(network), _) => network.shape(part, width),
        }
    }
}

impl Experts {
    pub(super) fn read(keys: &Keys, network: Dense) -> Result<Option<Self>, Error> {
        let Some(count) = keys.count("expert_count") else { return Ok(None) };
        Ok(Some(Self { count, active: keys.size("expert_used_count")?, network, shared: None }))
    }

    /// `width_key` is the key of `config.json` that gives the width of one expert.
    pub(crate) fn convert(config: &Config, keys: &mut Keys, width_key: &str) -> Result<(), Error> {
        let count = config.size("num_experts").or(config.size("num_local_experts"))?;
        refuse([(count > MOST_REPEATS, "so large a number of experts")])?;
        keys.set_size("expert_count", count);
        keys.set_size("expert_used_count", config.size("num_experts_per_tok")?);
        for key in ["feed_forward_length", "expert_feed_forward_length"] {
            keys.set_size(key, config.size(width_key)?);
        }
        Ok(())
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        check_width(self.network.width)?;
        self.shared.map_or(Ok(()), |shared| check_width(shared.network().width))?;
        refuse([(self.active > self.count, "a mixture that uses more experts than it has")])
    }

    pub(super) fn shape(&self, part: &str, width: usize) -> Option<Vec<usize>> {
        let Self { count, network: Dense { width: hidden, .. }, .. } = *self;
        match part {
            "ffn_gate_inp.weight" => Some(vec![width, count]),
            "ffn_gate_exps.weight" | "ffn_up_exps.weight" => Some(vec![width, hidden, count]),
            "ffn_down_exps.weight" => Some(vec![hidden, width, count]),
            "ffn_gate_up_exps.weight" => Some(vec![width, 2 * hidden, count]),
            "ffn_gate_inp.bias" | "ffn_down_exps.scale" => Some(vec![count]),
            "ffn_gate_exps.bias" | "ffn_up_exps.bias" => Some(vec![hidden, count]),
            "ffn_gate_up_exps.bias" => Some(vec![2 * hidden, count]),
            "ffn_down_exps.bias" => Some(vec![width, count]),
            _ => self.shared?.shape(part, width),
        }
    }
}
