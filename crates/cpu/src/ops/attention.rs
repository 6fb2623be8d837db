//! Attention over paged blocks and draft trees, and how the threads share it.
//!
//! One job computes all the queries that a run of one sequence's tokens has for some KV heads. A
//! stream's draft tree is usually one run, so its cache is read from memory, and verified, once. The job also
//! stores the keys and values that no other run sees, so that their pages are not fetched twice.

mod pieces;
mod runs;
mod task;
mod visibility;

use std::sync::Mutex;

use serde::Serialize;

use self::pieces::Piece;
use self::runs::{JOBS_PER_THREAD, Run, RunJob, Write, assign_writes, divide};
use self::task::{Task, edits};
use self::visibility::Visibility;
use super::grid::Grid;
use crate::attention_shape::AttentionShape;
use crate::kernels::attention::Spans;
use crate::kernels::{Floats, GROUP};
use crate::kv_cache::{Block, KvCache, PagesMut};
use crate::{Backend, Input, Rotations, job_memory};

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
    /// Jobs that read the same pages are neighbours.
    jobs: Vec<RunJob>,
    pieces: Vec<Piece>,
    /// The pieces' results in the current layer.
    earlier: Mutex<Vec<Floats>>,
}

impl<'a> AttentionPlan<'a> {
    /// Divides the work among the threads that share the caller's steps.
    pub fn new(backend: &'a Backend, shape: AttentionShape, batch: &'a [Input<'a>]) -> Self {
        let (mut runs, mut jobs) = divide(batch, &shape, backend.threads.count());
        backend.threads.for_each_chunk(&mut runs, 1, |_, run| {
            run[0].visibility = Visibility::new(&batch[run[0].tokens.clone()], &shape);
        });
        let (blocks, shared_writes) = assign_writes(batch, &mut runs);
        let pieces = pieces::cut(&mut jobs, &runs, &shape, backend.threads.count());
        let earlier = vec![Floats::default(); pieces.iter().map(|it| it.cells).sum()].into();
        Self { backend, shape, batch, blocks, shared_writes, runs, jobs, pieces, earlier }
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
        let mut earlier = self.earlier.lock().expect("a panic ends the pass");
        self.run_pieces(step, &pages, &mut earlier);
        job_memory::lend(|memory| {
            let claims = memory.alloc_slice_fill_iter(self.jobs.iter().map(|job| {
                let RunJob { run, kv_heads: heads, .. } = job;
                let Run { tokens, writes, .. } = &self.runs[*run];
                let cells = cells[heads.start * each..heads.end * each].iter_mut();
                let cells =
                    cells.map(|it| it.split_off_mut(..tokens.len()).expect("runs cover the batch"));
                let own =
                    writes.iter().map(|it| pages[self.index(it.block)].split_off(heads.len()));
                (memory.alloc_slice_fill_iter(cells), memory.alloc_slice_fill_iter(own))
            }));
            let threads = self.backend.threads;
            threads.reading(|| {
                threads.for_each_chunk(claims, 1, |job, claim| {
                    let ((cells, own), job) = (&mut claim[0], &self.jobs[job]);
                    job_memory::lend(|memory| {
                        let task = Task { plan: self, step, memory };
                        task.run(job, &earlier[job.earlier_cells.clone()], &pages, own, cells);
                    });
                })
            });
        });
    }

    fn run_pieces(&self, step: AttentionStep, pages: &[PagesMut], mut results: &mut [Floats]) {
        let room = |piece: &Piece| results.split_off_mut(..piece.cells).expect("each has room");
        let mut rooms = Vec::from_iter(self.pieces.iter().map(room));
        self.backend.threads.for_each_chunk(&mut rooms, 1, |index, room| {
            let Piece { job, blocks, .. } = &self.pieces[index];
            job_memory::lend(|memory| {
                let (task, spans) = (Task { plan: self, step, memory }, Spans::Stored(room[0]));
                task.attend(&self.jobs[*job], blocks.clone(), [pages, &[]], spans);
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
