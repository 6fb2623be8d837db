//! GGUF files of the families that have Llama's tensors, with the keys that llama.cpp's converter writes.

use gguf_rs_lib::format::GGUFTensorType;
use gguf_rs_lib::format::MetadataValue::{F32, I32, String, U32};
use model::{Model, Token};

use crate::files::{Recipe, VOCABULARY, array};
use crate::load;

pub(crate) const LIKE_LLAMA: [&str; 4] = ["smollm3", "granite", "granitemoe", "mistral3"];

pub(crate) fn like_llama(family: &str, formats: &[GGUFTensorType]) -> Recipe {
    let mut this = Recipe::new("llama", formats);
    this.tensors.remove("rope_freqs.weight");
    if family == "granitemoe" {
        this = this.with_experts("llama");
    }
    let keys = match family {
        "smollm3" => {
            // Only the fourth layer has no RoPE.
            for (name, tensor) in this.tensors.clone() {
                this.tensors
                    .insert(name.replace("blk.0", "blk.2").replace("blk.1", "blk.3"), tensor);
            }
            vec![("block_count", U32(4))]
        }
        "mistral3" => vec![
            ("rope.scaling.type", String("yarn".into())),
            ("rope.scaling.factor", F32(16.0)),
            ("rope.scaling.original_context_length", U32(32)),
            ("rope.scaling.yarn_log_multiplier", F32(1.0)),
            ("attention.temperature_scale", F32(0.2)),
        ],
        _ => vec![
            ("attention.scale", F32(0.1)),
            ("embedding_scale", F32(3.0)),
            ("residual_scale", F32(0.22)),
            ("logit_scale", F32(1.5)),
        ],
    };
    let renamed =
        this.metadata.into_iter().map(|(key, value)| (key.replace("llama", family), value));
    let own = keys.into_iter().map(|(key, value)| (format!("{family}.{key}"), value));
    this.metadata = renamed.chain(own).collect();
    this.metadata.insert("general.architecture".into(), String(family.into()));
    this
}

#[test]
fn ministrals_and_granites_own_markers_read_as_the_usual_ones_in_those_families_alone() {
    let texts = |mut recipe: Recipe| {
        let spellings = ["<unk>", "<s>", "</s>", "[THINK]", "[/THINK]", "<|tool_call|>"];
        let words = (spellings.len()..VOCABULARY).map(|id| (format!("x{id}"), 1));
        let (tokens, types): (Vec<_>, Vec<_>) =
            (spellings.into_iter().map(|it| (it.into(), 3)).chain(words))
                .map(|(spelling, kind)| (String(spelling), I32(kind)))
                .unzip();
        recipe.metadata.insert("tokenizer.ggml.tokens".into(), array(tokens));
        recipe.metadata.insert("tokenizer.ggml.token_type".into(), array(types));
        let tokenizer = load(recipe.write().path()).tokenizer();
        [3, 4, 5].map(|id| tokenizer.bytes(Token(id)).to_vec()).concat()
    };
    let formats = [GGUFTensorType::Q8_0];
    assert_eq!(texts(like_llama("mistral3", &formats)), b"<think></think>");
    assert_eq!(texts(like_llama("granite", &formats)), b"<tool_call>");
    assert_eq!(texts(Recipe::new("llama", &formats)), b"");
}
