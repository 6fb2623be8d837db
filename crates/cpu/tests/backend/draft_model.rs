//! The draft model, whose cache must follow any sequence of calls.

use model::{DraftToken, Model, Sampling, Token, noise};

use crate::files::{FORMATS, Recipe};
use crate::{load, logits_after, random_text};

const SAMPLING: Sampling =
    Sampling { key: 7, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

#[test]
fn with_the_targets_weights_it_foresees_the_target_along_every_branch() {
    let mut target = load(Recipe::new("gemma3", &FORMATS).write().path());
    let mut draft_model = target.draft_model();
    let mut counter = 0;
    let mut below = |limit: usize| {
        counter += 1;
        noise::hash(0, counter) as usize % limit
    };
    // So few tokens that paths share nodes, and the text often grows along them.
    let mut text = |longest: usize| -> Vec<Token> {
        (0..below(longest + 1)).map(|_| Token(50 + below(2) as u32)).collect()
    };
    let mut context = random_text(0, 30);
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
                DraftToken::candidates(&logits, &mut SAMPLING.into(), path, whole.len()),
                "step {step}"
            );
        }
    }
}

#[test]
fn it_drafts_nothing_for_a_text_that_it_cannot_run() {
    let mut draft_model = load(Recipe::new("llama", &FORMATS).write().path()).draft_model();
    for text in [vec![], vec![Token(u32::MAX); 20], vec![Token(50); 20_000]] {
        draft_model.prefill(0, &text);
        assert_eq!(draft_model.draft(&[Vec::new()], &mut SAMPLING.into()), [[]]);
    }
    draft_model.prefill(3, &[]);
    assert_eq!(draft_model.draft(&[vec![Token(u32::MAX)]], &mut SAMPLING.into()), [[]]);
    assert_eq!(draft_model.draft(&[Vec::new()], &mut SAMPLING.into())[0].len(), 4);
}
