//! What each family of models computes, as data. Nothing here holds a weight or runs a pass.
//!
//! A family is one file in `families/`. It turns a GGUF file's keys into an [`Architecture`], which is a
//! list of layers. For a checkpoint of `transformers`, it first turns `config.json` into those same keys,
//! so a model is checked by the same rules before its [`Conversion`] and when it is loaded.

mod config;
mod conversion;
mod families;
mod keys;
mod layers;
mod rope;
mod tensors;

use gguf::{Error, Gguf};
use gguf_rs_lib::format::MetadataValue;

pub use conversion::{Conversion, Origin, Weight};
pub use families::names;
use keys::Keys;
pub use layers::{
    Activation, Attention, DeltaShape, Dense, Epilogue, Experts, FeedForward, KvSource, Layer,
    Mixer, SharedExpert,
};
pub use rope::{Pairing, QueryGrowth, Rope};
pub use tensors::{Change, EMBEDDING, OUTPUT, OUTPUT_NORM, is_quantized, name_in_layer};

/// The metadata key and value with which a file asks for a KV cache of 8 bits.
pub const INT8_ARITHMETIC: (&str, &str) = ("draftmesh.arithmetic", "int8");

/// The weights must be at least this many times the size of one token's KV cache entry. Those of
/// published models are 3,000 times or more.
const WEIGHTS_PER_KV_ENTRY: usize = 512;
/// The same, for one text's recurrent state. The weights of published models are 15 times that or more.
const WEIGHTS_PER_STATE: usize = 4;
/// The shortest row of a matrix that is accepted. Each row makes one float for each token of a
/// pass, so this keeps a token's activations and logits under a twentieth of the size of the
/// weights.
const LEAST_WIDTH: usize = 256;
/// The most layers, and in a checkpoint the most experts in a layer.
const MOST_REPEATS: usize = 1024;

/// A model's sizes and layers.
pub struct Architecture {
    /// The width of the residual stream.
    pub width: usize,
    /// The longest text that it was trained on.
    pub context_tokens: usize,
    /// What every RMSNorm adds to its mean square.
    pub norm_epsilon: f32,
    /// Multiplies a token's embedding.
    pub embedding_scale: f32,
    /// The norm before each feed-forward step. Families differ in what they call it.
    pub feed_forward_norm: &'static str,
    /// If set, each logit becomes `cap * tanh(logit / cap)`.
    pub logit_cap: Option<f32>,
    /// Multiplies the logits.
    pub logit_scale: f32,
    /// How many more layers the file has, which only draft later tokens. They are not run.
    pub unused_layers: usize,
    /// Each distinct RoPE. That of the layers which see the whole text is first.
    pub ropes: Vec<Rope>,
    /// In the order in which they run.
    pub layers: Vec<Layer>,
}

/// How a pass rounds its intermediate results. This decides the logits, so the file chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arithmetic {
    /// That of a standard GGUF file, whose keys and values are in half precision.
    Gguf,
    /// That of a file which draftmesh has converted, whose keys and values have 8 bits.
    Int8,
}

impl Arithmetic {
    /// The one that a file asks for.
    pub fn read(file: &Gguf) -> Result<Self, Error> {
        let (key, int8) = INT8_ARITHMETIC;
        match file.get(key, Some) {
            None => Ok(Self::Gguf),
            Some(value) if value.as_str() == Some(int8) => Ok(Self::Int8),
            Some(_) => Err(Error::Unsupported(format!("this value of {key}"))),
        }
    }
}

impl Architecture {
    /// Describes the model in a file, or refuses one that cannot be run exactly.
    pub fn read(file: &mut Gguf) -> Result<Self, Error> {
        let family = families::named(file.require(gguf::ARCHITECTURE, MetadataValue::as_str)?)?;
        let mut keys = Keys::of(family.name(), &file.metadata);
        family.infer_keys(file, &mut keys);
        let mut this = Self::describe(family, keys)?;
        this.check_memory(file.tensor_bytes())?;
        this.ropes[0].read_divisors(file)?;
        for layer in (this.layers.len()..).take(this.unused_layers) {
            let prefix = name_in_layer(layer, "");
            file.tensors.retain(|name, _| !name.starts_with(&prefix));
        }
        Ok(this)
    }

