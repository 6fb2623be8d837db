//! A layer's gated feed-forward network.

use cpu::{Activation, Backend, Floats, Grid, Inputs, Loader, Matrix, Norm, Projection};
use gguf::Error;
use protocol::integrity;

use super::{LayerLoader, activation};
use crate::activations::Activations;

pub(super) struct Dense {
    gate: Matrix,
    up: Matrix,
    pub(super) down: Projection,
    pub(super) activation: Activation,
}

impl Dense {
    pub(super) fn load(
        loader: &mut LayerLoader,
        described: architecture::Dense,
    ) -> Result<Self, Error> {
        let norm = loader.optional_norm("post_ffw_norm.weight")?;
        Self::load_named(loader, described, "", norm)
    }

    /// `suffix` ends the names of its matrices, and `norm` is that of its output.
    pub(super) fn load_named(
        loader: &mut LayerLoader,
        described: architecture::Dense,
        suffix: &str,
        norm: Option<Norm>,
    ) -> Result<Self, Error> {
        Ok(Self {
            gate: loader.read(&format!("ffn_gate{suffix}.weight"), Loader::matrix)?,
            up: loader.read(&format!("ffn_up{suffix}.weight"), Loader::matrix)?,
            down: Projection {
                slices: loader.read(&format!("ffn_down{suffix}.weight"), Loader::slices)?,
                bias: None,
                norm,
            },
            activation: activation(described.activation),
        })
    }

    pub(super) fn run(&self, backend: &Backend, activations: &mut Activations, next: &Norm) {
        let Activations { inputs, hidden, .. } = activations;
        self.gate(backend, inputs, hidden);
        inputs.round(backend, hidden);
        activations.project(backend, &self.down, next);
    }

    /// Computes what `down` multiplies.
    pub(super) fn gate(&self, backend: &Backend, inputs: &Inputs, hidden: &mut Grid<Floats>) {
        backend.gate([&self.gate, &self.up], self.activation, inputs, hidden);
    }

    pub(super) fn matrices(&self) -> impl Iterator<Item = &Matrix> {
        [&self.gate, &self.up].into_iter().chain(&self.down.slices)
    }

    pub(super) fn checksum(&self, backend: &Backend) -> u64 {
        integrity::checksum(&(self.down.checksum(backend), self.activation))
    }
}
