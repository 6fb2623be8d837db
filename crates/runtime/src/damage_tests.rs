//! A real model whose weights or KV cache go bad in memory.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::Command;

use cpu::Block;
use gguf_rs_lib::format::GGUFTensorType::I8;
use model::{BlockId, DraftNode, Model, Segment, Token};
use protocol::integrity::is_damage;

use crate::hybrid_files::hybrid;
use crate::random_files::Recipe;
use crate::transformer::Transformer;
use crate::{CpuTarget, Hardware, Settings};

/// The tokens that are cached at first. They fill block 0 and begin block 1.
const CACHED: usize = 40;

fn small_model() -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let path = String::from_utf8(Command::new(script).output().unwrap().stdout).unwrap();
    path.trim().into()
}

fn model_with_a_text() -> CpuTarget {
    let hardware = Hardware::new(NonZero::<u16>::MIN);
    let mut model = CpuTarget::load(&small_model(), &Settings::default(), hardware).unwrap();
    model.forward(&[Segment { cached: 0, tokens: vec![Token(300); CACHED], ..next_token(1) }]);
    model
}

/// A token that follows block 0 and what `last_block` holds.
fn next_token(last_block: u32) -> Segment {
    let (blocks, tokens) = (vec![BlockId(0), BlockId(last_block)], vec![Token(400)]);
    Segment { blocks, cached: CACHED, tokens, drafts: Vec::new(), samples: true }
}

fn stops<T>(action: impl FnOnce() -> T) -> bool {
    catch_unwind(AssertUnwindSafe(action)).is_err_and(|payload| is_damage(&*payload))
}

#[test]
fn no_logits_come_from_weights_that_have_gone_bad() {
    let damages: [fn(&mut Transformer); 6] = [
        |it| it.weights.layers[2].damage_activation(),
        |it| it.weights.ropes[0].frequencies[0] /= 2.0,
        |it| it.backend.damage(&it.weights.embedding),
        |it| it.backend.damage(&it.weights.layers[7].attention().unwrap().qkv[2]),
        |it| it.weights.layers[3].feed_forward_norm.weights[1].0[5] *= 2.0,
        |it| it.weights.output_norm.weights[0].0[0] *= -1.0,
    ];
    for (case, damage) in damages.into_iter().enumerate() {
        let mut model = model_with_a_text();
        damage(&mut model.transformer);
        // This pass stops before the output layer, which shares its weights with the embedding.
        let chunk = Segment { samples: false, ..next_token(1) };
        assert!(stops(|| model.forward(&[chunk])), "{case}");
    }
}

#[test]
fn no_logits_come_from_rotated_weights_that_have_gone_bad() {
    let (file, hardware) =
        (Recipe::new("llama", &[I8]).write(), Hardware::new(NonZero::new(2).unwrap()));
    for tokens in [1, CACHED] {
        let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
        let batch = [Segment { cached: 0, tokens: vec![Token(5); tokens], ..next_token(1) }];
        model.forward(&batch);
        let Transformer { weights, backend, .. } = &mut model.transformer;
        backend.damage(&weights.layers[1].attention().unwrap().qkv[2]);
        assert!(stops(|| model.forward(&batch)));
    }
}

#[test]
fn no_logits_come_from_a_shared_prefix_that_has_gone_bad() {
    let mut model = model_with_a_text();
    model.transformer.cache.damage(Block::Pool(BlockId(0)));
    assert!(stops(|| model.forward(&[Segment { cached: 32, ..next_token(2) }])));
}

#[test]
fn damage_that_one_micro_batch_finds_also_stops_those_that_wait_for_it() {
    let (file, hardware) =
        (Recipe::new("llama", &[I8]).write(), Hardware::new(NonZero::new(4).unwrap()));
    let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
    let text = |cached, tokens| {
        let (blocks, tokens) = ((0..16).map(BlockId).collect(), vec![Token(5); tokens]);
        [Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true }]
    };
    model.forward(&text(0, CACHED));
    model.transformer.cache.damage(Block::Pool(BlockId(0)));
    assert!(stops(|| model.forward(&text(CACHED, 400))));
}

