//! A draft model whose target has another vocabulary. Its callers see only the target's tokens.
//!
//! The model itself is given each text in its own pieces, except for the last word, whose pieces may still
//! change. That word is put at the start of every path, so it is kept in the tree until the next one begins.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use gguf::Gguf;
use model::{
    BatchDraftModel, DraftLimits, DraftModel, DraftSegment, DraftToken, DraftWork, Fingerprint,
    LaneStep, Logits, Sampler, SequenceId, Token,
};
use tokenizer::Translation;

use super::forecast::Forecast;
use super::{CpuDraft, MAX_NODES};
use crate::{Error, Hardware};

/// The most passes that one step adds, to find the tokens that are several pieces.
const FURTHER_PASSES: usize = 2;

/// A draft model that a peer or an anchor can run.
pub trait Drafter: DraftModel + BatchDraftModel {}

impl<T: DraftModel + BatchDraftModel> Drafter for T {}

/// The draft model in a file, and the fingerprint of the vocabulary that it drafts in. That is its target's
/// if the file has a [`Translation`]. See [`CpuDraft::load_within`] for the rest.
pub fn load_drafter(
    path: &Path,
    hardware: Hardware,
    limits: Arc<DraftLimits>,
    is_abandoned: impl Fn() -> bool + Send + Sync + 'static,
) -> Result<(Box<dyn Drafter>, Fingerprint), Error> {
    let model = CpuDraft::load_within(path, hardware, limits, is_abandoned)?;
    let Some(translation) = Translation::read(&Gguf::open(path)?, model.vocabulary.clone())? else {
        let vocabulary = model.vocabulary_fingerprint();
        return Ok((Box::new(model), vocabulary));
    };
    let (vocabulary, lane) = (translation.target().fingerprint(), model.lane);
    let (texts, last_step) = Default::default();
    Ok((Box::new(TranslatedDraft { model, translation, texts, last_step, lane }), vocabulary))
}

struct TranslatedDraft {
    model: CpuDraft,
    translation: Translation,
    texts: BTreeMap<SequenceId, Text>,
    /// For each segment of the last step, its paths.
    last_step: Vec<(SequenceId, Vec<Leaf>)>,
    /// The text of the lane that a peer has selected.
    lane: SequenceId,
}

#[derive(Default)]
struct Text {
    tokens: Vec<Token>,
    /// How many tokens its window leaves out.
    skipped: usize,
    /// Where each word that the model has been given ends.
    word_ends: Vec<Place>,
}

#[derive(Clone, Copy, Default)]
struct Place {
    tokens: usize,
    pieces: usize,
}

struct Leaf {
    path: Vec<Token>,
    /// The pieces of the text's last word and of the path.
    pieces: Vec<Token>,
    /// It is missing if the model could not be run.
    forecast: Option<Forecast>,
}

impl Text {
    fn given(&self) -> Place {
        self.word_ends.last().copied().unwrap_or_default()
    }

    /// A word that ends at the cut is taken back too, since other tokens may now continue it.
    fn truncate(&mut self, keep: usize) {
        if keep < self.tokens.len() {
            self.tokens.truncate(keep);
            self.word_ends.truncate(self.word_ends.partition_point(|it| it.tokens < keep));
        }
    }

    /// Adds `tokens`, and returns the pieces of the words that this completes. The first token counts as a
    /// word at once, since the model needs a text that is not empty.
    fn extend(&mut self, tokens: &[Token], translation: &Translation) -> Vec<Token> {
        self.tokens.extend(tokens);
        let mut pieces = Vec::new();
        loop {
            let given = self.given();
            let rest = &self.tokens[given.tokens..];
            let (length, word) = match translation.word_length(rest) {
                1.. if given.tokens == 0 => (1, translation.opening(rest[0])),
                length if length < rest.len() => (length, translation.encode(&rest[..length])),
                _ => return pieces,
            };
            let end = Place { tokens: given.tokens + length, pieces: given.pieces + word.len() };
            self.word_ends.push(end);
            pieces.extend(word);
        }
    }

    fn leaf(&self, path: &[Token], translation: &Translation) -> Leaf {
        let pieces = translation.encode(&[&self.tokens[self.given().tokens..], path].concat());
        Leaf { path: path.into(), pieces, forecast: None }
    }
}

/// One run of the model: the number of a leaf, that of its continuation if any, and their pieces.
type Query = (usize, Option<usize>, Vec<Token>);

impl TranslatedDraft {
    /// One pass, which adds `pieces` to the texts of the last step's segments. It makes the leaves' forecasts
    /// if it `is_first`, and otherwise extends them. It is not run if there is nothing to extend.
    fn pass(&mut self, pieces: Vec<Vec<Token>>, is_first: bool) -> Option<DraftWork> {
        let (mut batch, mut jobs, mut pieces) = (Vec::new(), Vec::new(), pieces.into_iter());
        for (id, leaves) in &mut self.last_step {
            let (queries, tokens) = (queries(leaves, is_first), pieces.next().unwrap_or_default());
            if is_first || !queries.is_empty() {
                let paths = queries.iter().map(|it| it.2.clone()).collect();
                batch.push(DraftSegment { sequence: *id, tokens, gap: None, paths });
                jobs.push((leaves, queries));
            }
        }
        let work = (!batch.is_empty()).then(|| self.model.forward(&batch))?;
        let (model, translation) = (&self.model, &self.translation);
        model.transformer.backend.threads.run_each(&mut jobs, |segment, (leaves, queries)| {
            for (&(leaf, continuation, _), (_, place)) in
                queries.iter().zip(&model.last_pass[segment].1)
            {
                let Some(place) = *place else { continue };
                let own = &*model.vocabulary;
                let logits = own.logits(model.transformer.logits(place));
                match (continuation, &mut leaves[leaf].forecast) {
                    (Some(number), Some(it)) => it.extend(number, &logits, own, translation),
                    (_, forecast) => *forecast = Forecast::new(&logits, own, translation),
                }
            }
        });
        Some(work)
    }

