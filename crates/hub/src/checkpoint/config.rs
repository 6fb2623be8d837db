//! A model's family and sizes, from `config.json` as `transformers` 4 or 5 writes it.

use serde_json::{Value, json};

use crate::Error;
use crate::error::refuse;

/// In Gemma 3 every sixth layer sees the whole text.
const GEMMA_PERIOD: usize = 6;
/// No size of a published model is near this, and products of such sizes do not overflow.
const LARGEST_SIZE: u64 = 1 << 24;
/// The most layers, and the most experts in a layer.
const MOST_REPEATS: usize = 1024;

/// Mistral is a Llama.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Family {
    Llama,
    Mixtral,
    Qwen2,
    Qwen3,
    Qwen3Moe,
    Gemma3,
}

pub(crate) struct Config {
    pub(crate) family: Family,
    pub(crate) layers: usize,
    pub(crate) width: usize,
    /// The width of the feed-forward network, or in a mixture of experts that of one expert.
    pub(crate) feed_forward_width: usize,
    /// How many experts a layer has, and how many of them serve each token.
    pub(crate) experts: Option<(usize, usize)>,
    pub(crate) heads: usize,
    pub(crate) kv_heads: usize,
    pub(crate) head_width: usize,
    pub(crate) vocabulary_size: usize,
    pub(crate) context_tokens: usize,
    pub(crate) norm_epsilon: f64,
    pub(crate) rope: Rope,
    /// The window of Gemma's local layers, and the base of their RoPE.
    pub(crate) sliding: Option<(usize, f64)>,
    pub(crate) ties_embeddings: bool,
    /// One id or a list, which counts if `generation_config.json` gives none.
    pub(crate) end_tokens: Value,
}

#[derive(PartialEq)]
pub(crate) struct Rope {
    pub(crate) base: f64,
    pub(crate) scaling: Scaling,
}

#[derive(PartialEq)]
pub(crate) enum Scaling {
    None,
    Linear(f64),
    /// Waves that are longer than `original_tokens / low` are slowed by `factor`. Those shorter than
    /// `original_tokens / high` are left alone, and those between are blended.
    Llama3 {
        factor: f64,
        low: f64,
        high: f64,
        original_tokens: f64,
    },
}

impl Config {
    pub(super) fn read(file: Value) -> Result<Self, Error> {
        let (family, keys) = with_defaults(&file)?;
        let (width, heads) = (size(&keys, "hidden_size")?, size(&keys, "num_attention_heads")?);
        let size_or = |key, usual| if keys[key].is_null() { Ok(usual) } else { size(&keys, key) };
        let is_gemma = family == Family::Gemma3;
        let parameters = &keys["rope_parameters"];
        let mut this = Self {
            family,
            layers: size(&keys, "num_hidden_layers")?,
            width,
            feed_forward_width: match family {
                Family::Qwen3Moe => size(&keys, "moe_intermediate_size")?,
                _ => size(&keys, "intermediate_size")?,
            },
            experts: None,
            heads,
            kv_heads: size_or("num_key_value_heads", heads)?,
            head_width: size_or("head_dim", width / heads)?,
            vocabulary_size: size(&keys, "vocab_size")?,
            context_tokens: size(&keys, "max_position_embeddings")?,
            norm_epsilon: number(&keys, "rms_norm_eps")?,
            rope: Rope::of_model(&keys)?,
            sliding: None,
            ties_embeddings: keys["tie_word_embeddings"] == true,
            end_tokens: file.get("eos_token_id").unwrap_or(&keys["eos_token_id"]).clone(),
        };
        if matches!(family, Family::Mixtral | Family::Qwen3Moe) {
            let count = size(&keys, "num_experts").or(size(&keys, "num_local_experts"))?;
            this.experts = Some((count, size(&keys, "num_experts_per_tok")?));
        }
        if is_gemma {
            let usual = number(&keys, "rope_local_base_freq")?;
            let local = Rope::read(&parameters["sliding_attention"], usual)?;
            refuse([(!matches!(local.scaling, Scaling::None), "scaled RoPE in local layers")])?;
            this.sliding = Some((size(&keys, "sliding_window")?, local.base));
        } else if keys["model_type"] == "mistral" || family == Family::Mixtral {
            // Mistral's window hides nothing from a text that fits in it.
            this.context_tokens = this.context_tokens.min(size_or("sliding_window", usize::MAX)?);
        }
        this.check(&keys)?;
        Ok(this)
    }

