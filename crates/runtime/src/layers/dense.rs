//! A layer's gated feed-forward network.

use cpu::{Activation, Backend, Loader, Matrix, Norm, Projection};
use gguf::Error;
use protocol::integrity;

use super::{LayerLoader, activation};
use crate::transformer::Activations;

pub(super) struct Dense {
    gate: Matrix,
    up: Matrix,
    down: Projection,
    pub(super) activation: Activation,
}

impl Dense {
    pub(super) fn load(
        loader: &mut LayerLoader,
        described: architecture::Dense,
    ) -> Result<Self, Error> {
        Ok(Self {
            gate: loader.read("ffn_gate.weight", Loader::matrix)?,
            up: loader.read("ffn_up.weight", Loader::matrix)?,
            down: loader.projection("ffn_down.weight", "post_ffw_norm.weight")?,
            activation: activation(described.activation),
        })
    }

    pub(super) fn run(&self, backend: &Backend, activations: &mut Activations, next: &Norm) {
        let Activations { inputs, hidden, .. } = activations;
        backend.gate([&self.gate, &self.up], self.activation, inputs, hidden);
        inputs.round(backend, hidden);
        activations.project(backend, &self.down, next);
    }

    pub(super) fn matrices(&self) -> impl Iterator<Item = &Matrix> {
        [&self.gate, &self.up].into_iter().chain(&self.down.slices)
    }

    pub(super) fn checksum(&self, backend: &Backend) -> u64 {
        let norm = self.down.norm.as_ref().map(|norm| norm.checksum(backend));
        integrity::checksum(&(norm, self.activation))
    }
}
