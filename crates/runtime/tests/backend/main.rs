//! The backend, on SmolLM2-135M-Instruct and on small random models of every family and format.

mod draft_model;
mod files;
mod fingerprints;
mod gpt_oss_and_gemma4;
mod hostile_files;
mod hybrid_files;
mod invariance;
mod llama_like_files;
mod loading;
mod recurrent;
mod reference;
mod rotated;
mod small_model;
mod translated;

use std::num::NonZero;
use std::path::Path;

use draftmesh_runtime::{CpuTarget, Hardware, Settings};
use model::{Model, Scores, Segment, Token, block_table};

use crate::files::Recipe;

fn one_thread() -> Hardware {
    Hardware::new(NonZero::<u16>::MIN)
}

fn load(path: &Path) -> CpuTarget {
    CpuTarget::load(path, &Settings::default(), one_thread()).unwrap()
}

/// The logits after `text`, of which the first `cached` tokens are already in the first blocks.
fn logits_after(model: &mut dyn Model, text: &[Token], cached: usize) -> Scores {
    let (blocks, tokens) = (block_table(model, 0, text.len()), text[cached..].to_vec());
    model.forward(&[Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true }]);
    model.logits(0, None).by_token()
}

/// Ordinary tokens of the random models, fixed by `seed`.
fn random_text(seed: u64, length: usize) -> Vec<Token> {
    let token =
        |index| Token(3 + model::noise::hash(seed, index) as u32 % (files::VOCABULARY as u32 - 3));
    (0..length as u64).map(token).collect()
}

fn bits(logits: &Scores) -> Vec<(Token, u32)> {
    assert!(logits.iter().all(|(_, logit)| logit.is_finite()));
    logits.iter().map(|&(token, logit)| (token, logit.to_bits())).collect()
}
