//! The draft model, which a peer runs for a text or two and an anchor for many.
//!
//! Each text is cached in a block table, and its tree of draft tokens in the scratch space. When
//! the text grows by tokens that were in its tree, their keys and values are copied instead of
//! being computed again. A recurrent model that is cut back goes on from the start of a span.

mod forecast;
pub(crate) mod translated;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use architecture::Architecture;
use cpu::{BLOCK_TOKENS, Input, Slot};
use gguf::Gguf;
use model::{
    BatchDraftModel, BlockId, DraftLimits, DraftModel, DraftSegment, DraftToken, DraftWork,
    Fingerprint, LaneStep, Sampler, SequenceId, Token,
};
use tokenizer::Vocabulary;

use crate::transformer::Transformer;
use crate::weights::Weights;
use crate::{Error, Hardware};

/// The longest text that the model drafts for. This bounds the memory that an anchor can make a
/// peer use.
const MAX_CONTEXT_TOKENS: usize = 16_384;
/// The most tokens in one text's paths; beyond that, nothing is drafted for it. When the scratch
/// space holds more nodes than this for each text in a pass, all trees start afresh.
const MAX_NODES: usize = 256;
/// If a peer gets no more than this many new tokens, it prefills them as part of its next step,
/// which saves a pass.
const DEFERRED_TOKENS: usize = 8;

/// A GGUF model that drafts, with the anchor's own noise.
pub struct CpuDraft {
    transformer: Transformer,
    vocabulary: Arc<Vocabulary>,
    /// The longest text that it was trained on.
    trained_tokens: usize,
    limits: Arc<DraftLimits>,
    sequences: BTreeMap<SequenceId, Sequence>,
    /// How many blocks have ever been used, and those of them that are free.
    blocks: u32,
    free_blocks: Vec<BlockId>,
    /// How many slots of the scratch space are taken.
    slots: usize,
    /// For each segment of the last pass, its paths and where their logits are, if it could be run.
    last_pass: Vec<(SequenceId, Vec<DraftedPath>)>,
    /// The text of the lane that a peer has selected.
    lane: SequenceId,
}

type DraftedPath = (Vec<Token>, Option<usize>);

#[derive(Default)]
struct Sequence {
    text: Vec<Token>,
    /// How many tokens its window leaves out.
    skipped: usize,
    table: Vec<BlockId>,
    /// How much of the text is in the table.
    cached: usize,
    /// The scratch slot of each draft token, by its parent's slot and its token.
    nodes: BTreeMap<(Option<usize>, Token), usize>,
    /// The slot of the last cached token, if that was a draft token. Only the nodes below it can
    /// still be used.
    root: Option<usize>,
}

impl Sequence {
    fn drop_tree(&mut self) {
        self.nodes.clear();
        self.root = None;
    }

    /// The tokens that must be run in order to draft after `paths`, each as an [`Input`] without
    /// its table. The tokens that give the paths' logits come in the order of the paths, except
    /// that an empty path's comes first.
    fn grow(&mut self, paths: &[Vec<Token>], slots: &mut usize) -> Vec<(Token, Vec<usize>, bool)> {
        let mut new = Vec::new();
        for path in paths {
            let mut ancestry = Vec::new();
            for (depth, &token) in (1..).zip(path) {
                // Logits are not kept, so a token whose logits are wanted is run even if it is known.
                let (edge, is_last) =
                    ((ancestry.last().copied().or(self.root), token), depth == path.len());
                let known = self.nodes.get(&edge).copied().filter(|_| !is_last);
                ancestry.push(known.unwrap_or(*slots));
                if known.is_none() {
                    self.nodes.insert(edge, *slots);
                    *slots += 1;
                    new.push((token, ancestry.clone(), is_last));
                }
            }
        }
        new
    }
}

impl CpuDraft {
    /// A draft model with an empty cache. The file needs no chat template.
    pub fn load(path: &Path, hardware: Hardware) -> Result<Self, Error> {
        Self::load_within(path, hardware, Arc::default(), || false)
    }

    /// The same, for a model that obeys `limits`. Loading fails before the next tensor once
    /// `is_abandoned` returns true.
    pub fn load_within(
        path: &Path,
        hardware: Hardware,
        limits: Arc<DraftLimits>,
        is_abandoned: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let mut file = Gguf::open(path)?;
        file.is_abandoned = Some(Box::new(is_abandoned));
        let architecture = Architecture::read(&mut file)?;
        let vocabulary = Arc::new(Vocabulary::read(&file)?);
        let (weights, backend) = Weights::load(file, &architecture, vocabulary.size(), hardware)?;
        let (sequences, blocks, free_blocks, slots, last_pass) = Default::default();
        Ok(Self {
            transformer: Transformer::new(weights, backend),
            vocabulary,
            trained_tokens: architecture.context_tokens,
            limits,
            sequences,
            blocks,
            free_blocks,
            slots,
            last_pass,
            lane: SequenceId(0),
        })
    }

