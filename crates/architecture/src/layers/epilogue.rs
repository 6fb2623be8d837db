//! A layer's last step, in Gemma 4.

use gguf::Error;

use crate::check_width;

/// May add an embedding of the token that is this layer's own. Then it multiplies the residual stream by
/// `layer_output_scale`.
#[derive(Clone, Copy)]
pub struct Epilogue {
    /// The width of that embedding, if the model has such embeddings.
    pub embedding_width: Option<usize>,
}

impl Epilogue {
    pub(super) fn check(&self) -> Result<(), Error> {
        self.embedding_width.map_or(Ok(()), check_width)
    }

    pub(super) fn shape(&self, part: &str, width: usize) -> Option<Vec<usize>> {
        match part {
            "layer_output_scale.weight" => Some(vec![1]),
            "inp_gate.weight" => Some(vec![width, self.embedding_width?]),
            "proj.weight" => Some(vec![self.embedding_width?, width]),
            "post_norm.weight" => Some(vec![width]),
            _ => None,
        }
    }
}
