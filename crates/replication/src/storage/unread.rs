//! Why a file could not be read.

use std::io;

use crate::Error;

#[derive(Debug)]
pub(super) enum Unread {
    /// Its bytes are not the ones that were written.
    Corrupt(String),
    Failed(Error),
}

impl From<io::Error> for Unread {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
        match error.kind() {
            InvalidData | InvalidInput | UnexpectedEof => Self::Corrupt(error.to_string()),
            _ => Self::Failed(error.into()),
        }
    }
}
