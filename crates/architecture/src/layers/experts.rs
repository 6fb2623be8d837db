//! A mixture of experts.

use gguf::Error;

use super::Dense;
use crate::config::Config;
use crate::keys::Keys;
use crate::{MOST_REPEATS, check_width, refuse};

/// Many networks, of which each token uses those that a router scores highest. Their outputs are
/// weighted by the softmax of those scores.
#[derive(Clone, Copy)]
pub struct Experts {
    /// How many there are.
    pub count: usize,
    /// How many of them serve each token.
    pub active: usize,
    /// What each of them is.
    pub network: Dense,
}

impl Experts {
    pub(super) fn read(keys: &Keys, network: Dense) -> Result<Option<Self>, Error> {
        let Some(count) = keys.count("expert_count") else { return Ok(None) };
        Ok(Some(Self { count, active: keys.size("expert_used_count")?, network }))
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
        refuse([(self.active > self.count, "a mixture that uses more experts than it has")])
    }

    pub(super) fn shape(&self, part: &str, width: usize) -> Option<Vec<usize>> {
        let Self { count, network: Dense { width: hidden, .. }, .. } = *self;
        match part {
            "ffn_gate_inp.weight" => Some(vec![width, count]),
            "ffn_gate_exps.weight" | "ffn_up_exps.weight" => Some(vec![width, hidden, count]),
            "ffn_down_exps.weight" => Some(vec![hidden, width, count]),
            _ => None,
        }
    }
}
