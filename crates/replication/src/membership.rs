//! Who belongs to the cluster, who votes, and how a replica takes part again after a restart.
//!
//! `spread` says how many should vote on each site, `policy` says who, and `controller` has the leader bring that about. `rejoin` adds a
//! rule that Raft lacks, by which a replica that cannot trust its disk may vote again. `lost_disks`
//! keeps it from serving again after it was retired and erased. `requests` answers those who ask to
//! join or to leave, and `silence` decides when a voter is gone. `witness` has what a replica with no
//! model does differently, and `description` has the log record what a replica says of itself.

pub(crate) mod controller;
pub(crate) mod description;
pub(crate) mod floor;
pub(crate) mod hearing;
pub(crate) mod lost_disks;
pub(crate) mod policy;
pub(crate) mod rejoin;
pub(crate) mod requests;
pub(crate) mod silence;
pub(crate) mod spread;
mod survey;
pub(crate) mod witness;
