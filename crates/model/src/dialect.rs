//! The families whose replies have a syntax that cannot be learnt from their chat templates.

/// How a model marks its reasoning and its calls. Its vocabulary shows which dialect it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    /// Any reasoning is between `<think>` and `</think>`, and the chat template shows how calls are written.
    #[default]
    Usual,
    /// That of gpt-oss, whose reply is a series of [messages](crate::harmony).
    Harmony,
    /// That of Gemma 4, whose calls have [arguments that are not JSON](crate::gemma).
    Gemma,
}

impl Dialect {
    /// The control tokens that have their spelling as their text in a reply, besides the
    /// [`REPLY_MARKERS`](crate::REPLY_MARKERS).
    pub fn markers(self) -> &'static [&'static str] {
        match self {
            Self::Usual => &[],
            Self::Harmony => {
                &["<|start|>", "<|channel|>", "<|constrain|>", "<|message|>", "<|end|>"]
            }
            Self::Gemma => &["<|channel>", "<channel|>", "<|tool_call>", "<tool_call|>", "<|\"|>"],
        }
    }

    /// The tokens that end a reply, whether or not the model's file says so.
    pub fn endings(self) -> &'static [&'static str] {
        match self {
            Self::Usual => &[],
            Self::Harmony => &["<|return|>", "<|call|>"],
            Self::Gemma => &["<turn|>", "<|tool_response>"],
        }
    }
}
