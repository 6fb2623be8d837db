//! Reading a simulated disk from outside, to see what a loss of power would leave on it.

use openraft::EntryPayload;

use super::memory_disk::{DiskCopy, MemoryDisk};
use super::{Unread, read};
use crate::machine::ErasedMachine;
use crate::{Error, Machine};

impl DiskCopy {
    /// Gives `machine` the snapshot and every logged command, whether or not it was committed.
    /// Returns the number of the cluster whose log this is, if there is a log.
    pub fn replay(&self, machine: &mut impl Machine) -> Result<Option<u64>, Error> {
        let disk = MemoryDisk::new();
        disk.roll_back(self);
        let found = read(&disk).map_err(|unread| match unread {
            Unread::Corrupt(reason) => Error::Disk(reason),
            Unread::Failed(error) => error,
        })?;
        let Some((_file, contents, data)) = found else { return Ok(None) };
        // Spares the database the work of closing cleanly.
        disk.fail_after(0);
        if let Some(data) = &data {
            ErasedMachine::restore(machine, data)?;
        }
        for entry in &contents.entries {
            if let EntryPayload::Normal(command) = &entry.payload {
                ErasedMachine::apply(machine, &command.0)?;
            }
        }
        let is_empty = data.is_none() && contents.entries.is_empty();
        Ok(contents.header.lineage.filter(|_| !is_empty).map(|lineage| lineage.id.cluster.0))
    }
}
