//! Copies a file's tensors into the forms that the kernels read.

use std::sync::Arc;

use gguf::{Error, Gguf};

use crate::kernels::{GROUP, even_ranges};
use crate::matrix::{Arena, Rows, arena_lines};
use crate::{Backend, Floats, Hardware, InstructionSet, Matrix, Threads};

/// A product with longer rows than this many groups is cut into slices whose outputs are added up.
/// That keeps a slice's inputs in the L2 cache, and gives all threads work even if a matrix has few
/// rows. The slices depend only on the matrix. Changing this constant changes the last bits of the
/// logits.
const SLICE_GROUPS: usize = 128;

/// Loads one model's tensors. A shape has the number of columns first.
pub struct Loader {
    /// The file, from which each tensor is removed as it is read.
    pub file: Gguf,
    /// The threads that share the work, inside [`Threads::run`].
    pub threads: Threads,
    instructions: InstructionSet,
    arena: Arena,
}

impl Loader {
    /// Maps memory for all of a file's matrices.
    pub fn new(file: Gguf, Hardware { threads, instructions }: Hardware) -> std::io::Result<Self> {
        let arena = Arena::new(arena_lines(&file))?;
        Ok(Self { file, threads: Threads::new(threads), instructions, arena })
    }

    /// A whole matrix.
    pub fn matrix(&mut self, name: &str, shape: &[usize]) -> Result<Matrix, Error> {
        let rows = Rows::read(&mut self.file, name, shape)?;
        self.arena.add(self.threads, &rows, 0..shape[0] / GROUP)
    }

    /// The matrices of a tensor of experts, whose number is its last dimension.
    pub fn experts(&mut self, name: &str, shape: &[usize]) -> Result<Vec<Matrix>, Error> {
        Ok(self.matrix(name, shape)?.split(shape[2]).collect())
    }

    /// The same, for a tensor in which the rows of each expert's gate are followed by those of its `up`.
    pub fn expert_pairs(&mut self, name: &str, shape: &[usize]) -> Result<Vec<Matrix>, Error> {
        Ok(self.matrix(name, shape)?.split(2 * shape[2]).collect())
    }

    /// The slices of a [`Projection`](crate::Projection).
    pub fn slices(&mut self, name: &str, shape: &[usize]) -> Result<Vec<Matrix>, Error> {
        let rows = Rows::read(&mut self.file, name, shape)?;
        let (groups, each) = (shape[0] / GROUP, rows.encoding.block_groups());
        even_ranges(groups.div_ceil(each), SLICE_GROUPS / each)
            .map(|blocks| blocks.start * each..groups.min(blocks.end * each))
            .map(|slice| self.arena.add(self.threads, &rows, slice))
            .collect()
    }

    /// The weights of a [`Norm`](crate::Norm).
    pub fn vector(&mut self, name: &str, shape: &[usize]) -> Result<Vec<Floats>, Error> {
        Ok(self.file.floats(name, shape)?.as_chunks().0.iter().copied().map(Floats).collect())
    }

    /// The [router](crate::Mixture::router) of a mixture of experts.
    pub fn router(&mut self, name: &str, shape: &[usize]) -> Result<Vec<Vec<Floats>>, Error> {
        let (rows, width) = (self.file.floats(name, shape)?, shape[0]);
        let column = |rows: &[f32], index: usize| {
            Floats(std::array::from_fn(|row| rows.get(row * width + index).copied().unwrap_or(0.0)))
        };
        let strip = |rows| (0..width).map(|index| column(rows, index)).collect();
        Ok(rows.chunks(GROUP * width).map(strip).collect())
    }

    /// A backend for the `matrices` that a pass will multiply. Every tensor must have been read.
    pub fn finish(self, matrices: &[&Matrix]) -> Result<Backend, Error> {
        let Self { file, threads, instructions, arena } = self;
        if let Some(name) = file.unread_tensor() {
            return Err(Error::Unsupported(format!("the tensor {name}")));
        }
        // The matrices of one step share their inputs, which are rotated or not.
        let is_rotated = matrices.iter().any(|it| it.encoding.is_rotated());
        if matrices.iter().any(|it| it.encoding.is_rotated() != is_rotated) {
            return Err(Error::Unsupported("a mix of the type I8, I16 or I32 with others".into()));
        }
        Ok(Backend { threads, instructions, verifies: false, arena: Arc::new(arena), is_rotated })
    }
}
