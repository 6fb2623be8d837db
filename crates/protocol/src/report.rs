//! What an anchor tells an operator about itself. It holds no text, and names no stream or patron.

mod counts;

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::counts::{Count, Counts};
use crate::cells::lost_keys::LostKeys;
use crate::cluster::Awaited;
use crate::drafting::DrafterId;
use crate::site::Site;
use crate::{Address, AnchorId, CellId, JoinTokenId, Privacy};

/// The most peers of one [`PeerState`] that a report lists. The rest are only counted.
pub const LISTED_OF_EACH_STATE: usize = 25;

/// One anchor's status report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Which anchor.
    pub anchor: AnchorId,
    /// It is in touch with a quorum, and has caught up.
    pub serving: bool,
    /// The ledger, as its replica has it.
    pub ledger: LedgerReport,
    /// Its streams, passes and peers.
    pub work: WorkReport,
    /// How long it has run.
    pub uptime: Duration,
    /// The SIMD instructions that its model runs with, if that is a real one.
    pub instructions: Option<String>,
    /// The least privacy that it gives a stream.
    pub privacy: Privacy,
    /// The latest report of each gateway, and how long ago that came.
    pub gateways: Vec<(Duration, GatewayReport)>,
    /// From a node of a directory: the cells that it must read before it answers a gateway.
    pub unread_cells: Vec<CellId>,
    /// From such a node too. It travels in the [`Supplement`].
    #[serde(skip)]
    pub lost_keys: LostKeys,
}

/// The parts of a [`Report`] that its encoding leaves out, and that are sent ahead of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Supplement {
    drains: u32,
    /// One for each of the report's gateways.
    processes: Vec<Option<u64>>,
    lost_keys: LostKeys,
}

impl Supplement {
    /// What encoding `report` would lose.
    pub fn of(report: &Report) -> Self {
        let processes = report.gateways.iter().map(|(_, gateway)| gateway.process).collect();
        Self { drains: report.ledger.drains, processes, lost_keys: report.lost_keys.clone() }
    }

    /// Puts that back.
    pub fn add_to(self, report: &mut Report) {
        report.ledger.drains = self.drains;
        report.lost_keys = self.lost_keys;
        for ((_, gateway), process) in report.gateways.iter_mut().zip(self.processes) {
            gateway.process = process;
        }
    }
}

/// One gateway's status report, which anchors pass on to the other gateways.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// Its host and port.
    pub name: String,
    /// A random number that tells its process from others of that name. It travels apart from the rest,
    /// and is known only while the gateway has a link of version 15 to the anchor that passes this on.
    #[serde(skip)]
    pub process: Option<u64>,
    /// How long it has run.
    pub uptime: Duration,
    /// Clients that are connected.
    pub connections: u32,
    /// Streams that they are reading.
    pub streams: u32,
    /// Its counts of requests and tokens since it started.
    pub counts: Counts,
    /// The name of its embedding model and a digest of that model's files, once it has loaded one.
    pub embedding_model: Option<(String, [u8; 32])>,
}

/// What one join token's terminals do at one anchor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JoinTokenUse {
    /// How many are connected.
    pub peers: u32,
    /// How many times any of them was sent a chat, since the anchor started.
    pub chats_read: u64,
    /// Their draft tokens that were accepted, since the anchor started.
    pub accepted_tokens: u64,
}

/// The ledger, as one replica has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LedgerReport {
    /// Who leads, if a leader has just been heard from.
    pub leader: Option<AnchorId>,
    /// Grows with every election.
    pub term: u64,
    /// What keeps the replica from serving, if anything does.
    pub awaited: Option<Awaited>,
    /// Every anchor of the cluster, dead or alive.
    pub anchors: Vec<Listed>,
    /// Its witnesses, which are not among those.
    pub witnesses: Vec<Witness>,
    /// Streams running on any anchor.
    pub running_streams: u32,
    /// Ended streams that are kept for a resume.
    pub kept_streams: u32,
    /// The cache that running streams have reserved.
    pub reserved_tokens: u64,
    /// The most that they may reserve.
    pub capacity_tokens: u64,
    /// How often this anchor has been drained since it joined. It travels in the [`Supplement`].
    #[serde(skip)]
    pub drains: u32,
}

/// An anchor, as the ledger lists it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// Which.
    pub id: AnchorId,
    /// Where the others reach it.
    pub address: Address,
    /// The site that it is on.
    pub site: Site,
    /// Whether it counts towards a quorum.
    pub voter: bool,
    /// The operator wants it to have no streams and no peers.
    pub draining: bool,
    /// How many times as long as the fastest anchor's its passes take, if it may be given streams.
    pub slowness: Option<f64>,
}

/// A member that keeps the ledger and has no model.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// Which.
    pub id: AnchorId,
    /// Where the anchors reach it.
    pub address: Address,
    /// The site that it is on.
    pub site: Site,
    /// Whether it counts towards a quorum.
    pub voter: bool,
    /// It has answered in the last few seconds.
    pub answering: bool,
}

