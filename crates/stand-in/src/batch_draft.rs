//! The stand-in that an anchor runs to draft for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use model::{
    BatchDraftModel, DraftModel, DraftSegment, DraftToken, DraftWork, Gap, Sampler, SequenceId,
    Token,
};

use crate::draft::StandInDraft;
use crate::recording::Recording;
use crate::weights::Weights;

/// One [`StandInDraft`] for each text. It counts the work that a transformer would have done.
pub struct StandInBatchDraft {
    weights: Arc<Weights>,
    agreement: f32,
    recording: Option<Arc<Recording>>,
    sequences: BTreeMap<SequenceId, Sequence>,
    /// The sequence and the paths of each segment of the last pass.
    last_pass: Vec<(SequenceId, Vec<Vec<Token>>)>,
}

struct Sequence {
    model: StandInDraft,
    /// The tokens that it has read, which leaves out any gap.
    length: usize,
    /// The paths after its text that have been run.
    drafted: BTreeSet<Vec<Token>>,
}

impl StandInBatchDraft {
    /// The agreement that the benchmark gives an anchor's own draft model.
    pub const AGREEMENT: f32 = 0.8;

    /// A model with an empty cache. See [`StandInDraft::new`].
    pub fn new(weights: Arc<Weights>, agreement: f32) -> Self {
        Self {
            weights,
            agreement,
            recording: None,
            sequences: BTreeMap::new(),
            last_pass: Vec::new(),
        }
    }

    /// See [`StandInDraft::replaying`].
    pub fn replaying(self, recording: Option<Arc<Recording>>) -> Self {
        Self { recording, ..self }
    }
}

impl Sequence {
    /// Adds a segment's tokens to the text, and returns how many of them had yet to be run.
    fn read(&mut self, segment: &DraftSegment) -> usize {
        let (mut tokens, before) = (segment.tokens.as_slice(), self.length);
        if let Some(Gap { skipped, window }) = &segment.gap {
            self.model.prefill(0, &tokens[..skipped.start]);
            self.model.skip(&tokens[skipped.clone()], *window);
            (self.length, tokens) = (skipped.start, &tokens[skipped.end..]);
        }
        if tokens.is_empty() {
            return self.length - before;
        }
        self.model.prefill(self.length, tokens);
        self.length += tokens.len();
        let drafted = std::mem::take(&mut self.drafted);
        let known = (1..tokens.len()).take_while(|&end| drafted.contains(&tokens[..end])).count();
        self.length - before - known
    }

    /// How many tokens must be run to draft after `path`. Its last one always must, for its logits.
    fn run(&mut self, path: &[Token]) -> usize {
        let new = (1..=path.len()).filter(|&end| self.drafted.insert(path[..end].to_vec()));
        new.count().max(1)
    }
}

impl BatchDraftModel for StandInBatchDraft {
    fn forward(&mut self, batch: &[DraftSegment]) -> DraftWork {
        let mut work = DraftWork::default();
        for segment in batch {
            let sequence = self.sequences.entry(segment.sequence).or_insert_with(|| Sequence {
                model: StandInDraft::new(Arc::clone(&self.weights), self.agreement)
                    .replaying(self.recording.clone()),
                length: 0,
                drafted: BTreeSet::new(),
            });
            work.context += sequence.length;
            work.tokens += sequence.read(segment);
            // The logits for an empty path are free, since the text's last token has just been run.
            let to_run =
                segment.paths.iter().filter(|it| !it.is_empty() || segment.tokens.is_empty());
            work.tokens += to_run.map(|path| sequence.run(path)).sum::<usize>();
            work.paths += segment.paths.len();
        }
        self.last_pass = batch.iter().map(|it| (it.sequence, it.paths.clone())).collect();
        work
    }

    fn candidates(&mut self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let (sequence, paths) = &self.last_pass[segment];
        self.sequences
            .get_mut(sequence)
            .expect("it was in the last pass")
            .model
            .draft(paths, sampler)
    }

    fn free(&mut self, sequence: SequenceId) {
        self.sequences.remove(&sequence);
        self.last_pass.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn work(
        model: &mut StandInBatchDraft,
        text: &[u32],
        gap: Option<Gap>,
        paths: &[&[u32]],
    ) -> (usize, usize) {
        let tokens = |ids: &[u32]| ids.iter().copied().map(Token).collect::<Vec<_>>();
        let paths = paths.iter().map(|path| tokens(path)).collect();
        let work = model.forward(&[DraftSegment {
            sequence: SequenceId(1),
            tokens: tokens(text),
            gap,
            paths,
        }]);
        (work.tokens, work.context)
    }

    #[test]
    fn every_token_that_is_read_or_drafted_after_is_counted_once() {
        let model = &mut StandInBatchDraft::new(Weights::built_in(), 0.8);
        let gap = Gap { skipped: 32..136, window: 64 };
        assert_eq!(work(model, &[7; 200], Some(gap), &[&[]]), (96, 0));
        assert_eq!(work(model, &[], None, &[&[1], &[2]]), (2, 96));
        assert_eq!(work(model, &[], None, &[&[1, 3, 4]]), (2, 96));
        assert_eq!(work(model, &[1, 3, 9, 9], None, &[&[], &[5]]), (3, 96));
        assert_eq!(work(model, &[], None, &[&[]]), (1, 100));
    }
}
