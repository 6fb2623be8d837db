//! The sizes of a pass, by which it is priced.

use model::DraftWork;

use crate::stream::Stream;
use crate::verify::{PassPlan, TokenCounts};

/// What a pass's cost depends on.
#[derive(Clone, Copy, Debug)]
pub(in crate::scheduler) struct PassShape {
    pub(in crate::scheduler) tokens: usize,
    /// How many of them need no logits.
    pub(in crate::scheduler) prefill: usize,
    /// How many of them are the first in a stream's tree. Each also pays for reaching its KV cache, and for sampling.
    pub(in crate::scheduler) streams: usize,
    pub(in crate::scheduler) context: usize,
    /// The mean [far context](crate::verify::far_context) of its prefilled tokens, and of its draft tokens.
    pub(in crate::scheduler) far: [f32; 2],
}

impl PassShape {
    pub(in crate::scheduler) const ONE_TOKEN: Self =
        Self { tokens: 1, prefill: 0, streams: 1, context: 0, far: [0.0; 2] };

    pub(in crate::scheduler) fn of(plan: &PassPlan) -> Self {
        let mut counts = TokenCounts::default();
        plan.batch.iter().for_each(|segment| counts.add(segment, &[]));
        Self::counted(&counts)
    }

    /// A pass that gives each of these streams one token.
    pub(in crate::scheduler) fn decoding<'a>(
        streams: impl Iterator<Item = &'a Stream> + Clone,
    ) -> Self {
        let (tokens, context) = (streams.clone().count(), streams.map(|it| *it.cached).sum());
        Self::plain(tokens, context)
    }

    /// The same for so many `streams`, which have this `context` in all.
    pub(in crate::scheduler) fn plain(streams: usize, context: usize) -> Self {
        Self { tokens: streams, streams, context, ..Self::ONE_TOKEN }
    }

    pub(in crate::scheduler) fn counted(counts: &TokenCounts) -> Self {
        let tokens = counts.prompt + counts.decode + counts.drafts();
        let far = [(counts.prompt_pairs, counts.prompt), (counts.draft_pairs, counts.drafts())];
        let far = far.map(|(pairs, tokens)| pairs as f32 / tokens.max(1) as f32);
        Self {
            tokens,
            prefill: counts.prompt,
            streams: counts.decode,
            context: counts.context,
            far,
        }
    }

    pub(in crate::scheduler) fn drafted(work: DraftWork) -> Self {
        let DraftWork { tokens, paths, context } = work;
        Self { tokens, prefill: tokens - paths, context, ..Self::ONE_TOKEN }
    }

    /// How often one of its prefilled or draft tokens attends to a token of far context.
    pub(super) fn far_pairs(self) -> f64 {
        let drafts = self.tokens.saturating_sub(self.prefill + self.streams);
        f64::from(self.prefill as f32 * self.far[0] + drafts as f32 * self.far[1])
    }
}
