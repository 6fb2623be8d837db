//! What is chosen for a new cluster whose operator names only a model: its weights' format, its draft model,
//! and its context.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gguf::Gguf;
use tokenizer::Vocabulary;

use crate::context::context_tokens;
use crate::drafters::{model_bytes, translated};
use crate::memory::Memory;
use crate::models::{WeightsFormat, hub_settings, unusable};

/// A draft model helps only if it is several times quicker than its target.
const LEAST_SIZE_RATIO: u64 = 3;
/// The draft model for a target that has no small sibling, which is translated to the target's vocabulary.
const GENERAL_DRAFTER: &str = "HuggingFaceTB/SmolLM2-135M-Instruct";
/// It agrees less often than a sibling, so its target must be twenty times as large.
const GENERAL_FROM_BYTES: u64 = 2_800_000_000;
/// One chat may take this share of the memory that the weights leave. An anchor holds at least two
/// chats, and copies of other anchors' as well.
const CHATS_IN_FREE_MEMORY: u64 = 16;

/// A small model that drafts for one family.
struct Sibling {
    /// GGUF's names for the targets' architectures.
    families: &'static [&'static str],
    /// How many tokens the targets have, if GGUF's name stands for models with different vocabularies.
    tokens: Option<usize>,
    name: &'static str,
    /// About the size of its conversion.
    megabytes: u64,
}

const SIBLINGS: &[Sibling] = &[
    sibling(&["llama"], Some(49_152), GENERAL_DRAFTER, 140),
    sibling(&["llama"], Some(128_256), "meta-llama/Llama-3.2-1B-Instruct", 1250),
    sibling(&["granite", "granitemoe"], None, "ibm-granite/granite-3.1-1b-a400m-instruct", 1350),
    sibling(&["qwen2"], None, "Qwen/Qwen2.5-0.5B-Instruct", 500),
    sibling(&["qwen3", "qwen3moe"], None, "Qwen/Qwen3-0.6B", 610),
    sibling(&["qwen35", "qwen35moe"], None, "Qwen/Qwen3.5-0.8B", 770),
    sibling(&["gemma3"], None, "google/gemma-3-270m-it", 280),
    sibling(&["mistral3"], None, "mistralai/Ministral-3-3B-Instruct-2512-BF16", 3470),
];

const fn sibling(
    families: &'static [&'static str],
    tokens: Option<usize>,
    name: &'static str,
    megabytes: u64,
) -> Sibling {
    Sibling { families, tokens, name, megabytes }
}

/// Replaces a new cluster's `model` with the file to load, of which this machine is to hold so many `copies`. A
/// checkpoint is converted to the format that suits its size. This says which that is, and why.
pub fn convert(model: &mut PathBuf, copies: usize) -> Result<WeightsFormat> {
    let settings =
        hub::Settings { rounding: None, ..hub_settings(WeightsFormat::EightBit, copies) };
    let file = hub::resolve(model, &settings)
        .with_context(|| format!("cannot use --model {}", model.display()))?;
    let format = WeightsFormat::of(&file);
    if !model.as_os_str().to_string_lossy().ends_with(".gguf") && file != *model {
        eprintln!("{}", reason_for(format));
    }
    *model = file;
    Ok(format)
}

fn reason_for(format: WeightsFormat) -> String {
    let billions = hub::Rounding::LARGE_MODEL_WEIGHTS / 1_000_000_000;
    match format {
        WeightsFormat::EightBit => format!(
            "Chose 8-bit weights, which are the more exact. 4-bit ones are chosen only for a model with over {billions} \
             billion weights that are not in MXFP4. `--weights-format 4-bit` would nearly halve the memory."
        ),
        WeightsFormat::FourBit => format!(
            "Chose 4-bit weights, because the model has over {billions} billion. They take little over half the memory \
             and are quicker to read, but `--weights-format 8-bit` is more exact. Other commands that name this model, \
             such as `generate`, need `--weights-format 4-bit` to give this cluster's text."
        ),
    }
}

/// Fetches a draft model for the `target` file that was `given` by a name on the hub, and says what it chose.
/// Drafts are never needed, so a failure is only reported. A model that was given by its path gets none,
/// since its operator may want no download.
pub fn draft_model(given: &Path, target: &Path) -> Option<PathBuf> {
    hub::repository(given)?;
    let fetch = |name: &str| {
        let file = hub::resolve(name.as_ref(), &hub_settings(WeightsFormat::EightBit, 1))?;
        translated(&file, target, None)
    };
    let (chosen, report) = choose_draft_model(target, model_bytes(target), fetch);
    eprintln!("{report}");
    chosen
}

