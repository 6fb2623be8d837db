//! Scores are a function of the text alone, to the last bit.

use std::num::NonZero;

use draftmesh_runtime::{CpuTarget, Hardware, InstructionSet, Settings};
use gguf_rs_lib::format::GGUFTensorType::{I8, Q8_0};
use model::{BlockId, DraftNode, Model, NotABlock, Scores, Segment, Token, block_table, noise};
use tempfile::NamedTempFile;

use crate::files::{ACTIVE_EXPERTS, EXPERTS, FAMILIES, FORMATS, Recipe};
use crate::gpt_oss_and_gemma4::{MODELS, recipe};
use crate::hybrid_files::hybrid;
use crate::llama_like_files::like_llama;
use crate::{bits, load, logits_after, random_text};

/// The most tokens that a stream reaches here.
const ROOM: usize = 768;

/// Runs passes of random chunks and random trees for several streams. After each, it calls `check`
/// with a few of the texts whose logits the pass computed.
pub(crate) fn run_random_passes(
    model: &mut CpuTarget,
    seed: u64,
    mut check: impl FnMut(&[Token], &Scores),
) {
    let mut counter = 0;
    let mut below = |limit: usize| {
        counter += 1;
        noise::hash(seed, counter) as usize % limit
    };
    let mut texts = vec![Vec::new(); 4];
    for _ in 0..5 {
        let streams: Vec<usize> = (0..4).filter(|&stream| stream == 0 || below(4) > 0).collect();
        let mut batch = Vec::new();
        for &stream in &streams {
            let length = [1, 1, 1 + below(8), 1 + below(60)][below(4)];
            // One stream's first tree lies across position 256, where attention begins a new span.
            let is_long = stream == 0 && texts[0].is_empty();
            let length = if is_long { 252 + below(4) } else { length };
            let tokens = random_text(below(1000) as u64, length);
            let nodes = if is_long { 30 } else { [0, below(6), below(40)][below(3)] };
            let nodes = random_text(below(1000) as u64, nodes).into_iter().enumerate();
            let drafts = nodes
                .map(|(index, token)| DraftNode { token, parent: index.checked_sub(1 + below(5)) });
            let (blocks, cached) = (block_table(model, stream, ROOM), texts[stream].len());
            texts[stream].extend(&tokens);
            batch.push(Segment { blocks, cached, tokens, drafts: drafts.collect(), samples: true });
        }
        model.forward(&batch);
        let random_path = |Segment { drafts, .. }: &Segment| {
            let leaf = below(drafts.len() + 1).checked_sub(1);
            let mut path = Vec::from_iter(std::iter::successors(leaf, |&it| drafts[it].parent));
            path.reverse();
            path
        };
        let paths = Vec::from_iter(batch.iter().map(random_path));
        let mut last_logits = Vec::new();
        for (index, (&stream, path)) in streams.iter().zip(&paths).enumerate() {
            check(&texts[stream], &model.logits(index, None).by_token());
            texts[stream].extend(path.iter().map(|&node| batch[index].drafts[node].token));
            let logits = &model.logits(index, path.last().copied()).by_token();
            check(&texts[stream], logits);
            last_logits.push(bits(logits));
        }
        if below(2) == 0 {
            paths.iter().enumerate().for_each(|(index, path)| model.keep(index, path));
        } else {
            model.verify_each(&batch, &|index, logits| {
                assert_eq!(
                    bits(&logits.after(paths[index].last().copied()).by_token()),
                    last_logits[index]
                );
                paths[index].clone()
            });
        }
    }
}

/// A model of each family with each kind of KV cache, and one whose layers have both kinds.
fn every_model() -> impl Iterator<Item = (String, NamedTempFile)> {
    let recipes = FAMILIES.into_iter().flat_map(|family| {
        let recipe = || Recipe::new(family, &FORMATS);
        [(family.into(), recipe()), (format!("{family}, int8"), recipe().with_int8_cache())]
    });
    let mixed = ("mixed".into(), with_an_outlier("qwen2", "blk.0.attn_k.bias"));
    let hybrids = [
        ("qwen35".into(), hybrid("qwen35", &FORMATS)),
        ("qwen35moe, int8".into(), hybrid("qwen35moe", &FORMATS).with_int8_cache()),
    ];
    // Each has standard matrices and a cache of 16 bits, and then rotated ones and a cache of 8.
    let own = MODELS.into_iter().flat_map(|model| {
        let rotated = (format!("{model}, int8"), recipe(model, &[I8]).with_int8_cache());
        [(model.into(), recipe(model, &FORMATS)), rotated]
    });
    // Only these depend on a token's position in a way of their own.
    let positional = ["smollm3", "mistral3"].map(|it| (it.into(), like_llama(it, &FORMATS)));
    recipes
        .chain([mixed])
        .chain(positional)
        .chain(hybrids)
        .chain(own)
        .map(|(name, recipe)| (name, recipe.write()))
}

