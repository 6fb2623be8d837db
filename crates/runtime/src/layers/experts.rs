//! A layer's mixture of experts.

use architecture::Experts;
use cpu::{Backend, Expert, Loader, Matrix, Mixture, Norm};
use gguf::Error;
use protocol::integrity;

use super::{LayerLoader, activation};
use crate::transformer::Activations;

pub(super) fn load(loader: &mut LayerLoader, described: Experts) -> Result<Mixture, Error> {
    let router = loader.read("ffn_gate_inp.weight", Loader::router)?;
    let gates = loader.read("ffn_gate_exps.weight", Loader::experts)?;
    let ups = loader.read("ffn_up_exps.weight", Loader::experts)?;
    let downs = loader.read("ffn_down_exps.weight", Loader::experts)?;
    let matrices = gates.into_iter().zip(ups).zip(downs);
    Ok(Mixture {
        router,
        experts: matrices.map(|((gate, up), down)| Expert { gate, up, down }).collect(),
        active: described.active,
        activation: activation(described.network.activation),
    })
}

/// The router reads the residual stream through the layer's `own` norm, without rounding it.
pub(super) fn run(
    mixture: &Mixture,
    backend: &Backend,
    activations: &mut Activations,
    own: &Norm,
    next: &Norm,
) {
    let Activations { residual, inputs, .. } = activations;
    let outputs = mixture.run(backend, own, residual, inputs);
    backend.update_and_normalize(residual, next, inputs, &|token, row| {
        outputs.add(backend, token, row)
    });
}

pub(super) fn matrices(mixture: &Mixture) -> impl Iterator<Item = &Matrix> {
    mixture.experts.iter().flat_map(|it| [&it.gate, &it.up, &it.down])
}

pub(super) fn checksum(mixture: &Mixture, backend: &Backend) -> u64 {
    let router = Vec::from_iter(mixture.router.iter().map(|strip| backend.checksum(strip)));
    integrity::checksum(&(router, mixture.active, mixture.activation))
}
