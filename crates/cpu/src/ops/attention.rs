//! Attention over paged blocks and draft trees, and how the threads share it.
//!
//! One step stores the new keys and values, after which the cache is only read. Each job then finds its own
//! pages, so the thread that deals the jobs does nothing for each block while the others wait.
//!
//! A job computes all the queries that a run of one sequence's tokens has for some KV heads. A stream's draft
//! tree is usually one run, so its cache is read from memory, and verified, once.

mod pieces;
mod runs;
mod task;
mod visibility;

use std::sync::Mutex;

use serde::Serialize;

use self::pieces::Piece;
use self::runs::{JOBS_PER_THREAD, Run, RunJob, Write, divide, writes};
use self::task::{Edit, Task};
use self::visibility::Visibility;
use super::grid::Grid;
use crate::attention_shape::AttentionShape;
use crate::kernels::attention::Spans;
use crate::kernels::{Floats, GROUP};
use crate::kv_cache::KvCache;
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
    writes: Vec<Write>,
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
        let pieces = pieces::cut(&mut jobs, &runs, &shape, backend.threads.count());
        let earlier = vec![Floats::default(); pieces.iter().map(|it| it.cells).sum()].into();
        Self { backend, shape, batch, writes: writes(batch), runs, jobs, pieces, earlier }
    }

    /// Puts the keys and values of a `step` in the cache, and computes attention for its queries. `output`
    /// gets one token's row after another.
    pub fn attend(&self, step: AttentionStep, cache: &mut KvCache, output: &mut Vec<Floats>) {
        if step.heads.projected != Projected::Nothing {
            self.store(step, cache);
        }
        let (cache, threads) = (&*cache, self.backend.threads);
        let mut earlier = self.earlier.lock().expect("a panic ends the pass");
        self.run_pieces(step, cache, &mut earlier);

        // A job gets the part of each of its tokens' rows that belongs to its KV heads.
        let each = self.shape.heads_per_kv_head() * self.shape.head_width / GROUP;
        output.resize(self.batch.len() * self.shape.kv_heads * each, Floats::default());
        job_memory::lend(|memory| {
            let rows = memory.alloc_slice_fill_iter(output.chunks_mut(self.shape.kv_heads * each));
            let claims = memory.alloc_slice_fill_iter(self.jobs.iter().map(|job| {
                let rows = rows[self.runs[job.run].tokens.clone()].iter_mut();
                memory.alloc_slice_fill_iter(rows.map(|row| {
                    row.split_off_mut(..job.kv_heads.len() * each).expect("a row has every head")
                }))
            }));
            threads.reading(|| {
                threads.for_each_chunk(claims, 1, |job, claim| {
                    let job = &self.jobs[job];
                    job_memory::lend(|memory| {
                        let task = Task { plan: self, step, memory };
                        task.run(job, &earlier[job.earlier_cells.clone()], cache, claim[0]);
                    });
                })
            });
        });
    }

    fn store(&self, step: AttentionStep, cache: &mut KvCache) {
        let blocks = Vec::from_iter(self.writes.iter().map(|write| write.block));
        blocks.iter().for_each(|&block| cache.allocate(block));
        let mut pages =
            Vec::from_iter(self.writes.iter().zip(cache.pages_mut(&blocks, step.layer)));
        // In the order of the jobs, a page is usually written by the core that goes on to read it.
        pages.sort_unstable_by_key(|(write, _)| write.tokens[0]);
        let mut edits = Vec::with_capacity(pages.len() * self.shape.kv_heads);
        for (Write { tokens, .. }, pages) in pages {
            edits.extend(pages.each().enumerate().map(|(head, page)| Edit { page, head, tokens }));
        }
        let size = edits.len().div_ceil(JOBS_PER_THREAD * self.backend.threads.count());
        self.backend.threads.for_each_chunk(&mut edits, size, |_, edits| {
            job_memory::lend(|memory| Task { plan: self, step, memory }.store(edits));
        });
    }

    fn run_pieces(&self, step: AttentionStep, cache: &KvCache, mut results: &mut [Floats]) {
        let room = |piece: &Piece| results.split_off_mut(..piece.cells).expect("each has room");
        let mut rooms = Vec::from_iter(self.pieces.iter().map(room));
        self.backend.threads.for_each_chunk(&mut rooms, 1, |index, room| {
            let Piece { job, blocks, .. } = &self.pieces[index];
            job_memory::lend(|memory| {
                let (task, spans) = (Task { plan: self, step, memory }, Spans::Stored(room[0]));
                task.attend(&self.jobs[*job], blocks.clone(), cache, spans);
            });
        });
    }
}
