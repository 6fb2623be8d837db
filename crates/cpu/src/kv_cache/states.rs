//! The recurrent states of a model that has Gated DeltaNets.
//!
//! A state cannot be rewound, so no pass writes one. A pass stores each token's row beside its keys and
//! values, and replays the rows that a state lacks on a copy of it. A rejected draft or a cancelled pass so
//! leaves only rows that nothing reads. Rows are *folded* into the state once their tokens are certain.
//!
//! A text is cut into *spans* of several blocks, and each span has a state of its own, which stops at the
//! span's end. A full span therefore has all that is needed to go on from there, and never changes again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use model::BlockId;
use protocol::integrity::{Checked, verify};

use super::float_pages::FloatPages;
use super::{BLOCK_TOKENS, Block, Slot};
use crate::ops::delta_net::{Layout, Page, Step};
use crate::{Backend, DeltaNet, Floats, Grid, Input, InstructionSet, Threads, job_memory};

/// A span is long enough that its state takes at most this many times the memory of its keys and values.
const STATE_PER_KV: usize = 8;
/// But it is never longer than this, since only full spans can be shared.
const MOST_SPAN_TOKENS: usize = 512;

pub(crate) struct States {
    /// The weights of each layer, with their checksum. All have one shape.
    nets: Vec<(Arc<DeltaNet>, u64)>,
    instructions: InstructionSet,
    threads: Threads,
    pub(super) span_tokens: usize,
    /// Each entry has a page for each layer and head.
    states: FloatPages,
    /// Each entry has a page for each layer.
    rows: FloatPages,
    /// By the first block of a span: its state, and how many of the span's tokens are folded into that.
    spans: BTreeMap<Block, Checked<(usize, usize)>>,
    /// The rows of the tokens that are not folded.
    unfolded: BTreeMap<Slot, Checked<usize>>,
}

impl States {
    /// `block_bytes` is the size of one block's keys and values.
    pub(super) fn new(backend: &Backend, nets: Vec<Arc<DeltaNet>>, block_bytes: usize) -> Self {
        let (shape, &Backend { instructions, threads, .. }) = (nets[0].shape, backend);
        assert!(nets.iter().all(|net| net.shape == shape), "the layers' states are alike");
        let states = FloatPages::new(backend, nets.len() * shape.value_heads, shape.page_groups());
        let blocks = states.entry_bytes().div_ceil(STATE_PER_KV * block_bytes.max(1));
        Self {
            span_tokens: (blocks.next_power_of_two() * BLOCK_TOKENS).min(MOST_SPAN_TOKENS),
            states,
            rows: FloatPages::new(backend, nets.len(), shape.row_groups()),
            nets: nets.into_iter().map(|net| (net.clone(), net.checksum(instructions))).collect(),
            instructions,
            threads,
            spans: BTreeMap::new(),
            unfolded: BTreeMap::new(),
        }
    }

    pub(super) fn state_bytes(&self) -> usize {
        self.states.entry_bytes()
    }

    pub(crate) fn net(&self, layer: usize) -> &DeltaNet {
        &self.nets[layer].0
    }

    /// Keeps the start of each token's `products` as its row in one layer.
    pub(crate) fn store(&mut self, layer: usize, batch: &[Input], products: &Grid<Floats>) {
        let mut rows = Vec::new();
        for (token, slot) in batch.iter().map(Input::slot).enumerate() {
            self.overwrite(slot);
            let row = self.unfolded.entry(slot).or_insert_with(|| Checked::new(self.rows.add()));
            rows.push((*row.verified(), token));
        }
        self.rows.write(rows, layer, |token, row| {
            row.iter_mut().zip(products.token(token)).for_each(|(cell, product)| *cell = *product);
        });
    }

    /// A span whose first token is written begins anew.
    fn overwrite(&mut self, slot: Slot) {
        if slot.offset == 0
            && let Some(span) = self.spans.remove(&slot.block)
        {
            self.states.remove(span.into_verified().0);
        }
    }

    /// The state of a table's `index`th span, and how many tokens of the whole text are folded into it.
    pub(super) fn of_span(&self, table: &[BlockId], index: usize) -> Option<(usize, usize)> {
        let first = index * self.span_tokens;
        let &(state, folded) = self.spans.get(&Slot::in_table(table, first).block)?.verified();
        Some((state, first + folded))
    }

    /// The last state within a text's first `length` tokens, if it has one, and how many tokens are in it.
    pub(crate) fn newest(&self, table: &[BlockId], length: usize) -> (Option<usize>, usize) {
        let mut spans = (0..length.div_ceil(self.span_tokens)).rev();
        let (state, folded) = spans.find_map(|index| self.of_span(table, index)).unzip();
        assert!(folded <= Some(length), "a recurrent state cannot be rewound");
        (state, folded.unwrap_or(0))
    }

    /// See [`KvCache::resumable`](super::KvCache::resumable).
    pub(super) fn resumable(&self, table: &[BlockId], length: usize) -> usize {
        let (index, rest) = (length / self.span_tokens, length % self.span_tokens);
        let is_past = rest > 0 && self.of_span(table, index).is_some_and(|it| it.1 > length);
        if is_past { length - rest } else { length }
    }

    fn row(&self, slot: Slot) -> usize {
        *self.unfolded.get(&slot).expect("a token is folded, or has a row").verified()
    }

    /// The rows of `steps` in one layer. Verify them after reading them.
    pub(crate) fn rows(&self, layer: usize, steps: &[Step]) -> Vec<&[Floats]> {
        steps.iter().map(|step| self.rows.get(self.row(step.slot), layer)).collect()
    }

