//! What replicas say to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use model::Fingerprint;
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, Membership};
use protocol::cluster::{LedgerId, MembershipId};
use protocol::{Address, AnchorId, ClusterId, Site};
use serde::{Deserialize, Serialize};

use crate::ancestry::{Ancestry, LogSummary};
use crate::checkpoints::Confirmation;
use crate::extensions::Extensions;
use crate::machine::Digest;
use crate::membership::policy::Member;
use crate::raft::{Ballot, Command, LogId, SnapshotMeta, Types, Vote};
use crate::rpc::credentials::{Claim, Credentials};
use crate::storage::pledges::Pledge;

/// The most calls that one link has unanswered. It covers seconds of a slow disk under full load.
pub(crate) const MAX_CALLS: usize = 16_384;
/// From this version of a link, neither end needs to be able to dial the other back.
pub(super) const FIRST_ONE_WAY_LINK: u8 = 17;

#[derive(Serialize, Deserialize)]
pub(crate) struct Call {
    pub(crate) number: u64,
    /// The replica that the call is meant for. The receiver checks it, so that two host names for
    /// one address cannot make one replica count twice.
    pub(crate) to: AnchorId,
    /// `None` for a witness.
    pub(crate) model: Option<Fingerprint>,
    pub(crate) ledger: Option<LedgerId>,
    /// Who calls, and where it listens. A replica says so in its first call on a link.
    pub(crate) from: Option<(AnchorId, Address)>,
    pub(crate) request: Request,
}

/// The answer to one call. Answers are sent as they are ready, in any order, so that none waits
/// behind one that needs the disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(crate) number: u64,
    /// None if the call was refused or failed.
    pub(crate) reply: Option<Reply>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a [`Report`]. It is answered even if the caller has another model or cluster.
    Report,
    /// Asks for a [`Report`], for a caller that knows the address but not which replica is there.
    Introduction,
    /// An order for the run that has this `boot_id`. It too is answered whatever the caller's model
    /// and cluster.
    Order(u64, Box<Order>),
    Register(Registration),
    /// Asks for a replica to be removed, if the membership is still the one at this entry.
    Remove(AnchorId, Option<LogId>),
    /// Calls off a removal.
    Keep(AnchorId),
    /// Asks for nothing. Only a replica that takes part in the caller's ledger answers.
    Probe,
    /// Asks whether the receiver too has stopped hearing this voter.
    Silence(AnchorId),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The next piece of a snapshot.
    Chunk(Bytes),
    /// The pieces sent on this link are a whole snapshot, whose confirmed digest this is.
    Install(Vote, SnapshotMeta, Digest),
    Propose(Command),
    /// Asks the leader for an index that covers all that is committed.
    ReadIndex,
    /// Asks the leader how many entries it has applied.
    Ping,
    /// Asks for the digest of the state at a checkpoint.
    Digest(u64),
    /// Asks for the newest version of the machine that the receiver can run.
    NewestVersion,
    /// Asks for a replica's description of itself to be recorded.
    Describe(AnchorId, Description),
    /// Asks the leader to commit an entry that changes nothing.
    ProposeBlank,
    /// As `ReadIndex`, from a replica that had this ballot after its read began.
    SecondedRead(AnchorId, Ballot),
    /// Is answered only by a voter that could take over from the caller, which leads.
    CouldLead,
    /// Asks a witness that leads to make this anchor, which has this model, its deputy.
    Deputize(AnchorId, Fingerprint),
    /// Is answered only by a replica that has no leader.
    LogEnd,
    Fetch(Fetch),
    /// Supports the calls that follow it on this link. It gets no answer.
    Credentials(Box<Credentials>),
    /// Is answered only by a voter that is connected to a quorum without this replica.
    QuorumWithout(AnchorId),
    /// Is the last call on its link, and gets a series of [`Reply::Pulled`]. Release 0.3 hangs up instead.
    Pull(Pull),
    /// As `Report`, with the caller's own, since the receiver may be unable to ask for that.
    SwapReports(Box<Report>),
    /// From the leader to a replica that does not call it, and so cannot ask for digests.
    Confirmed(Confirmation),
    /// Proposes a command that was dropped from this index of a log, unless the machine says that it is too late.
    Repeat(Command, u64),
}

