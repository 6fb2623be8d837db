//! Which of a checkpoint's tensors makes each of the backend's, and how the two differ.

use std::f64::consts::TAU;

use crate::Error;
use crate::checkpoint::config::{Config, Family, Scaling};
use crate::checkpoint::tensors::{Tensor, Tensors};

pub(super) struct Weight {
    pub(super) name: String,
    /// The number of columns comes first.
    pub(super) shape: Vec<usize>,
    pub(super) is_rounded: bool,
    pub(super) source: Source,
}

pub(super) enum Source {
    /// One tensor, or one for each expert.
    Tensors(Vec<Tensor>, Change),
    Computed(Vec<f32>),
}

#[derive(Clone, Copy)]
pub(super) enum Change {
    None,
    /// Gemma saves a norm's weights less one.
    AddOne,
    /// RoPE pairs the two halves of a head in `transformers`, but neighbouring rows in a GGUF Llama.
    InterleaveHalves,
}

/// Every tensor of the file, in order.
pub(super) fn weights(config: &Config, tensors: Tensors) -> Result<Vec<Weight>, Error> {
    let mut layout = Layout { config, tensors, weights: Vec::new() };
    layout.embeddings()?;
    for layer in 0..config.layers {
        let (to, from) = (format!("blk.{layer}"), format!("layers.{layer}"));
        layout.attention(&to, &from)?;
        layout.feed_forward(&to, &from)?;
    }
    layout.norm("output_norm", "norm", config.width)?;
    layout.tensors.finish()?;
    layout.weights.extend(rope_factors(config).map(|factors| Weight {
        name: "rope_freqs.weight".into(),
        shape: vec![factors.len()],
        is_rounded: false,
        source: Source::Computed(factors),
    }));
    Ok(layout.weights)
}

struct Layout<'a> {
    config: &'a Config,
    tensors: Tensors,
    weights: Vec<Weight>,
}

impl Layout<'_> {
    fn embeddings(&mut self) -> Result<(), Error> {
        let shape = [self.config.vocabulary_size, self.config.width];
        let input = self.tensors.take("embed_tokens.weight", &shape)?;
        let mut output = None;
        if !self.config.ties_embeddings || self.tensors.has("lm_head.weight") {
            let saved = self.tensors.take("lm_head.weight", &shape)?;
            // Some tied models save the same matrix twice.
            output = (!saved.equals(&input)?).then_some(saved);
        }
        self.push("token_embd.weight", &shape, vec![input], Change::None);
        if let Some(output) = output {
            self.push("output.weight", &shape, vec![output], Change::None);
        }
        Ok(())
    }

    fn attention(&mut self, to: &str, from: &str) -> Result<(), Error> {
        let Config { family, width, heads, kv_heads, head_width, .. } = *self.config;
        self.norm(&format!("{to}.attn_norm"), &format!("{from}.input_layernorm"), width)?;
        for (part, heads) in [("q", heads), ("k", kv_heads), ("v", kv_heads)] {
            let (to, from) = (format!("{to}.attn_{part}"), format!("{from}.self_attn.{part}"));
            let (rows, is_rotated) = (heads * head_width, part != "v");
            let change = match family {
                Family::Llama | Family::Mixtral if is_rotated => Change::InterleaveHalves,
                _ => Change::None,
            };
            self.weight(&to, &format!("{from}_proj"), &[rows, width], change)?;
            match family {
                Family::Qwen2 => {
                    let bias = self.tensors.take(&format!("{from}_proj.bias"), &[rows])?;
                    self.push(&format!("{to}.bias"), &[rows], vec![bias], Change::None);
                }
                Family::Qwen3 | Family::Qwen3Moe | Family::Gemma3 if is_rotated => {
                    self.norm(&format!("{to}_norm"), &format!("{from}_norm"), head_width)?;
                }
                _ => {}
            }
        }
        let (to, from) = (format!("{to}.attn_output"), format!("{from}.self_attn.o_proj"));
        self.weight(&to, &from, &[width, heads * head_width], Change::None)
    }

    fn feed_forward(&mut self, to: &str, from: &str) -> Result<(), Error> {
        let Config { family, width, feed_forward_width: hidden, experts, .. } = *self.config;
        let norms: &[_] = match family {
            Family::Gemma3 => &[
                ("post_attention_norm", "post_attention"),
                ("ffn_norm", "pre_feedforward"),
                ("post_ffw_norm", "post_feedforward"),
            ],
            _ => &[("ffn_norm", "post_attention")],
        };
        for (ours, theirs) in norms {
            self.norm(&format!("{to}.{ours}"), &format!("{from}.{theirs}_layernorm"), width)?;
        }
        let (from, names) = match family {
            Family::Mixtral => (format!("{from}.block_sparse_moe"), ["w1", "w3", "w2"]),
            _ => (format!("{from}.mlp"), ["gate_proj", "up_proj", "down_proj"]),
        };
        let parts = [("gate", [hidden, width]), ("up", [hidden, width]), ("down", [width, hidden])];
        for ((part, shape), name) in parts.into_iter().zip(names) {
            let Some((count, _)) = experts else {
                self.weight(
                    &format!("{to}.ffn_{part}"),
                    &format!("{from}.{name}"),
                    &shape,
                    Change::None,
                )?;
                continue;
            };
            let take = |expert| {
                self.tensors.take(&format!("{from}.experts.{expert}.{name}.weight"), &shape)
            };
            let all = (0..count).map(take).collect::<Result<_, _>>()?;
            let shape = [count, shape[0], shape[1]];
            self.push(&format!("{to}.ffn_{part}_exps.weight"), &shape, all, Change::None);
        }
        let Some((count, _)) = experts else { return Ok(()) };
        self.weight(
            &format!("{to}.ffn_gate_inp"),
            &format!("{from}.gate"),
            &[count, width],
            Change::None,
        )
    }

    fn norm(&mut self, to: &str, from: &str, length: usize) -> Result<(), Error> {
        let is_gemma = self.config.family == Family::Gemma3;
        self.weight(to, from, &[length], if is_gemma { Change::AddOne } else { Change::None })
    }

    fn weight(
        &mut self,
        to: &str,
        from: &str,
        shape: &[usize],
        change: Change,
    ) -> Result<(), Error> {
        let tensor = self.tensors.take(&format!("{from}.weight"), shape)?;
        self.push(&format!("{to}.weight"), shape, vec![tensor], change);
        Ok(())
    }

    /// `shape` is in the checkpoint's order, with the number of columns last.
    fn push(&mut self, name: &str, shape: &[usize], tensors: Vec<Tensor>, change: Change) {
        self.weights.push(Weight {
            name: name.into(),
            shape: shape.iter().rev().copied().collect(),
            is_rounded: super::is_rounded(name, shape),
            source: Source::Tensors(tensors, change),
        });
    }
}

/// What each of RoPE's frequencies is divided by, under Llama 3's scaling.
fn rope_factors(config: &Config) -> Option<Vec<f32>> {
    let Scaling::Llama3 { factor, low, high, original_tokens } = config.rope.scaling else {
        return None;
    };
    let pairs = config.head_width / 2;
    let divisor = |pair| {
        let wavelength = TAU * libm::pow(config.rope.base, pair as f64 / pairs as f64);
        let turns = original_tokens / wavelength;
        let kept = if turns >= high { 1.0 } else { ((turns - low) / (high - low)).max(0.0) };
        (1.0 / ((1.0 - kept) / factor + kept)) as f32
    };
    Some((0..pairs).map(divisor).collect())
}
