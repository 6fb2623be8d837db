//! Adds the documents to a page's encoding, which release 0.3 must be able to read while there are none.
//!
//! A page is inside many messages, commands and files, and all of those must carry its documents. So in place of
//! a new form of each, the page itself has two. In JSON, `documents` is a field that may be absent. In a binary
//! encoding, the top bit of the revision says that the documents follow the other fields.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Page;
use crate::documents::Documents;

const HAS_DOCUMENTS: u64 = 1 << 63;

impl Serialize for Page {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() || self.documents.is_empty() {
            return Page::serialize(self, serializer);
        }
        let marked = Page { revision: self.revision | HAS_DOCUMENTS, ..self.clone() };
        Page::serialize(&marked, serializer)
    }
}

impl<'de> Deserialize<'de> for Page {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Page::deserialize(deserializer),
            false => deserializer.deserialize_tuple(2, Binary),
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
        let documents = match revision & HAS_DOCUMENTS {
            0 => Documents::default(),
            _ => parts.next_element()?.ok_or_else(cut_short)?,
        };
        let revision = revision & !HAS_DOCUMENTS;
        Ok(Page { revision, name, greeting, logo, system_prompt, sampling, documents })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::documents::Document;
    use crate::{decode, encode};

    #[test]
    fn a_page_has_the_bytes_of_release_0_3_until_it_has_documents() {
        let mut page = Page { revision: 3, system_prompt: "Hi".into(), ..Page::default() };
        assert_eq!(encode(&page), [3, 0, 0, 0, 2, b'H', b'i', 0, 0, 0]);
        for document in [None, Some(Document::new("Open daily."))] {
            page.documents.set("hours.txt".into(), document);
            let message = (page.clone(), 7u8);
            assert_eq!(decode::<(Page, u8)>(&encode(&message)).unwrap(), message);
        }
    }
}