    pub(crate) fn verify_rows<'a>(&self, layer: usize, steps: impl Iterator<Item = &'a Step>) {
        if self.rows.has_checksums() {
            self.threads.for_each_chunk(&mut Vec::from_iter(steps), 1, |_, step| {
                self.rows.verify(self.row(step[0].slot), layer);
            });
        }
    }

    /// Has `read` use one head's page of a state, or that of the empty text, and verifies the checksum that it
    /// returns.
    pub(crate) fn read_page(
        &self,
        state: Option<usize>,
        [layer, head]: [usize; 2],
        read: impl FnOnce(&[Floats]) -> u64,
    ) {
        let shape = self.net(layer).shape;
        match state {
            Some(state) => self.states.read(state, layer * shape.value_heads + head, read),
            None => {
                job_memory::lend(|it| _ = read(it.alloc_slice_fill_default(shape.page_groups())))
            }
        }
    }

    /// Folds a text's first `length` tokens if `least` of them are unfolded, or if the last one's span has no
    /// state yet. A text that has been cut back may have all of them folded, and its next token too.
    pub(super) fn settle(&mut self, table: &[BlockId], length: usize, least: usize) {
        if self.resumable(table, length) < length {
            return;
        }
        let (_, mut folded) = self.newest(table, length);
        let spans = |tokens: usize| tokens.div_ceil(self.span_tokens);
        if length - folded >= least || spans(length) > spans(folded) {
            while folded < length {
                let end = length.min((folded + 1).next_multiple_of(self.span_tokens));
                self.fold(table, std::mem::replace(&mut folded, end)..end);
            }
        }
    }

    /// Folds some tokens of one span, which follow those that are folded already.
    fn fold(&mut self, table: &[BlockId], tokens: Range<usize>) {
        let (index, (old, _)) = (tokens.start / self.span_tokens, self.newest(table, tokens.start));
        let state = match self.of_span(table, index) {
            Some((state, _)) => state,
            None => self.states.add_copy(old),
        };
        let steps = Step::of_text(tokens.clone().map(|position| Slot::in_table(table, position)));
        let ids = Vec::from_iter(steps.iter().map(|step| self.row(step.slot)));
        let Self { nets, instructions: set, states, rows, .. } = self;
        let of_layer = |layer| Vec::from_iter(ids.iter().map(|&row| rows.get(row, layer)));
        let (layers, heads) =
            (Vec::from_iter((0..nets.len()).map(of_layer)), nets[0].0.shape.value_heads);
        states.edit(state, |page, floats| {
            let (layer, head) = (page / heads, page % heads);
            nets[layer].0.walk(
                *set,
                head,
                Page::Advanced(floats),
                (&steps, &layers[layer]),
                |_, _| {},
            )
        });
        if rows.has_checksums() {
            self.threads.for_each_chunk(nets, 1, |layer, net| {
                verify(net[0].0.checksum(*set) == net[0].1);
                ids.iter().for_each(|&row| rows.verify(row, layer));
            });
        }
        steps.iter().for_each(|step| self.forget(step.slot));
        let first = index * self.span_tokens;
        let span = Checked::new((state, tokens.end - first));
        self.spans.insert(Slot::in_table(table, first).block, span);
    }

    fn forget(&mut self, slot: Slot) {
        if let Some(row) = self.unfolded.remove(&slot) {
            self.rows.remove(row.into_verified());
        }
    }

    /// Gives a draft token's row to its place in a table.
    pub(super) fn keep(&mut self, from: Slot, to: Slot) {
        self.overwrite(to);
        self.forget(to);
        let row = self.unfolded.remove(&from).expect("a draft token has a row");
        self.unfolded.insert(to, row);
    }

    /// Erases the rows of the scratch space, except those in the `kept` slots.
    pub(super) fn forget_drafts(&mut self, kept: &BTreeSet<Slot>) {
        let slots = self.unfolded.range(Slot::in_scratch(0)..).map(|(&slot, _)| slot);
        let dead = Vec::from_iter(slots.filter(|slot| !kept.contains(slot)));
        dead.into_iter().for_each(|slot| self.forget(slot));
    }

    /// Erases a block's rows, and the state of the span that begins with it.
    pub(super) fn free(&mut self, block: BlockId) {
        self.overwrite(Slot::in_table(&[block], 0));
        (0..BLOCK_TOKENS).for_each(|offset| self.forget(Slot::in_table(&[block], offset)));
    }

    /// Fills `bytes` with the state after the first `tokens` of a `span`, which has a state already.
    pub(super) fn export(&mut self, span: &[BlockId], tokens: usize, bytes: &mut [u8]) {
        assert!(self.of_span(span, 0).is_some(), "the span has been settled");
        self.settle(span, tokens, 0);
        let (state, _) = self.newest(span, tokens);
        self.states.export(state.expect("it has a state"), bytes);
    }

    /// Gives an empty `span` what [`Self::export`] gave.
    pub(super) fn import(&mut self, span: &[BlockId], tokens: usize, bytes: &[u8]) {
        let state = self.states.import(bytes);
        self.spans.insert(Block::Pool(span[0]), Checked::new((state, tokens)));
    }

    /// How many states and rows it holds.
    pub(super) fn count(&self) -> usize {
        self.states.count() + self.rows.count()
    }

    /// Flips a bit in every state, or else in every row, as faulty memory would.
    pub(super) fn damage(&mut self, in_states: bool) {
        match in_states {
            true => self.spans.values().for_each(|span| self.states.damage(span.0)),
            false => self.unfolded.values().for_each(|row| self.rows.damage(**row)),
        }
    }
}
