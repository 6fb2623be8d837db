//! Shares the attention over a long text among threads that would have none of it, as in Flash-Decoding.
//!
//! One stream has only a job for each KV head. So a step of their own computes the results of such a job's
//! [spans](crate::kernels::attention::Spans), in pieces. The job adds those up, and computes only its last span.

use std::ops::Range;

use super::runs::{Run, RunJob};
use crate::AttentionShape;
use crate::kernels::attention::span_cells;
use crate::kernels::{Floats, GROUP, even_ranges};

/// A job is cut up if it has more than a thread's share of the step, divided by this.
const LEAST_JOBS_PER_THREAD: usize = 2;
/// It gets this many pieces for each thread's share of the step.
const PIECES_PER_THREAD: usize = 4;
/// The most cells that the pieces' results may take, which is 64 MiB.
const MOST_CELLS: usize = (64 << 20) / size_of::<Floats>();

/// Some whole spans of a job.
pub(super) struct Piece {
    pub(super) job: usize,
    /// Among those that the job's run sees.
    pub(super) blocks: Range<usize>,
    /// The size of its results, which follow those of the piece before it.
    pub(super) cells: usize,
}

/// Takes pieces from the jobs that are too long.
pub(super) fn cut(
    jobs: &mut [RunJob],
    runs: &[Run],
    shape: &AttentionShape,
    threads: usize,
) -> Vec<Piece> {
    let queries =
        |job: &RunJob| runs[job.run].tokens.len() * job.kv_heads.len() * shape.heads_per_kv_head();
    let cost = |job: &RunJob| queries(job) * runs[job.run].visibility.blocks.len();
    let share = jobs.iter().map(cost).sum::<usize>() / threads;
    let (mut pieces, mut used) = (Vec::new(), 0);
    for (index, job) in jobs.iter_mut().enumerate() {
        if threads == 1 || cost(job) <= share / LEAST_JOBS_PER_THREAD {
            continue;
        }
        let starts = span_starts(&runs[job.run]);
        let (spans, each) = (starts.len() - 1, queries(job) * span_cells(shape.head_width / GROUP));
        // The job would only wait for a single piece.
        if spans < 2 || used + spans * each > MOST_CELLS {
            continue;
        }
        let most = (spans * share / (cost(job) * PIECES_PER_THREAD)).max(1);
        pieces.extend(even_ranges(spans, most).map(|spans| Piece {
            job: index,
            blocks: starts[spans.start]..starts[spans.end],
            cells: spans.len() * each,
        }));
        (job.first_block, job.earlier_cells) = (starts[spans], used..used + spans * each);
        used += spans * each;
    }
    pieces
}

/// Where each span begins among a run's blocks.
fn span_starts(run: &Run) -> Vec<usize> {
    let blocks = &run.visibility.blocks;
    (0..blocks.len()).filter(|&it| it == 0 || blocks[it - 1].1 != blocks[it].1).collect()
}
