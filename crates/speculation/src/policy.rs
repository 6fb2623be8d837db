//! The choices that an operator, or an experiment, may make differently.

use protocol::Privacy;
use protocol::drafting::Shape;
use serde::{Deserialize, Serialize};

/// How an anchor speculates. The defaults are the ones that measured best; see `journal/`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The least privacy that any stream has here. It has a setting of its own.
    #[serde(skip)]
    pub privacy: Privacy,
    /// What a peer drafts when it has a stream to itself.
    pub shape: Shape,
    /// The most peers on one stream.
    pub crew: usize,
    /// The most peers in crews, on all streams together. Each sends some 200 messages a second.
    pub crew_seats: usize,
    /// How strongly the budget favours streams that are behind. Zero serves the mean alone.
    pub fairness: f32,
    /// How much slower than with no peers the mesh may make a stream that it is not helping.
    pub tolerance: f32,
    /// The same for a private stream, which it never helps.
    pub private_tolerance: f32,
    /// The anchor drafts for the streams that no peer does, in its own time.
    pub self_draft: bool,
    /// The longest that one pass spends on drafts. A new stream waits out two passes for its first
    /// token, so this bounds what the mesh adds to that wait.
    pub draft_ms: u32,
    /// The most prompt tokens that one pass reads.
    pub prompt_tokens: usize,
    /// The longest that one pass spends reading streams that a failover has brought here.
    pub recovery_ms: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            privacy: Privacy::Open,
            shape: Shape::Tree,
            crew: 24,
            crew_seats: 96,
            fairness: 7.0,
            tolerance: 0.05,
            private_tolerance: 0.15,
            self_draft: false,
            draft_ms: 18,
            prompt_tokens: 768,
            recovery_ms: 700,
        }
    }
}

impl Policy {
    pub(crate) fn tolerance(&self, privacy: Privacy) -> f32 {
        if privacy == Privacy::Private { self.private_tolerance } else { self.tolerance }
    }
}
