//! [`Ledger`], the handle through which the rest of an anchor uses the ledger.

mod admin;
mod directory;
mod documents;
mod embedding_models;
mod enrolment;
mod holdings;
mod keys;
mod leases;
mod peers;
mod releases;
mod roster;
mod stalls;
mod streams;
mod terminal_list;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use link::{Link, Links};
use model::Fingerprint;
use prometheus_client::registry::Registry;
use protocol::cluster::{Awaited, LedgerId, MembershipId};
use protocol::drafting::TicketKey;
use protocol::report::{LedgerReport, Listed, Witness};
use protocol::{AnchorId, LoadReport, PeerShare, PeerSupply, Site, digest};
use replication::{Disk, Listing, Status};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

pub use self::directory::DirectoryView;
pub use self::enrolment::Inventory;
use crate::heartbeat::{Departure, Heartbeater};
use crate::local::{Applier, Local, Replica};
use crate::metrics::Metrics;
use crate::placement::{self, Usage};
use crate::{
    Member, ModelRefusal, OwnershipChanges, Role, Settings, controller, first_tokens, timelines,
};

/// How long a gateway's or an operator's request waits for the ledger. This matters only if the
/// quorum has stalled: a lost quorum is noticed far sooner.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a stopping anchor waits for its streams to migrate a few at a time. Any that are left then
/// move together. Only streams whose KV cache cannot be mirrored take nearly this long.
const HANDOVER_TIME: Duration = Duration::from_secs(12);
/// How long a stopping anchor waits for each step after the handover. A step may never finish, if
/// there is no quorum.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(1);

/// One anchor's handle on the ledger. The anchor's heartbeat stops when the last clone is dropped.
#[derive(Clone)]
pub struct Ledger {
    settings: Arc<Settings>,
    started: Instant,
    local: Arc<Local>,
    replica: Replica,
    serving: watch::Receiver<bool>,
    departure: watch::Sender<Departure>,
    _tasks: Arc<JoinSet<()>>,
}

impl Ledger {
    /// Starts this anchor's replica, which joins the others by itself once it has caught up.
    pub async fn start(
        settings: Settings,
        model: Fingerprint,
        links: Links,
        disk: Arc<dyn Disk>,
        registry: &mut Registry,
    ) -> Result<(Self, OwnershipChanges), replication::Error> {
        let started = Instant::now();
        let local = Arc::new(Local::new(&settings, model, Metrics::of(settings.role, registry)));
        let changes = OwnershipChanges::new(local.clone());
        let machine = Applier(local.clone());
        let replica =
            Replica::start(settings.replication(model), machine, links.clone(), disk).await?;
        replica.hold_version_back(releases::HOLD_FOR);
        replica.register(registry);

        let departure = watch::Sender::new(Departure::Staying);
        let (announce, serving) = watch::channel(false);
        let mut tasks = JoinSet::new();
        let heartbeat =
            Heartbeater::new(settings.clone(), local.clone(), replica.clone(), departure.clone());
        tasks.spawn(heartbeat.run());
        tasks.spawn(releases::refuse_last_once_upgraded(local.clone(), links));
        tasks.spawn(first_tokens::run(local.clone(), replica.clone()));
        if settings.role != Role::Witness {
            tasks.spawn(controller::run(local.clone(), replica.clone(), settings.today));
            let (local, replica, boot_id) = (local.clone(), replica.clone(), settings.seed);
            tasks.spawn(
                async move { timelines::begin_with_each_term(&local, &replica, boot_id).await },
            );
        }
        tasks.spawn(track_serving(local.clone(), replica.clone(), departure.subscribe(), announce));
        let (settings, _tasks) = (Arc::new(settings), Arc::new(tasks));
        Ok((Self { settings, started, local, replica, serving, departure, _tasks }, changes))
    }

    /// Serves a link that another anchor dialled for replication.
    pub fn accept(&self, link: Link) {
        self.replica.accept(link);
    }

    /// Whether this anchor has joined, is in touch with a quorum, and is not draining, leaving or paused.
    pub fn serving(&self) -> watch::Receiver<bool> {
        self.serving.clone()
    }

    /// See [`Replica::paused`].
    pub fn paused(&self) -> watch::Receiver<bool> {
        self.replica.paused()
    }

