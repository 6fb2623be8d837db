//! The ledger's state and its leader's planner, with no replicas, no disk and no clock.
//!
//! Rehearsals, which run a cluster in virtual time, use it to place streams and peers as a real
//! cluster would.

use std::time::Duration;

use protocol::serving::Refusal;
use protocol::{AnchorId, Append, LoadReport, PeerShare, PeerSupply, StreamId};

use crate::command::{Command, Heartbeat, Join, Load};
use crate::placement::{Planner, Round};
use crate::state::{Event, State, Stream};
use crate::{Policy, Settings, StreamRequest};

/// More tokens of KV cache, and more bytes of storage, than any load will need.
const AMPLE: u64 = 1 << 40;

/// A ledger that applies every command at once. No stream is mirrored, so none migrates.
pub struct Unreplicated {
    state: State,
    planner: Planner,
}

impl Unreplicated {
    /// A cluster that the anchors numbered from 0 to `anchors - 1` have joined. They have room and time
    /// for every stream.
    pub fn new(anchors: u32, block_tokens: u64) -> Self {
        let placement =
            Policy { longest_queue: Duration::MAX, least_tokens_per_s: 0.0, ..Policy::default() };
        Self::with(anchors, block_tokens, AMPLE, placement)
    }

    /// The same, but each anchor has `cache_tokens`, and requests are refused as in a real cluster.
    pub fn refusing(anchors: u32, block_tokens: u64, cache_tokens: u64) -> Self {
        Self::with(anchors, block_tokens, cache_tokens, Policy::default())
    }

    fn with(anchors: u32, block_tokens: u64, cache_tokens: u64, placement: Policy) -> Self {
        let settings = Settings {
            block_tokens,
            retention: Duration::from_secs(1),
            storage_bytes: AMPLE,
            tombstone_bytes: AMPLE,
            placement,
            ..Settings::new(AnchorId(0), Default::default(), AMPLE)
        };
        let state = State::default().counted_in_blocks(block_tokens);
        let mut ledger = Self { state, planner: Planner::new(&settings) };
        for anchor in (0..anchors).map(AnchorId) {
            let table = Some(Default::default());
            let join = Join { anchor, cache_tokens, table, ..Join::default() };
            ledger.apply(Command::Join(join));
        }
        ledger
    }

    /// Applies an anchor's heartbeat. Each anchor must send a few a second, or it is evicted.
    pub fn hear(&mut self, anchor: AnchorId, report: LoadReport, appends: Vec<Append>) {
        let peers = self.state.anchors().get(anchor).map(|it| it.peers).unwrap_or_default();
        let heartbeat = Heartbeat { peers, appends, ..self.heartbeat(anchor, report) };
        self.apply(Command::Heartbeat(heartbeat));
    }

    /// Takes a heartbeat in which an anchor also says what peers it has.
    pub fn hear_of_peers(&mut self, anchor: AnchorId, report: LoadReport, peers: PeerSupply) {
        self.apply(Command::Heartbeat(Heartbeat { peers, ..self.heartbeat(anchor, report) }));
    }

    fn heartbeat(&self, anchor: AnchorId, report: LoadReport) -> Heartbeat {
        let anchors = self.state.anchors();
        let session = anchors.session(anchor).expect("an anchor that is heard is not evicted");
        let load = Load { report, revision: anchors.revision(anchor) };
        Heartbeat { anchor, session, load, ..Heartbeat::default() }
    }

    /// Plans and applies one round, `elapsed` after the last. `elapsed` may be at most 100 ms.
    pub fn decide(&mut self, elapsed: Duration) {
        let (crashed, stored_entries) = &Default::default();
        let round = Round {
            term: 1,
            elapsed,
            allowance: Duration::ZERO,
            crashed,
            stored_entries,
            can_all_restart: true,
            logged: &[],
        };
        let decisions = self.planner.plan(&self.state, round);
        self.apply(Command::Decide(decisions));
    }

    /// Submits a new stream, and plans a round `elapsed` after the last.
    pub fn submit(&mut self, request: StreamRequest, elapsed: Duration) {
        self.apply(Command::Submit(request));
        self.decide(elapsed);
    }

    /// The owner of a stream that has been submitted, or `None` while it waits for room.
    pub fn owner(&self, stream: StreamId) -> Option<Result<AnchorId, Refusal>> {
        match self.state.streams().get(stream) {
            Some(Stream::Pending) => None,
            Some(Stream::Refused(refusal)) => Some(Err(refusal.clone())),
            _ => Some(self.state.streams().describe(stream, None).map(|opened| opened.owner)),
        }
    }

    /// As in [`Ledger::peer_shares`](crate::Ledger::peer_shares).
    pub fn peer_shares(&mut self) -> Vec<PeerShare> {
        self.planner.peer_shares(&self.state)
    }

    /// Panics if an append is refused, since its stream would then count towards its anchor's load for ever.
    fn apply(&mut self, command: Command) {
        let mut events = Vec::new();
        self.state.apply(command, &mut events);
        for event in events {
            if let Event::Alarm(_, stream, alarm) = event {
                panic!("the ledger refused tokens of stream {stream}: {alarm:?}");
            }
        }
    }
}
