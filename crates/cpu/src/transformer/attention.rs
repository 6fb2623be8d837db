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

use self::runs::{JOBS_PER_THREAD, Run, Write, assign_writes, divide};
use self::visibility::{Reach, Visibility};
use super::Input;
use super::grid::Grid;
use super::ops::Ops;
use crate::architecture::Architecture;
use crate::job_memory;
use crate::kernels::attention::{Job, MaskedBlock};
use crate::kernels::{Floats, GROUP, prefetch};
use crate::kv_cache::{Block, KvCache, PageMut, Pages, PagesMut};
use crate::rope::Rotation;
use crate::weights::Weights;

/// What all the layers of a micro-batch have in common.
pub(super) struct Plan<'a> {
    ops: Ops<'a>,
    sizes: &'a Architecture,
    batch: &'a [Input<'a>],
    /// For each token, and each of the architecture's RoPEs.
    rotations: Vec<Rotation>,
    /// The blocks that any token sees, in ascending order.
    blocks: Vec<Block>,
    /// The writes to blocks that several runs see, in the same order. They take a step of their own.
    shared_writes: Vec<Write>,
    /// The distinct reaches of the layers.
    reaches: Vec<Reach>,
    runs: Vec<Run>,
    /// The run and the KV heads of each job. Jobs that read the same pages are neighbours.
    jobs: Vec<(usize, Range<usize>)>,
}

