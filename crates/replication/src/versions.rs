//! Which version of the machine is in force, in the manner of etcd's cluster version.
//!
//! A release can run a range of versions. Every replica applies commands and encodes snapshots under
//! the one that is in force, so releases can be swapped one replica at a time, and swapped back until
//! it is raised. It is recorded in the membership, which the log, each snapshot and each report hold.

pub(crate) mod raise;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use openraft::Membership;
use protocol::AnchorId;

use crate::Error;
use crate::membership::policy::Member;
use crate::raft::SnapshotMeta;

pub(crate) fn in_force(members: &Membership<AnchorId, Member>) -> u32 {
    members.nodes().map(|(_, member)| member.version).max().unwrap_or_default()
}

pub(crate) fn of_snapshot(meta: &SnapshotMeta) -> u32 {
    in_force(meta.last_membership.membership())
}

/// The same members, with `version` in force.
pub(crate) fn stamped(
    members: &Membership<AnchorId, Member>,
    version: u32,
) -> Membership<AnchorId, Member> {
    let nodes = members.nodes().map(|(id, member)| (*id, Member { version, ..member.clone() }));
    Membership::new(members.get_joint_config().clone(), BTreeMap::from_iter(nodes))
        .expect("the voters and the members are unchanged")
}

/// Fails if `members` belong to a ledger that this release cannot run.
pub(crate) fn check(
    supported: &RangeInclusive<u32>,
    members: &Membership<AnchorId, Member>,
) -> Result<(), Error> {
    let found = in_force(members);
    if supported.contains(&found) || members.nodes().next().is_none() {
        return Ok(());
    }
    Err(Error::OtherVersion { found, supported: supported.clone() })
}
