//! Finds the checkpoint's tensors for each of those that the file will have.

use architecture::{Conversion, Origin, Weight};
use rayon::prelude::*;

use crate::Error;
use crate::checkpoint::tensors::{Tensor, Tensors};

/// A thread reads the rows of one attention head at a time, and this many such runs are held in memory.
const RUNS_AT_ONCE: usize = 64;

/// One tensor of the file, with the checkpoint's tensors that make it.
pub(super) struct Source {
    pub(super) weight: Weight,
    pub(super) tensors: Vec<Tensor>,
}

impl Source {
    /// Reads a [saved](Origin::Saved) tensor a few rows at a time, on several threads. `map` gets their values, and
    /// the number of their expert or else 0. `take` gets its results in order.
    pub(super) fn map_runs<T: Send>(
        &self,
        map: impl Fn(Vec<f32>, usize) -> T + Sync,
        mut take: impl FnMut(T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Weight { origin: Origin::Saved { change, rows: each, .. }, shape, .. } = &self.weight
        else {
            return Ok(());
        };
        let runs = self.tensors.iter().flat_map(|it| it.runs(*each).map(move |rows| (it, rows)));
        let (runs, experts) = (Vec::from_iter(runs.enumerate()), shape.get(2).unwrap_or(&1));
        for some in runs.chunks(RUNS_AT_ONCE) {
            let results = some.par_iter().map(|(index, (tensor, rows))| {
                Ok(map(change(tensor.read(rows.clone())?, shape[0]), index * experts / runs.len()))
            });
            let results: Vec<Result<_, Error>> = results.collect();
            results.into_iter().try_for_each(|result| take(result?))?;
        }
        Ok(())
    }
}

/// Every tensor of the file, in order.
pub(super) fn weights(conversion: &Conversion, mut tensors: Tensors) -> Result<Vec<Source>, Error> {
    let [input, output] = conversion.embeddings();
    let is_saved = matches!(&output.origin, Origin::Saved { names, .. } if tensors.has(&names[0]));
    let mut weights = vec![take(&mut tensors, input)?];
    if is_saved || !conversion.ties_embeddings {
        let output = take(&mut tensors, output)?;
        // Some tied models save the same matrix twice.
        if !output.tensors[0].equals(&weights[0].tensors[0])? {
            weights.push(output);
        }
    }
    for weight in Vec::from_iter(conversion.weights(|name| tensors.has(name))) {
        weights.push(take(&mut tensors, weight)?);
    }
    tensors.finish().map(|()| weights)
}

fn take(tensors: &mut Tensors, weight: Weight) -> Result<Source, Error> {
    let saved = match &weight.origin {
        Origin::Saved { names, shape, half, .. } => {
            names.iter().map(|name| tensors.take(name, shape, *half)).collect::<Result<_, _>>()?
        }
        Origin::Mxfp4 { name, .. } => super::mxfp4::take(tensors, name, &weight.shape)?,
        Origin::Computed(_) => Vec::new(),
    };
    Ok(Source { weight, tensors: saved })
}
