//! A GGUF file, loaded.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use llama_cpp_2::llama_backend::LlamaBackend;
use llama_cpp_2::model::LlamaModel;
use llama_cpp_2::model::params::LlamaModelParams;
use llama_cpp_2::{LogOptions, send_logs_to_tracing};
use model::{Fingerprint, Tokenizer};

use crate::Error;
use crate::vocabulary::Vocabulary;

pub(crate) static BACKEND: LazyLock<LlamaBackend> = LazyLock::new(|| {
    send_logs_to_tracing(LogOptions::default());
    LlamaBackend::init().expect("only this starts llama.cpp")
});

/// A model's weights and vocabulary. Clones share them.
#[derive(Clone)]
pub struct Weights {
    pub(crate) model: &'static LlamaModel,
    pub(crate) vocabulary: Arc<Vocabulary>,
    /// Of the whole file, so that anchors notice if one copy has a flipped bit.
    pub(crate) digest: Fingerprint,
}

impl Weights {
    /// Loads a file for the rest of the process's life: every cache borrows its weights, and a node
    /// never changes its model.
    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::load_with(path, None)
    }

    /// The same, with a chat template in place of the file's own.
    pub fn load_with(path: &Path, template: Option<&str>) -> Result<Self, Error> {
        let digest = digest(path)?;
        let parameters = LlamaModelParams::default().with_n_gpu_layers(0);
        let model = LlamaModel::load_from_file(&BACKEND, path, &parameters);
        let model = &*Box::leak(Box::new(model.map_err(|_| Error::Damaged)?));
        if model.is_recurrent() || model.is_hybrid() {
            return Err(Error::Recurrent);
        }
        Ok(Self { model, vocabulary: Arc::new(Vocabulary::new(model, template)), digest })
    }

    /// The model's own vocabulary and chat template.
    pub fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.vocabulary.clone()
    }

    /// The longest text that the model was trained on.
    pub(crate) fn context_tokens(&self) -> usize {
        self.model.n_ctx_train() as usize
    }
}

fn digest(path: &Path) -> Result<Fingerprint, Error> {
    let file = File::open(path).map_err(Error::Unreadable)?;
    let mut magic = Vec::new();
    (&file).take(4).read_to_end(&mut magic).map_err(Error::Unreadable)?;
    if magic != b"GGUF" {
        return Err(Error::NotGguf);
    }
    Ok(blake3::Hasher::new().update_reader(file).map_err(Error::Unreadable)?.finalize().into())
}
