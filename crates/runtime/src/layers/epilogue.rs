//! A layer's last step, which adds the layer's own embedding of each token and scales the residual stream.

use architecture::Architecture;
use cpu::{Activation, Backend, LayerEmbeddings, Loader, Matrix, Norm, Projection};
use gguf::Error;
use protocol::integrity;

use super::LayerLoader;
use crate::activations::Activations;

pub(super) struct Epilogue {
    /// The gate of the layer's embedding, and what brings the result to the residual stream.
    embedding: Option<(Matrix, Projection)>,
    layer: usize,
    scale: f32,
}

impl Epilogue {
    pub(super) fn load(
        loader: &mut LayerLoader,
        described: architecture::Epilogue,
    ) -> Result<Self, Error> {
        let scale = loader.optional("layer_output_scale.weight")?.map_or(1.0, |it| it[0]);
        let mut this = Self { embedding: None, layer: loader.index, scale };
        if described.embedding_width.is_some() {
            let norm = Some(loader.norm("post_norm.weight")?);
            let slices = loader.read("proj.weight", Loader::slices)?;
            let gate = loader.read("inp_gate.weight", Loader::matrix)?;
            this.embedding = Some((gate, Projection { slices, bias: None, norm }));
        }
        Ok(this)
    }

    pub(super) fn run(&self, backend: &Backend, activations: &mut Activations, next: &Norm) {
        let Activations { residual, inputs, hidden, layer_embeddings, .. } = activations;
        if let Some((gate, projection)) = &self.embedding {
            backend.round_rows(residual, next.weights.len(), inputs);
            let embeddings = (&*layer_embeddings, self.layer);
            backend.gate_embeddings((gate, Activation::Gelu), inputs, embeddings, hidden);
            inputs.round(backend, hidden);
            backend.multiply(&projection.slices, inputs, hidden);
        }
        backend.update_and_normalize(residual, next, inputs, &|token, row| {
            if let Some((_, projection)) = &self.embedding {
                backend.add_projection(projection, hidden, token, row);
            }
            backend.scale(row, self.scale);
        });
    }

    pub(super) fn matrices(&self) -> impl Iterator<Item = &Matrix> {
        self.embedding.iter().flat_map(|(gate, projection)| projection.slices.iter().chain([gate]))
    }

    pub(super) fn checksum(&self, backend: &Backend) -> u64 {
        let projection = self.embedding.as_ref().map(|(_, it)| it.checksum(backend));
        integrity::checksum(&(projection, self.layer, self.scale))
    }
}

/// What makes each layer's own embeddings, if the model has those.
pub(crate) fn load_embeddings(
    loader: &mut Loader,
    architecture: &Architecture,
    vocabulary_size: usize,
) -> Result<Option<LayerEmbeddings>, Error> {
    let Some([table, projection, norm]) = architecture.layer_embeddings(vocabulary_size) else {
        return Ok(None);
    };
    Ok(Some(LayerEmbeddings {
        table: loader.matrix(table.0, &table.1)?,
        projection: loader.matrix(projection.0, &projection.1)?,
        norm: Norm { weights: loader.vector(norm.0, &norm.1)?, epsilon: architecture.norm_epsilon },
    }))
}