/// What an anchor's pass loop is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkReport {
    /// Streams in its cache.
    pub running_streams: u32,
    /// Streams that wait for room there.
    pub waiting_streams: u32,
    /// The share of its cache that is reserved.
    pub cache_usage: f64,
    /// How far back `time_use` goes, in seconds.
    pub period: f64,
    /// Where the time of its latest passes went.
    pub time_use: TimeUse,
    /// How many of its peers have each status.
    pub statuses: Vec<(PeerState, u32)>,
    /// A sample of the peers of each status, with the names that they chose. A name is untrusted
    /// text.
    pub peers: Vec<(String, PeerStats)>,
    /// Every join token that a peer has come with.
    pub join_tokens: BTreeMap<JoinTokenId, JoinTokenUse>,
    /// What its peers have gained, if that has been measured. It travels in a message of its own.
    #[serde(skip)]
    pub peers_gain: Option<PeersGain>,
}

/// How much faster an anchor's peers have made its latest replies than it would have alone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeersGain {
    /// The time per output token without them, divided by that with them.
    pub speed_up: f32,
    /// Two standard errors of that.
    pub margin: f32,
    /// How many times as long their work makes its passes.
    pub slowdown: f32,
    /// Whether it shows them chats now.
    pub verdict: PeersVerdict,
}

/// Whether an anchor expects its peers to make replies faster, and if not, why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PeersVerdict {
    /// No peer has passed its probe.
    #[default]
    NoPeers,
    /// No peer may see any running chat.
    ChatsArePrivate,
    /// They would supply too few tokens.
    TooFewOrSlow,
    /// Verifying a draft token costs nearly as much as it saves.
    DraftsTooDear,
    /// The anchor's own drafts do as well.
    OwnDraftsSuffice,
    /// Their work lengthens its passes by as much as their drafts save.
    SlowTheAnchor,
    /// They should make replies faster.
    Useful,
}

/// Where the time of some passes went, in seconds, and how many tokens they produced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeUse {
    /// Prefill.
    pub prompts: f64,
    /// What the passes would have cost with no prompts and no draft tokens in them.
    pub decoding: f64,
    /// Verifying draft tokens that were right.
    pub accepted_drafts: f64,
    /// Verifying draft tokens that were wrong.
    pub rejected_drafts: f64,
    /// Running the anchor's own draft model.
    pub own_drafts: f64,
    /// The tokens that streams got.
    pub tokens: f64,
    /// How many of those were accepted drafts from peers.
    pub tokens_drafted_by_peers: f64,
    /// How many were accepted drafts that the anchor made itself.
    pub tokens_drafted_by_anchor: f64,
    /// How long those streams waited for them, added up.
    pub waited: f64,
    /// How long they would have waited with no drafts at all, by the scheduler's estimate.
    pub waited_without_drafts: f64,
}

impl AddAssign for TimeUse {
    fn add_assign(&mut self, other: Self) {
        self.prompts += other.prompts;
        self.decoding += other.decoding;
        self.accepted_drafts += other.accepted_drafts;
        self.rejected_drafts += other.rejected_drafts;
        self.own_drafts += other.own_drafts;
        self.tokens += other.tokens;
        self.tokens_drafted_by_peers += other.tokens_drafted_by_peers;
        self.tokens_drafted_by_anchor += other.tokens_drafted_by_anchor;
        self.waited += other.waited;
        self.waited_without_drafts += other.waited_without_drafts;
    }
}

/// What an anchor has measured of a peer. None of it is reported by the peer itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerStats {
    /// How far it is trusted, and why.
    pub status: PeerState,
    /// How often its first choice is right; for a quarantined peer, as it was when quarantined.
    pub accuracy: Option<f32>,
    /// Its speed, if it has passed its probe.
    pub steps_per_second: Option<f32>,
    /// The network round trip to it, if it has passed its probe.
    pub round_trip_ms: Option<f32>,
    /// The strictest privacy level whose streams its join token lets it see.
    pub clearance: Privacy,
    /// How many times it has been quarantined, less those that have been forgiven. Each strike
    /// makes the next quarantine longer.
    pub strikes: u32,
    /// The drafter that it has used most, or its first if none has passed a probe.
    pub drafter: Option<DrafterId>,
}

/// How far a peer is trusted, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    /// Quarantined: it passed its probe, and then drafted badly at real text.
    Inaccurate,
    /// Quarantined: it had a job, and sent nothing of use in time.
    Unresponsive,
    /// Quarantined: it drafted badly in its probe.
    ProbeWrong,
    /// Quarantined: it did not keep up with its probe.
    ProbeLate,
    /// New, and in or waiting for its first probe.
    Probing,
    /// On trial: it has a job, but its stream does not depend on it.
    Shadow,
    /// It has a job, and its draft tokens enter passes.
    Drafting,
    /// Past its probe, with no job.
    Ready,
    /// Past its probe, but given no job: too few of its draft tokens would arrive in time.
    TooSlow,
}

impl PeerState {
    /// Why a peer is in this state, in words for the operator.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Inaccurate => "Passed its probe, then drafted badly for real chats",
            Self::Unresponsive => "Stopped sending drafts that could be used",
            Self::ProbeWrong => "Failed its probe: too many wrong draft tokens",
            Self::ProbeLate => "Failed its probe: no usable draft in time",
            Self::Probing => "New: sees no chat until it passes a probe",
            Self::Shadow => "It is on trial: no reply depends on it yet",
            Self::Drafting => "Its draft tokens are being accepted",
            Self::Ready => "Ready, but not needed now",
            Self::TooSlow => "Too slow for passes this short",
        }
    }
}
