//! A replica's pledges to foundings. Each is the name of an empty file, so it holds whichever log is in
//! use, and can be made beside a log of an earlier format.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use protocol::AnchorId;
use serde::{Deserialize, Serialize};

use super::disk::{Disk, on_disk};
use crate::lock;

const PREFIX: &str = "pledge-";

/// A promise to vote in no ledger but the one that `source` is founding, unless it gives up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Pledge {
    pub(crate) source: AnchorId,
    pub(crate) generation: u64,
}

impl Pledge {
    fn name(self) -> String {
        format!("{PREFIX}{}-{:016x}", self.source.0, self.generation)
    }

    fn parse(name: &str) -> Option<Self> {
        let (source, generation) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let generation = u64::from_str_radix(generation, 16).ok()?;
        Some(Self { source: AnchorId(source.parse().ok()?), generation })
    }
}

pub(crate) struct Pledges {
    disk: Arc<dyn Disk>,
    given: Mutex<BTreeSet<Pledge>>,
}

impl Pledges {
    pub(crate) async fn read(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = on_disk(&disk, |disk| disk.list()).await?;
        let given = Mutex::new(names.iter().filter_map(|name| Pledge::parse(name)).collect());
        Ok(Self { disk, given })
    }

    pub(crate) fn given(&self) -> BTreeSet<Pledge> {
        lock(&self.given).clone()
    }

    /// Returns whether the pledge is new, once it is durable.
    pub(crate) async fn add(&self, pledge: Pledge) -> io::Result<bool> {
        if !self.given().contains(&pledge) {
            on_disk(&self.disk, move |disk| disk.open(&pledge.name()).map(drop)).await?;
        }
        Ok(lock(&self.given).insert(pledge))
    }

    pub(crate) async fn clear(&self) -> io::Result<()> {
        for pledge in self.given() {
            if lock(&self.given).remove(&pledge) {
                on_disk(&self.disk, move |disk| disk.remove(&pledge.name())).await?;
            }
        }
        Ok(())
    }
}
