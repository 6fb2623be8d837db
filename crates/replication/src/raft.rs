//! openraft's types and timing, as this crate uses them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::type_config::alias;
use openraft::{Config, Instant as _, RaftMetrics, SnapshotPolicy, TokioInstant, TokioRuntime};
use protocol::AnchorId;
use tokio::time::Instant;

pub(crate) use crate::command::Command;
use crate::machine::{Digest, FrozenState};
use crate::membership::policy::Member;

/// How long a follower waits for a silent leader, and how long a leader goes on without hearing
/// from a quorum. Like every timeout, it is stretched by the node's recent [`link::Delays`].
pub(crate) const LEASE: Duration = Duration::from_millis(300);
/// openraft's own lease, which `elections` ends early. A leader takes no proposal while its latest
/// acknowledgement is older, so this is as long as a commit may take in a cluster that serves.
const LONGEST_LEASE: Duration = Duration::from_secs(3);
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(30);
/// How often leases are checked, since no event announces that one has run out.
pub(crate) const TICK: Duration = Duration::from_millis(10);
/// A replica further behind than this many entries is catching up, not following.
pub(crate) const MAX_LAG: u64 = 2_000;
/// The candidate in the ballots under which logs are copied: see `elections::longer_logs`.
pub(crate) const NO_ONE: AnchorId = AnchorId(u32::MAX);

/// Draws its randomness from a seed that each task inherits from the one that spawned it.
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types: D = Command, R = Bytes, NodeId = AnchorId, Node = Member, AsyncRuntime = Runtime
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Members = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotData>;
pub(crate) type Vote = alias::VoteOf<Types>;
/// A Raft term and the candidate voted for in it. Ballots are totally ordered, and a replica's
/// ballot never goes down.
pub(crate) type Ballot = alias::LeaderIdOf<Types>;

/// The data of a snapshot, as it passes through Raft, with the digest that was confirmed for it.
pub(crate) enum SnapshotData {
    /// This replica's, which is encoded once a follower is ready to receive it.
    Own(FrozenState, Digest),
    /// Sent by the leader.
    Received(Written, Digest),
}

/// A snapshot's file that has been written and synced.
#[derive(Clone)]
pub(crate) struct Written {
    pub(crate) name: String,
    pub(crate) length: u64,
    pub(crate) digest: Digest,
}

/// A moment in Raft's metrics, which openraft offers no way to unwrap.
pub(crate) fn instant(at: &TokioInstant) -> Instant {
    let age = at.elapsed();
    Instant::now() - age
}

/// Whether Raft follows this vote only in order to copy a log, and so has no leader.
pub(crate) fn is_for_copying(vote: &Vote) -> bool {
    vote.leader_id.node_id == NO_ONE
}

/// The last entry that a replica is known to have stored for this leader.
pub(crate) fn last_held(metrics: &RaftMetrics<Types>, id: AnchorId) -> Option<LogId> {
    *metrics.replication.as_ref()?.get(&id)?
}

pub(crate) fn config() -> Arc<Config> {
    let config = Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: LEASE.as_millis() as u64 / 2,
        election_timeout_max: LONGEST_LEASE.as_millis() as u64,
        // `rejoin` and `elections` say when this replica may campaign.
        enable_elect: false,
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        // A follower may come back with less than it acknowledged; `rejoin` makes that safe.
        allow_log_reversion: Some(true),
        backoff: Some("10ms 20ms 40ms ...100ms".into()),
        // Snapshots are normally taken on a timer. This limit bounds the log when commands come
        // very fast.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(100_000),
        // `purging` says when entries leave memory.
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 600_000,
        ..Config::default()
    };
    Arc::new(config.validate().expect("these constants are valid"))
}
