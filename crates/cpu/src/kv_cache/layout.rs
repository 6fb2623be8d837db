//! The precision of each layer's keys and values, and where its pages are in a block.

use crate::kernels::attention::Precision;
use crate::weights::Weights;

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
        for precision in weights.layers.iter().map(|layer| layer.precision) {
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
