//! The precision of each layer's keys and values, and where its pages are in a block.

use crate::architecture::Arithmetic;
use crate::kernels::attention::Precision;
use crate::weights::{self, Weights};

/// The largest root mean square of a head's key biases with which keys are rounded to 8 bits.
const LARGEST_BIAS: f32 = 3.0;
/// The same limit for the weights of the keys' norm, as a multiple of their median.
const LARGEST_SPREAD: f32 = 3.0;

pub(super) struct Layout {
    pub(super) layers: Vec<Layer>,
    pub(super) kv_heads: usize,
    pub(super) block_lines: usize,
}

/// A layer has the keys of all its pages, one for each KV head, and then their values.
#[derive(Clone, Copy)]
pub(super) struct Layer {
    pub(super) precision: Precision,
    pub(super) first_line: usize,
    /// The size of one page's keys, and of its values.
    pub(super) page_lines: [usize; 2],
}

impl Layout {
    pub(super) fn new(weights: &Weights) -> Self {
        let sizes = &weights.architecture;
        let (mut layers, mut block_lines) = (Vec::new(), 0);
        for layer in &weights.layers {
            let is_int8 =
                sizes.arithmetic == Arithmetic::Int8 && !has_outlier_keys(layer, sizes.head_width);
            let precision = if is_int8 { Precision::Int8 } else { Precision::Half };
            let page_lines = precision.page_lines(sizes.head_width);
            layers.push(Layer { precision, first_line: block_lines, page_lines });
            block_lines += sizes.kv_heads * (page_lines[0] + page_lines[1]);
        }
        Self { layers, kv_heads: sizes.kv_heads, block_lines }
    }

    /// How many pages a block has.
    pub(super) fn pages(&self) -> usize {
        self.layers.len() * self.kv_heads
    }
}

/// Whether a layer's biases (in Qwen 2) or norm (in Qwen 3 and Gemma 3) make part of every key much
/// larger than the rest. That part would set the key's scale, and leave too few bits for the rest.
///
/// A change to this rule changes the logits of converted models.
fn has_outlier_keys(layer: &weights::Layer, head_width: usize) -> bool {
    let rms =
        |head: &[f32]| (head.iter().map(|it| it * it).sum::<f32>() / head_width as f32).sqrt();
    let is_uneven = |norm: &Vec<f32>| {
        let mut magnitudes = Vec::from_iter(norm.iter().map(|weight| weight.abs()));
        magnitudes.sort_by(f32::total_cmp);
        rms(norm) > LARGEST_SPREAD * magnitudes[head_width / 2]
    };
    let ([_, biases, _], [_, norm, _]) = (&layer.qkv_biases, &layer.qkv_norms);
    let mut heads = biases.iter().flat_map(|biases| biases.chunks(head_width));
    heads.any(|head| rms(head) > LARGEST_BIAS) || norm.as_ref().is_some_and(is_uneven)
}
