//! Finds what another ledger lacks of an export, and divides that into parts which hold up no token or revocation.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Export;
use crate::documents::TextDigest;
use crate::encoded_len;
use crate::keys::KeysOutline;

/// A part of this size crosses a link of 4 Mbit/s in about an eighth of a second.
const PART_BYTES: usize = 64 << 10;

/// What an export holds, in at most about 25 KiB however large it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    keys: KeysOutline,
    page_revision: u64,
    texts: BTreeSet<TextDigest>,
}

impl Export {
    /// What another ledger needs in order to send only [what this lacks](Self::beyond).
    pub fn outline(&self) -> Outline {
        let texts = self.page.documents.texts().into_keys().collect();
        Outline { keys: self.keys.outline(), page_revision: self.page.revision, texts }
    }

    /// As [`since`](Self::since), for an export of which only the outline is known. It may have a few hundredths
    /// of the keys that the other has already.
    pub fn beyond(&self, other: &Outline) -> Self {
        let mut lacking = Self::of(self.keys.beyond(&other.keys));
        if self.page.revision > other.page_revision {
            lacking.page = self.page.clone();
            lacking.page.documents =
                self.page.documents.without_texts(|it| other.texts.contains(it));
        }
        lacking
    }

    /// Whether it needs no [dividing](Self::into_parts).
    pub fn is_one_part(&self) -> bool {
        encoded_len(self) <= PART_BYTES
    }

    /// Parts that have the same effect when they are imported in turn. The revocations come first. There is always
    /// a last part, and only that has the page, whose own limits keep it within the size of a command.
    pub fn into_parts(self) -> Vec<Self> {
        if self.is_one_part() {
            return vec![self];
        }
        let mut grants = Vec::from(self.keys);
        grants.sort_by_key(|grant| grant.is_in_force());
        let (mut parts, mut room) = (Vec::<Self>::new(), 0);
        for grant in grants {
            let bytes = encoded_len(&grant);
            if bytes > room {
                parts.push(Self::default());
                room = PART_BYTES;
            }
            room = room.saturating_sub(bytes);
            parts.last_mut().expect("one was begun").keys.merge([grant]);
        }
        parts.push(Self { page: self.page, ..Self::default() });
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::documents::Document;
    use crate::keys::{Grant, KeyLimits, Kind};

    fn key(number: usize) -> Grant {
        Grant::new(
            &format!("key-{number}"),
            Kind::ApiKey,
            KeyLimits::default(),
            &number.to_string(),
        )
    }

    fn with_document(mut export: Export, name: &str) -> Export {
        export.page.documents.set(name.into(), Some(Document::new(&name.repeat(1 << 20))));
        export.page.revision += 1;
        export
    }

    #[test]
    fn parts_are_short_begin_with_the_revocations_and_add_up_to_the_whole() {
        let keys = (0..5000).map(|it| if it % 3 == 0 { key(it).revoked() } else { key(it) });
        let whole = with_document(Export::of(keys), "a");
        let parts = whole.clone().into_parts();
        let (last, earlier) = parts.split_last().unwrap();
        assert_eq!(last.page, whole.page);
        assert!(earlier.iter().all(|it| encoded_len(it) < PART_BYTES + 100));
        let grants = parts.iter().map(|it| it.keys.iter().all(Grant::is_in_force));
        assert!(grants.is_sorted());
        assert_eq!(Export::combine(parts), whole);
    }

    #[test]
    fn an_outline_spares_the_texts_and_nearly_all_the_keys_that_its_export_has() {
        for count in [0, 10, 300, 20_000] {
            let earlier = with_document(Export::of((0..count).map(key)), "a");
            let mut later = earlier.clone();
            later.keys.merge([key(count), key(3).revoked()]);
            later.page.revision += 1;
            let lacking = later.beyond(&earlier.outline());
            assert!(lacking.is_one_part() && encoded_len(&later.outline()) < 8 << 10);
            let lacking = lacking.completed_from(&earlier.page).unwrap();
            assert_eq!(Export::combine([earlier, lacking]), later);
            assert_eq!(later.beyond(&later.outline()), Export::default());
        }
    }
}
