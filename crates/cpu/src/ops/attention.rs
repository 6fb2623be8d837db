//! Attention over paged blocks and draft trees, and how the threads share it.
//!
//! One job computes all the queries that a run of one sequence's tokens has for some KV heads. A
//! stream's draft tree is usually one run, so its cache is read from memory, and verified, once. The job also
//! stores the keys and values that no other run sees, so that their pages are not fetched twice.

mod runs;
mod visibility;

use std::ops::Range;

use bumpalo::Bump;
use bumpalo::collections::Vec as BumpVec;
use serde::Serialize;

use self::runs::{JOBS_PER_THREAD, Run, Write, assign_writes, divide};
use self::visibility::Visibility;
use super::grid::Grid;
use super::rms_factor;
use crate::kernels::attention::{Job, MaskedBlock};
use crate::kernels::{Floats, GROUP, elementwise, prefetch};
use crate::kv_cache::{Block, KvCache, PageMut, Pages, PagesMut};
use crate::{Backend, Input, Precision, Rotations, job_memory};

/// All that decides how a layer's attention is cached and divided. Layers of one shape share a plan.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub struct AttentionShape {
    /// How many queries a token has.
    pub heads: usize,
    /// How many keys and values it has.
    pub kv_heads: usize,
    /// The width of each of those.
    pub head_width: usize,
    /// The most tokens that a query sees, its own included.
    pub window: usize,
    /// How its keys and values are cached.
    pub precision: Precision,
}

impl AttentionShape {
    fn heads_per_kv_head(&self) -> usize {
        self.heads / self.kv_heads
    }
}

/// What is done to a layer's heads before they attend, apart from their rotation.
#[derive(Serialize)]
pub struct Heads {
    /// Added to the queries, the keys and the values.
    pub biases: [Option<Vec<f32>>; 3],
    /// The weights of an RMSNorm of each query, of each key and of each value.
    pub norms: [Option<Vec<f32>>; 3],
    /// What those norms add to the mean square.
    pub norm_epsilon: f32,
    /// Multiplies each query.
    pub query_scale: f32,
    /// Whether each query is followed by a gate of the same width, whose logistic function multiplies
    /// that head's result.
    pub is_gated: bool,
    /// For each head, a score that takes part in its softmax and has no value.
    pub sinks: Option<Vec<f32>>,
    /// What the projections make besides the queries.
    pub projected: Projected,
}

/// Which projections follow that of the queries.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Projected {
    /// One for the keys, and one for the values.
    KeysAndValues,
    /// One that makes both, before their own norms.
    Keys,
    /// None, since an earlier layer has stored the keys and values.
    Nothing,
}

/// One layer's attention, for one micro-batch.
#[derive(Clone, Copy)]
pub struct AttentionStep<'a> {
    /// The layer's number in the KV cache.
    pub layer: usize,
    /// The products of its query, key and value projections, in that order, as far as it has them.
    pub qkv: &'a Grid<Floats>,
    /// What is done to those first.
    pub heads: &'a Heads,
    /// What is then applied to the queries and keys.
    pub rotations: &'a Rotations,
}

/// How a micro-batch's attention is divided, in every layer of one shape.
pub struct AttentionPlan<'a> {
    backend: &'a Backend,
    shape: AttentionShape,
    batch: &'a [Input<'a>],
    /// The blocks that any token sees, in ascending order.
    blocks: Vec<Block>,
    /// The writes to blocks that several runs see, in the same order. They take a step of their own.
    shared_writes: Vec<Write>,
    runs: Vec<Run>,
    /// The run and the KV heads of each job. Jobs that read the same pages are neighbours.
    jobs: Vec<(usize, Range<usize>)>,
}

