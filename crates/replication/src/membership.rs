//! Who belongs to the cluster, who votes, and how a replica takes part again after a restart.
//!
//! `spread` says who should vote, `policy` says which change comes next, and `controller` has the leader bring that about. `rejoin` adds a
//! rule that Raft lacks, by which a replica that cannot trust its disk may vote again. `lost_disks`
//! keeps it from serving again after it was retired and erased. `requests` answers those who ask to
//! join or to leave, `removals` remembers who has left, and `silence` decides when a voter is gone. `handover` passes the leadership on,
//! `deputy` covers for a witness that cannot, and `description` has the log record what a replica says of itself.
//! `last_copies` says whether a replica may give up its disk.

pub(crate) mod appointment;
pub(crate) mod controller;
pub(crate) mod departure;
pub(crate) mod deputy;
pub(crate) mod description;
mod floor;
pub(crate) mod handover;
pub(crate) mod hearing;
mod last_copies;
pub(crate) mod lost_disks;
pub(crate) mod lost_writes;
mod offers;
mod other_copies;
pub(crate) mod policy;
pub(crate) mod rejoin;
pub(crate) mod removals;
pub(crate) mod requests;
pub(crate) mod rollbacks;
pub(crate) mod service_mark;
pub(crate) mod silence;
pub(crate) mod spread;
pub(crate) mod standing;
mod survey;
