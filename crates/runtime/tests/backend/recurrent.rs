//! What only a model with recurrent state can get wrong. `invariance.rs` and `draft_model.rs` run one too.

use std::num::NonZero;

use draftmesh_runtime::{CpuTarget, Hardware, Settings};
use gguf_rs_lib::format::GGUFTensorType::{F32, I8, Q4_0, Q4_K, Q8_0};
use gguf_rs_lib::format::MetadataValue;
use model::{BlockId, Chat, DraftNode, Finish, Message, Model, Role, Segment, Token, block_table};

use crate::files::{FORMATS, array};
use crate::hybrid_files::{HEAD_WIDTH, hybrid};
use crate::loading::refusal;
use crate::{bits, load, logits_after, one_thread, random_text};

fn segment(model: &CpuTarget, text: &[Token], cached: usize) -> Segment {
    let (blocks, tokens) = (block_table(model, 0, 4096), text[cached..].to_vec());
    Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true }
}

fn chain(tokens: &[Token]) -> Vec<DraftNode> {
    let node = |(index, &token): (usize, _)| DraftNode { token, parent: index.checked_sub(1) };
    tokens.iter().enumerate().map(node).collect()
}

/// The engine does this when a grammar's mask is late.
#[test]
fn the_last_token_can_be_run_again_at_every_position() {
    let file = hybrid("qwen35", &FORMATS).write();
    let (mut model, mut alone) = (load(file.path()), load(file.path()));
    let text = random_text(0, 2 * model.block_tokens() + 3);
    for length in 1..=text.len() {
        let first = logits_after(&mut model, &text[..length], length - 1);
        assert_eq!(bits(&logits_after(&mut model, &text[..length], length - 1)), bits(&first));
    }
    let last = logits_after(&mut model, &text, text.len() - 1);
    assert_eq!(bits(&last), bits(&logits_after(&mut alone, &text, 0)));
}

#[test]
fn a_block_has_the_same_bytes_whether_a_prompt_or_kept_drafts_filled_it() {
    let file = hybrid("qwen35", &FORMATS).write();
    let (mut prefilled, mut drafted) = (load(file.path()), load(file.path()));
    let text = random_text(1, 3 * prefilled.block_tokens());
    logits_after(&mut prefilled, &text, 0);
    // One path fills two whole blocks, and ends exactly where the third does.
    drafted.forward(&[Segment { drafts: chain(&text[5..]), ..segment(&drafted, &text[..5], 0) }]);
    drafted.keep(0, &Vec::from_iter(0..text.len() - 5));
    for block in [2, 0, 1].map(BlockId) {
        assert!(drafted.export(block) == prefilled.export(block), "{block:?}");
    }
}

#[test]
fn a_pass_of_several_rounds_and_teams_gives_the_logits_of_its_pieces() {
    let file = hybrid("qwen35", &FORMATS).write();
    let hardware = Hardware::new(NonZero::new(4).unwrap());
    let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
    // The second round ends among the drafts.
    let text = random_text(2, 2060);
    logits_after(&mut model, &text[..10], 0);
    let batch = [Segment { drafts: chain(&text[2040..]), ..segment(&model, &text[..2040], 10) }];
    assert!(!model.forward_unless(&batch, &true.into()));
    model.forward(&batch);
    let whole = model.logits(0, Some(19)).by_token();
    let pieces = (0..2060)
        .step_by(103)
        .map(|cached| logits_after(&mut model, &text[..cached + 103], cached));
    assert_eq!(bits(&pieces.reduce(|_, later| later).unwrap()), bits(&whole));
}

#[test]
fn a_stream_moves_in_the_middle_of_a_block_by_a_copy_of_that_part() {
    let file = hybrid("qwen35", &FORMATS).write();
    let (mut first, mut second) = (load(file.path()), load(file.path()));
    let (block, part) = (first.block_tokens(), 41);
    let text = random_text(3, block + part + 9);
    logits_after(&mut first, &text[..block + part], 0);
    second.import(BlockId(0), &first.export(BlockId(0))).unwrap();
    second.import_part(BlockId(1), part, &first.export_part(BlockId(1), part).unwrap()).unwrap();
    let expected = logits_after(&mut load(file.path()), &text, 0);
    for model in [&mut first, &mut second] {
        assert_eq!(bits(&logits_after(model, &text, block + part)), bits(&expected));
    }
    assert_eq!(first.export_part(BlockId(1), part), None, "the state has gone beyond that part");
}

