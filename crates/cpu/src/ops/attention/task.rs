//! What one thread does for one job of attention.

use std::ops::Range;

use bumpalo::Bump;
use bumpalo::collections::Vec as BumpVec;
use bytemuck::cast_slice_mut;

use super::runs::{Run, RunJob};
use super::visibility::Visibility;
use super::{AttentionPlan, AttentionStep, Projected};
use crate::kernels::attention::{Job, MaskedBlock, Spans};
use crate::kernels::{Floats, GROUP, elementwise, prefetch, with_instructions};
use crate::kv_cache::{KvCache, PageMut};
use crate::ops::rms_factor;

/// A head's squares are added one after another. Doing that for this many heads at once hides the waits.
const NORMED_HEADS: usize = 4;

/// The projections, in the order in which a layer has them.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Query,
    Key,
    Value,
    /// Each head's comes just after its query.
    Gate,
}

/// What one thread needs for its share of one layer.
pub(super) struct Task<'a> {
    pub(super) plan: &'a AttentionPlan<'a>,
    pub(super) step: AttentionStep<'a>,
    pub(super) memory: &'a Bump,
}

/// A page, its KV head, and the tokens that it gets.
pub(super) struct Edit<'a> {
    pub(super) page: PageMut<'a>,
    pub(super) head: usize,
    pub(super) tokens: &'a [usize],
}

impl<'a> Task<'a> {
    /// Runs a job. `outputs` has its part of each token's row.
    pub(super) fn run(
        &self,
        job: &RunJob,
        earlier: &[Floats],
        cache: &KvCache,
        outputs: &mut [&mut [Floats]],
    ) {
        let plan = self.plan;
        let blocks = job.first_block..plan.runs[job.run].visibility.blocks.len();
        let (queries, heads) = self.attend(job, blocks, cache, Spans::AddedTo(earlier));
        if self.step.heads.is_gated {
            let gates = queries.iter().flat_map(|&head| self.cells(Part::Gate, head));
            elementwise::sigmoid_gate(plan.backend.instructions, gates, heads);
        }

        let each = outputs[0].len() / job.kv_heads.len();
        for (kv_head, results) in heads.chunks(outputs.len() * each).enumerate() {
            for (row, results) in outputs.iter_mut().zip(results.chunks(each)) {
                row[kv_head * each..][..each].copy_from_slice(results);
            }
        }
    }

    pub(super) fn store(&self, edits: &mut [Edit]) {
        let (backend, groups) = (self.plan.backend, self.plan.shape.head_width / GROUP);
        let (set, precision) = (backend.instructions, self.plan.shape.precision);
        let [key, value] = [(); 2].map(|()| self.memory.alloc_slice_fill_default(groups));
        for &Edit { head, tokens, .. } in &*edits {
            for &token in tokens {
                let cells = [Part::Key, Part::Value].map(|part| self.cells(part, [token, head]));
                cells.into_iter().flatten().for_each(prefetch);
            }
        }
        edits[0].page.prefetch();
        for index in 0..edits.len() {
            edits.get(index + 1).inspect(|next| next.page.prefetch());
            let Edit { page, head, tokens } = &mut edits[index];
            page.edit(|[keys, values]| {
                for &token in *tokens {
                    self.read_heads(Part::Key, &[[token, *head]], key);
                    self.read_heads(Part::Value, &[[token, *head]], value);
                    let offset = self.plan.batch[token].slot().offset;
                    precision.store(set, [key, value], [keys, values], offset);
                }
            });
        }
    }

