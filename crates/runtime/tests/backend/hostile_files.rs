//! No model file can make the loader hang or exhaust memory, or have NaN served as text.

use std::num::NonZero;

use draftmesh_runtime::{CpuDraft, CpuTarget, Hardware, InstructionSet, Settings};
use gguf_rs_lib::format::GGUFTensorType::{F16, F32, MXFP4, Q4_0, Q8_0};
use gguf_rs_lib::format::MetadataValue;
use half::f16;
use model::{Chat, DraftModel, Finish, Message, Model, Role};

use crate::files::{Recipe, VOCABULARY, array};
use crate::gpt_oss_and_gemma4::{MODELS, recipe, using_all_experts};
use crate::loading::refusal;
use crate::one_thread;

fn chat() -> Chat {
    let messages = vec![Message::new(Role::User, "the")];
    Chat { max_tokens: Some(3), ignore_eos: true, ..Chat::new(messages) }
}

#[test]
fn any_number_in_the_metadata_may_be_absurd() {
    let usual = ["qwen3moe", "gemma3"].map(|family| Recipe::new(family, &[Q4_0]));
    for mut recipe in usual.into_iter().chain(MODELS.map(|model| recipe(model, &[Q4_0]))) {
        // Without this key, nothing in the metadata contradicts a huge `key_length`.
        recipe.metadata.retain(|key, _| !key.contains(".attention.value_length"));
        for (key, usual) in recipe.metadata.clone() {
            let absurd = match usual {
                MetadataValue::U32(_) => [0, 1 << 20, u32::MAX - 31].map(MetadataValue::U32),
                MetadataValue::F32(_) => [1e-44, f32::INFINITY, f32::NAN].map(MetadataValue::F32),
                _ => continue,
            };
            for value in absurd {
                recipe.metadata.insert(key.clone(), value);
                let file = recipe.write();
                if let Ok(mut model) =
                    CpuTarget::load(file.path(), &Settings::default(), one_thread())
                {
                    let request = chat().prepare(&*model.tokenizer(), 256, 0).unwrap();
                    model::generate(&mut model, &request);
                }
            }
            recipe.metadata.insert(key, usual);
        }
    }
}

#[test]
fn a_kv_cache_out_of_proportion_to_the_weights_is_refused_even_if_the_tensors_agree() {
    let mut recipe = Recipe::new("qwen2", &[Q4_0]);
    for key in ["head_count", "head_count_kv"] {
        recipe.metadata.insert(format!("qwen2.attention.{key}"), MetadataValue::U32(2048));
    }
    for (name, (shape, _)) in &mut recipe.tensors {
        match name.split('.').nth(2) {
            Some("attn_q" | "attn_k" | "attn_v") => *shape.last_mut().unwrap() = 2048 * 32,
            Some("attn_output") => shape[0] = 2048 * 32,
            _ => {}
        }
    }
    assert!(refusal(&recipe).contains("bytes of KV cache a token"));
}

#[test]
fn a_huge_token_or_vocabulary_is_refused() {
    for (count, length, named) in [(VOCABULARY, 1001, "a token of"), (5000, 900, "a vocabulary of")]
    {
        let mut recipe = Recipe::new("llama", &[Q4_0]);
        let spellings = (0..count).map(|id| MetadataValue::String(format!("{id:0length$}")));
        recipe.metadata.insert("tokenizer.ggml.tokens".into(), array(spellings.collect()));
        let types = vec![MetadataValue::I32(3); count];
        recipe.metadata.insert("tokenizer.ggml.token_type".into(), array(types));
        assert!(refusal(&recipe).contains(named), "{}", refusal(&recipe));
    }
}

#[test]
fn a_nan_in_any_tensor_ends_the_reply_with_an_error_and_silences_the_draft_model() {
    assert_nans_are_noticed(Recipe::new("qwen3", &[Q8_0, F16]), |_| true);
}

#[test]
fn so_does_a_nan_in_gpt_oss_or_in_gemma_4() {
    for model in MODELS {
        // Each NaN is in the first expert, which must be among those that are used.
        let recipe = using_all_experts(model, &[Q8_0]);
        assert_nans_are_noticed(recipe, |name| {
            name.starts_with("blk.1.") || name.contains("_proj")
        });
    }
}

fn assert_nans_are_noticed(mut recipe: Recipe, is_tried: impl Fn(&str) -> bool) {
    for (name, (_, kind)) in recipe.tensors.clone() {
        // The first row of the embedding belongs to a token that is not in the chat.
        if name == "token_embd.weight" || !is_tried(&name) {
            continue;
        }
        let nan = match kind {
            F32 => f32::NAN.to_le_bytes().into(),
            MXFP4 => vec![u8::MAX],
            _ => f16::NAN.to_le_bytes().into(),
        };
        recipe.overwrites = [(name.clone(), nan)].into();
        let file = recipe.write();
        for instructions in InstructionSet::available() {
            let hardware = Hardware { threads: NonZero::<u16>::MIN, instructions };
            let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
            let request = chat().prepare(&*model.tokenizer(), 256, 0).unwrap();
            let reply = model::generate(&mut model, &request);
            assert_eq!((reply.finish, &*reply.text), (Finish::InvalidLogits, ""), "{name}");

            let mut draft_model = CpuDraft::load(file.path(), hardware).unwrap();
            draft_model.prefill(0, &request.prompt);
            assert_eq!(draft_model.draft(&[Vec::new()], &mut request.sampling.into()), [[]]);
        }
    }
}
