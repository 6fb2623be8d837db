//! Attention over paged blocks and draft trees, and how the threads share it.
//!
//! One job computes all the queries that a run of one sequence's tokens has for one KV head. A
//! stream's draft tree is usually one run, so its cache is read from memory, and verified, once.

mod visibility;

use std::collections::BTreeMap;
use std::ops::Range;

use self::visibility::{Reach, Visibility};
use super::Input;
use super::grid::Grid;
use super::ops::Ops;
use crate::architecture::Architecture;
use crate::kernels::attention::{MaskedPage, Workspace};
use crate::kernels::{Fletcher, Floats, GROUP, even_ranges, prefetch};
use crate::kv_cache::{Block, KvCache};
use crate::rope::Rotation;

/// The most queries in one job, unless a single token has more. Larger jobs would read and verify a
/// long prompt's cache less often, but would be harder to share evenly.
const JOB_QUERIES: usize = 48;
/// How many pages ahead of the arithmetic the cache is fetched.
const PREFETCH_PAGES: usize = 8;

/// A thread takes neighbouring jobs together, so that it can prefetch for the next and reuse its
/// buffers. A step is cut into about this many such chunks for each thread.
const CHUNKS_PER_THREAD: usize = 12;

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
    /// The run and the KV head of each job. Jobs that read the same pages are neighbours.
    jobs: Vec<(usize, usize)>,
}

/// Consecutive tokens of one sequence.
struct Run {
    tokens: Range<usize>,
    /// One for each of the plan's reaches.
    visibilities: Vec<Visibility>,
}

