//! What a micro-batch carries from one step of a layer to the next.

use cpu::{Backend, ExpertOutputs, Floats, Grid, Inputs, Norm, Projection};

impl Activations {
    /// Drops all but the `kept` tokens from the residual stream and from the `inputs`.
    pub(crate) fn keep_only(&mut self, kept: &[usize]) {
        let groups = self.residual.len() / self.inputs.tokens();
        for (index, token) in kept.iter().enumerate() {
            self.residual.copy_within(token * groups..(token + 1) * groups, index * groups);
        }
        self.residual.truncate(kept.len() * groups);
        self.layer_embeddings.keep(kept);
        self.inputs.keep(kept);
    }

    /// Adds a projection of `inputs` to the residual stream, whose `next` norm then replaces them.
    pub(crate) fn project(&mut self, backend: &Backend, projection: &Projection, next: &Norm) {
        let Self { residual, inputs, products, .. } = self;
        backend.multiply(&projection.slices, inputs, products);
        backend.update_and_normalize(residual, next, inputs, &|token, row| {
            backend.add_projection(projection, products, token, row);
        });
    }
}

/// A pass's buffers, which are kept between passes to avoid allocating them again.
#[derive(Default)]
pub(crate) struct Activations {
    /// The residual stream, one token's row after another.
    pub(crate) residual: Vec<Floats>,
    /// What the next matrix multiplies.
    pub(crate) inputs: Inputs,
    pub(crate) products: Grid<Floats>,
    /// The result of attention before it is rounded, one token's row after another.
    pub(crate) attended: Vec<Floats>,
    /// The result of a recurrent mixer, or of a gate, before it is rounded.
    pub(crate) hidden: Grid<Floats>,
    pub(crate) experts: ExpertOutputs,
    /// Each layer's own embeddings, if the model has those.
    pub(crate) layer_embeddings: Grid<Floats>,
}
