//! How a stream is faring: against the other streams, and against an anchor with no peers.
//!
//! Drafts lengthen a pass for every stream in it, and repay only the streams that they are for.
//! Left alone, that makes the median fast and the slowest streams slower than with no mesh.

/// How many more tokens a reply that ends soon is taken to have.
const SOON_TOKENS: f32 = 40.0;

/// What a pass meant for the streams in it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Baseline {
    /// The tokens that a stream got, on average.
    pub(crate) tokens: f32,
    /// How long the pass took.
    pub(crate) seconds: f32,
    /// How long a token would have taken with no peers at all.
    pub(crate) plain_seconds: f32,
}

#[derive(Debug, Default)]
pub(crate) struct Slack {
    tokens: f32,
    /// What the average stream got over the same passes.
    par_tokens: f32,
    /// How much sooner it has got here than the slowest that it is allowed to go.
    seconds_in_hand: f32,
}

impl Slack {
    pub(crate) fn record(&mut self, tokens: usize, par: Baseline, tolerance: f32) {
        self.tokens += tokens as f32;
        self.par_tokens += par.tokens;
        self.seconds_in_hand += tokens as f32 * par.plain_seconds * (1.0 + tolerance) - par.seconds;
    }

    /// Its time per token over the average stream's, if it fell a further `tokens` behind and then
    /// ended soon. No one knows when a reply will end, and it is the short ones that a setback hurts.
    pub(crate) fn lag_after_losing(&self, tokens: f32) -> f32 {
        (self.par_tokens + tokens + SOON_TOKENS) / (self.tokens + SOON_TOKENS)
    }

    pub(crate) fn lag(&self) -> f32 {
        self.lag_after_losing(0.0)
    }

    pub(crate) fn seconds_in_hand(&self) -> f32 {
        self.seconds_in_hand
    }
}
