//! A model's sizes, and the ways in which its family differs from Llama.

use gguf_rs_lib::format::MetadataValue;

use crate::Error;
use crate::kernels::GROUP;
use crate::kernels::elementwise::Activation;
use crate::rope::{Pairing, Rope};
use gguf::{Gguf, count};

/// What GGUF calls the architectures that can be run.
pub const ARCHITECTURES: [&str; 5] = ["llama", "qwen2", "qwen3", "qwen3moe", "gemma3"];

/// In Gemma 3 every sixth layer sees the whole text, and the others a sliding window.
const GEMMA_PERIOD: usize = 6;
/// Gemma 3's 27B model scales queries differently, and no key in the file says so. It is recognised
/// by its number of layers.
const GEMMA_27B_LAYERS: usize = 62;

/// The weights must be at least this many times the size of one token's KV cache entry. Those of
/// published models are 3,000 times or more.
const WEIGHTS_PER_KV_ENTRY: usize = 512;
/// The shortest row of a matrix that is accepted. Each row makes one float for each token of a
/// pass, so this keeps a token's activations and logits under a twentieth of the size of the
/// weights.
pub const LEAST_WIDTH: usize = 256;

/// The metadata key and value with which a file asks for a KV cache of 8 bits.
pub const INT8_ARITHMETIC: (&str, &str) = ("draftmesh.arithmetic", "int8");

/// How a pass rounds its intermediate results. This decides the logits, so the file chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arithmetic {
    /// That of a standard GGUF file, whose keys and values are in half precision.
    Gguf,
    /// That of a file which draftmesh has converted, whose keys and values have 8 bits.
    Int8,
}

impl Arithmetic {
    fn read(file: &Gguf) -> Result<Self, Error> {
        let (key, int8) = INT8_ARITHMETIC;
        match file.get(key, Some) {
            None => Ok(Self::Gguf),
            Some(value) if value.as_str() == Some(int8) => Ok(Self::Int8),
            Some(_) => Err(Error::Unsupported(format!("this value of {key}"))),
        }
    }
}

pub(crate) struct Architecture {
    pub(crate) arithmetic: Arithmetic,
    pub(crate) layers: usize,
    pub(crate) width: usize,
    /// The width of the feed-forward network, or in a mixture of experts that of one expert.
    pub(crate) feed_forward_width: usize,
    pub(crate) experts: Option<Experts>,
    pub(crate) heads: usize,
    pub(crate) kv_heads: usize,
    pub(crate) head_width: usize,
    /// The longest text that it was trained on.
    pub(crate) context_tokens: usize,
    pub(crate) norm_epsilon: f32,
    pub(crate) embedding_scale: f32,
    pub(crate) query_scale: f32,
    pub(crate) activation: Activation,
    /// The RoPE of the layers that see the whole text, and then that of any that do not.
    pub(crate) ropes: Vec<Rope>,
    sliding_window: Option<usize>,
}

/// The feed-forward networks of each layer in a mixture of experts.
#[derive(Clone, Copy)]
pub(crate) struct Experts {
    pub(crate) count: usize,
    /// How many of them serve each token.
    pub(crate) active: usize,
}

impl Architecture {
    pub(crate) fn read(file: &mut Gguf) -> Result<Self, Error> {
        let family = file.require("general.architecture", MetadataValue::as_str)?.to_owned();
        let pairing = match &*family {
            "llama" => Pairing::Neighbours,
            other if ARCHITECTURES.contains(&other) => Pairing::Halves,
            _ => return Err(Error::Unsupported(format!("the architecture {family}"))),
        };
        let keys = Keys { file, family: &family };
        let (layers, width) = (keys.size("block_count")?, keys.size("embedding_length")?);
        let heads = keys.size("attention.head_count")?;
        let head_width = keys.count("attention.key_length").unwrap_or(width / heads);
        let mut this = Self {
            arithmetic: Arithmetic::read(file)?,
            layers,
            width,
            feed_forward_width: keys
                .size("expert_feed_forward_length")
                .or_else(|_| keys.size("feed_forward_length"))?,
            experts: keys.experts()?,
            heads,
            kv_heads: keys.count("attention.head_count_kv").unwrap_or(heads),
            head_width,
            context_tokens: keys.size("context_length")?,
            norm_epsilon: keys.float("attention.layer_norm_rms_epsilon").unwrap_or(1e-5) as f32,
            embedding_scale: 1.0,
            query_scale: 1.0 / (head_width as f32).sqrt(),
            activation: Activation::Silu,
            ropes: Vec::new(),
            sliding_window: None,
        };
        this.check(&keys)?;
        this.check_memory(file.tensor_bytes())?;

        this.ropes.push(keys.rope(pairing, head_width)?);
        if family == "gemma3" {
            this.adapt_to_gemma(&keys);
        }
        // Llama 3 scales down its low RoPE frequencies, for long texts.
        if file.has_tensor("rope_freqs.weight") {
            this.ropes[0].slow_down(file.floats("rope_freqs.weight", &[head_width / 2])?);
        }
        Ok(this)
    }

    /// Covers every field that a pass reads.
    pub(crate) fn checksum(&self) -> u64 {
        protocol::integrity::checksum(&(
            [self.layers, self.width, self.feed_forward_width],
            [self.heads, self.kv_heads, self.head_width],
            [self.norm_epsilon, self.embedding_scale, self.query_scale],
            self.experts.map(|it| (it.count, it.active)),
            (self.arithmetic as u8, self.activation as u8, self.sliding_window),
            Vec::from_iter(self.ropes.iter().map(Rope::checksum)),
        ))
    }

