//! What a caller says of its log before it asks for anything that could change another's. `gate` checks it.

use serde::{Deserialize, Serialize};

use crate::commits::{Commits, Outline};
use crate::raft::Ballot;

/// What a caller wants, under which ballot.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// To change the receiver's log.
    Lead(Ballot),
    PreVote(Ballot),
    Vote(Ballot),
    /// To take the receiver's log in place of its own.
    Copy(Ballot),
}

/// What a caller says of its log, in support of a claim.
#[derive(Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub(super) claim: Claim,
    pub(super) boot_id: u64,
    pub(super) commits: Commits,
    pub(super) log: Outline,
}