impl<'a> Plan<'a> {
    pub(super) fn new(ops: Ops<'a>, batch: &'a [Input<'a>]) -> Self {
        let (sizes, threads) = (&ops.0.weights.architecture, ops.0.threads);
        let mut rotations = vec![Rotation::default(); batch.len() * sizes.ropes.len()];
        threads.for_each_chunk(&mut rotations, sizes.ropes.len(), |token, rotations| {
            for (rotation, rope) in rotations.iter_mut().zip(&sizes.ropes) {
                *rotation = rope.at(batch[token].position());
            }
        });

        let mut reaches = Vec::new();
        for reach in (0..sizes.layers).map(|layer| reach(&ops.0.weights, layer)) {
            if !reaches.contains(&reach) {
                reaches.push(reach);
            }
        }

        let sharing = sizes.heads_per_kv_head();
        let longest_span = reaches.iter().map(|reach| reach.span_tokens).max().unwrap_or(1);
        let (mut runs, jobs) = divide(batch, sizes, threads.count(), longest_span);
        threads.for_each_chunk(&mut runs, 1, |_, run| {
            let inputs = &batch[run[0].tokens.clone()];
            let visibilities = reaches.iter().map(|&reach| Visibility::new(inputs, sharing, reach));
            run[0].visibilities = visibilities.collect();
        });
        let (blocks, shared_writes) = assign_writes(batch, &mut runs);
        Self { ops, sizes, batch, rotations, blocks, shared_writes, reaches, runs, jobs }
    }

    /// Puts the keys and values of `qkv` in the cache, and computes attention for its queries into `output`.
    pub(super) fn attend(
        &self,
        layer: usize,
        qkv: &Grid<Floats>,
        cache: &mut KvCache,
        output: &mut Grid<Floats>,
    ) {
        let writes = self.runs.iter().flat_map(|run| &run.writes).chain(&self.shared_writes);
        writes.for_each(|write| cache.allocate(write.block));
        self.store_shared(layer, qkv, cache);

        // A job gets its run's cells in each group of each query head that shares one of its KV heads.
        let (tokens, groups) = (self.batch.len(), self.sizes.head_width / GROUP);
        let each = self.sizes.heads_per_kv_head() * groups;
        let mut cells =
            Vec::from_iter(output.reshape(self.sizes.heads * groups, tokens).chunks_mut(tokens));
        let mut pages = cache.pages_mut(&self.blocks, layer);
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
            self.ops.0.threads.for_each_chunk(claims, 1, |job, claim| {
                let ((cells, own), (run, kv_heads)) = (&mut claim[0], self.jobs[job].clone());
                job_memory::lend(|memory| {
                    let task = Task { plan: self, layer, qkv, memory };
                    task.run(&self.runs[run], kv_heads, &pages, own, cells);
                });
            });
        });
    }

    fn store_shared(&self, layer: usize, qkv: &Grid<Floats>, cache: &mut KvCache) {
        let blocks = Vec::from_iter(self.shared_writes.iter().map(|write| write.block));
        let mut pages = cache.pages_mut(&blocks, layer);
        let mut edits = Vec::from_iter(edits(&self.shared_writes, &mut pages, 0));
        let size = edits.len().div_ceil(JOBS_PER_THREAD * self.ops.0.threads.count()).max(1);
        self.ops.0.threads.for_each_chunk(&mut edits, size, |_, edits| {
            job_memory::lend(|memory| Task { plan: self, layer, qkv, memory }.store(edits));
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
}

/// What one thread needs for its share of one layer.
struct Task<'a> {
    plan: &'a Plan<'a>,
    layer: usize,
    qkv: &'a Grid<Floats>,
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
        let Self { plan, layer, memory, .. } = *self;
        self.store(&mut BumpVec::from_iter_in(edits(&run.writes, own, kv_heads.start), memory));

        let reach = plan.reaches.iter().position(|&it| it == reach(&plan.ops.0.weights, layer));
        let visibility = &run.visibilities[reach.expect("every reach is listed")];
        let pages = visibility.blocks.iter().map(|&(block, _)| {
            match run.writes.iter().position(|write| write.block == block) {
                Some(write) => own[write].get(0..kv_heads.len()),
                None => shared[plan.index(block)].get(kv_heads.clone()),
            }
        });
        let heads = self.read_queries(run, kv_heads.clone());
        self.attend(visibility, memory.alloc_slice_fill_iter(pages), kv_heads.len(), heads);

        let each = outputs.len() / kv_heads.len();
        let mut results = heads.chunks(each);
        for outputs in outputs.chunks_mut(each) {
            for (token, results) in (0..run.tokens.len()).zip(&mut results) {
                outputs.iter_mut().zip(results).for_each(|(cells, it)| cells[token] = *it);
            }
        }
    }

    fn store(&self, edits: &mut [Edit]) {
        let (runtime, groups) = (self.plan.ops.0, self.plan.sizes.head_width / GROUP);
        let (set, precision) = (runtime.instructions, runtime.weights.layers[self.layer].precision);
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

    /// The queries of a job: by KV head, then by token, and then by head.
    fn read_queries(&self, run: &Run, kv_heads: Range<usize>) -> &'a mut [Floats] {
        let Plan { ops, sizes, .. } = self.plan;
        let (sharing, groups) = (sizes.heads_per_kv_head(), sizes.head_width / GROUP);
        let mut heads =
            BumpVec::with_capacity_in(kv_heads.len() * run.tokens.len() * sharing, self.memory);
        for kv_head in kv_heads {
            for token in run.tokens.clone() {
                heads.extend((0..sharing).map(|head| [token, kv_head * sharing + head]));
            }
        }
        let cells = heads.iter().flat_map(|&head| self.cells(Part::Query, head));
        cells.for_each(|cell| prefetch(ops.0.instructions, cell));
        let queries = self.memory.alloc_slice_fill_default(heads.len() * groups);
        for (head, query) in heads.into_iter().zip(queries.chunks_mut(groups)) {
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
        heads: &mut [Floats],
    ) {
        let (Visibility { blocks, masks }, runtime, memory) =
            (visibility, self.plan.ops.0, self.memory);
        pages.iter().for_each(|pages| pages.prefetch_checksums());
        let masked = blocks.iter().zip(pages).zip(masks.chunks(masks.len() / blocks.len()));
        let masked = masked.map(|((&(_, span), pages), masks)| MaskedBlock {
            lines: pages.lines,
            masks,
            span,
        });
        let blocks = &*memory.alloc_slice_fill_iter(masked);
        let checksums = memory
            .alloc_slice_fill_default(usize::from(runtime.verifies) * blocks.len() * kv_heads);
        let job = Job { blocks, kv_heads, checksums, memory };
        runtime.weights.layers[self.layer].precision.attend(runtime.instructions, heads, job);
        let mut found = checksums.iter().copied();
        pages.iter().for_each(|pages| pages.compare(found.by_ref().take(kv_heads)));
    }

    /// The cells of `qkv` that hold one head of one token.
    fn cells(&self, part: Part, [token, head]: [usize; 2]) -> impl Iterator<Item = &Floats> {
        let sizes = self.plan.sizes;
        let earlier_heads = [0, sizes.heads, sizes.heads + sizes.kv_heads];
        let (head, groups) = (earlier_heads[part as usize] + head, sizes.head_width / GROUP);
        (head * groups..(head + 1) * groups).map(move |group| &self.qkv.group(group)[token])
    }

    /// One head of one token, with its bias, norm, rotation and scale.
    fn read_head(&self, part: Part, [token, head]: [usize; 2], groups: &mut [Floats]) {
        let Plan { ops, sizes, rotations, .. } = self.plan;
        let (weights, width) = (&ops.0.weights.layers[self.layer], sizes.head_width);
        for (group, cell) in groups.iter_mut().zip(self.cells(part, [token, head])) {
            *group = *cell;
        }
        let values: &mut [f32] = bytemuck::cast_slice_mut(groups);
        if let Some(biases) = &weights.qkv_biases[part as usize] {
            values.iter_mut().zip(&biases[head * width..]).for_each(|(value, bias)| *value += bias);
        }
        if let Some(norm) = &weights.qkv_norms[part as usize] {
            let factor = ops.rms_factor(values.iter().map(|value| value * value).sum(), width);
            values.iter_mut().zip(norm).for_each(|(value, weight)| *value *= factor * weight);
        }
        if part != Part::Value {
            let (ropes, rope) = (&sizes.ropes, sizes.rope(self.layer));
            ropes[rope].rotate(&rotations[token * ropes.len() + rope], values);
        }
        if part == Part::Query {
            values.iter_mut().for_each(|value| *value *= sizes.query_scale);
        }
    }
}

fn reach(weights: &Weights, layer: usize) -> Reach {
    let span_tokens = weights.layers[layer].precision.span_tokens();
    Reach { window: weights.architecture.window(layer), span_tokens }
}
