//! What an embedding model makes of a text.

use serde::{Deserialize, Serialize};

/// One text's vector. A reranker gives a pair of texts a vector of one number, which is its score.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Embedding {
    /// Every number in it is finite.
    pub vector: Vec<f32>,
    /// How many tokens the model read.
    pub tokens: usize,
    /// Whether the text had more tokens than the model reads.
    pub truncated: bool,
}
