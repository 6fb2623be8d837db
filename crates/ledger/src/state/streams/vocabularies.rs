//! The token table of each vocabulary that the cluster serves, or that a reply is written in.

use std::collections::BTreeMap;

use model::Fingerprint;
use protocol::integrity::checksum;
use serde::{Deserialize, Serialize};

use crate::TokenTable;
use crate::state::checksums::Checksummed;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vocabularies(BTreeMap<[u8; 16], Vocabulary>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Vocabulary {
    /// `None` only after an upgrade from a release that kept no tables, until an anchor joins.
    table: Option<TokenTable>,
    /// How many running and ended streams are written in it.
    streams: u64,
}

impl Vocabularies {
    pub(crate) fn table(&self, vocabulary: Fingerprint) -> Option<&TokenTable> {
        self.0.get(&vocabulary.0)?.table.as_ref()
    }

    /// How many streams no anchor could deliver, if the cluster went on to serve `served`.
    pub(crate) fn unreadable_with(&self, served: Fingerprint) -> u64 {
        let others = self.0.iter().filter(|&(&name, it)| name != served.0 && it.table.is_none());
        others.map(|(_, it)| it.streams).sum()
    }

    /// Keeps `table`, unless the vocabulary already has one.
    pub(super) fn add_table(&mut self, vocabulary: Fingerprint, table: TokenTable) {
        self.0.entry(vocabulary.0).or_default().table.get_or_insert(table);
    }

    pub(super) fn add_stream(&mut self, vocabulary: Fingerprint) {
        self.0.entry(vocabulary.0).or_default().streams += 1;
    }

    pub(super) fn remove_stream(&mut self, vocabulary: Fingerprint) {
        let entry = self.0.get_mut(&vocabulary.0);
        protocol::integrity::verify(entry.is_some());
        entry.into_iter().for_each(|it| it.streams -= 1);
    }

    pub(super) fn forget_unused(&mut self, served: Fingerprint) {
        self.0.retain(|&name, it| it.streams > 0 || name == served.0);
    }
}

impl Checksummed for Vocabularies {
    fn checksum(&self) -> u64 {
        self.0.iter().fold(0, |sum, (name, Vocabulary { table, streams })| {
            checksum(&(sum, name, table.is_some(), streams))
        })
    }
}
