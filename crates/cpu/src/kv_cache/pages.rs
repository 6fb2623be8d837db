//! Pages that the cache has lent out, and their checksums.

use std::ops::Range;

use protocol::integrity::verify;

use super::layout::{Layer, Layout};
use super::slabs::{BlockMut, BlockRef, Checksums};
use crate::kernels::{InstructionSet, Line, checksum, prefetch};

/// The pages of some neighbouring KV heads in one block and layer, lent out to be read.
#[derive(Clone, Copy)]
pub(crate) struct Pages<'a> {
    /// Each head's keys, and each head's values.
    pub(crate) lines: [&'a [Line]; 2],
    checksums: &'a [Checksums],
    checks: Option<InstructionSet>,
}

/// A page that is lent out to be changed.
pub(crate) struct PageMut<'a> {
    pub(super) lines: [&'a mut [Line]; 2],
    checksums: &'a mut Checksums,
    checks: Option<InstructionSet>,
}

impl<'a> Pages<'a> {
    pub(super) fn new(
        (lines, checksums): BlockRef<'a>,
        layout: &Layout,
        layer: usize,
        heads: Range<usize>,
        checks: Option<InstructionSet>,
    ) -> Self {
        let Layer { first_line, page_lines: [key_lines, value_lines], .. } = layout.layers[layer];
        let (keys, values) = lines[first_line..].split_at(layout.kv_heads * key_lines);
        let part = |lines: &'a [Line], size| &lines[heads.start * size..heads.end * size];
        let lines = [part(keys, key_lines), part(values, value_lines)];
        Self { lines, checksums: &checksums[layer * layout.kv_heads..][heads], checks }
    }

    /// Stops this node if one of the pages has gone bad.
    pub(super) fn verify(self) {
        let Some(set) = self.checks else { return };
        let [keys, values] = self.lines.map(|it| it.chunks(it.len() / self.checksums.len()));
        self.compare(keys.zip(values).map(|(keys, values)| checksums(set, [keys, values])));
    }

    /// The same, given the checksums that a reader has taken, if the cache keeps any.
    pub(crate) fn compare(self, found: impl Iterator<Item = [u64; 2]>) {
        let expected = self.checksums.iter().map(|checksums| checksums.unwrap_or_default());
        verify(self.checks.is_none() || found.eq(expected));
    }

    /// Fetches the pages' own checksums, which are stored apart from them.
    pub(crate) fn prefetch_checksums(self) {
        self.checks.inspect(|&set| prefetch(set, self.checksums));
    }
}

impl<'a> PageMut<'a> {
    /// Each block's pages of some layers, block by block.
    pub(super) fn all(
        blocks: Vec<BlockMut<'a>>,
        layout: &Layout,
        layers: Range<usize>,
        checks: Option<InstructionSet>,
    ) -> Vec<Self> {
        let mut pages = Vec::with_capacity(blocks.len() * layers.len() * layout.kv_heads);
        for (lines, checksums) in blocks {
            let mut rest = &mut lines[layout.layers[layers.start].first_line..];
            let checksums = checksums.chunks_mut(layout.kv_heads).skip(layers.start);
            for (layer, checksums) in layout.layers[layers.clone()].iter().zip(checksums) {
                let [keys, values] = layer.page_lines.map(|size| {
                    let lines = rest.split_off_mut(..layout.kv_heads * size);
                    lines.expect("a block has every layer").chunks_mut(size)
                });
                let page =
                    |((keys, values), checksums)| Self { lines: [keys, values], checksums, checks };
                pages.extend(keys.zip(values).zip(checksums).map(page));
            }
        }
        pages
    }

    /// Fetches the page for a later [`Self::edit`].
    pub(crate) fn prefetch(&self, set: InstructionSet) {
        self.lines.iter().for_each(|lines| prefetch(set, *lines));
    }

    /// Verifies the page first, so that damage never gets a checksum of its own.
    pub(crate) fn edit(&mut self, edit: impl FnOnce([&mut [Line]; 2])) {
        let [keys, values] = &mut self.lines;
        let sum = |lines: [&[Line]; 2]| self.checks.map_or([0; 2], |set| checksums(set, lines));
        match *self.checksums {
            Some(expected) => verify(sum([keys, values]) == expected),
            // Reading new memory before writing it would cost a second page fault.
            None => [&mut **keys, values].into_iter().for_each(bytemuck::fill_zeroes),
        }
        edit([keys, values]);
        *self.checksums = Some(sum([keys, values]));
    }
}

fn checksums(set: InstructionSet, page: [&[Line]; 2]) -> [u64; 2] {
    page.map(|lines| checksum(set, lines))
}
