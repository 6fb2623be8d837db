//! The memory that holds a model's matrices, and what multiplies them.

use std::num::NonZero;
use std::sync::Arc;

use crate::matrix::Arena;
use crate::{InstructionSet, Matrix, Threads};

/// What a model runs on. Neither field changes a bit of any result.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The threads that share a pass.
    pub threads: NonZero<u16>,
    /// The SIMD instructions that they use.
    pub instructions: InstructionSet,
}

impl std::fmt::Display for Hardware {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} threads with {} instructions", self.threads, self.instructions.name())
    }
}

impl Hardware {
    /// This many threads, with the best instructions that the machine has.
    pub fn new(threads: NonZero<u16>) -> Self {
        Self { threads, instructions: InstructionSet::best() }
    }
}

/// Runs the steps of one model. Clones share both the memory and the threads.
#[derive(Clone)]
pub struct Backend {
    /// The threads that share each step.
    pub threads: Threads,
    /// The SIMD instructions that they use.
    pub instructions: InstructionSet,
    /// Whether a step verifies the weights and the KV pages that it has read. A draft model does not,
    /// since no draft can change a token.
    pub verifies: bool,
    pub(crate) arena: Arc<Arena>,
    /// Whether the matrices multiply rotated inputs. Either all do, or none does.
    pub(crate) is_rotated: bool,
}

impl Backend {
    /// Stops this node if something that a pass has read has gone bad in memory.
    #[track_caller]
    pub fn verify(&self, is_intact: impl FnOnce(InstructionSet) -> bool) {
        protocol::integrity::verify(!self.verifies || is_intact(self.instructions));
    }

    /// Lets a test flip a bit in every strip of a matrix, as faulty memory would.
    #[doc(hidden)]
    pub fn damage(&mut self, matrix: &Matrix) {
        Arc::get_mut(&mut self.arena).expect("it has no clone").damage(matrix);
    }
}
