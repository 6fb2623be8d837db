//! Reads what earlier releases stored, so that an upgrade loses none of it.
//!
//! `old` reads a data folder of disk format 5 or 9, and replays its whole log. `convert` turns the result
//! into today's types. `replication` then founds a new ledger from it. Nothing here changes a folder that
//! holds an old ledger.

mod convert;
mod error;
mod model_check;
mod old;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex};
use std::{fmt, io};

use protocol::cluster::LedgerId;
use protocol::export::Export;
use protocol::{AnchorId, ClusterId};
use replication::{Disk, EntryId, Inheritance, Member, OldFormats};

pub use crate::error::Error;
pub use crate::model_check::LoadedModel;
use crate::old::folder::{self, Found, Unread};
use crate::old::keys::{Grant, Grants};

/// The files in which a secrets folder held the keys. A gateway wrote the second.
pub const KEY_FILES: [&str; 2] = ["grants.json", "gateway-grants.json"];

/// Reads a data folder, for a replica that is about to start on it. `None` if it has no old ledger.
pub fn read_data(
    disk: &dyn Disk,
    model: LoadedModel<'_>,
) -> Result<Option<Arc<dyn OldFormats>>, Error> {
    let Some(inheritance) = inherit(disk, model)? else { return Ok(None) };
    Ok(Some(Arc::new(Handover(Mutex::new(Some(inheritance))))))
}

/// Whether a data folder has the ledger of an earlier release.
pub fn has_old_ledger(disk: &dyn Disk) -> Result<bool, Error> {
    Ok(matches!(find(disk)?, Found::Ledger(_)))
}

fn find(disk: &dyn Disk) -> Result<Found, Error> {
    let read = |name: &str| {
        let file = disk.open(name)?;
        let mut bytes = vec![0; file.len().map_err(io::Error::from)? as usize];
        file.read(0, &mut bytes).map_err(io::Error::from)?;
        Ok(bytes)
    };
    match folder::read(&folder::Folder { names: &disk.list()?, read: &read }) {
        Err(Unread::Format(replication::DISK_FORMAT)) => Ok(Found::NothingOld),
        found => Ok(found?),
    }
}

fn inherit(disk: &dyn Disk, model: LoadedModel<'_>) -> Result<Option<Inheritance>, Error> {
    let mut files = disk.list()?;
    files.retain(|name| folder::is_old_file(name));
    let mut old = match find(disk)? {
        Found::Ledger(ledger) => *ledger,
        Found::EmptyLog => return remove(disk, files).map(|()| None),
        Found::NothingOld => {
            // These outlast a log that was lost or damaged, and hold text that must not stay for ever.
            files.retain(|name| folder::is_history(name));
            return remove(disk, files).map(|()| None);
        }
    };
    model_check::bind_to_model(&mut old.state, model)?;
    let folder::Membership { voters, members } = old.members;
    let entry = |it: folder::EntryId| EntryId {
        term: it.term,
        leader: AnchorId(it.leader),
        index: it.index,
    };
    Ok(Some(Inheritance {
        ledger: LedgerId { cluster: ClusterId(old.cluster), generation: old.generation },
        members: members.into_iter().map(|(id, it)| (AnchorId(id), member(it))).collect(),
        voters: voters.into_iter().flatten().map(AnchorId).collect(),
        members_entry: entry(old.members_entry),
        last: entry(old.last),
        term: old.term,
        is_cut_back: !old.is_whole,
        state: convert::contents(old.state).into_snapshot(),
        files,
    }))
}

/// The earlier release needs none of these files, so this does not prevent a return to it.
fn remove(disk: &dyn Disk, files: Vec<String>) -> Result<(), Error> {
    Ok(files.iter().try_for_each(|name| disk.remove(name))?)
}

fn member(old: folder::Member) -> Member {
    let folder::Member { address, founder, consulted, ever_consulted, leaving, removals } = old;
    let removals = removals.into_iter().map(|(id, index)| (AnchorId(id), index)).collect();
    let (version, extensions) = (ledger::VERSION, Default::default());
    Member {
        address,
        founder,
        consulted,
        ever_consulted,
        leaving,
        removals,
        version,
        extensions,
        site: Default::default(),
        witness: false,
        locked: false,
    }
}

/// Gives an inheritance to the replica and keeps no copy, which would hold text after its erasure.
struct Handover(Mutex<Option<Inheritance>>);

impl OldFormats for Handover {
    fn read(&self, _: &dyn Disk) -> Result<Option<Inheritance>, replication::Error> {
        Ok(self.0.lock().expect("it is only ever taken").take())
    }
}

impl fmt::Debug for Handover {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an earlier release's ledger")
    }
}

/// The keys and revocations in a secrets folder's [`KEY_FILES`], which hold these texts. Some may have been
/// made in an outage, and be in no log.
pub fn read_keys(own: &str, gateways: &str) -> serde_json::Result<Export> {
    let mut grants: Grants = serde_json::from_str(own)?;
    grants.merge(serde_json::from_str::<Vec<Grant>>(gateways).unwrap_or_default());
    Ok(convert::export(grants))
}

/// The revocations that a command wrote in the first of those files, and that no ledger had committed.
pub fn read_pending_revocations(own: &str) -> serde_json::Result<Export> {
    let mut grants: Grants = serde_json::from_str(own)?;
    grants.0.retain(|_, grant| grant.status == old::keys::Status::Revoking);
    Ok(convert::export(grants))
}
