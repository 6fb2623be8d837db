//! A Gated DeltaNet, which is a kind of linear attention with a recurrent state.

use gguf::Error;
use serde::Serialize;

use crate::config::{Config, LARGEST_SIZE};
use crate::keys::Keys;
use crate::{check_width, refuse};

/// A converted file has this flag, since it keeps the heads in the checkpoint's order.
const GROUPED: &str = "ssm.grouped_values";
/// Published models have four.
const MOST_TAPS: usize = 16;

/// The sizes of one layer's Gated DeltaNet.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub struct DeltaShape {
    /// How many queries and keys a token has.
    pub key_heads: usize,
    /// How many values it has. Each key serves an equal share of them.
    pub value_heads: usize,
    /// The width of a query and of a key.
    pub key_width: usize,
    /// The width of a value.
    pub value_width: usize,
    /// How many tokens its convolution sees.
    pub taps: usize,
    /// Whether neighbouring values share a key, as in `transformers`. In a standard GGUF file the values
    /// take the keys in turn.
    pub is_grouped: bool,
}

impl DeltaShape {
    /// GGUF names these sizes after those of Mamba.
    pub(crate) fn read(keys: &Keys) -> Result<Self, Error> {
        let (value_heads, values) =
            (keys.size("ssm.time_step_rank")?, keys.size("ssm.inner_size")?);
        refuse([(!values.is_multiple_of(value_heads), "this ssm.inner_size")])?;
        Ok(Self {
            key_heads: keys.size("ssm.group_count")?,
            value_heads,
            key_width: keys.size("ssm.state_size")?,
            value_width: values / value_heads,
            taps: keys.size("ssm.conv_kernel")?,
            is_grouped: keys.flag(GROUPED) == Some(true),
        })
    }

    pub(crate) fn convert(config: &Config, keys: &mut Keys) -> Result<(), Error> {
        let value_heads = config.size("linear_num_value_heads")?;
        let values = value_heads * config.size("linear_value_head_dim")?;
        refuse([(values as u64 > LARGEST_SIZE, "so large a linear_value_head_dim")])?;
        keys.set_size("ssm.group_count", config.size("linear_num_key_heads")?);
        keys.set_size("ssm.time_step_rank", value_heads);
        keys.set_size("ssm.state_size", config.size("linear_key_head_dim")?);
        keys.set_size("ssm.inner_size", values);
        keys.set_size("ssm.conv_kernel", config.size("linear_conv_kernel_dim")?);
        keys.set_flag(GROUPED, true);
        Ok(())
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        check_width(self.key_width)?;
        check_width(self.value_width)?;
        let sizes = [self.key_heads, self.value_heads, self.key_width, self.value_width];
        refuse([
            (sizes.iter().any(|&it| it as u64 > LARGEST_SIZE), "so large a Gated DeltaNet"),
            (!self.value_heads.is_multiple_of(self.key_heads), "an uneven sharing of linear keys"),
            (self.taps > MOST_TAPS, "so long a convolution"),
        ])
    }

    /// The dimensions of a token's queries, keys and values.
    pub fn channels(&self) -> usize {
        2 * self.key_heads * self.key_width + self.value_heads * self.value_width
    }

    pub(super) fn shape(&self, part: &str, width: usize) -> Option<Vec<usize>> {
        let values = self.value_heads * self.value_width;
        Some(match part {
            "attn_qkv.weight" => vec![width, self.channels()],
            "attn_gate.weight" => vec![width, values],
            "ssm_alpha.weight" | "ssm_beta.weight" => vec![width, self.value_heads],
            "ssm_conv1d.weight" => vec![self.taps, self.channels()],
            "ssm_a" | "ssm_dt.bias" => vec![self.value_heads],
            "ssm_norm.weight" => vec![self.value_width],
            "ssm_out.weight" => vec![values, width],
            _ => return None,
        })
    }

    /// Each head has a matrix of floats, and the last inputs of its convolution.
    pub(super) fn state_bytes(&self) -> usize {
        let recent = (self.taps - 1) * (2 * self.key_width + self.value_width);
        (self.key_width * self.value_width + recent).saturating_mul(self.value_heads * 4)
    }
}