    /// The fingerprint of its vocabulary, which equals that of any target that it can draft for.
    pub fn vocabulary_fingerprint(&self) -> Fingerprint {
        self.vocabulary.fingerprint()
    }

    /// Whether the model can run a sequence and `paths`, which may have come over the network.
    fn can_run(&self, id: SequenceId, paths: &[Vec<Token>]) -> bool {
        let Sequence { text, cached, .. } = &self.sequences[&id];
        let mut tokens = text[*cached..].iter().chain(paths.iter().flatten());
        (1..=DraftModel::context_tokens(self)).contains(&text.len())
            && paths.iter().map(Vec::len).sum::<usize>() <= MAX_NODES
            && tokens.all(|token| (token.0 as usize) < self.vocabulary.size())
    }

    /// Cuts a sequence to its first `keep` tokens, and frees the blocks beyond them.
    fn truncate(&mut self, id: SequenceId, keep: usize) {
        let sequence = self.sequences.entry(id).or_default();
        sequence.text.truncate(keep);
        if keep < sequence.cached {
            sequence.cached = keep;
            sequence.drop_tree();
        }
        for block in sequence.table.drain(keep.div_ceil(BLOCK_TOKENS).min(sequence.table.len())..) {
            self.transformer.cache.free(block);
            self.free_blocks.push(block);
        }
    }

    /// Adds `tokens` to a sequence, and caches at once those that it had run as draft tokens.
    fn extend(&mut self, id: SequenceId, tokens: &[Token]) {
        let moves = self.append(id, tokens);
        self.transformer.cache.keep(moves);
    }

    /// The same, but it returns the copies that the cache must make, so that they can be batched.
    fn append(&mut self, id: SequenceId, tokens: &[Token]) -> Vec<(Slot, Slot)> {
        let mut moves = Vec::new();
        let sequence = self.sequences.entry(id).or_default();
        sequence.text.extend(tokens);
        while sequence.table.len() * BLOCK_TOKENS < sequence.text.len().min(MAX_CONTEXT_TOKENS) {
            sequence.table.push(self.free_blocks.pop().unwrap_or_else(|| {
                self.blocks += 1;
                BlockId(self.blocks - 1)
            }));
        }
        while let Some(&next) = sequence.text.get(sequence.cached)
            && sequence.cached < MAX_CONTEXT_TOKENS
            && let Some(&slot) = sequence.nodes.get(&(sequence.root, next))
        {
            let place = Slot::in_table(&sequence.table, sequence.cached);
            moves.push((Slot::in_scratch(slot), place));
            (sequence.cached, sequence.root) = (sequence.cached + 1, Some(slot));
        }
        moves
    }

    /// The candidates for each path of one segment of the last pass.
    fn rank(&self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let (id, paths) = &self.last_pass[segment];
        let length = self.sequences[id].skipped + self.sequences[id].text.len();
        let candidates = paths.iter().map(|(path, place)| {
            let Some(place) = place else { return Vec::new() };
            let logits = self.vocabulary.logits(self.transformer.logits(*place));
            DraftToken::candidates(&logits, sampler, path, length + path.len())
        });
        candidates.collect()
    }

    /// Runs what is not cached of these sequences and of their paths, in one pass.
    fn run(&mut self, batch: &[(SequenceId, &[Vec<Token>])]) -> DraftWork {
        if self.slots > MAX_NODES * batch.len() {
            self.sequences.values_mut().for_each(Sequence::drop_tree);
            self.slots = 0;
        }
        let (mut work, mut parts) = (DraftWork::default(), Vec::new());
        self.last_pass.clear();
        for &(id, paths) in batch {
            let mut places = vec![None; paths.len()];
            if self.can_run(id, paths) {
                let sequence = self.sequences.get_mut(&id).expect("it has been extended");
                if sequence.cached < sequence.text.len() {
                    sequence.drop_tree();
                }
                let wants_root = paths.iter().any(Vec::is_empty);
                let from = sequence.cached.min(sequence.text.len() - usize::from(wants_root));
                let from = self.transformer.cache.resumable(&sequence.table, from);
                parts.push((id, from, wants_root, sequence.grow(paths, &mut self.slots)));
                sequence.cached = sequence.text.len();
                let root = work.paths;
                work.paths += usize::from(wants_root);
                for (place, path) in places.iter_mut().zip(paths) {
                    *place = Some(if path.is_empty() { root } else { work.paths });
                    work.paths += usize::from(!path.is_empty());
                }
                work.context += from;
            }
            self.last_pass.push((id, paths.iter().cloned().zip(places).collect()));
        }
        let starts = Vec::from_iter(parts.iter().map(|&(id, from, ..)| (id, from)));
        let mut inputs = Vec::new();
        for (id, from, wants_root, nodes) in parts {
            let Sequence { text, table, .. } = &self.sequences[&id];
            inputs.extend(Input::text(table, from, &text[from..], wants_root));
            let prefix = text.len();
            let node =
                |(token, path, wants_logits)| Input { token, table, prefix, path, wants_logits };
            inputs.extend(nodes.into_iter().map(node));
        }
        work.tokens = inputs.len();
        if !self.transformer.forward_unless(&inputs, self.limits.interrupted()) {
            self.undo_pass(&starts);
        }
        self.forget_dropped_nodes();
        work
    }

