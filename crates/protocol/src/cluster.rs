//! Which ledger an anchor holds, and what keeps it from serving.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AnchorId, ClusterId};

/// Identifies one ledger. Replicas with different ids never exchange log entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LedgerId {
    /// The cluster.
    pub cluster: ClusterId,
    /// Drawn at random whenever a ledger is founded. It says nothing about which of two is later.
    pub generation: u64,
}

impl fmt::Display for LedgerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.generation)
    }
}

/// Identifies one committed list of members, by the log entry that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipId {
    /// The ledger whose log has the entry.
    pub ledger: LedgerId,
    /// The entry's term.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
    /// The generations of the ledgers that an operator's order has replaced by this one.
    #[serde(default)]
    pub replaced: Vec<u64>,
}

impl MembershipId {
    /// Whether `other` is a later list in the same ledger.
    pub fn precedes(&self, other: &Self) -> bool {
        self.ledger == other.ledger && (self.term, self.index) < (other.term, other.index)
    }

    /// Whether an operator's order has replaced `ledger` by this one.
    pub fn replaces(&self, ledger: LedgerId) -> bool {
        self.ledger.cluster == ledger.cluster && self.replaced.contains(&ledger.generation)
    }
}

/// The list of members under which an anchor serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Which list it is.
    pub id: MembershipId,
    /// The anchor has no other to ask, so it cannot know whether it is an old copy.
    pub is_lone: bool,
}

/// What an anchor is waiting for before it can serve. When anchors give different answers, the
/// later variant is closer to the root cause.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Awaited {
    /// It has no ledger, and has found no anchor that has one.
    Founding,
    /// There is a leader, but this anchor is behind it or cannot reach it.
    CatchUp,
    /// There is no leader. The list is of the voters, a majority of whom must elect one.
    Quorum(Vec<AnchorId>),
    /// It is the leader, but its entries are not being committed.
    Commit,
    /// The members have changed since the newest copy of the ledger that it can find was made.
    LaterLedger,
    /// It has restarted, and has not heard from these voters, or from these learners if most voters
    /// have lost their disks.
    Voters(Vec<AnchorId>),
    /// No voter has the ledger any more, only a learner, so an operator must force a recovery.
    Recovery,
    /// Most voters have lost their disks, and with them what they may have committed, so an operator
    /// must force a recovery.
    Consent,
    /// These anchors hold another ledger than this one, so an operator must choose between the two. If there are none,
    /// a choice has been begun, and the ledger is paused until it is finished.
    Choice(Vec<AnchorId>),
    /// The voters' copies of the ledger differ, and no majority says which is right.
    Agreement,
    /// These voters have another model than this anchor, and neither side serves.
    Model(Vec<AnchorId>),
    /// Its disk has an earlier format, which is converted once every voter runs this release. The
    /// list is of those that have yet to be heard.
    Upgrade(Vec<AnchorId>),
    /// Its secrets folder is ahead of the ledger, so an operator must force a recovery.
    Keys,
    /// A gateway has seen writes that its ledger lacks, so an operator must accept their loss. Only that
    /// gateway says this of an anchor.
    Loss,
    /// Its ledger's history no longer reaches back to the writes that a gateway has seen. Only that gateway
    /// says this of an anchor.
    ForgottenHistory,
    /// It serves from a ledger that still has the version of release 0.3. Only a gateway says this of an anchor.
    OldLedger,
}

impl Awaited {
    /// What an anchor that has no leader waits for. One that knows of no voters has yet to be sent
    /// the log, and cannot tell whether they have a quorum.
    pub fn leader_among(voters: impl IntoIterator<Item = AnchorId>) -> Self {
        let voters = Vec::from_iter(voters);
        if voters.is_empty() { Self::CatchUp } else { Self::Quorum(voters) }
    }
}

impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sentence = match self {
            Self::Founding => "waiting for a ledger to join; if this is a new cluster, run \
                `draftmesh anchors found`, and if this machine was retired, switch it off"
                .into(),
            Self::CatchUp => "waiting to catch up with the leader, or to reach its port".into(),
            Self::Quorum(voters) => format!(
                "waiting for {} of the voters ({}) to reach each other; if they are lost for \
                 good, run `draftmesh anchors recover`",
                voters.len() / 2 + 1,
                names(voters)
            ),
            Self::Commit => "waiting for a majority of the voters' disks to sync".into(),
            Self::LaterLedger => "waiting for a later copy of the ledger, since the members have \
                changed since this one; if this machine was retired, switch it off, and if every \
                later copy is lost, run `draftmesh anchors recover`"
                .into(),
            Self::Voters(missing) => format!(
                "waiting to hear from {}, as an anchor that has restarted must; bring it back, \
                 or if it is lost run `draftmesh anchors recover`",
                names(missing)
            ),
            Self::Recovery => "waiting for `draftmesh anchors recover`, since every voter has \
                lost its disk and another anchor still has a copy"
                .into(),
            Self::Consent => "too many voters have lost their disks or have yet to copy the \
                ledger, so the copy that is left may be out of date; if this machine was retired, \
                switch it off, and otherwise run `draftmesh anchors recover`"
                .into(),
            Self::Choice(rivals) if rivals.is_empty() => "no client is served until `draftmesh \
                anchors choose` has finished; if it was interrupted, run it again. If no one has run \
                it, an anchor's later disk has shown that the ledger was rolled back, so put the \
                other later disks back, or run it with the number of this anchor"
                .into(),
            Self::Choice(rivals) => format!(
                "the ledger has split: this anchor and {} may each have committed what the other \
                 lacks, so both keep their disks; run `draftmesh anchors choose` with the number \
                 of an anchor whose ledger you want to keep, usually one that serves",
                names(rivals)
            ),
            Self::Agreement => "the voters' copies of the ledger differ and none has a majority; \
                if this lasts, start a third anchor, or mend or stop the one that you suspect"
                .into(),
            Self::Model(others) => format!(
                "waiting for the anchors to have one model, since some differ from {}; either \
                 side may be right, so restart those that were given the wrong --model",
                names(others)
            ),
            Self::Upgrade(missing) if missing.is_empty() => {
                "waiting for the ledger to be converted to this release's format".into()
            }
            Self::Upgrade(missing) => format!(
                "this upgrade cannot be rolled, so nothing has been changed yet; waiting for {} to \
                 run this release too. Restart every server with it, or go back to the old release \
                 here. If a server is lost, run `draftmesh anchors recover`",
                names(missing)
            ),
            Self::Keys => "this server's secrets folder has changes of the keys or the page that \
                the ledger lacks, so the ledger is an old copy; run `draftmesh anchors recover`, \
                which brings them back, as `draftmesh anchors choose` does if another anchor serves, \
                or give them up by deleting keys.json there and restarting the anchor"
                .into(),
            Self::ForgottenHistory => "this gateway has missed too many elections and starts of \
                anchors, and cannot tell whether the ledger still has the writes that it has seen; \
                if no anchor was restored from an old copy meanwhile, restart this gateway, and \
                otherwise bring back the later copy or run `draftmesh anchors choose`"
                .into(),
            Self::OldLedger => "the ledger still has the version of release 0.3, and this \
                gateway cannot serve from it; stop every server, and start them all with this \
                release, as docs/upgrading.md says"
                .into(),
            Self::Loss => "the ledger lacks confirmed writes that this gateway has seen, so it is \
                an old copy; bring back the later one, or accept the loss by running `draftmesh \
                anchors choose` with the number of an anchor"
                .into(),
        };
        formatter.write_str(&sentence)
    }
}

/// Lists the names of anchors or cells, for use in a message.
pub fn names(ids: &[impl ToString]) -> String {
    Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ")
}
