//! How pages are numbered, so that one revision never names two of them.
//!
//! A ledger that has lost some changes would use their numbers again. So revisions are divided into *eras*, and a
//! restore, or the first change after an accepted loss, begins a new one. An era's number has a count of eras, so
//! that revisions go on rising, and a random mark, so that two histories which part do not begin the same era.
//! A cluster that has lost nothing stays in era 0, and counts 1, 2, 3.

use std::num::NonZeroU16;

use super::{Page, Translated};

/// The low bits of a revision count the changes within its era. The era's mark has as many. Revisions therefore stay
/// below 2^53, which JSON's numbers hold exactly, for two million eras.
const BITS: u32 = u16::BITS;

/// Tells apart the histories that may follow one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EraMark(NonZeroU16);

impl EraMark {
    /// The mark of the history that has this random `id`.
    pub fn of(id: u64) -> Self {
        Self(
            NonZeroU16::MIN.saturating_add(u16::from_le_bytes(crate::digest("draftmesh era", &id))),
        )
    }

    /// The start of an era with this mark, which comes after the era of `revision`.
    pub fn era_after(self, revision: u64) -> u64 {
        ((((revision >> (2 * BITS)) + 1) << BITS) | u64::from(self.0.get())) << BITS
    }
}

/// The revision of the page that replaces `revision`. A ledger that may have lost changes gives the `mark` of its history.
pub fn next_revision(revision: u64, mark: Option<EraMark>) -> u64 {
    let other = mark.filter(|it| it.0.get() != (revision >> BITS) as u16);
    other.map_or(revision, |mark| mark.era_after(revision)).saturating_add(1)
}

impl Page {
    /// Whether this is `other`, or was made from it. Between eras that is unknown, unless `other` was never set.
    pub fn follows(&self, other: &Self) -> bool {
        let is_unset = other.revision as u16 == 0 && other.has_settings_of(&Self::default());
        let is_later =
            self.revision >> BITS == other.revision >> BITS && self.revision > other.revision;
        is_unset || is_later || self.has_settings_of(other)
    }

    /// Whether the two differ at most in their revisions.
    pub fn has_settings_of(&self, other: &Self) -> bool {
        *self == Self { revision: self.revision, ..other.clone() }
    }

    /// Whether this has every setting and document that `other` has.
    pub fn includes(&self, other: &Self) -> bool {
        let Self { revision: _, name, greeting, logo, system_prompt, sampling, documents, terms } =
            other;
        let has_all = |own: &Translated, its: &Translated| {
            its.iter().all(|(tag, text)| own.get(tag) == Some(text))
        };
        has_all(&self.name, name)
            && has_all(&self.greeting, greeting)
            && has_all(&self.terms, terms)
            && (logo.is_empty() || *logo == self.logo)
            && (system_prompt.is_empty() || *system_prompt == self.system_prompt)
            && [Default::default(), self.sampling].contains(sampling)
            && documents.iter().all(|(name, it)| self.documents.get(name) == Some(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_histories_that_part_share_no_revision_and_neither_follows_the_other() {
        let after = |changes, mark, text: &str| {
            let revision = (0..changes).fold(3, |revision, _| next_revision(revision, mark));
            Page { revision, system_prompt: text.into(), ..Page::default() }
        };
        let marks = [None, Some(EraMark::of(1)), Some(EraMark::of(2))];
        for (one, other) in marks.into_iter().flat_map(|one| marks.map(|other| (one, other))) {
            assert_eq!(after(1, one, "").revision == after(1, other, "").revision, one == other);
            assert_eq!(after(9, one, "a").follows(&after(1, other, "b")), one == other);
            assert_eq!(after(2, one, "").revision, after(1, one, "").revision + 1);
        }
    }
}
