//! The unit in which a model reads and writes.

use serde::{Deserialize, Serialize};

/// An entry of the vocabulary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub u32);
