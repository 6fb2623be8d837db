//! The handle by which a replica is used.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use link::{Delays, Link, Links, MAX_MESSAGE_BYTES};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use prometheus_client::registry::Registry;
use protocol::AnchorId;
use protocol::cluster::{Awaited, LedgerId, MembershipId};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::applier::Raft;
use crate::membership::policy::any_quorum_resumes;
use crate::membership::{departure, handover, removals, service_mark, silence};
use crate::node::Node;
use crate::raft::Command;
use crate::rpc::dispatch::{ask_member, through_leader};
use crate::rpc::messages::{Removal, Reply, Request};
use crate::rpc::{reads, server};
use crate::{
    Disk, Error, Listing, Lookahead, Machine, Preview, Settings, Status, Unavailable, lifecycle,
};

/// The longest command. A longer one might be logged and then not fit in any message, which would
/// stop all replication.
const MAX_COMMAND_BYTES: usize = MAX_MESSAGE_BYTES / 2;

/// A running replica of a machine. It stops when the last clone is dropped.
pub struct Replica<M: Machine> {
    node: Arc<Node>,
    running: Arc<DropGuard>,
    machine: PhantomData<fn(M)>,
}

impl<M: Machine> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self { node: self.node.clone(), running: self.running.clone(), machine: PhantomData }
    }
}

impl<M: Machine> Replica<M> {
    /// Reads the disk and starts the replica, without waiting for a quorum.
    pub async fn start(
        settings: Settings,
        machine: M,
        links: Links,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, Error> {
        let stop = CancellationToken::new();
        let node = lifecycle::start(settings, Box::new(machine), links, disk, stop.clone()).await?;
        Ok(Self { node, running: Arc::new(stop.drop_guard()), machine: PhantomData })
    }

    /// Serves a link that another replica dialled.
    pub fn accept(&self, link: Link) {
        let node = self.node.clone();
        tokio::spawn(async move {
            if node.standing.is_departing() {
                departure::introduce(&node, link).await
            } else {
                node.stop.run_until_cancelled(server::serve(&node, link)).await
            }
        });
    }

    /// Returns once a quorum has synced the command and the local machine has applied it.
    ///
    /// It fails as soon as the leader changes, and the command may then still be applied. One that
    /// encodes to more than 8 MiB always fails.
    pub async fn propose(&self, command: M::Command) -> Result<M::Outcome, Unavailable> {
        let command = protocol::encode(&command);
        if command.len() > MAX_COMMAND_BYTES {
            tracing::error!(bytes = command.len(), "a command is too long to replicate");
            return Err(Unavailable);
        }
        let outcome = through_leader(&self.node, Request::Propose(Command::new(command))).await?;
        protocol::decode(&outcome).map_err(|_| Unavailable)
    }

    /// Returns once the local machine holds everything committed before the call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        let request = reads::request(&self.node.cluster, &self.node.log);
        through_leader(&self.node, request).await.map(drop)
    }

    /// A reader of the commands that this replica logs, from the first that it has yet to apply.
    pub fn lookahead(&self) -> Lookahead<M> {
        Lookahead::new(self.node.log.clone(), self.node.applier.count())
    }

