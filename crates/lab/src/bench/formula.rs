//! What the cost formula predicts for anchors that decode one token a pass.

use anyhow::{Result, ensure};
use cost::Cost;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::slo::TPOT_SLO;
use super::statistics::milliseconds;
use crate::workload::Dataset;

/// Every scenario states its load and its fleet for this many anchors.
pub(super) const ANCHORS: usize = 3;

/// Totals over some streams.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TokenTotals {
    pub(super) streams: f64,
    pub(super) prompt_tokens: f64,
    pub(super) reply_tokens: f64,
    /// The length of the text before each reply token, summed.
    context_tokens: f64,
}

impl TokenTotals {
    /// From each stream's prompt and reply lengths.
    pub(super) fn of(lengths: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let mut totals = Self::default();
        for (prompt, reply) in lengths {
            let (prompt, reply) = (prompt as f64, reply as f64);
            totals.streams += 1.0;
            totals.prompt_tokens += prompt;
            totals.reply_tokens += reply;
            totals.context_tokens += reply * (prompt + reply / 2.0);
        }
        totals
    }

    /// The totals of a large sample from a dataset.
    fn of_dataset(dataset: Dataset) -> Self {
        let rng = &mut StdRng::seed_from_u64(0);
        Self::of((0..20_000).map(|_| dataset.lengths(rng)))
    }

    /// The same streams, if a prefix cache leaves only this share of their prompts to prefill.
    pub(super) fn prefilling(self, share: f64) -> Self {
        Self { prompt_tokens: share * self.prompt_tokens, ..self }
    }

    /// The mean context of a stream that is running. A long reply runs for more passes, so it
    /// weighs more in this mean.
    pub(super) fn mean_context(&self) -> f64 {
        self.context_tokens / self.reply_tokens.max(1.0)
    }

    /// The time per token with `clients` streams spread evenly.
    pub(super) fn tpot_ms(&self, cost: &Cost, clients: usize) -> f64 {
        cost.pass_ms + (clients as f64 / ANCHORS as f64).max(1.0) * self.per_stream_ms(cost)
    }

    /// What a running stream adds to each pass: its token, its share of a prompt, its context.
    fn per_stream_ms(&self, cost: &Cost) -> f64 {
        cost.token_ms * (1.0 + self.prompt_tokens / self.reply_tokens.max(1.0))
            + cost.context_token_ms * self.mean_context()
    }
}

/// About how many streams `clients` finish in `seconds`.
pub(super) fn streams_in(seconds: f64, cost: &Cost, clients: usize) -> usize {
    let totals = TokenTotals::of_dataset(Dataset::Library);
    let lifetime_s = totals.reply_tokens / totals.streams * totals.tpot_ms(cost, clients) / 1e3;
    (clients as f64 * seconds / lifetime_s) as usize
}

/// The first rate to try in a search for goodput: nine tenths of the arrival rate at which the
/// *mean* stream would just meet the SLO.
pub(super) fn likely_goodput(cost: &Cost, dataset: Dataset) -> Result<f64> {
    let (totals, limit_ms) = (TokenTotals::of_dataset(dataset), milliseconds(TPOT_SLO));
    let running = ANCHORS as f64 * (limit_ms - cost.pass_ms) / totals.per_stream_ms(cost);
    let lifetime_s = totals.reply_tokens / totals.streams * limit_ms / 1e3;
    ensure!(
        running.is_finite() && running > 0.0,
        "--cost: goodput needs a pass under {limit_ms} ms, and tokens that cost something"
    );
    Ok(0.9 * running / lifetime_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reference_cost_gives_45_ms_at_peak_and_22_when_quiet() {
        let predict = |clients| {
            TokenTotals::of_dataset(Dataset::Library)
                .tpot_ms(&Cost::named("reference").unwrap(), clients)
        };
        assert_eq!((predict(400).round(), predict(12).round()), (45.0, 22.0));
    }
}
