//! Why a model cannot be used, and what would do instead.

/// Why a model cannot be used. The messages name the flags of the command line.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its file is missing or damaged.
    #[error(transparent)]
    File(gguf::Error),
    /// It needs something that the runtime lacks.
    #[error(
        "{0} is not supported. The architectures that are supported are {all}, with tensors of the \
         types {types}", all = architectures(), types = cpu::TENSOR_TYPES
    )]
    Unsupported(String),
    /// Its chat template is missing, or fails.
    #[error(transparent)]
    Tokenizer(tokenizer::Error),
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
            gguf::Error::Unsupported(what) => Self::Unsupported(what),
            other => Self::File(other),
        }
    }
}

impl From<tokenizer::Error> for Error {
    fn from(error: tokenizer::Error) -> Self {
        match error {
            tokenizer::Error::File(error) => error.into(),
            other => Self::Tokenizer(other),
        }
    }
}

fn architectures() -> String {
    let names = Vec::from_iter(architecture::names());
    let (last, others) = names.split_last().expect("there are families");
    format!("{} and {last}", others.join(", "))
}
