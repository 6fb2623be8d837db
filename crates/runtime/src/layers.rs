//! One layer's weights. Each kind of step has a file, which loads its weights, says what their checksum
//! covers, and calls its operations.

mod attention;
mod delta_net;
mod dense;
mod epilogue;
mod experts;
mod loader;

use cpu::{Activation, Backend, Matrix, Norm, Projection};
use gguf::Error;
use protocol::integrity;

pub(crate) use self::attention::{Attention, AttentionPlans};
use self::delta_net::DeltaNet;
use self::dense::Dense;
use self::epilogue::Epilogue;
pub(crate) use self::epilogue::load_embeddings;
use self::experts::Experts;
pub(crate) use self::loader::LayerLoader;
use crate::activations::Activations;

pub(crate) struct Layer {
    pub(crate) mixer_norm: Norm,
    pub(crate) mixer: Mixer,
    /// Brings the mixer's result back to the residual stream.
    mixer_output: Projection,
    pub(crate) feed_forward_norm: Norm,
    feed_forward: FeedForward,
    epilogue: Option<Epilogue>,
}

pub(crate) enum Mixer {
    Attention(Attention),
    DeltaNet(DeltaNet),
}

#[expect(clippy::large_enum_variant, reason = "a model has one for each layer")]
enum FeedForward {
    Dense(Dense),
    Experts(Experts),
}

impl Layer {
    pub(crate) fn load(loader: &mut LayerLoader) -> Result<Self, Error> {
        let described = *loader.layer();
        let mixer_norm = loader.norm("attn_norm.weight")?;
        let (mixer, output) = match described.mixer {
            architecture::Mixer::Attention(it) => {
                (Mixer::Attention(Attention::load(loader, it)?), "attn_output.weight")
            }
            architecture::Mixer::DeltaNet(it) => {
                (Mixer::DeltaNet(DeltaNet::load(loader, it)?), "ssm_out.weight")
            }
        };
        Ok(Self {
            mixer_norm,
            mixer,
            // This comes first, since it may have the name of the mixer's norm.
            feed_forward_norm: loader.norm(loader.architecture.feed_forward_norm)?,
            mixer_output: loader.projection(output, "post_attention_norm.weight")?,
            epilogue: described.epilogue.map(|it| Epilogue::load(loader, it)).transpose()?,
            feed_forward: match described.feed_forward {
                architecture::FeedForward::Dense(it) => {
                    FeedForward::Dense(Dense::load(loader, it)?)
                }
                architecture::FeedForward::Experts(it) => {
                    FeedForward::Experts(Experts::load(loader, it)?)
                }
            },
        })
    }

    /// Runs what follows the mixer, whose rounded result is in the `inputs` of `activations`. It leaves
    /// there the residual stream, normalized by the next layer's norm.
    pub(crate) fn finish(&self, backend: &Backend, activations: &mut Activations, next: &Norm) {
        activations.project(backend, &self.mixer_output, &self.feed_forward_norm);
        match &self.feed_forward {
            FeedForward::Dense(dense) => dense.run(backend, activations, next),
            FeedForward::Experts(experts) => {
                experts.run(backend, activations, &self.feed_forward_norm, next);
            }
        }
        self.epilogue.iter().for_each(|epilogue| epilogue.run(backend, activations, next));
    }

    pub(crate) fn attention(&self) -> Option<&Attention> {
        match &self.mixer {
            Mixer::Attention(attention) => Some(attention),
            Mixer::DeltaNet(_) => None,
        }
    }

    pub(crate) fn delta_net(&self) -> Option<&DeltaNet> {
        match &self.mixer {
            Mixer::Attention(_) => None,
            Mixer::DeltaNet(net) => Some(net),
        }
    }

    pub(crate) fn is_dense(&self) -> bool {
        matches!(self.feed_forward, FeedForward::Dense(_))
    }

    pub(crate) fn activation(&self) -> Activation {
        match &self.feed_forward {
            FeedForward::Dense(dense) => dense.activation,
            FeedForward::Experts(experts) => experts.mixture.activation,
        }
    }

    pub(crate) fn matrices(&self) -> Vec<&Matrix> {
        let mut matrices = match &self.mixer {
            Mixer::Attention(attention) => Vec::from_iter(&attention.qkv),
            Mixer::DeltaNet(net) => Vec::from_iter(&net.projections),
        };
        matrices.extend(&self.mixer_output.slices);
        match &self.feed_forward {
            FeedForward::Dense(dense) => matrices.extend(dense.matrices()),
            FeedForward::Experts(experts) => matrices.extend(experts.matrices()),
        }
        matrices.extend(self.epilogue.iter().flat_map(Epilogue::matrices));
        matrices
    }

    /// Covers all that a pass reads, but for the strips of its matrices, which have checksums of their own.
    pub(crate) fn checksum(&self, backend: &Backend) -> u64 {
        let norms = [&self.mixer_norm, &self.feed_forward_norm].map(|it| it.checksum(backend));
        let output = self.mixer_output.checksum(backend);
        let mixer = match &self.mixer {
            Mixer::Attention(attention) => attention.checksum(),
            Mixer::DeltaNet(net) => net.checksum(backend),
        };
        let feed_forward = match &self.feed_forward {
            FeedForward::Dense(dense) => dense.checksum(backend),
            FeedForward::Experts(experts) => experts.checksum(backend),
        };
        let epilogue = self.epilogue.as_ref().map(|it| it.checksum(backend));
        let shapes = Vec::from_iter(self.matrices().into_iter().map(Matrix::shape));
        integrity::checksum(&(norms, mixer, output, feed_forward, epilogue, shapes))
    }

    /// Changes the activation function, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage_activation(&mut self) {
        match &mut self.feed_forward {
            FeedForward::Dense(dense) => dense.activation = Activation::Gelu,
            FeedForward::Experts(experts) => experts.mixture.activation = Activation::Gelu,
        }
    }
}

fn activation(activation: architecture::Activation) -> Activation {
    match activation {
        architecture::Activation::Silu => Activation::Silu,
        architecture::Activation::Gelu => Activation::Gelu,
        architecture::Activation::ClampedSwiglu => Activation::ClampedSwiglu,
    }
}
