//! Grouped-query attention.

use gguf::Error;

use crate::config::Config;
use crate::keys::Keys;
use crate::rope::Parameters;
use crate::{check_width, refuse};

/// One layer's attention.
#[derive(Clone, Copy)]
pub struct Attention {
    /// How many queries a token has.
    pub heads: usize,
    /// How many keys and values it has. Each serves an equal share of the queries.
    pub kv_heads: usize,
    /// The width of a query, of a key and of a value.
    pub head_width: usize,
    /// The most tokens that a query sees, its own included, unless it sees the whole text.
    pub window: Option<usize>,
    /// Which of the model's [`ropes`](crate::Architecture::ropes) it uses.
    pub rope: usize,
    /// Multiplies each query.
    pub query_scale: f32,
    /// Whether `attn_q` makes a gate after each query. Its logistic function multiplies that head's result.
    pub is_gated: bool,
    /// Whether each value goes through an RMSNorm that has no weights.
    pub normalizes_values: bool,
    /// Where its keys and values come from.
    pub kv_source: KvSource,
}

/// What makes a layer's keys and values.
#[derive(Clone, Copy, PartialEq)]
pub enum KvSource {
    /// A projection for each.
    TwoProjections,
    /// The keys' projection makes the values too.
    OneProjection,
    /// It attends to those of this earlier layer, whose heads and window are like its own.
    Layer(usize),
}

impl Attention {
    /// Attention to the whole text, with the model's first RoPE.
    pub(crate) fn read(keys: &Keys) -> Result<Self, Error> {
        let (width, heads) = (keys.size("embedding_length")?, keys.size("attention.head_count")?);
        let head_width = keys.count("attention.key_length").unwrap_or(width / heads);
        let is_uneven = keys.count("attention.value_length").is_some_and(|it| it != head_width);
        refuse([(is_uneven, "a value_length other than the key_length")])?;
        Ok(Self {
            heads,
            kv_heads: keys.count("attention.head_count_kv").unwrap_or(heads),
            head_width,
            window: None,
            rope: 0,
            query_scale: 1.0 / (head_width as f32).sqrt(),
            is_gated: false,
            normalizes_values: false,
            kv_source: KvSource::TwoProjections,
        })
    }

    /// Writes the keys of the heads, and of the model's first RoPE.
    pub(crate) fn convert(config: &Config, keys: &mut Keys) -> Result<(), Error> {
        let (width, heads) = (config.size("hidden_size")?, config.size("num_attention_heads")?);
        let head_width = config.size_or("head_dim", width / heads)?;
        keys.set_size("attention.head_count", heads);
        keys.set_size("attention.head_count_kv", config.size_or("num_key_value_heads", heads)?);
        keys.set_size("attention.key_length", head_width);
        keys.set_size("attention.value_length", head_width);
        Parameters::of_model(config).map(|rope| rope.write(keys))
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        check_width(self.head_width)?;
        refuse([(!self.heads.is_multiple_of(self.kv_heads), "an uneven sharing of KV heads")])
    }

    pub(super) fn shape(&self, part: &str, width: usize) -> Option<Vec<usize>> {
        let (queries, keys) = (self.heads * self.head_width, self.kv_heads * self.head_width);
        Some(match part {
            "attn_q.weight" if self.is_gated => vec![width, queries.saturating_mul(2)],
            "attn_q.weight" => vec![width, queries],
            "attn_k.weight" | "attn_v.weight" => vec![width, keys],
            "attn_q.bias" => vec![queries],
            "attn_k.bias" | "attn_v.bias" => vec![keys],
            "attn_q_norm.weight" | "attn_k_norm.weight" => vec![self.head_width],
            "attn_output.weight" => vec![queries, width],
            "attn_sinks.weight" => vec![self.heads],
            "attn_output.bias" => vec![width],
            _ => return None,
        })
    }

    /// A key and a value, of two bytes for each dimension.
    pub(super) fn bytes_per_token(&self) -> usize {
        match self.kv_source {
            KvSource::Layer(_) => 0,
            _ => self.kv_heads.saturating_mul(self.head_width).saturating_mul(2 * 2),
        }
    }
}
