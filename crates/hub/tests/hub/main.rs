//! Conversions of tiny random checkpoints, and downloads from a mock hub.

mod cache;
mod checkpoints;
mod downloads;
mod exact;
mod families;
mod folders;
mod four_bits;
mod gpt_oss_and_gemma4;
mod mock;
mod qwen35;
mod qwen35_shapes;
mod smaller;
mod special_tokens;
mod tokenizers;

use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use draftmesh_hub::{Rounding, Settings};
use model::{Model, Scores, Segment, Token, block_table};
use runtime::{CpuTarget, Hardware};

/// Settings with a cache of their own in `folder`, and no hub.
fn offline(folder: &Path) -> Settings {
    Settings {
        endpoint: String::new(),
        token: None,
        downloads: Some(folder.join("hub")),
        assets: Some(folder.join("assets")),
        is_offline: true,
        uses_symlinks: true,
        timeout: Duration::from_secs(120),
        metadata_timeout: Duration::from_secs(120),
        longest_wait: Duration::from_secs(120),
        memory: None,
        rounding: Some(Rounding::EightBits),
    }
}

fn load(file: &Path) -> CpuTarget {
    CpuTarget::load(file, &Default::default(), Hardware::new(NonZero::<u16>::MIN)).unwrap()
}

fn logits_after(mut model: CpuTarget, text: &[Token]) -> Scores {
    let (blocks, tokens) = (block_table(&model, 0, text.len()), text.to_vec());
    model.forward(&[Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: true }]);
    model.logits(0, None).by_token()
}

/// How far the first numbers that were `found` are from the `expected` ones, as a share of their size.
fn relative_error(found: impl IntoIterator<Item = f32>, expected: &[f32]) -> f32 {
    let errors = found.into_iter().zip(expected).map(|(found, expected)| found - expected);
    let squares: f32 = expected.iter().map(|logit| logit * logit).sum();
    (errors.map(|error| error * error).sum::<f32>() / squares).sqrt()
}
