//! Attention over paged blocks and draft trees, and how the threads share it.
//!
//! One job computes all the queries that a run of one sequence's tokens has for some KV heads. A
//! stream's draft tree is usually one run, so its cache is read from memory, and verified, once.

mod visibility;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bumpalo::Bump;
use bumpalo::collections::Vec as BumpVec;

use self::visibility::{Reach, Visibility};
use super::Input;
use super::grid::Grid;
use super::ops::Ops;
use crate::architecture::Architecture;
use crate::job_memory;
use crate::kernels::attention::{Job, MaskedBlock};
use crate::kernels::{Floats, GROUP, even_ranges, prefetch};
use crate::kv_cache::{BLOCK_TOKENS, Block, KvCache};
use crate::rope::Rotation;
use crate::weights::Weights;

/// A sequence is cut into runs of about this many queries for each KV head. Long runs read and verify
/// a prompt's cache less often, and short ones are easier to share evenly among the threads.
const RUN_QUERIES: RangeInclusive<usize> = 24..=48;
/// A job takes no further KV head once it has this many scores in a span, so that they stay in the
/// L2 cache.
const JOB_SCORES: usize = 32 << 10;
/// A step has at least this many jobs for each thread if it can, so that the threads end together.
const JOBS_PER_THREAD: usize = 8;

/// The projections, in the order in which a layer has them.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Query,
    Key,
    Value,
}

/// What all the layers of a micro-batch have in common.
pub(super) struct Plan<'a> {
    ops: Ops<'a>,
    sizes: &'a Architecture,
    batch: &'a [Input<'a>],
    /// For each token, and each of the architecture's RoPEs.
    rotations: Vec<Rotation>,
    /// The blocks that are written, in ascending order, and for each the tokens that it gets.
    blocks: Vec<Block>,
    writers: Vec<Vec<usize>>,
    /// The distinct reaches of the layers.
    reaches: Vec<Reach>,
    runs: Vec<Run>,
    /// The run and the KV heads of each job. Jobs that read the same pages are neighbours.
    jobs: Vec<(usize, Range<usize>)>,
}

/// Consecutive tokens of one sequence.
struct Run {
    tokens: Range<usize>,
    /// One for each of the plan's reaches.
    visibilities: Vec<Visibility>,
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

