//! Keeps from Raft every message that could cost this replica, or the caller, a committed entry.
//!
//! Ahead of its first such message on a link, and again with each new ballot, the caller sends its
//! [`Credentials`]. That takes no round trip. A message that is refused looks like a lost one, so the caller
//! repeats it, with fresh credentials. A replica that keeps refusing its leader soon makes a survey, and
//! `membership::rollbacks` then says what becomes of its disk.

use std::sync::{Mutex, OnceLock};

use protocol::cluster::LedgerId;

use crate::applier::Raft;
use crate::commits::Commits;
use crate::lock;
use crate::raft::Ballot;
use crate::rpc::credentials::{Claim, Credentials};
use crate::storage::Log;

/// What the gates of all a replica's links share.
pub(crate) struct Gates {
    log: Log,
    /// The `boot_id` and the ballot of the last leader that was found to have this replica's commits.
    followed: Mutex<Option<(u64, Ballot)>>,
}

impl Gates {
    pub(crate) fn new(log: Log) -> Self {
        Self { log, followed: Mutex::default() }
    }
}

/// The check on what another replica asks over one link.
pub(super) struct Gate<'a> {
    gates: &'a Gates,
    raft: &'a OnceLock<Raft>,
    admitted: Option<Claim>,
    /// What the caller last said that it has applied, and the ledger that both had then.
    applied: Option<(LedgerId, Commits)>,
}

impl<'a> Gate<'a> {
    pub(super) fn new(gates: &'a Gates, raft: &'a OnceLock<Raft>) -> Self {
        Self { gates, raft, admitted: None, applied: None }
    }

    pub(super) fn admits(&self, claim: Option<Claim>) -> bool {
        claim.is_none_or(|claim| self.admitted == Some(claim))
    }

    pub(super) fn callers_commits(&self) -> Option<(LedgerId, Commits)> {
        self.applied.clone()
    }

    pub(super) fn examine(&mut self, caller: Credentials) {
        // Until Raft runs, the log may still be exchanged for another.
        let is_admitted = self.raft.get().is_some() && self.is_harmless(&caller);
        self.admitted = is_admitted.then_some(caller.claim);
        self.applied = self.gates.log.ledger().map(|ledger| (ledger, caller.commits));
    }

    fn is_harmless(&self, caller: &Credentials) -> bool {
        let (own, log) = self.gates.log.commits_and_outline();
        match caller.claim {
            _ if own.has_parted_from(&caller.commits) => false,
            Claim::PreVote(_) | Claim::Vote(_) => true,
            Claim::Copy(_) => log.covers(&caller.commits.entries),
            // Raft's refusal tells that leader that it has been replaced.
            Claim::Lead(ballot) if Some(ballot) < self.gates.log.ballot() => true,
            Claim::Lead(ballot) => self.may_follow(&own, caller, ballot),
        }
    }

    /// A new leader may need this replica's help to commit what it has inherited, so its log is proof enough.
    /// But entries under its own ballot may be those of an earlier run that had the same one. So it must have
    /// applied as many, and thereby show its history, unless they are known to have come from this run.
    fn may_follow(&self, own: &Commits, leader: &Credentials, ballot: Ballot) -> bool {
        let (mut followed, run) = (lock(&self.gates.followed), Some((leader.boot_id, ballot)));
        let may_be_reused =
            *followed != run && own.entries.last().is_some_and(|it| it.leader_id == ballot);
        let proven = if may_be_reused { &leader.commits.entries } else { &leader.log };
        let has_all = proven.covers(&own.entries) && !own.shows_reuse_of(ballot, &leader.log);
        if has_all {
            *followed = run;
        }
        has_all
    }
}
