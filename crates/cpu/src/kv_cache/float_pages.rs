//! Memory for recurrent states and for tokens' rows: numbered entries, each a fixed number of pages of floats.
//!
//! In a target model each page has a checksum, by the same rules as a page of keys and values.

use std::collections::BTreeSet;

use bytemuck::{cast_slice, cast_slice_mut};
use protocol::integrity::verify;

use super::slabs::{Checksums, Slabs};
use crate::kernels::{Line, checksum};
use crate::{Backend, Floats, InstructionSet, Threads};

pub(super) struct FloatPages {
    slabs: Slabs,
    pages: usize,
    page_groups: usize,
    /// The entries below `end` that are free. The lowest is reused first, so that the last slabs empty.
    free: BTreeSet<usize>,
    end: usize,
    checks: Checks,
    threads: Threads,
}

/// The instructions for checksums, or `None` if none are kept.
#[derive(Clone, Copy)]
struct Checks(Option<InstructionSet>);

impl Checks {
    fn sum(self, page: &[Floats]) -> Checksums {
        self.0.map(|set| [checksum(set, cast_slice(page)), 0])
    }

    fn verify(self, found: u64, expected: Checksums) {
        verify(self.0.map(|_| [found, 0]) == expected);
    }
}

/// A page that is lent out, with its checksum.
type PageMut<'a> = (&'a mut [Floats], &'a mut Checksums);

impl FloatPages {
    pub(super) fn new(backend: &Backend, pages: usize, page_groups: usize) -> Self {
        let (threads, checks) = (backend.threads, backend.verifies.then_some(backend.instructions));
        let lines = pages * page_groups * size_of::<Floats>() / size_of::<Line>();
        let (slabs, checks) = (Slabs::new(lines, pages, checks.map(|_| threads)), Checks(checks));
        Self { slabs, pages, page_groups, free: BTreeSet::new(), end: 0, checks, threads }
    }

    pub(super) fn entry_bytes(&self) -> usize {
        self.pages * self.page_groups * size_of::<Floats>()
    }

    pub(super) fn has_checksums(&self) -> bool {
        self.checks.0.is_some()
    }

    pub(super) fn count(&self) -> usize {
        self.end - self.free.len()
    }

    /// A new entry, whose pages must be written before they are read.
    pub(super) fn add(&mut self) -> usize {
        let entry = self.free.pop_first().unwrap_or(self.end);
        self.end = self.end.max(entry + 1);
        self.slabs.allocate(entry);
        entry
    }

    /// A new entry that is a copy of another, checksums included, or else has zeros.
    pub(super) fn add_copy(&mut self, original: Option<usize>) -> usize {
        let entry = self.add();
        let Some(original) = original else {
            self.overwrite(entry, |_, page| bytemuck::fill_zeroes(page));
            return entry;
        };
        let mut pages = lend(&mut self.slabs, &[entry.min(original), entry.max(original)]);
        let (lower, higher) = pages.split_at_mut(self.pages);
        let (copy, original) = if entry < original { (lower, higher) } else { (higher, lower) };
        self.threads.for_each_chunk(copy, 1, |index, copy| {
            copy[0].0.copy_from_slice(original[index].0);
            *copy[0].1 = *original[index].1;
        });
        entry
    }

    /// Erases an entry.
    pub(super) fn remove(&mut self, entry: usize) {
        self.slabs.free(entry);
        verify(self.free.insert(entry));
    }

    /// Call [`Self::verify`] after reading it.
    pub(super) fn get(&self, entry: usize, page: usize) -> &[Floats] {
        &cast_slice(self.slabs.get(entry).0)[page * self.page_groups..][..self.page_groups]
    }

    /// Stops this node if a page has gone bad.
    pub(super) fn verify(&self, entry: usize, page: usize) {
        verify(self.checks.sum(self.get(entry, page)) == self.slabs.get(entry).1[page]);
    }

    /// Has `read` use a page and return its checksum, which is verified.
    pub(super) fn read(&self, entry: usize, page: usize, read: impl FnOnce(&[Floats]) -> u64) {
        self.checks.verify(read(self.get(entry, page)), self.slabs.get(entry).1[page]);
    }

    /// Has `write` fill the same `page` of several entries, each of which comes with a number for it.
    pub(super) fn write(
        &mut self,
        mut entries: Vec<(usize, usize)>,
        page: usize,
        write: impl Fn(usize, &mut [Floats]) + Sync,
    ) {
        entries.sort_unstable();
        let (ids, numbers): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let (checks, groups) = (self.checks, self.page_groups);
        self.threads.for_each_chunk(&mut self.slabs.get_mut(&ids), 1, |index, entry| {
            let (lines, checksums) = &mut entry[0];
            let floats = &mut cast_slice_mut(lines)[page * groups..][..groups];
            write(numbers[index], floats);
            checksums[page] = checks.sum(floats);
        });
    }

    /// Has `edit` change each page of an entry, and return the checksum that it had. That is verified first,
    /// so that damage never gets a checksum of its own.
    pub(super) fn edit(&mut self, entry: usize, edit: impl Fn(usize, &mut [Floats]) -> u64 + Sync) {
        let (checks, expected) = (self.checks, self.slabs.get(entry).1.to_vec());
        self.overwrite(entry, |index, page| checks.verify(edit(index, page), expected[index]));
    }

    fn overwrite(&mut self, entry: usize, write: impl Fn(usize, &mut [Floats]) + Sync) {
        let checks = self.checks;
        self.threads.for_each_chunk(&mut lend(&mut self.slabs, &[entry]), 1, |index, page| {
            let (floats, checksum) = &mut page[0];
            write(index, floats);
            **checksum = checks.sum(floats);
        });
    }

    pub(super) fn export(&self, entry: usize, bytes: &mut [u8]) {
        self.threads.for_each_chunk(bytes, self.entry_bytes() / self.pages, |page, copy| {
            copy.copy_from_slice(cast_slice(self.get(entry, page)));
            self.verify(entry, page);
        });
    }

    /// A new entry, with what [`Self::export`] gave.
    pub(super) fn import(&mut self, bytes: &[u8]) -> usize {
        let (entry, each) = (self.add(), self.entry_bytes() / self.pages);
        self.overwrite(entry, |page, floats| {
            cast_slice_mut(floats).copy_from_slice(&bytes[page * each..][..each]);
        });
        entry
    }

    /// Flips a bit in an entry's last page.
    pub(super) fn damage(&mut self, entry: usize) {
        let (floats, _) = lend(&mut self.slabs, &[entry]).pop().expect("an entry has pages");
        cast_slice_mut::<_, u8>(floats)[0] ^= 1;
    }
}

/// All the pages of some `entries`, which ascend.
fn lend<'a>(slabs: &'a mut Slabs, entries: &[usize]) -> Vec<PageMut<'a>> {
    let pages = slabs.get_mut(entries).into_iter().flat_map(|(lines, checksums)| {
        lines.chunks_mut(lines.len() / checksums.len()).map(cast_slice_mut).zip(checksums)
    });
    pages.collect()
}