impl<'a> Plan<'a> {
    pub(super) fn new(ops: Ops<'a>, batch: &'a [Input<'a>], cache: &KvCache) -> Self {
        let (sizes, threads) = (&ops.0.weights.architecture, &ops.0.threads);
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
        for reach in (0..sizes.layers).map(|layer| reach(sizes, cache, layer)) {
            if !reaches.contains(&reach) {
                reaches.push(reach);
            }
        }

        let sharing = sizes.heads_per_kv_head();
        let for_each_thread = batch.len() * sizes.kv_heads / threads.count();
        let longest_run = (JOB_QUERIES / sharing).min(for_each_thread).max(1);
        let (mut runs, mut jobs) = (Vec::<Run>::new(), Vec::new());
        for sequence in batch.chunk_by(|left, right| std::ptr::eq(left.table, right.table)) {
            let (first_run, first) = (runs.len(), runs.last().map_or(0, |run| run.tokens.end));
            for run in even_ranges(sequence.len(), longest_run) {
                let tokens = first + run.start..first + run.end;
                runs.push(Run { tokens, visibilities: Vec::new() });
            }
            for head in 0..sizes.kv_heads {
                jobs.extend((first_run..runs.len()).map(|run| (run, head)));
            }
        }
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
        let (set, precision) = (self.ops.0.instructions, cache.precision(layer));
        let mut pages = cache.pages_mut(&self.blocks, layer);
        let size = self.chunk_size(pages.len());
        self.ops.0.threads.for_each_chunk(&mut pages, size, |chunk, pages| {
            let writers = |page: usize| {
                let index = chunk * size + page;
                self.writers[index / heads].iter().map(move |&token| [token, index % heads])
            };
            let mut buffer = vec![Floats::default(); 2 * groups];
            let (key, value) = buffer.split_at_mut(groups);
            for head in (0..pages.len()).flat_map(writers) {
                let cells = [Part::Key, Part::Value].map(|part| self.cells(qkv, part, head));
                cells.into_iter().flatten().for_each(|cell| prefetch(set, cell));
            }
            for page in 0..pages.len() {
                pages.get(page + 1).inspect(|next| next.prefetch(set));
                pages[page].edit(|lines| {
                    for head @ [token, _] in writers(page) {
                        self.read_head(layer, qkv, Part::Key, head, key);
                        self.read_head(layer, qkv, Part::Value, head, value);
                        precision.store(set, [key, value], lines, self.batch[token].slot().offset);
                    }
                });
            }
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
        // A job gets its run's cells in each group of each query head that shares its KV head.
        let job_groups = sharing * groups;
        let cells = output.reshape(self.sizes.heads * groups, tokens);
        let mut unclaimed = Vec::from_iter(cells.chunks_mut(tokens));
        let mut outputs = Vec::with_capacity(self.jobs.len() * job_groups);
        for &(run, head) in &self.jobs {
            for cells in &mut unclaimed[head * job_groups..][..job_groups] {
                let cells = cells.split_off_mut(..self.runs[run].tokens.len());
                outputs.push(cells.expect("the runs cover the batch"));
            }
        }
        let size = self.chunk_size(self.jobs.len());
        self.ops.0.threads.for_each_chunk(&mut outputs, size * job_groups, |chunk, outputs| {
            let jobs = chunk * size..chunk * size + outputs.len() / job_groups;
            let mut heads = self.read_queries(layer, qkv, &self.jobs[jobs.clone()]);
            self.run_jobs(layer, jobs, cache, &mut heads);
            let mut results = heads.chunks(job_groups);
            for outputs in outputs.chunks_mut(job_groups) {
                for (token, results) in (0..outputs[0].len()).zip(&mut results) {
                    outputs.iter_mut().zip(results).for_each(|(cells, it)| cells[token] = *it);
                }
            }
        });
    }

    fn chunk_size(&self, jobs: usize) -> usize {
        jobs.div_ceil(CHUNKS_PER_THREAD * self.ops.0.threads.count())
    }

    /// The queries of some jobs: by job, then by token, and then by head.
    fn read_queries(
        &self,
        layer: usize,
        qkv: &Grid<Floats>,
        jobs: &[(usize, usize)],
    ) -> Vec<Floats> {
        let (sharing, groups) = (self.sizes.heads_per_kv_head(), self.sizes.head_width / GROUP);
        let mut heads = Vec::new();
        for &(run, kv_head) in jobs {
            for token in self.runs[run].tokens.clone() {
                heads.extend((0..sharing).map(|head| [token, kv_head * sharing + head]));
            }
        }
        let cells = heads.iter().flat_map(|&head| self.cells(qkv, Part::Query, head));
        cells.for_each(|cell| prefetch(self.ops.0.instructions, cell));
        let mut queries = vec![Floats::default(); heads.len() * groups];
        for (head, query) in heads.into_iter().zip(queries.chunks_mut(groups)) {
            self.read_head(layer, qkv, Part::Query, head, query);
        }
        queries
    }

    /// Replaces some jobs' queries by their results, and verifies the pages that they have read.
    fn run_jobs(
        &self,
        layer: usize,
        jobs: Range<usize>,
        cache: &KvCache,
        mut heads: &mut [Floats],
    ) {
        let reach = self.reaches.iter().position(|&it| it == reach(self.sizes, cache, layer));
        let reach = reach.expect("every layer's reach is listed");
        let visibility = |run: usize| &self.runs[run].visibilities[reach];
        // This goes on beyond these jobs, since the thread is likely to take the next ones too.
        let mut unread = self.jobs[jobs.start..].iter().flat_map(|&(run, head)| {
            visibility(run).blocks.iter().map(move |&(block, _)| cache.page(block, layer, head))
        });
        let (mut pages, mut masked, mut workspace) = (Vec::new(), Vec::new(), Workspace::default());
        for &(run, _) in &self.jobs[jobs] {
            let Visibility { blocks, masks } = visibility(run);
            let new = unread.by_ref().take(blocks.len() + PREFETCH_PAGES - pages.len());
            pages.extend(new.inspect(|page| page.prefetch_checksum()));
            let queries = masks.len() / blocks.len();
            masked.clear();
            for (index, (&(_, span), masks)) in blocks.iter().zip(masks.chunks(queries)).enumerate()
            {
                let upcoming = pages.get(index + PREFETCH_PAGES).unwrap_or(&pages[index]).lines;
                let (lines, checksum) =
                    (pages[index].lines, pages[index].is_checked().then(Fletcher::default));
                masked.push(MaskedPage { lines, masks, span, upcoming, checksum });
            }
            let cells = queries * self.sizes.head_width / GROUP;
            let heads = heads.split_off_mut(..cells).expect("each job has its queries");
            cache.precision(layer).attend(
                self.ops.0.instructions,
                heads,
                &mut masked,
                &mut workspace,
            );
            for (page, read) in pages.drain(..blocks.len()).zip(&masked) {
                page.verify_reading(read.checksum.map(Fletcher::finish));
            }
        }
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

fn reach(sizes: &Architecture, cache: &KvCache, layer: usize) -> Reach {
    Reach { window: sizes.window(layer), span_tokens: cache.precision(layer).span_tokens() }
}