#[test]
fn a_block_that_has_gone_bad_is_not_exported() {
    let mut model = model_with_a_text();
    model.transformer.cache.damage(Block::Pool(BlockId(0)));
    assert!(stops(|| model.export(BlockId(0))));
}

#[test]
fn a_token_that_is_added_to_a_block_does_not_hide_its_damage() {
    let mut model = model_with_a_text();
    model.transformer.cache.damage(Block::Pool(BlockId(1)));
    assert!(stops(|| model.forward(&[next_token(1)])));
}

#[test]
fn keeping_a_draft_token_hides_no_damage_to_it_or_to_its_block() {
    for block in [Block::Pool(BlockId(1)), Block::Scratch(0)] {
        let mut model = model_with_a_text();
        // The second of these is the one that waits in the scratch space.
        let drafts = [500, 600].map(|it| DraftNode { token: Token(it), parent: None }).into();
        model.forward(&[Segment { drafts, ..next_token(1) }]);
        model.transformer.cache.damage(block);
        assert!(stops(|| model.keep(0, &[1])));
    }
}

#[test]
fn no_logits_come_from_a_draft_token_that_went_bad_in_its_block_before_it_was_kept() {
    let mut model = model_with_a_text();
    let drafts = vec![DraftNode { token: Token(500), parent: None }];
    model.forward(&[Segment { drafts, ..next_token(1) }]);
    model.transformer.cache.damage(Block::Pool(BlockId(1)));
    model.keep(0, &[0]);
    assert!(stops(|| model.export(BlockId(1))));
    assert!(stops(|| model.forward(&[Segment { cached: CACHED + 2, ..next_token(1) }])));
}

/// A recurrent model, with a state and with a token that is not folded into it.
fn hybrid_with_a_text() -> CpuTarget {
    let (file, hardware) = (hybrid("qwen35", &[I8]).write(), Hardware::new(NonZero::<u16>::MIN));
    let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
    model.forward(&[hybrid_token(0, CACHED)]);
    model
}

fn hybrid_token(cached: usize, count: usize) -> Segment {
    Segment { cached, tokens: vec![Token(5); count], ..next_token(1) }
}

#[test]
fn a_recurrent_state_or_row_that_has_gone_bad_reaches_no_logits_and_no_copy() {
    let uses: [fn(&mut CpuTarget); 2] =
        [|it| it.forward(&[hybrid_token(CACHED, 1)]), |it| _ = it.export_part(BlockId(0), CACHED)];
    for (in_states, action) in [true, false].into_iter().flat_map(|it| uses.map(|u| (it, u))) {
        let mut model = hybrid_with_a_text();
        model.transformer.cache.damage_recurrent(in_states);
        assert!(stops(|| action(&mut model)), "{in_states}");
    }
}

#[test]
fn freeing_a_texts_blocks_erases_its_states_and_rows_and_rejected_drafts_leave_none() {
    let mut model = hybrid_with_a_text();
    let entries = |model: &CpuTarget| model.transformer.cache.recurrent_entries();
    let before = entries(&model);
    let drafts = vec![DraftNode { token: Token(6), parent: None }; 9];
    let batch = [Segment { drafts, ..hybrid_token(CACHED, 1) }];
    model.forward(&batch);
    model.verify_each(&batch, &|_, _| vec![3]);
    assert_eq!(entries(&model), before + 2, "a row for the token, and one for the kept draft");
    assert!(!model.forward_unless(&[hybrid_token(CACHED + 2, 50)], &true.into()));
    [0, 1].into_iter().for_each(|block| model.free(BlockId(block)));
    assert_eq!(entries(&model), 0);
}
