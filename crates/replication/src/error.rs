//! The errors that stop a replica.

use std::io;
use std::ops::RangeInclusive;

use protocol::{Address, AnchorId};
use tokio::sync::watch;

/// Why a replica cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The settings contradict themselves.
    #[error("{0} is not among the anchors; add it to --anchors")]
    Unlisted(AnchorId),
    /// The disk is full or failing.
    #[error(
        "the disk failed: {0}; free some space in --data or reboot, and start again; if that fails, move --data to another disk"
    )]
    Disk(String),
    /// The kernel refuses to read the ledger's files, as ext4 does after a failed sync, and no other replica serves.
    #[error(
        "the disk failed, and its ledger cannot be read: {0}; reboot, or start again once the other \
         anchors serve, so that this one copies theirs"
    )]
    ReadFailed(String),
    /// Another process has the disk.
    #[error("another anchor is using this --data folder; give each anchor its own")]
    DiskInUse,
    /// The other anchors serve the ledger's model, and this one's has a different fingerprint.
    #[error(
        "refused by the other anchors: this one has another model fingerprint; \
         give it the same model and --corpus as they have"
    )]
    OtherModel,
    /// The disk was written in another cluster.
    #[error(
        "the disk belongs to another cluster; point --data at the right folder, or at a new one"
    )]
    OtherCluster,
    /// The operator has removed this replica. Its disk has been erased.
    #[error(
        "this anchor has been removed, and has no ledger any more; to bring it back, invite it again, or start it with --join, a new --id and a new --data folder"
    )]
    Removed,
    /// A replica at another address has this one's id.
    #[error("the anchor at {0} has this --id already; choose another, or remove that anchor first")]
    Taken(Address),
    /// The cluster accepts no new replicas: it is a lone anchor, or has as many as it may.
    #[error(
        "the cluster takes no more anchors: it is a lone anchor that `draftmesh init` did not set up, or is at its largest"
    )]
    Closed,
    /// The disk was written by another release.
    #[error(
        "the disk has format {found} and this release reads format {expected}; \
         nothing has been changed, so run the release that wrote it"
    )]
    OtherFormat {
        /// The format on the disk.
        found: u32,
        /// The format of this release.
        expected: u32,
    },
    /// This release cannot run the version that is in force in the ledger.
    #[error(
        "the ledger runs version {found}, and this release runs only versions {} to {}; \
         run the release that the other anchors run, or one that has version {found}",
        supported.start(),
        supported.end()
    )]
    OtherVersion {
        /// The ledger's version.
        found: u32,
        /// This release's.
        supported: RangeInclusive<u32>,
    },
    /// The ledger is too old for this release to serve from, and these members keep it so.
    #[error(
        "this release cannot run beside release 0.3 or an earlier one, and the ledger's version is held \
         back by {}. Nothing has been changed. Stop every server, and then start them all with this \
         release; see docs/upgrading.md",
        .0.join(" and ")
    )]
    Holdouts(Vec<String>),
    /// A lone replica's disk is corrupt. It is left as it is, since no other has what it holds.
    #[error(
        "the ledger on the disk is corrupt ({0}), and no other anchor has a copy; to go on \
         without its replies, move the files of --data to a safe place. The new ledger takes the keys \
         and the chat page's settings from --secrets"
    )]
    Corrupt(String),
    /// This replica's state differs from the others'. Its files have been put in quarantine.
    #[error(
        "this anchor's copy of the ledger differed from the other anchors' at entry {index}, so it \
         takes theirs; if this recurs, check its memory and its release"
    )]
    Diverged {
        /// Where the digests were compared.
        index: u64,
    },
    /// The others were rolled back, and an operator has accepted that. The files have been put in quarantine.
    #[error("an operator has given up what only this anchor had, so it copies the others' ledger")]
    GivenUp,
    /// The others were rolled back, and lost no write by it. The files have been put in quarantine.
    #[error(
        "the other anchors were rolled back but have all of this one's writes, so it copies their ledger"
    )]
    Superseded,
    /// The voters' states differ, and no majority says which is right. The disk is kept.
    #[error(
        "the voters' copies of the ledger differ at entry {index} and none has a majority, so this \
         anchor rebuilds its own from its disk; if this recurs, check their memory and releases"
    )]
    Disputed {
        /// Where the digests were compared.
        index: u64,
    },
    /// This replica's state is not the one that its own disk leads to. The disk is kept.
    #[error(
        "this anchor's copy of the ledger differed from its own disk's at entry {index}, so it \
         rebuilds it from the disk; if this recurs, check its memory"
    )]
    Damaged {
        /// Where the digests were compared.
        index: u64,
    },
    /// The replica must found or follow another ledger, usually because an operator
    /// has forced a recovery. It must restart, since that cannot be done while Raft is running.
    #[error("the ledger has been forced to resume, or has gone on without this anchor")]
    Recovering,
    /// A command or a snapshot passed its checksum, but this release cannot decode it.
    #[error("the ledger holds records of another release ({0}); run the release that wrote them")]
    Unreadable(String),
    /// One of Raft's own invariants broke.
    #[error("replication stopped: {0}")]
    Stopped(String),
}

impl Error {
    /// Whether this error is cured by starting the replica again, with the same settings and no
    /// state kept in memory.
    pub fn needs_restart(&self) -> bool {
        self.voids_disk()
            || matches!(self, Self::Recovering | Self::Disputed { .. } | Self::Damaged { .. })
    }

    pub(crate) fn voids_disk(&self) -> bool {
        matches!(self, Self::Diverged { .. } | Self::GivenUp | Self::Superseded)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ResourceBusy => Self::DiskInUse,
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl From<protocol::Malformed> for Error {
    fn from(error: protocol::Malformed) -> Self {
        Self::Unreadable(error.to_string())
    }
}

/// Keeps a replica's first fatal error, which is the cause of any others.
#[derive(Clone, Default)]
pub(crate) struct FatalError(watch::Sender<Option<Error>>);

impl FatalError {
    /// Records a fatal error, and returns it as the `io::Error` that Raft expects.
    pub(crate) fn raise(&self, error: impl Into<Error>) -> io::Error {
        let error = error.into();
        self.0.send_modify(|first| _ = first.get_or_insert_with(|| error.clone()));
        io::Error::other(error)
    }

    pub(crate) async fn raised(&self) -> Error {
        let mut first = self.0.subscribe();
        let first = first.wait_for(Option::is_some).await.ok().and_then(|first| first.clone());
        first.expect("the sender outlives this call")
    }
}

/// No leader with a quorum answered. A command that got this answer may still be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no leader with a quorum can be reached")]
pub struct Unavailable;
