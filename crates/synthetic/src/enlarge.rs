//! Enlarges a dense model of the `llama` family without changing what it computes, apart from rounding.
//!
//! A head or a neuron that is copied `n` times has its output weights divided by `n`. Experts are copies
//! of the whole feed-forward network, and the router's weights for them add up to 1.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use architecture::{Architecture, FeedForward, Layer, Mixer, name_in_layer};
use cpu::StoredTensor;
use gguf::Gguf;
use gguf_rs_lib::format::{Metadata, MetadataValue};

use crate::file::{Output, Tensor};

#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The small model: a Hugging Face name, a folder or a GGUF file
    model: PathBuf,
    #[command(flatten)]
    output: Output,
    /// How many copies to make of each query head
    #[arg(long, value_name = "N", default_value = "1")]
    query_copies: NonZero<usize>,
    /// How many to make of each head of keys and values
    #[arg(long, value_name = "N", default_value = "1")]
    kv_copies: NonZero<usize>,
    /// How many to make of each neuron of the feed-forward networks
    #[arg(long, value_name = "N", default_value = "1")]
    neuron_copies: NonZero<usize>,
    /// Make a mixture of experts, with the routers that benchmark/real/routers.py wrote to this file
    #[arg(long, value_name = "FILE")]
    routers: Option<PathBuf>,
    /// How many experts serve each token
    #[arg(long, value_name = "N", default_value = "8", requires = "routers")]
    active: NonZero<usize>,
}

/// The sizes of the small model, and what is to be made of it.
struct Plan<'a> {
    flags: &'a Flags,
    head_width: usize,
    experts: Option<usize>,
}

pub(crate) fn run(flags: &Flags) -> Result<()> {
    let path = hub::resolve(&flags.model, &hub::Settings::from_env())?;
    let (small, described) = (Gguf::open(&path)?, Architecture::read(&mut Gguf::open(&path)?)?);
    let is_llama = small.get(gguf::ARCHITECTURE, MetadataValue::as_str) == Some("llama");
    let (
        true,
        Layer {
            mixer: Mixer::Attention(attention), feed_forward: FeedForward::Dense(dense), ..
        },
    ) = (is_llama, described.layers[0])
    else {
        anyhow::bail!("only a dense model of the llama family can be enlarged");
    };
    let (heads, kv_heads) =
        (attention.heads * flags.query_copies.get(), attention.kv_heads * flags.kv_copies.get());
    ensure!(
        heads.is_multiple_of(kv_heads),
        "{heads} query heads cannot share {kv_heads} KV heads evenly"
    );

    let routers = flags.routers.as_deref().map(Gguf::open).transpose().context("--routers")?;
    let routers = Vec::from_iter(routers.iter().flat_map(StoredTensor::all));
    let experts = routers.first().map(StoredTensor::rows);
    let mut tensors = Vec::new();
    for index in (0..described.layers.len()).filter(|_| flags.routers.is_some()) {
        let (name, shape) = (
            name_in_layer(index, "ffn_gate_inp.weight"),
            vec![described.width, experts.unwrap_or(0)],
        );
        let router = routers.iter().find(|it| it.name == name && it.shape == shape);
        let router =
            router.with_context(|| format!("--routers has no {name} that fits this model"))?;
        let rows = Box::new(|| Ok(router.read(0..router.rows())?));
        tensors.push(Tensor { name, shape, outliers: Vec::new(), rows });
    }
    let plan = Plan { flags, head_width: attention.head_width, experts };
    for tensor in StoredTensor::all(&small) {
        let outliers = outliers(&small, &tensor, flags.neuron_copies.get())?;
        tensors.push(plan.enlarge(tensor, outliers));
    }

    let mut keys = small.metadata.clone();
    set(&mut keys, "attention.head_count", heads);
    set(&mut keys, "attention.head_count_kv", kv_heads);
    set(&mut keys, "attention.key_length", attention.head_width);
    set(&mut keys, "attention.value_length", attention.head_width);
    set(&mut keys, "feed_forward_length", dense.width * flags.neuron_copies.get());
    if let Some(experts) = experts {
        ensure!(flags.active.get() <= experts, "--active: there are only {experts} experts");
        set(&mut keys, "expert_count", experts);
        set(&mut keys, "expert_used_count", flags.active.get());
    }
    flags.output.write(&keys, tensors)
}

/// If a `tensor` is a down projection, the columns that all `copies` of its outlier neurons will have.
fn outliers(small: &Gguf, tensor: &StoredTensor, copies: usize) -> Result<Vec<usize>> {
    let Some(layer) = tensor.name.strip_suffix("ffn_down.weight") else { return Ok(Vec::new()) };
    let read = |part: &str| {
        let name = format!("{layer}ffn_{part}.weight");
        let found = StoredTensor::all(small)
            .find(|it| it.name == name)
            .with_context(|| format!("the model has no {name}"))?;
        anyhow::Ok(found.read(0..found.rows())?)
    };
    let neurons = hub::outlier_neurons(&read("gate")?, &read("up")?, tensor.rows());
    Ok((0..copies)
        .flat_map(|copy| neurons.iter().map(move |it| copy * tensor.shape[0] + it))
        .collect())
}

fn set(keys: &mut Metadata, key: &str, size: usize) {
    keys.insert(format!("llama.{key}"), MetadataValue::U32(size as u32));
}

impl Plan<'_> {
    fn enlarge<'a>(&self, tensor: StoredTensor<'a>, outliers: Vec<usize>) -> Tensor<'a> {
        let Flags { query_copies, kv_copies, neuron_copies, .. } = *self.flags;
        let part = tensor.name.rsplit('.').nth(1).unwrap_or_default();
        // Which dimension grows, in runs of how many rows or columns, and by what factor.
        let (dimension, run, copies) = match part {
            "attn_q" => (1, self.head_width, query_copies.get()),
            "attn_k" | "attn_v" => (1, self.head_width, kv_copies.get()),
            "attn_output" => (0, self.head_width, query_copies.get()),
            "ffn_gate" | "ffn_up" => (1, tensor.shape[1], neuron_copies.get()),
            "ffn_down" => (0, tensor.shape[0], neuron_copies.get()),
            _ => (0, 1, 1),
        };
        let (mut name, mut shape) = (tensor.name.to_owned(), tensor.shape.clone());
        shape[dimension] *= copies;
        if let Some(experts) = self.experts
            && matches!(part, "ffn_gate" | "ffn_up" | "ffn_down")
        {
            name = name.replace(".weight", "_exps.weight");
            shape.push(experts);
        }
        let rows = move || {
            let (run, scale) = if dimension == 0 {
                (run, 1.0 / copies as f32)
            } else {
                (run * tensor.shape[0], 1.0)
            };
            let values = tensor.read(0..tensor.rows())?;
            let copied = values.chunks(run).flat_map(|run| std::iter::repeat_n(run, copies));
            Ok(copied.flatten().map(|value| value * scale).collect())
        };
        Tensor { name, shape, outliers, rows: Box::new(rows) }
    }
}
