//! Why a model's file cannot be used.

use gguf_rs_lib::format::GGUFTensorType;

/// Why a model's file cannot be used.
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
    /// It needs something that draftmesh lacks.
    #[error("{0} is not supported")]
    Unsupported(String),
}

impl Error {
    /// The error for a key that a model must have.
    pub fn malformed(key: &str) -> Self {
        Self::Damaged(format!("{key} is missing or malformed"))
    }

    /// The error for a tensor whose type cannot be read.
    pub fn unsupported_type(name: &str, kind: GGUFTensorType) -> Self {
        Self::Unsupported(format!("the type {kind:?}, of {name}"))
    }
}
