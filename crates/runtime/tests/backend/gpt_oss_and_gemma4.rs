//! Files of gpt-oss and of Gemma 4, with the keys and the tensors that llama.cpp's converter writes.

use gguf_rs_lib::format::GGUFTensorType::{self, F32, I8, MXFP4, Q4_0, Q8_0};
use gguf_rs_lib::format::MetadataValue::{self, Bool, U32};

use crate::files::{EXPERTS, Recipe, VOCABULARY, array};
use crate::loading::refusal;
use crate::{bits, load, logits_after, random_text};

/// A family, and what tells one of its models from the other.
pub(crate) const MODELS: [&str; 3] = ["gpt-oss", "gemma4", "gemma4-experts"];
const WIDTH: usize = 256;

/// One of the [`MODELS`]. Its matrices take their types from `formats` in turn.
pub(crate) fn recipe(model: &str, formats: &[GGUFTensorType]) -> Recipe {
    let mut recipe = match model {
        "gpt-oss" => gpt_oss(),
        _ => gemma4(model == "gemma4-experts"),
    };
    let matrices =
        recipe.tensors.iter_mut().filter(|(name, it)| architecture::is_quantized(name, &it.0));
    for ((name, (_, kind)), &format) in matrices.zip(formats.iter().cycle()) {
        let is_mxfp4 = model == "gpt-oss" && name.contains("exps") && format != I8;
        *kind = if is_mxfp4 { MXFP4 } else { format };
    }
    recipe
}

/// The same, but every token uses every expert, so that rounding cannot change which are chosen.
pub(crate) fn using_all_experts(model: &str, formats: &[GGUFTensorType]) -> Recipe {
    let (mut recipe, family) = (recipe(model, formats), model.trim_end_matches("-experts"));
    if let Some(count) = recipe.metadata.get(&format!("{family}.expert_count")).cloned() {
        recipe.metadata.insert(format!("{family}.expert_used_count"), count);
    }
    recipe
}

/// Begins with the keys and the tensors of another family's model.
fn renamed(mut recipe: Recipe, from: &str, to: &str) -> Recipe {
    recipe.metadata =
        recipe.metadata.into_iter().map(|(key, it)| (key.replace(from, to), it)).collect();
    recipe.metadata.insert("general.architecture".into(), MetadataValue::String(to.into()));
    recipe
}

fn floats(values: impl IntoIterator<Item = f32>) -> Vec<u8> {
    values.into_iter().flat_map(f32::to_le_bytes).collect()
}

fn gpt_oss() -> Recipe {
    let mut recipe =
        renamed(Recipe::new("qwen2", &[Q8_0]).with_experts("qwen2"), "qwen2", "gpt-oss");
    for (key, value) in [
        ("attention.sliding_window", U32(40)),
        ("rope.scaling.type", MetadataValue::String("yarn".into())),
        ("rope.scaling.factor", MetadataValue::F32(32.0)),
        ("rope.scaling.original_context_length", U32(512)),
    ] {
        recipe.metadata.insert(format!("gpt-oss.{key}"), value);
    }
    for layer in 0..2 {
        recipe.tensors.remove(&format!("blk.{layer}.ffn_norm.weight"));
        for (part, shape) in [
            ("post_attention_norm.weight", vec![WIDTH]),
            ("attn_sinks.weight", vec![8]),
            ("attn_output.bias", vec![WIDTH]),
            ("ffn_gate_inp.bias", vec![EXPERTS]),
            ("ffn_gate_exps.bias", vec![WIDTH, EXPERTS]),
            ("ffn_up_exps.bias", vec![WIDTH, EXPERTS]),
            ("ffn_down_exps.bias", vec![WIDTH, EXPERTS]),
        ] {
            recipe.tensors.insert(format!("blk.{layer}.{part}"), (shape, F32));
        }
        // Each sink has another weight, from next to none to nearly all.
        let sinks = (0..8).map(|head| head as f32);
        recipe.overwrites.insert(format!("blk.{layer}.attn_sinks.weight"), floats(sinks));
    }
    recipe
}

