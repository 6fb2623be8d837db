//! What sentence-transformers does before and after the transformer, as a model's own files say.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use candle_core::Tensor;
use serde::Deserialize;
use serde_json::Value;

use crate::files::{optional, required};

#[derive(Debug, PartialEq)]
pub(crate) struct Recipe {
    pub(crate) max_tokens: usize,
    /// Goes before every text.
    prompt: String,
    lowercase: bool,
    pooling: Pooling,
    normalize: bool,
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

impl Recipe {
    /// A model with no list of modules gets mean pooling, as it does in sentence-transformers.
    pub(crate) fn read(folder: &Path) -> Result<Self> {
        let text: Value = optional(folder, "sentence_bert_config.json")?;
        let tokenizer: Value = optional(folder, "tokenizer_config.json")?;
        let prompts: Value = optional(folder, "config_sentence_transformers.json")?;
        // A tokenizer with no limit gives 1e30, which is not an integer to serde.
        let limit = text["max_seq_length"].as_f64().or(tokenizer["model_max_length"].as_f64());
        let prompt = prompts["default_prompt_name"].as_str();
        let prompt = prompt.and_then(|name| prompts["prompts"][name].as_str());
        let mut recipe = Self {
            max_tokens: limit.map_or(usize::MAX, |tokens| tokens as usize),
            prompt: prompt.unwrap_or_default().into(),
            lowercase: text["do_lower_case"] == true,
            pooling: Pooling::Mean,
            normalize: false,
        };
        for module in optional::<Vec<Module>>(folder, "modules.json")? {
            match module.r#type.rsplit('.').next() {
                Some("Transformer") if module.path.is_empty() => {}
                Some("Normalize") => recipe.normalize = true,
                Some("Pooling") => {
                    recipe
                        .set_pooling(required(folder, &format!("{}/config.json", module.path))?)?;
                }
                _ => bail!("its module {} is not supported", module.r#type),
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
        Ok(vector)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use candle_core::Device;
    use serde_json::json;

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