        let mut writers = BTreeMap::<Block, Vec<usize>>::new();
        for (token, input) in batch.iter().enumerate() {
            writers.entry(input.slot().block).or_default().push(token);
        }
        let (blocks, writers) = writers.into_iter().unzip();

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
        Self { ops, sizes, batch, rotations, blocks, writers, reaches, runs, jobs }
    }

    /// Puts the keys and values of `qkv` in the cache.
    pub(super) fn store(&self, layer: usize, qkv: &Grid<Floats>, cache: &mut KvCache) {
        let (heads, groups) = (self.sizes.kv_heads, self.sizes.head_width / GROUP);
        let (set, precision) =
            (self.ops.0.instructions, self.ops.0.weights.layers[layer].precision);
        let mut pages = cache.pages_mut(&self.blocks, layer);
        let size = pages.len().div_ceil(JOBS_PER_THREAD * self.ops.0.threads.count());
        self.ops.0.threads.for_each_chunk(&mut pages, size, |chunk, pages| {
            job_memory::lend(|memory| {
                let writers = |page: usize| {
                    let index = chunk * size + page;
                    self.writers[index / heads].iter().map(move |&token| [token, index % heads])
                };
                let [key, value] = [(); 2].map(|()| memory.alloc_slice_fill_default(groups));
                for head in (0..pages.len()).flat_map(writers) {
                    let cells = [Part::Key, Part::Value].map(|part| self.cells(qkv, part, head));
                    cells.into_iter().flatten().for_each(|cell| prefetch(set, cell));
                }
                for page in 0..pages.len() {
                    pages.get(page + 1).inspect(|next| next.prefetch(set));
                    pages[page].edit(|[keys, values]| {
                        for head @ [token, _] in writers(page) {
                            self.read_head(layer, qkv, Part::Key, head, key);
                            self.read_head(layer, qkv, Part::Value, head, value);
                            precision.store(
                                set,
                                [key, value],
                                [keys, values],
                                self.batch[token].slot().offset,
                            );
                        }
                    });
                }
            })
        });
    }

    /// Computes attention for the queries of `qkv` over the cache, into `output`.
    pub(super) fn attend(
        &self,
        layer: usize,
        qkv: &Grid<Floats>,
        cache: &KvCache,
        output: &mut Grid<Floats>,
    ) {
        let (tokens, sharing) = (self.batch.len(), self.sizes.heads_per_kv_head());
        let groups = self.sizes.head_width / GROUP;
        // A job gets its run's cells in each group of each query head that shares one of its KV heads.
        let each = sharing * groups;
        let cells = output.reshape(self.sizes.heads * groups, tokens);
        let mut unclaimed = Vec::from_iter(cells.chunks_mut(tokens));
        let mut claimed = Vec::with_capacity(self.runs.len() * unclaimed.len());
        for (run, heads) in &self.jobs {
            let tokens = self.runs[*run].tokens.len();
            let groups = unclaimed[heads.start * each..heads.end * each].iter_mut();
            claimed
                .extend(groups.map(|it| it.split_off_mut(..tokens).expect("runs cover the batch")));
        }
        let mut rest = &mut claimed[..];
        let outputs =
            self.jobs.iter().flat_map(|(_, heads)| rest.split_off_mut(..heads.len() * each));
        self.ops.0.threads.for_each_chunk(&mut Vec::from_iter(outputs), 1, |job, outputs| {
            job_memory::lend(|memory| {
                let (run, kv_heads) = (&self.runs[self.jobs[job].0], &self.jobs[job].1);
                let heads = self.read_queries(memory, layer, qkv, run, kv_heads.clone());
                self.run_job(memory, layer, cache, run, kv_heads.clone(), heads);
                let mut results = heads.chunks(each);
                for outputs in outputs[0].chunks_mut(each) {
                    for (token, results) in (0..run.tokens.len()).zip(&mut results) {
                        outputs.iter_mut().zip(results).for_each(|(cells, it)| cells[token] = *it);
                    }
                }
            })
        });
    }

    /// The queries of a job: by KV head, then by token, and then by head.
    fn read_queries<'m>(
        &self,
        memory: &'m Bump,
        layer: usize,
        qkv: &Grid<Floats>,
        run: &Run,
        kv_heads: Range<usize>,
    ) -> &'m mut [Floats] {
        let (sharing, groups) = (self.sizes.heads_per_kv_head(), self.sizes.head_width / GROUP);
        let mut heads =
            BumpVec::with_capacity_in(kv_heads.len() * run.tokens.len() * sharing, memory);
        for kv_head in kv_heads {
            for token in run.tokens.clone() {
                heads.extend((0..sharing).map(|head| [token, kv_head * sharing + head]));
            }
        }
        let cells = heads.iter().flat_map(|&head| self.cells(qkv, Part::Query, head));
        cells.for_each(|cell| prefetch(self.ops.0.instructions, cell));
        let queries = memory.alloc_slice_fill_default(heads.len() * groups);
        for (head, query) in heads.into_iter().zip(queries.chunks_mut(groups)) {
            self.read_head(layer, qkv, Part::Query, head, query);
        }
        queries
    }

    /// Replaces a job's queries by their results, and verifies the pages that it has read.
    fn run_job(
        &self,
        memory: &Bump,
        layer: usize,
        cache: &KvCache,
        run: &Run,
        kv_heads: Range<usize>,
        heads: &mut [Floats],
    ) {
        let reach = self.reaches.iter().position(|&it| it == reach(&self.ops.0.weights, layer));
        let Visibility { blocks, masks } = &run.visibilities[reach.expect("every reach is listed")];
        let pages = blocks.iter().map(|&(block, _)| cache.pages(block, layer, kv_heads.clone()));
        let pages = &*memory.alloc_slice_fill_iter(pages);
        pages.iter().for_each(|pages| pages.prefetch_checksums());
        let masked = blocks.iter().zip(pages).zip(masks.chunks(masks.len() / blocks.len()));
        let masked = masked.map(|((&(_, span), pages), masks)| MaskedBlock {
            lines: pages.lines,
            masks,
            span,
        });
        let (blocks, kv_heads) = (&*memory.alloc_slice_fill_iter(masked), kv_heads.len());
        let verified = usize::from(self.ops.0.verifies) * blocks.len() * kv_heads;
        let checksums = memory.alloc_slice_fill_default(verified);
        let job = Job { blocks, kv_heads, checksums, memory };
        self.ops.0.weights.layers[layer].precision.attend(self.ops.0.instructions, heads, job);
        let mut found = checksums.iter().copied();
        pages.iter().for_each(|pages| pages.compare(found.by_ref().take(kv_heads)));
    }

    /// The cells of `qkv` that hold one head of one token.
    fn cells<'q>(
        &self,
        qkv: &'q Grid<Floats>,
        part: Part,
        [token, head]: [usize; 2],
    ) -> impl Iterator<Item = &'q Floats> + use<'q> {
        let earlier_heads = [0, self.sizes.heads, self.sizes.heads + self.sizes.kv_heads];
        let (head, groups) = (earlier_heads[part as usize] + head, self.sizes.head_width / GROUP);
        (head * groups..(head + 1) * groups).map(move |group| &qkv.group(group)[token])
    }

    /// One head of one token, with its bias, norm, rotation and scale.
    fn read_head(
        &self,
        layer: usize,
        qkv: &Grid<Floats>,
        part: Part,
        [token, head]: [usize; 2],
        groups: &mut [Floats],
    ) {
        let (weights, width) = (&self.ops.0.weights.layers[layer], self.sizes.head_width);
        for (group, cell) in groups.iter_mut().zip(self.cells(qkv, part, [token, head])) {
            *group = *cell;
        }
        let values: &mut [f32] = bytemuck::cast_slice_mut(groups);
        if let Some(biases) = &weights.qkv_biases[part as usize] {
            values.iter_mut().zip(&biases[head * width..]).for_each(|(value, bias)| *value += bias);
        }
        if let Some(norm) = &weights.qkv_norms[part as usize] {
            let factor = self.ops.rms_factor(values.iter().map(|value| value * value).sum(), width);
            values.iter_mut().zip(norm).for_each(|(value, weight)| *value *= factor * weight);
        }
        if part != Part::Value {
            let (ropes, rope) = (&self.sizes.ropes, self.sizes.rope(layer));
            ropes[rope].rotate(&self.rotations[token * ropes.len() + rope], values);
        }
        if part == Part::Query {
            values.iter_mut().for_each(|value| *value *= self.sizes.query_scale);
        }
    }
}

