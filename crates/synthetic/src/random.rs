//! A model's true shape, with random weights.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use architecture::{EMBEDDING, Origin, Weight};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, StandardNormal};

use crate::file::{Output, Tensor};

/// Rounding billions of weights would take minutes, so a matrix repeats this many rows. It is more
/// than any router has.
const DISTINCT_ROWS: usize = 521;
/// The embedding has more, since tokens that share a row would choose the same experts.
const DISTINCT_TOKENS: usize = 16_411;
/// The standard deviation of a weight. The embedding's is 1.
const SPREAD: f32 = 0.02;
/// That of the matrices that add to the residual stream. It is so small that the embedding outweighs all the
/// layers, and different tokens' experts are as good as independent. With [`SPREAD`], attention's average of
/// the context would grow from layer to layer, and every token would choose much the same experts.
const OUTPUT_SPREAD: f32 = 0.0002;

#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The model's config.json
    config: PathBuf,
    #[command(flatten)]
    output: Output,
    /// The model whose tokenizer it gets, by name or folder. Its further tokens are unused
    #[arg(long, value_name = "MODEL", default_value = "HuggingFaceTB/SmolLM2-360M-Instruct")]
    tokenizer: PathBuf,
}

pub(crate) fn run(flags: &Flags) -> Result<()> {
    let is_tokenizers = |name: &str| name.contains("token") || name.starts_with("chat_template");
    let (source, folder) = (
        hub::folder(&flags.tokenizer, is_tokenizers, &hub::Settings::from_env())?,
        tempfile::tempdir()?,
    );
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if is_tokenizers(&entry.file_name().to_string_lossy()) {
            fs::copy(entry.path(), folder.path().join(entry.file_name()))?;
        }
    }
    fs::copy(&flags.config, folder.path().join("config.json"))
        .with_context(|| format!("cannot read {}", flags.config.display()))?;
    let (keys, weights) = hub::outline(folder.path())?;
    let tensor = |(weight, seed): (Weight, u64)| Tensor {
        name: weight.name.clone(),
        shape: weight.shape.clone(),
        outliers: Vec::new(),
        rows: Box::new(move || Ok(rows(weight, seed))),
    };
    flags.output.write(&keys, weights.into_iter().zip(0..).map(tensor).collect())
}

fn rows(Weight { name, shape, origin }: Weight, seed: u64) -> Vec<f32> {
    if let Origin::Computed(values) = origin {
        return values;
    }
    if name.ends_with("norm.weight") {
        return vec![1.0; shape[0]];
    }
    // The logarithm of a recurrent state's decay. If it were positive, a long text would overflow the state.
    if name.ends_with("ssm_a") {
        return vec![-1.0; shape[0]];
    }
    let is_output = ["attn_output", "ssm_out", "ffn_down"].iter().any(|it| name.contains(it));
    let (most, spread) = match name == EMBEDDING {
        true => (DISTINCT_TOKENS, 1.0),
        false => (DISTINCT_ROWS, if is_output { OUTPUT_SPREAD } else { SPREAD }),
    };
    let count = shape[0] * most.min(shape[1..].iter().product());
    let values = StandardNormal.sample_iter(StdRng::seed_from_u64(seed));
    values.map(|value: f32| value * spread).take(count).collect()
}