    /// Gives what the disk held at the start to `read`, on a thread that may block. Does nothing once the
    /// replica has rejoined.
    pub async fn preview<T: Send + 'static>(
        &self,
        read: impl FnOnce(Preview<M>) -> T + Send + 'static,
    ) -> Option<T> {
        let stored = self.node.stored.clone().wait_for(Option::is_some).await.ok()?.clone()?;
        self.node.disk.io_mode().without_delay().run(move || stored.decode().map(read)).await
    }

    /// Keeps the ledger from moving to this release's newest version for the next `time`.
    pub fn hold_version_back(&self, time: Duration) {
        self.node.versions.hold_back_for(time);
    }

    /// The delays that this replica's node has lately seen.
    pub fn delays(&self) -> &Delays {
        self.node.cluster.delays()
    }

    /// Watches this replica's status.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.node.cluster.watch_status()
    }

    /// Watches what this replica is waiting for, if it cannot serve yet.
    pub fn awaited(&self) -> watch::Receiver<Option<Awaited>> {
        self.node.cluster.watch_awaited()
    }

    /// The ledger that this replica holds, if any. It does not change once the replica has served.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.node.log.ledger()
    }

    /// The generations of the ledgers that an operator's order has replaced by this replica's.
    pub fn replaced(&self) -> Vec<u64> {
        self.node.log.replaced()
    }

    /// While it is vetoed, a replica waits for a forced recovery: it tells the others and the operator
    /// that it does not serve, and admits no newcomer. Its owner must serve nothing meanwhile.
    pub fn set_vetoed(&self, is_vetoed: bool) {
        self.node.condition.set_vetoed(is_vetoed);
    }

    /// Whether an operator's choice is being carried out. The replica's owner must serve no client meanwhile.
    pub fn is_paused(&self) -> bool {
        crate::founding::pause::review(&self.node)
    }

    /// Watches that. It changes before the operator is told that a pause has begun.
    pub fn paused(&self) -> watch::Receiver<bool> {
        self.node.foundings.is_paused.subscribe()
    }

    /// The latest committed membership, while this replica serves.
    pub fn membership(&self) -> Option<MembershipId> {
        let ledger = self.ledger().filter(|_| self.node.cluster.status().serving)?;
        let entry = (*self.node.applier.members().log_id())?;
        let (term, index) = (entry.leader_id.term, entry.index);
        Some(MembershipId { ledger, term, index, replaced: self.replaced() })
    }

    /// Whether the ledger's latest recovery, or another member, has said that it belongs to a service of several cells.
    pub fn has_heard_of_service(&self) -> bool {
        service_mark::is_marked(self.node.applier.members().membership())
            || self.node.standing.has_heard_of_service.load(Ordering::Relaxed)
    }

    /// Whether this replica is the only voter, and has no other to ask when it starts.
    pub fn is_lone(&self) -> bool {
        self.node.log.summary().is_of_lone(self.node.settings.id)
    }

    /// Watches the set of replicas whose process is dead, as shown by their ports refusing
    /// connections. A replica that is merely silent is not included, since it may only be stalled.
    /// The leader knows this of every replica. A follower can be relied on only for its leader.
    pub fn crashed(&self) -> watch::Receiver<BTreeSet<AnchorId>> {
        self.node.cluster.watch_crashed()
    }

    /// Whether a witness has answered this replica in the last few seconds, as a member of its ledger.
    pub fn hears(&self, witness: AnchorId) -> bool {
        silence::hears(&self.node.cluster, witness)
    }

    /// If this replica leads, how many entries each replica that follows it has on disk. A count
    /// that goes on rising shows that the replica, its disk and the link to it all work.
    pub fn stored_entries(&self) -> BTreeMap<AnchorId, u64> {
        let Some(metrics) = self.node.raft.get().map(Raft::metrics) else { return BTreeMap::new() };
        let metrics = metrics.borrow_watched();
        let stored = metrics.replication.iter().flatten();
        let following = stored.filter(|(id, _)| self.node.cluster.is_following(&metrics, **id));
        following.map(|(id, last)| (*id, last.next_index())).collect()
    }

    /// Whether this replica leads, and the running replicas could all restart without waiting for
    /// one that is away.
    pub fn can_all_restart(&self) -> bool {
        let Some(metrics) = self.node.raft.get().map(Raft::metrics) else { return false };
        let (metrics, settings) = (metrics.borrow_watched(), &self.node.settings);
        let mut consulted = metrics.membership_config.nodes().filter(|(_, it)| it.consulted);
        let is_present = |id| id == settings.id || self.node.cluster.is_following(&metrics, id);
        metrics.state.is_leader()
            && (settings.trust_disk
                || any_quorum_resumes(metrics.membership_config.membership())
                || consulted.all(|(id, _)| is_present(*id)))
    }

    /// Tells the others that this replica is about to be stopped, so that its restart need not wait
    /// for a voter that has long been hung. It takes up to four seconds if there is one.
    pub async fn prepare_to_stop(&self) {
        self.node.condition.set_stopping();
        silence::prepare_to_stop(&self.node.cluster).await;
    }

    /// If this replica leads, has another take over if one can. It takes up to two seconds.
    pub async fn transfer_leadership(&self) {
        if let Some(raft) = self.node.raft.get() {
            handover::transfer(&self.node.cluster, raft).await;
        }
    }

    /// Watches the cluster's membership.
    pub fn listings(&self) -> watch::Receiver<BTreeMap<AnchorId, Listing>> {
        self.node.cluster.watch_listings()
    }

    /// Whether enough replicas would be left for [`Self::remove`] to accept this one.
    pub fn can_spare(&self, id: AnchorId) -> bool {
        removals::can_spare(&self.node.applier.members(), id)
    }

    /// Asks for a replica, alive or dead, to be removed.
    ///
    /// The leader first gives its vote to another. The replica then drops out of the listings, and
    /// fails with [`Error::Removed`].
    pub async fn remove(&self, id: AnchorId) -> Result<Removal, Unavailable> {
        let as_of = *self.node.applier.members().log_id();
        match self.ask_leader(Request::Remove(id, as_of)).await {
            Some(Reply::Removing(removal)) => Ok(removal),
            _ => Err(Unavailable),
        }
    }

    /// Calls off any removal of a replica that has been asked for; `false` if it is too late.
    pub async fn keep(&self, id: AnchorId) -> Result<bool, Unavailable> {
        match self.ask_leader(Request::Keep(id)).await {
            Some(Reply::Kept(stays)) => Ok(stays),
            _ => Err(Unavailable),
        }
    }

    async fn ask_leader(&self, request: Request) -> Option<Reply> {
        let leader = self.node.cluster.status().leader?;
        ask_member(&self.node, leader, request).await
    }

    /// Resolves if the replica stops. See [`Error::needs_restart`].
    pub async fn failed(&self) -> Error {
        self.node.failure.raised().await
    }

    /// Flips the last bit of the logged command that ends in `text`, as faulty memory would. Returns
    /// whether there is one.
    #[cfg(feature = "simulation")]
    pub fn damage_command(&self, text: &[u8]) -> bool {
        self.node.log.damage_command(text)
    }

    /// Adds this replica's metrics.
    pub fn register(&self, registry: &mut Registry) {
        self.node.metrics.register(registry);
    }
}
