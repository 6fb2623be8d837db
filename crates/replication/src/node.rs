//! What the parts of one replica share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use link::Delays;
use openraft::{LogIdOptionExt, Membership, RaftMetrics};
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::ancestry::LogSummary;
use crate::applier::{Applier, Raft};
use crate::error::FatalError;
use crate::membership::deputy::Appointment;
use crate::membership::floor::Floor;
use crate::membership::hearing::Hearing;
use crate::membership::policy::Member;
use crate::metrics::Metrics;
use crate::preview::Stored;
use crate::raft::{LEASE, MAX_LAG, Types, instant, is_for_copying};
use crate::rpc::callers::Callers;
use crate::rpc::connections::Connections;
use crate::rpc::messages::{Order, Report};
use crate::storage::Log;
use crate::storage::pledges::Pledges;
use crate::versions::Versions;
use crate::{Disk, Extensions, Listing, Settings, Status, lock, raft};

pub(crate) struct Node {
    pub(crate) settings: Arc<Settings>,
    pub(crate) versions: Versions,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) log: Log,
    /// What the disk holds, from when that has been worked out. It is closed when the replica rejoins.
    pub(crate) stored: watch::Receiver<Option<Stored>>,
    pub(crate) connections: Connections,
    /// How many snapshots have begun to arrive.
    pub(crate) transfers: AtomicU64,
    pub(crate) callers: Callers,
    pub(crate) hearing: Hearing,
    /// The way to `founding::orders`.
    pub(crate) orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    pub(crate) pledges: Pledges,
    /// See [`Report::is_founding`].
    pub(crate) is_founding: AtomicBool,
    /// See [`Report::awaits_choice`].
    pub(crate) awaits_choice: AtomicBool,
    /// Whether it waits because others have gone on without its writes.
    pub(crate) keeps_lost_writes: AtomicBool,
    /// See [`Replica::set_vetoed`](crate::Replica::set_vetoed).
    pub(crate) is_vetoed: AtomicBool,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
    pub(crate) floor: Floor,
    /// Whether a survey has left out a voter, and this replica has seen no commit of its own since.
    pub(crate) needs_commit: AtomicBool,
    /// Whether the log is marked as cut back, in memory or on the disk.
    pub(crate) is_cut_back: watch::Sender<bool>,
    pub(crate) status: watch::Sender<Status>,
    /// The latest deputy of this replica, if it is a witness.
    pub(crate) appointment: Mutex<Option<Appointment>>,
    /// The `boot_id` and the ballot of the last leader that was found to have this replica's commits.
    pub(crate) followed: Mutex<Option<(u64, raft::Ballot)>>,
    /// The vote last asked of this replica by a candidate whose log was behind its own.
    pub(crate) stale_candidate: Mutex<Option<raft::Vote>>,
    /// The latest time as of which this replica is known to have all that the leader had applied.
    pub(crate) confirmed: Mutex<Option<Instant>>,
    /// Whether this replica is the leader and has been unable to commit.
    pub(crate) stalled: AtomicBool,
    /// Whether it has stalled, and a voter has just said that it reaches a quorum without it.
    pub(crate) is_dispensable: AtomicBool,
    /// Whether this replica is the leader and most voters have not called it lately.
    pub(crate) is_unreached: AtomicBool,
    /// Whether this replica is the leader and its commits keep waiting for one slow voter.
    pub(crate) has_slow_quorum: AtomicBool,
    /// Whether this replica has been told that it is about to be stopped.
    pub(crate) is_stopping: AtomicBool,
    /// Whether the others have admitted this replica since it started, or it has asked to be added.
    pub(crate) was_member: AtomicBool,
    /// Whether the latest survey found a ledger that serves and lists this replica. One is made whenever there is
    /// no leader.
    pub(crate) served_elsewhere: watch::Sender<bool>,
    /// The log that was set aside in this run, until its files have been deleted.
    pub(crate) former: Mutex<Option<LogSummary>>,
    pub(crate) awaited: watch::Sender<Option<Awaited>>,
    /// The replicas that have lately called this one, and whose logs are rivals of its own.
    pub(crate) rivals: watch::Sender<Vec<AnchorId>>,
    /// The voters that have another model, while this replica has no leader.
    pub(crate) other_models: Mutex<Vec<AnchorId>>,
    pub(crate) crashed: watch::Sender<BTreeSet<AnchorId>>,
    /// The membership as of the last entry in the log. Until Raft runs, as the others report it.
    pub(crate) members: watch::Sender<Membership<AnchorId, Member>>,
    /// The same membership, in the form that other crates use.
    pub(crate) listings: watch::Sender<BTreeMap<AnchorId, Listing>>,
    pub(crate) metrics: Metrics,
    /// Any part raises this to stop the replica.
    pub(crate) fatal: FatalError,
    /// The same error, set once the replica has stopped and has released its disk.
    pub(crate) failure: FatalError,
    pub(crate) stop: CancellationToken,
    pub(crate) applier: Applier,
}

impl Node {
    pub(crate) fn delays(&self) -> &Delays {
        self.connections.links.delays()
    }

    pub(crate) fn report(&self) -> Report {
        let serving = self.status.borrow().serving && !self.is_vetoed.load(Ordering::Relaxed);
        let mut extensions = self.log.rivalry().added_to(Extensions::default());
        self.log.commits().add_to(&mut extensions);
        self.versions.add_to(&mut extensions);
        if self.is_sound() {
            extensions.0.insert(Report::SOUND, Vec::new());
        }
        Report {
            id: self.settings.id,
            site: self.settings.site.clone(),
            anchors: self.settings.anchors.clone(),
            cluster: self.settings.cluster,
            last_membership: self.settings.last_membership.clone(),
            serving,
            is_founding: self.is_founding.load(Ordering::Relaxed),
            pledges: self.pledges.given(),
            awaits_choice: self.awaits_choice.load(Ordering::Relaxed),
            chosen: self.log.chosen(),
            boot_id: self.settings.seed,
            model: self.settings.model,
            serves_model: serving && self.applier.has_own_model(),
            summary: self.log.summary(),
            former: lock(&self.former).clone(),
            extensions,
        }
    }

    /// See [`Report::is_sound`].
    fn is_sound(&self) -> bool {
        self.raft.get().is_some()
            && self.floor.admits(self.log.last())
            && !self.needs_commit.load(Ordering::Relaxed)
    }

    /// Returns once the log would not count as lost after a restart.
    pub(crate) async fn until_whole(&self) {
        _ = self.is_cut_back.subscribe().wait_for(|is_cut_back| !is_cut_back).await;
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

    pub(crate) fn leads(&self) -> bool {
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
    pub(crate) fn is_followed_by(&self, metrics: &RaftMetrics<Types>, id: AnchorId) -> bool {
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