    /// The token and the head of each of a job's queries: by KV head, then by token, and then by head.
    fn queries(&self, run: &Run, kv_heads: Range<usize>) -> &'a [[usize; 2]] {
        let sharing = self.plan.shape.heads_per_kv_head();
        let mut heads =
            BumpVec::with_capacity_in(kv_heads.len() * run.tokens.len() * sharing, self.memory);
        for kv_head in kv_heads {
            for token in run.tokens.clone() {
                heads.extend((0..sharing).map(|head| [token, kv_head * sharing + head]));
            }
        }
        heads.into_bump_slice()
    }

    fn read_queries(&self, heads: &[[usize; 2]]) -> &'a mut [Floats] {
        let groups = self.plan.shape.head_width / GROUP;
        let cells = heads.iter().flat_map(|&head| self.cells(Part::Query, head));
        cells.for_each(prefetch);
        let queries = self.memory.alloc_slice_fill_default(heads.len() * groups);
        for (heads, queries) in
            heads.chunks(NORMED_HEADS).zip(queries.chunks_mut(NORMED_HEADS * groups))
        {
            self.read_heads(Part::Query, heads, queries);
        }
        queries
    }

    /// Attends to some of a job's `blocks`, and verifies their pages. Returns its queries and their results.
    pub(super) fn attend(
        &self,
        RunJob { run, kv_heads, .. }: &RunJob,
        blocks: Range<usize>,
        cache: &KvCache,
        spans: Spans,
    ) -> (&'a [[usize; 2]], &'a mut [Floats]) {
        let (plan, backend, memory) = (self.plan, self.plan.backend, self.memory);
        let run = &plan.runs[*run];
        let Visibility { blocks: seen, masks } = &run.visibility;
        let masks = masks.chunks(masks.len() / seen.len()).skip(blocks.start);
        let blocks = &seen[blocks];
        let pages = |&(block, _): &_| cache.pages(block, self.step.layer, kv_heads.clone());
        let pages = &*memory.alloc_slice_fill_iter(blocks.iter().map(pages));
        pages.iter().for_each(|pages| pages.prefetch_checksums());
        let (queries, kv_heads) = (self.queries(run, kv_heads.clone()), kv_heads.len());
        let heads = self.read_queries(queries);
        let masked = blocks.iter().zip(pages).zip(masks);
        let masked = masked.map(|((&(_, span), pages), masks)| MaskedBlock {
            lines: pages.lines,
            masks,
            span,
        });
        let blocks = &*memory.alloc_slice_fill_iter(masked);
        let checksums = memory
            .alloc_slice_fill_default(usize::from(backend.verifies) * blocks.len() * kv_heads);
        let sinks = self.step.heads.sinks.as_ref().map_or(&[][..], |sinks| {
            memory.alloc_slice_fill_iter(queries.iter().map(|&[_, head]| sinks[head]))
        });
        let job = Job { blocks, kv_heads, sinks, checksums, spans, memory };
        self.plan.shape.precision.attend(backend.instructions, heads, job);
        let mut found = checksums.iter().copied();
        pages.iter().for_each(|pages| pages.compare(found.by_ref().take(kv_heads)));
        (queries, heads)
    }

    /// The cells of `qkv` that hold one head of one token.
    fn cells(&self, part: Part, [token, head]: [usize; 2]) -> impl Iterator<Item = &Floats> {
        let shape = &self.plan.shape;
        let (each, groups) = (1 + usize::from(self.step.heads.is_gated), shape.head_width / GROUP);
        let head = match part {
            Part::Query => each * head,
            Part::Gate => each * head + 1,
            Part::Key => each * shape.heads + head,
            Part::Value if self.step.heads.projected == Projected::Keys => {
                each * shape.heads + head
            }
            Part::Value => each * shape.heads + shape.kv_heads + head,
        };
        (head * groups..(head + 1) * groups).map(move |group| &self.step.qkv.group(group)[token])
    }

    /// Up to [`NORMED_HEADS`] heads, each of some token, with their bias, norm, rotation and scale.
    fn read_heads(&self, part: Part, places: &[[usize; 2]], groups: &mut [Floats]) {
        let AttentionStep { heads, rotations, .. } = self.step;
        let width = self.plan.shape.head_width;
        with_instructions(
            self.plan.backend.instructions,
            #[inline(always)]
            || {
                for (&[token, head], groups) in places.iter().zip(groups.chunks_mut(width / GROUP))
                {
                    groups
                        .iter_mut()
                        .zip(self.cells(part, [token, head]))
                        .for_each(|(to, it)| *to = *it);
                    if let Some(biases) = &heads.biases[part as usize] {
                        let values = cast_slice_mut::<_, f32>(groups).iter_mut();
                        values
                            .zip(&biases[head * width..])
                            .for_each(|(value, bias)| *value += bias);
                    }
                }
                let values: &mut [f32] = cast_slice_mut(groups);
                if let Some(norm) = &heads.norms[part as usize] {
                    let squares = sums_of_squares(values, width);
                    for (values, squares) in values.chunks_mut(width).zip(squares) {
                        let factor = rms_factor(squares, width, heads.norm_epsilon);
                        values
                            .iter_mut()
                            .zip(norm)
                            .for_each(|(value, weight)| *value *= factor * weight);
                    }
                }
                for (&[token, _], values) in places.iter().zip(values.chunks_mut(width)) {
                    if part != Part::Value {
                        rotations.rotate(token, values);
                    }
                    if part == Part::Query {
                        let scale = heads.query_scale * rotations.query_scale(token);
                        values.iter_mut().for_each(|value| *value *= scale);
                    }
                }
            },
        );
    }
}

/// That of each head in `values`. If there are too few heads, the last one is repeated.
#[inline(always)]
fn sums_of_squares(values: &[f32], width: usize) -> [f32; NORMED_HEADS] {
    let head = |index: usize| &values[(index * width).min(values.len() - width)..][..width];
    let (heads, mut sums) = (std::array::from_fn::<_, NORMED_HEADS, _>(head), [0.0; NORMED_HEADS]);
    for index in 0..width {
        sums.iter_mut().zip(heads).for_each(|(sum, head)| *sum += head[index] * head[index]);
    }
    sums
}
