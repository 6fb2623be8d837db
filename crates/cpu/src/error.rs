//! Why a model cannot be used, and what would do instead.

/// Why a model cannot be used. The messages name the flags of the command line.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is missing, or may not be read.
    #[error("the file cannot be read: {0}")]
    Unreadable(#[from] std::io::Error),
    /// It is some other kind of file.
    #[error("it is not a GGUF file")]
    NotGguf,
    /// It breaks the format, or contradicts itself.
    #[error("the file is damaged or cut short ({0}); fetch it again")]
    Damaged(String),
    /// It needs something that this backend lacks.
    #[error(
        "this backend does not support {0}. It runs the dense Llama, Qwen 2, Qwen 3 and Gemma 3 \
         families in Q4_K_M, Q5_K_M, Q6_K, Q8_0, Q4_0 and Q4_1"
    )]
    Unsupported(String),
    /// It has no chat template, and none was given.
    #[error("it has no chat template; give one with --chat-template")]
    NoTemplate,
    /// Its chat template fails.
    #[error("the chat template cannot be used ({0}); give another with --chat-template")]
    Template(#[from] chat_template::Error),
    /// The context asked for is out of range.
    #[error("--context-tokens must be from {} to this model's {}", .0.start(), .0.end())]
    Context(std::ops::RangeInclusive<usize>),
    /// The weights do not fit.
    #[error("there is not enough memory for its weights: {0}")]
    NoMemory(std::io::Error),
}
