//! MPNet, the network of all-mpnet-base-v2, which candle-transformers lacks. It is BERT with a bias
//! on attention for the distance between two tokens.

use candle_core::{Device, Result, Tensor};
use candle_nn::ops::softmax_last_dim;
use candle_nn::{LayerNorm, Linear, VarBuilder, layer_norm, linear};
use serde::Deserialize;

/// The id of the padding token, which a text can spell. It is also that token's position.
const PADDING: u32 = 1;
/// As in RoBERTa, the other tokens' positions are numbered from here.
pub(crate) const FIRST_POSITION: usize = PADDING as usize + 1;
/// Distances share this many biases in each direction. Half of them are for one distance each.
const BUCKETS_PER_DIRECTION: usize = 16;

#[derive(Deserialize)]
pub(crate) struct Config {
    vocab_size: usize,
    max_position_embeddings: usize,
    hidden_size: usize,
    intermediate_size: usize,
    num_hidden_layers: usize,
    num_attention_heads: usize,
    layer_norm_eps: f64,
}

pub(crate) struct MpNet {
    words: Tensor,
    positions: Tensor,
    norm: LayerNorm,
    /// A row for each head, and a column for each bucket.
    biases: Tensor,
    layers: Vec<Layer>,
}

struct Layer {
    query: Linear,
    key: Linear,
    value: Linear,
    output: Linear,
    attention_norm: LayerNorm,
    up: Linear,
    down: Linear,
    output_norm: LayerNorm,
}

impl MpNet {
    pub(crate) fn load(weights: &VarBuilder, config: &Config) -> Result<Self> {
        let (embeddings, encoder) = (weights.pp("embeddings"), weights.pp("encoder"));
        let table = |rows, name| embeddings.get((rows, config.hidden_size), name);
        let biases = (2 * BUCKETS_PER_DIRECTION, config.num_attention_heads);
        let layer = |index| Layer::load(&encoder.pp("layer").pp(index), config);
        Ok(Self {
            words: table(config.vocab_size, "word_embeddings.weight")?,
            positions: table(config.max_position_embeddings, "position_embeddings.weight")?,
            norm: layer_norm(
                config.hidden_size,
                config.layer_norm_eps,
                embeddings.pp("LayerNorm"),
            )?,
            biases: encoder.get(biases, "relative_attention_bias.weight")?.t()?.contiguous()?,
            layers: (0..config.num_hidden_layers).map(layer).collect::<Result<_>>()?,
        })
    }

    /// A row for each token.
    pub(crate) fn forward(&self, tokens: &[u32]) -> Result<Tensor> {
        let length = tokens.len();
        let buckets = (0..length).flat_map(|query| (0..length).map(move |key| bucket(query, key)));
        let buckets = Tensor::from_iter(buckets, &Device::Cpu)?;
        let bias = self.biases.index_select(&buckets, 1)?.reshape(((), length, length))?;
        let words = self.words.embedding(&Tensor::new(tokens, &Device::Cpu)?)?;
        let positions = Tensor::from_iter(positions(tokens), &Device::Cpu)?;
        let states = (words + self.positions.embedding(&positions)?)?.apply(&self.norm)?;
        self.layers.iter().try_fold(states, |states, layer| layer.forward(&states, &bias))
    }
}

impl Layer {
    fn load(weights: &VarBuilder, config: &Config) -> Result<Self> {
        let (width, inner) = (config.hidden_size, config.intermediate_size);
        let projection = |name| linear(width, width, weights.pp("attention.attn").pp(name));
        let norm = |name| layer_norm(width, config.layer_norm_eps, weights.pp(name));
        Ok(Self {
            query: projection("q")?,
            key: projection("k")?,
            value: projection("v")?,
            output: projection("o")?,
            attention_norm: norm("attention.LayerNorm")?,
            up: linear(width, inner, weights.pp("intermediate.dense"))?,
            down: linear(inner, width, weights.pp("output.dense"))?,
            output_norm: norm("output.LayerNorm")?,
        })
    }

    fn forward(&self, states: &Tensor, bias: &Tensor) -> Result<Tensor> {
        let (heads, length, _) = bias.dims3()?;
        let by_head = |projection: &Linear| {
            states.apply(projection)?.reshape((length, heads, ()))?.transpose(0, 1)?.contiguous()
        };
        let (queries, keys) = (by_head(&self.query)?, by_head(&self.key)?);
        let scores = (queries.matmul(&keys.t()?)? / (queries.dim(2)? as f64).sqrt())?;
        let attended = softmax_last_dim(&(scores + bias)?)?.matmul(&by_head(&self.value)?)?;
        let attended = attended.transpose(0, 1)?.reshape((length, ()))?.apply(&self.output)?;
        let states = (attended + states)?.apply(&self.attention_norm)?;
        (states.apply(&self.up)?.gelu_erf()?.apply(&self.down)? + states)?.apply(&self.output_norm)
    }
}

fn positions(tokens: &[u32]) -> impl Iterator<Item = u32> {
    tokens.iter().scan(PADDING, |latest, &token| {
        *latest += u32::from(token != PADDING);
        Some(if token == PADDING { PADDING } else { *latest })
    })
}

/// Distances from 8 on share buckets, two for each doubling.
fn bucket(query: usize, key: usize) -> u32 {
    let (distance, exact) = (query.abs_diff(key), BUCKETS_PER_DIRECTION / 2);
    let half_doublings = (distance.pow(2) / exact.pow(2)).checked_ilog2();
    let within = half_doublings.map_or(distance, |steps| exact + steps as usize);
    let direction = if key > query { BUCKETS_PER_DIRECTION } else { 0 };
    (direction + within.min(BUCKETS_PER_DIRECTION - 1)) as u32
}