    /// A recurrent model keeps much for each node, so it keeps only those that are still in a tree.
    fn forget_dropped_nodes(&mut self) {
        let nodes = self.sequences.values().flat_map(|sequence| sequence.nodes.values());
        self.transformer.cache.forget_drafts(nodes.map(|&slot| Slot::in_scratch(slot)));
    }

    /// Forgets what an interrupted pass has half computed. `starts` has each of its sequences, and
    /// the first position that it ran.
    fn undo_pass(&mut self, starts: &[(SequenceId, usize)]) {
        for &(id, from) in starts {
            let sequence = self.sequences.entry(id).or_default();
            sequence.cached = from;
            sequence.drop_tree();
        }
        let paths = self.last_pass.iter_mut().flat_map(|(_, paths)| paths);
        paths.for_each(|(_, place)| *place = None);
    }
}

impl BatchDraftModel for CpuDraft {
    fn forward(&mut self, batch: &[DraftSegment]) -> DraftWork {
        let mut moves = Vec::new();
        for DraftSegment { sequence, tokens, gap, .. } in batch {
            let skipped = gap.as_ref().map_or(0..0, |gap| gap.skipped.clone());
            let read = [&tokens[..skipped.start], &tokens[skipped.end..]].concat();
            moves.extend(self.append(*sequence, &read));
            self.sequences.entry(*sequence).or_default().skipped += skipped.len();
        }
        self.transformer.cache.keep(moves);
        self.run(&batch.iter().map(|it| (it.sequence, &it.paths[..])).collect::<Vec<_>>())
    }

    fn candidates(&mut self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        self.rank(segment, sampler)
    }

    fn all_candidates(&mut self, samplers: Vec<&mut Sampler>) -> Vec<Vec<Vec<DraftToken>>> {
        let mut jobs = Vec::from_iter(samplers.into_iter().map(|sampler| (sampler, Vec::new())));
        self.transformer.backend.threads.run_each(&mut jobs, |segment, (sampler, candidates)| {
            *candidates = self.rank(segment, sampler);
        });
        jobs.into_iter().map(|(_, candidates)| candidates).collect()
    }

    fn free(&mut self, sequence: SequenceId) {
        self.truncate(sequence, 0);
        self.sequences.remove(&sequence);
        self.last_pass.clear();
        self.forget_dropped_nodes();
        if self.sequences.is_empty() {
            self.slots = 0;
            self.transformer.forget();
        }
    }
}

impl DraftModel for CpuDraft {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        &*self.vocabulary
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        if keep == 0 {
            self.free(self.lane);
        }
        self.truncate(self.lane, keep);
        self.extend(self.lane, tokens);
        let Sequence { text, cached, .. } = &self.sequences[&self.lane];
        if cached + DEFERRED_TOKENS < text.len() {
            self.run(&[(self.lane, &[])]);
        }
    }

    fn skip(&mut self, tokens: &[Token], _: usize) {
        self.sequences.entry(self.lane).or_default().skipped = tokens.len();
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        self.extend(self.lane, &[]);
        self.run(&[(self.lane, paths)]);
        self.candidates(0, sampler)
    }

    fn context_tokens(&self) -> usize {
        let cache = &self.transformer.cache;
        let spans = self.limits.cache_bytes() / cache.span_bytes() as u64;
        let fitting =
            usize::try_from(spans).unwrap_or(usize::MAX).saturating_mul(cache.span_tokens());
        fitting.min(self.trained_tokens).min(MAX_CONTEXT_TOKENS)
    }

    fn lanes(&self) -> u8 {
        u8::MAX
    }

    fn select(&mut self, lane: u8) {
        self.lane = SequenceId(lane.into());
    }

    fn draft_lanes(&mut self, steps: &mut [LaneStep]) -> Vec<Vec<Vec<DraftToken>>> {
        let batch: Vec<_> = steps.iter().map(|it| (SequenceId(it.lane.into()), it.paths)).collect();
        batch.iter().for_each(|&(id, _)| self.extend(id, &[]));
        self.run(&batch);
        self.all_candidates(steps.iter_mut().map(|step| &mut *step.sampler).collect())
    }
}
