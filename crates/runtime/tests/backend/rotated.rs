//! Models whose weights are rotated, as converted ones are.

use std::num::NonZero;

use draftmesh_runtime::{CpuTarget, Hardware, InstructionSet, Settings};
use gguf_rs_lib::format::GGUFTensorType::{self, F32, I8, Q8_0};
use gguf_rs_lib::format::MetadataValue;
use half::bf16;

use crate::files::{FAMILIES, Recipe};
use crate::invariance::run_random_passes;
use crate::loading::refusal;
use crate::{bits, load, logits_after, random_text};

/// A model whose widths are not whole blocks of 256. Qwen's products are still cut into slices.
fn uneven(family: &str, kind: GGUFTensorType) -> Recipe {
    let mut recipe = Recipe::new(family, &[kind]);
    let (more_width, more_hidden) = (64, if family == "qwen2" { 96 } else { 192 });
    for (key, value) in &mut recipe.metadata {
        match value {
            MetadataValue::U32(size) if key.ends_with("embedding_length") => {
                *size += more_width as u32
            }
            MetadataValue::U32(size) if key.ends_with("feed_forward_length") => {
                *size += more_hidden as u32
            }
            _ => {}
        }
    }
    for (name, (shape, _)) in &mut recipe.tensors {
        let more = match name.rsplit('.').nth(1).unwrap().trim_end_matches("_exps") {
            _ if name.ends_with("bias") => continue,
            "rope_freqs" | "attn_q_norm" | "attn_k_norm" => continue,
            "ffn_gate" | "ffn_up" => [more_width, more_hidden],
            "ffn_down" => [more_hidden, more_width],
            "attn_output" => [0, more_width],
            _ => [more_width, 0],
        };
        shape.iter_mut().zip(more).for_each(|(size, more)| *size += more);
    }
    recipe
}

#[test]
fn every_family_has_nearly_the_logits_of_its_unrotated_weights() {
    for family in FAMILIES {
        let [rotated, plain] = [I8, F32].map(|kind| {
            let mut recipe = uneven(family, kind);
            // With every expert in use, rounding cannot change which are chosen.
            if let Some(count) = recipe.metadata.get("qwen3moe.expert_count").cloned() {
                recipe.metadata.insert("qwen3moe.expert_used_count".into(), count);
            }
            logits_after(&mut load(recipe.write().path()), &random_text(5, 70), 0)
        });
        let squares = rotated.iter().zip(&plain).map(|(left, right)| (left.1 - right.1).powi(2));
        let difference = (squares.sum::<f32>() / plain.len() as f32).sqrt();
        // Both files round weights and activations, and the logits have a deviation of about 1.
        assert!(difference < 0.1, "{family}: {difference}");
    }
}

#[test]
fn any_batch_tree_instruction_set_and_number_of_threads_gives_the_logits_of_the_text_run_alone() {
    for family in FAMILIES {
        let file = uneven(family, I8).with_int8_cache().write();
        let mut alone = load(file.path());
        let sets = InstructionSet::available().into_iter().chain(InstructionSet::named("amx"));
        for (instructions, threads) in sets.zip(2..) {
            let hardware = Hardware { threads: NonZero::new(threads).unwrap(), instructions };
            let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
            run_random_passes(&mut model, threads.into(), |text, logits| {
                let expected = logits_after(&mut alone, text, 0);
                assert!(bits(logits) == bits(&expected), "{family}, {hardware}");
            });
        }
    }
}

/// Anchors with different processors or releases can share a cluster only while this test passes.
#[test]
fn the_logits_are_the_same_on_every_machine() {
    let mut digest = blake3::Hasher::new();
    for family in FAMILIES {
        let mut model = load(uneven(family, I8).write().path());
        let logits = logits_after(&mut model, &random_text(1, 300), 0);
        digest.update(
            format!("{:?}", Vec::from_iter(bits(&logits).iter().map(|it| it.1))).as_bytes(),
        );
    }
    assert_eq!(&digest.finalize().to_hex()[..16], "d633ae41bd3f0958");
}

#[test]
fn weights_that_would_overflow_with_avx2_and_a_mix_with_other_types_are_refused() {
    let mut recipe = Recipe::new("llama", &[I8]);
    for scale_and_quants in [vec![0, 0, 64, 65], vec![0, 0, 120, 0, 0, 0, 120, 0]] {
        recipe.overwrites.insert("output.weight".into(), [scale_and_quants, vec![0; 32]].concat());
        assert!(refusal(&recipe).contains("out of range"));
    }
    assert!(refusal(&Recipe::new("llama", &[I8, Q8_0])).contains("a mix of the type I8"));
}

#[test]
fn a_nan_in_a_scale_reaches_the_logits() {
    for name in ["blk.0.attn_v.weight", "blk.1.ffn_up.weight", "blk.1.ffn_down.weight"] {
        let mut recipe = Recipe::new("llama", &[I8]).with_int8_cache();
        recipe.overwrites.insert(name.into(), bf16::NAN.to_le_bytes().into());
        let logits = logits_after(&mut load(recipe.write().path()), &random_text(0, 3), 0);
        assert!(logits[0].1.is_nan(), "{name}");
    }
}
