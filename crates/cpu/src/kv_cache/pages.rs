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

/// The same, lent out to be changed as well.
pub(crate) struct PagesMut<'a> {
    lines: [&'a mut [Line]; 2],
    checksums: &'a mut [Checksums],
    page_lines: [usize; 2],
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
        let Layer {
            kv_heads, first_line, first_page, page_lines: [key_lines, value_lines], ..
        } = layout.layers[layer];
        let (keys, values) = lines[first_line..].split_at(kv_heads * key_lines);
        let part = |lines: &'a [Line], size| &lines[heads.start * size..heads.end * size];
        let lines = [part(keys, key_lines), part(values, value_lines)];
        Self { lines, checksums: &checksums[first_page..][heads], checks }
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
        self.checks.inspect(|_| prefetch(self.checksums));
    }
}

impl<'a> PagesMut<'a> {
    /// All of a block's pages in each of some layers.
    pub(super) fn of_layers(
        (lines, checksums): BlockMut<'a>,
        layout: &Layout,
        layers: Range<usize>,
        checks: Option<InstructionSet>,
    ) -> impl Iterator<Item = Self> {
        let Layer { first_line, first_page, .. } = layout.layers[layers.start];
        let (mut rest, mut checksums) = (&mut lines[first_line..], &mut checksums[first_page..]);
        layout.layers[layers].iter().map(move |&Layer { kv_heads, page_lines, .. }| {
            let checksums = checksums.split_off_mut(..kv_heads).expect("a block has every layer");
            let lines = page_lines.map(|size| {
                rest.split_off_mut(..kv_heads * size).expect("a block has every layer")
            });
            Self { lines, checksums, page_lines, checks }
        })
    }

    pub(crate) fn each(self) -> impl Iterator<Item = PageMut<'a>> {
        let Self { lines: [keys, values], checksums, page_lines, checks } = self;
        let lines = keys.chunks_mut(page_lines[0]).zip(values.chunks_mut(page_lines[1]));
        lines.zip(checksums).map(move |(lines, checksums)| PageMut {
            lines: lines.into(),
            checksums,
            checks,
        })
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
        let pages = |block| PagesMut::of_layers(block, layout, layers.clone(), checks);
        blocks.into_iter().flat_map(pages).flat_map(PagesMut::each).collect()
    }

    /// Fetches the page for a later [`Self::edit`].
    pub(crate) fn prefetch(&self) {
        self.lines.iter().for_each(|lines| prefetch(*lines));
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