fn choose_draft_model(
    target: &Path,
    target_bytes: u64,
    fetch: impl FnOnce(&str) -> Result<PathBuf>,
) -> (Option<PathBuf>, String) {
    let sibling = || {
        let file = Gguf::open(target).ok()?;
        let family = file.get(gguf::ARCHITECTURE, |it| it.as_str())?;
        sibling_of(family, Vocabulary::read(&file).ok()?.size(), target_bytes)
    };
    let general = (target_bytes >= GENERAL_FROM_BYTES).then_some(GENERAL_DRAFTER);
    let Some(name) = sibling().or(general) else {
        return (None, "No much smaller model is known, so no draft model was chosen.".into());
    };
    let fetched = fetch(name);
    let report = match &fetched {
        Ok(_) => format!("Chose {name} as the draft model. --draft-model gives another."),
        Err(error) => {
            format!("Going on with no draft model, since {name} cannot be used: {error:#}")
        }
    };
    (fetched.ok(), report)
}

fn sibling_of(family: &str, tokens: usize, target_bytes: u64) -> Option<&'static str> {
    let fits = |it: &&Sibling| {
        it.families.contains(&family)
            && it.tokens.is_none_or(|own| own == tokens)
            && it.megabytes * 1_000_000 * LEAST_SIZE_RATIO <= target_bytes
    };
    SIBLINGS.iter().find(fits).map(|it| it.name)
}

/// The value of `--context-mib` for a new cluster, if this machine is to hold so many `copies` of `target`.
/// It says what context that gives.
pub fn context_mib(target: &Path, copies: usize) -> Result<u32> {
    let free = (Memory::measure().total / copies.max(1) as u64).saturating_sub(model_bytes(target));
    let mib = u32::try_from((free / CHATS_IN_FREE_MEMORY) >> 20).unwrap_or(u32::MAX);
    let tokens = context_tokens(target, mib).with_context(|| unusable(target))?;
    eprintln!("A chat may have {tokens} tokens, reply included.");
    Ok(mib)
}

#[cfg(test)]
mod tests {
    use gguf_rs_lib::builder::GGUFBuilder;
    use gguf_rs_lib::format::{MetadataArray, MetadataValue};

    use super::*;

    const GB: u64 = 1_000_000_000;

    /// A model with no weights, and one ordinary token.
    fn model(folder: &Path, family: &str) -> PathBuf {
        let text = |it: &str| MetadataValue::String(it.into());
        let array = |values: [MetadataValue; 2]| {
            let array = MetadataArray::new(values[0].value_type(), values.into());
            MetadataValue::Array(array.unwrap().into())
        };
        let path = folder.join(family);
        GGUFBuilder::new()
            .add_metadata(gguf::ARCHITECTURE, text(family))
            .add_metadata("tokenizer.ggml.model", text("gpt2"))
            .add_metadata("tokenizer.ggml.tokens", array(["<end>", "yes"].map(text)))
            .add_metadata("tokenizer.ggml.token_type", array([3, 1].map(MetadataValue::I32)))
            .add_metadata("tokenizer.ggml.eos_token_id", MetadataValue::U32(0))
            .build_to_file(&path)
            .unwrap();
        path
    }

    #[test]
    fn a_sibling_is_chosen_if_it_can_be_fetched_and_a_large_target_with_none_gets_a_stranger() {
        let folder = tempfile::tempdir().unwrap();
        let [qwen, lone] = ["qwen3", "smollm3"].map(|family| model(folder.path(), family));
        for (target, name) in [(&qwen, "Qwen/Qwen3-0.6B"), (&lone, GENERAL_DRAFTER)] {
            let (chosen, report) = choose_draft_model(target, 8 * GB, |name| Ok(name.into()));
            assert!(chosen == Some(name.into()) && report.contains(name), "{report}");
            let (chosen, report) = choose_draft_model(target, 8 * GB, |_| anyhow::bail!("403"));
            assert!(chosen.is_none() && report.contains("403"), "{report}");
            assert!(choose_draft_model(target, GB, |_| panic!("it is fetched")).0.is_none());
        }
    }

    #[test]
    fn the_vocabulary_tells_apart_the_families_that_gguf_calls_llama() {
        let sibling = |tokens| sibling_of("llama", tokens, 8 * GB);
        assert!(sibling(49_152).unwrap().contains("SmolLM2"));
        assert!(sibling(128_256).unwrap().contains("Llama-3.2"));
        assert_eq!(sibling(32_768), None);
    }
}
