//! Tests that a model's logits depend on the text before them and on nothing else.
//!
//! Real kernels are chosen by the size of the batch and of the cache, and round differently. A
//! model that fails here would make a reply depend on its drafts, its neighbours and its failovers.

use std::ops::Range;

use crate::oracle::digest_logits;
use crate::{
    BlockId, DraftNode, Fingerprint, Logits, Message, Model, NotABlock, Role, Segment, Token,
    block_table,
};

/// The tokens prefilled before any logits are compared. Some kernels are used only beyond 256.
const PREFILLED: usize = 280;
/// The positions at which they are compared.
const COMPARED: usize = 8;
/// The context that the test needs.
pub const INVARIANCE_TEST_TOKENS: usize = PREFILLED + COMPARED + 1;

/// The two block tables.
const TESTED: usize = 0;
const NEIGHBOUR: usize = 1;
const SENTENCE: &str = "The reading room closes at nine, and books may be renewed at the desk. ";

/// How a model failed the test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Variance {
    /// They are missing, infinite or not numbers.
    #[error("its logits are not numbers")]
    Nonsense,
    /// They differ from those of one token a pass.
    #[error("its logits change when a text is {0}")]
    Changed(&'static str),
}

/// Runs one text alone, batched, with drafts, prefilled again and imported, and returns a digest of the logits on
/// which all agreed. Uses the first blocks, and frees them.
pub fn test_invariance(model: &mut dyn Model) -> Result<Fingerprint, Variance> {
    let content = SENTENCE.repeat(INVARIANCE_TEST_TOKENS / 8);
    let text = model.tokenizer().encode_chat(&[Message::new(Role::User, content)]);
    let mut trial = Trial { model, text };
    let outcome = trial.run();
    trial.free(TESTED);
    trial.free(NEIGHBOUR);
    outcome
}

struct Trial<'a> {
    model: &'a mut dyn Model,
    text: Vec<Token>,
}

impl Trial<'_> {
    fn run(&mut self) -> Result<Fingerprint, Variance> {
        self.model.forward(&[self.segment(TESTED, 0..PREFILLED)]);
        let alone = self.step_by_step(false);
        let is_sane = |it: &Logits| it.len() > 1 && it.iter().all(|(_, logit)| logit.is_finite());
        if !alone.iter().all(is_sane) {
            return Err(Variance::Nonsense);
        }
        let expected = digest(&alone);
        let compare = |logits: Vec<Logits>, how| {
            if digest(&logits) == expected { Ok(expected) } else { Err(Variance::Changed(how)) }
        };
        compare(self.step_by_step(true), "batched with another")?;
        compare(self.with_drafts(), "run with drafts")?;
        self.prefill_again();
        compare(self.step_by_step(false), "prefilled again")?;
        let moved = "exported and imported";
        self.move_blocks().map_err(|_| Variance::Changed(moved))?;
        compare(self.step_by_step(false), moved)
    }

    fn step_by_step(&mut self, batched: bool) -> Vec<Logits> {
        let step = |step| {
            let mut batch = vec![self.segment(TESTED, PREFILLED + step..PREFILLED + step + 1)];
            batch.extend(batched.then(|| self.segment(NEIGHBOUR, 5 * step..5 * step + 5)));
            self.model.forward(&batch);
            self.model.logits(0, None).clone()
        };
        (0..COMPARED).map(step).collect()
    }

    /// Right drafts, and then wrong ones that must leave no trace.
    fn with_drafts(&mut self) -> Vec<Logits> {
        let mut logits = Vec::new();
        for (start, right) in [(PREFILLED, 2), (PREFILLED + 3, COMPARED - 4)] {
            let chain = self.text[start + 1..][..right].iter().chain(&self.text[..1]);
            let link =
                |(index, &token): (usize, _)| DraftNode { token, parent: index.checked_sub(1) };
            let drafts = chain.enumerate().map(link).collect();
            self.model.forward(&[Segment { drafts, ..self.segment(TESTED, start..start + 1) }]);
            let path: Vec<usize> = (0..right).collect();
            for after in [None].into_iter().chain(path.iter().copied().map(Some)) {
                logits.push(self.model.logits(0, after).clone());
            }
            self.model.keep(0, &path);
        }
        logits
    }

    /// In uneven pieces, and with a pass between them that the text has no part in.
    fn prefill_again(&mut self) {
        self.free(TESTED);
        for piece in [0..1, 1..38, 38..41, 41..PREFILLED] {
            self.model.forward(&[self.segment(NEIGHBOUR, 0..2), self.segment(TESTED, piece)]);
            self.model.forward(&[self.segment(NEIGHBOUR, 2..3)]);
        }
    }

    /// Each full block is exported, and imported in place of itself once another text was there.
    fn move_blocks(&mut self) -> Result<(), NotABlock> {
        let full = &self.table(TESTED)[..(PREFILLED - 1) / self.model.block_tokens()];
        let copies: Vec<_> = full.iter().map(|&block| self.model.export(block)).collect();
        self.model.forward(&[Segment { cached: 0, ..self.segment(TESTED, 3..PREFILLED) }]);
        full.iter().zip(copies).try_for_each(|(&block, copy)| self.model.import(block, &copy))?;
        let imported = full.len() * self.model.block_tokens();
        self.model.forward(&[self.segment(TESTED, imported..PREFILLED)]);
        Ok(())
    }

    fn table(&self, table: usize) -> Vec<BlockId> {
        block_table(self.model, table, INVARIANCE_TEST_TOKENS)
    }

    fn free(&mut self, table: usize) {
        self.table(table).into_iter().for_each(|block| self.model.free(block));
    }

    fn segment(&self, table: usize, range: Range<usize>) -> Segment {
        let (cached, tokens) = (range.start, self.text[range].to_vec());
        Segment { blocks: self.table(table), cached, tokens, drafts: Vec::new(), samples: true }
    }
}

fn digest(positions: &[Logits]) -> Fingerprint {
    let mut digest = blake3::Hasher::new();
    positions.iter().for_each(|logits| digest_logits(&mut digest, logits));
    digest.finalize().into()
}
