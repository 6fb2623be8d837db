//! The distributions of prompt and reply lengths.

use std::sync::LazyLock;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};

pub(super) const SHORTEST_PROMPT: usize = 16;

/// What kind of prompts and replies a workload has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Dataset {
    /// Prompts of median 200 tokens that open with a short system prompt, and replies of 320.
    #[default]
    Library,
    /// A production service's lengths, with medians of 1,020 and 129, and no system prompt.
    Trace,
    /// As `library`, but each system prompt is 1,000 tokens longer, and belongs to one key.
    Shared,
    /// Prompts of 16 to 60 tokens and replies of 1 to 100, uniformly, for simulations.
    #[value(skip)]
    Tiny,
    /// The prompts of `library`, and replies of 8 to 400 tokens, uniformly, for rehearsals.
    #[value(skip)]
    Mixed,
    /// Lengths from half to one and a half times these, uniformly, for predictions.
    #[value(skip)]
    Around {
        /// The mean length of a prompt.
        prompt: usize,
        /// The mean length of a reply.
        reply: usize,
    },
    /// As `Around`, but with the system prompts of `library`. Without one, a `selective` peer
    /// drafts for a chat as an honest peer does.
    #[value(skip)]
    AroundWithSystemPrompt {
        /// The mean length of a prompt.
        prompt: usize,
        /// The mean length of a reply.
        reply: usize,
    },
}

impl Dataset {
    /// The tokens that this dataset adds to every system prompt.
    pub(super) fn shared_tokens(self) -> usize {
        if self == Self::Shared { 1_000 } else { 0 }
    }

    /// How far apart closed-loop clients start: slowly enough that their first prompts do not queue.
    pub fn stagger(self) -> Duration {
        Duration::from_millis(if self == Self::Trace { 50 } else { 20 })
    }

    /// The length of a prompt, with its template but without [`Self::shared_tokens`], and of its
    /// reply.
    pub fn lengths(self, rng: &mut impl Rng) -> (usize, usize) {
        match self {
            Self::Trace => TRACE.lengths(rng),
            Self::Tiny => (rng.random_range(SHORTEST_PROMPT..=60), rng.random_range(1..=100)),
            Self::Mixed => (Self::Library.lengths(rng).0, rng.random_range(8..=400)),
            Self::Around { prompt, reply } | Self::AroundWithSystemPrompt { prompt, reply } => {
                [prompt, reply].map(|mean| rng.random_range(mean / 2..=mean * 3 / 2)).into()
            }
            Self::Library | Self::Shared => (
                log_normal(rng, 200.0, 0.9).clamp(SHORTEST_PROMPT, 3_000),
                log_normal(rng, 320.0, 0.7).clamp(32, 800),
            ),
        }
    }
}

fn log_normal(rng: &mut impl Rng, median: f64, sigma: f64) -> usize {
    let law = LogNormal::new(median.ln(), sigma).expect("sigma is finite");
    rng.sample(law).round() as usize
}

static TRACE: LazyLock<Histogram> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../../benchmark/trace-lengths.json"))
        .expect("the built-in histogram is well formed")
});

/// Counts of requests, by prompt length (rows) and reply length (columns).
#[derive(Deserialize)]
struct Histogram {
    prompt_edges: Vec<f64>,
    reply_edges: Vec<f64>,
    weights: Vec<Vec<u32>>,
}

impl Histogram {
    /// Draws a cell by its weight, then each length log-uniformly between the cell's edges.
    fn lengths(&self, rng: &mut impl Rng) -> (usize, usize) {
        let cells = WeightedIndex::new(self.weights.iter().flatten()).expect("a cell has weight");
        let (cell, columns) = (rng.sample(cells), self.reply_edges.len() - 1);
        let mut within = |edges: &[f64], bin: usize| {
            rng.random_range(edges[bin].ln()..edges[bin + 1].ln()).exp().round() as usize
        };
        (within(&self.prompt_edges, cell / columns), within(&self.reply_edges, cell % columns))
    }
}