    fn check(&self, keys: &Value) -> Result<(), Error> {
        let is_gemma = self.family == Family::Gemma3;
        let is_qwen_mixture = self.family == Family::Qwen3Moe;
        let is_other = |key: &str, usual: Value| !keys[key].is_null() && keys[key] != usual;
        let is_set = |key: &str| is_other(key, false.into());
        let kind_of_layer = |layer: usize| match is_gemma && !layer.is_multiple_of(GEMMA_PERIOD) {
            true => "sliding_attention",
            false => "full_attention",
        };
        let (experts, active) = self.experts.unwrap_or_default();
        refuse([(
            self.layers.max(experts) > MOST_REPEATS,
            "so large a number of layers or experts",
        )])?;
        // The backend knows Gemma's 27B model by its 62 layers, and scales its queries in this way.
        let query_scalar =
            if self.layers == 62 { self.width / self.heads } else { self.head_width };
        let widths = [self.width, self.feed_forward_width, self.head_width];
        let activation = match is_gemma {
            true => is_other("hidden_activation", "gelu_pytorch_tanh".into()),
            false => is_other("hidden_act", "silu".into()),
        };
        refuse([
            (
                is_set("quantization_config"),
                "a quantized checkpoint (give the original, or a GGUF)",
            ),
            (activation, "this activation function"),
            (is_set("transformers_weights"), "transformers_weights"),
            (is_other("is_causal", true.into()), "attention that is not causal (is_causal)"),
            (is_other("per_layer_config", json!({})), "per_layer_config"),
            (is_set("mlp_bias"), "mlp_bias"),
            (is_set("attention_bias") && self.family != Family::Qwen2, "attention_bias"),
            (is_set("use_sliding_window"), "use_sliding_window"),
            (is_set("use_bidirectional_attention"), "use_bidirectional_attention"),
            (is_set("attn_logit_softcapping"), "attn_logit_softcapping"),
            (is_set("final_logit_softcapping"), "final_logit_softcapping"),
            (is_partial(keys), "RoPE on part of a head"),
            (
                is_other("layer_types", (1..=self.layers).map(kind_of_layer).collect()),
                "this layer_types",
            ),
            (
                is_other("sliding_window_pattern", GEMMA_PERIOD.into()),
                "this sliding_window_pattern",
            ),
            (
                is_gemma && keys["query_pre_attn_scalar"].as_f64() != Some(query_scalar as f64),
                "this query_pre_attn_scalar",
            ),
            (is_qwen_mixture && keys["norm_topk_prob"] != true, "a router without norm_topk_prob"),
            (
                is_other("decoder_sparse_step", 1.into()) || is_other("mlp_only_layers", json!([])),
                "a mixture of experts with dense layers",
            ),
            (active > experts, "a mixture that uses more experts than it has"),
            (widths.iter().any(|&it| it == 0 || it % 32 > 0), "a width that 32 does not divide"),
            (self.width < cpu::LEAST_WIDTH, "so small a hidden_size"),
            (!self.heads.is_multiple_of(self.kv_heads), "an uneven sharing of KV heads"),
        ])
    }
}

impl Rope {
    /// The RoPE of the layers that see the whole text. Where keys contradict each other, releases of
    /// `transformers` obey different ones, so the model is refused.
    fn of_model(keys: &Value) -> Result<Self, Error> {
        let is_given = |value: &Value| value.as_object().is_some_and(|keys| !keys.is_empty());
        let (older, newer) = (&keys["rope_scaling"], &keys["rope_parameters"]);
        let newer = newer.get("full_attention").unwrap_or(newer);
        let base = number(keys, "rope_theta").or(number(newer, "rope_theta"))?;
        let rope = Self::read(if is_given(older) { older } else { newer }, base)?;
        let outer_length = keys["original_max_position_embeddings"].as_f64();
        let has_two_lengths = matches!(rope.scaling, Scaling::Llama3 { original_tokens, .. }
            if outer_length.is_some_and(|outer| outer != original_tokens));
        refuse([
            (
                is_given(newer) && Self::read(newer, base)? != rope,
                "a rope_scaling that contradicts rope_parameters",
            ),
            (has_two_lengths, "a second original_max_position_embeddings"),
        ])?;
        Ok(rope)
    }