impl Request {
    /// The form of this request for a link of `version`, if it has one.
    pub(super) fn on_link(self, version: u8) -> Option<Self> {
        match self {
            Self::SwapReports(_) if version < FIRST_ONE_WAY_LINK => Some(Self::Report),
            Self::Confirmed(_) | Self::Repeat(..) if version < FIRST_ONE_WAY_LINK => None,
            request => Some(request),
        }
    }

    /// What the caller's credentials must support, if this request needs any.
    pub(super) fn claim(&self) -> Option<Claim> {
        match self {
            Self::Append(append) => Some(Claim::Lead(append.vote.leader_id)),
            Self::Install(vote, ..) => Some(Claim::Lead(vote.leader_id)),
            Self::PreVote(request) => Some(Claim::PreVote(request.vote.leader_id)),
            Self::Vote(request) => Some(Claim::Vote(request.vote.leader_id)),
            Self::Fetch(fetch) => Some(Claim::Copy(fetch.vote.leader_id)),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Report(Box<Report>),
    Registered(Registered),
    Removing(Removal),
    /// Whether the replica stays.
    Kept(bool),
    /// `None` if it hears that voter.
    Silence(Option<Silence>),
    Voted(VoteResponse<Types>),
    Appended(Result<Option<LogId>, Rejection>),
    LeaderTransferred(TransferLeaderResponse<Types>),
    Received,
    Applied(u64),
    Digest(Digest),
    NewestVersion(u32),
    Installed(SnapshotResponse<Types>),
    /// The entry at `index` is committed. A read index has an empty outcome.
    Committed {
        index: u64,
        outcome: Bytes,
    },
    LogEnd(LogEnd),
    Fetched(Box<AppendEntriesRequest<Types>>),
    /// One of the requests with which a leader would send a snapshot.
    Pulled(Box<Request>),
    /// The entries that a `Fetch` asks for are gone, so the asker must pull the snapshot.
    Compacted,
}

/// What a replica that has no leader tells a voter that might copy its log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub(crate) ballot: Option<Ballot>,
    pub(crate) last: Option<LogId>,
    /// It is still writing that ballot to its disk, so an election may be about to succeed.
    pub(crate) is_voting: bool,
}

/// Asks for the entries that the voter `by` lacks, as a leader with this `vote` would send them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub(crate) by: AnchorId,
    pub(crate) vote: Vote,
    pub(crate) last: Option<LogId>,
    /// Its entries before this index are committed, or have just been fetched.
    pub(crate) from: u64,
}

impl Fetch {
    /// Whether the asker's log is known to have `entry` of the source's.
    pub(crate) fn has(&self, entry: Option<LogId>) -> bool {
        entry == self.last || entry.next_index() <= self.from
    }
}

/// Asks for a snapshot of more entries than the member `by` has `applied`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pull {
    pub(super) by: AnchorId,
    pub(super) ballot: Option<Ballot>,
    pub(super) applied: u64,
}

/// What a replica says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) id: AnchorId,
    pub(crate) site: Site,
    /// The anchors that its settings list.
    pub(crate) anchors: BTreeMap<AnchorId, Address>,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) last_membership: Option<MembershipId>,
    pub(crate) serving: bool,
    /// It is gathering pledges, and may yet found a ledger with them.
    pub(crate) is_founding: bool,
    pub(crate) pledges: BTreeSet<Pledge>,
    /// It takes no part in its ledger until an operator has chosen that one.
    pub(crate) awaits_choice: bool,
    /// The ledger that an operator has told it to copy in place of its own.
    pub(crate) chosen: Option<LedgerId>,
    /// A random number that differs at every start, by which others can tell that it has restarted.
    pub(crate) boot_id: u64,
    /// `None` for a witness.
    pub(crate) model: Option<Fingerprint>,
    /// It serves, and the ledger records its model as the cluster's.
    pub(crate) serves_model: bool,
    pub(crate) summary: LogSummary,
    /// The log that it has set aside to copy another ledger.
    pub(crate) former: Option<LogSummary>,
    pub(crate) extensions: Extensions,
}

impl Report {
    /// The number of an empty extension, which only the report of a sound replica has.
    pub(crate) const SOUND: u32 = 40;
    /// The same for a replica that has been removed, and has erased its disk.
    pub(crate) const ERASED: u32 = 41;

    /// Whether it has rejoined and made up for all that its disk may have lacked when it started.
    pub(crate) fn is_sound(&self) -> bool {
        self.extensions.0.contains_key(&Self::SOUND)
    }

