//! Adds the documents and the terms to a page's encoding, and keeps the bytes of a stored page that has neither.
//!
//! A page is inside many messages, commands and files, and all of those must carry its additions. So in place of
//! a new form of each, the page itself has several. In JSON, each addition is a field that may be absent. In a
//! binary encoding, the top bits of the revision say which of them follow the other fields.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Page;

const HAS_DOCUMENTS: u64 = 1 << 63;
const HAS_TERMS: u64 = 1 << 62;

impl Serialize for Page {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() || !self.has_additions() {
            return Page::serialize(self, serializer);
        }
        let mark = |bit, is_absent| if is_absent { 0 } else { bit };
        let marks =
            mark(HAS_DOCUMENTS, self.documents.is_empty()) | mark(HAS_TERMS, self.terms.is_empty());
        let marked = Page { revision: self.revision | marks, ..self.clone() };
        Page::serialize(&marked, serializer)
    }
}

impl<'de> Deserialize<'de> for Page {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Page::deserialize(deserializer),
            false => deserializer.deserialize_tuple(3, Binary),
        }
    }
}

struct Binary;

impl<'de> Visitor<'de> for Binary {
    type Value = Page;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a page")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Page, A::Error> {
        let cut_short = || A::Error::custom("the page is cut short");
        let (revision, name, greeting, logo, system_prompt, sampling): (u64, _, _, _, _, _) =
            parts.next_element()?.ok_or_else(cut_short)?;
        let mut page = Page { name, greeting, logo, system_prompt, sampling, ..Page::default() };
        page.revision = revision & !(HAS_DOCUMENTS | HAS_TERMS);
        if revision & HAS_DOCUMENTS != 0 {
            page.documents = parts.next_element()?.ok_or_else(cut_short)?;
        }
        if revision & HAS_TERMS != 0 {
            page.terms = parts.next_element()?.ok_or_else(cut_short)?;
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::documents::Document;
    use crate::{decode, encode};

    #[test]
    fn a_page_has_the_bytes_of_release_0_3_until_it_has_documents_or_terms() {
        let mut page = Page { revision: 3, system_prompt: "Hi".into(), ..Page::default() };
        assert_eq!(encode(&page), [3, 0, 0, 0, 2, b'H', b'i', 0, 0, 0]);
        let (open, terms) = (Some(Document::new("Open daily.")), [("".into(), "Be kind.".into())]);
        for (document, terms) in
            [(None, &terms[..0]), (open.clone(), &[]), (None, &terms), (open, &terms)]
        {
            page.terms = terms.iter().cloned().collect();
            page.documents.set("hours.txt".into(), document);
            let message = (page.clone(), 7u8);
            assert_eq!(decode::<(Page, u8)>(&encode(&message)).unwrap(), message);
        }
    }
}