    fn read(keys: &Value, usual_base: f64) -> Result<Self, Error> {
        refuse([(is_partial(keys), "RoPE on part of a head")])?;
        let scaling = match keys["rope_type"].as_str().or(keys["type"].as_str()) {
            None | Some("default") => Scaling::None,
            Some("linear") => Scaling::Linear(number(keys, "factor")?),
            Some("llama3") => Scaling::Llama3 {
                factor: number(keys, "factor")?,
                low: number(keys, "low_freq_factor")?,
                high: number(keys, "high_freq_factor")?,
                original_tokens: number(keys, "original_max_position_embeddings")?,
            },
            Some(other) => return Err(Error::Unsupported(format!("{other} scaling of RoPE"))),
        };
        Ok(Self { base: number(keys, "rope_theta").unwrap_or(usual_base), scaling })
    }
}

/// The language model's keys. Those that the file leaves out get the values that `transformers` uses.
fn with_defaults(file: &Value) -> Result<(Family, Value), Error> {
    let kind = file["model_type"].as_str().ok_or_else(|| malformed("model_type"))?;
    let (family, defaults) = match kind {
        "llama" => (Family::Llama, json!({"max_position_embeddings": 2048})),
        "mistral" => (Family::Llama, json!({"sliding_window": 4096})),
        "mixtral" => (Family::Mixtral, json!({"rope_theta": 1e6, "rms_norm_eps": 1e-5})),
        "qwen2" => (Family::Qwen2, json!({})),
        "qwen3" => (Family::Qwen3, json!({"head_dim": 128})),
        "qwen3_moe" => (Family::Qwen3Moe, json!({})),
        "gemma3" | "gemma3_text" => (
            Family::Gemma3,
            json!({
                "vocab_size": 262_208, "num_attention_heads": 8, "num_key_value_heads": 4,
                "head_dim": 256, "query_pre_attn_scalar": 256, "max_position_embeddings": 131_072,
                "rope_theta": 1e6, "rope_local_base_freq": 1e4, "sliding_window": 4096,
                "tie_word_embeddings": true,
            }),
        ),
        other => return Err(Error::Unsupported(format!("the architecture {other}"))),
    };
    // A classifier or an embedding model has the same `model_type` as its language model.
    let writes_text = |class: &&str| {
        class.ends_with("ForCausalLM") || class.ends_with("ForConditionalGeneration")
    };
    if let Some(class) = file["architectures"][0].as_str().filter(|class| !writes_text(class)) {
        return Err(Error::Unsupported(format!("the architecture {class}")));
    }
    let mut keys = json!({"rope_theta": 1e4, "rms_norm_eps": 1e-6});
    // Gemma's larger models also see images, and describe their language model in `text_config`.
    for layer in [&defaults, file, &file["text_config"]] {
        for (key, value) in layer.as_object().into_iter().flatten() {
            keys[key] = value.clone();
        }
    }
    Ok((family, keys))
}

fn is_partial(keys: &Value) -> bool {
    keys["partial_rotary_factor"].as_f64().is_some_and(|factor| factor != 1.0)
}

fn size(keys: &Value, key: &str) -> Result<usize, Error> {
    let size = keys[key].as_u64().filter(|size| (1..=LARGEST_SIZE).contains(size));
    size.map(|size| size as usize).ok_or_else(|| malformed(key))
}

fn number(keys: &Value, key: &str) -> Result<f64, Error> {
    keys[key].as_f64().filter(|&number| number > 0.0).ok_or_else(|| malformed(key))
}

fn malformed(key: &str) -> Error {
    Error::damaged("config.json", format!("{key} is missing or malformed"))
}
