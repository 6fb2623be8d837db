//! What sentence-transformers does before and after the transformer, as a model's own files say.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use candle_core::Tensor;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::files::{
    MODEL_SETTINGS, MODULE_SETTINGS, MODULES, TOKENIZER_SETTINGS, optional, required,
};
use crate::unsupported::only_usual;

#[derive(Debug, PartialEq)]
pub(crate) struct Recipe {
    pub(crate) max_tokens: usize,
    /// Goes before every text.
    prompt: String,
    lowercase: bool,
    pooling: Pooling,
    normalize: bool,
    /// Only this many of a vector's first numbers are kept, after any normalisation.
    max_dimensions: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Pooling {
    Mean,
    FirstToken,
    Max,
}

#[derive(Deserialize)]
struct Module {
    path: String,
    r#type: String,
}

#[derive(Default, Deserialize)]
struct ModuleSettings {
    max_seq_length: Option<f64>,
    do_lower_case: Option<bool>,
}

#[derive(Default, Deserialize)]
struct TokenizerSettings {
    model_max_length: Option<f64>,
    /// The older name of the same setting.
    max_len: Option<f64>,
}

#[derive(Default, Deserialize)]
struct ModelSettings {
    #[serde(default)]
    prompts: Value,
    default_prompt_name: Option<String>,
    truncate_dim: Option<NonZeroUsize>,
}

/// The files that say how the model in `folder` pools its tokens.
pub(crate) fn pooling_files(folder: &Path) -> Result<Vec<String>> {
    let modules: Vec<Module> = optional(folder, MODULES)?;
    let pooling = modules.iter().filter(|module| module.r#type.ends_with(".Pooling"));
    Ok(pooling.map(|module| format!("{}/config.json", module.path)).collect())
}

impl Recipe {
    /// A model with no list of modules gets mean pooling, as it does in sentence-transformers.
    pub(crate) fn read(folder: &Path) -> Result<Self> {
        let text: ModuleSettings = optional(folder, MODULE_SETTINGS)?;
        let tokenizer: TokenizerSettings = optional(folder, TOKENIZER_SETTINGS)?;
        let model: ModelSettings = optional(folder, MODEL_SETTINGS)?;
        // A tokenizer with no limit gives 1e30, which is not an integer to serde.
        let limit = text.max_seq_length.or(tokenizer.model_max_length).or(tokenizer.max_len);
        let prompt = model.default_prompt_name.as_ref().map(|name| {
            model.prompts[name].as_str().context("its default_prompt_name names no prompt")
        });
        let mut recipe = Self {
            max_tokens: limit.map_or(usize::MAX, |tokens| tokens as usize),
            prompt: prompt.transpose()?.unwrap_or_default().into(),
            lowercase: text.do_lower_case == Some(true),
            pooling: Pooling::Mean,
            normalize: false,
            max_dimensions: model.truncate_dim.map_or(usize::MAX, NonZeroUsize::get),
        };
        // Each may come once, and only in this order.
        let mut classes = ["Transformer", "Pooling", "Normalize"].into_iter();
        for Module { path, r#type } in optional::<Vec<Module>>(folder, MODULES)? {
            let class =
                r#type.strip_prefix("sentence_transformers.").and_then(|it| it.rsplit('.').next());
            let file = format!("{path}/config.json");
            match classes.find(|&known| Some(known) == class) {
                Some("Transformer") if path.is_empty() => {}
                // The digest of the model's files would miss a folder with another name.
                Some("Pooling") if path.ends_with("Pooling") => {
                    recipe.set_pooling(required(folder, &file)?)?;
                }
                Some("Normalize") => {
                    let name = "sentence_embedding";
                    let usual = json!({"module_input_name": name, "module_output_name": name});
                    only_usual(&file, &optional(folder, &file)?, usual)?;
                    recipe.normalize = true;
                }
                _ => bail!("its module {type} is not supported, or not in that place"),
            }
        }
        Ok(recipe)
    }

    fn set_pooling(&mut self, config: BTreeMap<String, Value>) -> Result<()> {
        ensure!(
            self.prompt.is_empty() || config.get("include_prompt").is_none_or(|it| *it == true),
            "pooling that leaves out the prompt is not supported"
        );
        // Newer files name the mode, and older ones have a switch for each.
        let switches = config.iter().filter(|(_, is_on)| **is_on == true);
        let modes = match config.get("pooling_mode") {
            Some(mode) => vec![mode.as_str().unwrap_or("several modes")],
            None => switches.filter_map(|(name, _)| name.strip_prefix("pooling_mode_")).collect(),
        };
        self.pooling = match modes[..] {
            ["mean" | "mean_tokens"] => Pooling::Mean,
            ["cls" | "cls_token"] => Pooling::FirstToken,
            ["max" | "max_tokens"] => Pooling::Max,
            _ => bail!("pooling by {modes:?} is not supported"),
        };
        Ok(())
    }

    pub(crate) fn has_prompt(&self) -> bool {
        !self.prompt.is_empty()
    }

    /// What the tokenizer is given for `text`.
    pub(crate) fn prepare(&self, text: &str) -> String {
        let prompted = [&self.prompt, text].concat();
        if self.lowercase { prompted.to_lowercase() } else { prompted }
    }

    /// The text's vector, from a row for each of its tokens.
    pub(crate) fn pool(&self, tokens: &Tensor) -> Result<Vec<f32>> {
        let pooled = match self.pooling {
            Pooling::Mean => tokens.mean(0),
            Pooling::FirstToken => tokens.get(0),
            Pooling::Max => tokens.max(0),
        };
        let mut vector: Vec<f32> = pooled?.to_vec1()?;
        if self.normalize {
            let length = vector.iter().map(|it| it * it).sum::<f32>().sqrt().max(1e-12);
            vector.iter_mut().for_each(|it| *it /= length);
        }
        vector.truncate(self.max_dimensions);
        Ok(vector)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use candle_core::Device;

    use super::*;

    fn recipe(modules: &[&str], pooling: &Value) -> Result<Recipe> {
        let folder = tempfile::tempdir()?;
        let module = |name| json!({"path": name, "type": format!("sentence_transformers.{name}")});
        fs::create_dir(folder.path().join("Pooling"))?;
        for (file, content) in [
            ("modules.json", Value::from_iter(modules.iter().map(module))),
            ("Pooling/config.json", pooling.clone()),
            ("sentence_bert_config.json", json!({"max_seq_length": 9, "do_lower_case": true})),
            ("tokenizer_config.json", json!({"model_max_length": 1e30})),
            (
                "config_sentence_transformers.json",
                json!({"prompts": {"query": "Q: "}, "default_prompt_name": "query"}),
            ),
        ] {
            fs::write(folder.path().join(file), content.to_string())?;
        }
        Recipe::read(folder.path())
    }

    #[test]
    fn a_text_is_prepared_and_pooled_as_the_models_files_say() {
        let tokens = Tensor::new(&[[3_f32, 4.0], [5.0, 0.0]], &Device::Cpu).unwrap();
        let first = json!({"pooling_mode_cls_token": true, "pooling_mode_mean_tokens": false});
        for (modules, pooling, expected) in [
            (&[][..], &first, [4.0, 2.0]),
            (&["Pooling"], &json!({"pooling_mode": "max"}), [5.0, 4.0]),
            (&["Pooling", "Normalize"], &first, [0.6, 0.8]),
        ] {
            let recipe = recipe(modules, pooling).unwrap();
            assert_eq!((recipe.max_tokens, &*recipe.prepare("Hi")), (9, "q: hi"));
            assert_eq!(recipe.pool(&tokens).unwrap(), expected);
        }
    }

    #[test]
    fn a_vector_is_shortened_after_it_is_normalised_and_a_malformed_setting_is_an_error() {
        let read = |file, content: Value| {
            let folder = tempfile::tempdir().unwrap();
            fs::write(folder.path().join(file), content.to_string()).unwrap();
            Recipe::read(folder.path())
        };
        let short = read(MODEL_SETTINGS, json!({"truncate_dim": 1})).unwrap();
        let tokens = Tensor::new(&[[3_f32, 4.0]], &Device::Cpu).unwrap();
        assert_eq!(Recipe { normalize: true, ..short }.pool(&tokens).unwrap(), [0.6]);
        assert!(read(MODEL_SETTINGS, json!({"default_prompt_name": "absent"})).is_err());
        assert!(read(MODULE_SETTINGS, json!({"max_seq_length": "9"})).is_err());
        assert!(recipe(&["Normalize", "Pooling"], &json!({"pooling_mode": "max"})).is_err());
    }

    #[test]
    fn a_model_whose_vectors_would_be_wrong_is_refused() {
        for (modules, pooling) in [
            (["Dense"], json!({})),
            (["Pooling"], json!({"pooling_mode_lasttoken": true})),
            (["Pooling"], json!({"pooling_mode_cls_token": true, "pooling_mode_max_tokens": true})),
            (["Pooling"], json!({"pooling_mode": "mean", "include_prompt": false})),
        ] {
            assert!(recipe(&modules, &pooling).unwrap_err().to_string().contains("not supported"));
        }
    }
}
