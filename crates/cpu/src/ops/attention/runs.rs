//! Cuts a micro-batch's attention into jobs.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use super::visibility::Visibility;
use crate::kernels::even_ranges;
use crate::kv_cache::{BLOCK_TOKENS, Block};
use crate::{AttentionShape, Input};

/// A sequence is cut into runs of about this many queries for each KV head. Long runs read and verify
/// a prompt's cache less often, and short ones are easier to share evenly among the threads.
const RUN_QUERIES: RangeInclusive<usize> = 24..=48;
/// A run may have this many tokens however many heads share a KV head, so that a usual draft tree is not cut.
const TREE_TOKENS: usize = 6;
/// A job takes no further KV head once it has this many scores in a span, so that they stay in the
/// L2 cache.
const JOB_SCORES: usize = 32 << 10;
/// A step has at least this many jobs for each thread if it can, so that the threads end together.
pub(super) const JOBS_PER_THREAD: usize = 8;
/// It has this many if it can have them by giving each job fewer KV heads, which repeats no work.
const SMALL_JOBS_PER_THREAD: usize = 32;

/// Consecutive tokens of one sequence.
pub(super) struct Run {
    pub(super) tokens: Range<usize>,
    pub(super) visibility: Visibility,
}

/// All the queries that a run has for some KV heads.
pub(super) struct RunJob {
    pub(super) run: usize,
    pub(super) kv_heads: Range<usize>,
    /// The run's blocks before this one are left to its pieces.
    pub(super) first_block: usize,
    /// Where their results are.
    pub(super) earlier_cells: Range<usize>,
}

/// The tokens that one block gets.
pub(super) struct Write {
    pub(super) block: Block,
    pub(super) tokens: Vec<usize>,
}

/// Cuts a batch into runs, which have no visibility yet, and into jobs.
pub(super) fn divide(
    batch: &[Input],
    shape: &AttentionShape,
    threads: usize,
) -> (Vec<Run>, Vec<RunJob>) {
    let sharing = shape.heads_per_kv_head();
    let for_each_thread = batch.len() * shape.kv_heads / threads;
    let run_queries = (for_each_thread * sharing / JOBS_PER_THREAD)
        .clamp(*RUN_QUERIES.start(), *RUN_QUERIES.end());
    let longest_run = (run_queries / sharing).max(TREE_TOKENS).min(for_each_thread).max(1);
    let (mut runs, mut jobs) = (Vec::<Run>::new(), Vec::new());
    for sequence in batch.chunk_by(Input::shares_table) {
        let (first_run, first) = (runs.len(), runs.last().map_or(0, |run| run.tokens.end));
        for run in even_ranges(sequence.len(), longest_run) {
            let tokens = first + run.start..first + run.end;
            runs.push(Run { tokens, visibility: Visibility::default() });
        }
        let run = sequence.len().min(longest_run);
        let context = sequence[sequence.len() - 1].position() + BLOCK_TOKENS;
        let that_fit = JOB_SCORES / (run * sharing * context.min(shape.precision.span_tokens()));
        let most = that_fit.min(for_each_thread / (run * SMALL_JOBS_PER_THREAD)).max(1);
        for heads in even_ranges(shape.kv_heads, most) {
            jobs.extend((first_run..runs.len()).map(|run| RunJob {
                run,
                kv_heads: heads.clone(),
                first_block: 0,
                earlier_cells: 0..0,
            }));
        }
    }
    (runs, jobs)
}

/// What a batch writes to each block, in ascending order of the blocks.
pub(super) fn writes(batch: &[Input]) -> Vec<Write> {
    let mut writers = BTreeMap::<Block, Vec<usize>>::new();
    for (token, input) in batch.iter().enumerate() {
        writers.entry(input.slot().block).or_default().push(token);
    }
    writers.into_iter().map(|(block, tokens)| Write { block, tokens }).collect()
}
