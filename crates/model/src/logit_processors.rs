//! The settings that change a reply's logits before each draw. A [`Sampler`](crate::Sampler) applies them.

use serde::{Deserialize, Serialize};

use crate::Token;

/// What changes the logits before the draw, in vLLM's order. The default changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogitProcessors {
    /// A grammar in llguidance's Lark syntax. Only tokens that it allows may be drawn.
    pub grammar: Option<String>,
    /// Added to these tokens' logits.
    pub logit_bias: Vec<(Token, f32)>,
    /// Scales down the logit of each token that is in the prompt or the reply.
    pub repetition_penalty: f32,
    /// Taken from a token's logit for each time that it is in the reply.
    pub frequency_penalty: f32,
    /// Taken from a token's logit if it is in the reply.
    pub presence_penalty: f32,
    /// Only tokens with this share of the likeliest one's probability may be drawn.
    pub min_p: f32,
}

impl Default for LogitProcessors {
    fn default() -> Self {
        Self {
            grammar: None,
            logit_bias: Vec::new(),
            repetition_penalty: 1.0,
            frequency_penalty: 0.0,
            presence_penalty: 0.0,
            min_p: 0.0,
        }
    }
}
