//! Reads one layer's tensors, in the shapes that its description gives.

use architecture::{Architecture, Arithmetic, name_in_layer};
use cpu::{Loader, Norm, Projection};
use gguf::Error;

/// A *part* is a tensor's name without its layer's prefix.
pub(crate) struct LayerLoader<'a> {
    pub(crate) loader: &'a mut Loader,
    pub(crate) architecture: &'a Architecture,
    pub(crate) arithmetic: Arithmetic,
    pub(crate) index: usize,
    /// The layers before this one.
    pub(crate) earlier: &'a [super::Layer],
}

impl LayerLoader<'_> {
    pub(super) fn layer(&self) -> &architecture::Layer {
        &self.architecture.layers[self.index]
    }

    /// Reads a part with one of the [`Loader`]'s methods.
    pub(super) fn read<T>(
        &mut self,
        part: &str,
        method: fn(&mut Loader, &str, &[usize]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let shape = self.layer().shape(part, self.architecture.width);
        method(self.loader, &name_in_layer(self.index, part), &shape)
    }

    pub(super) fn norm(&mut self, part: &str) -> Result<Norm, Error> {
        let weights = self.read(part, Loader::vector)?;
        Ok(Norm { weights, epsilon: self.architecture.norm_epsilon })
    }

    pub(super) fn optional_norm(&mut self, part: &str) -> Result<Option<Norm>, Error> {
        self.has(part).then(|| self.norm(part)).transpose()
    }

    /// It has a `norm`, and a bias, only if the file has those parts.
    pub(super) fn projection(&mut self, part: &str, norm: &str) -> Result<Projection, Error> {
        let norm = self.optional_norm(norm)?;
        let bias =
            Some("attn_output.bias").filter(|it| self.has(it) && part == "attn_output.weight");
        let bias = bias.map(|bias| self.read(bias, Loader::vector)).transpose()?;
        Ok(Projection { slices: self.read(part, Loader::slices)?, bias, norm })
    }

    /// A part that is kept in floats, if the file has it.
    pub(super) fn optional(&mut self, part: &str) -> Result<Option<Vec<f32>>, Error> {
        self.has(part).then(|| self.floats(part)).transpose()
    }

    pub(super) fn floats(&mut self, part: &str) -> Result<Vec<f32>, Error> {
        self.read(part, |it, name, shape| it.file.floats(name, shape))
    }

    /// The KV cache numbers each kind of mixer on its own.
    pub(super) fn earlier_mixers_of_its_kind(&self) -> usize {
        let kind = |layer: &architecture::Layer| std::mem::discriminant(&layer.mixer);
        let earlier = self.architecture.layers[..self.index].iter();
        earlier.filter(|it| kind(it) == kind(self.layer())).count()
    }

    /// Drops a part that the file may have, and that the model does not use.
    pub(super) fn ignore(&mut self, part: &str) {
        self.loader.file.tensors.remove(&name_in_layer(self.index, part));
    }

    pub(super) fn has(&self, part: &str) -> bool {
        self.loader.file.has_tensor(&name_in_layer(self.index, part))
    }
}
