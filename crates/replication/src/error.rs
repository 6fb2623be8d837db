//! What can go wrong.

use protocol::AnchorId;

/// Why a replica cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The settings contradict themselves.
    #[error("{0} is not among the anchors; add it to --anchors")]
    Unlisted(AnchorId),
    /// The disk is full or failing.
    #[error("the disk failed: {0}; free some space in --data or replace the disk, and start again")]
    Disk(String),
    /// The other anchors compute differently.
    #[error(
        "refused by the other anchors: this one has another model fingerprint; \
         give it the same model and --corpus as they have"
    )]
    OtherModel,
    /// The disk was written in another cluster.
    #[error("the disk belongs to another cluster; point --data at the right folder, or empty it")]
    OtherCluster,
    /// The disk was written by another release.
    #[error(
        "the disk has format {found} and this release reads format {expected}; \
         run the release that wrote it, or empty --data"
    )]
    OtherFormat {
        /// The format on the disk.
        found: u32,
        /// The format of this release.
        expected: u32,
    },
    /// One of Raft's own invariants broke.
    #[error("replication stopped: {0}")]
    Stopped(String),
}

/// No leader with a quorum answered. A command that got this answer may still be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no leader with a quorum can be reached")]
pub struct Unavailable;
