//! The weights of a mixture of experts.

use crate::kernels::Floats;
use crate::{Activation, Matrix};

/// Many small feed-forward networks, of which a router chooses a few for each token.
pub struct Mixture {
    /// For each 32 experts, their weights for each column.
    pub router: Vec<Vec<Floats>>,
    /// Added to the router's score of each expert.
    pub router_biases: Option<Vec<f32>>,
    /// Multiplies the weight of each expert's output, after the softmax.
    pub scales: Option<Vec<f32>>,
    /// The networks, in the order of their numbers.
    pub experts: Vec<Expert>,
    /// How many of them serve each token.
    pub active: usize,
    /// What each applies to its gate.
    pub activation: Activation,
}

/// A gated feed-forward network.
pub struct Expert {
    /// Makes what the activation is applied to.
    pub gate: Matrix,
    /// Makes what that is multiplied by.
    pub up: Matrix,
    /// Makes the output.
    pub down: Matrix,
    /// Added to the products of those three.
    pub biases: Option<[Vec<Floats>; 3]>,
}