/// The model that has no experts shares keys and has embeddings for each layer, as the small ones do.
fn gemma4(has_experts: bool) -> Recipe {
    const IS_LOCAL: [bool; 4] = [true, false, true, false];
    const OWN_WIDTH: usize = 256;
    let mut recipe = renamed(Recipe::new("gemma3", &[Q8_0]), "gemma3", "gemma4");
    recipe.metadata.retain(|key, _| !key.contains("rope.scaling"));
    recipe.tensors.retain(|name, _| !name.starts_with("blk."));
    let kv_heads = IS_LOCAL.map(|is_local| if is_local { 2 } else { 1 });
    let hidden = if has_experts { [256; 4] } else { [256, 256, 512, 512] };
    let mut keys = vec![
        ("block_count", U32(4)),
        ("attention.sliding_window_pattern", array(IS_LOCAL.map(Bool).into())),
        ("attention.head_count_kv", array(kv_heads.map(|it| U32(it as u32)).into())),
        ("feed_forward_length", array(hidden.map(|it| U32(it as u32)).into())),
        ("attention.key_length_swa", U32(32)),
        ("attention.value_length_swa", U32(32)),
        ("rope.dimension_count", U32(64)),
        ("rope.dimension_count_swa", U32(32)),
        ("rope.freq_base_swa", MetadataValue::F32(1e4)),
        ("final_logit_softcapping", MetadataValue::F32(3.0)),
        ("attention.shared_kv_layers", U32(if has_experts { 0 } else { 2 })),
        ("embedding_length_per_layer_input", U32(if has_experts { 0 } else { OWN_WIDTH as u32 })),
    ];
    let mut add =
        |name: &str, shape: &[usize]| recipe.tensors.insert(name.into(), (shape.into(), F32));
    add("rope_freqs.weight", &[32]);
    let divisors = (0..32).map(|pair| if pair < 8 { 1.0 } else { 1e30 });
    recipe.overwrites.insert("rope_freqs.weight".into(), floats(divisors));
    if has_experts {
        let sizes =
            [("expert_count", 8), ("expert_used_count", 6), ("expert_feed_forward_length", 256)];
        keys.extend(sizes.map(|(key, size)| (key, U32(size))));
    } else {
        add("per_layer_token_embd.weight", &[4 * OWN_WIDTH, VOCABULARY]);
        add("per_layer_model_proj.weight", &[WIDTH, 4 * OWN_WIDTH]);
        add("per_layer_proj_norm.weight", &[OWN_WIDTH]);
    }
    for (layer, is_local) in IS_LOCAL.into_iter().enumerate() {
        let mut add = |part: &str, shape: &[usize]| add(&format!("blk.{layer}.{part}"), shape);
        let (head, mut norms) = (
            if is_local { 32 } else { 64 },
            vec!["attn_norm", "post_attention_norm", "ffn_norm", "post_ffw_norm"],
        );
        add("layer_output_scale.weight", &[1]);
        add("attn_q.weight", &[WIDTH, 8 * head]);
        add("attn_k.weight", &[WIDTH, kv_heads[layer] * head]);
        if is_local || !has_experts {
            add("attn_v.weight", &[WIDTH, kv_heads[layer] * head]);
        }
        add("attn_output.weight", &[8 * head, WIDTH]);
        add("attn_q_norm.weight", &[head]);
        add("attn_k_norm.weight", &[head]);
        // Queries are not scaled, so this norm keeps the scores small, as it does in the real models.
        let small = vec![(head as f32).sqrt().recip(); head];
        recipe.overwrites.insert(format!("blk.{layer}.attn_k_norm.weight"), floats(small));
        add("ffn_gate.weight", &[WIDTH, hidden[layer]]);
        add("ffn_up.weight", &[WIDTH, hidden[layer]]);
        add("ffn_down.weight", &[hidden[layer], WIDTH]);
        if has_experts {
            norms.extend(["pre_ffw_norm_2", "post_ffw_norm_1", "post_ffw_norm_2"]);
            add("ffn_gate_inp.weight", &[WIDTH, 8]);
            add("ffn_gate_inp.scale", &[WIDTH]);
            add("ffn_down_exps.scale", &[8]);
            add("ffn_gate_up_exps.weight", &[WIDTH, 2 * 256, 8]);
            add("ffn_down_exps.weight", &[256, WIDTH, 8]);
            // The router's input is divided by 16. Its scores must differ, or rounding would decide its choice.
            recipe
                .overwrites
                .insert(format!("blk.{layer}.ffn_gate_inp.scale"), floats([32.0; WIDTH]));
        } else {
            norms.push("post_norm");
            add("inp_gate.weight", &[WIDTH, OWN_WIDTH]);
            add("proj.weight", &[OWN_WIDTH, WIDTH]);
        }
        for norm in norms {
            add(&format!("{norm}.weight"), &[WIDTH]);
        }
    }
    recipe.metadata.extend(keys.into_iter().map(|(key, it)| (format!("gemma4.{key}"), it)));
    recipe
}