    pub(crate) fn heads_per_kv_head(&self) -> usize {
        self.heads / self.kv_heads
    }

    /// The most tokens that a query of this layer sees, its own included.
    pub(crate) fn window(&self, layer: usize) -> usize {
        self.sliding_window.filter(|_| self.slides(layer)).unwrap_or(usize::MAX)
    }

    /// Which of `ropes` this layer uses.
    pub(crate) fn rope(&self, layer: usize) -> usize {
        usize::from(self.slides(layer))
    }

    fn slides(&self, layer: usize) -> bool {
        self.sliding_window.is_some() && !(layer + 1).is_multiple_of(GEMMA_PERIOD)
    }

    fn adapt_to_gemma(&mut self, keys: &Keys) {
        self.embedding_scale = (self.width as f32).sqrt();
        self.activation = Activation::Gelu;
        if self.layers == GEMMA_27B_LAYERS {
            self.query_scale = 1.0 / ((self.width / self.heads) as f32).sqrt();
        }
        self.sliding_window = keys.count("attention.sliding_window");
        if self.sliding_window.is_some() {
            let base = keys.float("rope.freq_base_swa").unwrap_or(10_000.0);
            self.ropes.push(Rope::new(Pairing::Halves, self.head_width, base));
        }
    }

    /// Refuses a file whose metadata asks for memory out of proportion to the file's own size.
    /// Nothing may be allocated by a size from the metadata before this check, or before a tensor's
    /// shape confirms that size.
    fn check_memory(&self, tensor_bytes: usize) -> Result<(), Error> {
        // A key and a value, of two bytes for each dimension.
        let factors = [self.layers, self.kv_heads, self.head_width, 2 * 2];
        let kv_bytes = factors.into_iter().fold(1, usize::saturating_mul);
        if kv_bytes > tensor_bytes / WEIGHTS_PER_KV_ENTRY {
            return Err(Error::Damaged(format!(
                "block_count, head_count_kv and key_length ask for {kv_bytes} bytes of KV cache \
                 a token, which is too much for {tensor_bytes} bytes of weights"
            )));
        }
        if self.width < LEAST_WIDTH {
            return Err(Error::Unsupported(format!("an embedding_length under {LEAST_WIDTH}")));
        }
        Ok(())
    }

    fn check(&self, keys: &Keys) -> Result<(), Error> {
        let is_whole_head = |key| keys.count(key).is_none_or(|width| width == self.head_width);
        let widths = [self.width, self.feed_forward_width, self.head_width];
        let period = keys.file.get(&keys.name("attention.sliding_window_pattern"), Some);
        let lacks = [
            (keys.float("expert_weights_scale").is_some_and(|it| it != 1.0), "scaling of experts"),
            (widths.iter().any(|&it| it == 0 || it % GROUP > 0), "a width that 32 does not divide"),
            (!self.heads.is_multiple_of(self.kv_heads), "an uneven sharing of KV heads"),
            (!is_whole_head("attention.value_length"), "a value_length other than the key_length"),
            (!is_whole_head("rope.dimension_count"), "RoPE on part of a head"),
            (keys.float("final_logit_softcapping").is_some(), "soft-capping of logits"),
            (
                period.is_some_and(|it| count(it) != Some(GEMMA_PERIOD)),
                "this sliding-window pattern",
            ),
        ];
        match lacks.into_iter().find(|&(is_needed, _)| is_needed) {
            Some((_, what)) => Err(Error::Unsupported(what.into())),
            None => Ok(()),
        }
    }
}

/// Reads the metadata keys that begin with a family's name. A value of zero is treated as missing.
struct Keys<'a> {
    file: &'a Gguf,
    family: &'a str,
}

impl Keys<'_> {
    fn name(&self, key: &str) -> String {
        format!("{}.{key}", self.family)
    }

    fn count(&self, key: &str) -> Option<usize> {
        self.size(key).ok()
    }

    fn size(&self, key: &str) -> Result<usize, Error> {
        Ok(self.file.require(&self.name(key), |value| count(value).filter(|&size| size > 0))?)
    }

    fn float(&self, key: &str) -> Option<f64> {
        self.file.get(&self.name(key), MetadataValue::as_f64).filter(|&number| number > 0.0)
    }

    fn experts(&self) -> Result<Option<Experts>, Error> {
        let Some(count) = self.count("expert_count") else { return Ok(None) };
        let active = self.size("expert_used_count")?;
        if active > count {
            return Err(Error::Damaged("it uses more experts than it has".into()));
        }
        Ok(Some(Experts { count, active }))
    }

    fn rope(&self, pairing: Pairing, head_width: usize) -> Result<Rope, Error> {
        let mut rope =
            Rope::new(pairing, head_width, self.float("rope.freq_base").unwrap_or(10_000.0));
        let factor = self.float("rope.scaling.factor").or(self.float("rope.scale_linear"));
        match self.file.get(&self.name("rope.scaling.type"), MetadataValue::as_str) {
            Some("none") => {}
            Some("linear") | None => {
                rope.slow_down(std::iter::repeat(factor.unwrap_or(1.0) as f32))
            }
            Some(other) => return Err(Error::Unsupported(format!("{other} scaling of RoPE"))),
        }
        Ok(rope)
    }
}
