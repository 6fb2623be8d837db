//! What a checkpoint of `transformers` becomes in a GGUF file.

use gguf::Error;
use gguf_rs_lib::format::Metadata;
use serde_json::Value;

use crate::Architecture;
use crate::config::Config;
use crate::families::{self, Family};
use crate::keys::Keys;
use crate::rope::{DIVISORS, Parameters};
use crate::tensors::{Change, EMBEDDING, OUTPUT, Source, name_in_layer};

/// The keys and the tensors of a checkpoint's GGUF file, apart from its tokenizer's.
pub struct Conversion {
    /// The family's name and keys.
    pub metadata: Metadata,
    /// How many rows its embedding has.
    pub vocabulary_size: usize,
    /// Whether the embedding also makes the logits, so that the checkpoint needs no output matrix.
    pub ties_embeddings: bool,
    /// One id or a list, which counts if `generation_config.json` gives none.
    pub end_tokens: Value,
    /// Whether its experts are in MXFP4, which the file keeps.
    pub is_mxfp4: bool,
    family: &'static dyn Family,
    architecture: Architecture,
    rope: Parameters,
}

/// One tensor of the GGUF file.
pub struct Weight {
    /// Its name there.
    pub name: String,
    /// The number of columns comes first.
    pub shape: Vec<usize>,
    /// Where its values come from.
    pub origin: Origin,
}

/// Where the values of a [`Weight`] come from.
pub enum Origin {
    /// From the checkpoint.
    Saved {
        /// The [short name](Conversion::short_name) of one tensor, or of one for each expert.
        names: Vec<String>,
        /// The shape of each, in the checkpoint's order, with the number of columns last.
        shape: Vec<usize>,
        /// Which half of each matrix's rows is taken, if two matrices are fused in it.
        half: Option<usize>,
        /// What is done to their values.
        change: Change,
        /// How many rows `change` must be given at a time.
        rows: usize,
    },
    /// From the checkpoint's tensors whose names are this one's with `_blocks` and with `_scales`.
    Mxfp4 {
        /// A [short name](Conversion::short_name).
        name: String,
        /// Whether the rows of each expert's two halves alternate there.
        is_interleaved: bool,
    },
    /// From `config.json`.
    Computed(Vec<f32>),
}

impl Conversion {
    /// Reads `config.json`, and refuses a model that would not be computed as `transformers` does.
    pub fn of(file: &Value) -> Result<Self, Error> {
        let kind = file["model_type"].as_str().ok_or_else(|| Error::malformed("model_type"))?;
        let family = families::of_model_type(kind)?;
        let mut config = Config::new(kind, file, &family.defaults(kind))?;
        let mut keys = Keys::of(family.name(), &Metadata::new());
        keys.set_size("block_count", config.size("num_hidden_layers")?);
        keys.set_size("context_length", config.size("max_position_embeddings")?);
        keys.set_size("embedding_length", config.size("hidden_size")?);
        keys.set_float("attention.layer_norm_rms_epsilon", config.number("rms_norm_eps")?);
        let is_mxfp4 = config.is_mxfp4();
        family.convert(&mut config, &mut keys)?;
        let architecture = Architecture::describe(family, keys.clone())?;
        config.refuse_features(&architecture.layers)?;
        Ok(Self {
            metadata: keys.into_metadata(),
            vocabulary_size: config.size("vocab_size")?,
            ties_embeddings: config["tie_word_embeddings"] == true,
            end_tokens: file.get("eos_token_id").unwrap_or(&config["eos_token_id"]).clone(),
            is_mxfp4,
            family,
            architecture,
            rope: Parameters::of_model(&config)?,
        })
    }

