//! The draft model, whose cache must follow any sequence of calls.

use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;

use draftmesh_runtime::{CpuDraft, Hardware};
use model::{
    BatchDraftModel, DraftLimits, DraftModel, DraftSegment, DraftToken, Gap, Sampling, SequenceId,
    Token, noise,
};

use crate::files::{FORMATS, Recipe};
use crate::hybrid_files::hybrid;
use crate::{load, logits_after, random_text};

const SAMPLING: Sampling =
    Sampling { key: 7, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

fn load_draft(path: &Path) -> CpuDraft {
    CpuDraft::load(path, Hardware::new(NonZero::<u16>::MIN)).unwrap()
}

#[test]
fn with_the_targets_weights_it_foresees_the_target_along_every_branch() {
    foresees_every_branch(Recipe::new("gemma3", &FORMATS), 30);
}

#[test]
fn a_recurrent_one_does_so_too_though_its_text_is_cut_back_into_earlier_spans() {
    foresees_every_branch(hybrid("qwen35", &FORMATS), 250);
}

/// A prompt that is repeated is such a text, and a translated drafter never asks for the empty path.
#[test]
fn a_recurrent_one_drafts_after_a_text_that_is_cut_back_to_where_its_state_stands() {
    let file = hybrid("qwen35", &FORMATS).write();
    let (mut target, mut draft_model) = (load(file.path()), load_draft(file.path()));
    let span = model::Model::block_tokens(&target);
    let (text, path) = (random_text(0, 2 * span + 40), vec![Token(50)]);
    for keep in [text.len() - 1, 2 * span + 1, 2 * span, span, span - 1] {
        draft_model.prefill(0, &text);
        draft_model.prefill(keep, &[]);
        let logits = logits_after(&mut target, &[&text[..keep], &path].concat(), 0);
        let expected =
            DraftToken::candidates(&logits.into(), &mut SAMPLING.into(), &path, keep + 1);
        let found = draft_model.draft(std::slice::from_ref(&path), &mut SAMPLING.into());
        assert_eq!(found, [expected], "{keep}");
    }
}

fn foresees_every_branch(recipe: Recipe, first_tokens: usize) {
    let file = recipe.write();
    let (mut target, mut draft_model) = (load(file.path()), load_draft(file.path()));
    let mut counter = 0;
    let mut below = |limit: usize| {
        counter += 1;
        noise::hash(0, counter) as usize % limit
    };
    // Use very few distinct tokens, so that paths share nodes and the text often grows along them.
    let mut text = |longest: usize| -> Vec<Token> {
        (0..below(longest + 1)).map(|_| Token(50 + below(2) as u32)).collect()
    };
    let mut context = random_text(0, first_tokens);
    draft_model.prefill(0, &context);
    for step in 0..80 {
        let keep = if step % 17 == 16 { context.len() / 2 } else { context.len() };
        let tokens = text(if step % 23 == 22 { 20 } else { step % 3 });
        context.truncate(keep);
        context.extend(&tokens);
        draft_model.prefill(keep, &tokens);

        let paths = [text(2), text(4), text(6)];
        for (path, found) in paths.iter().zip(draft_model.draft(&paths, &mut SAMPLING.into())) {
            let whole = [&context[..], path].concat();
            let logits = logits_after(&mut target, &whole, 0);
            assert_eq!(
                found,
                DraftToken::candidates(&logits.into(), &mut SAMPLING.into(), path, whole.len()),
                "step {step}"
            );
        }
    }
}

#[test]
fn it_drafts_nothing_for_a_text_that_it_cannot_run() {
    let mut draft_model = load_draft(Recipe::new("llama", &FORMATS).write().path());
    for text in [vec![], vec![Token(u32::MAX); 20], vec![Token(50); 20_000]] {
        draft_model.prefill(0, &text);
        assert_eq!(draft_model.draft(&[Vec::new()], &mut SAMPLING.into()), [[]]);
    }
    draft_model.prefill(3, &[]);
    assert_eq!(draft_model.draft(&[vec![Token(u32::MAX)]], &mut SAMPLING.into()), [[]]);
    let candidates = draft_model.draft(&[Vec::new()], &mut SAMPLING.into())[0].len();
    assert!((4..=16).contains(&candidates), "{candidates}");
}

fn load_limited(path: &Path) -> (CpuDraft, Arc<DraftLimits>) {
    let (hardware, limits) = (Hardware::new(NonZero::<u16>::MIN), Arc::<DraftLimits>::default());
    assert!(CpuDraft::load_within(path, hardware, limits.clone(), || true).is_err());
    (CpuDraft::load_within(path, hardware, limits.clone(), || false).unwrap(), limits)
}

#[test]
fn an_interrupted_pass_drafts_nothing_and_spoils_no_later_one() {
    [Recipe::new("llama", &FORMATS), hybrid("qwen35", &FORMATS)]
        .into_iter()
        .for_each(survives_an_interruption);
}

fn survives_an_interruption(recipe: Recipe) {
    let file = recipe.write();
    let (mut steady, (mut interrupted, limits)) =
        (load_draft(file.path()), load_limited(file.path()));
    let (text, paths) = (random_text(1, 70), [vec![], vec![Token(50), Token(51)]]);
    steady.prefill(0, &text);
    interrupted.prefill(0, &text[..20]);
    limits.set_interrupted(true);
    interrupted.prefill(20, &text[20..]);
    assert_eq!(interrupted.draft(&paths, &mut SAMPLING.into()), [[], []]);
    limits.set_interrupted(false);
    let [expected, found] =
        [steady, interrupted].map(|mut it| it.draft(&paths, &mut SAMPLING.into()));
    assert_eq!(found, expected);
}

#[test]
fn it_drafts_only_while_the_text_fits_the_memory_for_its_cache() {
    let file = Recipe::new("llama", &FORMATS).write();
    let (mut draft_model, limits) = load_limited(file.path());
    limits.set_cache_bytes(64 * load(file.path()).bytes_per_token() as u64);
    for (tokens, choices) in [(64, 4..=16), (65, 0..=0)] {
        draft_model.prefill(0, &random_text(1, tokens));
        assert!(choices.contains(&draft_model.draft(&[Vec::new()], &mut SAMPLING.into())[0].len()));
    }
}

#[test]
fn texts_that_share_its_passes_are_each_drafted_for_as_if_alone() {
    drafts_as_if_alone(Recipe::new("llama", &FORMATS));
}

#[test]
fn texts_that_share_a_recurrent_ones_passes_are_each_drafted_for_as_if_alone() {
    drafts_as_if_alone(hybrid("qwen35", &FORMATS));
}

fn drafts_as_if_alone(recipe: Recipe) {
    let file = recipe.write();
    let (mut target, mut draft_model) = (load(file.path()), load_draft(file.path()));
    // For each sequence, what the model has read and how many tokens it skipped.
    let mut texts = vec![(Vec::new(), 0); 3];
    for step in 0..120 {
        let tokens = |seed: u64, longest: u64| -> Vec<Token> {
            let bits = noise::hash(step, seed);
            (0..bits % (longest + 1)).map(|at| Token(50 + (bits >> (8 + at)) as u32 % 2)).collect()
        };
        if step % 25 == 24 {
            draft_model.free(SequenceId(1));
            texts[1] = Default::default();
        }
        let present = (0..3).filter(|&id| !noise::hash(id, step).is_multiple_of(4));
        let batch = present.map(|id| {
            let (text, skipped) = &mut texts[id as usize];
            let gap = text.is_empty().then(|| Gap { skipped: 8..8 + 5 * id as usize, window: 20 });
            let new = if gap.is_some() { random_text(step + id, 40) } else { tokens(id, 2) };
            text.extend(&new);
            *skipped += gap.as_ref().map_or(0, |gap| text.drain(gap.skipped.clone()).count());
            let paths = vec![tokens(10 + id, 1), tokens(20 + id, 4)];
            DraftSegment { sequence: SequenceId(id), tokens: new, gap, paths }
        });
        let batch: Vec<_> = batch.collect();
        draft_model.forward(&batch);
        for (index, DraftSegment { sequence, paths, .. }) in batch.iter().enumerate() {
            let (text, skipped) = &texts[sequence.0 as usize];
            for (path, found) in
                paths.iter().zip(draft_model.candidates(index, &mut SAMPLING.into()))
            {
                let read = [&text[..], path].concat();
                let (logits, position) =
                    (logits_after(&mut target, &read, 0), skipped + read.len());
                assert_eq!(
                    found,
                    DraftToken::candidates(&logits.into(), &mut SAMPLING.into(), path, position),
                    "step {step}"
                );
            }
        }
    }
}