fn reach(weights: &Weights, layer: usize) -> Reach {
    let span_tokens = weights.layers[layer].precision.span_tokens();
    Reach { window: weights.architecture.window(layer), span_tokens }
}

/// Cuts a batch into runs, which have no visibilities yet, and into jobs.
fn divide(
    batch: &[Input],
    sizes: &Architecture,
    threads: usize,
    longest_span: usize,
) -> (Vec<Run>, Vec<(usize, Range<usize>)>) {
    let sharing = sizes.heads_per_kv_head();
    let for_each_thread = batch.len() * sizes.kv_heads / threads;
    let run_queries = (for_each_thread * sharing / JOBS_PER_THREAD)
        .clamp(*RUN_QUERIES.start(), *RUN_QUERIES.end());
    let longest_run = (run_queries / sharing).min(for_each_thread).max(1);
    let (mut runs, mut jobs) = (Vec::<Run>::new(), Vec::new());
    for sequence in batch.chunk_by(Input::shares_table) {
        let (first_run, first) = (runs.len(), runs.last().map_or(0, |run| run.tokens.end));
        for run in even_ranges(sequence.len(), longest_run) {
            let tokens = first + run.start..first + run.end;
            runs.push(Run { tokens, visibilities: Vec::new() });
        }
        let run = sequence.len().min(longest_run);
        let context = sequence[sequence.len() - 1].position() + BLOCK_TOKENS;
        let that_fit = JOB_SCORES / (run * sharing * context.min(longest_span));
        let most = that_fit.min(for_each_thread / (run * JOBS_PER_THREAD)).max(1);
        for heads in even_ranges(sizes.kv_heads, most) {
            jobs.extend((first_run..runs.len()).map(|run| (run, heads.clone())));
        }
    }
    (runs, jobs)
}
