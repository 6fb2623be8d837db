//! The cluster as this replica sees it: who belongs, who leads, and how the others are reached.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use link::Delays;
use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, Membership, RaftMetrics};
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::applier::Raft;
use crate::membership::hearing::Hearing;
use crate::membership::policy::{Listing, Member};
use crate::metrics::Metrics;
use crate::raft::{self, LEASE, MAX_LAG, Types, instant, is_for_copying};
use crate::rpc::callers::Callers;
use crate::rpc::connections::Connections;
use crate::rpc::messages::{Reply, Request};
use crate::{Settings, Status};

pub(crate) struct Cluster {
    pub(crate) settings: Arc<Settings>,
    pub(crate) connections: Connections,
    pub(crate) callers: Callers,
    pub(crate) hearing: Hearing,
    status: watch::Sender<Status>,
    awaited: watch::Sender<Option<Awaited>>,
    crashed: watch::Sender<BTreeSet<AnchorId>>,
    members: watch::Sender<Membership<AnchorId, Member>>,
    /// The same membership, in the form that other crates use.
    listings: watch::Sender<BTreeMap<AnchorId, Listing>>,
    metrics: Metrics,
}

impl Cluster {
    /// The `connections` must watch these `members`.
    pub(crate) fn new(
        connections: Connections,
        members: watch::Sender<Membership<AnchorId, Member>>,
        metrics: Metrics,
    ) -> Self {
        Self {
            settings: connections.settings.clone(),
            connections,
            callers: Callers::default(),
            hearing: Hearing::default(),
            status: watch::Sender::default(),
            awaited: watch::Sender::default(),
            crashed: watch::Sender::default(),
            members,
            listings: watch::Sender::default(),
            metrics,
        }
    }

    pub(crate) fn status(&self) -> Status {
        *self.status.borrow()
    }

    /// The membership as of the last entry in the log. Until Raft runs, as the others report it.
    pub(crate) fn members(&self) -> watch::Ref<'_, Membership<AnchorId, Member>> {
        self.members.borrow()
    }

    pub(crate) fn other_voters(&self) -> BTreeMap<AnchorId, Member> {
        let members = self.members.borrow();
        let others = members.voter_ids().filter(|id| *id != self.settings.id);
        others.filter_map(|id| Some((id, members.get_node(&id)?.clone()))).collect()
    }

    pub(crate) fn watch_status(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub(crate) fn watch_awaited(&self) -> watch::Receiver<Option<Awaited>> {
        self.awaited.subscribe()
    }

    pub(crate) fn watch_crashed(&self) -> watch::Receiver<BTreeSet<AnchorId>> {
        self.crashed.subscribe()
    }

    pub(crate) fn watch_members(&self) -> watch::Receiver<Membership<AnchorId, Member>> {
        self.members.subscribe()
    }

    pub(crate) fn watch_listings(&self) -> watch::Receiver<BTreeMap<AnchorId, Listing>> {
        self.listings.subscribe()
    }

    pub(crate) fn delays(&self) -> &Delays {
        self.connections.links.delays()
    }

    pub(crate) fn set_awaited(&self, awaited: Option<Awaited>) {
        self.awaited.send_if_modified(|old| std::mem::replace(old, awaited) != *old);
    }

    pub(crate) fn set_members(&self, members: &raft::Members) {
        let new = members.membership();
        // This is called for every message from the leader, and hardly ever has news.
        if *self.members.borrow() == *new {
            return;
        }
        self.members.send_replace(new.clone());
        self.metrics.voters.set(new.voter_ids().count() as i64);
        let listings = members.nodes().map(|(id, member)| {
            let voter = members.voter_ids().any(|voter| voter == *id);
            let (address, site) = (member.address.clone(), member.site.clone());
            (*id, Listing { address, site, voter, witness: member.witness })
        });
        let listings: BTreeMap<_, _> = listings.collect();
        self.listings.send_if_modified(|old| std::mem::replace(old, listings) != *old);
    }

    pub(crate) fn publish_crashed(&self) {
        let crashed = self.connections.crashed();
        self.crashed.send_if_modified(|old| std::mem::replace(old, crashed) != *old);
    }

    pub(crate) fn change_status(&self, change: impl FnOnce(Status) -> Status) {
        self.status.send_if_modified(|status| {
            let old = std::mem::replace(status, change(*status));
            if let Some(leader) = status.leader.filter(|_| status.leader != old.leader) {
                tracing::info!(term = status.term, "{leader} leads the ledger");
            }
            if status.is_deputy && !old.is_deputy {
                tracing::warn!("the witness still leads, so this anchor places the streams for it");
            }
            self.metrics.leader.set((status.leader == Some(self.settings.id)).into());
            self.metrics.term.set(status.term as i64);
            *status != old
        });
    }

    /// Takes a request to a member other than this replica.
    pub(crate) async fn ask_other(
        &self,
        raft: &Raft,
        id: AnchorId,
        request: Request,
    ) -> Option<Reply> {
        let members = raft.server_metrics().borrow_watched().membership_config.clone();
        let connection = self.connections.get(id, members.get_node(&id)?);
        let is_bulk = matches!(request, Request::Propose(_) | Request::Ping | Request::Fetch(_));
        if is_bulk { connection.bulk } else { connection.control }.call(request).await.ok()
    }

    /// Whether this replica is the leader.
    pub(crate) fn is_led_here(&self) -> bool {
        self.status.borrow().leader == Some(self.settings.id)
    }

    /// When a replica was last known to answer this leader's heartbeats.
    pub(crate) fn last_answer(
        &self,
        metrics: &RaftMetrics<Types>,
        id: AnchorId,
    ) -> Option<Instant> {
        let sent = (*metrics.heartbeat.as_ref()?.get(&id)?)?;
        Some(allow_for(self.connections.round_trip(id), instant(&sent)))
    }

    /// When the present leader was last known to lead: from its quorum, or from its own messages.
    pub(crate) fn contact(&self, metrics: &RaftMetrics<Types>) -> Option<Instant> {
        if !metrics.state.is_leader() {
            let heard = metrics.last_leader_contact.as_deref().map(instant);
            return heard.filter(|_| !is_for_copying(&metrics.vote));
        }
        let others = metrics.membership_config.voter_ids().filter(|id| *id != metrics.id);
        let Some(longest) = others.map(|id| self.connections.round_trip(id)).max() else {
            return Some(Instant::now());
        };
        metrics.last_quorum_acked.as_deref().map(|sent| allow_for(longest, instant(sent)))
    }

    /// Whether a replica answers this leader's heartbeats, and has nearly all its entries.
    pub(crate) fn is_following(&self, metrics: &RaftMetrics<Types>, id: AnchorId) -> bool {
        let held = raft::last_held(metrics, id).next_index();
        let near = held > 0 && held + MAX_LAG > metrics.last_applied.next_index();
        near && self.last_answer(metrics, id).is_some_and(|at| at.elapsed() < LEASE)
    }
}

/// The time from which a follower's silence counts. Raft records when the last answered heartbeat was
/// `sent`, and sends the next only after that answer, so two round trips pass before it has a later one.
fn allow_for(round_trip: Duration, sent: Instant) -> Instant {
    Instant::now().min(sent + 2 * round_trip.min(LEASE))
}
