//! Reading a simulated disk from outside, to see what a loss of power would leave on it.

use openraft::EntryPayload;
use protocol::AnchorId;

use super::memory_disk::{DiskCopy, MemoryDisk};
use super::unread::Unread;
use super::{read, take_back_if_unfinished};
use crate::machine::{Encoded, ErasedMachine};
use crate::{Error, Extensions, Machine, versions};

/// What a log says of its cluster.
#[derive(Clone, Debug)]
pub struct Replayed {
    /// The cluster's number.
    pub cluster: u64,
    /// The term and the index of its last entry.
    pub last: Option<(u64, u64)>,
    /// The voters of its last two memberships. Only the last can be uncommitted.
    pub voters: Vec<Vec<AnchorId>>,
}

impl DiskCopy {
    /// Gives `machine` the snapshot and every logged command, whether or not it was committed.
    /// Returns what else the log says, if there is one.
    pub fn replay(&self, machine: &mut impl Machine) -> Result<Option<Replayed>, Error> {
        let disk = MemoryDisk::new();
        disk.roll_back(self);
        take_back_if_unfinished(&disk)?;
        let found = read(&disk).map_err(|unread| match unread {
            Unread::Corrupt(reason) => Error::Disk(reason),
            Unread::Failed(error) => error,
        })?;
        let Some((_file, contents, data)) = found else { return Ok(None) };
        // Make all further writes fail, which saves the time that the database would take to close
        // cleanly.
        disk.fail_after(0);
        if let Some((data, file)) = data.zip(contents.header.snapshot.as_ref()) {
            machine.thaw(&machine.decoder()(
                Encoded::InMemory(&data),
                versions::of_snapshot(&file.meta),
            )?);
        }
        let mut memberships = Vec::new();
        memberships
            .extend(contents.header.snapshot.iter().map(|it| it.meta.last_membership.membership()));
        for entry in &contents.entries {
            match &entry.payload {
                EntryPayload::Normal(command) => _ = ErasedMachine::apply(machine, &command.bytes)?,
                EntryPayload::Membership(members) => {
                    Machine::set_version(machine, versions::in_force(members));
                    memberships.push(members);
                }
                EntryPayload::Blank => {}
            }
        }
        let voters = memberships.iter().rev().take(2).map(|it| it.voter_ids().collect()).collect();
        let in_snapshot = contents.header.snapshot.as_ref().and_then(|it| it.meta.last_log_id);
        let last = contents.entries.iter().map(|entry| entry.log_id).max().max(in_snapshot);
        let last = last.map(|id| (id.leader_id.term, id.index));
        let ancestry = contents.header.ancestry.as_ref().filter(|_| !memberships.is_empty());
        Ok(ancestry.map(|ancestry| Replayed { cluster: ancestry.id.cluster.0, last, voters }))
    }
}

impl MemoryDisk {
    /// Leaves the log as release 0.2 would have written it, with no extensions in its header. No replica may
    /// be using the disk.
    pub fn remove_extensions(&self) {
        let Ok(Some((mut file, mut contents, _))) = read(self) else { panic!("it has no log") };
        contents.header.extensions = Extensions::default();
        file.commit(self, &contents.header.into()).expect("the disk works");
    }
}