    fn rank(&self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let (id, leaves) = &self.last_step[segment];
        let length = self.texts[id].skipped + self.texts[id].tokens.len();
        let candidates = leaves.iter().map(|Leaf { path, forecast, .. }| {
            let Some(forecast) = forecast else { return Vec::new() };
            let row = forecast.scores(&self.translation);
            let logits: Logits = self.translation.target().logits((&row, 1));
            DraftToken::candidates(&logits, sampler, path, length + path.len())
        });
        candidates.collect()
    }
}

/// What the next pass should run for one text, as far as the model takes it.
fn queries(leaves: &[Leaf], is_first: bool) -> Vec<Query> {
    let mut queries = Vec::new();
    for (index, Leaf { pieces, forecast, .. }) in leaves.iter().enumerate() {
        queries.extend(is_first.then(|| (index, None, pieces.clone())));
        for (number, more) in forecast.iter().flat_map(Forecast::wanted) {
            queries.push((index, Some(number), [pieces, more].concat()));
        }
    }
    let mut nodes = 0;
    queries.retain(|(.., pieces)| {
        nodes += pieces.len();
        nodes <= MAX_NODES
    });
    queries
}

impl BatchDraftModel for TranslatedDraft {
    fn forward(&mut self, batch: &[DraftSegment]) -> DraftWork {
        let mut pieces = Vec::new();
        self.last_step.clear();
        for segment in batch {
            let text = self.texts.entry(segment.sequence).or_default();
            let skipped = segment.gap.as_ref().map_or(0..0, |gap| gap.skipped.clone());
            let read = [&segment.tokens[..skipped.start], &segment.tokens[skipped.end..]].concat();
            text.skipped += skipped.len();
            pieces.push(text.extend(&read, &self.translation));
            let leaves = segment.paths.iter().map(|path| text.leaf(path, &self.translation));
            self.last_step.push((segment.sequence, leaves.collect()));
        }
        let mut work = self.pass(pieces, true).unwrap_or_default();
        for further in (0..FURTHER_PASSES).map_while(|_| self.pass(Vec::new(), false)) {
            work.tokens += further.tokens;
            work.paths += further.paths;
        }
        work
    }

    fn candidates(&mut self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        self.rank(segment, sampler)
    }

    fn all_candidates(&mut self, samplers: Vec<&mut Sampler>) -> Vec<Vec<Vec<DraftToken>>> {
        let mut jobs = Vec::from_iter(samplers.into_iter().map(|sampler| (sampler, Vec::new())));
        let threads = self.model.transformer.backend.threads;
        threads.run_each(&mut jobs, |segment, (sampler, candidates)| {
            *candidates = self.rank(segment, sampler);
        });
        jobs.into_iter().map(|(_, candidates)| candidates).collect()
    }

    fn free(&mut self, sequence: SequenceId) {
        self.texts.remove(&sequence);
        self.last_step.clear();
        self.model.free(sequence);
    }
}

impl DraftModel for TranslatedDraft {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        self.translation.target()
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        if keep == 0 {
            self.free(self.lane);
        }
        let text = self.texts.entry(self.lane).or_default();
        text.truncate(keep);
        let kept = text.given().pieces;
        self.model.prefill(kept, &text.extend(tokens, &self.translation));
    }

    fn skip(&mut self, tokens: &[Token], _: usize) {
        self.texts.entry(self.lane).or_default().skipped = tokens.len();
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let (sequence, paths) = (self.lane, paths.to_vec());
        self.forward(&[DraftSegment { sequence, tokens: Vec::new(), gap: None, paths }]);
        self.rank(0, sampler)
    }

    /// The model's own limit is in pieces. A text is taken to go on with as many pieces to a token as it
    /// has had, and a tenth is kept spare.
    fn context_tokens(&self) -> usize {
        let room = self.model.context_tokens() * 9 / 10;
        let given = self.texts.values().map(Text::given).filter(|it| it.pieces > room / 2);
        given.map(|it| room * it.tokens / it.pieces).fold(room, usize::min)
    }

    fn lanes(&self) -> u8 {
        self.model.lanes()
    }

    fn select(&mut self, lane: u8) {
        self.model.select(lane);
        self.lane = self.model.lane;
    }

    fn draft_lanes(&mut self, steps: &mut [LaneStep]) -> Vec<Vec<Vec<DraftToken>>> {
        let segment = |step: &LaneStep| DraftSegment {
            sequence: SequenceId(step.lane.into()),
            tokens: Vec::new(),
            gap: None,
            paths: step.paths.to_vec(),
        };
        self.forward(&Vec::from_iter(steps.iter().map(segment)));
        self.all_candidates(steps.iter_mut().map(|step| &mut *step.sampler).collect())
    }
}
