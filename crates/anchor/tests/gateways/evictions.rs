//! Which silences cost an anchor its streams.

use std::net::SocketAddr;
use std::time::Duration;

use turmoil::{LinksIter, SentRef};

use crate::begin_streams;
use crate::cluster::{Cluster, host};

const ANCHOR_PORT: u16 = 7000;
/// TCP resends a lost segment after 200 ms, and after 400 ms more if that is lost too.
const TWO_RETRANSMISSIONS: Duration = Duration::from_millis(600);

impl Cluster {
    pub(crate) fn leader(&self) -> u32 {
        (0..3).find(|&id| self.metrics.read(id, "draftmesh_ledger_leader") > 0.0).unwrap()
    }

    pub(crate) fn evictions(&self) -> f64 {
        self.metrics.read(self.leader(), "draftmesh_ledger_evictions_total")
    }

    /// Lets up to `time` pass, and calls `each_step` at every step. Stops early if the leader evicts
    /// an anchor, and then returns how long that took.
    fn until_eviction(&mut self, time: Duration, each_step: impl Fn(&Self)) -> Option<Duration> {
        let (start, before) = (self.sim.elapsed(), self.evictions());
        while self.sim.elapsed() < start + time && self.evictions() == before {
            each_step(self);
            self.sim.step().unwrap();
        }
        (self.evictions() > before).then(|| self.sim.elapsed() - start)
    }

    /// Stalls the connections that `anchor` has dialled to the leader, which carry its heartbeats.
    /// Those that the leader has dialled go on working. Returns as `until_eviction` does.
    fn stall_heartbeats(&mut self, anchor: u32, time: Duration) -> Option<Duration> {
        let [caller, leader] = [anchor, self.leader()].map(|id| self.sim.lookup(host(id)));
        let leaders_port = SocketAddr::new(leader, ANCHOR_PORT);
        let deliver_the_rest = |links: LinksIter<'_>| {
            let held = links.filter(|link| link.pair() == (caller.min(leader), caller.max(leader)));
            let is_stalled = |(from, to)| from == leaders_port || to == leaders_port;
            held.flatten().filter(|sent| !is_stalled(sent.pair())).for_each(SentRef::deliver);
        };
        self.sim.hold(caller, leader);
        let took = self.until_eviction(time, |cluster| cluster.sim.links(deliver_the_rest));
        self.sim.release(caller, leader);
        took
    }
}

/// A busy cluster, and one of its followers.
fn busy() -> (Cluster, u32) {
    let mut cluster = Cluster::start();
    begin_streams(&mut cluster);
    let follower = (cluster.leader() + 1) % 3;
    (cluster, follower)
}

#[test]
fn an_anchor_that_goes_on_storing_entries_is_not_evicted_when_one_connection_stalls() {
    let (mut cluster, follower) = busy();
    assert_eq!(cluster.stall_heartbeats(follower, TWO_RETRANSMISSIONS), None);
    assert_eq!(cluster.until_eviction(Duration::from_secs(2), |_| {}), None);
}

#[test]
fn an_anchor_that_stores_entries_but_can_send_no_heartbeat_is_evicted_after_a_second() {
    let (mut cluster, follower) = busy();
    let took = cluster.stall_heartbeats(follower, Duration::from_secs(2)).unwrap();
    assert!((900..1100).contains(&took.as_millis()), "{took:?}");
}

#[test]
fn an_anchor_that_has_lost_power_is_evicted_after_one_lease() {
    let (mut cluster, follower) = busy();
    (0..3)
        .filter(|&id| id != follower)
        .for_each(|id| cluster.sim.partition(host(id), host(follower)));
    cluster.cut_power(follower);
    let took = cluster.until_eviction(Duration::from_secs(2), |_| {}).unwrap();
    assert!((300..480).contains(&took.as_millis()), "{took:?}");
}
