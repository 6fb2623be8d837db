//! The network that gives each token of a text a vector.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use candle_core::{DType, Device, Tensor};
use candle_nn::VarBuilder;
use candle_transformers::models::bert::BertModel;
use candle_transformers::models::distilbert::DistilBertModel;
use candle_transformers::models::xlm_roberta::XLMRobertaModel;
use serde_json::{Map, Value, from_value};
use tokenizers::Encoding;

use crate::files::{WEIGHTS, required};
use crate::mpnet::{FIRST_POSITION, MpNet};

pub(crate) struct Transformer {
    network: Network,
    /// How many positions it has been trained for.
    pub(crate) max_tokens: usize,
}

enum Network {
    Bert(BertModel),
    DistilBert(DistilBertModel),
    Roberta(XLMRobertaModel),
    MpNet(MpNet),
}

impl Transformer {
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        let mut config: Map<_, _> = required(folder, "config.json")?;
        if *config.entry("position_embedding_type").or_insert("absolute".into()) != "absolute" {
            bail!("only absolute position embeddings are supported");
        }
        let config = Value::Object(config);
        let positions = config["max_position_embeddings"].as_u64().unwrap_or(0) as usize;
        let network = match config["model_type"].as_str() {
            Some("bert") => {
                Network::Bert(BertModel::load(body(folder, "bert")?, &from_value(config)?)?)
            }
            Some("distilbert") => {
                let weights = body(folder, "distilbert")?;
                Network::DistilBert(DistilBertModel::load(weights, &from_value(config)?)?)
            }
            Some("roberta" | "xlm-roberta") => {
                let weights = body(folder, "roberta")?;
                Network::Roberta(XLMRobertaModel::new(&from_value(config)?, weights)?)
            }
            Some("mpnet") => {
                Network::MpNet(MpNet::load(&body(folder, "mpnet")?, &from_value(config)?)?)
            }
            _ => bail!(
                "its model_type is {}, and not bert, distilbert, mpnet, roberta or xlm-roberta",
                config["model_type"]
            ),
        };
        let max_tokens = match network {
            Network::Bert(_) | Network::DistilBert(_) => positions,
            Network::Roberta(_) | Network::MpNet(_) => positions.saturating_sub(FIRST_POSITION),
        };
        Ok(Self { network, max_tokens })
    }

    /// A row for each token.
    pub(crate) fn forward(&self, text: &Encoding) -> Result<Tensor> {
        let tokens = text.get_ids();
        let batch = Tensor::new(tokens, &Device::Cpu)?.unsqueeze(0)?;
        let (zeros, ones) = (batch.zeros_like()?, batch.ones_like()?);
        let states = match &self.network {
            // Only BERT is told which text of a pair a token belongs to.
            Network::Bert(model) => {
                let texts = Tensor::new(text.get_type_ids(), &Device::Cpu)?.unsqueeze(0)?;
                model.forward(&batch, &texts, None)
            }
            // This model's mask marks the tokens to hide.
            Network::DistilBert(model) => model.forward(&batch, &zeros),
            Network::Roberta(model) => model.forward(&batch, &ones, &zeros, None, None, None),
            Network::MpNet(model) => model.forward(tokens)?.unsqueeze(0),
        };
        Ok(states?.squeeze(0)?)
    }
}

pub(crate) fn weights(folder: &Path) -> Result<VarBuilder<'static>> {
    let read = || {
        let bytes = fs::read(folder.join(WEIGHTS))?;
        anyhow::Ok(VarBuilder::from_buffered_safetensors(bytes, DType::F32, &Device::Cpu)?)
    };
    read().with_context(|| format!("cannot read its {WEIGHTS}"))
}

/// A model that was saved with a head has its own weights under `prefix`.
fn body(folder: &Path, prefix: &str) -> Result<VarBuilder<'static>> {
    let all = weights(folder)?;
    let prefixed = all.pp(prefix);
    Ok(if prefixed.contains_tensor("embeddings.word_embeddings.weight") { prefixed } else { all })
}
