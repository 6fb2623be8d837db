//! Finds the neurons whose activations can be massive, from the weights alone.
//!
//! A few neurons of most models are hundreds of times larger than the rest at some tokens, such as a text's first.
//! They magnify the errors of their columns in the down projection, which at 4 bits then cause over a third
//! of the model's KL divergence. Such a neuron shows by its long rows in both the gate and the up projection.
//! See `journal/four-bit-weights.md`.

use architecture::Weight;

use super::layout::Source;
use crate::Error;

/// An outlier's size is more than this many times the mean. In two models, those with massive activations had
/// 295 and more, and most layers' largest had under 10.
const LEAST_RATIO: f32 = 32.0;

/// If `weight` is a down projection, the outliers of its one network, or of each of its experts.
pub(super) fn of_inputs(weight: &Weight, all: &[Source]) -> Result<Vec<Vec<usize>>, Error> {
    let Some((layer, rest)) = weight.name.split_once("ffn_down") else { return Ok(Vec::new()) };
    let squared_lengths = |part: &str| {
        let mut lengths = Vec::new();
        if let Some(source) =
            all.iter().find(|it| it.weight.name == format!("{layer}ffn_{part}{rest}"))
        {
            let of_rows = |values: Vec<f32>, _| {
                Vec::from_iter(values.chunks(source.weight.shape[0]).map(squared_length))
            };
            source.map_runs(of_rows, |rows| {
                lengths.extend(rows);
                Ok(())
            })?;
        }
        Ok::<_, Error>(lengths)
    };
    let neurons = weight.shape[0];
    let (gate, up, fused) =
        (squared_lengths("gate")?, squared_lengths("up")?, squared_lengths("gate_up")?);
    let separate = gate.chunks(neurons).zip(up.chunks(neurons));
    let networks = separate.chain(fused.chunks(2 * neurons).map(|rows| rows.split_at(neurons)));
    Ok(networks.map(|(gate, up)| outliers(gate, up)).collect())
}

/// The outliers of one network, from the weights of its `gate` and `up`, whose rows have this `width`.
pub fn outlier_neurons(gate: &[f32], up: &[f32], width: usize) -> Vec<usize> {
    let [gate, up] = [gate, up].map(|it| Vec::from_iter(it.chunks(width).map(squared_length)));
    outliers(&gate, &up)
}

/// The same, from the squared lengths of their rows.
fn outliers(gate: &[f32], up: &[f32]) -> Vec<usize> {
    let sizes = gate.iter().zip(up).map(|(gate, up)| gate * up);
    let least = LEAST_RATIO * sizes.clone().sum::<f32>() / gate.len() as f32;
    sizes.enumerate().filter(|&(_, size)| size > least).map(|(neuron, _)| neuron).collect()
}

/// Each of 32 lanes has a sum of its own, so that the compiler can vectorize this without changing its order.
fn squared_length(row: &[f32]) -> f32 {
    let mut sums = [0.0; 32];
    for values in row.chunks(sums.len()) {
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value * value);
    }
    sums.into_iter().sum()
}
