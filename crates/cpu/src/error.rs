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
    /// The model is in this many files, and the one given is not named as the first is.
    #[error("the model is in {0} files; give the first, whose name ends in -00001-of-{0:05}.gguf")]
    NotFirstPart(usize),
    /// One of the model's further files cannot be used.
    #[error("it continues in {}, but {}", .0.display(), .1)]
    Part(std::path::PathBuf, Box<Error>),
    /// It needs something that this backend lacks.
    #[error(
        "{0} is not supported. The architectures that are supported are llama, qwen2, qwen3, \
         qwen3moe and gemma3, with tensors of the types Q3_K, Q4_K, Q5_K, Q6_K, Q4_0, Q4_1, Q5_0, \
         Q5_1, Q8_0, IQ4_NL, IQ4_XS, F16, BF16 and F32"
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
    /// The kernels for these instructions disagree with the portable ones.
    #[error(
        "this machine's {0} instructions give other results than the portable ones; choose others with \
         --instructions, and report this"
    )]
    WrongKernels(&'static str),
    /// The weights do not fit.
    #[error("there is not enough memory for its weights: {0}")]
    NoMemory(std::io::Error),
}

impl From<gguf::Error> for Error {
    fn from(error: gguf::Error) -> Self {
        match error {
            gguf::Error::Unreadable(error) => Self::Unreadable(error),
            gguf::Error::NotGguf => Self::NotGguf,
            gguf::Error::Damaged(fault) => Self::Damaged(fault),
            gguf::Error::NotFirstPart(parts) => Self::NotFirstPart(parts),
            gguf::Error::Part(path, error) => Self::Part(path, Box::new((*error).into())),
            gguf::Error::Unsupported(what) => Self::Unsupported(what),
        }
    }
}

impl From<tokenizer::Error> for Error {
    fn from(error: tokenizer::Error) -> Self {
        match error {
            tokenizer::Error::File(error) => error.into(),
            tokenizer::Error::NoTemplate => Self::NoTemplate,
            tokenizer::Error::Template(error) => Self::Template(error),
        }
    }
}