    /// A saved tensor's name without any prefix such as `model.`. `None` for a tensor that text does
    /// not need, such as one that sees images, or a table of RoPE's frequencies.
    pub fn short_name<'a>(&self, mut name: &'a str) -> Option<&'a str> {
        while let Some(rest) = name.strip_prefix("model.").or(name.strip_prefix("language_model."))
        {
            name = rest;
        }
        let is_unused = self.family.unused_prefixes().iter().any(|it| name.starts_with(it));
        let is_unused = is_unused || self.is_unused_in_layer(name) == Some(true);
        (!is_unused && !name.ends_with("rotary_emb.inv_freq")).then_some(name)
    }

    fn is_unused_in_layer(&self, name: &str) -> Option<bool> {
        let (index, part) = name.strip_prefix("layers.")?.split_once('.')?;
        let layer = self.architecture.layers.get(index.parse::<usize>().ok()?)?;
        Some(self.family.unused_tensors(layer).contains(&part))
    }

    /// The embedding and the output matrix, with which the file begins.
    pub fn embeddings(&self) -> [Weight; 2] {
        let shape = vec![self.architecture.width, self.vocabulary_size];
        [Source::new(EMBEDDING, "embed_tokens.weight"), Source::new(OUTPUT, "lm_head.weight")]
            .map(|source| self.weight(source, None, shape.clone()))
    }

    /// All the other tensors of the file, in order. `is_saved` says whether the checkpoint has a tensor.
    pub fn weights(&self, is_saved: impl Fn(&str) -> bool) -> impl Iterator<Item = Weight> {
        let Architecture { width, layers, ropes, .. } = &self.architecture;
        let in_layers = layers.iter().enumerate().flat_map(move |(index, layer)| {
            let is_saved =
                |it: &Source| is_saved(&format!("layers.{index}.{}", it.from.replace('*', "0")));
            let resaved = self.family.resaved_tensors(layer).filter(|it| it.iter().all(is_saved));
            let sources = resaved.unwrap_or_else(|| self.family.tensors(layer)).into_iter();
            sources.map(move |it| self.weight(it, Some(index), layer.shape(it.part, *width)))
        });
        let divisors = self.rope.divisors(&ropes[0]).map(|values| Weight {
            name: DIVISORS.into(),
            shape: vec![values.len()],
            origin: Origin::Computed(values),
        });
        let others = self.family.other_tensors(&self.architecture, self.vocabulary_size);
        in_layers
            .chain(others.into_iter().map(|(source, shape)| self.weight(source, None, shape)))
            .chain([self.weight(self.family.output_norm(), None, vec![*width])])
            .chain(divisors)
    }

    /// The tensors that the file has if the checkpoint saves only what it must, under the usual names.
    pub fn least_weights(&self) -> impl Iterator<Item = Weight> {
        let embeddings = if self.ties_embeddings { 1 } else { 2 };
        self.embeddings().into_iter().take(embeddings).chain(self.weights(|_| false))
    }

    /// About the size of those, whose values have a byte each unless they are in MXFP4.
    pub fn least_bytes(&self) -> u64 {
        let bytes = |Weight { shape, origin, .. }| {
            let count = shape.iter().map(|&size| size as u64).fold(1, u64::saturating_mul);
            if matches!(origin, Origin::Mxfp4 { .. }) { count / 32 * 17 } else { count }
        };
        self.least_weights().map(bytes).fold(0, u64::saturating_add)
    }

    fn weight(&self, source: Source, layer: Option<usize>, shape: Vec<usize>) -> Weight {
        let Source { part, from, change, half, is_transposed } = source;
        let (name, from) = match layer {
            Some(index) => (name_in_layer(index, part), format!("layers.{index}.{from}")),
            None => (part.into(), from.into()),
        };
        if is_transposed && self.is_mxfp4 {
            let origin = Origin::Mxfp4 { name: from, is_interleaved: part.contains("gate_up") };
            return Weight { name, shape, origin };
        }
        let mut saved = Vec::from_iter(shape.iter().rev().copied());
        let names = match from.contains('*') {
            true => (0..saved.remove(0)).map(|it| from.replace('*', &it.to_string())).collect(),
            false => vec![from],
        };
        if half.is_some() {
            *saved.iter_mut().nth_back(1).expect("only matrices are fused") *= 2;
        }
        // A convolution is saved with a dimension for its one input channel.
        if part.contains("conv1d") {
            saved.insert(1, 1);
        }
        let mut rows = self.architecture.layers[layer.unwrap_or(0)].mixer.head_width();
        if is_transposed {
            saved.swap(1, 2);
            rows = saved[1];
        }
        Weight { name, shape, origin: Origin::Saved { names, shape: saved, half, change, rows } }
    }
}
