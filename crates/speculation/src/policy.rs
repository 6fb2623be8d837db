//! The speculation settings that `--policy` can change.

use protocol::Privacy;
use serde::{Deserialize, Serialize};

/// How an anchor speculates. None of it depends on the model's speed, which is measured.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The least privacy that any stream has on this anchor. It is set by `--privacy`, and not by
    /// `--policy`.
    #[serde(skip)]
    pub privacy: Privacy,
    // Fewer desktops then read each chat. It is off because it costs speed: with peers alone, TPOT
    // at the peak's p99 was 36.0 ms with no limit, 44.7 with 4 and 52.4 with 1. Turn it on if that
    // is a fair price for fewer readers. See journal/metering.md, and journal/results.md for the
    // figures.
    /// The most peers that may ever be shown one reply and its prompt. The choices of a request divide
    /// that number between them. There is no limit by default.
    pub peers_per_reply: Option<u16>,
    /// How strongly drafts and peers go to the streams that are behind. With zero, the scheduler
    /// minimises only the mean time per token.
    pub fairness: f32,
    /// The share by which other streams' drafts may slow a stream, compared with no drafts at all.
    pub tolerance: f32,
    /// The anchor runs the draft model too, for the streams that peers do not serve well enough.
    pub self_draft: bool,
    /// The anchor drafts from text that repeats within a chat. By default it does if `self_draft` is on.
    pub prompt_lookup: Option<bool>,
    /// The most prompt tokens in one pass, however large the backlog.
    pub prefill_tokens: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            privacy: Privacy::Open,
            peers_per_reply: None,
            fairness: 2.0,
            tolerance: 0.1,
            self_draft: true,
            prompt_lookup: None,
            prefill_tokens: 16_384,
        }
    }
}
