//! A layer's Gated DeltaNet.

use std::sync::Arc;

use architecture::DeltaShape;
use cpu::{Backend, Loader, Matrix};
use gguf::Error;
use protocol::integrity;

use super::LayerLoader;

pub(crate) struct DeltaNet {
    /// The three projections that make a token's row, and that of the gates on the output.
    pub(crate) projections: [Matrix; 4],
    /// The KV cache has these too, to bring states up to date between passes.
    pub(crate) weights: Arc<cpu::DeltaNet>,
    /// Its number among the KV cache's recurrent layers.
    pub(crate) cache_layer: usize,
}

impl DeltaNet {
    pub(super) fn load(loader: &mut LayerLoader, shape: DeltaShape) -> Result<Self, Error> {
        let projections = [
            loader.read("attn_qkv.weight", Loader::matrix)?,
            loader.read("ssm_alpha.weight", Loader::matrix)?,
            loader.read("ssm_beta.weight", Loader::matrix)?,
            loader.read("attn_gate.weight", Loader::matrix)?,
        ];
        let (convolution, norm) =
            (loader.floats("ssm_conv1d.weight")?, loader.norm("ssm_norm.weight")?);
        let decays = [loader.floats("ssm_a")?, loader.floats("ssm_dt.bias")?];
        let weights = Arc::new(cpu::DeltaNet::new(shape, &convolution, decays, norm));
        Ok(Self { projections, weights, cache_layer: loader.earlier_mixers_of_its_kind() })
    }

    pub(super) fn checksum(&self, backend: &Backend) -> u64 {
        integrity::checksum(&(self.weights.checksum(backend.instructions), self.cache_layer))
    }
}