impl<'a> AttentionPlan<'a> {
    /// Divides the work among the threads that share the caller's steps.
    pub fn new(backend: &'a Backend, shape: AttentionShape, batch: &'a [Input<'a>]) -> Self {
        let (mut runs, jobs) = divide(batch, &shape, backend.threads.count());
        backend.threads.for_each_chunk(&mut runs, 1, |_, run| {
            run[0].visibility = Visibility::new(&batch[run[0].tokens.clone()], &shape);
        });
        let (blocks, shared_writes) = assign_writes(batch, &mut runs);
        Self { backend, shape, batch, blocks, shared_writes, runs, jobs }
    }

    /// Puts the keys and values of a `step` in the cache, and computes attention for its queries into `output`.
    pub fn attend(&self, step: AttentionStep, cache: &mut KvCache, output: &mut Grid<Floats>) {
        let writes = self.runs.iter().flat_map(|run| &run.writes).chain(&self.shared_writes);
        writes.for_each(|write| cache.allocate(write.block));
        self.store_shared(step, cache);

        // A job gets its run's cells in each group of each query head that shares one of its KV heads.
        let (tokens, groups) = (self.batch.len(), self.shape.head_width / GROUP);
        let each = self.shape.heads_per_kv_head() * groups;
        let mut cells =
            Vec::from_iter(output.reshape(self.shape.heads * groups, tokens).chunks_mut(tokens));
        let mut pages = cache.pages_mut(&self.blocks, step.layer);
        job_memory::lend(|memory| {
            let claims = memory.alloc_slice_fill_iter(self.jobs.iter().map(|(run, heads)| {
                let Run { tokens, writes, .. } = &self.runs[*run];
                let cells = cells[heads.start * each..heads.end * each].iter_mut();
                let cells =
                    cells.map(|it| it.split_off_mut(..tokens.len()).expect("runs cover the batch"));
                let own =
                    writes.iter().map(|it| pages[self.index(it.block)].split_off(heads.len()));
                (memory.alloc_slice_fill_iter(cells), memory.alloc_slice_fill_iter(own))
            }));
            self.backend.threads.for_each_chunk(claims, 1, |job, claim| {
                let ((cells, own), (run, kv_heads)) = (&mut claim[0], self.jobs[job].clone());
                job_memory::lend(|memory| {
                    let task = Task { plan: self, step, memory };
                    task.run(&self.runs[run], kv_heads, &pages, own, cells);
                });
            });
        });
    }

    fn store_shared(&self, step: AttentionStep, cache: &mut KvCache) {
        let blocks = Vec::from_iter(self.shared_writes.iter().map(|write| write.block));
        let mut pages = cache.pages_mut(&blocks, step.layer);
        let mut edits = Vec::from_iter(edits(&self.shared_writes, &mut pages, 0));
        let size = edits.len().div_ceil(JOBS_PER_THREAD * self.backend.threads.count()).max(1);
        self.backend.threads.for_each_chunk(&mut edits, size, |_, edits| {
            job_memory::lend(|memory| Task { plan: self, step, memory }.store(edits));
        });
    }

    /// A block's place among those that any token sees.
    fn index(&self, block: Block) -> usize {
        self.blocks.binary_search(&block).expect("some token sees the block")
    }
}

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
struct Task<'a> {
    plan: &'a AttentionPlan<'a>,
    step: AttentionStep<'a>,
    memory: &'a Bump,
}

/// A page, its KV head, and the tokens that it gets.
type Edit<'a> = (PageMut<'a>, usize, &'a [usize]);

/// `pages` has an entry for each of the `writes`, which begins with `first_head`.
fn edits<'a>(
    writes: &'a [Write],
    pages: &'a mut [PagesMut],
    first_head: usize,
) -> impl Iterator<Item = Edit<'a>> {
    writes.iter().zip(pages).flat_map(move |(write, pages)| {
        pages
            .reborrow()
            .each()
            .zip(first_head..)
            .map(|(page, head)| (page, head, &write.tokens[..]))
    })
}

impl<'a> Task<'a> {
    /// Runs a job. It has its `own` pages of the run's writes, and `shared` has those of all other blocks.
    fn run(
        &self,
        run: &Run,
        kv_heads: Range<usize>,
        shared: &[PagesMut],
        own: &mut [PagesMut],
        outputs: &mut [&mut [Floats]],
    ) {
        let Self { plan, memory, .. } = *self;
        self.store(&mut BumpVec::from_iter_in(edits(&run.writes, own, kv_heads.start), memory));

        let visibility = &run.visibility;
        let pages = visibility.blocks.iter().map(|&(block, _)| {
            match run.writes.iter().position(|write| write.block == block) {
                Some(write) => own[write].get(0..kv_heads.len()),
                None => shared[plan.index(block)].get(kv_heads.clone()),
            }
        });
        let queries = self.queries(run, kv_heads.clone());
        let heads = self.read_queries(queries);
        self.attend(
            visibility,
            memory.alloc_slice_fill_iter(pages),
            kv_heads.len(),
            queries,
            heads,
        );
        if self.step.heads.is_gated {
            let gates = queries.iter().flat_map(|&head| self.cells(Part::Gate, head));
            elementwise::sigmoid_gate(plan.backend.instructions, gates, heads);
        }

        let each = outputs.len() / kv_heads.len();
        let mut results = heads.chunks(each);
        for outputs in outputs.chunks_mut(each) {
            for (token, results) in (0..run.tokens.len()).zip(&mut results) {
                outputs.iter_mut().zip(results).for_each(|(cells, it)| cells[token] = *it);
            }
        }
    }