    /// If each layer has an [embedding of its own](Epilogue), the names and shapes of what makes those: a
    /// table, a projection of the token's usual embedding, and a norm of each layer's part of that.
    pub fn layer_embeddings(
        &self,
        vocabulary_size: usize,
    ) -> Option<[(&'static str, Vec<usize>); 3]> {
        let each = self.layers[0].epilogue?.embedding_width?;
        let all = each * self.layers.len();
        Some([
            ("per_layer_token_embd.weight", vec![all, vocabulary_size]),
            ("per_layer_model_proj.weight", vec![self.width, all]),
            ("per_layer_proj_norm.weight", vec![each]),
        ])
    }

    fn describe(family: &dyn families::Family, mut keys: Keys) -> Result<Self, Error> {
        let this = family.describe(&mut keys)?;
        keys.refuse_features()?;
        check_width(this.width)?;
        this.layers.iter().try_for_each(Layer::check)?;
        if this.width < LEAST_WIDTH {
            let what = format!("an embedding_length or hidden_size under {LEAST_WIDTH}");
            return Err(Error::Unsupported(what));
        }
        Ok(this)
    }

    /// The model that most families start from. Its layers are all alike: attention to the whole
    /// text, and then a feed-forward network with this activation.
    fn usual(keys: &Keys, pairing: Pairing, activation: Activation) -> Result<Self, Error> {
        let (layers, attention) = (keys.size("block_count")?, Attention::read(keys)?);
        refuse([(layers > MOST_REPEATS, "so large a number of layers")])?;
        let feed_forward = FeedForward::read(keys, activation)?;
        Ok(Self {
            width: keys.size("embedding_length")?,
            context_tokens: keys.size("context_length")?,
            norm_epsilon: keys.float("attention.layer_norm_rms_epsilon").unwrap_or(1e-5) as f32,
            embedding_scale: 1.0,
            logit_cap: None,
            feed_forward_norm: "ffn_norm.weight",
            logit_scale: 1.0,
            unused_layers: 0,
            ropes: vec![Rope::read(keys, pairing, attention.head_width)?],
            layers: vec![
                Layer { mixer: Mixer::Attention(attention), feed_forward, epilogue: None };
                layers
            ],
        })
    }

    /// What a token takes in the KV cache, if that is in half precision. A cluster's context may be derived
    /// from this, so it must never change for an existing model.
    pub fn most_bytes_per_token(&self) -> usize {
        self.layers.iter().map(|layer| layer.mixer.bytes_per_token()).fold(0, usize::saturating_add)
    }

    /// Refuses a file whose metadata asks for memory out of proportion to the file's own size.
    /// Nothing may be allocated by a size from the metadata before this check, or before a tensor's
    /// shape confirms that size.
    fn check_memory(&self, tensor_bytes: usize) -> Result<(), Error> {
        let kv_bytes = self.most_bytes_per_token();
        if kv_bytes > tensor_bytes / WEIGHTS_PER_KV_ENTRY {
            return Err(Error::Damaged(format!(
                "block_count, head_count_kv and key_length ask for {kv_bytes} bytes of KV cache \
                 a token, which is too much for {tensor_bytes} bytes of weights"
            )));
        }
        let of_layers = self.layers.iter().map(|layer| layer.mixer.state_bytes());
        let state_bytes = of_layers.fold(0, usize::saturating_add);
        if state_bytes > tensor_bytes / WEIGHTS_PER_STATE {
            return Err(Error::Damaged(format!(
                "ssm.state_size and ssm.inner_size ask for {state_bytes} bytes of state a text, \
                 which is too much for {tensor_bytes} bytes of weights"
            )));
        }
        Ok(())
    }
}

/// Refuses a value of `general.architecture` that no family has.
pub fn check_name(name: &str) -> Result<(), Error> {
    families::named(name).map(drop)
}

/// Weights are quantized, and activations rounded, in groups of 32.
fn check_width(width: usize) -> Result<(), Error> {
    refuse([(width == 0 || !width.is_multiple_of(32), "a width that 32 does not divide")])
}

/// Refuses the first of these features that a model needs.
fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<(), Error> {
    match features.into_iter().find(|&(is_needed, _)| is_needed) {
        Some((_, feature)) => Err(Error::Unsupported(feature.into())),
        None => Ok(()),
    }
}
