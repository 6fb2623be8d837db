//! A model's tensors, in memory.

use architecture::{Architecture, Arithmetic, EMBEDDING, OUTPUT, OUTPUT_NORM};
use cpu::{Backend, Hardware, LayerEmbeddings, Loader, Matrix, Norm, Pairing, Rope};
use gguf::Gguf;
use protocol::integrity;

use crate::Error;
use crate::layers::{Layer, LayerLoader, load_embeddings};

pub(crate) struct Weights {
    pub(crate) embedding: Matrix,
    pub(crate) embedding_scale: f32,
    pub(crate) layer_embeddings: Option<LayerEmbeddings>,
    pub(crate) ropes: Vec<Rope>,
    pub(crate) layers: Vec<Layer>,
    pub(crate) output_norm: Norm,
    pub(crate) output: Matrix,
    pub(crate) logit_cap: Option<f32>,
    /// The checksum of the sizes, and of the tensors that are kept as floats. Each strip has its own.
    floats_checksum: u64,
}

impl Weights {
    /// Also returns the backend, whose memory holds the matrices.
    pub(crate) fn load(
        file: Gguf,
        architecture: &Architecture,
        vocabulary_size: usize,
        hardware: Hardware,
    ) -> Result<(Self, Backend), Error> {
        let mut loader = Loader::new(file, hardware).map_err(Error::NoMemory)?;
        loader.threads.run(|| {
            let mut this = Self::read(&mut loader, architecture, vocabulary_size)?;
            let backend = loader.finish(&this.matrices())?;
            this.floats_checksum = this.checksum_floats(&backend);
            Ok((this, backend))
        })
    }

    fn read(
        loader: &mut Loader,
        architecture: &Architecture,
        vocabulary_size: usize,
    ) -> Result<Self, gguf::Error> {
        let Architecture { width, norm_epsilon: epsilon, embedding_scale, .. } = *architecture;
        let arithmetic = Arithmetic::read(&loader.file)?;
        let embedding = loader.matrix(EMBEDDING, &[width, vocabulary_size])?;
        let mut layers = Vec::new();
        for index in 0..architecture.layers.len() {
            let mut loader =
                LayerLoader { loader, architecture, arithmetic, index, earlier: &layers };
            layers.push(Layer::load(&mut loader)?);
        }
        let mut output_norm = Norm { weights: loader.vector(OUTPUT_NORM, &[width])?, epsilon };
        // The logits are linear in these weights, so scaling them here costs a pass nothing.
        let weights = output_norm.weights.iter_mut().flat_map(|group| &mut group.0);
        weights.for_each(|weight| *weight *= architecture.logit_scale);
        let output = match loader.file.has_tensor(OUTPUT) {
            true => loader.matrix(OUTPUT, &[width, vocabulary_size])?,
            false => embedding.clone(),
        };
        let ropes = architecture.ropes.iter().map(rope).collect();
        Ok(Self {
            embedding,
            embedding_scale,
            layer_embeddings: load_embeddings(loader, architecture, vocabulary_size)?,
            ropes,
            layers,
            output_norm,
            output,
            logit_cap: architecture.logit_cap,
            floats_checksum: 0,
        })
    }

    /// Every matrix that a pass multiplies.
    pub(crate) fn matrices(&self) -> Vec<&Matrix> {
        let projection = self.layer_embeddings.as_ref().map(|it| &it.projection);
        self.layers
            .iter()
            .flat_map(Layer::matrices)
            .chain([&self.output])
            .chain(projection)
            .collect()
    }

    /// Whether the norms, biases, routers, RoPE frequencies and sizes are as they were loaded.
    pub(crate) fn are_floats_intact(&self, backend: &Backend) -> bool {
        self.checksum_floats(backend) == self.floats_checksum
    }

    fn checksum_floats(&self, backend: &Backend) -> u64 {
        let mut layers = vec![0; self.layers.len()];
        backend.threads.for_each_chunk(&mut layers, 1, |index, sum| {
            sum[0] = self.layers[index].checksum(backend);
        });
        let output_norm = self.output_norm.checksum(backend);
        let shapes = [&self.embedding, &self.output].map(Matrix::shape);
        let embeddings = self.layer_embeddings.as_ref();
        let embeddings = embeddings
            .map(|it| (it.table.shape(), it.projection.shape(), it.norm.checksum(backend)));
        integrity::checksum(&(
            layers,
            output_norm,
            shapes,
            embeddings,
            self.logit_cap,
            self.embedding_scale,
            &self.ropes,
        ))
    }
}

fn rope(rope: &architecture::Rope) -> Rope {
    let pairing = match rope.pairing {
        architecture::Pairing::Neighbours => Pairing::Neighbours,
        architecture::Pairing::Halves => Pairing::Halves,
    };
    let query_growth = rope.query_growth.map(|it| (it.rate, it.period));
    Rope { pairing, frequencies: rope.frequencies(), magnitude: rope.magnitude(), query_growth }
}
