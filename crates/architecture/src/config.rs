//! A language model's `config.json`, as `transformers` 4 or 5 writes it.

use std::ops::Index;

use gguf::Error;
use serde_json::{Value, json};

use crate::{Layer, refuse};

/// No size of a published model is near this, and products of such sizes do not overflow.
pub(crate) const LARGEST_SIZE: u64 = 1 << 24;

/// Indexing gives `null` for a key that is not there.
pub(crate) struct Config {
    pub(crate) model_type: String,
    keys: Value,
    defaults: Value,
}

impl Config {
    /// The keys that `file` leaves out get the family's `defaults`.
    pub(crate) fn new(model_type: &str, file: &Value, defaults: &Value) -> Result<Self, Error> {
        // A classifier or an embedding model has the same `model_type` as its language model.
        let writes_text = |class: &&str| {
            class.ends_with("ForCausalLM") || class.ends_with("ForConditionalGeneration")
        };
        if let Some(class) = file["architectures"][0].as_str().filter(|class| !writes_text(class)) {
            return Err(Error::Unsupported(format!("the architecture {class}")));
        }
        let mut keys = json!({"rope_theta": 1e4, "rms_norm_eps": 1e-6});
        // A model that also sees images describes its language model in `text_config`.
        for layer in [defaults, file, &file["text_config"]] {
            for (key, value) in layer.as_object().into_iter().flatten() {
                keys[key] = value.clone();
            }
        }
        // A default RoPE gives way to one in either key, and to nothing less.
        if keys["rope_parameters"] == defaults["rope_parameters"]
            || keys["rope_parameters"].is_null()
        {
            let is_replaced = is_given(&keys["rope_scaling"]);
            keys["rope_parameters"] =
                if is_replaced { Value::Null } else { defaults["rope_parameters"].clone() };
        }
        Ok(Self { model_type: model_type.into(), keys, defaults: defaults.clone() })
    }

    /// Whether the family has a default for this key. Only such a family obeys `partial_rotary_factor`.
    pub(crate) fn has_default(&self, key: &str) -> bool {
        self.defaults.get(key).is_some()
    }

    pub(crate) fn size(&self, key: &str) -> Result<usize, Error> {
        let size = self[key].as_u64().filter(|size| (1..=LARGEST_SIZE).contains(size));
        size.map(|size| size as usize).ok_or_else(|| Error::malformed(key))
    }

    pub(crate) fn size_or(&self, key: &str, usual: usize) -> Result<usize, Error> {
        if self[key].is_null() { Ok(usual) } else { self.size(key) }
    }

    pub(crate) fn number(&self, key: &str) -> Result<f64, Error> {
        number(&self.keys, key)
    }

    /// Whether a key is given, with another value than the `usual` one.
    pub(crate) fn differs(&self, key: &str, usual: impl Into<Value>) -> bool {
        !self[key].is_null() && self[key] != usual.into()
    }

    /// Whether the checkpoint's experts are saved in MXFP4.
    pub(crate) fn is_mxfp4(&self) -> bool {
        self["quantization_config"]["quant_method"] == "mxfp4"
    }

    /// Removes a key that the family handles itself, so that no shared rule refuses it.
    pub(crate) fn take(&mut self, key: &str) -> Value {
        self.keys[key].take()
    }

    /// Refuses the keys that would make `transformers` compute anything but these `layers`, and that
    /// the family has not taken.
    pub(crate) fn refuse_features(&self, layers: &[Layer]) -> Result<(), Error> {
        let is_set = |key| self.differs(key, false);
        let layer_types = Value::from_iter(layers.iter().map(|it| it.mixer.layer_type()));
        let has_dense_layers =
            self.differs("decoder_sparse_step", 1) || self.differs("mlp_only_layers", json!([]));
        refuse([
            (
                self["quantization_config"]["quant_method"] == "fp8",
                "a checkpoint in FP8 (give its BF16 edition, or a GGUF)",
            ),
            (
                is_set("quantization_config"),
                "a quantized checkpoint (give the original, or a GGUF)",
            ),
            (self.differs("hidden_act", "silu"), "this activation function"),
            (is_set("transformers_weights"), "transformers_weights"),
            (self.differs("is_causal", true), "attention that is not causal (is_causal)"),
            (self.differs("per_layer_config", json!({})), "per_layer_config"),
            (is_set("mlp_bias"), "mlp_bias"),
            (is_set("attention_bias"), "attention_bias"),
            (is_set("use_sliding_window"), "use_sliding_window"),
            (is_set("use_bidirectional_attention"), "use_bidirectional_attention"),
            (is_set("attn_logit_softcapping"), "attn_logit_softcapping"),
            (is_set("final_logit_softcapping"), "final_logit_softcapping"),
            (self.differs("layer_types", layer_types), "this layer_types"),
            (is_set("sliding_window_pattern"), "this sliding_window_pattern"),
            (has_dense_layers, "a mixture of experts with dense layers"),
        ])
    }
}

impl Index<&str> for Config {
    type Output = Value;

    fn index(&self, key: &str) -> &Value {
        &self.keys[key]
    }
}

/// A positive number in any object of the file.
pub(crate) fn number(object: &Value, key: &str) -> Result<f64, Error> {
    object[key].as_f64().filter(|&number| number > 0.0).ok_or_else(|| Error::malformed(key))
}

/// Whether a value is an object with any keys.
pub(crate) fn is_given(value: &Value) -> bool {
    value.as_object().is_some_and(|keys| !keys.is_empty())
}
