//! A directory that may have lost commits begins a new generation, which trusts none of the old claims and
//! leases, and reads every cell before it answers.

use protocol::cells::enrolment::CopyStatus;
use protocol::cluster::LedgerId;

use super::{Directory, assume_joined};

/// How many earlier generations are remembered. A cell that has missed more cannot be enrolled again.
const MOST_ANCESTORS: usize = 128;

/// Whether two generations of a directory began in the same ledger. They then share their high half, so a
/// ledger that is rolled back can recognise a generation of which it has lost all memory.
pub fn began_in_one_ledger(one: u64, other: u64) -> bool {
    one >> u32::BITS == other >> u32::BITS
}

impl Directory {
    pub(crate) fn generation(&self) -> u64 {
        self.generation
    }

    /// Every directory has generation 0 until it has begun.
    pub(in crate::state) fn replaces_another(&self) -> bool {
        self.ancestors.iter().any(|it| *it != 0)
    }

    pub(crate) fn is_rolled_back(&self) -> bool {
        *self.is_rolled_back
    }

    pub(in crate::state) fn note_rollback(&mut self) {
        *self.is_rolled_back = true;
    }

    /// Notes which ledger this is.
    pub(in crate::state) fn begin(&mut self, ledger: LedgerId, replaced: Vec<u64>, version: u32) {
        let known = self.layout.verified().directory;
        let generation = self.ledger_generation.unwrap_or(known.generation);
        if ledger != (LedgerId { generation, ..known }) {
            *self.ledger_generation = None;
            *self.awaits_acceptance = version >= 21 && replaced.contains(&generation);
            self.begin_generation(ledger, replaced, version);
        }
    }

    /// A recovery ends with an acceptance too, but the generation that it has just begun has lost nothing.
    pub(in crate::state) fn accept_loss(&mut self, nonce: u32, replaced: Vec<u64>, version: u32) {
        let known = self.layout.verified().directory;
        let generation = *self.ledger_generation.get_or_insert(known.generation) ^ u64::from(nonce);
        let is_repeat = generation == self.generation || self.ancestors.contains(&generation);
        let ends_recovery = std::mem::take(&mut *self.awaits_acceptance) && !*self.is_rolled_back;
        if !is_repeat && !ends_recovery {
            self.begin_generation(LedgerId { generation, ..known }, replaced, version);
        }
    }

    fn begin_generation(&mut self, id: LedgerId, replaced: Vec<u64>, version: u32) {
        *self.is_rolled_back = false;
        if version >= 21 && self.is_whole() {
            *self.inherited_revision = self.layout.revision;
        }
        let former = std::mem::replace(&mut self.generation, id.generation);
        replaced.into_iter().chain([former]).for_each(|it| self.add_ancestor(it));
        (self.imported, self.claims, self.leases, self.models) = Default::default();
        self.edit(|layout| {
            layout.directory = id;
            layout.revision = revision_after(layout.revision);
            layout.cells.values_mut().for_each(assume_joined);
        });
    }

    /// Lets this generation take cells over from the one that made `copy`.
    pub(super) fn replace_directory_of(&mut self, copy: &CopyStatus) {
        self.add_ancestor(copy.generation);
        self.imported.clear();
        self.edit(|layout| layout.revision = layout.revision.max(revision_after(copy.layout)));
    }

    /// Whether `copy` is from before this generation, as that of a cell which has gone back to an image is.
    /// A generation that has only just enrolled a cell, and sent it no keys, may be later whatever its revision.
    pub(super) fn is_later_than(&self, copy: &CopyStatus) -> bool {
        copy.export > 0 && revision_after(copy.layout) <= self.layout.verified().revision
    }

    pub(in crate::state) fn import_ancestors(&mut self, mut earlier: Vec<u64>) {
        earlier.retain(|&it| it != self.generation);
        self.ancestors = merge_ancestors(&earlier, &self.ancestors);
    }

    pub(super) fn add_ancestor(&mut self, generation: u64) {
        self.ancestors = merge_ancestors(&self.ancestors, &[generation]);
    }
}

/// The latest generations of both lists, oldest first.
pub(in crate::state) fn merge_ancestors(earlier: &[u64], later: &[u64]) -> Vec<u64> {
    let only_earlier = earlier.iter().filter(|it| !later.contains(it));
    let mut all = Vec::from_iter(only_earlier.chain(later).copied());
    all.split_off(all.len().saturating_sub(MOST_ANCESTORS))
}

/// A revision that the generation which made `revision` will never reach.
fn revision_after(revision: u64) -> u64 {
    (revision + 1).next_multiple_of(1 << 32)
}
