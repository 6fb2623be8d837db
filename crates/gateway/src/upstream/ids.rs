//! This gateway's own id, and the ids that it makes for streams.
//!
//! Both come from one random seed. A copy of a running virtual machine has the same seed, so once both
//! processes have been heard, one of them derives another from an anchor's nonce.

use std::collections::BTreeMap;

use link::{GatewayLock, Links, Network};
use protocol::serving::FromGateway;
use protocol::{GatewayId, StreamId};

use super::connection::ConnectionId;
use super::stream_id;

pub(super) struct Ids {
    seed: u64,
    made: u64,
    /// How many times it has noted that it is linked.
    ticks: u64,
    /// The last of those counts that it has said on each connection.
    said: BTreeMap<usize, u64>,
    lock: GatewayLock,
    /// The locks of its earlier ids. Freeing one would look like the exit of the process that kept that id.
    earlier_locks: Vec<GatewayLock>,
}

impl Ids {
    pub(super) fn new(seed: u64, network: &dyn Network) -> Self {
        let lock = GatewayLock::take(network, run(seed));
        lock.note_ticks(0);
        Self { seed, made: 0, ticks: 0, said: BTreeMap::new(), lock, earlier_locks: Vec::new() }
    }

    pub(super) fn gateway(&self) -> GatewayId {
        self.lock.gateway
    }

    pub(super) fn hello(&self, connection: ConnectionId) -> FromGateway {
        FromGateway::Hello { gateway: self.gateway(), connection: connection.0, ticks: self.ticks }
    }

    /// Counts a tick, which the anchors are to hear. The count stands still while the gateway is cut off,
    /// or a copy that began with no network would catch up with its original.
    pub(super) fn note_linked(&mut self, is_linked: bool) {
        self.lock.note_linked(is_linked);
        if is_linked {
            self.ticks += 1;
            self.lock.note_ticks(self.ticks);
        }
    }

    pub(super) fn say_ticks(&mut self, connection: ConnectionId) -> FromGateway {
        self.said.insert(connection.0, self.ticks);
        FromGateway::Ticks(self.ticks)
    }

    /// Whether these counts can all have come from this process. Each connection has its own, since a
    /// copy that reaches other anchors than its original may count just as fast.
    pub(super) fn has_said(&self, heard: &BTreeMap<usize, u64>) -> bool {
        heard.iter().all(|(connection, ticks)| self.said.get(connection) >= Some(ticks))
    }

    pub(super) fn fresh_stream(&mut self) -> StreamId {
        let number = self.made;
        self.made += 1;
        stream_id("draftmesh keyless stream", self.seed, &number.to_le_bytes())
    }

    pub(super) fn renew(&mut self, nonce: u64, links: &Links) {
        self.seed = stream_id("draftmesh copied gateway", self.seed, &nonce.to_le_bytes()).0 as u64;
        let earlier = std::mem::replace(&mut self.lock, links.take_lock(run(self.seed)));
        self.earlier_locks.push(earlier);
    }
}

fn run(seed: u64) -> u32 {
    stream_id("draftmesh gateway", seed, &[]).0 as u32
}
