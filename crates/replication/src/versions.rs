//! Which version of the machine is in force, in the manner of etcd's cluster version.
//!
//! A release can run a range of versions. Every replica applies commands and encodes snapshots under
//! the one that is in force, so releases can be swapped one replica at a time, and swapped back until
//! it is raised. It is recorded in the membership, which the log, each snapshot and each report hold.
//!
//! A release may read older versions than it serves from. It commits nothing to such a ledger until it has
//! raised it.

pub(crate) mod holdouts;
mod partners;
pub(crate) mod raise;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use openraft::Membership;
use protocol::AnchorId;
use tokio::time::Instant;

use crate::membership::policy::Member;
use crate::raft::SnapshotMeta;
use crate::rpc::messages::Report;
use crate::{Error, Extensions};

/// The number of [`Machine::OLDEST_SERVED_VERSION`](crate::Machine::OLDEST_SERVED_VERSION) among the
/// extensions of a report.
const EXTENSION: u32 = 30;
/// The same for [`Machine::VERSION`](crate::Machine::VERSION).
const NEWEST_EXTENSION: u32 = 35;
/// The same for [`Versions::offered`].
const OFFERED_EXTENSION: u32 = 50;

/// The versions of the machine that this release has.
pub(crate) struct Versions {
    pub(crate) supported: RangeInclusive<u32>,
    /// See [`Machine::OLDEST_SERVED_VERSION`](crate::Machine::OLDEST_SERVED_VERSION).
    pub(crate) oldest_served: u32,
    held_back_until: Mutex<Instant>,
}

impl Versions {
    pub(crate) fn new(supported: RangeInclusive<u32>, oldest_served: u32) -> Self {
        Self { supported, oldest_served, held_back_until: Instant::now().into() }
    }

    pub(crate) fn hold_back_for(&self, time: Duration) {
        *self.held_back_until.lock().expect("no holder panics") = Instant::now() + time;
    }

    /// The newest version to which this replica lets the ledger be raised.
    pub(crate) fn offered(&self) -> u32 {
        let is_held = Instant::now() < *self.held_back_until.lock().expect("no holder panics");
        if is_held { self.oldest_served } else { self.newest() }
    }

    pub(crate) fn newest(&self) -> u32 {
        *self.supported.end()
    }

    /// Whether `members` belong to a ledger that must be raised before this release serves from it.
    pub(crate) fn is_too_old(&self, members: &Membership<AnchorId, Member>) -> bool {
        members.nodes().next().is_some() && in_force(members) < self.oldest_served
    }

    /// Adds them to the extensions of a report.
    pub(crate) fn add_to(&self, extensions: &mut Extensions) {
        extensions.0.insert(NEWEST_EXTENSION, protocol::encode(&self.newest()));
        extensions.0.insert(OFFERED_EXTENSION, protocol::encode(&self.offered()));
        extensions.0.insert(EXTENSION, protocol::encode(&self.oldest_served));
    }
}

pub(crate) fn in_force(members: &Membership<AnchorId, Member>) -> u32 {
    members.nodes().map(|(_, member)| member.version).max().unwrap_or_default()
}

pub(crate) fn of_snapshot(meta: &SnapshotMeta) -> u32 {
    in_force(meta.last_membership.membership())
}

/// The version that a report has under `extension`, or 0 if its release does not say.
fn stated_in(report: &Report, extension: u32) -> u32 {
    report.extensions.0.get(&extension).and_then(|it| protocol::decode(it).ok()).unwrap_or(0)
}

fn oldest_served_by(report: &Report) -> u32 {
    stated_in(report, EXTENSION)
}

fn offered_by(report: &Report) -> u32 {
    stated_in(report, OFFERED_EXTENSION)
}

/// The newest version at which this replica can found a ledger.
pub(crate) fn newest_of(report: &Report) -> u32 {
    stated_in(report, NEWEST_EXTENSION)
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