    /// Whether the cluster is full: even a short request from a caller who has nothing running
    /// would be refused, because no anchor is available, none has room, or commits are too slow.
    pub fn full(&self) -> watch::Receiver<bool> {
        self.local.full.subscribe()
    }

    /// The ledger version that is in force. A command must not be proposed before the version that added it.
    pub fn version(&self) -> u32 {
        self.local.state().version()
    }

    /// Whether this anchor has joined at any time since it started.
    pub fn has_joined(&self) -> bool {
        *self.local.has_joined.borrow()
    }

    /// Resolves once this anchor has joined.
    pub async fn joined(&self) {
        _ = self.local.has_joined.subscribe().wait_for(|has_joined| *has_joined).await;
    }

    /// Tells the leader how busy this anchor is, with the next heartbeat. The report must cover
    /// every stream that has been received from [`OwnershipChanges`].
    pub fn report_load(&self, report: LoadReport) {
        self.local.outbox.report_load(report);
    }

    /// Says whether this anchor's model is far overdue with its work. While it is, the anchor owns no
    /// streams, unless no other could take them.
    pub fn report_stall(&self, is_stalled: bool) {
        self.local.is_stalled.store(is_stalled, Ordering::Relaxed);
    }

    /// Tells the other anchors what peers this one has, with the next heartbeat.
    pub fn report_peers(&self, peers: PeerSupply) {
        self.local.outbox.report_peers(peers);
    }

    /// The key for the tickets of peers that other anchors send here. It changes every minute, so
    /// that an unused ticket expires.
    pub fn ticket_key(&self) -> TicketKey {
        let minute = self.started.elapsed().as_secs() / 60;
        TicketKey(digest("draftmesh anchor's ticket key", &(self.settings.secret, minute)))
    }

    /// The peers of each available anchor, and whether that anchor should get a share of the good
    /// ones.
    pub fn peer_shares(&self) -> Vec<PeerShare> {
        let mut planner = self.local.planner();
        planner.peer_shares(&self.local.state())
    }

    /// How many times as long as the fastest anchor's this one's passes take. It is 1 while this
    /// anchor may be given no streams.
    pub fn slowness(&self) -> f64 {
        let mut planner = self.local.planner();
        planner.slowness(&self.local.state()).get(&self.local.anchor).copied().unwrap_or(1.0)
    }

    /// Watches what this anchor's replica is waiting for, if it cannot serve yet.
    pub fn awaited(&self) -> watch::Receiver<Option<Awaited>> {
        self.replica.awaited()
    }

    /// Which ledger this is, once the anchor has one.
    pub fn id(&self) -> Option<LedgerId> {
        self.replica.ledger()
    }

    /// See [`Settings::role`].
    pub fn role(&self) -> Role {
        self.settings.role
    }

    /// The site that this anchor is on.
    pub fn site(&self) -> &Site {
        &self.settings.site
    }

    /// See [`Replica::is_lone`].
    pub fn is_lone(&self) -> bool {
        self.replica.is_lone()
    }

    /// See [`Replica::membership`].
    pub fn membership(&self) -> Option<MembershipId> {
        self.replica.membership()
    }

    /// Watches the list of anchors that make up the cluster.
    pub fn listings(&self) -> watch::Receiver<BTreeMap<AnchorId, Listing>> {
        self.replica.listings()
    }

    /// Every anchor that has joined and has not been removed, by id.
    pub fn members(&self) -> Vec<Member> {
        self.local.state().anchors().members().cloned().collect()
    }

    /// The cluster's witnesses, by id.
    pub fn witnesses(&self) -> Vec<Witness> {
        let listings = self.listings().borrow().clone();
        let describe = |(id, Listing { address, site, voter, .. })| Witness {
            id,
            address,
            site,
            voter,
            answering: self.replica.hears(id),
        };
        listings.into_iter().filter(|(_, listing)| listing.witness).map(describe).collect()
    }