/// `hub`'s tests compare the grouped order with `transformers`.
#[test]
fn a_standard_files_values_take_the_keys_in_turn() {
    // Only the second value head reaches the output. In a standard file it has the second key, and in a
    // converted one the first, so only then does the first key's convolution matter.
    let logits = |is_grouped, silences_first_key: bool| {
        let mut recipe = hybrid("qwen35", &[F32]);
        recipe.metadata.insert("qwen35.ssm.grouped_values".into(), MetadataValue::Bool(is_grouped));
        let weight = |at: usize| f32::from(at % 256 / HEAD_WIDTH == 1) * (at % 7) as f32 / 50.0;
        for layer in [0, 2] {
            let output = (0..256 * 256).map(weight).flat_map(f32::to_le_bytes).collect();
            recipe.overwrites.insert(format!("blk.{layer}.ssm_out.weight"), output);
        }
        let zeros = vec![0; usize::from(silences_first_key) * HEAD_WIDTH * 4 * size_of::<f32>()];
        recipe.overwrites.insert("blk.0.ssm_conv1d.weight".into(), zeros);
        bits(&logits_after(&mut load(recipe.write().path()), &random_text(4, 20), 0))
    };
    assert!(logits(false, false) == logits(false, true));
    assert!(logits(true, false) != logits(true, true));
}

#[test]
fn a_file_may_list_its_recurrent_layers() {
    let logits = |recipe: &crate::files::Recipe| {
        bits(&logits_after(&mut load(recipe.write().path()), &random_text(5, 9), 0))
    };
    let mut recipe = hybrid("qwen35", &[Q8_0]);
    let expected = logits(&recipe);
    recipe.metadata.remove("qwen35.full_attention_interval");
    let list = |flags: &[bool]| array(flags.iter().copied().map(MetadataValue::Bool).collect());
    let key = "qwen35.attention.recurrent_layers";
    recipe.metadata.insert(key.into(), list(&[true, false, true, false]));
    assert!(logits(&recipe) == expected);
    recipe.metadata.insert(key.into(), list(&[true, false]));
    assert!(refusal(&recipe).contains("recurrent_layers"));
}

#[test]
fn any_size_may_be_absurd_and_any_recurrent_tensor_may_hold_a_nan() {
    let chat = Chat { max_tokens: Some(3), ..Chat::new(vec![Message::new(Role::User, "the")]) };
    let reply = |recipe: &crate::files::Recipe| {
        let model = CpuTarget::load(recipe.write().path(), &Settings::default(), one_thread());
        let mut model = model.ok()?;
        let request = chat.prepare(&*model.tokenizer(), 256, 0).unwrap();
        Some(model::generate(&mut model, &request).finish)
    };
    let mut recipe = hybrid("qwen35", &[F32]);
    for (key, usual) in recipe.metadata.clone() {
        if ["ssm", "nextn", "interval"].iter().any(|it| key.contains(it)) {
            for absurd in [0, 1 << 20, u32::MAX - 31] {
                recipe.metadata.insert(key.clone(), MetadataValue::U32(absurd));
                assert_eq!(reply(&recipe), None, "{key} {absurd}");
            }
            recipe.metadata.insert(key, usual);
        }
    }
    for name in recipe.tensors.clone().into_keys().filter(|name| name.starts_with("blk.0.")) {
        recipe.overwrites = [(name.clone(), f32::NAN.to_le_bytes().into())].into();
        assert_eq!(reply(&recipe), Some(Finish::InvalidLogits), "{name}");
    }
}

#[test]
fn a_state_out_of_proportion_to_the_weights_is_refused() {
    let mut recipe = hybrid("qwen35", &[Q4_0]);
    recipe.metadata.insert("qwen35.ssm.state_size".into(), MetadataValue::U32(1 << 12));
    assert!(refusal(&recipe).contains("bytes of state a text"));
}

/// A ledger is tied to its model's id.
#[test]
fn it_keeps_its_model_ids() {
    let recipes =
        [hybrid("qwen35", &[Q4_0, Q8_0, Q4_K]), hybrid("qwen35moe", &[I8]).with_int8_cache()];
    let ids = recipes.map(|recipe| model::model_id(&mut load(recipe.write().path())).to_string());
    assert_eq!(ids, ["23e3e7c07fa9dab689190634b7ee0bd3", "f701cc23e01111c9d4d23ed33b504a27"]);
}
