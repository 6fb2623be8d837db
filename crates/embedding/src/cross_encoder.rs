//! Scores how well a document answers a query, as sentence-transformers' `CrossEncoder` does.

use std::path::Path;

use anyhow::{Context, Error, Result, bail, ensure};
use candle_core::{Module, Tensor};
use candle_nn::{Linear, linear};
use model::Embedding;
use serde_json::Value;
use tokenizers::{PostProcessor, Tokenizer, TruncationParams, truncate_encodings};

use crate::files::{MODEL_SETTINGS, optional, required};
use crate::recipe::Recipe;
use crate::transformer::{Transformer, weights};
use crate::unsupported;

/// A reranker that has been loaded.
pub struct CrossEncoder {
    tokenizer: Tokenizer,
    /// How much of the query and the document it reads, apart from its own control tokens.
    truncation: TruncationParams,
    transformer: Transformer,
    recipe: Recipe,
    head: Head,
    has_sigmoid: bool,
}

/// Turns the first token's vector into one logit.
struct Head {
    hidden: Linear,
    activation: fn(&Tensor) -> candle_core::Result<Tensor>,
    output: Linear,
}

impl CrossEncoder {
    /// Reads a folder as sentence-transformers or `transformers` saves it.
    pub fn load(folder: &Path) -> Result<Self> {
        unsupported::check_cross_encoder(folder)?;
        let (recipe, config) = (Recipe::read(folder)?, required(folder, "config.json")?);
        ensure!(!recipe.has_prompt(), "a default prompt is not supported in a reranker");
        let has_sigmoid = has_sigmoid(&optional(folder, MODEL_SETTINGS)?, &config)?;
        let (transformer, head) = (Transformer::load(folder)?, Head::load(folder, &config)?);
        let (tokenizer, mut truncation) = crate::tokenizer(folder, &recipe, &transformer)?;
        let controls = tokenizer.get_post_processor().map_or(0, |it| it.added_tokens(true));
        truncation.max_length = truncation.max_length.saturating_sub(controls);
        ensure!(truncation.max_length > 1, "its length limit leaves no room for two texts");
        Ok(Self { tokenizer, truncation, transformer, recipe, head, has_sigmoid })
    }

    /// The score, as a vector of one number. If the two are too long together, the longer is cut first.
    pub fn score(&self, query: &str, document: &str) -> Result<Embedding> {
        let encode = |text| self.tokenizer.encode_fast(self.recipe.prepare(text), false);
        let pair = || {
            let (mut query, mut document) =
                truncate_encodings(encode(query)?, Some(encode(document)?), &self.truncation)?;
            // The tokenizer would pair each piece that was cut from one text with each from the other,
            // which takes gigabytes for two long texts.
            let cut = document.iter_mut().chain([&mut query]).flat_map(|it| it.take_overflowing());
            let truncated = cut.count() > 0;
            self.tokenizer.post_process(query, document, true).map(|pair| (pair, truncated))
        };
        let (pair, truncated) = pair().map_err(Error::from_boxed)?;
        let logit = self.head.logit(&self.transformer.forward(&pair)?)?;
        ensure!(logit.is_finite(), "the model computed NaN or infinity");
        let score = if self.has_sigmoid { 1.0 / (1.0 + (-logit).exp()) } else { logit };
        Ok(Embedding { vector: vec![score], tokens: pair.len(), truncated })
    }
}

/// Whether scores run from 0 to 1, or are the logits themselves. The setting has had three places.
fn has_sigmoid(settings: &Value, config: &Value) -> Result<bool> {
    let places = [
        &settings["activation_fn"],
        &config["sentence_transformers"]["activation_fn"],
        &config["sbert_ce_default_activation_function"],
    ];
    let Some(name) = places.into_iter().find_map(Value::as_str) else { return Ok(true) };
    match name.strip_prefix("torch.nn.").and_then(|it| it.rsplit('.').next()) {
        Some("Sigmoid") => Ok(true),
        Some("Identity") => Ok(false),
        _ => bail!("its activation function {name} is not supported"),
    }
}

impl Head {
    fn load(folder: &Path, config: &Value) -> Result<Self> {
        let (hidden, activation, output, width): (_, fn(&Tensor) -> _, _, _) =
            match config["model_type"].as_str() {
                Some("bert") => ("bert.pooler.dense", Tensor::tanh, "classifier", "hidden_size"),
                Some("distilbert") => ("pre_classifier", Tensor::relu, "classifier", "dim"),
                _ => ("classifier.dense", Tensor::tanh, "classifier.out_proj", "hidden_size"),
            };
        let (weights, width) = (weights(folder)?, config[width].as_u64().unwrap_or(0) as usize);
        Ok(Self {
            hidden: linear(width, width, weights.pp(hidden))?,
            activation,
            output: linear(width, 1, weights.pp(output))
                .context("it does not give one score for a pair of texts, as a reranker does")?,
        })
    }

    fn logit(&self, tokens: &Tensor) -> Result<f32> {
        let hidden = (self.activation)(&self.hidden.forward(&tokens.narrow(0, 0, 1)?)?)?;
        Ok(self.output.forward(&hidden)?.reshape(())?.to_scalar()?)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn scores_go_through_a_sigmoid_unless_the_newest_setting_says_otherwise() {
        let [identity, sigmoid, tanh] =
            ["linear.Identity", "activation.Sigmoid", "activation.Tanh"]
                .map(|name| format!("torch.nn.modules.{name}"));
        let oldest = json!({"sbert_ce_default_activation_function": identity});
        assert!(has_sigmoid(&Value::Null, &json!({})).unwrap());
        assert!(!has_sigmoid(&Value::Null, &oldest).unwrap());
        assert!(has_sigmoid(&json!({"activation_fn": sigmoid}), &oldest).unwrap());
        assert!(has_sigmoid(&json!({"activation_fn": tanh}), &oldest).is_err());
    }
}
