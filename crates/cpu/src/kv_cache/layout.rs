//! The precision of each layer's keys and values, and where its pages are in a block.

use crate::AttentionShape;
use crate::kernels::attention::Precision;

pub(super) struct Layout {
    pub(super) layers: Vec<Layer>,
    pub(super) block_lines: usize,
    pub(super) block_pages: usize,
}

/// A layer has the keys of all its pages, one for each KV head, and then their values.
#[derive(Clone, Copy)]
pub(super) struct Layer {
    pub(super) precision: Precision,
    pub(super) kv_heads: usize,
    pub(super) first_line: usize,
    pub(super) first_page: usize,
    /// The size of one page's keys, and of its values.
    pub(super) page_lines: [usize; 2],
}

impl Layout {
    pub(super) fn new(shapes: impl Iterator<Item = AttentionShape>) -> Self {
        let (mut layers, mut block_lines, mut block_pages) = (Vec::new(), 0, 0);
        for AttentionShape { precision, kv_heads, head_width, .. } in shapes {
            let page_lines = precision.page_lines(head_width);
            let (first_line, first_page) = (block_lines, block_pages);
            layers.push(Layer { precision, kv_heads, first_line, first_page, page_lines });
            block_lines += kv_heads * (page_lines[0] + page_lines[1]);
            block_pages += kv_heads;
        }
        Self { layers, block_lines, block_pages }
    }
}