    fn store(&self, edits: &mut [Edit]) {
        if self.step.heads.projected == Projected::Nothing {
            return;
        }
        let (backend, groups) = (self.plan.backend, self.plan.shape.head_width / GROUP);
        let (set, precision) = (backend.instructions, self.plan.shape.precision);
        let [key, value] = [(); 2].map(|()| self.memory.alloc_slice_fill_default(groups));
        for &(_, head, tokens) in &*edits {
            for &token in tokens {
                let cells = [Part::Key, Part::Value].map(|part| self.cells(part, [token, head]));
                cells.into_iter().flatten().for_each(|cell| prefetch(set, cell));
            }
        }
        for index in 0..edits.len() {
            edits.get(index + 1).inspect(|(next, ..)| next.prefetch(set));
            let (page, head, tokens) = &mut edits[index];
            page.edit(|[keys, values]| {
                for &token in *tokens {
                    self.read_head(Part::Key, [token, *head], key);
                    self.read_head(Part::Value, [token, *head], value);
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
        let (backend, groups) = (self.plan.backend, self.plan.shape.head_width / GROUP);
        let cells = heads.iter().flat_map(|&head| self.cells(Part::Query, head));
        cells.for_each(|cell| prefetch(backend.instructions, cell));
        let queries = self.memory.alloc_slice_fill_default(heads.len() * groups);
        for (&head, query) in heads.iter().zip(queries.chunks_mut(groups)) {
            self.read_head(Part::Query, head, query);
        }
        queries
    }

    /// Replaces a job's queries by their results, and verifies the pages that it has read.
    fn attend(
        &self,
        visibility: &Visibility,
        pages: &[Pages],
        kv_heads: usize,
        queries: &[[usize; 2]],
        heads: &mut [Floats],
    ) {
        let (Visibility { blocks, masks }, backend, memory) =
            (visibility, self.plan.backend, self.memory);
        pages.iter().for_each(|pages| pages.prefetch_checksums());
        let masked = blocks.iter().zip(pages).zip(masks.chunks(masks.len() / blocks.len()));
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
        let job = Job { blocks, kv_heads, sinks, checksums, memory };
        self.plan.shape.precision.attend(backend.instructions, heads, job);
        let mut found = checksums.iter().copied();
        pages.iter().for_each(|pages| pages.compare(found.by_ref().take(kv_heads)));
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

    /// One head of one token, with its bias, norm, rotation and scale.
    fn read_head(&self, part: Part, [token, head]: [usize; 2], groups: &mut [Floats]) {
        let AttentionStep { heads, rotations, .. } = self.step;
        let width = self.plan.shape.head_width;
        for (group, cell) in groups.iter_mut().zip(self.cells(part, [token, head])) {
            *group = *cell;
        }
        let values: &mut [f32] = bytemuck::cast_slice_mut(groups);
        if let Some(biases) = &heads.biases[part as usize] {
            values.iter_mut().zip(&biases[head * width..]).for_each(|(value, bias)| *value += bias);
        }
        if let Some(norm) = &heads.norms[part as usize] {
            let squares = values.iter().map(|value| value * value).sum();
            let factor = rms_factor(squares, width, heads.norm_epsilon);
            values.iter_mut().zip(norm).for_each(|(value, weight)| *value *= factor * weight);
        }
        if part != Part::Value {
            rotations.rotate(token, values);
        }
        if part == Part::Query {
            let scale = heads.query_scale * rotations.query_scale(token);
            values.iter_mut().for_each(|value| *value *= scale);
        }
    }
}
