//! A layer's mixture of experts, and the dense network that some families run beside it.

use architecture::SharedExpert;
use cpu::{Backend, Expert, Floats, Loader, Matrix, Mixture, Norm};
use gguf::Error;
use protocol::integrity;

use super::{Dense, LayerLoader, activation};
use crate::activations::Activations;

pub(super) struct Experts {
    pub(super) mixture: Mixture,
    shared: Option<Dense>,
    /// The weights of a sigmoid gate on the shared network's output.
    shared_gate: Option<Vec<Floats>>,
    norms: Norms,
}

/// Those that [`SharedExpert::Normalized`] has.
#[derive(Default)]
struct Norms {
    /// The router and the experts read these in place of the layer's own norm.
    router: Option<Norm>,
    input: Option<Norm>,
    /// That of the chosen experts' weighted sum.
    output: Option<Norm>,
    /// That of the whole step's result.
    total: Option<Norm>,
}

impl Experts {
    pub(super) fn load(
        loader: &mut LayerLoader,
        described: architecture::Experts,
    ) -> Result<Self, Error> {
        let mixture = Mixture {
            router: loader.read("ffn_gate_inp.weight", Loader::router)?,
            router_biases: loader.optional("ffn_gate_inp.bias")?,
            scales: loader.optional("ffn_down_exps.scale")?,
            experts: load_networks(loader, described.count)?,
            active: described.active,
            activation: activation(described.network.activation),
        };
        let mut this = Self { mixture, shared: None, shared_gate: None, norms: Norms::default() };
        match described.shared {
            None => {}
            Some(SharedExpert::Gated(network)) => {
                this.shared = Some(Dense::load_named(loader, network, "_shexp", None)?);
                this.shared_gate = Some(loader.read("ffn_gate_inp_shexp.weight", Loader::vector)?);
            }
            Some(SharedExpert::Normalized(network)) => {
                let norm = Some(loader.norm("post_ffw_norm_1.weight")?);
                this.shared = Some(Dense::load_named(loader, network, "", norm)?);
                this.norms = Norms::load(loader)?;
            }
        }
        Ok(this)
    }

    /// The router and the shared network's gate read the residual stream without rounding it. `own` is the
    /// layer's norm, which has made the `inputs` of `activations`.
    pub(super) fn run(
        &self,
        backend: &Backend,
        activations: &mut Activations,
        own: &Norm,
        next: &Norm,
    ) {
        let Self { mixture, shared, shared_gate, norms } = self;
        let Activations { residual, inputs, hidden, experts, .. } = activations;
        if let Some(shared) = shared {
            shared.gate(backend, inputs, hidden);
        }
        if let Some(norm) = &norms.input {
            backend.update_and_normalize(residual, norm, inputs, &|_, _| {});
        }
        mixture.run(backend, norms.router.as_ref().unwrap_or(own), residual, inputs, experts);
        if let Some(shared) = shared {
            inputs.round(backend, hidden);
            backend.multiply(&shared.down.slices, inputs, hidden);
        }
        backend.update_and_normalize(residual, next, inputs, &|token, row| {
            let weight = shared_gate.as_ref().map_or(1.0, |it| backend.sigmoid_gate(it, own, row));
            backend.add_normalized(norms.total.as_ref(), row, |sums| {
                if let Some(Dense { down, .. }) = shared {
                    let add = |sums: &mut _| backend.add_projection(down, hidden, token, sums);
                    backend.add_weighted(weight, sums, add);
                }
                let add_chosen = |sums: &mut _| mixture.add(backend, experts, token, sums);
                backend.add_normalized(norms.output.as_ref(), sums, add_chosen);
            });
        });
    }

    pub(super) fn matrices(&self) -> impl Iterator<Item = &Matrix> {
        let routed = self.mixture.experts.iter().flat_map(|it| [&it.gate, &it.up, &it.down]);
        routed.chain(self.shared.iter().flat_map(Dense::matrices))
    }

    pub(super) fn checksum(&self, backend: &Backend) -> u64 {
        let Mixture { router, router_biases, scales, experts, active, activation } = &self.mixture;
        let biases = experts.iter().flat_map(|it| &it.biases).flatten();
        let vectors = router.iter().chain(biases).chain(&self.shared_gate);
        let vectors = Vec::from_iter(vectors.map(|it| backend.checksum(it)));
        let Norms { router, input, output, total } = &self.norms;
        let norms = [router, input, output, total].map(|it| Some(it.as_ref()?.checksum(backend)));
        let shared = self.shared.as_ref().map(|it| it.checksum(backend));
        integrity::checksum(&(vectors, norms, shared, router_biases, scales, active, activation))
    }
}

impl Norms {
    fn load(loader: &mut LayerLoader) -> Result<Self, Error> {
        // The router's input is also divided by the square root of its width.
        let mut router = loader.norm("ffn_gate_inp.scale")?;
        let factor = (loader.architecture.width as f32).sqrt().recip();
        router.weights.iter_mut().flat_map(|it| &mut it.0).for_each(|weight| *weight *= factor);
        Ok(Self {
            router: Some(router),
            input: Some(loader.norm("pre_ffw_norm_2.weight")?),
            output: Some(loader.norm("post_ffw_norm_2.weight")?),
            total: Some(loader.norm("post_ffw_norm.weight")?),
        })
    }
}

fn load_networks(loader: &mut LayerLoader, count: usize) -> Result<Vec<Expert>, Error> {
    let matrices = read_parts(loader, "weight", |loader, part, halves| {
        loader.read(part, if halves == 2 { Loader::expert_pairs } else { Loader::experts })
    })?;
    let mut biases = Vec::new().into_iter();
    if loader.has("ffn_down_exps.bias") {
        let read = |loader: &mut LayerLoader, part: &str, halves: usize| {
            let all = loader.read(part, Loader::vector)?;
            Ok(all.chunks(all.len() / count / halves).map(Vec::from).collect())
        };
        biases = read_parts(loader, "bias", read)?.into_iter();
    }
    let expert = |[gate, up, down]: [Matrix; 3]| Expert { gate, up, down, biases: biases.next() };
    Ok(matrices.into_iter().map(expert).collect())
}

/// The weights or the biases of each expert's gate, `up` and `down`. `read` cuts a tensor into one or two
/// parts for each expert.
fn read_parts<T>(
    loader: &mut LayerLoader,
    suffix: &str,
    read: impl Fn(&mut LayerLoader, &str, usize) -> Result<Vec<T>, Error>,
) -> Result<Vec<[T; 3]>, Error> {
    let [both, gates, ups, downs] =
        ["gate_up", "gate", "up", "down"].map(|it| format!("ffn_{it}_exps.{suffix}"));
    let pairs = if loader.has(&both) {
        let mut halves = read(loader, &both, 2)?.into_iter();
        Vec::from_iter(std::iter::from_fn(|| halves.next().zip(halves.next())))
    } else {
        read(loader, &gates, 1)?.into_iter().zip(read(loader, &ups, 1)?).collect()
    };
    let triples = pairs.into_iter().zip(read(loader, &downs, 1)?);
    Ok(triples.map(|((gate, up), down)| [gate, up, down]).collect())
}
