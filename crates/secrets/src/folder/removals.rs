//! A folder's record of the anchors that predate a removal.
//!
//! The ledger has the same record, but a removed server can rewrite the ledger for as long as its
//! certificate is good. This one is cleared by nothing but a revocation.

use std::collections::BTreeMap;
use std::fs;

use protocol::maintenance::Survivors;
use protocol::{Address, AnchorId};
use serde::{Deserialize, Serialize};

use super::Folder;
use crate::Error;

const SURVIVORS: &str = "survivors.json";

#[derive(Serialize, Deserialize)]
struct Record {
    /// What the ledger last said.
    latest: Survivors,
    /// Those of its anchors that were in each earlier record too.
    anchors: BTreeMap<AnchorId, Address>,
    /// The folder's generation at that time. The record lapses once that generation is revoked.
    generation: u32,
}

impl Folder {
    /// The anchors that predate every removal that has been recorded here since certificates were
    /// last revoked, if there is such a removal.
    pub fn survivors(&self) -> Option<BTreeMap<AnchorId, Address>> {
        let oldest_valid = self.generation().unwrap_or_default().oldest_valid;
        self.record().filter(|it| it.generation >= oldest_valid).map(|it| it.anchors)
    }

    /// Takes note of what the ledger says. That can only shorten a list which has not lapsed.
    pub fn note_survivors(&self, in_ledger: Option<Survivors>) -> Result<(), Error> {
        if self.record().map(|it| it.latest) == in_ledger {
            return Ok(());
        }
        let _turn = self.lock()?;
        let earlier = self.survivors();
        let Some(latest) = in_ledger else {
            if earlier.is_none() {
                fs::remove_file(self.0.join(SURVIVORS)).ok();
            }
            return Ok(());
        };
        let mut anchors = latest.anchors.clone();
        anchors.retain(|id, address| earlier.as_ref().is_none_or(|it| it.get(id) == Some(address)));
        let record = Record { latest, anchors, generation: self.generation()?.number };
        self.write(SURVIVORS, &(serde_json::to_string(&record).expect("it is plain data") + "\n"))
    }

    fn record(&self) -> Option<Record> {
        serde_json::from_str(&self.read(SURVIVORS).ok()?).ok()
    }
}