    pub(crate) fn address(&self) -> &Address {
        &self.anchors[&self.id]
    }

    pub(crate) fn is_witness(&self) -> bool {
        self.model.is_none()
    }

    /// The log that it would have after a restart.
    pub(crate) fn held(&self) -> &LogSummary {
        self.former.as_ref().filter(|_| !self.summary.is_whole()).unwrap_or(&self.summary)
    }

    /// Whether an operator has chosen the ledger of `log` for it. A choice ends its pledges, so one that it
    /// has now is for a later order.
    pub(crate) fn has_chosen(&self, log: &LogSummary) -> bool {
        let both = self.chosen.zip(log.ancestry.as_ref());
        both.is_some_and(|(chosen, its)| its.continues(chosen) || self.is_pledged_to(log))
    }

    pub(crate) fn is_pledged_to(&self, log: &LogSummary) -> bool {
        let generation = log.ledger().map(|ledger| ledger.generation);
        self.pledges.iter().any(|pledge| Some(pledge.generation) == generation)
    }
}

/// An order that changes which ledger a replica holds.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// From an operator to the source of a founding.
    Found(Founding),
    /// From that source to each other survivor.
    Pledge(Ancestry),
    /// From an operator, who keeps the ledger that the replica at this address holds, and gives up any
    /// other.
    Choose(LedgerId, Address),
    /// From that operator, beforehand: see [`pause`](crate::founding::pause). Release 0.4 does not know it.
    Pause(BTreeSet<u64>),
}

/// A ledger that is about to be founded.
#[derive(Serialize, Deserialize)]
pub(crate) struct Founding {
    pub(crate) ancestry: Ancestry,
    /// The replicas that must pledge themselves to it, each with the `boot_id` of its report.
    pub(crate) survivors: BTreeMap<AnchorId, u64>,
    pub(crate) members: Membership<AnchorId, Member>,
    /// The first command of the new ledger.
    pub(crate) command: Option<Command>,
}

impl Founding {
    /// Whether its first entries can follow this log.
    pub(crate) fn continues(&self, log: &LogSummary) -> bool {
        let start = self.ancestry.start;
        Some(start) > log.last
            && start.index == log.last.next_index() + u64::from(self.command.is_some())
    }
}

/// One voter's word that another has not answered it lately, and does not now.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Silence {
    /// It has lasted at least this long.
    pub(crate) time: Duration,
    /// The silent voter's port takes connections and holds them, so its process still exists.
    pub(crate) is_listening: bool,
    /// The silent voter has closed its links. Its port refused connections before and after a whole
    /// attempt to reach it, and it made no call meanwhile.
    pub(crate) has_ended: bool,
    /// The voter that says so would not wait for the silent one after a restart.
    pub(crate) trusts_disk: bool,
    /// The voter that says so is about to be stopped, most likely to be restarted.
    pub(crate) is_stopping: bool,
}

/// The question with which a replica that believes that it is a learner asks the leader to confirm
/// it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub(crate) id: AnchorId,
    /// Given by a replica that is new, and wants to be listed if it is not.
    pub(crate) address: Option<Address>,
    /// The index of the membership that was in force when its disk first took part, if it has.
    pub(crate) since: Option<u64>,
    pub(crate) description: Description,
}

/// What the membership records of a replica, and only that replica's settings can say.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Description {
    pub(crate) witness: bool,
    pub(crate) site: Site,
}

/// The leader's answer to a [`Registration`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Registered {
    /// It has had no vote since the entry `floor` or earlier, and that entry is committed.
    Learner {
        ballot: Ballot,
        floor: LogId,
    },
    /// It is not a member as of this index, and will be added if it records that and asks again.
    Unlisted {
        as_of: u64,
    },
    Removed,
    /// The cluster is a lone replica, or has too many replicas.
    Closed,
}

/// The answer to a request to remove a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// It is being removed, or has been.
    Ordered,
    /// Too few replicas would be left.
    TooFew,
    /// It has never been a member, so nothing keeps it from joining.
    Unknown,
}

/// Why a follower did not take entries.
#[derive(Serialize, Deserialize)]
pub(crate) enum Rejection {
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendError<Types>> for Rejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<Rejection> for AppendError<Types> {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Conflict(log_id, hint) => {
                Self::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            Rejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}