/// A model that asks for a KV cache of 8 bits, in which one entry of `tensor` is very large.
fn with_an_outlier(family: &str, tensor: &str) -> Recipe {
    let mut recipe = Recipe::new(family, &FORMATS).with_int8_cache();
    recipe.overwrites.insert(tensor.into(), 100.0_f32.to_le_bytes().into());
    recipe
}

#[test]
fn a_layer_whose_keys_have_outliers_keeps_them_in_half_precision() {
    let bytes = |recipe: Recipe| load(recipe.write().path()).bytes_per_token();
    for (family, tensor) in [("qwen2", "blk.0.attn_k.bias"), ("qwen3", "blk.1.attn_k_norm.weight")]
    {
        let half = bytes(Recipe::new(family, &FORMATS));
        let int8 = bytes(Recipe::new(family, &FORMATS).with_int8_cache());
        assert!(int8 < half * 6 / 10);
        assert_eq!(bytes(with_an_outlier(family, tensor)), (half + int8) / 2, "one layer of two");
    }
}

#[test]
fn any_batch_and_tree_gives_the_logits_of_the_text_run_alone() {
    for (seed, (family, file)) in (0..).zip(every_model()) {
        let mut alone = load(file.path());
        run_random_passes(&mut load(file.path()), seed, |text, logits| {
            assert_eq!(bits(logits), bits(&logits_after(&mut alone, text, 0)), "{family}");
        });
    }
}

#[test]
fn a_cancelled_pass_changes_no_later_logits() {
    for (family, file) in every_model() {
        let (mut model, text) = (load(file.path()), random_text(0, 70));
        let blocks = block_table(&model, 0, ROOM);
        let segment = |cached, tokens: &[Token]| {
            let (blocks, tokens) = (blocks.clone(), tokens.to_vec());
            [Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true }]
        };
        model.forward(&segment(0, &text[..40]));
        assert!(!model.forward_unless(&segment(40, &random_text(1, 60)), &true.into()));
        assert!(model.forward_unless(&segment(40, &text[40..]), &false.into()));
        let alone = logits_after(&mut load(file.path()), &text, 0);
        assert_eq!(bits(&model.logits(0, None).by_token()), bits(&alone), "{family}");
    }
}

#[test]
fn a_pass_of_several_micro_batches_can_be_cancelled_while_they_run_side_by_side() {
    let (file, text) = (Recipe::new("llama", &FORMATS).write(), random_text(0, 450));
    let hardware = Hardware::new(NonZero::new(4).unwrap());
    let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
    let (blocks, tokens) = (block_table(&model, 0, text.len()), random_text(1, text.len()));
    let batch = [Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: true }];
    assert!(!model.forward_unless(&batch, &true.into()));
    let alone = logits_after(&mut load(file.path()), &text, 0);
    assert_eq!(bits(&logits_after(&mut model, &text, 0)), bits(&alone));
}

#[test]
fn every_instruction_set_and_number_of_threads_gives_the_same_bits() {
    for (seed, (family, file)) in (10..).zip(every_model()) {
        let run = |instructions, threads| {
            let hardware = Hardware { threads: NonZero::new(threads).unwrap(), instructions };
            let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
            let mut seen = Vec::new();
            run_random_passes(&mut model, seed, |_, logits| seen.push(bits(logits)));
            (seen, model.export(BlockId(0)))
        };
        let expected = run(InstructionSet::best(), 1);
        for (instructions, threads) in InstructionSet::available().into_iter().zip([3, 2, 1]) {
            assert!(run(instructions, threads) == expected, "{family}, {instructions:?}");
        }
    }
}

/// Anchors with different processors or releases can share a cluster only while this test passes.
#[test]
fn the_logits_are_those_that_earlier_releases_computed() {
    let digest = |families: &[&str], formats| {
        let mut digest = blake3::Hasher::new();
        for family in families {
            let mut model = load(Recipe::new(family, formats).write().path());
            for (_, logit) in logits_after(&mut model, &random_text(1, 100), 0) {
                digest.update(&logit.to_le_bytes());
            }
        }
        digest.finalize().to_hex()[..16].to_owned()
    };
    assert_eq!(digest(&FAMILIES[..4], &FORMATS[..8]), "525348e1f1a5526f");
    assert_eq!(digest(&FAMILIES[4..], &FORMATS), "9af3bd902ed63ce1");
}

