//! What each anchor tells the ledger, so that streams and peers can be placed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::drafting::TicketKey;
use crate::{AnchorId, Privacy};

/// An anchor's prefill backlog and its measured speeds. Each speed is zero until it has been
/// measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// What it has yet to prefill, after prefix cache hits and imports. A token that is scored, or is deep
    /// in a long text, counts as the number of ordinary ones that take as long.
    pub prefill_backlog_tokens: u32,
    /// How fast it prefills a backlog while it goes on decoding its other streams.
    pub prefill_tokens_per_s: f32,
    /// How much any account may still prefill there, before it is held to [`Self::PREFILL_SHARE`].
    pub prefill_burst_tokens: f32,
    /// What a new token adds to a pass, in seconds.
    pub token_s: f32,
    /// What an empty pass costs, as a multiple of what a new token adds to it.
    pub pass_cost: f32,
    /// What a cached token adds to a pass, as a fraction of what a new token adds.
    pub context_token_cost: f32,
    /// How fast it imports mirrored KV blocks.
    pub import_tokens_per_s: f32,
    /// How much drafts have lately sped up its streams.
    pub speed_up: SpeedUp,
    /// Its passes of the last few seconds.
    pub recent_pass: MeanPass,
}

impl LoadReport {
    /// The share of an anchor's time that one account's prompts may take from other accounts'
    /// streams. The scheduler enforces it, and admission allows for it.
    pub const PREFILL_SHARE: f32 = 0.25;
    /// The time constant with which placement forgets past load. A pass or a prompt of this age
    /// counts 1/e as much as a new one.
    pub const MEMORY: Duration = Duration::from_secs(1);
    /// Scoring a token of an echoed prompt takes up to this many times as long as only prefilling it.
    /// The factor is greatest for the smallest models. See journal/echo.md.
    pub const SCORING_WEIGHT: usize = 3;

    /// How many tokens of prefill each token of a request's prompt counts as.
    pub fn scoring_weight(request: &model::Request) -> usize {
        if request.extras.echo && request.logprobs.is_some() { Self::SCORING_WEIGHT } else { 1 }
    }
}

/// The mean size and time of some passes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MeanPass {
    /// How long one took, leaving out the scoring of echoes and the attention to far context.
    pub seconds: f32,
    /// Its prompt, reply and draft tokens.
    pub tokens: f32,
    /// The cached tokens that it attended to.
    pub context_tokens: f32,
}

/// A speed-up, kept as a fraction so that it also says how much evidence there is for it.
///
/// Both figures are sums over streams, of about the last second. Ten streams that each got their
/// tokens twice as fast as with no drafts make 20 and 10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpeedUp {
    /// How long the streams' tokens would have taken with no drafts, in seconds.
    pub without_drafts: f32,
    /// How long they took.
    pub taken: f32,
}

impl SpeedUp {
    /// Decays both sums, as if `elapsed` had passed with nothing measured.
    pub fn fade(&mut self, elapsed: Duration) {
        let kept = (-elapsed.div_duration_f32(LoadReport::MEMORY)).exp();
        *self = Self { without_drafts: kept * self.without_drafts, taken: kept * self.taken };
    }
}

/// What an anchor says of its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerSupply {
    /// How many peers are connected, useful or not.
    pub connected: u32,
    /// About how many tokens they could add to a pass, if each had a stream to itself.
    pub drafting_power: f32,
    /// The strictest privacy level that any of them is cleared to read.
    pub clearance: Privacy,
    /// The key with which other anchors sign the tickets of the peers that they send here.
    pub ticket_key: Option<TicketKey>,
}

/// An available anchor's peers, and its share of the cluster's good ones.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PeerShare {
    /// Which anchor.
    pub anchor: AnchorId,
    /// What it has.
    pub supply: PeerSupply,
    /// Drafting power should be spread over the anchors in proportion to this, which is from 0 to 1.
    pub weight: f32,
}