/// A ledger is tied to its model's id.
#[test]
fn each_keeps_its_model_ids() {
    let found = MODELS.map(|model| {
        [recipe(model, &[Q4_0, Q8_0]), recipe(model, &[I8]).with_int8_cache()]
            .map(|recipe| model::model_id(&mut load(recipe.write().path())).to_string())
    });
    assert_eq!(
        found,
        [
            ["d2961105b7fce99fc53a4535ff9a2c07", "e3bd6d226afdebd142fc9447e89d43fd"],
            ["5061e74dd6b07e94e59f2d7135651b8e", "3036c1824aa1d0d2214e902b8c2ed470"],
            ["c49d25a1fd4b0c5ce1b9a755f3611102", "d66484b61505f91653c1d78e89243aac"]
        ]
    );
}

#[test]
fn mxfp4_gives_the_bits_of_the_same_weights_in_q8_0() {
    const LEVELS: [i8; 16] = [0, 1, 2, 3, 4, 6, 8, 12, 0, -1, -2, -3, -4, -6, -8, -12];
    // This model's `ffn_down` is cut into slices, and has an odd number of blocks in a row.
    let [mut narrow, mut wide] = [MXFP4, Q8_0].map(|kind| {
        let mut recipe = Recipe::new("qwen2", &[kind]);
        recipe.metadata.insert("qwen2.feed_forward_length".into(), U32(4352 + 32));
        let sizes = recipe.tensors.values_mut().flat_map(|(shape, _)| shape);
        sizes.filter(|size| **size == 4352).for_each(|size| *size += 32);
        recipe
    });
    for (seed, (name, (shape, _))) in (0..).zip(&narrow.tensors).filter(|it| it.1.1.1 == MXFP4) {
        for block in 0..shape.iter().product::<usize>() as u64 / 32 {
            let bits = [0, 1, 2]
                .map(|part| model::noise::hash(seed, 3 * block + part).to_le_bytes())
                .concat();
            let (exponent, quants) = (119 + bits[16] % 4, &bits[..16]);
            narrow
                .overwrites
                .entry(name.clone())
                .or_default()
                .extend([&[exponent], quants].concat());
            let scale = half::f16::from_f32(2f32.powi(i32::from(exponent) - 128)).to_le_bytes();
            let level = |at: usize| {
                LEVELS[usize::from(quants[at % 16] >> (at / 16 * 4) & 15)].cast_unsigned()
            };
            wide.overwrites
                .entry(name.clone())
                .or_default()
                .extend(scale.into_iter().chain((0..32).map(level)));
        }
    }
    let [narrow, wide] = [narrow, wide].map(|recipe| {
        let (mut model, text) = (load(recipe.write().path()), random_text(0, 20));
        [0, 19].map(|cached| bits(&logits_after(&mut model, &text, cached)))
    });
    assert!(narrow == wide);
}

#[test]
fn layers_that_share_keys_and_values_take_no_room_in_the_cache() {
    let [sharing, other] =
        ["gemma4", "gemma4-experts"].map(|it| load(recipe(it, &[Q4_0]).write().path()));
    assert_eq!(2 * sharing.bytes_per_token(), other.bytes_per_token());
}

#[test]
fn whatever_is_not_computed_is_named() {
    let list = |sizes: &[u32]| array(sizes.iter().copied().map(U32).collect());
    for (model, key, value, named) in [
        ("gpt-oss", "attention.sliding_window_pattern", U32(4), "this sliding-window pattern"),
        ("gpt-oss", "rope.freq_base_swa", MetadataValue::F32(7.0), "rope.freq_base_swa"),
        ("gemma4", "attention.shared_kv_layers", U32(3), "no earlier one of its kind"),
        ("gemma4", "attention.shared_kv_layers", U32(9), "no earlier one of its kind"),
        ("gemma4", "attention.head_count_kv", list(&[2, 1, 1, 1]), "no earlier one of its kind"),
        ("gemma4", "attention.head_count_kv", list(&[2, 1]), "head_count_kv is missing"),
        ("gemma4", "attention.head_count_kv", list(&[0, 1, 0, 1]), "head_count_kv is missing"),
        ("gemma4", "rope.dimension_count_swa", U32(16), "rope.dimension_count_swa"),
        ("gemma4", "embedding_length_per_layer_input", U32(0), "the tensor blk.0.inp_gate"),
    ] {
        let mut recipe = recipe(model, &[Q4_0]);
        recipe.metadata.insert(format!("{model}.{key}"), value);
        assert!(refusal(&recipe).contains(named), "{key}: {}", refusal(&recipe));
    }
}