#[test]
fn experts_that_tie_are_chosen_by_their_numbers() {
    // Every score is zero. An expert whose `down` matrix is zero adds nothing, if it is chosen.
    let with_silent_experts = |count: usize| {
        let mut recipe = Recipe::new("qwen3moe", &[Q8_0]);
        for (name, (shape, _)) in &recipe.tensors {
            let zeros = match name.split('.').nth(2) {
                Some("ffn_gate_inp") => shape[0] * EXPERTS * size_of::<f32>(),
                Some("ffn_down_exps") => shape[0] * shape[1] * count * 34 / 32,
                _ => continue,
            };
            recipe.overwrites.insert(name.clone(), vec![0; zeros]);
        }
        bits(&logits_after(&mut load(recipe.write().path()), &random_text(6, 50), 0))
    };
    let all = with_silent_experts(EXPERTS);
    assert!(with_silent_experts(ACTIVE_EXPERTS) == all);
    assert!(with_silent_experts(ACTIVE_EXPERTS - 1) != all);
}

#[test]
fn a_mixture_of_experts_is_invariant_in_passes_of_hundreds_of_tokens() {
    let mut model = load(Recipe::new("qwen3moe", &FORMATS).write().path());
    let text = random_text(7, 700);
    let whole = logits_after(&mut model, &text, 0);
    let pieces =
        (0..700).step_by(7).map(|cached| logits_after(&mut model, &text[..cached + 7], cached));
    assert_eq!(bits(&pieces.reduce(|_, later| later).unwrap()), bits(&whole));
}

#[test]
fn streams_can_share_blocks_and_move_to_another_model_by_them() {
    for (family, file) in every_model() {
        let (mut first, mut second) = (load(file.path()), load(file.path()));
        let shared = 2 * first.block_tokens();
        let text = random_text(2, shared + 11);
        let expected = logits_after(&mut first, &text, 0);

        for (from, to) in [(0, 7), (1, 3)] {
            let bytes = first.export(BlockId(from));
            assert_eq!(second.import(BlockId(to), &bytes), Ok(()));
            assert_eq!(second.import(BlockId(to), &bytes[1..]), Err(NotABlock));
        }
        let segment = |last_block, tokens| Segment {
            blocks: [7, 3, last_block].map(BlockId).into(),
            cached: shared,
            tokens,
            drafts: Vec::new(),
            samples: true,
        };
        second.forward(&[segment(0, random_text(3, 20)), segment(1, text[shared..].to_vec())]);
        assert_eq!(bits(&second.logits(1, None).by_token()), bits(&expected), "{family}");
    }
}

#[test]
fn threads_that_share_the_spans_of_a_long_text_give_the_same_bits() {
    let recipes = [Recipe::new("llama", &FORMATS), recipe("gpt-oss", &[I8])];
    for file in recipes.map(|recipe| recipe.with_int8_cache().write()) {
        let run = |threads| {
            let hardware = Hardware::new(NonZero::new(threads).unwrap());
            let mut model = CpuTarget::load(file.path(), &Settings::default(), hardware).unwrap();
            // The tree lies across the start of the sixth span.
            let (text, blocks) = (random_text(8, 1279), block_table(&model, 0, 1300));
            logits_after(&mut model, &text[..1278], 0);
            let drafts = [None, Some(0), None].map(|parent| DraftNode { token: text[0], parent });
            let (tokens, drafts) = (text[1278..].to_vec(), drafts.into());
            model.forward(&[Segment { blocks, cached: 1278, tokens, drafts, samples: true }]);
            let seen = [None, Some(1)].map(|node| bits(&model.logits(0, node).by_token()));
            (seen, bits(&logits_after(&mut model, &text, 1278)))
        };
        assert!(run(7) == run(1));
    }
}

#[test]
fn a_chat_of_more_than_8192_tokens_is_invariant_too() {
    let recipe = || Recipe::new("llama", &FORMATS);
    for file in [recipe().write(), recipe().with_int8_cache().write()] {
        let settings = Settings { context_tokens: Some(9000), ..Settings::default() };
        let mut model = CpuTarget::load(file.path(), &settings, crate::one_thread()).unwrap();
        let text = random_text(4, 8300);
        let whole = logits_after(&mut model, &text, 0);
        assert_eq!(bits(&logits_after(&mut model, &text, 8299)), bits(&whole));
    }
}