    /// The ledger as this replica has it, for the operator.
    pub fn report(&self) -> LedgerReport {
        let Status { leader, term, .. } = *self.replica.status().borrow();
        let listings = self.listings().borrow().clone();
        let mut planner = self.local.planner();
        let state = self.local.state();
        let Usage { reserved_tokens, capacity_tokens, .. } = planner.usage(&state);
        let slowness = planner.slowness(&state);
        let listed = |(id, Listing { address, site, voter, .. })| Listed {
            id,
            address,
            site,
            voter,
            draining: state.anchors().is_draining(id),
            slowness: slowness.get(&id).copied(),
        };
        LedgerReport {
            leader,
            term,
            awaited: self.awaited().borrow().clone(),
            anchors: listings.into_iter().filter(|(_, it)| !it.witness).map(listed).collect(),
            witnesses: self.witnesses(),
            running_streams: state.streams().running().len() as u32,
            kept_streams: state.streams().ended().len() as u32,
            reserved_tokens,
            capacity_tokens,
            drains: self.local.drains.load(Ordering::Relaxed),
        }
    }

    /// Stops serving, and hands over this anchor's streams and any leadership. Takes a bounded time.
    pub async fn leave(&self) {
        // Only an anchor has a session to end.
        let is_anchor = self.role() == Role::Anchor;
        self.depart(if is_anchor { Departure::HandingOver } else { Departure::Left });
        let handed_over = timeout(HANDOVER_TIME, self.until_handed_over());
        _ = tokio::join!(handed_over, self.replica.prepare_to_stop());
        self.depart(Departure::Leaving);
        let mut departure = self.departure.subscribe();
        let left = departure.wait_for(|&departure| departure == Departure::Left);
        if timeout(LEAVING_TIMEOUT, left).await.is_err() {
            tracing::warn!("no quorum took this anchor's streams; they will move when one forms");
        }
        if timeout(LEAVING_TIMEOUT, self.replica.transfer_leadership()).await.is_err() {
            tracing::warn!("no anchor took the leadership over");
        }
    }

    /// Advances this anchor's departure to `step`, but never moves it back. The heartbeat task may
    /// already be further on, since an anchor with no session leaves at once.
    fn depart(&self, step: Departure) {
        self.departure.send_modify(|departure| *departure = step.max(*departure));
    }

    /// Resolves once this anchor has no streams, or no one is left who could take them.
    async fn until_handed_over(&self) {
        let (mut changes, mut status) = (self.local.changes(), self.replica.status());
        let handed_over = async {
            while placement::is_handing_over(&self.local.state(), self.settings.id) {
                changes.changed().await.expect("the sender is in `local`");
            }
        };
        tokio::select! {
            biased;
            () = handed_over => {}
            _ = status.wait_for(|status| !status.serving) => {}
        }
    }

    /// A copy of this replica's state, taken once it has applied everything that it believes was
    /// committed before the call.
    #[cfg(feature = "simulation")]
    pub async fn inspect(&self) -> Result<crate::Inspection, replication::Unavailable> {
        self.replica.catch_up().await?;
        Ok(self.inspect_now())
    }

    /// A copy of this replica's state as it is, however far behind.
    #[cfg(feature = "simulation")]
    pub fn inspect_now(&self) -> crate::Inspection {
        crate::Inspection(self.local.state().clone())
    }

    /// Resolves, with the reason, if this anchor cannot join because it has loaded another model.
    pub async fn other_model(&self) -> ModelRefusal {
        let mut other = self.local.other_model.subscribe();
        let other = other.wait_for(Option::is_some).await.ok().and_then(|other| *other);
        other.expect("the sender is in `local`")
    }

    /// Resolves if the replica stops for good.
    pub async fn failed(&self) -> replication::Error {
        self.replica.failed().await
    }
}

async fn track_serving(
    local: Arc<Local>,
    replica: Replica,
    mut departure: watch::Receiver<Departure>,
    announce: watch::Sender<bool>,
) {
    let _ = local.has_joined.subscribe().wait_for(|has_joined| *has_joined).await;
    let mut draining = local.draining.subscribe();
    let (mut status, mut paused) = (replica.status(), replica.paused());
    loop {
        let staying = *departure.borrow_and_update() == Departure::Staying;
        let staying = !*draining.borrow_and_update() && staying;
        let serving = staying && status.borrow_and_update().serving;
        let serving = serving && !replica.is_paused();
        local.metrics.serving.set(serving.into());
        if serving != *announce.borrow() {
            tracing::info!("{}", if serving { "serving" } else { "not serving" });
            announce.send_replace(serving);
        }
        tokio::select! {
            biased;
            Ok(()) = status.changed() => {}
            Ok(()) = departure.changed() => {}
            Ok(()) = draining.changed() => {}
            Ok(()) = paused.changed() => {}
            else => return,
        }
    }
}
