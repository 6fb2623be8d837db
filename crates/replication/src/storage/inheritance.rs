//! What a replica starts with if its disk has an earlier format.
//!
//! Raft never runs on an inherited log, and nothing is written beside it until every voter runs this
//! release. The most advanced then founds a new ledger from it, as after a forced recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use bytes::Bytes;
use openraft::Membership;
use protocol::AnchorId;
use protocol::cluster::LedgerId;

use super::disk::Disk;
use super::log_file::Header;
use super::snapshot_file::SnapshotFile;
use crate::Error;
use crate::ancestry::Ancestry;
use crate::membership::policy::Member;
use crate::raft::{Ballot, LogId, Members, SnapshotMeta};

/// A reader of earlier disk formats.
pub trait OldFormats: Debug + Send + Sync {
    /// Reads a disk without writing to it. `None` if it has no log of an earlier format.
    fn read(&self, disk: &dyn Disk) -> Result<Option<Inheritance>, Error>;
}

/// What a log of an earlier format held.
#[derive(Clone)]
pub struct Inheritance {
    /// Its ledger.
    pub ledger: LedgerId,
    /// Its last list of members. Each has the version of the machine under which `state` is encoded.
    pub members: BTreeMap<AnchorId, Member>,
    /// Those of them that vote.
    pub voters: BTreeSet<AnchorId>,
    /// The entry that holds that list.
    pub members_entry: EntryId,
    /// Its last entry.
    pub last: EntryId,
    /// The highest term that its replica has heard of.
    pub term: u64,
    /// It is known to lack entries that its replica may have acknowledged, so it counts as a lost disk.
    pub is_cut_back: bool,
    /// The machine's encoded snapshot, after all its entries.
    pub state: Vec<u8>,
    /// All its files. They are deleted once the new ledger has committed.
    pub files: Vec<String>,
}

/// Identifies an entry of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryId {
    /// The term in which it was written.
    pub term: u64,
    /// The leader that wrote it.
    pub leader: AnchorId,
    /// Its place in the log.
    pub index: u64,
}

impl EntryId {
    fn log_id(self) -> LogId {
        LogId::new(Ballot { term: self.term, node_id: self.leader }, self.index)
    }
}

/// The part of an inheritance that a log's header has no place for.
#[derive(Clone)]
pub(super) struct Inherited {
    pub(super) state: Bytes,
    pub(super) files: Vec<String>,
}

impl Inheritance {
    /// The header of a log whose snapshot would be the inherited state.
    pub(super) fn into_parts(self) -> Result<(Header, Inherited), Error> {
        let members = Membership::new(vec![self.voters], self.members);
        let members = members.map_err(|error| Error::Unreadable(error.to_string()))?;
        let last_membership = Members::new(Some(self.members_entry.log_id()), members);
        let start = self.last.log_id();
        let meta = SnapshotMeta { last_log_id: Some(start), last_membership };
        let header = Header {
            ancestry: Some(Ancestry { id: self.ledger, start, ancestors: Default::default() }),
            ballot: Some(Ballot { term: self.term.max(self.last.term), ..start.leader_id }),
            snapshot: Some(SnapshotFile::of(meta, &self.state)),
            is_cut_back: self.is_cut_back,
            ..Header::default()
        };
        Ok((header, Inherited { state: self.state.into(), files: self.files }))
    }
}
