//! The choices that an operator, or an experiment, may make differently.

use protocol::drafting::Shape;
use serde::{Deserialize, Serialize};

/// How an anchor speculates. The defaults are the ones that measured best; see `journal/`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// What a stream's peer drafts.
    pub shape: Shape,
    /// The most prompt tokens that one pass reads.
    pub prompt_tokens: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self { shape: Shape::Tree, prompt_tokens: 768 }
    }
}
