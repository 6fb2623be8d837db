//! The other replicas, and the channels that lead to each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use link::Links;
use openraft::Membership;
use protocol::{Address, AnchorId};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::channel::{Channel, Route};
use crate::applier::Applier;
use crate::membership::policy::Member;
use crate::storage::Log;
use crate::{IoMode, Settings, lock};

/// How long a refused connection counts as proof of a crash. A replica that is needed is dialled
/// again well before then, which renews the proof.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_millis(250);

/// Clones share their links.
#[derive(Clone)]
pub(crate) struct Connections {
    pub(crate) settings: Arc<Settings>,
    pub(crate) links: Links,
    pub(crate) log: Log,
    pub(crate) applier: Applier,
    pub(crate) io_mode: IoMode,
    pub(crate) stop: CancellationToken,
    pub(crate) members: watch::Receiver<Membership<AnchorId, Member>>,
    pub(crate) known: Arc<Mutex<BTreeMap<AnchorId, Connection>>>,
    /// The last index of the snapshot that each replica has been sent, until it has caught up. See `purging`.
    pub(crate) snapshots_sent: Arc<Mutex<BTreeMap<AnchorId, u64>>>,
    pub(crate) muted_until: Arc<Mutex<Option<Instant>>>,
}

/// Two links to one replica, so that no heartbeat or vote waits behind entries.
#[derive(Clone)]
pub(crate) struct Connection {
    pub(crate) control: Channel,
    pub(crate) bulk: Channel,
    pub(super) route: Route,
}

impl Connections {
    /// Where a member is dialled. A founder is dialled at the address in this replica's settings,
    /// since the address in the log may be old or may work only from another machine. A replica
    /// that joined later, even under a founder's id, is dialled at the address in the log.
    pub(crate) fn address<'a>(&'a self, id: AnchorId, member: &'a Member) -> &'a Address {
        let given = self.settings.anchors.get(&id).filter(|_| member.founder);
        given.unwrap_or(&member.address)
    }

    /// The connection to a member.
    pub(crate) fn get(&self, id: AnchorId, member: &Member) -> Connection {
        let address = self.address(id, member);
        let mut known = lock(&self.known);
        if let Some(connection) = known.get(&id).filter(|it| it.route.address == *address) {
            return connection.clone();
        }
        let route = Route {
            links: self.links.clone(),
            settings: self.settings.clone(),
            log: self.log.clone(),
            to: id,
            address: address.clone(),
            heard: watch::Sender::new(None),
            round_trip: Arc::default(),
            refused: Arc::default(),
            has_hung_up: Arc::default(),
            last_error: Arc::default(),
            stop: self.stop.clone(),
        };
        let (control, bulk) = (Channel::open(route.clone()), Channel::open(route.clone()));
        known.entry(id).insert_entry(Connection { control, bulk, route }).get().clone()
    }

    /// The round trip to a replica, which is zero until it has been measured.
    pub(crate) fn round_trip(&self, id: AnchorId) -> Duration {
        lock(&self.known).get(&id).map_or(Duration::ZERO, |it| *lock(&it.route.round_trip))
    }

    pub(crate) fn has_answered_within(&self, id: AnchorId, time: Duration) -> bool {
        let heard = lock(&self.known).get(&id).and_then(|it| *it.route.heard.borrow());
        heard.is_some_and(|at| at.elapsed() < time)
    }

    /// The replicas that have just refused a connection, and so have crashed. A stall can cause
    /// silence, but not a refusal.
    pub(crate) fn crashed(&self) -> BTreeSet<AnchorId> {
        let known = lock(&self.known);
        let refused = known.iter().filter(|(_, connection)| {
            lock(&connection.route.refused).is_some_and(|at| at.elapsed() < REFUSAL_COUNTS_FOR)
        });
        refused.map(|(id, _)| *id).collect()
    }

    pub(crate) fn has_crashed(&self, id: AnchorId) -> bool {
        self.crashed().contains(&id)
    }

    /// Whether a replica has closed a link and has not answered since. The end of a process closes its
    /// links, whereas a partition usually leaves them silent, even if it refuses new ones.
    pub(crate) fn has_hung_up(&self, id: AnchorId) -> bool {
        lock(&self.known).get(&id).is_some_and(|it| it.route.has_hung_up.load(Ordering::Relaxed))
    }

    /// Stops sending entries, heartbeats and requests for votes for a while, so that the others
    /// elect a new leader.
    pub(crate) fn mute_for(&self, time: Duration) {
        *lock(&self.muted_until) = Some(Instant::now() + time);
    }

    pub(crate) fn is_muted(&self) -> bool {
        lock(&self.muted_until).is_some_and(|until| Instant::now() < until)
    }
}
