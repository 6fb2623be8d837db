//! The part of a ledger that is kept outside it too: the keys, their revocations, and the chat page's
//! settings. It holds no patron's text.
//!
//! Every secrets folder and every backup has an [`Export`]. A ledger imports one only as it is founded.

mod parts;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::parts::Outline;
use crate::changes::ChangeCount;
use crate::cluster::LedgerId;
use crate::keys::{Grant, Grants, KeyAction};
use crate::page::Page;

/// The digest of the files that each embedding model's name means.
pub type EmbeddingDigests = BTreeMap<String, [u8; 32]>;

/// A copy of a ledger's keys and page, or what a ledger is to begin with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Export {
    /// The ledger that it was copied from, if any.
    pub ledger: Option<LedgerId>,
    /// The keys and join tokens, revoked ones included.
    pub keys: Grants,
    /// The chat page's settings.
    pub page: Page,
}

impl Export {
    /// An export of no ledger, which has only these keys.
    pub fn of(keys: impl IntoIterator<Item = Grant>) -> Self {
        Self { keys: Vec::from_iter(keys).into(), ..Self::default() }
    }

    /// How many changes it holds. Of two exports of one ledger, the later has the higher revision.
    pub fn revision(&self) -> u64 {
        self.page.revision.saturating_add(self.keys.revision())
    }

    /// Whether this holds every change that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.page.revision >= other.page.revision && self.keys.covers_all(&other.keys)
    }

    /// Only the changes that `earlier` lacks. A document whose text it has is only listed.
    pub fn since(&self, earlier: &Self) -> Self {
        let page = (self.page.revision > earlier.page.revision).then(|| Page {
            documents: self.page.documents.without_texts_of(&earlier.page.documents),
            ..self.page.clone()
        });
        Self { page: page.unwrap_or_default(), ..Self::of(self.keys.not_in(&earlier.keys)) }
    }

    /// Puts back the texts that [`since`](Self::since) left out. `None` if `present` lacks one that is needed.
    pub fn completed_from(mut self, present: &Page) -> Option<Self> {
        if self.page.revision > present.revision {
            self.page.documents = self.page.documents.with_texts_of(&present.documents)?;
        }
        Some(self)
    }

    /// Takes in the keys and revocations of `other`, and its page if that has been changed more often.
    pub fn absorb(&mut self, other: Self) {
        self.keys.absorb(&other.keys);
        if other.page.revision > self.page.revision {
            self.page = other.page;
        }
    }

    /// Only its revocations.
    pub fn revocations(&self) -> Self {
        Self::of(self.keys.revoked_but_not_in(&Grants::default()))
    }

    /// What a founding imports from `exports`: every key, every revocation, and the page that has been
    /// changed most often.
    pub fn combine(exports: impl IntoIterator<Item = Self>) -> Self {
        let mut all = Self::default();
        exports.into_iter().for_each(|export| all.absorb(export));
        all
    }
}

/// A change of keys for someone who has an anchor's certificate, and so needs no operator key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerChange {
    /// As in a [`ChangeId`](crate::changes::ChangeId).
    pub after: ChangeCount,
    /// A number that no other request has.
    pub nonce: u128,
    /// What to do.
    pub action: KeyAction,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{KeyLimits, Kind};

    fn key(name: &str) -> Grant {
        Grant::new(name, Kind::ApiKey, KeyLimits::default(), name)
    }

    #[test]
    fn an_export_covers_exactly_those_that_came_before_it() {
        let added = Export::of([key("a")]);
        let revoked = Export::of([key("a").revoked()]);
        let edited = Export { page: Page { revision: 1, ..Page::default() }, ..revoked.clone() };
        let history = [Export::default(), added, revoked, edited];
        for (revision, export) in history.iter().enumerate() {
            assert_eq!(export.revision(), revision as u64);
            for (other_revision, other) in history.iter().enumerate() {
                assert_eq!(export.covers(other), revision >= other_revision);
            }
        }
    }

    #[test]
    fn a_founding_keeps_every_key_and_revocation_in_whatever_order_it_reads_the_folders() {
        let page = Page { revision: 3, system_prompt: "Be brief.".into(), ..Page::default() };
        let one = Export { page: page.clone(), ..Export::of([key("a"), key("b")]) };
        let other = Export::of([key("a").revoked(), key("c")]);
        let expected = Export { page, ..Export::of([key("a").revoked(), key("b"), key("c")]) };
        assert_eq!(Export::combine([one.clone(), other.clone()]), expected);
        assert_eq!(Export::combine([other, one]), expected);
    }
}
